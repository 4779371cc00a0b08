#include "host/outside/fetch.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "base/size.h"
#include "base/units.h"
#include "http/host_patterns.h"
#include "http/links.h"
#include "tree/recordings.h"

namespace coppice {
namespace {

using Steady = std::chrono::steady_clock;

constexpr int kMaxRedirects = 10;
constexpr size_t kMaxUrlBytes = 8_KiB;
constexpr size_t kMaxKeptHeaderBytes = 2_KiB;
constexpr size_t kMaxTokenAnswerBytes = 32_KiB;
constexpr size_t kMaxGitRequestBytes = 4_MiB;
constexpr std::chrono::milliseconds kFirstPause{100};
constexpr uint32_t kTooManyRequests = 429;
constexpr uint32_t kUnauthorized = 401;
constexpr uint32_t kForbidden = 403;
constexpr uint32_t kServiceUnavailable = 503;

constexpr std::string_view kSentHeaders[] = {"accept", "content-encoding", "content-type",
                                             "git-protocol"};
// Others are about one delivery, such as its date and cookies.
constexpr std::string_view kKeptHeaders[] = {"content-disposition",
                                             "content-encoding",
                                             "content-length",
                                             "content-type",
                                             "docker-content-digest",
                                             "docker-distribution-api-version",
                                             "etag",
                                             "last-modified",
                                             "link"};

bool IsRedirect(uint32_t status) {
  return std::ranges::count(std::array{301U, 302U, 303U, 307U, 308U}, status) != 0;
}

// Some servers limit their rate with status 403, and say so in a header.
bool SaysToAskLater(const HttpCall& call) {
  if (call.status() == kTooManyRequests) return true;
  return call.status() >= 400 && (!FindHeader(call.headers(), "retry-after").empty() ||
                                  (call.status() == kForbidden &&
                                   FindHeader(call.headers(), "x-ratelimit-remaining") == "0"));
}

tree::RecordedAnswer Broken(uint32_t status, const std::string& reason) {
  tree::RecordedAnswer answer;
  answer.set_status(status);
  answer.set_reason(reason);
  return answer;
}

// One try at a request, through its redirects to other origins and a registry's tokens.
class Attempt {
 public:
  Attempt(const Fetch& fetch, HttpRequest request) : fetch_(fetch), request_(std::move(request)) {}

  // As Fetch::Run, but Unavailable means only that this try has failed.
  absl::StatusOr<tree::RecordedAnswer> Run(bool wants_body) {
    absl::StatusOr<tree::RecordedAnswer> answer = Follow(wants_body);
    if (absl::IsFailedPrecondition(answer.status())) {
      answer = Broken(403, std::string(answer.status().message()));
    }
    if (answer.ok()) answer->mutable_other_hosts()->Assign(hosts_.begin(), hosts_.end());
    return answer;
  }

  // After a failure: the last server that it met, and the status that that gave, if any.
  const Origin& origin() const { return request_.origin; }
  uint32_t status() const { return status_; }
  // What the guest is given if that failure is the address's own.
  uint32_t status_for_guest() const { return status_ >= 400 ? status_ : 502; }
  // Whether that server has the file, or would have if it were asked later.
  bool was_willing() const { return status_ != 0 && (is_put_off_ || status_ / 100 == 2); }

 private:
  absl::Status Admit(const Origin& origin) {
    RETURN_IF_ERROR(CheckAllowed(fetch_.allowed, origin.host));
    if (origin.host != fetch_.request.origin.host) hosts_.insert(origin.host);
    return absl::OkStatus();
  }

  // FailedPrecondition if the address is one that no guest may reach.
  absl::StatusOr<HttpCall> Send(const HttpRequest& request) {
    RETURN_IF_ERROR(Admit(request.origin));
    const std::string& host = request.origin.host;
    const std::optional<Reach::Route> route = fetch_.reach.RouteTo(request.origin);
    if (!route) {
      const std::string reason = fmt::format("the hosts' --outside option leaves out {}", host);
      const bool is_promised =
          fetch_.reach.empty() || std::ranges::count(fetch_.allowed, host) != 0;
      return is_promised ? absl::AbortedError(reason) : absl::PermissionDeniedError(reason);
    }
    if (!route->path_prefix.empty() && MayLeaveFolder(request.path)) {
      return absl::FailedPreconditionError("a path must not go up with \"..\"");
    }
    HttpCall::Request call{.server = route->server,
                           .method = request.method,
                           .path = route->path_prefix + request.path,
                           .headers = request.headers,
                           .body = request.body,
                           .may_dial = fetch_.may_dial,
                           .longest_silence = fetch_.longest_silence};
    if (route->is_named) call.may_dial = [](const IpAddress&) { return true; };
    // Some servers speak git's protocol only to a client that says that it is git.
    const bool is_git = request.path.ends_with("git-upload-pack");
    call.headers.push_back({"user-agent", is_git ? "git/2 coppice" : "coppice"});
    if (route->server.host != host) call.headers.push_back({"x-forwarded-host", host});
    absl::StatusOr<HttpCall> started = HttpCall::Start(call);
    if (!absl::IsPermissionDenied(started.status())) return started;
    return absl::FailedPreconditionError(fmt::format("{} is not at a public address", host));
  }

  // A mirror speaks of itself by its own address.
  absl::StatusOr<HttpRequest> RequestFor(std::string_view link) const {
    const Reach::Route route = *fetch_.reach.RouteTo(request_.origin);
    absl::StatusOr<HttpRequest> next = ResolveLink(request_, link, route.server, route.path_prefix);
    if (next.ok() && next->path.size() <= kMaxUrlBytes) return next;
    return absl::FailedPreconditionError("the server leads to an address that is not carried");
  }

  // Empty if the registry gives none to an anonymous client.
  absl::StatusOr<std::string> FetchToken(std::string_view challenge) {
    const std::string link = TokenLink(challenge);
    if (link.empty()) return "";
    ASSIGN_OR_RETURN(const HttpRequest request, RequestFor(link));
    ASSIGN_OR_RETURN(HttpCall call, Send(request));
    RETURN_IF_ERROR(CheckStatus(call));
    std::string text;
    while (text.size() <= kMaxTokenAnswerBytes) {
      ASSIGN_OR_RETURN(const std::string_view piece, call.Read());
      if (piece.empty()) break;
      text += piece;
    }
    if (text.size() > kMaxTokenAnswerBytes) return "";
    // Only the top level is kept, since a deep value would be freed by recursion.
    const auto json = nlohmann::json::parse(
        text, [](int depth, auto, auto&) { return depth <= 1; }, /*allow_exceptions=*/false);
    for (const char* name : {"token", "access_token"}) {
      if (!json.is_object() || !json.contains(name) || !json[name].is_string()) continue;
      std::string token = json[name];
      if (std::ranges::all_of(token, absl::ascii_isgraph)) return token;
    }
    return "";
  }

  absl::Status CheckStatus(const HttpCall& call) {
    status_ = call.status();
    is_put_off_ = SaysToAskLater(call) || (status_ == kServiceUnavailable && !fetch_.agent_acts);
    if (status_ < 500 && status_ != 408 && !is_put_off_) return absl::OkStatus();
    return absl::UnavailableError(fmt::format("it answers with status {}", status_));
  }

  absl::StatusOr<HttpCall> SendWithToken() {
    status_ = 0;
    ASSIGN_OR_RETURN(HttpCall call, Send(request_));
    if (call.status() != kUnauthorized) return call;
    ASSIGN_OR_RETURN(const std::string token,
                     FetchToken(FindHeader(call.headers(), "www-authenticate")));
    if (token.empty()) return call;
    HttpRequest again = request_;
    again.headers.push_back({"authorization", "Bearer " + token});
    status_ = 0;
    return Send(again);
  }

  absl::StatusOr<tree::RecordedAnswer> Follow(bool wants_body) {
    for (int redirects = 0; redirects <= kMaxRedirects; ++redirects) {
      ASSIGN_OR_RETURN(HttpCall call, SendWithToken());
      RETURN_IF_ERROR(CheckStatus(call));
      tree::RecordedAnswer answer = HeadOf(call);
      const std::string_view location = FindHeader(call.headers(), "location");
      if (!IsRedirect(call.status()) || location.empty()) {
        if (wants_body) return WithBody(call, std::move(answer));
        return answer;
      }
      ASSIGN_OR_RETURN(HttpRequest next, RequestFor(location));
      // The guest must see a move within the origin, since its later links are relative to that.
      // An address elsewhere, or one with a new query, may be signed and would expire.
      const bool has_new_query = QueryOf(next.path) != QueryOf(request_.path);
      if (redirects == 0 && next.origin == request_.origin && !has_new_query) {
        answer.clear_headers();
        AddHeader(answer, "location", next.url());
        return answer;
      }
      request_.origin = next.origin;
      request_.path = next.path;
    }
    return Broken(508, fmt::format("the server redirects over {} times", kMaxRedirects));
  }

  static void AddHeader(tree::RecordedAnswer& answer, const std::string& name,
                        const std::string& value) {
    tree::RecordedAnswer::Header& header = *answer.add_headers();
    header.set_name(name);
    header.set_value(value);
  }

  tree::RecordedAnswer HeadOf(const HttpCall& call) const {
    tree::RecordedAnswer answer;
    answer.set_status(call.status());
    for (const std::string_view name : kKeptHeaders) {
      const std::string_view value = FindHeader(call.headers(), name);
      if (name == "content-length" && request_.method != "HEAD") continue;
      if (value.empty() || value.size() > kMaxKeptHeaderBytes) continue;
      AddHeader(answer, std::string(name), std::string(value));
    }
    return answer;
  }

  absl::StatusOr<tree::RecordedAnswer> WithBody(HttpCall& call, tree::RecordedAnswer answer) {
    const Steady::time_point deadline = Steady::now() + fetch_.longest_attempt;
    tree::RecordedAnswer too_large = Broken(
        502, fmt::format("a download may have {} at most", FormatSize(fetch_.max_body_bytes)));
    uint64_t announced_bytes = 0;
    if (request_.method != "HEAD" &&
        absl::SimpleAtoi(std::string(FindHeader(call.headers(), "content-length")),
                         &announced_bytes) &&
        announced_bytes > fetch_.max_body_bytes) {
      return too_large;
    }
    std::string piece;
    for (bool has_ended = false; !has_ended;) {
      ASSIGN_OR_RETURN(const std::string_view bytes, call.Read());
      has_ended = bytes.empty();
      piece += bytes;
      answer.set_body_bytes(answer.body_bytes() + bytes.size());
      if (answer.body_bytes() > fetch_.max_body_bytes) return too_large;
      if (Steady::now() > deadline) return absl::UnavailableError("the answer takes too long");
      while (piece.size() >= kPieceBytes || (has_ended && !piece.empty())) {
        const absl::StatusOr<std::string> hash = fetch_.keep(piece.substr(0, kPieceBytes));
        if (!hash.ok()) {
          return absl::AbortedError("the host cannot store it: " +
                                    std::string(hash.status().message()));
        }
        answer.add_pieces(*hash);
        piece.erase(0, kPieceBytes);
      }
    }
    return answer;
  }

  const Fetch& fetch_;
  HttpRequest request_;
  uint32_t status_ = 0;
  bool is_put_off_ = false;
  std::set<std::string> hosts_;
};

// Nothing if the server fails, or may not be asked. Nor if the URL no longer leads `through` that.
std::optional<uint32_t> StatusOf(Fetch fetch, const std::string& url,
                                 const std::string& through = "") {
  const absl::StatusOr<HttpRequest> request =
      HttpRequest::Parse("GET " + url + " HTTP/1.1\r\n\r\n");
  if (!request.ok()) return std::nullopt;
  fetch.allowed = {"*"};  // No guest sees this answer.
  fetch.request = *request;
  const absl::StatusOr<tree::RecordedAnswer> answer = Attempt(fetch, *request).Run(false);
  if (!answer.ok() || !answer->reason().empty()) return std::nullopt;
  const bool has_passed = through.empty() || through == request->origin.host ||
                          std::ranges::count(answer->other_hosts(), through) != 0;
  if (!has_passed) return std::nullopt;
  return answer->status();
}

bool IsNamed(const Fetch& fetch, const Attempt& failed) {
  return std::ranges::count(fetch.allowed, failed.origin().host) != 0 ||
         std::ranges::count(fetch.allowed, fetch.request.origin.host) != 0;
}

// See the top of fetch.h for these three.
bool MustBeAskedLater(const Fetch& fetch, const Attempt& failed) {
  return IsNamed(fetch, failed) && failed.was_willing();
}

bool RefusesThisHost(const Fetch& fetch, const Attempt& last, const tree::RecordedAnswer& answer) {
  if (!tree::IsRefusal(answer) || !answer.reason().empty()) return false;
  const std::optional<std::string> known = fetch.known_at(last.origin());
  // An address with a query may be signed, and have expired.
  return known && QueryOf(*known).empty() &&
         StatusOf(fetch, *known, last.origin().host) == answer.status();
}

bool IsBrokenAddress(const Fetch& fetch, const Attempt& failed) {
  const auto answers = [&](const std::string& url) { return StatusOf(fetch, url).has_value(); };
  if (MustBeAskedLater(fetch, failed)) return false;
  const std::string top = failed.origin().ToString() + "/";
  const std::optional<std::string> known = fetch.known_at(failed.origin());
  if (known && StatusOf(fetch, *known, failed.origin().host)) return true;
  if (known && known->starts_with(top)) return false;
  if (answers(top)) return true;
  if (known || IsNamed(fetch, failed)) return false;
  // A redirect to it has shown that this host has a way out.
  const bool is_own = failed.origin() == fetch.request.origin;
  return failed.status() != 0 || !is_own || std::ranges::any_of(fetch.known_elsewhere, answers);
}

}  // namespace

absl::Status CheckAllowed(std::span<const std::string> allowed, const std::string& host) {
  const auto matches = [&](const std::string& pattern) { return Matches(pattern, host); };
  if (std::ranges::any_of(allowed, matches)) return absl::OkStatus();
  return absl::PermissionDeniedError(fmt::format("{} is neither allowed nor served", host));
}

absl::StatusOr<HttpRequest> AsDownload(const HttpRequest& request) {
  const bool is_git = request.method == "POST" && request.path.ends_with("/git-upload-pack");
  if (request.method != "GET" && request.method != "HEAD" && !is_git) {
    return absl::PermissionDeniedError(fmt::format(
        "only downloads from {} are allowed: GET, HEAD and git's fetches", request.origin.host));
  }
  if (request.path.size() > kMaxUrlBytes || request.body.size() > kMaxGitRequestBytes) {
    return absl::PermissionDeniedError("a download's path may have 8 KiB, and its request 4 MiB");
  }
  HttpRequest download{.method = request.method,
                       .origin = request.origin,
                       .path = request.path,
                       .body = is_git ? request.body : ""};
  for (const std::string_view name : kSentHeaders) {
    std::string values;
    for (const HttpHeader& header : request.headers) {
      if (header.name == name) values += (values.empty() ? "" : ", ") + header.value;
    }
    const bool is_about_body = name.starts_with("content-");
    if (values.empty() || values == "*/*" || (is_about_body && !is_git)) continue;
    if (values.size() > kMaxKeptHeaderBytes) {
      return absl::PermissionDeniedError("a download's headers may have 2 KiB each");
    }
    download.headers.push_back({std::string(name), std::move(values)});
  }
  return download;
}

absl::StatusOr<tree::RecordedAnswer> Fetch::Run() const {
  const Steady::time_point give_up_at = Steady::now() + patience;
  int tries = 0;
  bool seemed_broken = false;
  for (std::chrono::milliseconds pause = kFirstPause;; pause *= 2) {
    Attempt attempt(*this, request);
    absl::StatusOr<tree::RecordedAnswer> answer = attempt.Run(/*wants_body=*/true);
    const bool is_shut_out = answer.ok() && RefusesThisHost(*this, attempt, *answer);
    if (is_shut_out) {
      answer = absl::UnavailableError(
          fmt::format("it answers with status {}, even for {}, which it gave before",
                      answer->status(), known_at(attempt.origin()).value_or("")));
    }
    const std::string trouble(answer.status().message());
    if (absl::IsAborted(answer.status())) return absl::UnavailableError(trouble);
    if (!absl::IsUnavailable(answer.status())) return answer;

    const std::string reason = fmt::format("{}: {}", attempt.origin().host, trouble);
    const bool may_be_broken = !is_shut_out && !MustBeAskedLater(*this, attempt);
    if (may_be_broken && seemed_broken) return Broken(attempt.status_for_guest(), reason);
    if (may_be_broken && refused_with == attempt.status_for_guest() &&
        IsBrokenAddress(*this, attempt)) {
      seemed_broken = true;
      continue;
    }
    // One long try may have used all the patience up.
    if (++tries == 1 || Steady::now() < give_up_at) {
      std::this_thread::sleep_until(std::min(Steady::now() + pause, give_up_at));
      continue;
    }
    if (!may_be_broken || !IsBrokenAddress(*this, attempt)) return absl::UnavailableError(reason);
    seemed_broken = true;  // The origin may have come back only just now, so one more try follows.
  }
}

}  // namespace coppice

#include "host/outside/recorded_downloads.h"

#include <ifaddrs.h>

#include <boost/asio/ip/udp.hpp>
#include <cstring>
#include <set>
#include <thread>

#include "host/rpc/errors.h"
#include "host/rpc/timings.h"
#include "pages/hash.h"
#include "store/checkpoints.h"
#include "tree/keys.h"

namespace coppice {
namespace {

constexpr std::chrono::milliseconds kAskFleetAgainAfter{200};
constexpr size_t kMaxProbedOrigins = 3;

// It blocks. `hosts` are as the fleet's hosts advertise themselves.
std::set<IpAddress> ListOwnAddresses(const std::vector<std::string>& hosts) {
  std::set<IpAddress> own;
  for (const std::string& host : hosts) {
    const auto parsed = HttpServerAddress::Parse("https://" + host);
    if (!parsed.ok()) continue;
    for (const IpAddress& address : LookUp(parsed->first.host)) own.insert(address);
  }
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return own;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> interfaces(first, freeifaddrs);
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    const int family = each->ifa_addr != nullptr ? each->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && family != AF_INET6) continue;
    boost::asio::ip::udp::endpoint endpoint;
    std::memcpy(endpoint.data(), each->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    own.insert(endpoint.address());
  }
  return own;
}

// A fetch can take half an hour, so it takes none of the threads that the store and peers need.
absl::StatusOr<tree::RecordedAnswer> RunOnOwnThread(const Fetch& fetch) {
  Awaited<absl::StatusOr<tree::RecordedAnswer>> outcome;
  std::thread([&] { outcome.Supply(fetch.Run()); }).detach();
  return outcome.Take();
}

std::optional<std::string> UrlAnsweredBy(const tree::Tree& tree, const Origin& origin) {
  auto found = tree.answered_urls().find(origin.ToString());
  // Of a redirect's target, only the host is recorded.
  if (found == tree.answered_urls().end())
    found = tree.answered_urls().find("https://" + origin.host);
  if (found == tree.answered_urls().end()) return std::nullopt;
  const auto plain = std::ranges::find_if(
      found->second, [](const std::string& url) { return url.find('?') == std::string::npos; });
  return plain != found->second.end() ? *plain : *found->second.begin();
}

template <typename Work>
auto UntilFleetAnswers(Work work) {
  for (;; Sleep(kAskFleetAgainAfter)) {
    auto result = work();
    if (!absl::IsUnavailable(result.status())) return result;
  }
}

}  // namespace

std::string RecordedDownloads::NameOf(const OutsideRules& rules, const HttpRequest& download) {
  std::string text = fmt::format("{} {}\n", download.method, download.url());
  for (const auto& [name, value] : download.headers) text += fmt::format("{}: {}\n", name, value);
  return tree::Recordings::NameOf(rules.recording(),
                                  ToHex(Sha256(AsBytes(text + "\n" + download.body))));
}

// A cluster whose birth is unknown counts as born just now, so it asks again after each refusal.
int64_t RecordedDownloads::BirthOf(const tree::ClusterId& id) const {
  const int64_t born = journal_.Read([&](const tree::Tree& tree) {
    const tree::Node* node = tree.Find(id);
    return node != nullptr ? tree.BirthRevisionOf(*node) : 0;
  });
  return born != 0 ? born : journal_.revision();
}

std::optional<tree::RecordedAnswer> RecordedDownloads::Find(const Wanted& wanted) const {
  return journal_.Read([&](const tree::Tree& tree) -> std::optional<tree::RecordedAnswer> {
    // A sibling may already have been refused what was recorded after their birth.
    const bool is_too_new =
        wanted.rules.offline() && wanted.rules.agent_acts() &&
        tree.RevisionOf(tree::keys::Of(tree::keys::kRecorded, wanted.name)) > wanted.born;
    const auto* own = tree::Recordings::AnswerFor(tree, wanted.name, wanted.born);
    if (own != nullptr && (!is_too_new || tree::IsRefusal(*own))) return *own;
    if (is_too_new) return std::nullopt;
    const auto refusal = tree.recorded().find(wanted.name);
    if (refusal != tree.recorded().end() && wanted.rules.offline()) return refusal->second;
    return std::nullopt;
  });
}

void RecordedDownloads::CatchUp() {
  while (!WithEtcd([&] { return journal_.CatchUp(); }).ok()) Sleep(kAskFleetAgainAfter);
}

std::optional<tree::RecordedAnswer> RecordedDownloads::FindBody(
    const std::string& name, absl::FunctionRef<bool(const tree::RecordedAnswer&)> is_wanted) {
  const auto find = [&](const tree::Tree& tree) -> std::optional<tree::RecordedAnswer> {
    for (const tree::RecordedAnswer* answer : tree::Recordings::AnswersTo(tree, name)) {
      if (is_wanted(*answer)) return *answer;
    }
    return std::nullopt;
  };
  if (std::optional<tree::RecordedAnswer> answer = journal_.Read(find)) return answer;
  CatchUp();
  return journal_.Read(find);
}

absl::StatusOr<RecordedDownloads::Found> RecordedDownloads::Get(const tree::ClusterId& asker,
                                                                const OutsideRules& rules,
                                                                const HttpRequest& download) {
  const Wanted wanted{NameOf(rules, download), rules, download, BirthOf(asker)};
  const std::string key = wanted.name + rules.SerializeAsString();
  // Another cluster's flight may bring a refusal that is not the answer for this one.
  while (true) {
    if (std::optional<tree::RecordedAnswer> answer = Find(wanted)) return Found{*std::move(answer)};
    const auto [entry, is_first] = flights_.try_emplace(key, std::make_shared<Flight>());
    const std::shared_ptr<Flight> flight = entry->second;
    if (is_first) {
      absl::StatusOr<Found> found = Fly(wanted);
      flight->outcome = found.status();
      flights_.erase(key);
      flight->landed.Notify();
      return found;
    }
    flight->landed.Await([&] { return flight->outcome.has_value(); });
    RETURN_IF_ERROR(*flight->outcome);
  }
}

// An agent can ask for any address, so its misses must not leave it with no reward. It cannot take
// the whole recording away.
absl::Status RecordedDownloads::ExplainMiss(const Wanted& wanted) const {
  const OutsideRules& rules = wanted.rules;
  if (journal_.Read(
          [&](const tree::Tree& tree) { return tree.recorded().contains(wanted.name); })) {
    return absl::UnavailableError(fmt::format(
        "the cluster is offline, and the recording '{}' has gained this only since the cluster was "
        "made, so its siblings may have had another answer",
        rules.recording()));
  }
  const bool exists = journal_.Read([&](const tree::Tree& tree) {
    return tree::Recordings::HasRecording(tree, rules.recording());
  });
  if (!exists) {
    return absl::UnavailableError(fmt::format(
        "the cluster is offline, and the fleet has no recording '{}'", rules.recording()));
  }
  // The guest may be told this, so it must be the same for every user.
  const std::string name = rules.recording().substr(rules.recording().find(':') + 1);
  const std::string reason =
      fmt::format("the cluster is offline, and the recording '{}' lacks it", name);
  return rules.agent_acts() ? absl::PermissionDeniedError(reason) : absl::UnavailableError(reason);
}

absl::StatusOr<RecordedDownloads::Found> RecordedDownloads::Fly(const Wanted& wanted) {
  LocalReplicas::Claim turn;
  if (!wanted.rules.offline()) {
    turn = blobs_.copies.TakeSoleClaim(std::string(HashBytes(Sha256(AsBytes(wanted.name)))),
                                       [&] { return !Find(wanted); });
  }
  CatchUp();
  if (std::optional<tree::RecordedAnswer> answer = Find(wanted)) return Found{*std::move(answer)};
  if (wanted.rules.offline()) return ExplainMiss(wanted);

  const auto slot = fetching_.Take();
  const AsyncStore::Hold hold = blobs_.storage.TakeHoldToWrite();
  ++fetch_count_;
  ASSIGN_OR_RETURN(const Fetch fetch, PlanFetch(wanted));
  ASSIGN_OR_RETURN(tree::RecordedAnswer answer, RunOnOwnThread(fetch));
  answer.set_method(wanted.download.method);
  answer.set_url(wanted.download.url());
  answer.set_reason(PrintableText(answer.reason()));
  absl::StatusOr<tree::RecordedAnswer> first =
      UntilFleetAnswers([&] { return Record(wanted, answer); });
  if (first.ok()) return Found{*std::move(first), /*is_new=*/true};
  return absl::UnavailableError("it cannot be recorded: " + std::string(first.status().message()));
}

absl::StatusOr<Fetch> RecordedDownloads::PlanFetch(const Wanted& wanted) {
  const HttpRequest& download = wanted.download;
  Fetch fetch{.request = download,
              .reach = reach_,
              .agent_acts = wanted.rules.agent_acts(),
              .patience = timings().outside_patience,
              .longest_silence = timings().outside_silence};
  ASSIGN_OR_RETURN(fetch.allowed, reach_.Expand(wanted.rules.allow()));
  fetch.keep = [&store = blobs_.storage.store()](std::string piece) -> absl::StatusOr<std::string> {
    ASSIGN_OR_RETURN(const Hash hash, PutBytes(store, std::move(piece)));
    return std::string(HashBytes(hash));
  };
  fetch.known_at = [this](const Origin& origin) {
    return journal_.Read([&](const tree::Tree& tree) { return UrlAnsweredBy(tree, origin); });
  };
  std::vector<std::string> hosts;
  journal_.Read([&](const tree::Tree& tree) {
    for (const auto& [name, host] : tree.hosts()) hosts.push_back(host.address());
    for (const auto& [origin, urls] : tree.answered_urls()) {
      if (fetch.known_elsewhere.size() == kMaxProbedOrigins) break;
      if (origin != download.origin.ToString()) fetch.known_elsewhere.push_back(*urls.begin());
    }
    if (const auto refusal = tree.recorded().find(wanted.name); refusal != tree.recorded().end()) {
      fetch.refused_with = refusal->second.status();
    }
  });
  // A fleet that has downloaded nothing yet can still show that it has a way out.
  for (const std::vector<std::string>& names : {reach_.NamedHosts(), fetch.allowed}) {
    for (const std::string& name : names) {
      if (name.starts_with('*') || fetch.known_elsewhere.size() == 2 * kMaxProbedOrigins) continue;
      fetch.known_elsewhere.push_back(fmt::format("https://{}/", name));
    }
  }
  fetch.may_dial = [hosts](const IpAddress& address) {
    return IsPublicAddress(address) && !ListOwnAddresses(hosts).contains(address);
  };
  return fetch;
}

absl::StatusOr<tree::RecordedAnswer> RecordedDownloads::Record(const Wanted& wanted,
                                                               const tree::RecordedAnswer& answer) {
  const std::set<std::string> roots(answer.pieces().begin(), answer.pieces().end());
  Replicator::Spread copies;
  if (!roots.empty()) {
    ASSIGN_OR_RETURN(copies, blobs_.replicator.Replicate({roots.begin(), roots.end()},
                                                         Replicator::Need::kMostCopies));
  }
  return WithEtcd([&] { return journal_.RecordAnswer(wanted.name, answer, wanted.born); });
}

}  // namespace coppice

// S3's interface through libcurl, which signs each request. Credentials come only from the
// environment, so no metadata service is ever asked.

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <boost/property_tree/xml_parser.hpp>
#include <cstdlib>
#include <sstream>

#include "base/invariant.h"
#include "base/mutex.h"
#include "base/units.h"
#include "objects/bucket.h"
#include "objects/curl_library.h"
#include "pages/hash.h"

namespace coppice {
namespace {

constexpr long kConnectSeconds = 5;
// A transfer is given up once it has been slower than this for that long.
constexpr long kLeastBytesASecond = 10'000;
constexpr long kSlowSeconds = 15;
constexpr uint64_t kMostReplyBytes = 1_GiB;

using Handle = std::unique_ptr<CURL, void (*)(CURL*)>;
using Xml = boost::property_tree::ptree;

std::string FirstVariable(std::initializer_list<const char*> names, std::string otherwise = "") {
  for (const char* name : names) {
    const char* value = std::getenv(name);
    if (value != nullptr && *value != '\0') return value;
  }
  return otherwise;
}

// As S3's signatures do it.
std::string Escape(std::string_view text) {
  std::string escaped;
  for (const char letter : text) {
    const bool is_plain =
        absl::ascii_isalnum(letter) || std::string_view("-._~").find(letter) != std::string::npos;
    escaped += is_plain ? std::string(1, letter) : fmt::format("%{:02X}", uint8_t(letter));
  }
  return escaped;
}

std::string EscapePath(const std::string& path) {
  std::vector<std::string> names = absl::StrSplit(path, '/');
  for (std::string& name : names) name = Escape(name);
  return absl::StrJoin(names, "/");
}

// Empty if it is not XML.
Xml ParseXml(const std::string& text) {
  Xml xml;
  std::istringstream stream(text);
  try {
    boost::property_tree::read_xml(stream, xml);
  } catch (const boost::property_tree::ptree_error&) {
    xml.clear();
  }
  return xml;
}

class S3 final : public Bucket {
 public:
  S3(const CurlLibrary& curl, S3Options options) : curl_(curl), options_(std::move(options)) {}

  absl::Status Put(const std::string& key, std::string_view bytes) override {
    return Send({.method = "PUT", .path = PathOf(key), .body = bytes}).status();
  }

  absl::StatusOr<std::string> Get(const std::string& key, std::optional<Extent> extent) override {
    return Send({.method = "GET", .path = PathOf(key), .extent = extent});
  }

  absl::StatusOr<std::vector<std::string>> List(const std::string& folder) override {
    std::vector<std::string> keys;
    for (std::string token;;) {
      // The signature covers the parameters in alphabetical order, and libcurl does not sort them.
      const std::string query =
          fmt::format("/?{}list-type=2&prefix={}",
                      token.empty() ? "" : "continuation-token=" + Escape(token) + "&",
                      Escape(options_.prefix + folder + "/"));
      ASSIGN_OR_RETURN(const std::string text, Send({.method = "GET", .path = query}));
      const Xml xml = ParseXml(text);
      const auto page = xml.get_child_optional("ListBucketResult");
      if (!page) return absl::UnavailableError(options_.bucket_url + " gave no list of objects");
      for (const auto& [tag, entry] : *page) {
        const std::string key = entry.get("Key", "");
        if (tag != "Contents" || !key.starts_with(options_.prefix + folder + "/")) continue;
        keys.push_back(key.substr(options_.prefix.size()));
      }
      if (page->get("IsTruncated", "") != "true") return keys;
      const std::string next = page->get("NextContinuationToken", "");
      if (next.empty() || next == std::exchange(token, next)) {
        return absl::UnavailableError(options_.bucket_url + " gave a list with no end");
      }
    }
  }

  absl::Status Delete(const std::string& key) override {
    const absl::Status deleted = Send({.method = "DELETE", .path = PathOf(key)}).status();
    return absl::IsNotFound(deleted) ? absl::OkStatus() : deleted;
  }

 private:
  struct Request {
    const char* method = nullptr;
    std::string path;  // Escaped, with any query.
    std::optional<std::string_view> body;
    std::optional<Extent> extent;
  };

  std::string PathOf(const std::string& key) const {
    return "/" + EscapePath(options_.prefix + key);
  }

  // Each handle keeps its connection open.
  Handle TakeHandle() {
    const Lock lock(mutex_);
    if (idle_.empty()) return {curl_.easy_init(), curl_.easy_cleanup};
    Handle handle = std::move(idle_.back());
    idle_.pop_back();
    curl_.easy_reset(handle.get());
    return handle;
  }

  static size_t Receive(char* bytes, size_t /*one*/, size_t count, void* reply) {
    std::string& text = *static_cast<std::string*>(reply);
    if (text.size() + count > kMostReplyBytes) return 0;
    text.append(bytes, count);
    return count;
  }

  absl::StatusOr<std::string> Send(const Request& request) {
    std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(nullptr, curl_.slist_free_all);
    const auto add_header = [&](const std::string& line) {
      headers.reset(curl_.slist_append(headers.release(), line.c_str()));
    };
    // The server checks the body against this, so what it stores is what was sent.
    add_header("x-amz-content-sha256: " + ToHex(Sha256(AsBytes(request.body.value_or("")))));
    if (!options_.session_token.empty())
      add_header("x-amz-security-token: " + options_.session_token);
    if (request.body) add_header("Content-Type: application/octet-stream");

    Handle handle = TakeHandle();
    INVARIANT(handle != nullptr);
    const auto set = [&](CURLoption option, auto value) {
      curl_.easy_setopt(handle.get(), option, value);
    };
    const std::string url = options_.bucket_url + request.path;
    std::string reply;
    set(CURLOPT_URL, url.c_str());
    set(CURLOPT_CUSTOMREQUEST, request.method);
    set(CURLOPT_HTTPHEADER, headers.get());
    set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", options_.region).c_str());
    set(CURLOPT_USERNAME, options_.access_key.c_str());
    set(CURLOPT_PASSWORD, options_.secret_key.c_str());
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_CONNECTTIMEOUT, kConnectSeconds);
    set(CURLOPT_LOW_SPEED_LIMIT, kLeastBytesASecond);
    set(CURLOPT_LOW_SPEED_TIME, kSlowSeconds);
    set(CURLOPT_WRITEFUNCTION, &Receive);
    set(CURLOPT_WRITEDATA, &reply);
    if (request.body) {
      set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body->size()));
      set(CURLOPT_POSTFIELDS, request.body->empty() ? "" : request.body->data());
    }
    if (const auto& extent = request.extent) {
      const uint64_t last_byte = extent->offset_bytes + extent->size_bytes - 1;
      set(CURLOPT_RANGE, fmt::format("{}-{}", extent->offset_bytes, last_byte).c_str());
    }

    const CURLcode outcome = curl_.easy_perform(handle.get());
    if (outcome != CURLE_OK) {
      return absl::UnavailableError(
          fmt::format("cannot reach {}: {}", url, curl_.easy_strerror(outcome)));
    }
    long code = 0;
    curl_.easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &code);
    {
      const Lock lock(mutex_);
      idle_.push_back(std::move(handle));
    }
    return Interpret(request, code, std::move(reply));
  }

  absl::StatusOr<std::string> Interpret(const Request& request, long code,
                                        std::string reply) const {
    constexpr long kWhole = 200, kForbidden = 403, kBeyondTheEnd = 416, kNoRoom = 507;
    if (request.extent && code == kBeyondTheEnd) return "";
    if (request.extent && code == kWhole) {
      return reply.substr(std::min(request.extent->offset_bytes, reply.size()),
                          request.extent->size_bytes);
    }
    if (code / 100 == 2) return reply;
    const Xml xml = ParseXml(reply);
    const std::string cause = xml.get("Error.Code", "");
    const std::string message =
        fmt::format("{} {}{} gave {} {}: {}", request.method, options_.bucket_url, request.path,
                    code, cause.substr(0, 64), xml.get("Error.Message", "").substr(0, 200));
    // A proxy's 404, or a missing bucket's, says nothing about the object.
    if (cause == "NoSuchKey") return absl::NotFoundError(message);
    if (code == kNoRoom) return absl::ResourceExhaustedError(message);
    return code == kForbidden ? absl::PermissionDeniedError(message)
                              : absl::UnavailableError(message);
  }

  const CurlLibrary& curl_;
  const S3Options options_;
  Mutex mutex_;
  std::vector<Handle> idle_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

absl::StatusOr<S3Options> S3Options::From(std::string_view url) {
  constexpr std::string_view kScheme = "s3://";
  std::vector<std::string> names = absl::StrSplit(
      std::string(url.substr(std::min(url.size(), kScheme.size()))), '/', absl::SkipEmpty());
  const auto is_dots = [](const std::string& name) { return name == "." || name == ".."; };
  if (!url.starts_with(kScheme) || names.empty() || std::ranges::any_of(names, is_dots)) {
    return absl::InvalidArgumentError(fmt::format("'{}' is not s3://BUCKET/PREFIX", url));
  }
  S3Options options{.region = FirstVariable({"AWS_REGION", "AWS_DEFAULT_REGION"}, "us-east-1"),
                    .access_key = FirstVariable({"AWS_ACCESS_KEY_ID"}),
                    .secret_key = FirstVariable({"AWS_SECRET_ACCESS_KEY"}),
                    .session_token = FirstVariable({"AWS_SESSION_TOKEN"})};
  if (options.access_key.empty() || options.secret_key.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("{} needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to be set", url));
  }
  std::string endpoint = FirstVariable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"},
                                       fmt::format("https://s3.{}.amazonaws.com", options.region));
  while (endpoint.ends_with('/')) endpoint.pop_back();
  if (!endpoint.starts_with("https://") && !endpoint.starts_with("http://")) {
    return absl::InvalidArgumentError(
        fmt::format("AWS_ENDPOINT_URL is '{}', and must begin with https:// or http://", endpoint));
  }
  options.bucket_url = endpoint + "/" + Escape(names[0]);
  for (const std::string& name : std::span(names).subspan(1)) options.prefix += name + "/";
  return options;
}

absl::StatusOr<std::unique_ptr<Bucket>> S3Bucket(S3Options options) {
  ASSIGN_OR_RETURN(const CurlLibrary* curl, CurlLibrary::Load());
  return std::make_unique<S3>(*curl, std::move(options));
}

}  // namespace coppice

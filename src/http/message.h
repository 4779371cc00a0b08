#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

// Whole HTTP messages, as they cross a cluster's edge. Guests write the requests.
namespace coppice {

struct HttpHeader {
  std::string name;  // In lower case, once it has been parsed.
  std::string value;

  bool operator==(const HttpHeader&) const = default;
};
using HttpHeaders = std::vector<HttpHeader>;

// The value of the first with that name, which must be in lower case. Empty if there is none.
std::string_view FindHeader(const HttpHeaders& headers, std::string_view name);

struct Origin {
  // Such as "https://example.com", in any case, perhaps with the scheme's own port or a last slash.
  // Any other port is refused.
  static absl::StatusOr<Origin> Parse(std::string_view text);

  std::string ToString() const { return (is_secure ? "https://" : "http://") + host; }
  bool operator==(const Origin&) const = default;

  bool is_secure = false;
  std::string host;  // In lower case, with no last dot.
};

// Whether it is labels of small letters, digits, hyphens and underscores, with dots between them.
bool IsHostName(std::string_view name);

// Clients send other letters raw, although they should not. This makes a path printable ASCII.
std::string EscapedPath(std::string_view path);

struct HttpRequest {
  // Its target must be a whole URL. The headers that are about its connection are left out.
  static absl::StatusOr<HttpRequest> Parse(std::string_view bytes);

  std::string url() const { return origin.ToString() + path; }

  std::string method;
  Origin origin;
  std::string path;  // With its query. It begins with a slash, and is printable ASCII.
  HttpHeaders headers;
  std::string body;
};

// All that comes before an answer's body, on a connection that stays open. The headers about the
// connection are replaced. InvalidArgument if the status or a header could not be sent as it is.
absl::StatusOr<std::string> AnswerHead(uint32_t status, const HttpHeaders& headers,
                                       uint64_t body_bytes);
// Whether the body that the head announces follows it.
bool AnswerHasBody(std::string_view method, uint32_t status);

}  // namespace coppice

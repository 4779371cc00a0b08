#include "http/message.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <boost/asio/buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "base/units.h"

namespace coppice {
namespace {

namespace beast_http = boost::beast::http;

constexpr size_t kMaxHostNameBytes = 253;
constexpr size_t kMaxAnswerHeadBytes = 64_KiB;
// The gateway's own limit, with room for what it adds.
constexpr uint32_t kMaxRequestHeadBytes = 192_KiB;

std::string Lower(std::string_view text) {
  return absl::AsciiStrToLower(absl::string_view(text.data(), text.size()));
}

bool IsAboutConnection(std::string_view name) {
  constexpr std::string_view kNames[] = {
      "connection", "content-length",      "expect",           "host",
      "keep-alive", "proxy-authorization", "proxy-connection", "te",
      "trailer",    "transfer-encoding",   "upgrade"};
  return std::ranges::count(kNames, name) != 0;
}

bool IsToken(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char c) {
    return absl::ascii_isalnum(c) ||
           std::string_view("!#$%&'*+-.^_`|~").find(c) != std::string::npos;
  });
}

}  // namespace

std::string EscapedPath(std::string_view path) {
  std::string escaped;
  for (const char c : path) {
    if (absl::ascii_isgraph(c) && c != '#') {
      escaped += c;
    } else {
      escaped += fmt::format("%{:02X}", static_cast<uint8_t>(c));
    }
  }
  return escaped;
}

std::string_view FindHeader(const HttpHeaders& headers, std::string_view name) {
  const auto found = std::ranges::find(headers, name, &HttpHeader::name);
  return found == headers.end() ? std::string_view() : found->value;
}

bool IsHostName(std::string_view name) {
  const auto is_allowed = [](char c) {
    return absl::ascii_islower(c) || absl::ascii_isdigit(c) || c == '-' || c == '_' || c == '.';
  };
  return !name.empty() && name.size() <= kMaxHostNameBytes && !name.starts_with('.') &&
         !name.ends_with('.') && name.find("..") == std::string::npos &&
         std::ranges::all_of(name, is_allowed);
}

absl::StatusOr<Origin> Origin::Parse(std::string_view text) {
  const std::string lower = Lower(text);
  std::string_view rest = lower;
  const auto remove_suffix = [&](std::string_view suffix) {
    if (rest.ends_with(suffix)) rest.remove_suffix(suffix.size());
  };
  Origin origin{.is_secure = rest.starts_with("https://")};
  if (!origin.is_secure && !rest.starts_with("http://")) {
    return absl::InvalidArgumentError("an origin begins with https:// or http://");
  }
  rest.remove_prefix(rest.find("//") + 2);
  remove_suffix("/");
  remove_suffix(origin.is_secure ? ":443" : ":80");
  remove_suffix(".");
  if (rest.find('/') != std::string::npos) {
    return absl::InvalidArgumentError("an origin has no path: leave out all after the host's name");
  }
  if (rest.find(':') != std::string::npos) {
    return absl::InvalidArgumentError("only port 443 is carried for https, and only 80 for http");
  }
  if (!IsHostName(rest)) return absl::InvalidArgumentError("that is not the name of a host");
  origin.host = rest;
  return origin;
}

absl::StatusOr<HttpRequest> HttpRequest::Parse(std::string_view bytes) {
  beast_http::request_parser<beast_http::string_body> parser;
  parser.eager(true);
  parser.header_limit(kMaxRequestHeadBytes);
  parser.body_limit(bytes.size());
  boost::system::error_code error;
  try {
    parser.put(boost::asio::buffer(bytes.data(), bytes.size()), error);
  } catch (const std::length_error&) {  // Beast keeps no header of over 64 KiB.
    error = beast_http::error::header_limit;
  }
  if (error || !parser.is_done()) return absl::InvalidArgumentError("the request is malformed");
  auto message = parser.release();

  const std::string_view target(message.target().data(), message.target().size());
  const size_t path_begins = target.find('/', std::string_view("https://").size());
  if (path_begins == std::string::npos) return absl::InvalidArgumentError("it names no host");
  HttpRequest request{.method = std::string(message.method_string()),
                      .path = EscapedPath(target.substr(path_begins)),
                      .body = std::move(message.body())};
  ASSIGN_OR_RETURN(request.origin, Origin::Parse(target.substr(0, path_begins)));
  for (const auto& field : message) {
    std::string name = Lower(std::string(field.name_string()));
    if (IsAboutConnection(name)) continue;
    request.headers.push_back({std::move(name), std::string(field.value())});
  }
  return request;
}

absl::StatusOr<std::string> AnswerHead(uint32_t status, const HttpHeaders& headers,
                                       uint64_t body_bytes) {
  if (status < 200 || status > 599) {
    return absl::InvalidArgumentError(fmt::format("a status is 200 to 599, not {}", status));
  }
  const auto known = beast_http::int_to_status(status);
  std::string head = fmt::format(
      "HTTP/1.1 {} {}\r\n", status,
      known == beast_http::status::unknown ? "" : std::string(beast_http::obsolete_reason(known)));
  for (const auto& [name, value] : headers) {
    // The message leaves both out, since they may hold a key.
    if (!IsToken(name) || value.find_first_of(std::string_view("\r\n\0", 3)) != std::string::npos) {
      return absl::InvalidArgumentError("a header has a character that HTTP does not allow there");
    }
    if (!IsAboutConnection(Lower(name))) head += fmt::format("{}: {}\r\n", name, value);
  }
  if (AnswerHasBody("GET", status)) head += fmt::format("Content-Length: {}\r\n", body_bytes);
  head += "\r\n";
  if (head.size() <= kMaxAnswerHeadBytes) return head;
  return absl::InvalidArgumentError("an answer's headers may have 64 KiB");
}

bool AnswerHasBody(std::string_view method, uint32_t status) {
  return method != "HEAD" && status != 204 && status != 304;
}

}  // namespace coppice

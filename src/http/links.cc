#include "http/links.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <filesystem>

namespace coppice {
namespace {

std::string_view WithoutQuery(std::string_view path) { return path.substr(0, path.find('?')); }

std::string InFolderOf(std::string_view base, std::string_view relative) {
  base = WithoutQuery(base);
  if (WithoutQuery(relative).empty()) return std::string(base).append(relative);
  const std::filesystem::path path =
      std::string(base.substr(0, base.rfind('/') + 1)).append(WithoutQuery(relative));
  return path.lexically_normal().string().append(QueryOf(relative));
}

std::string QueryEscaped(std::string_view value) {
  std::string escaped;
  for (const char c : value) {
    const bool is_plain = absl::ascii_isalnum(c) || c == '-' || c == '.' || c == '_';
    escaped += is_plain ? std::string(1, c) : fmt::format("%{:02X}", static_cast<uint8_t>(c));
  }
  return escaped;
}

// The value of NAME="VALUE".
std::string_view Parameter(std::string_view challenge, std::string_view name) {
  const std::string opening = fmt::format("{}=\"", name);
  const size_t found = challenge.find(opening);
  if (found == std::string::npos) return {};
  challenge.remove_prefix(found + opening.size());
  return challenge.substr(0, challenge.find('"'));
}

}  // namespace

std::string_view QueryOf(std::string_view path) { return path.substr(WithoutQuery(path).size()); }

bool MayLeaveFolder(std::string_view path) {
  const std::string decoded =
      absl::StrReplaceAll(absl::AsciiStrToLower(std::string(WithoutQuery(path))),
                          {{"%2e", "."}, {"%2f", "/"}, {"%5c", "/"}, {"\\", "/"}});
  return absl::StrContains(decoded, "/..") || absl::StrContains(decoded, "%25");
}

absl::StatusOr<HttpRequest> ResolveLink(const HttpRequest& base, std::string_view link,
                                        const HttpServerAddress& server,
                                        std::string_view path_prefix) {
  std::string url(link.substr(0, link.find('#')));
  if (url.starts_with("//")) url.insert(0, server.is_secure ? "https:" : "http:");
  HttpRequest next{.method = "GET", .origin = base.origin};
  const size_t first_mark = url.find_first_of(":/?");
  if (first_mark != std::string::npos && url[first_mark] == ':') {
    ASSIGN_OR_RETURN(auto parsed, HttpServerAddress::Parse(url));
    const auto& [other, path] = parsed;
    url = path.starts_with('/') ? path : "/" + path;
    if (other != server) {
      ASSIGN_OR_RETURN(next.origin, Origin::Parse((other.is_secure ? "https://" : "http://") +
                                                  other.Authority()));
      path_prefix = {};
    }
  } else if (!url.starts_with('/')) {
    url = InFolderOf(base.path, url);
    path_prefix = {};
  }
  if (url.starts_with(std::string(path_prefix) + "/")) url.erase(0, path_prefix.size());
  next.path = EscapedPath(url);
  return next;
}

std::string TokenLink(std::string_view challenge) {
  if (!absl::StartsWithIgnoreCase(std::string(challenge), "Bearer ")) return "";
  std::string link(Parameter(challenge, "realm"));
  if (link.empty()) return "";
  for (const std::string_view name : {"service", "scope"}) {
    const std::string_view value = Parameter(challenge, name);
    if (value.empty()) continue;
    link += fmt::format("{}{}={}", QueryOf(link).empty() ? '?' : '&', name, QueryEscaped(value));
  }
  return link;
}

}  // namespace coppice

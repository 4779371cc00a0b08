#pragma once

#include <string>
#include <string_view>

#include "http/client.h"

// Reads the addresses that servers give in their answers. Nothing in them is trusted.
namespace coppice {

// A GET of where a Location header leads. `base` is the request as a guest made it, which went to
// `server` with `path_prefix` before its path. A link to there is given in the guest's terms.
absl::StatusOr<HttpRequest> ResolveLink(const HttpRequest& base, std::string_view link,
                                        const HttpServerAddress& server,
                                        std::string_view path_prefix);

// Where a registry's WWW-Authenticate header says to get a token. Empty if it does not.
std::string TokenLink(std::string_view challenge);

// From the question mark on, or empty.
std::string_view QueryOf(std::string_view path);
// Whether any server could take a part of it for "..".
bool MayLeaveFolder(std::string_view path);

}  // namespace coppice

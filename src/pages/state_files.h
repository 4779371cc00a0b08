#pragma once

#include <map>
#include <string>
#include <variant>

#include "pages/page_tree.h"

namespace coppice {

// State as named files, such as "m0/memory" and "m0/registers". It is the one form in which state
// is hashed, compared, exported, stored and sent, so none of those need know what the files mean.
using StateFile = std::variant<std::string, PageTree>;
using StateFiles = std::map<std::string, StateFile>;

// Equal exactly when the names and bytes are.
Hash Digest(const StateFiles& files);

}  // namespace coppice

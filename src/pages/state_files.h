#pragma once

#include <map>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "pages/page_tree.h"

namespace coppice {

// State as named files, such as "m0/memory" and "m0/registers". It is the one form in which state
// is hashed, compared, exported, stored and sent, so none of those need know what the files mean.
using StateFile = std::variant<std::string, PageTree>;
using StateFiles = std::map<std::string, StateFile>;

// Equal exactly when the names and bytes are.
Hash Digest(const StateFiles& files);

struct FileDifference {
  std::string name;
  uint64_t differing_pages;
  uint64_t first_offset_bytes;
};

// The files that differ, by name. A file that is missing on one side counts as empty there.
std::vector<FileDifference> Diff(const StateFiles& left, const StateFiles& right);

uint64_t SizeOf(const StateFile& file);

// A tree of these bytes, padded with zeros to a whole page.
PageTree TreeOfBytes(Pool& pool, std::string_view bytes);

}  // namespace coppice

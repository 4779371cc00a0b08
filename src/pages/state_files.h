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
//
// A file is its bytes: whether it is held as a string or a tree is not kept. One that comes back
// from disk is a tree if IsWholePages, so read them with BytesOf and TreeOf.
using StateFile = std::variant<std::string, PageTree>;
using StateFiles = std::map<std::string, StateFile>;

inline constexpr uint64_t kMaxStateFiles = 4096;
inline constexpr uint64_t kMaxStringFileBytes = uint64_t{1} << 30;

constexpr bool IsWholePages(uint64_t bytes) { return bytes != 0 && bytes % kPageBytes == 0; }

uint64_t SizeOf(const StateFile& file);
std::string BytesOf(const StateFile& file);
// These pad with zeros to a whole page.
PageTree TreeOf(Pool& pool, const StateFile& file);
PageTree TreeOfBytes(Pool& pool, std::string_view bytes);

// Equal exactly when the names and bytes are. It is also the name of their checkpoint.
Hash Digest(const StateFiles& files);

struct FileDifference {
  std::string name;
  uint64_t differing_pages;
  uint64_t first_offset_bytes;
};

// The files that differ, by name. A file that is missing on one side counts as empty there.
std::vector<FileDifference> Diff(const StateFiles& left, const StateFiles& right);

}  // namespace coppice

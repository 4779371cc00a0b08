#pragma once

// etcd's database has no checksums, so the journal's records carry their own, of key and value.
//
// The checksum is an unknown field of the record: an integer, written with more bytes than it
// needs. A stored record that a build without checksums changed has the field last and in the short
// form, which is not taken for a checksum.

#include <string>
#include <string_view>

namespace coppice::tree {

// The value as it is stored. Only messages and the clock get a checksum.
std::string WithChecksum(std::string_view key, std::string_view value);

// Removes the checksum from a stored value, if it has one. False if that is wrong.
[[nodiscard]] bool RemoveChecksum(std::string_view key, std::string& value);

// Whether a stored value would have a checksum if this build had written it, and has none.
bool LacksChecksum(std::string_view key, std::string_view value);

}  // namespace coppice::tree

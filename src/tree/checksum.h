#pragma once

// etcd's database has no checksums, so the journal's records carry their own, of key and value.
//
// To an earlier build the checksum is an unknown field of the record: an integer, written with more
// bytes than it needs. If that build changes the record, it writes the field back last and in the
// short form, which is no longer taken for a checksum.

#include <string>
#include <string_view>

namespace coppice::tree {

// The value as it is stored. One that an earlier build takes byte for byte gets no checksum.
std::string WithChecksum(std::string_view key, std::string_view value);

// Removes the checksum from a stored value, if it has one. False if that is wrong.
[[nodiscard]] bool RemoveChecksum(std::string_view key, std::string& value);

// Whether a stored value would have a checksum if this build had written it, and has none.
bool LacksChecksum(std::string_view key, std::string_view value);

}  // namespace coppice::tree

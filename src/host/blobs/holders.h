#pragma once

#include <string>
#include <vector>

#include "tree/tree_view.h"

// Which hosts should hold a stored object. Nothing records which do: hosts are asked, since a
// record could not know of a disk that was wiped or rolled back.
namespace coppice::holders {

inline constexpr size_t kCopies = 3;

// Three, or all the hosts that keep copies if there are fewer. A host that is down counts until it
// is drained.
size_t Wanted(const tree::Tree& tree);

// Whether a copy on this host counts: it is neither drained, ephemeral nor leaving. This goes by
// the journal's records, so a host whose lease has lapsed still stays.
bool Stays(const tree::Tree& tree, const std::string& host);
// How many of these hosts stay. Checkpoints, repairs, drains and stops all count copies by this.
size_t CountStaying(const tree::Tree& tree, const std::vector<std::string>& hosts);

// The hosts that are alive and not drained, starting with `host` or the next by name.
std::vector<std::string> From(const tree::Tree& tree, const std::string& host);
// Those of them that stay, and so can be given copies that count.
std::vector<std::string> Keepers(const tree::Tree& tree, const std::string& host = "");
// The same, as Racks::Interleave orders them. A host's copies go to the first of them, which have
// its earlier ones, so only what changed is sent.
std::vector<std::string> ForCopiesOf(const tree::Tree& tree, const std::string& host);
// The hosts that would be keepers if they were not leaving, in the same order. One is given a copy
// only when no keeper will take it, as when the whole fleet stops.
std::vector<std::string> LeavingKeepers(const tree::Tree& tree, const std::string& host = "");

// A digest that changes when a keeper comes, goes, is drained, is told to leave, or starts again,
// perhaps with another disk. A count of copies holds only for as long as this stays the same.
std::string StateOfHosts(const tree::Tree& tree);

// The hosts that were given the cluster's standby and its latest checkpoint.
std::vector<std::string> Of(const tree::Tree& tree, const tree::ClusterId& id);
// Those that are likely to lack least of its cut at this position, the likeliest first: hosts of
// that cut's children, of its earlier cuts, of its siblings, and of its parent's cuts.
std::vector<std::string> Nearest(const tree::Tree& tree, const tree::ClusterId& id,
                                 const tree::Position& position);

// An order of hosts that is different for each object, and that every host agrees on for ever.
void Rank(const std::string& root, std::vector<std::string>& hosts);

// The objects whose copies `host` looks after: those of its own clusters, and its share of the
// rest.
// It is asked of this host, and they come in order. It suspends the fiber.
std::vector<std::string> InCareOf(const tree::TreeView& journal);

// What names the object, for a person: "a checkpoint of cluster ID", say. It searches the tree.
std::string Describe(const tree::Tree& tree, const std::string& root);

}  // namespace coppice::holders

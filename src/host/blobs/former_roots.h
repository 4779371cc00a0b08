#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace coppice {

// The stored objects that the journal names no more, but that a member of etcd which is behind may
// still name. If the other members' disks are lost, the fleet goes on from that member's journal
// (`--accept-loss`), and its clusters need these objects.
//
// A member that stands still can name only what was named by the time that it was found so. It
// therefore costs one state of each cluster, however long it stays away.
class FormerRoots {
 public:
  using Names = absl::flat_hash_set<std::string>;

  // `revision` is the journal's as the host starts.
  FormerRoots(const std::vector<std::string>& members, int64_t revision);

  // The journal had stopped naming it by `revision`.
  void Add(const std::string& root, int64_t revision);
  // By each, the revision that was given to Add.
  const absl::flat_hash_map<std::string, int64_t>& roots() const { return roots_; }
  // Whether a member may name objects that went before the host started, which roots() lacks.
  bool MayLackSome() const;

  // Empty if no answer could change anything.
  std::vector<std::string> MembersToAsk() const;
  bool StandsStill(const std::string& member) const;
  bool AnyStandsStill() const;
  // A member was given time to reach `goal`, and has told its revision or been silent. `named` is
  // what the journal names now.
  void NoteAnswer(const std::string& member, std::optional<int64_t> revision, int64_t goal,
                  const Names& named);
  // Forgets the roots that no member can name, and returns how many.
  size_t Trim();
  // Gives up all that is kept for members that stand still. Returns whether there may be any.
  bool GiveUp();

 private:
  struct Member {
    int64_t revision = 0;
    std::optional<Names> may_name;  // Set while it stands still, behind the journal.
  };

  std::map<std::string, Member> members_;
  absl::flat_hash_map<std::string, int64_t> roots_;
  int64_t start_revision_;
};

}  // namespace coppice

#include "host/blobs/former_roots.h"

#include <algorithm>
#include <ranges>

namespace coppice {

FormerRoots::FormerRoots(const std::vector<std::string>& members, int64_t revision)
    : start_revision_(revision) {
  for (const std::string& member : members) members_[member];
  if (members_.size() == 1) members_.clear();  // The journal is that member's.
}

void FormerRoots::Add(const std::string& root, int64_t revision) {
  if (!members_.empty()) roots_[root] = revision;
}

bool FormerRoots::MayLackSome() const {
  return std::ranges::any_of(std::views::values(members_),
                             [&](const Member& it) { return it.revision < start_revision_; });
}

std::vector<std::string> FormerRoots::MembersToAsk() const {
  int64_t latest = start_revision_;
  for (const auto& [root, revision] : roots_) latest = std::max(latest, revision);
  std::vector<std::string> names;
  for (const auto& [name, member] : members_) {
    if (member.may_name || member.revision < latest) names.push_back(name);
  }
  return names;
}

bool FormerRoots::StandsStill(const std::string& member) const {
  return members_.at(member).may_name.has_value();
}

bool FormerRoots::AnyStandsStill() const {
  return std::ranges::any_of(members_,
                             [](const auto& it) { return it.second.may_name.has_value(); });
}

void FormerRoots::NoteAnswer(const std::string& member, std::optional<int64_t> revision,
                             int64_t goal, const Names& named) {
  Member& known = members_.at(member);
  if (revision && (*revision != known.revision || *revision >= goal)) {
    known = {.revision = *revision};
  } else if (!known.may_name) {
    Names& may_name = known.may_name.emplace(named);
    for (const auto& [root, went] : roots_) may_name.insert(root);
  }
}

size_t FormerRoots::Trim() {
  const size_t before = roots_.size();
  absl::erase_if(roots_, [&](const auto& root) {
    return std::ranges::none_of(std::views::values(members_), [&](const Member& it) {
      return it.revision < root.second && (!it.may_name || it.may_name->contains(root.first));
    });
  });
  return before - roots_.size();
}

bool FormerRoots::GiveUp() {
  bool unpins = false;
  for (Member& member : std::views::values(members_)) {
    if (!member.may_name) continue;
    member.may_name->clear();
    unpins |= member.revision < start_revision_;
  }
  if (unpins) start_revision_ = 0;
  return Trim() > 0 || unpins;
}

}  // namespace coppice

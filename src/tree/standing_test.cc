#include "tree/standing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

namespace coppice::tree {
namespace {

constexpr EtcdLogEnd kWrite{.term = 2, .index = 7};
constexpr EtcdLogEnd kEarlier{.term = 2, .index = 6};

Voters Roster(std::initializer_list<uint64_t> ids) {
  Voters voters;
  for (const uint64_t id : ids) voters[id] = fmt::format("url{}", id);
  return voters;
}

Standing Disk(uint64_t id, EtcdLogEnd end, std::vector<Voters> rosters, uint64_t committed = 0) {
  return {EtcdLog{end, {.member = id}, committed, std::move(rosters)}};
}

// Every way to give each member no log, an older one, the write, or more than the write.
std::vector<std::vector<Standing>> AllDisks(size_t count) {
  const std::optional<EtcdLogEnd> ends[] = {std::nullopt, {{1, 9}}, {{2, 6}}, kWrite, {{3, 8}}};
  std::vector<std::vector<Standing>> all = {{}};
  Voters everyone;
  for (uint64_t id = 1; id <= count; ++id) everyone[id];
  for (uint64_t id = 1; id <= count; ++id) {
    for (const std::vector<Standing>& some : std::exchange(all, {})) {
      for (const auto& end : ends) {
        all.push_back(some);
        all.back().push_back(end ? Disk(id, *end, {everyone}) : Standing());
      }
    }
  }
  return all;
}

TEST(Standing, InAnyOrderAQuorumResumesAndNoneCanFormWithoutTheWrite) {
  for (const size_t count : {2, 3, 4, 5}) {
    const size_t majority = count / 2 + 1;
    // The list has every arrangement, so one order of starting stands for all.
    for (std::vector<Standing> members : AllDisks(count)) {
      const auto lacks_write = [](const Standing& member) {
        return !member.log || member.log->end < kWrite;
      };
      if (std::ranges::all_of(members, lacks_write)) continue;
      size_t with_log = 0, resumed = 0, resumed_without_write = 0;
      for (size_t i = 0; i < count; ++i) {
        std::vector<Standing> others = members;
        others.erase(others.begin() + static_cast<ptrdiff_t>(i));
        members[i].takes_part = MayResume(members[i], others);
        with_log += members[i].log.has_value();
        resumed += members[i].takes_part;
        resumed_without_write += members[i].takes_part && lacks_write(members[i]);
      }
      ASSERT_LT(resumed_without_write, majority);
      ASSERT_GE(resumed, std::min(with_log, majority));
      ASSERT_LE(resumed, with_log);
    }
  }
}

// Has each try to resume in turn.
void ResumeWithoutOne(std::vector<Standing>& heard) {
  for (size_t i = 0; i < heard.size(); ++i) {
    std::vector<Standing> others = heard;
    others.erase(others.begin() + static_cast<ptrdiff_t>(i));
    heard[i].takes_part = MayResumeWithoutOne(heard[i], others);
  }
}

TEST(Standing, FourOfFiveResumeAndNoQuorumCanFormWithoutTheWrite) {
  for (std::vector<Standing> heard : AllDisks(5)) {
    const auto lacks_write = [](const Standing& it) { return !it.log || it.log->end < kWrite; };
    const bool silent_lacks_write = lacks_write(heard.back());
    if (std::ranges::count_if(heard, lacks_write) > 3) continue;  // Three had it, and one forgot.
    heard.pop_back();
    ResumeWithoutOne(heard);
    int with_log = 0, resumed = 0, without_write = silent_lacks_write;
    for (const Standing& member : heard) {
      with_log += member.log.has_value();
      resumed += member.takes_part;
      without_write += member.takes_part && lacks_write(member);
    }
    ASSERT_LT(without_write, 3);
    ASSERT_GE(resumed, std::min(with_log, 3));
  }
}

TEST(Standing, NobodyDoesWithoutOneOfThreeVotersOrWithALogFromBeforeSuchATime) {
  const auto resumes = [](std::vector<Voters> own, const std::vector<Voters>& latest) {
    const std::vector heard = {Disk(2, kWrite, latest), Disk(3, kWrite, latest), Standing()};
    return MayResumeWithoutOne(Disk(1, kEarlier, std::move(own)), heard);
  };
  const Voters five = Roster({1, 2, 3, 4, 5}), four = Roster({1, 2, 3, 4});
  EXPECT_TRUE(resumes({five}, {five, four}));  // One member is rejoining.
  EXPECT_TRUE(resumes({five}, {Roster({1, 2, 3, 4, 6})}));
  EXPECT_FALSE(resumes({four}, {four, Roster({1, 2, 3})}));
  EXPECT_FALSE(resumes({five}, {Roster({1, 2, 3, 6, 7})}));
  EXPECT_FALSE(resumes({}, {five}));
}

TEST(Standing, AnEraThatAnyoneHasReservedOrReachedIsNotUsedAgain) {
  std::vector heard = {Disk(2, kWrite, {}), Standing()};
  const uint64_t first = FirstTermOfNextEra({}, heard);
  heard[1].reserved_term = first;
  const uint64_t second = FirstTermOfNextEra({}, heard);
  heard[0].log = EtcdLog{.current_term = second + 9};
  EXPECT_GT(first, 1'000'000'000);
  EXPECT_EQ(second, 2 * first);
  EXPECT_EQ(FirstTermOfNextEra({}, heard), 3 * first);
}

TEST(Standing, OldDisksDoNotMakeAMajorityOfATimeOfFewerVoters) {
  const Voters five = Roster({1, 2, 3, 4, 5});
  std::vector others = {Disk(2, kEarlier, {Roster({1, 2, 3})}), Disk(3, kWrite, {five}),
                        Disk(4, kWrite, {five}), Disk(5, kWrite, {five})};
  const Standing old = Disk(1, kEarlier, {Roster({1, 2, 3})});
  EXPECT_TRUE(MayResume(old, others));
  others[0].takes_part = true;
  EXPECT_FALSE(MayResume(old, others));
}

// Member 1 has lost its disk, and so has each other that is not in `left`.
TEST(Standing, AMemberStandsInOnlyIfItMustAndLosesNothingOnlyIfNoQuorumIsAllGone) {
  for (uint64_t count = 2; count <= 5; ++count) {
    Voters voters;
    for (uint64_t id = 1; id <= count; ++id) voters.merge(Roster({id}));
    std::vector<Standing> left;
    for (uint64_t id = 2; id <= count; ++id) {
      left.push_back(Disk(id, kWrite, {voters}));
      const uint64_t quorum = count / 2 + 1;
      const std::optional<Vacancy> vacancy = FindVacancy("url1", {}, left);
      ASSERT_EQ(vacancy.has_value(), left.size() < quorum);
      if (!vacancy) continue;
      EXPECT_EQ(vacancy->identity.member, 1);
      EXPECT_EQ(vacancy->loses_nothing, count - left.size() < quorum);
    }
  }
}

bool StandsIn(const std::vector<Standing>& others) {
  return FindVacancy("url1", {}, others).value_or(Vacancy()).loses_nothing;
}

TEST(Standing, AChangeOfVotersThatMayNotBeCommittedCountsBothWays) {
  const Standing survivor = Disk(2, kWrite, {Roster({1, 2, 3}), Roster({1, 2})});
  EXPECT_TRUE(StandsIn({survivor, Disk(3, kEarlier, {Roster({1, 2, 3})})}));
  EXPECT_FALSE(StandsIn({survivor, {}}));
}

TEST(Standing, ALearnerThatIsAheadMattersOnlyIfItKnowsOfACommitThatIsLost) {
  const Voters two = Roster({1, 2});
  const Standing survivor = Disk(2, kEarlier, {two});
  const Standing blank = Disk(1, {}, {});
  std::vector others = {survivor, Disk(3, kWrite, {two}, /*committed=*/kEarlier.index)};
  others[0].takes_part = others[1].takes_part = true;
  EXPECT_TRUE(StandsIn(others));
  EXPECT_TRUE(MayResume(blank, others));

  others[1] = Disk(3, kWrite, {two}, /*committed=*/kWrite.index);
  EXPECT_FALSE(StandsIn(others));
  EXPECT_FALSE(MayResume(blank, others));
}

}  // namespace
}  // namespace coppice::tree

#include "etcd_supervisor/election_state.h"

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

ElectionState Disk(uint64_t id, EtcdLogEnd end, std::vector<Voters> rosters,
                   uint64_t committed = 0) {
  return {EtcdLog{end, {.member = id}, committed, std::move(rosters)}};
}

// Every way to give each member no log, an older one, the write, or more than the write.
std::vector<std::vector<ElectionState>> AllDisks(size_t count) {
  const std::optional<EtcdLogEnd> ends[] = {std::nullopt, {{1, 9}}, {{2, 6}}, kWrite, {{3, 8}}};
  std::vector<std::vector<ElectionState>> all = {{}};
  Voters everyone;
  for (uint64_t id = 1; id <= count; ++id) everyone[id];
  for (uint64_t id = 1; id <= count; ++id) {
    for (const std::vector<ElectionState>& some : std::exchange(all, {})) {
      for (const auto& end : ends) {
        all.push_back(some);
        all.back().push_back(end ? Disk(id, *end, {everyone}) : ElectionState());
      }
    }
  }
  return all;
}

TEST(ElectionState, InAnyOrderAQuorumResumesAndNoneCanFormWithoutTheWrite) {
  for (const size_t count : {2, 3, 4, 5}) {
    const size_t majority = count / 2 + 1;
    // The list has every arrangement, so one order of starting stands for all.
    for (std::vector<ElectionState> members : AllDisks(count)) {
      const auto lacks_write = [](const ElectionState& member) {
        return !member.log || member.log->end < kWrite;
      };
      if (std::ranges::all_of(members, lacks_write)) continue;
      size_t with_log = 0, resumed = 0, resumed_without_write = 0;
      for (size_t i = 0; i < count; ++i) {
        std::vector<ElectionState> others = members;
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
void ResumeWithoutOne(std::vector<ElectionState>& heard) {
  for (size_t i = 0; i < heard.size(); ++i) {
    std::vector<ElectionState> others = heard;
    others.erase(others.begin() + static_cast<ptrdiff_t>(i));
    heard[i].takes_part = MayResumeWithoutOne(heard[i], others);
  }
}

TEST(ElectionState, FourOfFiveResumeAndNoQuorumCanFormWithoutTheWrite) {
  for (std::vector<ElectionState> heard : AllDisks(5)) {
    const auto lacks_write = [](const ElectionState& it) {
      return !it.log || it.log->end < kWrite;
    };
    const bool silent_lacks_write = lacks_write(heard.back());
    if (std::ranges::count_if(heard, lacks_write) > 3) continue;  // Three had it, and one forgot.
    heard.pop_back();
    ResumeWithoutOne(heard);
    int with_log = 0, resumed = 0, without_write = silent_lacks_write;
    for (const ElectionState& member : heard) {
      with_log += member.log.has_value();
      resumed += member.takes_part;
      without_write += member.takes_part && lacks_write(member);
    }
    ASSERT_LT(without_write, 3);
    ASSERT_GE(resumed, std::min(with_log, 3));
  }
}

TEST(ElectionState, NobodyDoesWithoutOneOfThreeVotersOrWithALogFromBeforeSuchATime) {
  const auto resumes = [](std::vector<Voters> own, const std::vector<Voters>& latest) {
    const std::vector heard = {Disk(2, kWrite, latest), Disk(3, kWrite, latest), ElectionState()};
    return MayResumeWithoutOne(Disk(1, kEarlier, std::move(own)), heard);
  };
  const Voters five = Roster({1, 2, 3, 4, 5}), four = Roster({1, 2, 3, 4});
  EXPECT_TRUE(resumes({five}, {five, four}));  // One member is rejoining.
  EXPECT_TRUE(resumes({five}, {Roster({1, 2, 3, 4, 6})}));
  EXPECT_FALSE(resumes({four}, {four, Roster({1, 2, 3})}));
  EXPECT_FALSE(resumes({five}, {Roster({1, 2, 3, 6, 7})}));
  EXPECT_FALSE(resumes({}, {five}));
}

TEST(ElectionState, AnEraThatAnyoneHasReservedOrReachedIsNotUsedAgain) {
  std::vector heard = {Disk(2, kWrite, {}), ElectionState()};
  const uint64_t first = FirstTermOfNextEra({}, heard, 0);
  heard[1].reserved_term = first;
  const uint64_t second = FirstTermOfNextEra({}, heard, 0);
  heard[0].log = EtcdLog{.current_term = second + 9};
  EXPECT_GT(first, 1'000'000'000);
  EXPECT_EQ(second, 2 * first);
  EXPECT_EQ(FirstTermOfNextEra({}, heard, 0), 3 * first);
}

TEST(ElectionState, OldDisksDoNotMakeAMajorityOfATimeOfFewerVoters) {
  const Voters five = Roster({1, 2, 3, 4, 5});
  std::vector others = {Disk(2, kEarlier, {Roster({1, 2, 3})}), Disk(3, kWrite, {five}),
                        Disk(4, kWrite, {five}), Disk(5, kWrite, {five})};
  const ElectionState old = Disk(1, kEarlier, {Roster({1, 2, 3})});
  EXPECT_TRUE(MayResume(old, others));
  others[0].takes_part = true;
  EXPECT_FALSE(MayResume(old, others));
}

TEST(ElectionState, AFounderVotesOnlyUntilThereHasBeenALeaderAndThenCountsAsBehind) {
  const Voters three = Roster({1, 2, 3});
  const ElectionState founder{EtcdLog()};
  std::vector others = {Disk(2, {1, 3}, {three}), founder};
  others[1].takes_part = true;
  EXPECT_TRUE(MayResume(founder, others));
  others[0] = Disk(2, kWrite, {three});
  EXPECT_FALSE(HasVote(founder, others));

  // Of five members three vote, and one of those is a founder that was slow to start.
  others.resize(4);
  EXPECT_FALSE(MayResume(Disk(1, kEarlier, {three}), others));
}

TEST(ElectionState, FoundersChooseOneTokenWhoeverIsFirst) {
  const auto founder = [](uint64_t token) {
    return ElectionState{.log = EtcdLog(), .founding_token = token};
  };
  EXPECT_EQ(ChooseFoundingToken(founder(5), std::vector{founder(7), ElectionState()}), 7);
  EXPECT_EQ(ChooseFoundingToken(founder(7), std::vector{founder(5), ElectionState()}), 7);
  EXPECT_EQ(ChooseFoundingToken(founder(5), std::vector{founder(0), founder(7)}), 0);
  ElectionState has_begun = Disk(2, {1, 3}, {Roster({1, 2, 3})});
  has_begun.founding_token = 3;
  EXPECT_EQ(ChooseFoundingToken(founder(5), std::vector{founder(7), has_begun}), 3);
}

TEST(ElectionState, ALogOfAnotherClusterCountsAsNoneIfMostMembersAreOfOne) {
  const auto of = [](uint64_t cluster) { return ElectionState{EtcdLog{kWrite, {cluster, 1}}}; };
  ElectionState first = of(8), second = of(9), third = of(9), empty;
  EXPECT_FALSE(DisregardOtherClusters(std::vector{&first, &second, &empty}, 3).ok());
  EXPECT_FALSE(DisregardOtherClusters(std::vector{&first, &second, &third}, 5).ok());
  EXPECT_TRUE(first.log && second.log);
  EXPECT_TRUE(DisregardOtherClusters(std::vector{&first, &second, &third}, 3).ok());
  EXPECT_TRUE(!first.log && second.log && third.log);
}

TEST(ElectionState, AmongDisksWithTheSameIdsTheFleetsMarkDecides) {
  const auto log = [](FleetMark mark) {
    return EtcdLog{.end = kWrite,
                   .identity = {7, 1},
                   .rosters = {Roster({1})},
                   .terms = {{1, 2}},
                   .fleet = mark};
  };
  const auto left_of = [&](FleetMark a, FleetMark b, FleetMark c) -> std::string {
    ElectionState first{log(a)}, second{log(b)}, third{log(c)};
    if (!DisregardOtherClusters(std::vector{&first, &second, &third}, 3).ok()) return "waits";
    return std::string(first.log ? "a" : "") + (second.log ? "b" : "") + (third.log ? "c" : "");
  };
  EXPECT_EQ(left_of({5}, {5}, {6, true}), "ab");
  EXPECT_EQ(left_of({5}, {5}, {}), "abc");  // It may not have run this build yet.
  EXPECT_EQ(left_of({5}, {5, true}, {}), "ab");
  EXPECT_EQ(left_of({5, true}, {}, {}), "waits");  // One strange disk, or two old ones.

  const std::vector others{ElectionState{log({5, true})}};
  EXPECT_FALSE(MayHoldLostWrite(log({5}), others));
  EXPECT_TRUE(MayHoldLostWrite(log({6}), others));
  EXPECT_TRUE(MayHoldLostWrite(log({}), others));
}

TEST(ElectionState, ALogIsKeptIfTheOthersWentOnWithoutItOrContradictWhatItCommitted) {
  const auto log = [](uint64_t committed, uint64_t last, std::map<uint64_t, uint64_t> terms) {
    const EtcdLogEnd end{terms.rbegin()->second, last};
    return EtcdLog{end, {.member = 1}, committed, {Roster({1})}, end.term, std::move(terms)};
  };
  const auto is_kept = [&](uint64_t committed, const std::map<uint64_t, uint64_t>& theirs) {
    return MayHoldLostWrite(log(committed, 20, {{1, 2}}),
                            std::vector{ElectionState{log(99, 99, theirs)}});
  };
  const uint64_t era = FirstTermOfNextEra({}, {}, 0);
  EXPECT_FALSE(is_kept(10, {{1, 2}, {15, 3}}));  // Raft replaced entries that nobody confirmed.
  EXPECT_TRUE(is_kept(15, {{1, 2}, {15, 3}}));
  EXPECT_TRUE(is_kept(10, {{1, 2}, {20, era}}));
  EXPECT_FALSE(is_kept(10, {{1, 2}, {21, era}}));
  EXPECT_FALSE(is_kept(10, {{50, 2}, {60, era}}));
  EXPECT_TRUE(is_kept(10, {{50, era}}));  // They no longer know where the era began.
  EXPECT_FALSE(is_kept(10, {{50, 3}}));
  EXPECT_TRUE(MayHoldLostWrite(log(10, 20, {{1, 2}}), {}));
}

TEST(ElectionState, ALogIsKeptThoughAnotherHistoryDrewTheSameEra) {
  const auto log = [](uint64_t term, uint64_t first, uint64_t last) {
    return EtcdLog{{term, last}, {.member = 1}, last, {Roster({1, 2, 3})}, term, {{first, term}}};
  };
  const auto is_kept = [&](uint64_t own, uint64_t theirs) {
    return MayHoldLostWrite(log(own, 1, 20), std::vector{ElectionState{log(theirs, 50, 99)}});
  };
  const uint64_t one = FirstTermOfNextEra({}, {}, 0x1'0000'0007);
  const uint64_t another = FirstTermOfNextEra({}, {}, 0x2'0000'0007);
  ASSERT_EQ(one >> 32, another >> 32);
  EXPECT_TRUE(is_kept(one, another));
  EXPECT_TRUE(is_kept(another, one));
  EXPECT_FALSE(is_kept(one, one + 100));
}

TEST(ElectionState, TheLogOfALoneVoterIsKeptThoughThoseWhoOutgrewItHaveTheSameTerms) {
  const EtcdLog lone{{3, 20}, {.member = 1}, 20, {Roster({1})}, 3, {{1, 2}, {10, 3}}};
  const EtcdLog grown{{3, 30}, {.member = 2}, 30, {Roster({1, 2, 3})}, 3, {{1, 2}, {10, 3}}};
  EXPECT_TRUE(MayHoldLostWrite(lone, std::vector{ElectionState{grown}}));
}

ElectionState WithTerms(uint64_t id, uint64_t committed, uint64_t last,
                        std::map<uint64_t, uint64_t> terms) {
  const EtcdLogEnd end{terms.rbegin()->second, last};
  return {EtcdLog{end, {.member = id}, committed, {Roster({1, 2, 3})}, end.term, std::move(terms)}};
}

TEST(ElectionState, AMemberThatWasLeftOutOfAnEraDoesNotLetALeaderOverwriteItsLog) {
  const uint64_t era = FirstTermOfNextEra({}, {}, 0);
  const std::vector others = {WithTerms(2, 30, 30, {{1, 2}, {20, era}}), ElectionState()};
  for (const uint64_t last : {19, 20}) {
    const ElectionState member = WithTerms(1, 10, last, {{1, 2}});
    EXPECT_TRUE(HasVote(member, others));
    EXPECT_EQ(PlanCatchUp(member, others).value_or(CatchUp()).may_erase_a_write, last == 20);
  }
  EXPECT_FALSE(HasVote(WithTerms(1, 20, 20, {{1, 2}}), others));
  ElectionState running = WithTerms(1, 10, 20, {{1, 2}});
  running.takes_part = true;
  EXPECT_FALSE(MayResume(others[0], std::vector{running, ElectionState()}));
}

// The others began an era at entry 20, so any later entry of the member's may have been confirmed.
TEST(ElectionState, EveryEntryThatAnEraLeftOutIsKeptByAWaitOrByACopy) {
  const uint64_t era = FirstTermOfNextEra({}, {}, 0);
  const ElectionState holders[] = {WithTerms(2, 30, 30, {{1, 2}, {20, era}}),
                                   WithTerms(2, 30, 30, {{25, era}})};
  for (const ElectionState& holder : holders) {
    const std::vector others = {holder, ElectionState()};
    for (uint64_t last = 20; last <= 35; ++last) {
      for (uint64_t committed = 1; committed <= last; ++committed) {
        for (const uint64_t current_term : {uint64_t{2}, era}) {
          SCOPED_TRACE(fmt::format("{} of {} in term {}", committed, last, current_term));
          const EtcdLog log{{2, last},           {.member = 1}, committed,
                            {Roster({1, 2, 3})}, current_term,  {{1, 2}}};
          EXPECT_TRUE(MayHoldLostWrite(log, others));  // So it is set aside if it is given up.
          EXPECT_TRUE(IsBehind({log}, others));        // So it never resumes as it is.
          const std::optional<CatchUp> plan = PlanCatchUp({log}, others);
          EXPECT_TRUE(plan ? plan->may_erase_a_write : NeedsSnapshot({log}, others));
          const bool is_contradicted = committed >= (&holder == holders ? 20 : 25);
          EXPECT_EQ(HasVote({log}, others), !is_contradicted);
          EXPECT_EQ(MayResume({log}, others), !is_contradicted);
          const ElectionState running{.log = log, .takes_part = true};
          EXPECT_FALSE(MayResume(holder, std::vector{running, ElectionState()}));
        }
      }
    }
  }
}

TEST(ElectionState, OneOfTwoVotersRemovesTheOtherOnlyWithEveryWriteAndMostMembersHeard) {
  const ElectionState voter = Disk(1, kWrite, {Roster({1, 2})});
  const std::vector<ElectionState> empty(1);
  EXPECT_EQ(FindVoterToRemove(voter, empty, 3), 2);
  EXPECT_FALSE(FindVoterToRemove(voter, {}, 3));
  EXPECT_FALSE(FindVoterToRemove(voter, empty, 5));
  EXPECT_FALSE(FindVoterToRemove(voter, {{Disk(2, kEarlier, {Roster({1, 2})})}}, 3));
  EXPECT_FALSE(FindVoterToRemove(voter, {{Disk(3, {2, 9}, {Roster({1, 2, 3})})}}, 3));
  EXPECT_FALSE(FindVoterToRemove(Disk(3, kWrite, {Roster({1, 2})}), {{voter}}, 3));
  EXPECT_FALSE(FindVoterToRemove(Disk(1, kWrite, {Roster({1, 2, 3})}), empty, 3));
  const ElectionState promoting = Disk(1, kWrite, {Roster({1, 2}), Roster({1, 2, 3})});
  EXPECT_FALSE(FindVoterToRemove(promoting, empty, 3));
  EXPECT_EQ(FindVoterToRemove(promoting, {{Disk(3, kEarlier, {Roster({1, 2})})}}, 3), 2);
}

TEST(ElectionState, AMemberCopiesTheLongestLogFromWhereTheyPart) {
  const std::vector others = {WithTerms(2, 5, 16, {{1, 2}, {15, 3}}),
                              WithTerms(3, 25, 30, {{8, 2}, {15, 3}})};
  const CatchUp plan = PlanCatchUp(WithTerms(1, 10, 20, {{1, 2}}), others).value_or(CatchUp());
  EXPECT_EQ(plan.holder, 1);
  EXPECT_EQ(plan.after, 14);
  EXPECT_EQ(plan.committed, 25);
  EXPECT_FALSE(PlanCatchUp(WithTerms(1, 15, 20, {{1, 2}}), others));
  EXPECT_FALSE(PlanCatchUp(WithTerms(1, 7, 7, {{1, 2}}), others));
  EXPECT_FALSE(PlanCatchUp(others[1], others));
}

// Member 1 has lost its disk, and so has each other that is not in `left`.
TEST(ElectionState, AMemberStandsInOnlyIfItMustAndLosesNothingOnlyIfNoQuorumIsAllGone) {
  for (uint64_t count = 2; count <= 5; ++count) {
    Voters voters;
    for (uint64_t id = 1; id <= count; ++id) voters.merge(Roster({id}));
    std::vector<ElectionState> left;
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

bool StandsIn(const std::vector<ElectionState>& others) {
  return FindVacancy("url1", {}, others).value_or(Vacancy()).loses_nothing;
}

TEST(ElectionState, AChangeOfVotersThatMayNotBeCommittedCountsBothWays) {
  const ElectionState survivor = Disk(2, kWrite, {Roster({1, 2, 3}), Roster({1, 2})});
  EXPECT_TRUE(StandsIn({survivor, Disk(3, kEarlier, {Roster({1, 2, 3})})}));
  EXPECT_FALSE(StandsIn({survivor, {}}));
}

TEST(ElectionState, ALearnerThatIsAheadMattersOnlyIfItKnowsOfACommitThatIsLost) {
  const Voters two = Roster({1, 2});
  const ElectionState survivor = Disk(2, kEarlier, {two});
  const ElectionState blank = Disk(1, {}, {});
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

#include "tree/roll_call.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

namespace coppice::tree {
namespace {

constexpr EtcdLogEnd kWrite{.term = 2, .index = 7};

// Every way to give each member no log, an older one, the write, or more than the write.
std::vector<std::vector<Standing>> AllDisks(size_t count) {
  const std::optional<EtcdLogEnd> ends[] = {std::nullopt, {{1, 9}}, {{2, 6}}, kWrite, {{3, 8}}};
  std::vector<std::vector<Standing>> all = {{}};
  while (count-- > 0) {
    for (const std::vector<Standing>& some : std::exchange(all, {})) {
      for (const auto& end : ends) {
        all.push_back(some);
        all.back().push_back({end});
      }
    }
  }
  return all;
}

TEST(RollCall, InAnyOrderAQuorumResumesAndNoneCanFormWithoutTheWrite) {
  for (const size_t count : {2, 3, 4, 5}) {
    const size_t majority = count / 2 + 1;
    // The list has every arrangement, so one order of starting stands for all.
    for (std::vector<Standing> members : AllDisks(count)) {
      const auto lacks_write = [](const Standing& member) { return member.log_end < kWrite; };
      if (std::ranges::all_of(members, lacks_write)) continue;
      size_t with_log = 0, resumed = 0, resumed_without_write = 0;
      for (size_t i = 0; i < count; ++i) {
        std::vector<Standing> others = members;
        others.erase(others.begin() + static_cast<ptrdiff_t>(i));
        members[i].takes_part = MayResume(members[i], others);
        with_log += members[i].log_end.has_value();
        resumed += members[i].takes_part;
        resumed_without_write += members[i].takes_part && lacks_write(members[i]);
      }
      ASSERT_LT(resumed_without_write, majority);
      ASSERT_GE(resumed, std::min(with_log, majority));
      ASSERT_LE(resumed, with_log);
    }
  }
}

}  // namespace
}  // namespace coppice::tree

#pragma once

// Decides which user is due the next slot, by start-time fair queuing over users. It reads no clock
// and takes no lock.
//
// Say that Ada keeps all eight slots of a host busy. What she has had grows by eight seconds a
// second, and the level follows it. Bob has been idle, so he counts as two seconds below the level,
// which is his credit. When he gives a command, it takes as many of Ada's slots as it wants. If he
// goes on for long enough to reach her, the two take turns, in proportion to their shares. He
// regains his credit as soon as he uses less than his share.

#include <algorithm>
#include <chrono>

namespace coppice {

class CpuShares {
 public:
  // An integer would overflow within days for a user whose share is a thousandth of another's.
  using Seconds = std::chrono::duration<double>;

  // For how long a user with all of its credit may have every slot. It covers a group's first
  // commands, and is as long as a live clock may lag without holding up a command.
  static constexpr Seconds kCreditPerSlot = std::chrono::milliseconds(250);
  // Users who are closer than this take slots from each other only as turns end.
  static constexpr Seconds kLeadPerSlot = std::chrono::milliseconds(10);

  class Account {
   public:
    // Its share over the largest, so at most 1.
    void set_weight(double weight) { weight_ = weight; }

   private:
    friend class CpuShares;
    double weight_ = 1;
    Seconds had_ = -Seconds::max();
  };

  explicit CpuShares(int slots) : credit_(slots * kCreditPerSlot), lead_(slots * kLeadPerSlot) {}

  // Its time over its weight. Of the users that wait, the one that has had least goes next.
  Seconds Had(const Account& user) const { return std::max(user.had_, level_ - credit_); }
  // Whether `running` should give up its slots to `waiting` at once.
  bool Overtakes(const Account& waiting, const Account& running) const {
    return Had(waiting) + lead_ < Had(running);
  }
  // Whether it has lately used less than its share, so that it overtakes those that have not.
  bool HasCredit(const Account& user) const { return Had(user) < level_ - credit_ / 2; }

  void BeginTurn(const Account& user) { level_ = std::max(level_, Had(user)); }
  void Charge(Account& user, Seconds spent) const { user.had_ = Had(user) + spent / user.weight_; }
  // Slots that nobody wants restore everybody's credit.
  void NoteUnused(Seconds of_all_slots) { level_ += of_all_slots; }

 private:
  const Seconds credit_;
  const Seconds lead_;
  Seconds level_ = {};  // The most that a user had had when it got a turn.
};

}  // namespace coppice

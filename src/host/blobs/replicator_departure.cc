// What a host does about its copies before it exits.
//
// Say that A, B and C have the three copies of an object, and get SIGTERM together. Each asks every
// other host which objects it has, and counts only the answers of hosts that have not been told to
// stop. A finds no such copy, so it has D and E fetch one each, and asks again. If D is told to
// stop before it answers, A copies elsewhere. If it is told afterwards, it has the object by the
// time that it lists what it holds, and leaves that behind in turn.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "host/blobs/holders.h"
#include "host/blobs/replicator.h"
#include "host/rpc/patience.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// So that the loss of one more disk loses nothing. The hosts that stay make the third afterwards.
constexpr size_t kCopiesLeftBehind = 2;
constexpr size_t kCopiedAtOnce = 4;
constexpr auto kCensusLimit = 5s;
constexpr auto kLongestDiskCall = 5s;
constexpr auto kRestBetweenCensuses = 250ms;
// With no new copy made. It is well over a lease, since a host that has exited is silent for that.
constexpr auto kGivenUpAfter = 20s;

}  // namespace

absl::Status Replicator::LeaveCopiesBehind() {
  std::set<std::pair<std::string, std::string>> copied;  // Each object, and where to.
  for (WallClock::time_point copied_at = WallClock::now(); !peers_.Others().empty();) {
    const absl::Status caught_up = WhileJournalAnswers(journal_, [this] {
      return WithEtcd([&] {
        RETURN_IF_ERROR(journal_.Sync());
        return journal_.CatchUp();
      });
    });
    Census census = TakeCensus(PossiblyHeldBy(journal_.host().name()));
    if (census.staying.empty() && census.silence.ok()) break;
    const size_t wanted = std::clamp<size_t>(census.staying.size(), 1, kCopiesLeftBehind);
    const std::vector<std::string> roots = ListShort(census, wanted);
    if (roots.empty()) return absl::OkStatus();
    const bool has_last_copy = census.holders[roots.front()].empty();

    const size_t copied_before = copied.size();
    absl::Status refusal = census.silence;
    std::set<std::string> silent;
    size_t next = 0;
    InParallel(kCopiedAtOnce, [&](size_t) {
      while (next < roots.size()) {
        const std::string& root = roots[next++];
        Hosts& holders = census.holders[root];
        for (const std::string& host : census.staying) {
          if (holders.size() >= wanted) break;
          if (std::ranges::count(holders, host) > 0 || silent.contains(host)) continue;
          const absl::Status status = CopyTo(host, {root}, journal_.host().name()).status();
          if (IsSilence(status)) silent.insert(host);
          if (!status.ok()) {
            refusal = WithContext(status, "host " + host);
            continue;
          }
          holders.push_back(host);
          copied.emplace(root, host);
        }
      }
    });
    if (copied.size() > copied_before) {
      spdlog::info("made {} copies on hosts that stay", copied.size() - copied_before);
      copied_at = WallClock::now();
      continue;
    }
    if (!has_last_copy) return absl::OkStatus();
    if (!caught_up.ok() || WallClock::now() > copied_at + kGivenUpAfter) {
      const auto describe = [&](const tree::Tree& tree) {
        return holders::Describe(tree, roots[0]);
      };
      return absl::UnavailableError(
          fmt::format("keep this host's disk, since no host that stays is known to have {}: {}",
                      journal_.Read(describe), std::string(refusal.message())));
    }
    Sleep(kRestBetweenCensuses);
  }
  spdlog::info("no other host stays, so this one's disk is still needed");
  return absl::OkStatus();
}

Replicator::Census Replicator::TakeCensus(const std::vector<std::string>& roots) {
  const std::string& self = journal_.host().name();
  Hosts others =
      journal_.Read([&](const tree::Tree& tree) { return holders::ForCopiesOf(tree, self); });
  std::erase(others, self);
  peer::Objects request;
  request.mutable_roots()->Add(roots.begin(), roots.end());
  request.set_leaving_host(self);
  request.set_leaving_epoch(journal_.host().epoch());
  std::vector<absl::StatusOr<peer::Copies>> replies(others.size());
  InParallel(others.size(), [&](size_t i) {
    replies[i] = peers_.Call(others[i], &PeerStub::AsyncFindCopies, request,
                             {.limit = kCensusLimit, .patient = true});
  });

  Census census;
  for (const std::string& root : roots) census.holders[root];
  for (size_t i = 0; i < others.size(); ++i) {
    census.silence.Update(WithContext(replies[i].status(), "host " + others[i]));
    if (!replies[i].ok() || replies[i]->is_leaving()) continue;
    census.staying.push_back(others[i]);
    for (int j = 0; j < std::min(replies[i]->whole_size(), request.roots_size()); ++j) {
      if (replies[i]->whole(j)) census.holders[roots[j]].push_back(others[i]);
    }
  }
  return census;
}

std::vector<std::string> Replicator::ListShort(const Census& census, size_t wanted) {
  std::vector<std::string> roots;
  for (const auto& [root, holders] : census.holders) {
    const std::optional<Hash> hash = HashFromBytes(root);
    if (holders.size() >= wanted || !hash) continue;
    const absl::Status here = WhileDiskAnswers(kLongestDiskCall, [this, hash] {
      return Blocking([&] { return storage_.store().Find(*hash); });
    });
    if (!Presence::After(here).is_absent()) roots.push_back(root);
  }
  std::ranges::stable_sort(roots, {},
                           [&](const std::string& root) { return census.holders.at(root).size(); });
  return roots;
}

}  // namespace coppice

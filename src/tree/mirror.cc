#include "tree/mirror.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <unordered_set>

#include "base/invariant.h"
#include "base/thread_role.h"
#include "base/watchdog.h"
#include "tree/keys.h"
#include "tree/paged_read.h"

namespace coppice::tree {

using namespace std::chrono_literals;

constexpr auto kRetryEvery = 50ms;

absl::StatusOr<std::unique_ptr<Mirror>> Mirror::Open(Etcd& etcd, RollbackDetector& witness,
                                                     OnChange on_change, OnGap on_gap,
                                                     OnAccusation on_accusation) {
  std::unique_ptr<Mirror> mirror(new Mirror(etcd, witness));
  RETURN_IF_ERROR(mirror->LoadFirst());
  mirror->on_change_ = std::move(on_change);
  mirror->on_gap_ = std::move(on_gap);
  mirror->on_accusation_ = std::move(on_accusation);
  mirror->thread_ = std::jthread(std::bind_front(&Mirror::Run, mirror.get()));
  return mirror;
}

static absl::Status Behind() {
  return absl::UnavailableError("this host's copy of the tree is behind etcd's");
}

bool IsBehind(const absl::Status& status) { return status == Behind(); }

int64_t Mirror::revision() const {
  Lock lock(mutex_);
  return revision_;
}

absl::Status Mirror::Health() const {
  Lock lock(mutex_);
  return health_;
}

bool Mirror::Await(int64_t revision) {
  INVARIANT(!IsOwnThread());
  {
    Lock lock(mutex_);
    const auto deadline = std::chrono::steady_clock::now() + 1s;
    while (announced_revision_ < revision && lock.WaitUntil(advanced_, deadline)) continue;
    if (announced_revision_ >= revision) return true;
  }
  etcd_.EndWatch();
  return false;
}

bool Mirror::AwaitFor(std::chrono::milliseconds limit, absl::FunctionRef<bool(const Tree&)> holds) {
  Lock lock(mutex_);
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (!holds(tree_) && lock.WaitUntil(advanced_, deadline)) continue;
  return holds(tree_);
}

absl::StatusOr<int64_t> Mirror::CatchUp() {
  if (const absl::Status health = Health(); IsRollback(health)) {
    return absl::UnavailableError(health.message());
  }
  ASSIGN_OR_RETURN(const auto snapshot, witness_.ReadChecked(etcd_, keys::kChanged));
  const int64_t revision = snapshot.records.empty() ? 0 : snapshot.records[0].mod_revision();
  if (Await(revision)) return revision;
  return Behind();
}

// After a break it goes on from where it was, so a lost member does not have every host load the
// whole tree at once. An etcd that has lost writes is not followed, but the right one may come
// back.
void Mirror::Run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "mirror");
  WatchThisThread("mirror", SignOfLife::kWakeUps);
  TakeRole(ThreadRole::kPrompt);
  for (bool can_resume = Follow(stop); !stop.stop_requested(); can_resume = Follow(stop)) {
    while (!stop.stop_requested()) {
      const absl::Status status = Reconnect(can_resume);
      NoteHealth(status);
      if (status.ok()) break;
      witness_.NoteOutage();
      std::this_thread::sleep_for(kRetryEvery);
    }
  }
}

absl::Status Mirror::Reconnect(bool& can_resume) {
  // This small read soon passes over a member that hangs.
  ASSIGN_OR_RETURN(const Etcd::Snapshot now, etcd_.Read(KeyRange{keys::kChanged}));
  const absl::Status verdict = witness_.Check(etcd_);
  // The tree may have writes of another history, though none that matters.
  if (IsRollback(verdict) || now.revision < revision()) can_resume = false;
  RETURN_IF_ERROR(verdict);
  return can_resume ? absl::OkStatus() : LoadAgain();
}

void Mirror::NoteHealth(const absl::Status& status) {
  Lock lock(mutex_);
  if (!status.ok() && health_.code() != status.code()) {
    spdlog::warn("Lost touch with etcd: {}", std::string(status.message()));
  }
  if (status.ok() && !health_.ok()) spdlog::info("Back in touch with etcd.");
  health_ = status;
}

// Nobody can read the tree yet, so each page goes straight into it.
absl::Status Mirror::LoadFirst() {
  const auto apply = [&](const std::vector<KeyValue>& page) {
    Lock lock(mutex_);
    for (const KeyValue& record : page) Apply(record, false);
  };
  ASSIGN_OR_RETURN(const int64_t revision,
                   ReadInPages(etcd_, KeyRange::Under(keys::kMirrored), apply));
  Lock lock(mutex_);
  revision_ = announced_revision_ = revision;
  return absl::OkStatus();
}

// Only this thread changes the tree, so it needs the lock only to apply the differences.
absl::Status Mirror::LoadAgain() {
  std::vector<KeyValue> changed;
  std::unordered_set<std::string_view> present;
  const auto compare = [&](std::vector<KeyValue> page) {
    for (KeyValue& record : page) {
      const auto known = tree_.revisions().find(record.key());
      if (known != tree_.revisions().end()) present.insert(known->first);
      if (tree_.RevisionOf(record.key()) != record.mod_revision())
        changed.push_back(std::move(record));
    }
  };
  ASSIGN_OR_RETURN(const int64_t revision,
                   ReadInPages(etcd_, KeyRange::Under(keys::kMirrored), compare));
  std::vector<KeyValue> gone;
  for (const auto& [key, written] : tree_.revisions()) {
    if (!present.contains(key)) gone.emplace_back().set_key(key);
  }
  const int64_t last_change = tree_.RevisionOf(keys::kChanged);
  {
    Lock lock(mutex_);
    for (const KeyValue& record : gone) Apply(record, true);
    for (const KeyValue& record : changed) Apply(record, false);
    revision_ = revision;
  }
  if (tree_.RevisionOf(keys::kChanged) != last_change && on_gap_) on_gap_(revision);
  Announce();
  return absl::OkStatus();
}

bool Mirror::Follow(const std::stop_token& stop) {
  if (Read([](const Tree& tree) { return tree.has_rollback_notice(); })) return false;
  const int64_t known = revision();
  bool is_trusted = true;
  // etcd never splits one revision's events between responses.
  const auto take = [&](const etcdserverpb::WatchResponse& news) {
    // etcd may have restarted between the last check and this watch.
    is_trusted &= witness_.Trusts(etcd_, news.header().raft_term());
    if (!is_trusted) return etcd_.EndWatch();
    const auto is_notice = [&](const auto& event) {
      return !event.deleted() && event.kv().mod_revision() > known &&
             event.kv().key().starts_with(keys::kRollbacks);
    };
    if (std::ranges::any_of(news.events(), is_notice)) etcd_.EndWatch();
    {
      Lock lock(mutex_);
      for (const auto& event : news.events()) {
        if (event.kv().mod_revision() <= known) continue;
        Apply(event.kv(), event.deleted());
        revision_ = event.kv().mod_revision();
      }
    }
    Announce();
  };
  return etcd_.Watch(KeyRange::Under(keys::kMirrored), known, stop, take);
}

void Mirror::Apply(const KeyValue& record, bool deleted) {
  const std::string& key = record.key();
  const bool announced = on_change_ && key.starts_with(keys::kNodes);
  const auto current = [&]() -> std::optional<Node> {
    const Node* node = tree_.Find(key.substr(keys::kNodes.size()));
    return node != nullptr ? std::optional(*node) : std::nullopt;
  };
  if (announced) unannounced_.push_back({current()});
  if (!deleted) witness_.NoteRecord(record);
  backlog_.BeforeChange(tree_, key);
  deleted ? tree_.Delete(key)
          : tree_.Put(key, record.value(), record.mod_revision(), record.create_revision());
  backlog_.AfterChange(tree_, key);
  if (on_accusation_ && !deleted && key.starts_with(keys::kAccused)) {
    on_accusation_(std::string_view(key).substr(keys::kAccused.size()));
  }
  if (!announced) return;
  unannounced_.back().after = current();
  unannounced_.back().revision = record.mod_revision();
  // A node that was only given its checksum has not changed.
  const auto& [before, after, revision] = unannounced_.back();
  if (revision == tree_.RevisionOf(keys::kChecksumCursor) && before && after &&
      google::protobuf::util::MessageDifferencer::Equals(*before, *after)) {
    unannounced_.pop_back();
  }
}

void Mirror::Announce() {
  if (!unannounced_.empty()) on_change_(std::exchange(unannounced_, {}));
  Lock lock(mutex_);
  announced_revision_ = revision_;
  advanced_.notify_all();
}

}  // namespace coppice::tree

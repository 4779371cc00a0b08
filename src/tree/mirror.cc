#include "tree/mirror.h"

#include <spdlog/spdlog.h>

#include <unordered_set>

#include "tree/keys.h"

namespace coppice::tree {

using namespace std::chrono_literals;

absl::StatusOr<std::unique_ptr<Mirror>> Mirror::Open(Etcd& etcd, OnChange on_change) {
  std::unique_ptr<Mirror> mirror(new Mirror(etcd));
  RETURN_IF_ERROR(mirror->Load());
  mirror->on_change_ = std::move(on_change);
  mirror->thread_ = std::jthread(std::bind_front(&Mirror::Run, mirror.get()));
  return mirror;
}

Mirror::~Mirror() {
  thread_.request_stop();
  Interrupt();
}

absl::Status Mirror::Health() const {
  Lock lock(mutex_);
  return health_;
}

bool Mirror::Await(int64_t revision) {
  {
    Lock lock(mutex_);
    const auto deadline = std::chrono::steady_clock::now() + 1s;
    while (announced_revision_ < revision && lock.WaitUntil(advanced_, deadline)) continue;
    if (announced_revision_ >= revision) return true;
  }
  Interrupt();
  return false;
}

absl::StatusOr<int64_t> Mirror::CatchUp() {
  ASSIGN_OR_RETURN(const auto snapshot, etcd_.Read(KeyRange{keys::kChanged}));
  const int64_t revision = snapshot.records.empty() ? 0 : snapshot.records[0].mod_revision();
  if (Await(revision)) return revision;
  return absl::UnavailableError("this host's copy of the tree is behind etcd's");
}

void Mirror::Interrupt() {
  Lock lock(mutex_);
  if (watch_ != nullptr) watch_->TryCancel();
}

// After any break it loads everything again: the revisions that it missed may have been compacted.
void Mirror::Run(const std::stop_token& stop) {
  for (Follow(stop); !stop.stop_requested(); Follow(stop)) {
    spdlog::warn("Lost touch with etcd.");
    absl::Status status = absl::UnavailableError("the connection to etcd broke");
    while (!status.ok()) {
      {
        Lock lock(mutex_);
        health_ = status;
      }
      std::this_thread::sleep_for(20ms);
      if (stop.stop_requested()) return;
      status = Load();
    }
    spdlog::info("Back in touch with etcd.");
  }
}

absl::Status Mirror::Load() {
  ASSIGN_OR_RETURN(const auto snapshot, etcd_.Read(KeyRange::Under(keys::kMirrored)));
  std::unordered_set<std::string_view> present;
  for (const KeyValue& record : snapshot.records) present.insert(record.key());
  {
    Lock lock(mutex_);
    std::vector<KeyValue> gone;
    for (const auto& [key, revision] : tree_.revisions()) {
      if (!present.contains(key)) gone.emplace_back().set_key(key);
    }
    for (const KeyValue& record : gone) Apply(record, true);
    for (const KeyValue& record : snapshot.records) {
      if (tree_.RevisionOf(record.key()) != record.mod_revision()) Apply(record, false);
    }
    revision_ = snapshot.revision;
    health_ = absl::OkStatus();
  }
  Announce();
  return absl::OkStatus();
}

void Mirror::Follow(const std::stop_token& stop) {
  grpc::ClientContext context;
  int64_t from_revision = 0;
  {
    Lock lock(mutex_);
    if (stop.stop_requested()) return;
    watch_ = &context;
    from_revision = revision_ + 1;
  }
  const auto stream = etcd_.Watch(context, KeyRange::Under(keys::kMirrored), from_revision);
  // etcd never splits one revision's events between responses.
  for (etcdserverpb::WatchResponse news; stream->Read(&news) && !news.canceled(); Announce()) {
    Lock lock(mutex_);
    for (const auto& event : news.events()) {
      Apply(event.kv(), event.deleted());
      revision_ = event.kv().mod_revision();
    }
  }
  context.TryCancel();
  stream->Finish();
  Lock lock(mutex_);
  watch_ = nullptr;
}

void Mirror::Apply(const KeyValue& record, bool deleted) {
  const std::string& key = record.key();
  const bool announced = on_change_ && key.starts_with(keys::kNodes);
  const auto current = [&]() -> std::optional<Node> {
    const Node* node = tree_.Find(key.substr(keys::kNodes.size()));
    return node != nullptr ? std::optional(*node) : std::nullopt;
  };
  if (announced) unannounced_.push_back({current()});
  deleted ? tree_.Delete(key) : tree_.Put(key, record.value(), record.mod_revision());
  if (!announced) return;
  unannounced_.back().after = current();
  unannounced_.back().revision = record.mod_revision();
}

void Mirror::Announce() {
  for (const auto& [before, after, revision] : unannounced_) {
    on_change_(before ? &*before : nullptr, after ? &*after : nullptr, revision);
  }
  unannounced_.clear();
  Lock lock(mutex_);
  announced_revision_ = revision_;
  advanced_.notify_all();
}

}  // namespace coppice::tree

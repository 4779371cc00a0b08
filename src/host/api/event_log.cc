#include "host/api/event_log.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "host/api/views.h"
#include "host/rpc/errors.h"

namespace coppice {
namespace {

constexpr size_t kMaxEvents = 4096;
constexpr char kMissed[] = "missed";
constexpr int kPlaceBits = 12;
// No transaction changes so many nodes.
constexpr uint64_t kLastPlaceOfAChange = 3072;

std::string WhatChanged(const tree::Settings& before, const tree::Settings& after) {
  if (before.quarantined().empty() != after.quarantined().empty()) {
    return after.quarantined().empty() ? "released" : "quarantined";
  }
  if (before.paused() != after.paused()) return after.paused() ? "paused" : "resumed";
  if (before.is_protected() != after.is_protected()) {
    return after.is_protected() ? "protected" : "unprotected";
  }
  return "";
}

// Hosts charge clusters anew as they measure them, which is no news to a client.
bool IsOnlyRecharged(const tree::Settings& before, const tree::Settings& after) {
  using google::protobuf::util::MessageDifferencer;
  if (MessageDifferencer::Equals(before.charge(), after.charge())) return false;
  tree::Settings recharged = before;
  *recharged.mutable_charge() = after.charge();
  return MessageDifferencer::Equals(recharged, after);
}

// The events of a transaction are numbered from just after this.
uint64_t Before(int64_t journal_revision) {
  return static_cast<uint64_t>(journal_revision) << kPlaceBits;
}

// No event of this transaction, at any host, is numbered later.
uint64_t After(int64_t journal_revision) { return Before(journal_revision) + kLastPlaceOfAChange; }

v1::Event Missed(uint64_t revision) {
  v1::Event event;
  event.set_revision(revision);
  event.set_time_us(tree::NowUnixMs() * 1000);
  event.set_kind(kMissed);
  event.set_detail("this host does not remember what came before. List the clusters afresh");
  return event;
}

}  // namespace

std::optional<v1::Event> EventLog::Entry::SeenBy(const std::string& user) const {
  v1::Event seen = event;
  seen.clear_clusters();
  for (int i = 0; i < event.clusters_size(); ++i) {
    if (users[i] == user) seen.add_clusters(event.clusters(i));
  }
  if (seen.clusters().empty() && event.kind() != kMissed) return std::nullopt;
  return seen;
}

EventLog::EventLog(int64_t journal_revision)
    : skip_through_(journal_revision), revision_(After(journal_revision)), forgotten_(revision_) {}

void EventLog::AddGap(int64_t journal_revision) {
  if (journal_revision <= skip_through_) return;
  skip_through_ = journal_revision;
  revision_ = After(journal_revision);
  Push(Missed(revision_));
  Publish();
}

void EventLog::Push(v1::Event event) {
  if (events_.size() == kMaxEvents) {
    forgotten_ = events_.front().event.revision();
    events_.pop_front();
  }
  events_.push_back({std::move(event)});
}

void EventLog::AddChanges(std::span<const tree::NodeChange> changes) {
  for (const tree::NodeChange& change : changes) AddChange(change);
  Publish();
}

void EventLog::Publish() {
  last_is_open_ = false;
  added_.Notify();
}

void EventLog::Gather(std::string kind, const tree::Node& cluster, std::string detail) {
  const std::string& host = cluster.owner();
  const v1::Event* last = last_is_open_ ? &events_.back().event : nullptr;
  if (last == nullptr || last->kind() != kind || last->detail() != detail || last->host() != host) {
    v1::Event event;
    event.set_revision(++revision_);
    event.set_time_us(tree::NowUnixMs() * 1000);
    event.set_kind(std::move(kind));
    event.set_host(host);
    event.set_detail(PrintableText(std::move(detail)));
    Push(std::move(event));
  }
  events_.back().event.add_clusters(cluster.id());
  events_.back().users.push_back(cluster.settings().user());
  last_is_open_ = true;
}

void EventLog::AddChange(const tree::NodeChange& change) {
  const auto& [before, after, journal_revision] = change;
  if (journal_revision <= skip_through_) return;
  if (Before(journal_revision) > revision_) {
    revision_ = Before(journal_revision);
    last_is_open_ = false;
  }
  // Going cold and coming back are no events. Nor is collecting a pruned cluster, or adding a stub.
  if (!after || (!before && (after->pruned() || after->birth_revision() != 0))) return;
  if (!before && after->parent_id().empty()) {
    Gather("created", *after, after->environment());
  } else if (!before) {
    Gather("forked", *after, "from " + after->parent_id());
  } else if (before->owner() != after->owner()) {
    Gather("moved", *after, "from " + before->owner());
  } else if (!after->pruned()) {
    if (IsOnlyRecharged(before->settings(), after->settings())) return;
    Gather("updated", *after, WhatChanged(before->settings(), after->settings()));
  } else if (!before->pruned()) {
    Gather("pruned", *after);
  }
}

absl::Status EventLog::Stream(const v1::EventsRequest& request, const Writer<v1::Event>& write,
                              Call& call, absl::FunctionRef<absl::Status()> health) {
  if (request.after_revision() == 0) RETURN_IF_ERROR(health());
  uint64_t sent = request.after_revision() == 0 ? revision_ : request.after_revision();
  if (request.after_revision() == 0 && request.with_start()) {
    v1::Event start;
    start.set_revision(sent);
    start.set_kind("start");
    if (!write(start)) return absl::OkStatus();
  }
  const auto next = [&] {
    return std::ranges::upper_bound(events_, sent, {},
                                    [](const Entry& entry) { return entry.event.revision(); });
  };
  const auto has_news = [&] { return sent < forgotten_ || next() != events_.end(); };
  while (call.Await(added_, [&] { return has_news() || !health().ok(); })) {
    if (!has_news()) {
      RETURN_IF_ERROR(health());
      continue;
    }
    const Entry entry = sent < forgotten_ ? Entry{Missed(forgotten_)} : *next();
    sent = entry.event.revision();
    const std::optional<v1::Event> event =
        request.has_user() ? entry.SeenBy(request.user()) : entry.event;
    if (event && !write(*event)) break;
  }
  return absl::OkStatus();
}

}  // namespace coppice

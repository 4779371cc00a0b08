#include "host/api/event_log.h"

#include <algorithm>

#include "host/api/views.h"
#include "host/rpc/errors.h"

namespace coppice {
namespace {

constexpr size_t kMaxEvents = 4096;
constexpr int kPlaceBits = 12;
// No transaction changes so many nodes. The places above are left for events that Add makes.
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
  event.set_kind("missed");
  event.set_detail("this host does not remember what came before. List the clusters afresh");
  return event;
}

}  // namespace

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
    forgotten_ = events_.front().revision();
    events_.pop_front();
  }
  events_.push_back(std::move(event));
}

void EventLog::Add(std::string kind, const tree::ClusterId& cluster, const std::string& host,
                   std::string detail) {
  // With the next transaction's number, it would hide that one's first event at another host.
  if ((revision_ + 1) >> kPlaceBits != revision_ >> kPlaceBits) return;
  Gather(std::move(kind), cluster, host, std::move(detail));
  Publish();
}

void EventLog::AddChanges(std::span<const tree::NodeChange> changes) {
  for (const tree::NodeChange& change : changes) AddChange(change);
  Publish();
}

void EventLog::Publish() {
  last_is_open_ = false;
  added_.Notify();
}

void EventLog::Gather(std::string kind, const tree::ClusterId& cluster, const std::string& host,
                      std::string detail) {
  if (!last_is_open_ || events_.back().kind() != kind || events_.back().detail() != detail ||
      events_.back().host() != host) {
    v1::Event event;
    event.set_revision(++revision_);
    event.set_time_us(tree::NowUnixMs() * 1000);
    event.set_kind(std::move(kind));
    event.set_host(host);
    event.set_detail(PrintableText(std::move(detail)));
    Push(std::move(event));
  }
  if (!cluster.empty()) events_.back().add_clusters(cluster);
  last_is_open_ = true;
}

void EventLog::AddChange(const tree::NodeChange& change) {
  const auto& [before, after, journal_revision] = change;
  if (journal_revision <= skip_through_) return;
  if (Before(journal_revision) > revision_) {
    revision_ = Before(journal_revision);
    last_is_open_ = false;
  }
  if (!after) {
    if (before && !before->pruned()) Gather("pruned", before->id(), before->owner());
  } else if (!before && after->pruned()) {
    return;  // A stub, which stands for ancestors that were spliced out.
  } else if (!before && after->parent_id().empty()) {
    Gather("created", after->id(), after->owner(), after->environment());
  } else if (!before) {
    Gather("forked", after->id(), after->owner(), "from " + after->parent_id());
  } else if (before->owner() != after->owner()) {
    Gather("moved", after->id(), after->owner(), "from " + before->owner());
  } else if (!after->pruned()) {
    Gather("updated", after->id(), after->owner(),
           WhatChanged(before->settings(), after->settings()));
  } else if (!before->pruned()) {
    Gather("pruned", after->id(), after->owner());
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
    return std::ranges::upper_bound(events_, sent, {}, &v1::Event::revision);
  };
  const auto has_news = [&] { return sent < forgotten_ || next() != events_.end(); };
  while (call.Await(added_, [&] { return has_news() || !health().ok(); })) {
    if (!has_news()) {
      RETURN_IF_ERROR(health());
      continue;
    }
    const v1::Event event = sent < forgotten_ ? Missed(forgotten_) : *next();
    sent = event.revision();
    if (!write(event)) break;
  }
  return absl::OkStatus();
}

}  // namespace coppice

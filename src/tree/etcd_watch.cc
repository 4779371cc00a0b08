// Etcd's watch, which passes on only what a majority of the members tell of.

#include <algorithm>
#include <deque>
#include <list>
#include <optional>

#include "tree/checksum.h"
#include "tree/etcd_call.h"

namespace coppice::tree {

// It follows the client's own member, and as many others as make a majority with it. While a change
// waits for their word, it follows all the rest too.
class Etcd::Watcher {
 public:
  Watcher(Etcd& etcd, KeyRange range, int64_t after_revision)
      : etcd_(etcd), range_(std::move(range)), agreed_revision_(after_revision) {
    Lock lock(etcd_.mutex_);
    own_.member = etcd_.members_[etcd_.index_];
    etcd_.watch_ = &own_.context;
  }

  ~Watcher() {
    {
      Lock lock(etcd_.mutex_);
      etcd_.watch_ = nullptr;
    }
    for (Stream& stream : streams_) Close(stream);
    const auto has_ended = [](const Stream& it) { return it.step == Step::kEnded; };
    while (!std::ranges::all_of(streams_, has_ended)) AwaitStep(kWakeForWatchdogEvery);
    ShutDownAndDrain(queue_);
  }

  bool Run(const std::stop_token& stop,
           absl::FunctionRef<void(const etcdserverpb::WatchResponse&)> take) {
    const std::stop_callback on_stop(stop, [&] { own_.context.TryCancel(); });
    Open(own_);
    while (own_.is_open && FollowAtLeast(etcd_.majority())) {
      const bool has_news = AwaitStep(doubted_since_ ? kFollowAllAfter : kWakeForWatchdogEvery);
      if (has_news) take(TakeAgreed());
      std::erase_if(streams_, [&](Stream& it) { return it.step == Step::kEnded && &it != &own_; });
      if (!doubted_since_) continue;
      if (Clock::now() > *doubted_since_ + kEtcdTimeout) break;
      if (Clock::now() > *doubted_since_ + kFollowAllAfter) FollowAtLeast(SIZE_MAX);
    }
    return can_resume_;
  }

 private:
  using Clock = std::chrono::steady_clock;
  using Event = etcdserverpb::WatchResponse::Event;
  using Change = std::vector<Event>;  // Of one revision, which etcd never splits between responses.
  enum class Step { kConnecting, kAsking, kReading, kFinishing, kEnded };

  struct Stream {
    std::shared_ptr<const Member> member;
    grpc::ClientContext context;
    std::unique_ptr<
        grpc::ClientAsyncReaderWriter<etcdserverpb::WatchRequest, etcdserverpb::WatchResponse>>
        call;
    Step step = Step::kEnded;
    bool is_open = false;  // It has not been closed, so it may yet tell of more.
    etcdserverpb::WatchResponse news;
    grpc::Status status;
    std::deque<Change> unagreed;
  };

  static constexpr std::chrono::milliseconds kFollowAllAfter{50};

  static int64_t RevisionOf(const Change& change) { return change[0].kv().mod_revision(); }

  static bool BeginsWith(const Stream& stream, const Change& change) {
    return !stream.unagreed.empty() &&
           std::ranges::equal(stream.unagreed[0], change, [](const Event& a, const Event& b) {
             return a.deleted() == b.deleted() && AreAlike(a.kv(), b.kv());
           });
  }

  void Open(Stream& stream) {
    RequireLeader(stream.context);
    stream.call = etcdserverpb::Watch::NewStub(stream.member->channel)
                      ->AsyncWatch(&stream.context, &queue_, &stream);
    stream.step = Step::kConnecting;
    stream.is_open = true;
    tried_.insert(stream.member->address);
  }

  static void Close(Stream& stream) {
    if (std::exchange(stream.is_open, false)) stream.context.TryCancel();
  }

  size_t CountOpen() const { return std::ranges::count(streams_, true, &Stream::is_open); }

  bool FollowAtLeast(size_t count) {
    if (CountOpen() >= count) return true;
    for (std::shared_ptr<const Member>& member : etcd_.ListPromptestFirst()) {
      const auto follows_it = [&](const Stream& it) {
        return it.step != Step::kEnded && it.member->address == member->address;
      };
      if (tried_.contains(member->address) || std::ranges::any_of(streams_, follows_it)) continue;
      streams_.emplace_back().member = std::move(member);
      Open(streams_.back());
      if (CountOpen() >= count) return true;
    }
    return false;
  }

  // Waits so long at most for a stream to finish a step. True if a member has sent something.
  bool AwaitStep(std::chrono::milliseconds limit) {
    void* tag = nullptr;
    bool ok = false;
    if (queue_.AsyncNext(&tag, &ok, MonotonicDeadline(limit)) == grpc::CompletionQueue::TIMEOUT) {
      return false;
    }
    Stream& stream = *static_cast<Stream*>(tag);
    if (!ok) Close(stream);
    const bool was_reading = stream.step == Step::kReading;
    if (was_reading && stream.is_open) Receive(stream);
    BeginNextStep(stream);
    return was_reading && stream.is_open;
  }

  void BeginNextStep(Stream& stream) const {
    if (stream.step == Step::kFinishing) {
      stream.step = Step::kEnded;
    } else if (!stream.is_open) {
      stream.step = Step::kFinishing;
      stream.call->Finish(&stream.status, &stream);
    } else if (stream.step == Step::kConnecting) {
      etcdserverpb::WatchRequest request;
      request.mutable_create()->set_key(range_.begin);
      request.mutable_create()->set_range_end(range_.end);
      request.mutable_create()->set_start_revision(agreed_revision_ + 1);
      stream.step = Step::kAsking;
      stream.call->Write(request, &stream);
    } else {
      stream.step = Step::kReading;
      stream.call->Read(&stream.news, &stream);
    }
  }

  void Receive(Stream& stream) {
    if (stream.news.canceled() || !std::ranges::all_of(stream.news.events(), IsWhole, &Event::kv)) {
      can_resume_ = false;
      return Close(stream);
    }
    if (&stream == &own_) etcd_.NoteConnection(stream.context);
    header_ = stream.news.header();
    int64_t revision = 0;
    for (Event& event : *stream.news.mutable_events()) {
      if (std::exchange(revision, event.kv().mod_revision()) != event.kv().mod_revision()) {
        stream.unagreed.emplace_back();
      }
      stream.unagreed.back().push_back(std::move(event));
    }
  }

  // A stream whose next change is also the next of a majority.
  Stream* FindAgreed() {
    for (Stream& stream : streams_) {
      while (!stream.unagreed.empty() && RevisionOf(stream.unagreed[0]) <= agreed_revision_) {
        stream.unagreed.pop_front();
      }
    }
    const size_t majority = etcd_.majority();
    for (Stream& stream : streams_) {
      if (stream.unagreed.empty()) continue;
      const auto agrees = [&](const Stream& it) {
        return &it == &stream || BeginsWith(it, stream.unagreed[0]);
      };
      if (std::cmp_less(std::ranges::count_if(streams_, agrees), majority)) continue;
      for (Stream& spare : streams_) {
        if (CountOpen() > majority && &spare != &own_ && !agrees(spare)) Close(spare);
      }
      return &stream;
    }
    return nullptr;
  }

  etcdserverpb::WatchResponse TakeAgreed() {
    etcdserverpb::WatchResponse agreed;
    *agreed.mutable_header() = header_;
    while (Stream* stream = FindAgreed()) {
      agreed_revision_ = RevisionOf(stream->unagreed[0]);
      for (Event& event : stream->unagreed[0]) {
        std::ignore = RemoveChecksum(event.kv().key(), *event.mutable_kv()->mutable_value());
        *agreed.add_events() = std::move(event);
      }
      stream->unagreed.pop_front();
      doubted_since_.reset();
      tried_.clear();
      can_resume_ = true;
    }
    const auto has_more = [](const Stream& it) { return !it.unagreed.empty(); };
    if (!doubted_since_ && std::ranges::any_of(streams_, has_more)) doubted_since_ = Clock::now();
    return agreed;
  }

  Etcd& etcd_;
  const KeyRange range_;
  int64_t agreed_revision_;
  etcdserverpb::Header header_;                     // Of the latest response.
  std::optional<Clock::time_point> doubted_since_;  // While a change waits for a majority.
  std::set<std::string> tried_;                     // Members, since the last change was agreed.
  bool can_resume_ = true;
  grpc::CompletionQueue queue_;
  std::list<Stream> streams_;
  Stream& own_ = streams_.emplace_back();
};

bool Etcd::Watch(const KeyRange& range, int64_t after_revision, const std::stop_token& stop,
                 absl::FunctionRef<void(const etcdserverpb::WatchResponse&)> take) {
  return Watcher(*this, range, after_revision).Run(stop, take);
}

void Etcd::EndWatch() {
  Lock lock(mutex_);
  if (watch_ != nullptr) watch_->TryCancel();
}

}  // namespace coppice::tree

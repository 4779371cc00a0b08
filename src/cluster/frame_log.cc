#include "cluster/frame_log.h"

#include <algorithm>
#include <utility>

#include "cluster/frames.pb.h"

namespace coppice {

void FrameRecorder::Add(GuestTime window_end, std::span<const Frame> frames, size_t output_bytes) {
  constexpr size_t kFramingBytes = 16;
  const Lock lock(mutex_);
  to_ = window_end;
  if (room_bytes_ < 0) return;
  room_bytes_ -= static_cast<int64_t>(output_bytes);
  for (const Frame& frame : frames) room_bytes_ -= std::ssize(*frame.bytes) + kFramingBytes;
  if (room_bytes_ < 0) return std::string().swap(log_);
  if (frames.empty()) return;

  frames::Log log;
  frames::Window& window = *log.add_windows();
  window.set_end_ns(ToNs(window_end));
  for (const Frame& frame : frames) {
    frames::Frame& record = *window.add_frames();
    record.set_source(frame.source);
    record.set_before_end_ns(static_cast<int32_t>((window_end - frame.sent).count()));
    record.set_bytes(*frame.bytes);
  }
  log.AppendToString(&log_);
}

std::optional<FrameRecorder::Chunk> FrameRecorder::Take(GuestTime reached) {
  const Lock lock(mutex_);
  to_ = std::max(to_, reached);
  Chunk chunk{std::exchange(from_, to_), to_, std::exchange(log_, {})};
  const bool is_whole = std::exchange(room_bytes_, kMaxBytes) >= 0;
  return is_whole && chunk.to > chunk.from ? std::optional(std::move(chunk)) : std::nullopt;
}

bool ParseFrameLog(const FrameRecorder::Chunk& chunk, GuestDuration window, int members,
                   std::vector<SentWindow>& windows) {
  frames::Log log;
  if (!log.ParseFromString(chunk.log)) return false;
  std::vector<SentWindow> parsed;
  uint64_t last_ns = ToNs(chunk.from);
  for (frames::Window& record : *log.mutable_windows()) {
    const uint64_t end_ns = record.end_ns();
    if (end_ns <= last_ns || end_ns % window.count() != 0) return false;
    if (end_ns > ToNs(chunk.to)) break;
    last_ns = end_ns;
    SentWindow& sent = parsed.emplace_back(SentWindow{.end = GuestTimeFromNs(end_ns)});
    for (frames::Frame& frame : *record.mutable_frames()) {
      const GuestDuration before_end(frame.before_end_ns());
      if (std::cmp_greater_equal(frame.source(), members)) return false;
      if (before_end < GuestDuration() || before_end > window) return false;
      sent.frames.push_back(
          {.sent = sent.end - before_end,
           .source = static_cast<int>(frame.source()),
           .bytes = std::make_shared<const std::string>(std::move(*frame.mutable_bytes()))});
    }
  }
  std::ranges::move(parsed, std::back_inserter(windows));
  return true;
}

}  // namespace coppice

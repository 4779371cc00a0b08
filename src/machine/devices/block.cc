#include "machine/devices/block.h"

#include "base/units.h"

namespace coppice {
namespace {

constexpr uint64_t kSectorBytes = 512;
constexpr uint32_t kMaxSegments = 126;
constexpr uint32_t kMaxSegmentBytes = 32_KiB;
constexpr uint64_t kMaxRequestBytes = 4_MiB;
constexpr uint32_t kMaxZeroSectors = 1_GiB / kSectorBytes;

// Without the feature for flushes, a guest knows that every write is final and sends none.
constexpr uint64_t kFeatureSizeMax = 1 << 1;
constexpr uint64_t kFeatureSegMax = 1 << 2;
constexpr uint64_t kFeatureDiscard = 1 << 13;
constexpr uint64_t kFeatureWriteZeroes = 1 << 14;
constexpr VirtioDevice::Identity kIdentity = {
    .id = 2,
    .features = kFeatureSizeMax | kFeatureSegMax | kFeatureDiscard | kFeatureWriteZeroes,
    .queue_count = 1,
    .queue_size = 256};

struct ConfigurationSpace {
  uint64_t capacity_sectors;
  uint32_t max_segment_bytes = kMaxSegmentBytes;
  uint32_t max_segments = kMaxSegments;
  uint32_t not_offered[5] = {};
  uint32_t max_discard_sectors = kMaxZeroSectors;
  uint32_t max_discard_segments = 1;
  uint32_t discard_alignment_sectors = kPageBytes / kSectorBytes;
  uint32_t max_zero_sectors = kMaxZeroSectors;
  uint32_t max_zero_segments = 1;
  uint64_t zeroing_may_discard = 1;
};

struct Header {
  enum : uint32_t { kRead = 0, kWrite = 1, kFlush = 4, kGetId = 8, kDiscard = 11, kZero = 13 };
  uint32_t type;
  uint32_t reserved;
  uint64_t sector;
};

struct ZeroRange {
  uint64_t sector;
  uint32_t sector_count;
  uint32_t flags;
};

// How much of the range [offset, end) is on its first page.
uint64_t FirstPiece(uint64_t offset, uint64_t end) {
  return std::min(end - offset, kPageBytes - offset % kPageBytes);
}

}  // namespace

BlockDevice::BlockDevice(VirtioState& state, GuestRam& ram, PageTree& disk, uint64_t capacity_bytes,
                         uint64_t start_bytes, std::string_view serial_number)
    : VirtioDevice(kIdentity, state, ram),
      disk_(disk),
      capacity_bytes_(capacity_bytes),
      start_bytes_(start_bytes) {
  serial_number.copy(serial_number_.data(), serial_number_.size());
}

std::string BlockDevice::Configuration() const {
  return BytesOf(ConfigurationSpace{capacity_bytes_ / kSectorBytes});
}

uint64_t BlockDevice::Notify(unsigned /*queue*/) { return ServeUpTo(Virtqueue::kMaxSize); }

uint64_t BlockDevice::ServeUpTo(uint64_t requests) {
  const auto serve = [this](Request& request) {
    if (request.out.remaining() == 0) return;  // There is nowhere to put even an error.
    const Result result = Serve(request);
    request.out.Skip(request.out.remaining() - sizeof result);
    request.out.WriteValue(result);
  };
  return Queue(0).ServeAll(kMaxRequestBytes, serve, requests);
}

BlockDevice::Result BlockDevice::Serve(Request& request) {
  const std::optional<Header> header = request.in.Read<Header>();
  if (!header) return Result::kError;
  const uint64_t room = request.out.remaining() - sizeof(Result);
  const bool is_write = header->type == Header::kWrite || header->type == Header::kDiscard ||
                        header->type == Header::kZero;
  if ((is_write || header->type == Header::kRead) && Fails(is_write)) return Result::kError;
  switch (header->type) {
    case Header::kRead: return Read(header->sector, room, request.out);
    case Header::kWrite: return Write(header->sector, request.in);
    case Header::kFlush: return Result::kOk;
    case Header::kDiscard:
    case Header::kZero: return Zero(request.in);
    case Header::kGetId: {
      request.out.Write(AsBytes({serial_number_.data(), std::min(serial_number_.size(), room)}));
      return Result::kOk;
    }
    default: return Result::kUnsupported;
  }
}

std::optional<uint64_t> BlockDevice::OffsetOfRange(uint64_t sector, uint64_t bytes) const {
  if (bytes % kSectorBytes != 0 || bytes > capacity_bytes_ ||
      sector > (capacity_bytes_ - bytes) / kSectorBytes) {
    return {};
  }
  return start_bytes_ + sector * kSectorBytes;
}

BlockDevice::Result BlockDevice::Read(uint64_t sector, uint64_t bytes, Buffers& out) {
  const std::optional<uint64_t> start = OffsetOfRange(sector, bytes);
  if (!start) return Result::kError;
  for (uint64_t offset = *start, end = offset + bytes, piece; offset < end; offset += piece) {
    piece = FirstPiece(offset, end);
    if (const auto page = piece == kPageBytes ? out.TakeWholePage() : std::nullopt) {
      ram_.SharePageFrom(disk_, PageAt(offset), *page);
    } else {
      out.Write({disk_.ReadablePage(PageAt(offset)) + offset % kPageBytes, piece});
    }
  }
  return Result::kOk;
}

BlockDevice::Result BlockDevice::Write(uint64_t sector, Buffers& in) {
  const std::optional<uint64_t> start = OffsetOfRange(sector, in.remaining());
  if (!start) return Result::kError;
  const auto write = [&] { StoreData(*start, in); };
  return WriteIfRoom(Change::kData, *start, in.remaining(), write) ? Result::kOk : Result::kError;
}

void BlockDevice::StoreData(uint64_t start, Buffers& in) {
  for (uint64_t offset = start, end = offset + in.remaining(), piece; offset < end;
       offset += piece) {
    piece = FirstPiece(offset, end);
    if (const auto page = piece == kPageBytes ? in.TakeWholePage() : std::nullopt) {
      ram_.SharePageWith(disk_, PageAt(offset), *page);
    } else {
      in.Read({disk_.WritablePage(PageAt(offset)) + offset % kPageBytes, piece});
    }
  }
}

BlockDevice::Result BlockDevice::Zero(Buffers& in) {
  const std::optional<ZeroRange> range = in.Read<ZeroRange>();
  if (!range || in.remaining() != 0 || range->sector_count > kMaxZeroSectors) return Result::kError;
  const uint64_t bytes = range->sector_count * kSectorBytes;
  const std::optional<uint64_t> start = OffsetOfRange(range->sector, bytes);
  if (!start) return Result::kError;
  const auto write = [&] { StoreZeros(*start, bytes); };
  return WriteIfRoom(Change::kZeros, *start, bytes, write) ? Result::kOk : Result::kError;
}

void BlockDevice::StoreZeros(uint64_t start, uint64_t bytes) {
  static constexpr std::array<std::byte, kPageBytes> kZeros = {};
  for (uint64_t offset = start, end = offset + bytes, piece; offset < end; offset += piece) {
    piece = FirstPiece(offset, end);
    if (piece == kPageBytes) {
      piece = (end - offset) / kPageBytes * kPageBytes;
      disk_.Discard(PageAt(offset), piece / kPageBytes);
    } else {
      disk_.Write(offset, std::span(kZeros).first(piece));
    }
  }
}

}  // namespace coppice

#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "pages/blob.h"

// On disk and between hosts, a blob is one zstd frame. It is compressed once, by whoever first
// takes it out of a pool.
namespace coppice {

std::string FrameOfBlob(std::string_view blob);
// Nothing if it is not a frame, or is too large to be a blob's. The caller checks the hash.
std::optional<std::string> BlobOfFrame(std::string_view frame);
// The size of that blob, from the frame's header.
std::optional<uint64_t> BlobBytesOfFrame(std::string_view frame);

// A blob that has been checked against its hash.
struct FramedBlob {
  Hash hash;
  std::string blob;  // In a copy between stores, it may be empty for a page.
  std::string frame;
};

// What a frame holds. A page's bytes are not kept, since it names no other blob.
struct FrameContents {
  Hash hash;
  std::string unless_page;  // The blob.
};
// Expands and hashes many frames, which is cheaper than each by itself. There is nothing for one
// that is not the frame of a blob.
std::vector<std::optional<FrameContents>> ExamineFrames(std::span<const std::string_view> frames);

}  // namespace coppice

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

// A blob that has been checked against its hash.
struct FramedBlob {
  Hash hash;
  std::string blob;
  std::string frame;
};

}  // namespace coppice

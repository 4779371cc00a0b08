#include "host/rpc/counted_request.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "host/rpc/errors.h"

namespace coppice {
namespace {

// Eight for each of the clusters that a request may name.
constexpr size_t kMaxFields = 2'097'152;

// Adds a message's fields to `count`. False if it is malformed, or once there are too many.
bool CountFields(google::protobuf::io::CodedInputStream& input,
                 const google::protobuf::Descriptor& type, size_t& count) {
  using Wire = google::protobuf::internal::WireFormatLite;
  while (const uint32_t tag = input.ReadTag()) {
    if (++count > kMaxFields) return false;
    const Wire::WireType kind = Wire::GetTagWireType(tag);
    // No request has a group, and skipping one would leave its fields uncounted.
    if (kind == Wire::WIRETYPE_START_GROUP) return false;
    const auto* field = type.FindFieldByNumber(Wire::GetTagFieldNumber(tag));
    if (field == nullptr || kind != Wire::WIRETYPE_LENGTH_DELIMITED) {
      if (!Wire::SkipField(&input, tag)) return false;
      continue;
    }
    int size_bytes = 0;
    if (!input.ReadVarintSizeAsInt(&size_bytes)) return false;
    if (field->message_type() == nullptr) {
      if (field->is_packable()) count += size_bytes;
      if (!input.Skip(size_bytes)) return false;
      continue;
    }
    const auto [limit, depth_left] = input.IncrementRecursionDepthAndPushLimit(size_bytes);
    if (depth_left < 0 || !CountFields(input, *field->message_type(), count)) return false;
    input.DecrementRecursionDepthAndPopLimit(limit);
  }
  return input.ConsumedEntireMessage() && count <= kMaxFields;
}

}  // namespace

absl::Status CheckFieldCount(grpc::ByteBuffer& bytes, const google::protobuf::Descriptor& type) {
  if (bytes.Length() <= kMaxFields) return absl::OkStatus();
  grpc::ProtoBufferReader reader(&bytes);
  google::protobuf::io::CodedInputStream input(&reader);
  size_t count = 0;
  if (CountFields(input, type, count)) return absl::OkStatus();
  if (count <= kMaxFields) return Refuse(v1::Error::INVALID_REQUEST, "the request is malformed");
  return Refuse(v1::Error::INVALID_REQUEST,
                "the request has over {} fields, such as targets and arguments. Send it in parts",
                kMaxFields);
}

}  // namespace coppice

#pragma once

#include <google/protobuf/message.h>
#include <grpcpp/grpcpp.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include "base/status.h"

namespace coppice {

// A field takes two bytes on the wire, and up to a hundred once it is parsed. This refuses a
// message with too many, at any depth, and allocates nothing.
absl::Status CheckFieldCount(grpc::ByteBuffer& bytes, const google::protobuf::Descriptor& type);

// A request that gRPC parses only if it passes that check.
template <typename Request>
struct CountedRequest {
  Request request;
  absl::Status refusal;
};

}  // namespace coppice

template <typename Request>
class grpc::SerializationTraits<coppice::CountedRequest<Request>> {
 public:
  static Status Deserialize(ByteBuffer* bytes, coppice::CountedRequest<Request>* counted) {
    counted->refusal = coppice::CheckFieldCount(*bytes, *Request::descriptor());
    if (counted->refusal.ok())
      return SerializationTraits<Request>::Deserialize(bytes, &counted->request);
    bytes->Clear();
    return Status::OK;
  }
};

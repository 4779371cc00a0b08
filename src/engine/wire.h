#pragma once

// What the daemon and the engine agree on, apart from the messages themselves.

#include "base/cause.h"
#include "base/status.h"
#include "coppice/engine.pb.h"

namespace coppice {

// The engine starts with these sockets open, one more as its standard error, and nothing else.
inline constexpr int kRequestSocket = 3;
inline constexpr int kFirstBlobSocket = 4;
inline constexpr int kBlobSockets = 16;

// What an engine that crashes may say last on its standard error, followed by the id of a cluster
// or of a cut.
inline constexpr std::string_view kAccusation = "this crash came from its cluster number ";

// The exit code of an engine that has found one of its threads hung.
inline constexpr int kHungExitCode = 70;

// The cluster or cut that answers for a crash in a request's job, or zero.
inline uint64_t SubjectOf(const engine::Request& request) {
  switch (request.kind_case()) {
    case engine::Request::kBoot: return request.boot().cut();
    case engine::Request::kDiffCuts: return request.diff_cuts().cut();
    case engine::Request::kDigestCut: return request.digest_cut().cut();
    case engine::Request::kDigestDisk: return request.digest_disk().cut();
    case engine::Request::kDigestPages: return request.digest_pages().cut();
    case engine::Request::kLoad: return request.load().cut();
    case engine::Request::kPatch: return request.patch().cut();
    case engine::Request::kSave: return request.save().cut();
    case engine::Request::kShare: return request.share().cut();
    case engine::Request::kWarm: return request.warm().cut();
    case engine::Request::kWeigh: return request.weigh().cluster();
    default: return 0;
  }
}

inline engine::Error ToWire(const absl::Status& status) {
  engine::Error error;
  error.set_code(status.raw_code());
  error.set_message(std::string(status.message()));
  error.set_cause(static_cast<uint32_t>(CauseOf(status)));
  return error;
}

inline absl::Status ToStatus(const engine::Error& error) {
  return WithCause({static_cast<absl::StatusCode>(error.code()), error.message()},
                   static_cast<Cause>(error.cause()));
}

inline void Refuse(const engine::Submit::Tagged& input, const absl::Status& why,
                   engine::Event& event) {
  engine::Event::Refused& refused = *event.add_refused();
  refused.set_tag(input.tag());
  *refused.mutable_error() = ToWire(why);
}

inline std::vector<std::string> TakeBlobs(google::protobuf::RepeatedPtrField<std::string>& blobs) {
  return {std::make_move_iterator(blobs.begin()), std::make_move_iterator(blobs.end())};
}

}  // namespace coppice

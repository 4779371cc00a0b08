#pragma once

#include <google/protobuf/map.h>
#include <google/protobuf/message.h>

#include <cstdint>
#include <string>

namespace coppice::api {

using Counters = google::protobuf::Map<std::string, uint64_t>;

// Adds every unsigned number in `message`, under its field's name.
void AddCounters(const google::protobuf::Message& message, Counters& counters);

}  // namespace coppice::api

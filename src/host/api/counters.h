#pragma once

#include <google/protobuf/message.h>

#include "host/rpc/layer.h"

namespace coppice::api {

// Adds every unsigned number in `message`, under its field's name.
void AddCounters(const google::protobuf::Message& message, Counters& counters);

}  // namespace coppice::api

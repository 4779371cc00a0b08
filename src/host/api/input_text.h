#pragma once

#include "cluster/messages.pb.h"
#include "coppice/v1/coppice.pb.h"
#include "tree/tree_view.h"

namespace coppice::api {

// An input of a cluster with these machines, as a person would put it. Long ones are cut short.
v1::RecordedInput DescribeInput(const tree::Node& node, const Input& input);

}  // namespace coppice::api

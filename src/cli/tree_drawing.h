#pragma once

#include <string>

#include "coppice/v1/coppice.pb.h"

namespace coppice::cli {

// Draws clusters as a table whose first column is the fork tree. A run of pruned ancestors takes
// one line, and so, unless `every_sibling`, does most of a large group whose members look alike.
std::string DrawTree(const google::protobuf::RepeatedPtrField<v1::Cluster>& clusters,
                     bool every_sibling);

}  // namespace coppice::cli

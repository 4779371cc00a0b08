#pragma once

#include <string>

#include "coppice/v1/coppice.pb.h"

namespace coppice::cli {

// Each user's use beside its quota, such as "12 of 500".
std::string UserTable(const v1::UsersReply& reply);

}  // namespace coppice::cli

#pragma once

#include <future>

#include "base/thread_role.h"

namespace coppice {

// For work that keeps a CPU busy. Spare threads run ahead of guests, and this must not. It blocks.
template <typename Function>
std::invoke_result_t<Function> InBackground(Function work,
                                            ThreadRole role = ThreadRole::kBackground) {
  const auto with_role = [&] {
    TakeRole(role);
    return work();
  };
  return std::async(std::launch::async, with_role).get();
}

}  // namespace coppice

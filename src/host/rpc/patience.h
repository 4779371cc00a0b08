#pragma once

#include <memory>
#include <optional>

#include "host/rpc/loop.h"
#include "tree/journal.h"

namespace coppice {

inline constexpr std::chrono::milliseconds kHealthCheckEvery{250};

// A write that was on its way when etcd went down has no outcome until etcd is back. This says so,
// while `work` waits on by itself to finish or undo what it began; a retry finds which. So `work`
// must own all that it uses.
template <typename Function>
std::invoke_result_t<Function> WhileJournalAnswers(const tree::Journal& journal, Function work) {
  struct Outcome {
    std::optional<std::invoke_result_t<Function>> result;
    Condition known;
  };
  RETURN_IF_ERROR(journal.Health());
  const auto outcome = std::make_shared<Outcome>();
  Spawn([work = std::move(work), outcome] {
    outcome->result = work();
    outcome->known.Notify();
  });
  while (!outcome->known.AwaitFor(kHealthCheckEvery, [&] { return outcome->result.has_value(); })) {
    RETURN_IF_ERROR(journal.Health());
  }
  return *std::move(outcome->result);
}

}  // namespace coppice

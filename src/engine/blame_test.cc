#include "engine/blame.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <functional>
#include <system_error>
#include <thread>

#include "base/fault_point.h"
#include "base/invariant.h"
#include "engine/wire.h"

namespace coppice {
namespace {

using ::testing::HasSubstr;
using ::testing::KilledBySignal;
using ::testing::Not;

const auto kBlames7 = HasSubstr(std::string(kAccusation) + "7\n");
const auto kBlamesNobody = Not(HasSubstr(std::string(kAccusation)));

// Another thread is in cluster 8 meanwhile.
void InCluster7(const std::function<void()>& act) {
  const rlimit no_core = {};
  ::setrlimit(RLIMIT_CORE, &no_core);
  NameCulpritsOfCrashes();
  const Suspect neighbour(8);
  std::thread([&] {
    const Suspect suspect(7);
    act();
  }).join();
}

void WriteAstray() { *const_cast<volatile char*>("read-only") = 0; }

int Recurse(int depth) {
  const volatile int deeper = depth + 1;
  if (deeper > 0) Recurse(deeper);
  return deeper;
}

void HaveAnotherProcessSend(int signal) {
  const int process = ::getpid();
  const int thread = ::gettid();
  if (::fork() == 0) std::_Exit(::tgkill(process, thread, signal));
  while (true) ::pause();
}

TEST(Blame, FallsOnTheClusterWhoseThreadCrashed) {
  EXPECT_EXIT(InCluster7(WriteAstray), KilledBySignal(SIGSEGV), kBlames7);
  EXPECT_EXIT(InCluster7([] { Recurse(0); }), KilledBySignal(SIGSEGV), kBlames7);
  EXPECT_EXIT(InCluster7([] { __builtin_trap(); }), KilledBySignal(SIGILL), kBlames7);
  EXPECT_EXIT(InCluster7([] { INVARIANT(false); }), KilledBySignal(SIGABRT), kBlames7);
  EXPECT_EXIT(InCluster7([] { throw std::out_of_range(""); }), KilledBySignal(SIGABRT), kBlames7);
}

TEST(Blame, FallsOnNoClusterForAThreadThatRunsNone) {
  const auto after_leaving = [] {
    std::thread([] {
      std::ignore = Suspect(9);
      WriteAstray();
    }).join();
  };
  EXPECT_EXIT(InCluster7(after_leaving), KilledBySignal(SIGSEGV), kBlamesNobody);
}

TEST(Blame, FallsOnNoClusterWhenTheHostRunsOutOfMemoryOrThreads) {
  const auto no_thread = [] { throw std::system_error(EAGAIN, std::generic_category()); };
  EXPECT_EXIT(InCluster7([] { throw std::bad_alloc(); }), KilledBySignal(SIGABRT), kBlamesNobody);
  EXPECT_EXIT(InCluster7(no_thread), KilledBySignal(SIGABRT), kBlamesNobody);
}

TEST(Blame, FallsOnNoClusterForASignalFromOutside) {
  for (const int signal : {SIGKILL, SIGSEGV, SIGABRT, SIGBUS}) {
    EXPECT_EXIT(InCluster7([=] { HaveAnotherProcessSend(signal); }), KilledBySignal(signal),
                kBlamesNobody);
  }
  const PlantedBug bug("engine.blame_for_outside_signals");
  EXPECT_EXIT(InCluster7([] { HaveAnotherProcessSend(SIGSEGV); }), KilledBySignal(SIGSEGV),
              kBlames7);
}

}  // namespace
}  // namespace coppice

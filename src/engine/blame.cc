#include "engine/blame.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <csignal>
#include <exception>
#include <memory>
#include <new>
#include <system_error>

#include "base/fault_point.h"
#include "base/units.h"
#include "engine/wire.h"

namespace coppice {
namespace {

constinit thread_local std::atomic<uint64_t> suspect = 0;
std::array<struct sigaction, NSIG> earlier_actions;  // The default, or a sanitizer's.
std::terminate_handler earlier_terminate = nullptr;
bool blames_outsiders = false;

// Where a thread's handler runs, since the crash may be that its stack has overflowed.
class SpareStack {
 public:
  SpareStack() {
    stack_t stack = {};
    if (::sigaltstack(nullptr, &stack) != 0 || (stack.ss_flags & SS_DISABLE) == 0) return;
    bytes_ = std::make_unique_for_overwrite<Bytes>();
    stack = {.ss_sp = bytes_->data(), .ss_size = bytes_->size()};
    ::sigaltstack(&stack, nullptr);
  }
  ~SpareStack() {
    const stack_t none = {.ss_flags = SS_DISABLE};
    if (bytes_ != nullptr) ::sigaltstack(&none, nullptr);
  }

 private:
  using Bytes = std::array<char, 64_KiB>;
  std::unique_ptr<Bytes> bytes_;
};

bool IsThisThreadsDoing(const siginfo_t& signal) {
  if (signal.si_code <= 0) return signal.si_code == SI_TKILL && signal.si_pid == ::getpid();
  // The engine maps no file, so any other bus error is memory that has failed or run out.
  return signal.si_signo != SIGBUS || signal.si_code == SI_KERNEL;
}

void Accuse(uint64_t cluster) {
  std::array<char, 80> line;
  char* end = std::ranges::copy(kAccusation, line.data()).out;
  end = std::to_chars(end, &line.back(), cluster).ptr;
  *end++ = '\n';
  std::ignore = ::write(STDERR_FILENO, line.data(), end - line.data());
}

void OnCrash(int number, siginfo_t* signal, void* /*context*/) {
  static constinit std::atomic_flag crashed;
  if (crashed.test_and_set()) {
    // This one may only have tripped over the first one's damage, and must not cut its words short.
    const timespec pause = {.tv_sec = 10};
    ::nanosleep(&pause, nullptr);
  } else if (suspect != 0 && (IsThisThreadsDoing(*signal) || blames_outsiders)) {
    Accuse(suspect);
  }
  ::sigaction(number, &earlier_actions[number], nullptr);
  // A fault happens again when this returns, and so is reported with its true address.
  if (signal->si_code <= 0 || number == SIGTRAP || number == SIGBUS) ::raise(number);
}

[[noreturn]] void OnTerminate() {
  try {
    if (std::current_exception()) throw;
  } catch (const std::bad_alloc&) {
    suspect = 0;
  } catch (const std::system_error&) {  // A thread could not be started.
    suspect = 0;
  } catch (...) {  // NOLINT(bugprone-empty-catch): the earlier handler prints it.
  }
  earlier_terminate();
  std::abort();
}

}  // namespace

void NameCulpritsOfCrashes() {
  blames_outsiders = BugPlanted("engine.blame_for_outside_signals");
  earlier_terminate = std::set_terminate(OnTerminate);
  struct sigaction action = {};
  action.sa_sigaction = OnCrash;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int number : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGABRT}) {
    ::sigaction(number, &action, &earlier_actions[number]);
  }
}

void ExitHung(const Hang& hang) {
  std::array<char, 160> line;
  const auto said =
      fmt::format_to_n(line.data(), line.size(), "its thread \"{}\" has hung\n", hang.thread_name);
  std::ignore = ::write(STDERR_FILENO, line.data(), said.out - line.data());
  if (hang.tag != 0) Accuse(hang.tag);
  std::_Exit(kHungExitCode);
}

Suspect::Suspect(uint64_t cluster) {
  thread_local const SpareStack stack;
  suspect.store(cluster, std::memory_order_relaxed);
  TagThisThread(cluster);
}

Suspect::~Suspect() {
  suspect.store(0, std::memory_order_relaxed);
  TagThisThread(0);
}

}  // namespace coppice

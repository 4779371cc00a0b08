// Debian's Boost switches stacks without telling the sanitizers, which keep a record for each. It
// does so only through these three functions, so they take the place of its own. What Boost holds
// as a suspended context is then one of our Stacks.

#include <dlfcn.h>
#include <sanitizer/asan_interface.h>
#include <sanitizer/tsan_interface.h>

#include <boost/context/detail/fcontext.hpp>
#include <cstddef>

// Only one sanitizer is linked.
#pragma weak __tsan_create_fiber
#pragma weak __tsan_destroy_fiber
#pragma weak __tsan_get_current_fiber
#pragma weak __tsan_switch_to_fiber
#pragma weak __sanitizer_start_switch_fiber
#pragma weak __sanitizer_finish_switch_fiber
#pragma weak __asan_unpoison_memory_region

namespace boost::context::detail {
namespace {

using OnTop = transfer_t (*)(transfer_t);

struct Stack {
  fcontext_t suspended_at = nullptr;
  const void* bottom = nullptr;
  size_t bytes = 0;
  void (*entry)(transfer_t) = nullptr;  // Null for a thread's own stack.
  void* tsan_fiber = nullptr;
  void* asan_frames = nullptr;
};

struct Handover {
  Stack* from;
  void* data;
  OnTop on_top;
  bool for_good;
};

thread_local Stack own_stack;
thread_local Stack* running = nullptr;

template <auto& kFunction>
auto* Boosts(const char* name) {
  static auto* const next = reinterpret_cast<decltype(&kFunction)>(dlsym(RTLD_NEXT, name));
  return next;
}

transfer_t Arrive(transfer_t jump) {
  const Handover handover = *static_cast<Handover*>(jump.data);
  Stack& from = *handover.from;
  from.suspended_at = jump.fctx;
  if (__sanitizer_finish_switch_fiber) {
    __sanitizer_finish_switch_fiber(running->asan_frames, &from.bottom, &from.bytes);
  }
  if (handover.for_good) {
    // Its outermost frames never returned.
    if (__asan_unpoison_memory_region) __asan_unpoison_memory_region(from.bottom, from.bytes);
    if (__tsan_destroy_fiber) __tsan_destroy_fiber(from.tsan_fiber);
    delete &from;
  }
  const transfer_t transfer = {handover.from, handover.data};
  return handover.on_top != nullptr ? handover.on_top(transfer) : transfer;
}

transfer_t Switch(Stack& to, void* data, OnTop on_top) {
  auto* const jump = Boosts<jump_fcontext>("jump_fcontext");
  if (running == nullptr) {
    running = &own_stack;
    if (__tsan_get_current_fiber) own_stack.tsan_fiber = __tsan_get_current_fiber();
  }
  Stack& from = *running;
  // A fiber ends by having the next one destroy its record, which Boost puts just above its stack.
  constexpr size_t kGapBytes = 64;
  const bool for_good = from.entry != nullptr && on_top != nullptr &&
                        data == static_cast<const char*>(from.bottom) + from.bytes + kGapBytes;
  Handover handover = {&from, data, on_top, for_good};
  running = &to;
  if (__sanitizer_start_switch_fiber) {
    __sanitizer_start_switch_fiber(for_good ? nullptr : &from.asan_frames, to.bottom, to.bytes);
  }
  // This orders the two fibers, as their being on one thread does.
  if (__tsan_switch_to_fiber) __tsan_switch_to_fiber(to.tsan_fiber, 0);
  return Arrive(jump(to.suspended_at, &handover));
}

}  // namespace

extern "C" fcontext_t make_fcontext(void* top, size_t bytes, void (*entry)(transfer_t)) {
  const auto enter = [](transfer_t jump) { running->entry(Arrive(jump)); };
  return new Stack{.suspended_at = Boosts<make_fcontext>("make_fcontext")(top, bytes, enter),
                   .bottom = static_cast<char*>(top) - bytes,
                   .bytes = bytes,
                   .entry = entry,
                   .tsan_fiber = __tsan_create_fiber ? __tsan_create_fiber(0) : nullptr};
}

extern "C" transfer_t jump_fcontext(fcontext_t to, void* data) {
  return Switch(*static_cast<Stack*>(to), data, nullptr);
}

extern "C" transfer_t ontop_fcontext(fcontext_t to, void* data, OnTop on_top) {
  return Switch(*static_cast<Stack*>(to), data, on_top);
}

}  // namespace boost::context::detail

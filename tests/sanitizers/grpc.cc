// Debian's gRPC is compiled without ThreadSanitizer, which then cannot see its queues and locks.
// These take the place of the few functions through which our data passes from thread to thread
// inside it. Each tells of the order that gRPC promises, and of no more.

#include <absl/status/status.h>
#include <dlfcn.h>
#include <grpc/grpc.h>
#include <sanitizer/tsan_interface.h>

extern "C" void AnnotateIgnoreWritesBegin(const char* file, int line);
extern "C" void AnnotateIgnoreWritesEnd(const char* file, int line);

namespace {

template <typename Function>
Function* Real(const char* symbol) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, symbol));
}

// While one lives, nothing that this thread does is watched. gRPC's core calls none of our code,
// but it does call the C library, and our copies of the templates that we both use.
struct Unwatched {
  Unwatched() { AnnotateIgnoreWritesBegin(__FILE__, __LINE__); }
  ~Unwatched() { AnnotateIgnoreWritesEnd(__FILE__, __LINE__); }
};

grpc_event Completed(grpc_event event) {
  if (event.type == GRPC_OP_COMPLETE) __tsan_acquire(event.tag);
  return event;
}

}  // namespace

// What comes before the start of an operation comes before its completion.

grpc_call_error grpc_call_start_batch(grpc_call* call, const grpc_op* ops, size_t count, void* tag,
                                      void* reserved) {
  static auto* const real = Real<decltype(grpc_call_start_batch)>(__func__);
  __tsan_release(tag);
  const Unwatched unwatched;
  return real(call, ops, count, tag, reserved);
}

grpc_call_error grpc_server_request_registered_call(grpc_server* server, void* method,
                                                    grpc_call** call, gpr_timespec* deadline,
                                                    grpc_metadata_array* metadata,
                                                    grpc_byte_buffer** payload,
                                                    grpc_completion_queue* for_call,
                                                    grpc_completion_queue* for_tag, void* tag) {
  static auto* const real = Real<decltype(grpc_server_request_registered_call)>(__func__);
  __tsan_release(tag);
  const Unwatched unwatched;
  return real(server, method, call, deadline, metadata, payload, for_call, for_tag, tag);
}

grpc_event grpc_completion_queue_next(grpc_completion_queue* queue, gpr_timespec deadline,
                                      void* reserved) {
  static auto* const real = Real<decltype(grpc_completion_queue_next)>(__func__);
  const Unwatched unwatched;
  return Completed(real(queue, deadline, reserved));
}

grpc_event grpc_completion_queue_pluck(grpc_completion_queue* queue, void* tag,
                                       gpr_timespec deadline, void* reserved) {
  static auto* const real = Real<decltype(grpc_completion_queue_pluck)>(__func__);
  const Unwatched unwatched;
  return Completed(real(queue, tag, deadline, reserved));
}

void grpc_channel_destroy(grpc_channel* channel) {
  static auto* const real = Real<decltype(grpc_channel_destroy)>(__func__);
  const Unwatched unwatched;
  real(channel);
}

// Whichever thread is in gRPC does its queued work here.
namespace grpc_core {
struct ExecCtx {
  bool Flush();
};

bool ExecCtx::Flush() {
  static auto* const real = Real<bool(ExecCtx*)>("_ZN9grpc_core7ExecCtx5FlushEv");
  const Unwatched unwatched;
  return real(this);
}
}  // namespace grpc_core

// And its pool of threads does the rest here.
namespace grpc_event_engine::experimental::ThreadPool {
struct Queue {
  bool Step();
};

bool Queue::Step() {
  static auto* const real =
      Real<bool(Queue*)>("_ZN17grpc_event_engine12experimental10ThreadPool5Queue4StepEv");
  const Unwatched unwatched;
  return real(this);
}
}  // namespace grpc_event_engine::experimental::ThreadPool

// Copies of an error share its text. Abseil counts them, and frees it, out of sight.
void absl::Status::UnrefNonInlined(uintptr_t rep) {
  static auto* const real = Real<void(uintptr_t)>("_ZN4absl7debian36Status15UnrefNonInlinedEm");
  const Unwatched unwatched;
  real(rep);
}

// The C library's functions are watched whoever calls them. These libraries' own locks are not, so
// each buffer that they pass between their threads would be reported. What our code does to the
// same memory is still watched.
extern "C" const char* __tsan_default_suppressions() {
  return "called_from_lib:libgrpc.so\n"
         "called_from_lib:libgpr.so\n"
         "called_from_lib:libabsl_random_internal_pool_urbg.so\n";
}

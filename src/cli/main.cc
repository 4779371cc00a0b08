#include <fcntl.h>
#include <openssl/crypto.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

#include "cli/command_line.h"

namespace {

// Another file would take the place of a closed one. Writing to a closed stdout must still fail.
// This runs before the C library, or a sanitizer, is ready for more than system calls.
[[gnu::no_sanitize_address, gnu::no_sanitize_thread]] void FillClosedStandardDescriptors() {
  for (int fd = STDIN_FILENO; fd <= STDERR_FILENO; ++fd) {
    if (syscall(SYS_fcntl, fd, F_GETFD) >= 0) continue;
    syscall(SYS_openat, AT_FDCWD, "/dev/null", fd == STDERR_FILENO ? O_WRONLY : O_RDONLY);
  }
}

// Shared libraries open files as they are loaded, which is after this and before main.
[[gnu::used, gnu::section(".preinit_array")]] const auto kAtStart = &FillClosedStandardDescriptors;

}  // namespace

int main(int argc, char** argv) {
  // The system's resolver knows names that DNS does not, and does not wait for a DNS that is
  // absent.
  setenv("GRPC_DNS_RESOLVER", "native", /*replace=*/0);
  // gRPC's threads may outlive this function, so OpenSSL must not be torn down under them.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  coppice::cli::CommandLine line;
  AddFleetCommands(line);
  AddInitCommand(line);
  AddBuildCommand(line);
  AddBirthCommands(line);
  AddTreeCommands(line);
  AddTaskCommands(line);
  AddCopyCommand(line);
  AddForwardCommand(line);
  AddHostToolCommands(line);
  AddExposeCommand(line);
  AddFaultCommands(line);
  AddOutsideCommands(line);
  AddLookCommands(line);
  AddPastCommands(line);
  AddModelCommands(line);
  AddOperationsCommands(line);
  AddBackupCommands(line);
  AddDeploymentCommands(line);
  AddJobCommand(line);
  AddUserCommand(line);
  return line.Run(argc, argv);
}

#include <openssl/crypto.h>

#include <cstdlib>

#include "cli/command_line.h"

int main(int argc, char** argv) {
  // The system's resolver knows names that DNS does not, and does not wait for a DNS that is
  // absent.
  setenv("GRPC_DNS_RESOLVER", "native", /*replace=*/0);
  // gRPC's threads may outlive this function, so OpenSSL must not be torn down under them.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  coppice::cli::CommandLine line;
  AddFleetCommands(line);
  AddInitCommand(line);
  AddBirthCommands(line);
  AddTreeCommands(line);
  AddTaskCommands(line);
  AddCopyCommand(line);
  AddForwardCommand(line);
  AddFaultCommands(line);
  AddLookCommands(line);
  AddPastCommands(line);
  AddMcpCommand(line);
  AddOperationsCommands(line);
  AddDeploymentCommands(line);
  return line.Run(argc, argv);
}

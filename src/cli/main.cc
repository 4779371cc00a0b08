#include "cli/command_line.h"

int main(int argc, char** argv) {
  coppice::cli::CommandLine line;
  AddFleetCommands(line);
  AddTreeCommands(line);
  AddTaskCommands(line);
  AddTransferCommands(line);
  AddLookCommands(line);
  return line.Run(argc, argv);
}

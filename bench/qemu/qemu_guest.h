#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/architecture.h"
#include "base/file_descriptor.h"
#include "driver/agent_client.h"

// Stock QEMU, as the peer of our benchmarks. Whatever goes wrong here throws.
namespace coppice::qemu {

// Runs one of the programs that scripts/fetch-qemu unpacks, to its end.
void RunTool(std::vector<std::string> arguments);

// A folder in shared memory that is deleted with this.
class Scratch {
 public:
  Scratch();
  ~Scratch();
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;

  std::string operator/(const std::string& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

// A sparse copy of an image's disk, extended to `bytes`.
void CopyDisk(const std::filesystem::path& image, const std::string& to, uint64_t bytes);

struct SocketPair {
  explicit SocketPair(int type);

  FileDescriptor ours, theirs;
};

// One of our images in a QEMU process, with the same devices and agent as on our machine.
class Guest {
 public:
  struct Options {
    std::filesystem::path image;
    std::string kernel_arguments;
    uint64_t memory_bytes = 0;
    std::string memory_file;  // If set: the file to map, and how, as in "PATH,share=on".
    std::string drive;        // As for -drive.
    int member = 0;           // The last byte of its MAC address.
    FileDescriptor cable;     // A datagram socket for its frames.
    bool incoming = false;    // It waits for a migration, and does not boot.
    Architecture architecture = Architecture::kRiscv64;
  };

  explicit Guest(Options options);
  ~Guest();
  Guest(const Guest&) = delete;
  Guest& operator=(const Guest&) = delete;

  // The monitor. Commands can be sent to many guests before any answer is awaited.
  void Tell(const std::string& command, const nlohmann::json& arguments);
  void Tell(const std::string& command);
  void AwaitAnswers();
  void AwaitMigration();

  // The agent.
  AgentClient& agent() { return agent_; }
  void AwaitAgent();
  void Flush();
  Reply Wait(uint64_t id);

  // A figure of the process's smaps_rollup, such as "Pss".
  uint64_t MemoryBytes(const std::string& field) const;
  double CpuSeconds() const;

 private:
  void HearMonitor();
  void HearAgent();

  pid_t pid_ = 0;
  FileDescriptor monitor_, port_;
  std::string unparsed_;
  int unanswered_ = 0;
  bool migrated_ = false;
  AgentClient agent_;
};

}  // namespace coppice::qemu

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

// The payloads of frames.
namespace coppice::protocol {

using Count = uint32_t;
using Nanoseconds = int64_t;

struct TerminalSize {
  uint16_t rows = 0;
  uint16_t columns = 0;

  bool operator==(const TerminalSize&) const = default;
};

// Runs as root, in a session of its own. It is done when its first process exits: what that left in
// the background lives on, and its later output is discarded.
struct Command {
  std::vector<std::string> arguments;    // The first is looked up in PATH.
  std::vector<std::string> environment;  // NAME=value, over defaults for PATH, HOME and USER.
  std::string directory;                 // Root's home if empty.
  uint64_t timeout_ns = 0;               // Guest time until all of it is killed; 0: never.
  bool has_input = false;                // Else its standard input is empty; send no kInputEnd.
  TerminalSize terminal;                 // With rows, it runs on a terminal, which takes input.

  bool operator==(const Command&) const = default;
};

// As in a shell, for a command whose program was found, or was not looked for.
inline constexpr uint32_t kCannotStartExitCode = 126;

// A bit of FileTarget::mode: the others apply only if the file is new. It lies above the bits that
// Linux looks at, so the agents of saved clusters that do not know it still write the file.
inline constexpr uint32_t kKeepMode = 1 << 16;

// Missing parent directories are made. A regular file appears whole or not at all.
struct FileTarget {
  std::string path;
  uint32_t mode = 0644;

  bool operator==(const FileTarget&) const = default;
};

enum class Outcome : uint8_t {
  kCompleted,  // `code` is a command's exit code, the permission bits of a file read, or else 0.
  kSignalled,  // `code` is the signal that ended the command.
  kTimedOut,
  kCancelled,
  kFailed,  // `code` is a Linux errno. For a command: it never started.
};

struct Result {
  Outcome outcome = Outcome::kCompleted;
  uint32_t code = 0;
  std::string message;  // What failed, for a person.

  bool operator==(const Result&) const = default;
};

// Of both of a command's tails: two pipes that were enlarged to Linux's usual limit.
inline constexpr int64_t kMaxTailBytes = 2 << 20;

// What is still to be sent of one of a command's streams.
struct Tail {
  uint64_t offset = 0;  // How much of this stream has been sent.
  std::string bytes;

  bool operator==(const Tail&) const = default;
};

struct EarlyExit {
  uint64_t id = 0;
  Result result;
  Tail output;
  Tail error;

  bool operator==(const EarlyExit&) const = default;
};

// For each of the types above. Decode accepts any bytes, and refuses those that Encode can't give.
template <typename Message>
std::string Encode(const Message& message);
template <typename Message>
std::optional<Message> Decode(std::string_view payload);

}  // namespace coppice::protocol

#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// What the host and a machine's agent say to each other.
//
// Greeting. An agent that starts sends kHello, and ignores everything until a kWelcome repeats that
// hello's id. On a kHello the host gives up every open request, and answers kWelcome.
//
// Requests. The host opens a request under an id that is not open, and the agent closes it with one
// kDone, after all of its output. Frames for an id that is not open are ignored.
//
// Flow. Each side may have sent at most kWindowBytes of a request's data for which it has had no
// kCredit. So neither ever has to stop reading, and one stalled request holds up no other.
namespace coppice::protocol {

inline constexpr std::string_view kPortName = "coppice.agent";
inline constexpr uint32_t kVersion = 1;
inline constexpr size_t kMaxOpenRequests = 1024;
inline constexpr size_t kWindowBytes = size_t{256} << 10;
inline constexpr size_t kMaxDataBytes = size_t{32} << 10;      // In a frame of input or output.
inline constexpr size_t kMaxPayloadBytes = size_t{256} << 10;  // In any frame.

// Payloads are in messages.h.
enum class Type : uint8_t {
  // From the agent.
  kHello = 1,  // Count: kVersion. The id differs each time that an agent starts.
  kOutput,     // Data: standard output, a terminal's output, a file's or a connection's bytes.
  kError,      // Data: standard error. Shares kOutput's window.
  kOutputEnd,  // The guest's end of a connection has shut down its sending side.
  kDone,       // Result.

  // From either side.
  kCredit,  // Count: how many more bytes of data the other side may send.

  // From the host.
  kWelcome,
  kInput,     // Data.
  kInputEnd,  // Closes standard input, completes a written file, or half-closes a connection.
  kSignal,    // Count: a signal for the command's process group.
  kResize,    // TerminalSize.
  kCancel,    // Kills all of the command, drops the file or resets the connection. kDone
              // follows.

  // From the host, to open a request.
  kExec,           // Command.
  kReadFile,       // The path. The content comes as kOutput.
  kWriteFile,      // FileTarget. The content follows as kInput, then kInputEnd.
  kConnect,        // Count: a TCP port of the guest. Done once both directions have ended.
  kReseed,         // Bytes to mix into the kernel's generator, which has been rekeyed by kDone.
  kConnectSocket,  // The path of a Unix socket. Otherwise as kConnect.
  kPing,  // Done at once. An agent that does not know it refuses it, which is an answer too.

  // From the host to init, which looks for it in the port before it mounts the disk.
  kBootMode,  // Count: a BootMode.

  // From the agent, when a command has ended and the rest of its output waits for credit. That rest
  // and kDone still follow. Its id is 0, so a host that does not know it ignores it.
  kEarlyExit,  // EarlyExit.
  // The same, but its tails go on in the next. If they are over kMaxTailBytes, no next comes.
  kEarlyExitPart,

  // From the host, to init or the agent, with the id 0 and no answer.
  kClockShift,  // Nanoseconds: the sum of the machine's jumps and skews so far.
  // From the host to init, like kBootMode. The cluster has a gateway, which each disk must trust.
  kHasGateway,
};

struct Frame {
  Type type = {};  // As received, it may be none of the named values.
  uint64_t id = 0;
  std::string payload;

  bool operator==(const Frame&) const = default;
};

// Requires payload.size() <= kMaxPayloadBytes.
void AppendFrame(Type type, uint64_t id, std::string_view payload, std::string& stream);

// Finds the frames in a stream of untrusted bytes. The marks that start and end a frame are escaped
// inside one, so a frame whose sender died, or whose reader did, is skipped and harms no other.
//
// A plain struct, so that it can be part of a cut.
struct FrameReader {
  // Empty between frames; otherwise the start mark and what has followed it, still escaped.
  // It never exceeds about twice kMaxPayloadBytes.
  std::string partial;

  // Consumes `bytes` up to the end of the next frame, or all of them if they complete none.
  std::optional<Frame> Next(std::string_view& bytes);

  bool operator==(const FrameReader&) const = default;
};

}  // namespace coppice::protocol

#include <string>
#include <string_view>

#include "probe.h"

namespace {

constexpr const char* kUsage = R"(Each of these but `settle` goes on in the background:
  probe packets INDEX ADDRESS...  trade numbered packets, as member INDEX of those
  probe settle                    end the trade, and print what was counted
  probe memory MIB                rewrite memory, flat out
  probe bursts MIB QUIET_MS       rewrite memory once after each quiet
  probe disk PATH MIB             rewrite a file with O_DIRECT, flat out
  probe flood ADDRESS             send packets, flat out
  probe code                      write new code and run it until it is hot, flat out
These run to their end:
  probe write PATH MIB SEED       write bytes that don't compress
  probe verify PATH MIB SEED      fail unless the file holds them
  probe frames COMMAND KIB        as the agent, give a command KIB on each stream, a byte a frame
)";

}  // namespace

int main(int argc, char** argv) {
  namespace probe = coppice::probe;
  const std::string_view mode = argc > 1 ? argv[1] : "";
  if (mode == "packets" && argc > 4) return probe::ExchangePackets({argv + 2, argv + argc});
  if (mode == "settle" && argc == 2) return probe::SettlePackets();
  if (mode == "memory" && argc == 3) return probe::RewriteMemory(std::stoul(argv[2]));
  if (mode == "bursts" && argc == 4) {
    return probe::RewriteMemoryInBursts(std::stoul(argv[2]), std::stoul(argv[3]));
  }
  if (mode == "disk" && argc == 4) return probe::RewriteDisk(argv[2], std::stoul(argv[3]));
  if (mode == "code" && argc == 2) return probe::RewriteCode();
  if (mode == "flood" && argc == 3) return probe::Flood(argv[2]);
  if (mode == "frames" && argc == 4) {
    return probe::AnswerInTinyFrames(std::stoul(argv[2]), std::stoul(argv[3]));
  }
  if ((mode == "write" || mode == "verify") && argc == 5) {
    const auto work = mode == "write" ? probe::WriteNoise : probe::VerifyNoise;
    return work(argv[2], std::stoul(argv[3]), std::stoul(argv[4]));
  }
  std::fputs(kUsage, stderr);
  return 2;
}

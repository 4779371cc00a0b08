#include "booted_guest.h"

#include <random>

#include "base/invariant.h"
#include "base/test_architecture.h"
#include "image/image.h"
#include "machine/code_cache.h"

namespace coppice {
namespace {

template <typename T>
T OrDie(absl::StatusOr<T> result) {
  if (!result.ok()) fmt::print(stderr, "{}\n", std::string(result.status().message()));
  INVARIANT(result.ok());
  return *std::move(result);
}

Guest& Parent() {
  static Guest parent = [] {
    MachineConfig config = Guest::DefaultConfig();
    config.memory_bytes = 512_MiB;
    config.disk_bytes = 640_MiB;
    Guest guest = BootTestImage(config);
    guest.Exec("systemctl is-system-running --wait; udevadm settle");
    return guest;
  }();
  return parent;
}

}  // namespace

Guest BootTestImage(const MachineConfig& config) {
  static Pool pool;
  static const Image image = OrDie(LoadImage(pool, ImageSpec{{"nftables"}, TestArchitecture()}));
  static const auto code_cache = CodeCache::Create({});
  return OrDie(Guest::Boot(image, config, code_cache.get()));
}

void PrintTo(const Reply& reply, std::ostream* out) {
  *out << fmt::format("output '{:.200}', error '{:.200}'", reply.output, reply.error);
  if (const auto& result = reply.result) {
    *out << fmt::format(", outcome {}, code {}, message '{}'", static_cast<int>(result->outcome),
                        result->code, result->message);
  }
}

BootedGuest::BootedGuest() : guest(Parent().Fork()) {}

std::string BootedGuest::Output(const std::string& script) {
  Reply reply = guest.Exec(script);
  EXPECT_THAT(reply, Succeeded()) << script;
  return std::move(reply.output);
}

uint64_t BootedGuest::StartScript(const std::string& script, protocol::Command command) {
  command.arguments = {"sh", "-c", script};
  return guest.Start(command);
}

void BootedGuest::AwaitOutput(uint64_t id, const std::string& text) {
  EXPECT_TRUE(guest.RunUntil([&] { return agent.reply(id).output.find(text) != text.npos; }))
      << "no '" << text << "' in '" << agent.reply(id).output << "'";
}

Reply BootedGuest::Read(const std::string& path) {
  return guest.Wait(agent.Open(Type::kReadFile, path));
}

Reply BootedGuest::Write(const std::string& path, std::string_view content, uint32_t mode) {
  const uint64_t id =
      agent.Open(Type::kWriteFile, protocol::Encode(protocol::FileTarget{path, mode}));
  agent.Write(id, content, /*last=*/true);
  return guest.Wait(id);
}

void BootedGuest::AwaitGreetings(int count) {
  EXPECT_TRUE(guest.RunUntil([&] { return agent.greetings() == count; }, 30s)) << guest.console();
}

std::string RandomBytes(size_t size) {
  const unsigned seed = std::random_device()();
  fmt::print("seed {}\n", seed);
  std::mt19937 random(seed);
  std::string bytes(size, 0);
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

}  // namespace coppice

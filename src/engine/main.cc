// coppice-engine: the child process in which a host's guests run. The daemon starts it.

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdlib>

#include "base/cpus.h"
#include "base/thread_role.h"
#include "engine/blame.h"
#include "engine/blob_client.h"
#include "engine/confinement.h"
#include "engine/engine.h"
#include "machine/code_cache.h"
#include "machine/sampler.h"

namespace coppice {
namespace {

constexpr uint64_t kBudgetPerCodeByte = 8;

void ExitUnlessOk(const absl::Status& status) {
  if (status.ok()) return;
  fmt::print(stderr, "{}\n", std::string(status.message()));
  std::_Exit(EXIT_FAILURE);
}

[[noreturn]] void Run(uint64_t budget_bytes, int threads, bool translate) {
  // These reach the whole process group, and the daemon still needs us while it shuts down.
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) std::signal(signal, SIG_IGN);
  Channel channel{FileDescriptor(kRequestSocket)};
  std::vector<FileDescriptor> sockets;
  sockets.reserve(kBlobSockets);
  for (int i = 0; i < kBlobSockets; ++i) sockets.emplace_back(kFirstBlobSocket + i);
  BlobClient store(std::move(sockets));
  ResidentMemory resident;
  const std::unique_ptr<CodeCache> code_cache =
      translate ? CodeCache::Create({.capacity_bytes = budget_bytes / kBudgetPerCodeByte})
                : nullptr;

  if (threads <= 0) threads = UsableCpus();  // It reads files, which confinement forbids.
  PassOnPromptness();
  NameCulpritsOfCrashes();
  if (const char* file = std::getenv("COPPICE_GUEST_PROFILE")) {
    const absl::StatusOr<Profile*> profile = MapProfile(file);
    ExitUnlessOk(profile.status());
    Sampler::Use(*profile);
  }
  ExitUnlessOk(Confine());
  const Engine::Options options = {
      .budget_bytes = budget_bytes, .threads = threads, .code_cache = code_cache.get()};
  // A job that never waits for the store works on what is in memory, at far over 50 MiB a second.
  const auto longest_job = std::chrono::minutes(5) + std::chrono::seconds(budget_bytes / 50_MiB);
  const Watchdog watchdog(ExitHung, kLookForHangsEvery, longest_job);
  (new Engine(options, channel, store, std::move(resident)))->Serve();
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace
}  // namespace coppice

int main(int argc, char** argv) {
  CLI::App app("Runs a host's clusters. `coppice host` starts it; it is not for use by hand.");
  uint64_t budget_bytes = 0;
  int threads = 0;
  bool translate = true;
  app.add_option("--budget", budget_bytes, "Bytes, for this process and its parent")->required();
  app.add_option("--threads", threads, "That run guests; 0 means one for each CPU");
  app.add_option("--translate", translate, "Whether hot guest code is translated to the host's");
  CLI11_PARSE(app, argc, argv);
  coppice::Run(budget_bytes, threads, translate);
}

// One 4 GiB machine beside stock QEMU, on the Swarm's image: how soon it boots, how fast it works,
// what it holds when idle, and what a clone costs. All must give the same answers.

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <map>
#include <thread>

#include "base/file.h"
#include "base/run_program.h"
#include "driver/guest.h"
#include "environment/environment.h"
#include "image/image.h"
#include "machine/code_cache.h"
#include "pages/footprint.h"
#include "qemu/qemu_guest.h"
#include "stopwatch.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// Linux takes this long to report all its free pages.
constexpr auto kSettling = 30s;

constexpr char kImportImage[] =
    "mkdir -p /run/image/bin; cp /usr/bin/busybox /run/image/bin; "
    "tar -cC /run/image . | docker import - small >/dev/null";
constexpr char kDockerRun[] = "docker run --rm small busybox echo hello";

constexpr std::pair<const char*, const char*> kWorkloads[] = {
    {"xz of 2 MB (s)",
     "python3 -c 'import lzma; print(len(lzma.compress(open(\"/bin/python3\", "
     "\"rb\").read(2**21))))'"},
    {"Python loop (s)", "python3 -c 'print(sum(i * i % 7 for i in range(3_000_000)))'"},
    {"SHA-256 of 64 MiB (s)", "head -c 64M /dev/zero | sha256sum"},
    {"floating point (s)", "nbody"},
    {"500 processes (s)", "for i in $(seq 500); do /bin/true; done"},
};

// Only for amd64, since the guest runs the host's own binary.
constexpr std::pair<const char*, const char*> kCryptography[] = {
    {"OpenSSL's SHA-256 of 256 MiB (s)", "crypto sha256"},
    {"OpenSSL's AES-GCM of 1 GiB (s)", "crypto aes"},
};
// It keeps the host's OpenSSL from using SHA, ADX, AVX-512 and VAES, which guests lack.
constexpr char kGuestsExtensions[] = "export OPENSSL_ia32cap=':~0x600e02b0000'; ";

// A table with a column for each contender, and the samples of each figure.
class Figures {
 public:
  void StartColumn(const std::string& name) {
    fmt::print(stderr, "measuring: {}\n", name);
    column_ = name;
    if (std::ranges::count(columns_, name) == 0) columns_.push_back(name);
  }

  void Add(const std::string& row, double value) {
    if (!samples_.contains(row)) rows_.push_back(row);
    samples_[row][column_].push_back(value);
  }

  void CheckAnswer(const std::string& script, const Reply& reply) {
    if (reply.exit_code() != 0 ||
        answers_.try_emplace(script, reply.output).first->second != reply.output) {
      throw std::runtime_error(
          fmt::format("{} got `{}` wrong: {}{}", column_, script, reply.output, reply.error));
    }
  }

  void Print() {
    fmt::print("{:38}", "median (range)");
    for (const std::string& column : columns_) fmt::print("{:28}", column);
    for (const std::string& row : rows_) {
      fmt::print("\n{:38}", row);
      for (const std::string& column : columns_)
        fmt::print("{:28}", Summary(samples_[row][column]));
    }
    fmt::print("\n");
  }

 private:
  static std::string Summary(std::vector<double> samples) {
    if (samples.empty()) return "";
    std::ranges::sort(samples);
    std::string median = fmt::format(
        "{:.4g}", (samples[samples.size() / 2] + samples[(samples.size() - 1) / 2]) / 2);
    if (samples.size() == 1) return median;
    return fmt::format("{} ({:.4g} to {:.4g})", median, samples.front(), samples.back());
  }

  std::string column_;
  std::vector<std::string> columns_, rows_;
  std::map<std::string, std::map<std::string, std::vector<double>>> samples_;
  std::map<std::string, std::string> answers_;
};

double CpuSecondsOf(const Guest&) { return ThreadCpuSeconds(); }
double CpuSecondsOf(const qemu::Guest& guest) { return guest.CpuSeconds(); }

double CpuSecondsOfChildren() {
  rusage used = {};
  getrusage(RUSAGE_CHILDREN, &used);
  return static_cast<double>(used.ru_utime.tv_sec + used.ru_stime.tv_sec) +
         static_cast<double>(used.ru_utime.tv_usec + used.ru_stime.tv_usec) / 1e6;
}

class Benchmark {
 public:
  explicit Benchmark(Architecture architecture) : architecture_(architecture) {
    if (architecture == Architecture::kAmd64)
      workloads_.insert(workloads_.end(), std::begin(kCryptography), std::end(kCryptography));
  }

  void Ours(CodeCache* code_cache) {
    Stopwatch stopwatch;
    Guest guest = Guest::Boot(image_, config_, code_cache).value();
    const double seconds = Boot(guest, stopwatch);
    figures.Add("MIPS until then", guest.machine().instructions_retired() / seconds / 1e6);

    guest.RunFor(kSettling);
    const MachineState idle = guest.machine().Clone();
    const PageTree* const trees[] = {&idle.memory, &idle.disk, &image_.kernel, &image_.disk};
    const auto mib = [&](uint64_t bytes) {
      return (bytes + guest.machine().cache_bytes()) / 0x1p20;
    };
    figures.Add("idle memory (MiB)", mib(ReachableBytes(std::span(trees).first(1))));
    figures.Add("  not shared with the image",
                mib(ReachableBytes(trees) - ReachableBytes(std::span(trees).last(2))));
    if (code_cache) figures.Add("shared translated code (MiB)", code_cache->used_bytes() / 0x1p20);
    Work(guest);
  }

  void Qemu() {
    const qemu::Scratch scratch;
    qemu::CopyDisk(folder_, scratch / "disk", config_.disk_bytes);
    Stopwatch stopwatch;
    qemu::Guest guest({.image = folder_,
                       .kernel_arguments = config_.kernel_arguments,
                       .memory_bytes = config_.memory_bytes,
                       .drive = "format=raw,file=" + scratch / "disk",
                       .architecture = architecture_});
    guest.AwaitAgent();
    Boot(guest, stopwatch);
    std::this_thread::sleep_for(kSettling);
    figures.Add("idle memory (MiB)", guest.MemoryBytes("Anonymous") / 0x1p20);
    Work(guest);
  }

  // The host has its own builds of these programs, so its answers are not compared.
  void Native() {
    for (const auto& [name, script] : workloads_) {
      const double cpu_seconds = CpuSecondsOfChildren();
      Stopwatch stopwatch;
      (void)RunProgram({"sh", "-ec", fmt::format("PATH=$0:$PATH; {}{}", kGuestsExtensions, script),
                        COPPICE_NATIVE})
          .value();
      AddTimes(name, stopwatch.Lap(), CpuSecondsOfChildren() - cpu_seconds);
    }
  }

  // The machine runs between clones, so that each finds its TLB full of pages to protect.
  void Clones(CodeCache* code_cache) {
    Guest guest = Guest::Boot(image_, config_, code_cache).value();
    Exec(guest, "systemctl is-system-running --wait; mount -t tmpfs -o size=3500m dirt /mnt");
    for (const int mib : {64, 3072}) {
      Exec(guest, fmt::format("dd if=/dev/zero of=/mnt/dirt bs=1M count={}", mib));
      guest.Start({.arguments = {"sh", "-c", "for i in $(seq 300); do /bin/true; done"}});
      for (int i = 0; i < 200; ++i) {
        guest.RunFor(1ms);
        Stopwatch stopwatch;
        const Machine clone(guest.machine().Clone(), code_cache);
        figures.Add(fmt::format("clone, {} MiB dirty (us)", mib), 1e6 * stopwatch.Lap());
      }
    }
  }

  Figures figures;

 private:
  void AddTimes(const std::string& name, double wall_seconds, double cpu_seconds) {
    figures.Add(name, wall_seconds);
    figures.Add("CPU: " + name, cpu_seconds);
  }

  template <typename AnyGuest>
  void Exec(AnyGuest& guest, const std::string& script) {
    const protocol::Command command = {.arguments = {"sh", "-ec", script}};
    const uint64_t id = guest.agent().Open(protocol::Type::kExec, protocol::Encode(command));
    figures.CheckAnswer(script, guest.Wait(id));
  }

  template <typename AnyGuest>
  double Boot(AnyGuest& guest, Stopwatch& stopwatch) {
    Exec(guest, "true");
    const double answered = stopwatch.Lap();
    Exec(guest, "systemctl is-system-running --wait");
    const double running = answered + stopwatch.Lap();
    figures.Add("boot to the first answer (s)", answered);
    figures.Add("boot to Docker and etcd running (s)", running);
    return running;
  }

  template <typename AnyGuest>
  void Install(AnyGuest& guest, const std::string& name, const std::string& program) {
    const protocol::FileTarget target = {"/usr/local/bin/" + name, 0755};
    const uint64_t id = guest.agent().Open(protocol::Type::kWriteFile, protocol::Encode(target));
    guest.agent().Write(id, ReadFile(program).value(), /*last=*/true);
    guest.Wait(id);
  }

  template <typename AnyGuest>
  void Work(AnyGuest& guest) {
    Install(guest, "nbody", fmt::format("{}-{}", COPPICE_NBODY, NameOf(architecture_)));
    if (architecture_ == Architecture::kAmd64) Install(guest, "crypto", COPPICE_NATIVE "/crypto");
    Exec(guest, kImportImage);
    const auto time = [&](const char* name, const char* script) {
      const double cpu_seconds = CpuSecondsOf(guest);
      Stopwatch stopwatch;
      Exec(guest, script);
      AddTimes(name, stopwatch.Lap(), CpuSecondsOf(guest) - cpu_seconds);
    };
    time("docker run, first (s)", kDockerRun);
    time("docker run, again (s)", kDockerRun);
    for (const auto& [name, script] : workloads_) time(name, script);
  }

  const Architecture architecture_;
  std::vector<std::pair<const char*, const char*>> workloads_{std::begin(kWorkloads),
                                                              std::end(kWorkloads)};
  const std::filesystem::path folder_ =
      BuildImage(
          {ReadEnvironment(FindEnvironment("swarm").value()).value().packages, architecture_})
          .value();
  const MachineConfig config_ = Guest::DefaultConfig();
  Pool pool_;
  const Image image_ = LoadImage(pool_, folder_, architecture_).value();
};

void Measure(const std::vector<std::string>& contenders, int repeats, Architecture architecture) {
  Benchmark benchmark(architecture);
  std::unique_ptr<CodeCache> code_cache;
  for (int i = 0; i < repeats; ++i) {
    for (const std::string& name : contenders) {
      benchmark.figures.StartColumn(name);
      // Like QEMU, the translator starts with nothing, unless it is asked to be warm.
      if (name == "translator" || !code_cache) code_cache = CodeCache::Create({});
      if (name == "qemu") {
        benchmark.Qemu();
      } else if (name == "native") {
        benchmark.Native();
      } else {
        benchmark.Ours(name == "interpreter" ? nullptr : code_cache.get());
      }
      if (name == "translator" && i == 0) benchmark.Clones(code_cache.get());
    }
  }
  benchmark.figures.Print();
}

}  // namespace
}  // namespace coppice

int main(int argc, char** argv) {
  const std::vector<std::string> all = {"interpreter", "translator", "warm", "qemu", "native"};
  std::vector<std::string> contenders = all;
  int repeats = 3;
  std::string architecture = "riscv64";
  CLI::App app("Times one machine beside stock QEMU. `warm` reuses the translator's code.");
  app.add_option("contenders", contenders)->check(CLI::IsMember(all))->capture_default_str();
  app.add_option("--repeats", repeats)->capture_default_str();
  app.add_option("--arch", architecture)->check(CLI::IsMember({"amd64", "riscv64"}));
  CLI11_PARSE(app, argc, argv);
  try {
    coppice::Measure(contenders, repeats, coppice::ParseArchitecture(architecture).value());
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}

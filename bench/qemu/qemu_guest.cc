#include "qemu/qemu_guest.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/file.h"
#include "base/run_program.h"
#include "base/units.h"

namespace coppice::qemu {
namespace {

namespace fs = std::filesystem;
using fmt::format;

constexpr int kPatienceMs = 900'000;

const fs::path& Programs() {
  static const fs::path folder = [] {
    const std::string line = RunProgram({COPPICE_FETCH_QEMU}).value();
    return line.substr(0, line.find('\n'));
  }();
  return folder;
}

void Require(bool succeeded, const char* what) {
  if (!succeeded) throw std::system_error(errno, std::generic_category(), what);
}

void Send(const FileDescriptor& socket, std::string_view bytes) {
  Require(send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes),
          "send");
}

std::string Receive(const FileDescriptor& socket) {
  pollfd readable = {socket.get(), POLLIN, 0};
  char bytes[16_KiB];
  const ssize_t size =
      poll(&readable, 1, kPatienceMs) == 1 ? read(socket.get(), bytes, sizeof bytes) : 0;
  if (size <= 0) throw std::runtime_error("QEMU has ended, or does not answer");
  return {bytes, static_cast<size_t>(size)};
}

// QEMU's TSC is the host's. Its CPUID gives no rate, and Linux cannot measure one on a busy host.
std::string X86Arguments() {
  static const uint64_t kilohertz = [] {
    const auto began = std::chrono::steady_clock::now();
    const uint64_t ticks = __builtin_ia32_rdtsc();
    usleep(100'000);
    return (__builtin_ia32_rdtsc() - ticks) * 1'000'000 /
           (std::chrono::steady_clock::now() - began).count();
  }();
  return format("mitigations=off tsc=reliable tsc_early_khz={} ", kilohertz);
}

std::vector<std::string> CommandLine(const Guest::Options& options, int monitor, int port) {
  const bool is_x86 = options.architecture == Architecture::kAmd64;
  const fs::path usr = Programs() / "../root/usr";
  // A file that siblings share must not have holes punched in it.
  const bool anonymous = options.memory_file.empty();
  const std::pair<const char*, std::string> flags[] = {
      {"-machine", format("{},memory-backend=ram", is_x86 ? "microvm" : "virt")},
      {"-L", usr / "share/qemu"},
      {"-object", anonymous ? format("memory-backend-ram,id=ram,size={}", options.memory_bytes)
                            : format("memory-backend-file,id=ram,size={},mem-path={}",
                                     options.memory_bytes, options.memory_file)},
      {"-m", format("{}B", options.memory_bytes)},
      {"-bios", usr / (is_x86 ? "share/seabios/bios-microvm.bin"
                              : "lib/riscv64-linux-gnu/opensbi/generic/fw_dynamic.bin")},
      {"-kernel", options.image / "kernel"},
      {"-initrd", options.image / "initramfs"},
      {"-append", format("console=ttyS0 panic=-1 {}{}", is_x86 ? X86Arguments() : "",
                         options.kernel_arguments)},
      {"-display", "none"},
      {"-serial", "null"},
      {"-chardev", format("socket,id=monitor,fd={}", monitor)},
      {"-mon", "monitor,mode=control"},
      {"-global", "virtio-mmio.force-legacy=false"},
      {"-drive", "if=none,id=disk,cache=unsafe,discard=unmap," + options.drive},
      {"-device", "virtio-blk-device,drive=disk"},
      {"-netdev", options.cable.valid() ? format("socket,id=net,fd={}", options.cable.get())
                                        : "user,id=net,restrict=on"},
      {"-device", format("virtio-net-device,netdev=net,mac=02:00:00:00:00:{:02x}", options.member)},
      {"-device", "virtio-rng-device"},
      {"-device", format("virtio-balloon-device,free-page-reporting={}", anonymous)},
      {"-device", "virtio-serial-device,max_ports=2"},
      {"-chardev", format("socket,id=agent,fd={}", port)},
      {"-device", format("virtserialport,chardev=agent,name={}", protocol::kPortName)},
  };
  std::vector<std::string> words = {
      Programs() / (is_x86 ? "qemu-system-x86_64" : "qemu-system-riscv64"), "-nodefaults",
      "-no-reboot"};
  for (const auto& [flag, value] : flags) words.insert(words.end(), {flag, value});
  if (is_x86) words.insert(words.end(), {"-cpu", "Haswell-v4,check=off"});  // As ours is.
  if (options.incoming) words.insert(words.end(), {"-S", "-incoming", "defer"});
  return words;
}

}  // namespace

void RunTool(std::vector<std::string> arguments) {
  arguments[0] = Programs() / arguments[0];
  (void)RunProgram(arguments).value();
}

Scratch::Scratch() {
  char name[] = "/dev/shm/coppice-qemu-XXXXXX";
  Require(mkdtemp(name) != nullptr, name);
  path_ = name;
}

Scratch::~Scratch() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

void CopyDisk(const fs::path& image, const std::string& to, uint64_t bytes) {
  (void)RunProgram({"cp", "--sparse=always", "--no-preserve=mode", image / "disk", to}).value();
  fs::resize_file(to, bytes);
}

SocketPair::SocketPair(int type) {
  int ends[2];
  Require(socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends) == 0, "socketpair");
  ours = FileDescriptor(ends[0]);
  theirs = FileDescriptor(ends[1]);
}

Guest::Guest(Options options) {
  SocketPair monitor(SOCK_STREAM), port(SOCK_STREAM);
  std::vector<std::string> words = CommandLine(options, monitor.theirs.get(), port.theirs.get());
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });

  pid_ = fork();
  Require(pid_ >= 0, "fork");
  if (pid_ == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (const auto* end : {&monitor.theirs, &port.theirs, &options.cable}) {
      fcntl(end->get(), F_SETFD, 0);
    }
    execv(argv[0], argv.data());
    _exit(127);
  }
  monitor_ = std::move(monitor.ours);
  port_ = std::move(port.ours);
  Tell("qmp_capabilities");
}

Guest::~Guest() {
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void Guest::Tell(const std::string& command) { Tell(command, nlohmann::json::object()); }

void Guest::Tell(const std::string& command, const nlohmann::json& arguments) {
  Send(monitor_, nlohmann::json{{"execute", command}, {"arguments", arguments}}.dump());
  ++unanswered_;
}

void Guest::AwaitAnswers() {
  while (unanswered_ > 0) HearMonitor();
}

void Guest::AwaitMigration() {
  while (!migrated_) HearMonitor();
}

void Guest::HearMonitor() {
  unparsed_ += Receive(monitor_);
  for (size_t end; (end = unparsed_.find('\n')) != std::string::npos; unparsed_.erase(0, end + 1)) {
    auto message = nlohmann::json::parse(unparsed_.substr(0, end));
    const auto status = message.value("event", "") == "MIGRATION" ? message["data"]["status"] : "";
    if (message.contains("error") || status == "failed") throw std::runtime_error(message.dump());
    unanswered_ -= message.contains("return");
    migrated_ |= status == "completed";
  }
}

void Guest::AwaitAgent() {
  while (agent_.greetings() == 0) HearAgent();
}

void Guest::Flush() {
  if (!agent_.unsent().empty()) Send(port_, std::exchange(agent_.unsent(), {}));
}

Reply Guest::Wait(uint64_t id) {
  while (!agent_.reply(id).result) HearAgent();
  return agent_.Take(id);
}

void Guest::HearAgent() {
  Flush();
  agent_.Receive(Receive(port_));
}

double Guest::CpuSeconds() const {
  clockid_t clock = {};
  timespec used = {};
  Require(clock_getcpuclockid(pid_, &clock) == 0 && clock_gettime(clock, &used) == 0, "CPU time");
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

uint64_t Guest::MemoryBytes(const std::string& field) const {
  const std::string figures = ReadFile(format("/proc/{}/smaps_rollup", pid_)).value();
  return 1_KiB * std::stoull(figures.substr(figures.find('\n' + field + ':') + field.size() + 2));
}

}  // namespace coppice::qemu

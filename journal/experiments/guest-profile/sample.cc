// Runs a rollout in a fork of a ready cluster, on one thread, and counts its instructions, its
// pages and its host CPU. With --samples it also samples the guests' program counters, for
// report.py. Build it as a target of bench/CMakeLists.txt, with the dependencies of bench-commands.
//
//   python3 bench/rollout.py | head -100 >script
//   sample --keep CUT --script script --samples samples
//   sample --keep CUT --prepare 'cat /proc/kallsyms' --on 0 >kallsyms

#include <fstream>

#include "cluster/testing/clusters.h"
#include "machine/code_cache.h"
#include "ready_cut.h"

using namespace coppice;
using Seconds = std::chrono::duration<double>;

uint64_t Peek(const MachineState& state, uint64_t address) {
  uint64_t table = state.registers.hart.satp << 20 >> 8, word = 0;
  const auto read = [&](uint64_t physical) {
    word = 0;
    if (physical - 0x80000000 >= state.memory.size_bytes()) return;
    state.memory.Read(physical - 0x80000000, std::as_writable_bytes(std::span(&word, 1)));
  };
  for (int shift = 30; shift >= 12; shift -= 9) {
    read(table + (address >> shift) % 512 * 8);
    if (!(word & 1)) return 0;
    table = word >> 10 << 12;
    if (!(word & 14)) continue;
    read(table + address % (1ul << shift));
    break;
  }
  return word;
}

// A user page is known by a hash of its content, since programs are loaded at random addresses.
class Sampler {
 public:
  void Step(Cluster& cluster, GuestTime limit) {
    std::array<uint64_t, kMaxMembers> ns = {}, before = {};
    for (int i = 0; i < cluster.size(); ++i) before[i] = cluster.machine(i).instructions_retired();
    for (const int member : cluster.BeginStep(limit, GuestDuration(period_ns))) {
      const auto began = std::chrono::steady_clock::now();
      cluster.RunMember(member);
      ns[member] = (std::chrono::steady_clock::now() - began).count();
    }
    cluster.EndWindow();
    for (int i = 0; i < cluster.size(); ++i) {
      const uint64_t ran = cluster.machine(i).instructions_retired() - before[i];
      if (ran != 0) Take(cluster.machine(i).state(), ran, ns[i]);
    }
  }

  void Save(const std::string& path) {
    std::ofstream out(path);
    for (const auto& [key, sum] : std::exchange(sums_, {})) {
      const auto& [name, page, pc] = key;
      out << fmt::format("{:x} {:x} {} {} {}\n", page, pc, sum.first, sum.second, name);
    }
  }

  int period_ns = 4999;

 private:
  void Take(const MachineState& state, uint64_t instructions, uint64_t ns) {
    const HartState& hart = state.registers.hart;
    const uint64_t task = hart.sscratch ? hart.sscratch : hart.x[4];
    for (int at = 0; hart.waiting && !name_offset_ && at < 8192; at += 8) {
      if (Peek(state, task + at) == 0x2f72657070617773) name_offset_ = at;  // "swapper/"
    }
    if (!(task >> 63) || !name_offset_) return;
    const uint64_t name[3] = {Peek(state, task + name_offset_),
                              Peek(state, task + name_offset_ + 8)};
    uint64_t page = 0, pc = hart.pc;
    if (!(pc >> 63)) {
      for (int at = 0; at < 4096; at += 512) page = page * 31 + Peek(state, pc / 4096 * 4096 + at);
      pc %= 4096;
    } else {  // Why the kernel was entered, from the registers at the top of its stack.
      const uint64_t saved = (hart.x[kSp] | 0x3fff) + 1 - 36 * 8,
                     cause = Peek(state, saved + 34 * 8);
      page = cause == 8    ? 1000 + Peek(state, saved + 17 * 8) % 1000
             : cause >> 63 ? 999
                           : cause % 100;
    }
    auto& sum = sums_[{reinterpret_cast<const char*>(name), page, pc}];
    sum.first += instructions;
    sum.second += ns;
  }

  int name_offset_ = 0;
  std::map<std::tuple<std::string, uint64_t, uint64_t>, std::pair<uint64_t, uint64_t>> sums_;
};

int main(int argc, char** argv) {
  ReadyCutOptions ready;
  std::string prepare, after, samples_path, save;
  std::vector<std::string> scripts;
  std::vector<int> on = {0, 1, 2, 3, 4};
  double settle = 0, think = 1.1;
  int forks = 0;
  bool list_pages = false;
  Sampler sampler;
  CLI::App app;
  ready.AddTo(app);
  app.add_option("--prepare", prepare, "A command to run first, whose output is printed");
  app.add_option("--on", on, "The machines that run it");
  app.add_option("--settle", settle, "Guest seconds to let pass after that");
  app.add_option("--save", save, "A folder for the cut at that point");
  app.add_option(
      "--script", scripts,
      "Files with lines of a machine's number and a command, or of -1 and seconds to wait");
  app.add_option("--think", think, "Guest seconds after each command");
  app.add_option("--after", after, "A command to run last, whose output is printed");
  app.add_option("--forks", forks, "Instead, this many forks each echo on every machine");
  app.add_option("--samples", samples_path);
  app.add_flag("--list-pages", list_pages, "Give --after the pages that the last fork wrote");
  app.add_option("--period", sampler.period_ns);
  CLI11_PARSE(app, argc, argv);

  Pool pool;
  const auto code_cache = CodeCache::Create({});
  const auto run_for = [&](Cluster& cluster, double seconds, bool sampled) {
    const GuestTime end =
        cluster.now() + std::chrono::duration_cast<GuestDuration>(Seconds(seconds));
    while (sampled && cluster.now() < end) sampler.Step(cluster, end);
    while (!cluster.at_rest()) RunStep(cluster, kEndOfTime, cluster.window());
    cluster.RunUntil(end);
  };
  const auto print_output = [&](Cluster& cluster, const std::string& command) {
    std::vector<Input> inputs;
    for (const int i : on) inputs.push_back(ShellInput(i, command));
    const auto results = RunToEnd(cluster, inputs).value();
    for (const auto& result : results) fmt::print("{}", result.output);
  };
  const auto finish = [&](Cluster& cluster) {
    while (!samples_path.empty() && (cluster.awaited_commands() > 0 || !cluster.at_rest())) {
      sampler.Step(cluster, kEndOfTime);
    }
    cluster.RunWhileAwaited();
    for (const Output& output : cluster.TakeOutputs()) {
      if (output.has_ended() && output.ended().exit_code() != 0) fmt::print("a command FAILED\n");
    }
  };

  Cluster parent(ReadyCut(pool, ready).value(), code_cache.get());
  if (!prepare.empty()) print_output(parent, prepare);
  RunOnThreads(
      parent, parent.now() + std::chrono::milliseconds(int(settle * 1000)),
      [end = parent.now() + Seconds(settle - 0.001), &parent] { return parent.now() < end; });
  if (!save.empty()) (void)WriteStateFiles(ToStateFiles(parent.TakeCut().value()), save);

  std::vector<std::array<double, 4>> firsts;
  for (int i = 0; i < forks; ++i) {
    parent.RunUntil(parent.now() + std::chrono::milliseconds(137));
    const Cut cut = parent.TakeCut().value();
    const std::clock_t start = std::clock();
    Cluster fork(cut, code_cache.get());
    for (int member = 0; member < fork.size(); ++member) {
      Input input;
      input.set_machine(member);
      input.mutable_start()->mutable_run()->add_arguments("/bin/echo");
      input.mutable_start()->mutable_run()->add_arguments(std::to_string(i));
      (void)fork.Apply(input);
    }
    finish(fork);
    if (list_pages && i + 1 == forks) {
      std::string numbers;
      fork.machine(on[0]).state().memory.Diff(
          cut.members[on[0]].machine.memory, [&](PageIndex page) {
            numbers += fmt::format(" {}", 0x80000 + static_cast<uint64_t>(page));
          });
      print_output(parent, "set --" + numbers + "; " + after);
    }
    firsts.push_back({double(Instructions(fork) - Instructions(parent)) / 5e3,
                      fork.pages_allocated() / 5.0, (std::clock() - start) / 5.0,
                      Seconds(fork.now() - cut.instant).count() * 1e6});
  }
  for (int i = 0; i < 4 && forks > 0; ++i) {
    std::ranges::sort(firsts, {}, [i](const auto& each) { return each[i]; });
    fmt::print("{:.0f} (p90 {:.0f}) {}", firsts[forks / 2][i], firsts[forks * 9 / 10][i],
               std::array{"k instructions, ", "pages, ", "host us a machine; ", "guest us\n"}[i]);
  }

  if (forks > 0 && !samples_path.empty()) sampler.Save(samples_path + ".forks");

  const Cut cut = parent.TakeCut().value();
  for (const std::string& script_path : scripts) {
    const std::clock_t start = std::clock();
    Cluster fork(cut, code_cache.get());
    const int64_t held_before = pool.used_bytes();
    std::ifstream script(script_path);
    int machine;
    for (std::string line; script >> machine && getline(script, line);) {
      if (machine >= 0) (void)fork.Apply(ShellInput(machine, line));
      finish(fork);
      run_for(fork, machine < 0 ? std::stod(line) : think, !samples_path.empty());
    }
    fmt::print(
        "{:8} {:6.0f} M instructions, {:5.1f} guest s, {:5.2f} host s, {:4} MiB written, {:4} MiB "
        "held\n",
        script_path, (Instructions(fork) - Instructions(parent)) / 1e6,
        Seconds(fork.now() - cut.instant).count(), (std::clock() - start) / 1e6,
        fork.pages_allocated() / 256, (pool.used_bytes() - held_before) / 1_MiB);
    std::fflush(stdout);
    if (!samples_path.empty()) sampler.Save(samples_path + '.' + script_path);
    if (!after.empty()) print_output(fork, after);
  }
}

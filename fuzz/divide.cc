// A cluster that runs in whole windows on the interpreter, against one whose run is broken off in
// every way that a host can: short and shortened steps, page allowances, cuts, reloads and dropped
// caches. The input is a seed.

#include <deque>

#include "cluster/cluster.h"
#include "fuzz/fuzz.h"
#include "machine/code_cache.h"
#include "machine/testing/bare_metal.h"
#include "machine/tests/dice.h"

namespace coppice {
namespace {

constexpr int kInputs = 150;

// Compilers evaluate arguments in different orders, so no call here has two that roll the dice.
void FillStart(Dice& dice, Input::Start& start) {
  switch (dice.Below(8)) {
    case 0: start.mutable_read_file()->set_path("/from"); break;
    case 1:
      start.mutable_write_file()->set_path("/to");
      start.mutable_write_file()->set_mode(0640);
      break;
    case 2: start.mutable_connect()->set_port(80); break;
    case 3: start.mutable_connect()->set_socket("/socket"); break;
    case 4:
      start.mutable_run()->mutable_terminal()->set_rows(24);
      start.mutable_run()->mutable_terminal()->set_columns(80);
      start.mutable_run()->set_directory("/tmp");
      start.mutable_run()->add_environment("A=\xf8");
      [[fallthrough]];
    default: start.mutable_run()->add_arguments("true");
  }
  const uint64_t most_input = dice.OneIn(8) ? 600_KiB : 100;
  start.mutable_input()->resize(dice.Below(most_input), 'i');
  start.set_more_input(dice.OneIn(2));
  start.set_streaming(dice.OneIn(2));
  start.set_background(dice.OneIn(4));
  if (dice.OneIn(3)) start.set_timeout_ns(dice.Below(dice.OneIn(2) ? 20'000'000 : 20'000'000'000));
  if (dice.OneIn(3)) start.set_output_bytes(dice.Below(100_KiB));
}

void FillLinks(Dice& dice, int members, Input::SetLinks& links) {
  for (int i = 0; i < members; ++i) links.add_targets(dice.Below(1 << members));
  switch (dice.Below(5)) {
    case 0: return links.set_partition(true);
    case 1: return links.set_delay_ns(dice.Below(3'000'000));
    case 2: return links.set_loss_ppm(dice.Below(1'000'000));
    default: return links.set_heal(true);
  }
}

// `started` has the number of each member's latest command.
Input AnyInput(Dice& dice, std::span<const uint64_t> started) {
  Input input;
  input.set_machine(dice.Below(started.size()));
  const uint64_t command = started[input.machine()] - dice.Below(2);
  switch (dice.Below(24)) {
    case 0: input.mutable_write()->set_close(true); [[fallthrough]];
    case 1:
    case 2:
      input.mutable_write()->set_command(command);
      input.mutable_write()->mutable_bytes()->resize(dice.Below(300_KiB), 'w');
      break;
    case 3:
    case 4:
      input.mutable_grant()->set_command(command);
      input.mutable_grant()->set_bytes(dice.Below(300_KiB));
      break;
    case 5:
      input.mutable_signal()->set_command(command);
      input.mutable_signal()->set_signal(15);
      break;
    case 6:
      input.mutable_resize()->set_command(command);
      input.mutable_resize()->mutable_size()->set_rows(50);
      break;
    case 7: input.mutable_cancel()->set_command(command); break;
    case 8: input.mutable_reseed()->set_seed(dice.Bits()); break;
    case 9: input.mutable_mark(); break;
    case 10: dice.OneIn(5) ? void(input.mutable_crash()) : void(input.mutable_reset()); break;
    case 11:
    case 12: FillLinks(dice, std::ssize(started), *input.mutable_set_links()); break;
    default: FillStart(dice, *input.mutable_start());
  }
  return input;
}

ClusterConfig AnyConfig(Dice& dice) {
  ClusterConfig config;
  const uint64_t members = 1 + dice.Below(3);
  config.set_machine_version(2 + dice.Below(kNewestMachineVersion - 1));
  if (config.machine_version() >= 4) config.set_cpu_gigahertz(1 + dice.Below(4));
  config.set_seed(dice.Bits());
  config.set_window_ns(dice.Pick({1000, 7000, 30'000, 200'000, 500'000}));
  for (uint64_t i = 0; i < members; ++i) {
    ClusterConfig::Member& member = *config.add_members();
    member.set_name(fmt::format("m{}", i));
    member.set_memory_bytes(64_MiB);
    member.set_disk_bytes(16_MiB);
  }
  return config;
}

// Often none, and sometimes long enough for a silent agent to be found down.
GuestDuration AnyGap(Dice& dice) {
  if (dice.OneIn(4)) return {};
  if (dice.OneIn(2)) return GuestDuration(dice.Below(2'000'000));
  return GuestDuration(dice.Below(dice.OneIn(4) ? 30'000'000'000 : 2'000'000'000));
}

// A cluster, and all that it has reported. With dice, its run is broken off at random.
class Sibling {
 public:
  Sibling(const Cut& start, CodeCache* cache, std::optional<Dice> dice)
      : cluster_(start, cache), cache_(cache), dice_(dice), started_(start.members.size()) {}

  GuestTime now() const { return cluster_.now(); }
  StateFiles Files() { return ToStateFiles(cluster_.TakeCut().value()); }
  std::vector<std::string> TakeOutputs() { return std::exchange(outputs_, {}); }
  std::span<const uint64_t> started() const { return started_; }

  void Apply(const Input& input) {
    outputs_.push_back(cluster_.Apply(input).ToString());
    GatherOutputs();
  }

  // It stops at rest: at `limit`, or else as soon after that as it can.
  void RunUntil(GuestTime limit, bool only_while_awaited) {
    while (true) {
      if (!cluster_.at_rest()) {
        Step(now() + cluster_.window() - now().time_since_epoch() % cluster_.window());
      } else if (now() >= limit || (only_while_awaited && cluster_.awaited_commands() == 0)) {
        return;
      } else {
        Step(limit);
      }
    }
  }

 private:
  bool OneIn(uint64_t count) { return dice_ && dice_->OneIn(count); }

  void Step(GuestTime limit) {
    GuestDuration longest = cluster_.window();
    if (dice_ && !OneIn(4)) longest = GuestDuration(100 + dice_->Below(OneIn(2) ? 3000 : 100'000));
    const GuestDuration shared = OneIn(3) ? GuestDuration(100 + dice_->Below(40'000)) : longest;
    if (OneIn(10)) {
      const GuestDuration most(1 + dice_->Below(OneIn(2) ? 400'000 : 1'000'000'000));
      limit = std::min(limit, now() + most);
    }
    for (const int member : cluster_.BeginStep(limit, longest, shared)) {
      while (!cluster_.RunMember(member, dice_ ? 1 + dice_->Below(3) : Machine::kNoPageLimit)) {
        if (OneIn(20)) cluster_.ClonePages();
        if (OneIn(3)) cluster_.ShortenStep();
      }
    }
    cluster_.EndWindow();
    GatherOutputs();
    if (cluster_.at_rest()) Disturb();
  }

  void Disturb() {
    if (OneIn(30)) held_.push_back(cluster_.TakeCut().value());
    if (held_.size() > 2) held_.pop_front();
    if (OneIn(100)) cluster_.DropCaches();
    if (OneIn(30)) cluster_.Fingerprint();
    if (OneIn(100)) cluster_ = Cluster(cluster_.TakeCut().value(), OneIn(3) ? nullptr : cache_);
    if (OneIn(1000)) cluster_ = Cluster(CutFromStateFiles(Files()).value(), cache_);
  }

  void GatherOutputs() {
    for (const Output& output : cluster_.TakeOutputs()) {
      outputs_.push_back(output.SerializeAsString());
      if (output.has_started()) started_[output.machine()] = output.command();
    }
  }

  Cluster cluster_;
  CodeCache* const cache_;
  std::optional<Dice> dice_;
  std::deque<Cut> held_;  // So that the cluster has pages to copy.
  std::vector<uint64_t> started_;
  std::vector<std::string> outputs_;
};

}  // namespace

void Fuzz(std::string_view seed) {
  static Pool& pool = *new Pool;
  Dice dice(Tape(seed).Number(8));
  const Cut start = PowerOn(BareMetalImage(pool, "sleepy_guest"), AnyConfig(dice)).value();
  const auto cache = CodeCache::Create({.capacity_bytes = 0});
  Sibling whole(start, nullptr, std::nullopt);
  Sibling divided(start, cache.get(), Dice(dice.Bits()));

  for (int sequence = 0; sequence < kInputs; ++sequence) {
    const GuestTime limit = whole.now() + AnyGap(dice);
    const bool only_while_awaited = dice.OneIn(3);
    for (Sibling* sibling : {&whole, &divided}) sibling->RunUntil(limit, only_while_awaited);

    Require(whole.now() == divided.now(), "the clocks differ before input {}", sequence);
    Require(whole.TakeOutputs() == divided.TakeOutputs(), "the outputs differ before input {}",
            sequence);
    for (const FileDifference& file : Diff(whole.Files(), divided.Files())) {
      Require(false, "{} differs before input {}", file.name, sequence);
    }

    Input input = AnyInput(dice, whole.started());
    input.set_sequence(sequence);
    for (Sibling* sibling : {&whole, &divided}) sibling->Apply(input);
  }
}

}  // namespace coppice

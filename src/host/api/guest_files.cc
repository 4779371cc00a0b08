// Which of their guests' files two clusters differ in. Only a guest's own kernel knows: what was
// written lately is in its memory and not yet on its disk. So throwaway copies of both are asked.

#include <charconv>
#include <deque>
#include <map>

#include "base/units.h"
#include "host/api/api.h"
#include "host/cluster/scratch_cluster.h"
#include "host/rpc/errors.h"
#include "host/rpc/stream_slots.h"

namespace coppice::api {
namespace {

constexpr int kMaxGuestFiles = 10'000;
constexpr uint64_t kMaxNamedBytes = 2_MiB;  // Of one machine's paths in the reply.
constexpr size_t kMaxExampleBytes = 4_KiB;
constexpr GuestDuration kTimeout = std::chrono::minutes(2);
// Linux stamps files by a clock that moves every 4 ms. A copy stands still for longer than that at
// its cut, so that whatever it writes afterwards has a stamp that is later than the cut.
constexpr GuestDuration kStallAtCut = std::chrono::milliseconds(5);
constexpr double kMostReadingAgeSeconds = 0.02;

// The machines that are compared at once share this much text, for each side and script.
constexpr uint64_t kMaxListingBytes = 32_MiB;
// A file counts as at least this much of the text, since it takes memory however short its name.
constexpr uint64_t kLeastBytesPerFile = 64;
constexpr uint64_t kMaxBytesInDoubt = 1_GiB;  // A guest hashes this well within kTimeout.

// Both scripts begin so. It stops every process but init and the agent, so that the files stay as
// they were at the cut. It then enters a second mount of the root, in which no mount covers a file.
constexpr char kPrologue[] = R"sh(
  exec 2>/dev/null; kill -STOP -1; kill -CONT $PPID
  root=/dev/coppice-root
  [ -d $root/dev ] || { mkdir -p $root && mount -n --bind / $root; } || { root=/; printf 'M\0'; }
  cd $root)sh";
// It prints records of the form "FACTS  ./PATH\0", and ">TARGET\0" after that of a link. Siblings
// may write different bytes at the very same instant, so files that were changed since $1 are
// hashed too. That comes first, so that a file's time shows a write before its hash. The last
// record is "TSECONDS\0", by the guest's clock, once the agent has had time to send the others.
constexpr char kListing[] = R"sh(
  { command -v find && command -v md5sum; } >/dev/null || exit
  find . -xdev -type f -newerct "@$1" -exec md5sum -z {} + \
    -o -type b,c -exec stat --printf 'D%t,%T  %n\0' {} +
  find . -xdev -type f -printf 'F%m,%U,%G,%s %C@ %i  %p\0' \
    -o -type l -printf 'L%U,%G %C@  %p\0>%l\0' -o -printf 'O%y,%m,%U,%G %C@  %p\0'
  sleep 0.1; printf 'T%s\0' "$(date +%s.%N)")sh";
// Init may start a service meanwhile, so a second listing shows which files are still as they were.
// A guest may run out of time in the middle of a record, whose path "//" then spoils.
constexpr char kHashing[] = R"sh(
  timeout 80 xargs -0 md5sum -z; printf '//\0'
  find . -xdev -type f -printf 'S%C@ %i  %p\0'
  true)sh";

struct GuestFile {
  std::string_view facts;     // Its kind, mode, owner and size.
  std::string_view contents;  // Their hash, a link's target, or a device's numbers.
  std::string_view stamp;     // Its time of change, and a regular file's inode.
  bool is_steady = false;     // After kHashing, it had the same stamp.

  bool is_regular() const { return facts.starts_with('F'); }
};

// What one machine's scripts have printed.
struct Listing {
  std::deque<std::string> outputs;              // All the views are of these.
  std::map<std::string_view, GuestFile> files;  // By path.
  bool sees_below_mounts = true;
  double ended_s = 0;     // By the guest's clock. Zero if it did not say.
  uint64_t ended_ns = 0;  // The instant.
};

// Zero if the text begins with none.
template <typename Number>
Number LeadingNumber(std::string_view text) {
  Number number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

// False if there are more than `max_files`.
bool AddRecords(std::string output, size_t max_files, Listing& listing) {
  std::string_view rest = listing.outputs.emplace_back(std::move(output));
  GuestFile* file = nullptr;
  for (size_t end = 0; (end = rest.find('\0')) != rest.npos; rest.remove_prefix(end + 1)) {
    const std::string_view record = rest.substr(0, end);
    if (record == "M") listing.sees_below_mounts = false;
    if (record.starts_with('T')) listing.ended_s = LeadingNumber<double>(record.substr(1));
    if (record.starts_with('>')) {
      if (file != nullptr) file->contents = record;
      continue;
    }
    const size_t gap = record.find("  .");
    if (gap == record.npos || record.ends_with("//")) continue;
    const std::string_view told = record.substr(0, gap);
    const std::string_view path = record.size() == gap + 3 ? "/" : record.substr(gap + 3);
    if (told.starts_with('S')) {
      if (const auto found = listing.files.find(path); found != listing.files.end()) {
        found->second.is_steady = told.substr(1) == found->second.stamp;
      }
      continue;
    }
    file = &listing.files[path];
    if (listing.files.size() > max_files) return false;
    if (told.starts_with('F') || told.starts_with('L') || told.starts_with('O')) {
      const size_t space = told.find(' ');
      file->facts = told.substr(0, space);
      if (space != told.npos) file->stamp = told.substr(space + 1);
    } else {
      file->contents = told;
    }
  }
  return true;
}

// What a guest's clock shows at this instant, unless it has been set.
double UnixSeconds(const LoadedCut& cut, uint64_t instant_ns) {
  return static_cast<double>(cut.taken.epoch_seconds()) + static_cast<double>(instant_ns) / 1e9;
}

// How far the guest's clock has been set forward. The reading is a little older than the end of its
// script, so a small loss counts as none, and a larger one errs towards doubting more files.
double ClockShiftSeconds(const Listing& listing, const LoadedCut& cut) {
  if (listing.ended_s == 0) return 0;
  const double shift_s = listing.ended_s - UnixSeconds(cut, listing.ended_ns);
  return shift_s < 0 && shift_s > -kMostReadingAgeSeconds ? 0 : shift_s;
}

// What is known of one machine in the two clusters.
struct MachineFiles {
  std::array<Listing, 2> listings;
  std::string failure;  // Why they could not be listed.
  bool needs_more_room = false;
  std::vector<std::string_view> in_doubt;
  std::vector<std::string_view> unchecked;
};

// A process may write in the moment before it is stopped. Such files are added to `unchecked`, and
// after them the folders and others, which show a creation, a removal or a rename.
void NoteLateWrites(const Listing& listing, const LoadedCut& cut,
                    std::vector<std::string_view>& unchecked) {
  const double shift_s = ClockShiftSeconds(listing, cut);
  const double from_s = UnixSeconds(cut, cut.position.instant_ns()) + shift_s;
  const double to_s = UnixSeconds(cut, listing.ended_ns) + shift_s;
  std::vector<std::string_view> others;
  for (const auto& [path, file] : listing.files) {
    const auto changed_s = LeadingNumber<double>(file.stamp);
    if (changed_s > from_s && changed_s < to_s)
      (file.is_regular() ? unchecked : others).push_back(path);
  }
  unchecked.insert(unchecked.end(), others.begin(), others.end());
}

// Finds the files that seem alike and have not been hashed, and returns them as input for kHashing.
// Their times prove nothing: a rename of a folder or a store through a mapping changes none, and
// root can set the clock to any. The latest come first, and those that there is no room for are
// `unchecked`.
std::string FindPathsInDoubt(MachineFiles& machine) {
  const auto& [first, second] = machine.listings;
  std::vector<std::pair<int64_t, std::string_view>> doubtful;  // A time of change, and a path.
  for (const auto& [path, file] : first.files) {
    const auto found = second.files.find(path);
    if (!file.is_regular() || found == second.files.end()) continue;
    const GuestFile& other = found->second;
    if (file.facts != other.facts || !file.contents.empty() || !other.contents.empty()) continue;
    doubtful.emplace_back(
        file.stamp != other.stamp ? INT64_MAX : LeadingNumber<int64_t>(file.stamp), path);
  }
  std::ranges::stable_sort(doubtful, std::greater(), [](const auto& each) { return each.first; });
  uint64_t room_bytes = kMaxBytesInDoubt;
  std::string paths;
  for (const auto& [time, path] : doubtful) {
    const std::string_view facts = first.files.at(path).facts;
    const auto bytes = LeadingNumber<uint64_t>(facts.substr(facts.rfind(',') + 1));
    if (bytes > room_bytes) {
      machine.unchecked.push_back(path);
    } else {
      room_bytes -= bytes;
      machine.in_doubt.push_back(path);
      paths.append(".").append(path).push_back('\0');
    }
  }
  return paths;
}

// A hash from after a later write says nothing of the cut. Such files are `unchecked`, as are those
// that either side had no time for.
void DropLateHashes(MachineFiles& machine) {
  for (const std::string_view path : machine.in_doubt) {
    GuestFile& first = machine.listings[0].files.at(path);
    GuestFile& second = machine.listings[1].files.at(path);
    const bool has_both = !first.contents.empty() && !second.contents.empty();
    const bool are_steady = first.is_steady && second.is_steady;
    if (has_both && (first.contents == second.contents || are_steady)) continue;
    first.contents = second.contents = {};
    machine.unchecked.push_back(path);
  }
}

void Compare(const std::string& machine, const Listing& first, const Listing& second,
             v1::DiffReply& reply) {
  std::vector<std::pair<std::string_view, const char*>> changes;
  for (const auto& [path, file] : first.files) {
    const auto other = second.files.find(path);
    if (other == second.files.end()) {
      changes.emplace_back(path, "removed");
    } else if (other->second.facts != file.facts || other->second.contents != file.contents) {
      changes.emplace_back(path, "changed");
    }
  }
  for (const auto& [path, file] : second.files) {
    if (!first.files.contains(path)) changes.emplace_back(path, "added");
  }
  std::ranges::sort(changes);
  uint64_t named_bytes = 0;
  for (int count = 0; const auto& [path, change] : changes) {
    named_bytes += path.size();
    if (count == kMaxGuestFiles || named_bytes > kMaxNamedBytes) {
      return reply.add_caveats(fmt::format("{} files of {} differ, and only {} are named",
                                           changes.size(), machine, count));
    }
    ++count;
    v1::DiffReply::GuestFile& file = *reply.add_guest_files();
    file.set_machine(machine);
    file.set_path(PrintableText(std::string(path)));
    file.set_change(change);
  }
}

void Report(const std::string& name, MachineFiles& machine, v1::DiffReply& reply) {
  // If only the hashing failed, the listings stand.
  if (!machine.failure.empty() && machine.in_doubt.empty()) {
    return reply.add_caveats(
        fmt::format("the files of {} could not be listed: {}", name, machine.failure));
  }
  DropLateHashes(machine);
  Compare(name, machine.listings[0], machine.listings[1], reply);
  if (!std::ranges::all_of(machine.listings, &Listing::sees_below_mounts)) {
    reply.add_caveats(
        fmt::format("`mount` failed in {}, so files below its mounts were not compared", name));
  }
  if (machine.unchecked.empty()) return;
  const std::string example(machine.unchecked[0].substr(0, kMaxExampleBytes));
  std::ranges::sort(machine.unchecked);
  const size_t count = machine.unchecked.size() - std::ranges::unique(machine.unchecked).size();
  reply.add_caveats(
      fmt::format("{} files of {}, such as {}, were too large to hash or were written "
                  "meanwhile, and may differ too",
                  count, name, PrintableText(example)));
}

Input Script(uint32_t machine, uint64_t room_bytes, const char* body,
             const std::string& argument = "") {
  Input input;
  input.set_machine(machine);
  input.mutable_start()->set_timeout_ns(kTimeout.count());
  input.mutable_start()->set_output_bytes(room_bytes);
  const std::string script = std::string(kPrologue) + body;
  for (const char* word : {"sh", "-c", script.c_str(), "sh", argument.c_str()}) {
    input.mutable_start()->mutable_run()->add_arguments(word);
  }
  return input;
}

void TakeIn(CommandResult result, uint64_t room_bytes, size_t side, MachineFiles& machine) {
  const auto fail = [&](const std::string& why) {
    if (machine.failure.empty()) machine.failure = why;
  };
  Listing& listing = machine.listings[side];
  listing.ended_ns = result.ended_ns;
  if (!AddRecords(std::move(result.output), room_bytes / kLeastBytesPerFile, listing) ||
      result.ended.reason() == Output::Ended::OUTPUT_LIMIT) {
    machine.needs_more_room = true;
    fail("there are too many");
  }
  if (result.ended.reason() != Output::Ended::EXITED || result.ended.exit_code() != 0) {
    fail(result.ended.message().empty() ? "it lacks find or md5sum" : result.ended.message());
  }
  if (!listing.files.contains("/")) fail("it lacks GNU find, as in a rescue boot");
}

using FilesByMachine = std::map<uint32_t, MachineFiles>;

// Runs the scripts in both copies, and takes in what they print.
absl::Status Ask(const StateParts& host, std::span<const LoadedClusterPtr, 2> copies,
                 const std::vector<Input>& scripts, FilesByMachine& machines, Call& call) {
  if (scripts.empty()) return absl::OkStatus();
  std::array<absl::StatusOr<std::vector<CommandResult>>, 2> told;
  InParallel(2,
             [&](size_t side) { told[side] = RunAll(host.recorder, copies[side], scripts, call); });
  for (const auto& each : told) RETURN_IF_ERROR(each.status());
  return Blocking([&] {
    for (const size_t side : {0, 1}) {
      for (size_t i = 0; i < scripts.size(); ++i) {
        TakeIn(std::move((*told[side])[i]), scripts[i].start().output_bytes(), side,
               machines[scripts[i].machine()]);
      }
    }
    return absl::OkStatus();
  });
}

// Compares these machines side by side, in new copies. Returns those for which an even share of
// the room was too little, and of which it has therefore said nothing.
absl::StatusOr<std::vector<uint32_t>> CompareAtOnce(const StateParts& host,
                                                    std::span<const Compared, 2> pair,
                                                    const tree::Node& node,
                                                    std::span<const uint32_t> indexes,
                                                    v1::DiffReply& reply, Call& call) {
  std::array<LoadedClusterPtr, 2> copies;
  for (const size_t side : {0, 1}) {
    ASSIGN_OR_RETURN(copies[side], StartUnrecorded(*pair[side].cut.cut, node.settings().user()));
    copies[side]->UseRecordingsOf(node.settings().user());
    engine::Request stall;
    stall.mutable_control()->add_clusters(copies[side]->engine_id());
    stall.mutable_control()->set_stall_ns(kStallAtCut.count());
    RETURN_IF_ERROR(copies[side]->Call(std::move(stall)).status());
  }
  const uint64_t room_bytes = kMaxListingBytes / indexes.size();
  // The kernel stamps files by a coarse clock, which is a little behind.
  const auto since_s =
      static_cast<int64_t>(UnixSeconds(pair[0].cut, reply.parted().instant_ns())) - 1;
  std::vector<Input> scripts;
  for (const uint32_t index : indexes) {
    scripts.push_back(Script(index, room_bytes, kListing, std::to_string(since_s)));
  }
  FilesByMachine machines;
  RETURN_IF_ERROR(Ask(host, copies, scripts, machines, call));

  scripts.clear();
  for (auto& entry : machines) {
    MachineFiles& machine = entry.second;
    if (!machine.failure.empty()) continue;
    std::string paths = Blocking([&] {
      for (const size_t side : {0, 1}) {
        NoteLateWrites(machine.listings[side], pair[side].cut, machine.unchecked);
      }
      return FindPathsInDoubt(machine);
    });
    if (paths.empty()) continue;
    scripts.emplace_back(Script(entry.first, room_bytes, kHashing))
        .mutable_start()
        ->set_input(std::move(paths));
  }
  RETURN_IF_ERROR(Ask(host, copies, scripts, machines, call));

  return Blocking([&] {
    std::vector<uint32_t> left;
    for (auto& [index, machine] : machines) {
      if (machine.needs_more_room && indexes.size() > 1) {
        left.push_back(index);
      } else {
        Report(node.machines(static_cast<int>(index)), machine, reply);
      }
    }
    return left;
  });
}

}  // namespace

absl::Status CompareGuestFiles(const StateParts& host, std::span<const Compared, 2> pair,
                               v1::DiffReply& reply, Call& call) {
  ASSIGN_OR_RETURN(const tree::Node first, host.journal.Get(pair[0].id));
  ASSIGN_OR_RETURN(const tree::Node second, host.journal.Get(pair[1].id));
  if (!std::ranges::equal(first.machines(), second.machines())) {
    reply.add_caveats("their files were not compared, since they have different machines");
    return absl::OkStatus();
  }
  std::vector<uint32_t> differing;
  for (uint32_t machine = 0; const std::string& name : first.machines()) {
    const bool differs = std::ranges::any_of(reply.files(), [&](const v1::DiffReply::File& file) {
      return file.path() == name + "/memory" || file.path() == name + "/disk";
    });
    if (differs) differing.push_back(machine);
    ++machine;
  }
  if (differing.empty()) return absl::OkStatus();

  // Comparisons take turns, so that kMaxListingBytes bounds what the whole process holds.
  static StreamSlots& turns = *new StreamSlots{1};
  const auto turn = turns.Take(call);
  const auto slot = host.exports.Take(call);
  if (call.abandoned()) return absl::CancelledError("the client has gone");
  ASSIGN_OR_RETURN(const std::vector<uint32_t> large,
                   CompareAtOnce(host, pair, first, differing, reply, call));
  for (const uint32_t& machine : large) {
    RETURN_IF_ERROR(CompareAtOnce(host, pair, first, {&machine, 1}, reply, call).status());
  }
  return absl::OkStatus();
}

}  // namespace coppice::api

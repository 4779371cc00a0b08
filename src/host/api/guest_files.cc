// Which of their guests' files two clusters differ in. Only a guest's own kernel knows: what was
// written lately is in its memory and not yet on its disk. So throwaway copies of both are asked.

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <map>

#include "base/units.h"
#include "host/api/api.h"
#include "host/cluster/scratch_cluster.h"
#include "host/rpc/errors.h"
#include "host/rpc/stream_slots.h"
#include "protocol/identity.h"

namespace coppice::api {
namespace {

constexpr int kMaxGuestFiles = 10'000;
constexpr GuestDuration kTimeout = std::chrono::minutes(2);

constexpr uint64_t kMaxListingBytes = 32_MiB;
constexpr uint64_t kMaxBytesInDoubt = 1_GiB;  // A guest hashes this well within kTimeout.

// It prints records of the form "FACTS  PATH\0". Siblings may write
// different bytes at the very same instant, so files that were changed since $1 are hashed too.
// Files come and go meanwhile, which is no error.
constexpr char kListing[] = R"sh(
  exec 2>/dev/null; { command -v find && command -v md5sum; } >/dev/null || exit
  find / -xdev -type f -printf 'F%m,%U,%G,%s %i %C@  %p\0' -o -type l -printf 'L%l  %p\0' \
    -o -printf 'O%y,%m,%U,%G  %p\0'
  find / -xdev -type f -newerct "@$1" -exec md5sum -z {} +
  true)sh";
// The guest runs on meanwhile, so a second listing shows which files are still as they were.
// A busy guest may run out of time in the middle of a record, whose path "//" then spoils.
constexpr char kHashing[] = R"sh(
  exec 2>/dev/null; timeout 80 xargs -0 md5sum -z; printf '//\0'
  find / -xdev -type f -printf 'S%i %C@  %p\0'
  true)sh";

struct GuestFile {
  std::string facts;  // Its kind, mode, owner and size, or where it leads.
  std::string hash;
  // Only of a regular file.
  std::string inode;
  std::string change_time;
  bool is_steady = false;  // After kHashing, it had the same inode and time.
};

using Listing = std::map<std::string, GuestFile>;  // By path.

void AddRecords(const std::string& output, Listing& listing) {
  const std::string whole_records = output.substr(0, output.rfind('\0') + 1);
  for (const absl::string_view record : absl::StrSplit(whole_records, '\0')) {
    const size_t gap = record.find("  /");
    if (gap == absl::string_view::npos) continue;
    if (absl::EndsWith(record, "//")) continue;
    const std::string path(record.substr(gap + 2));
    const std::string told(record.substr(0, gap));
    if (told.starts_with('S')) {
      if (const auto found = listing.find(path); found != listing.end()) {
        GuestFile& file = found->second;
        file.is_steady = told == fmt::format("S{} {}", file.inode, file.change_time);
      }
      continue;
    }
    GuestFile& file = listing[path];
    const std::vector<std::string> words = absl::StrSplit(told, absl::MaxSplits(' ', 2));
    if (told.starts_with('F') && words.size() == 3) {
      file = {.facts = words[0], .inode = words[1], .change_time = words[2]};
    } else {
      (told.starts_with('L') || told.starts_with('O') ? file.facts : file.hash) = told;
    }
  }
}

// What a guest's clock shows at this instant, unless it has been set.
int64_t UnixSeconds(uint64_t instant_ns) {
  return static_cast<int64_t>(protocol::Identity().epoch_seconds + instant_ns / 1'000'000'000);
}

// The files that seem alike and have not been hashed, as input for kHashing. Their times prove
// nothing: a rename of a folder or a store through a mapping changes none, and root can set the
// clock to any. The latest come first, and those that there is no room for are added to
// `unchecked`.
std::string PathsInDoubt(const Listing& first, const Listing& second,
                         std::vector<std::string>& unchecked) {
  std::vector<std::pair<int64_t, const Listing::value_type*>> doubtful;  // After a time of change.
  for (const auto& entry : first) {
    const auto& [path, file] = entry;
    const auto found = second.find(path);
    if (file.inode.empty() || found == second.end()) continue;
    const GuestFile& other = found->second;
    if (file.facts != other.facts || !file.hash.empty() || !other.hash.empty()) continue;
    const bool was_touched = file.inode != other.inode || file.change_time != other.change_time;
    doubtful.emplace_back(
        was_touched ? INT64_MAX : std::strtoll(file.change_time.c_str(), nullptr, 10), &entry);
  }
  std::ranges::stable_sort(doubtful, std::greater(), [](const auto& each) { return each.first; });
  uint64_t room_bytes = kMaxBytesInDoubt;
  std::string paths;
  for (const auto& each : doubtful) {
    const auto& [path, file] = *each.second;
    const uint64_t bytes = std::strtoull(&file.facts[file.facts.rfind(',') + 1], nullptr, 10);
    if (bytes > room_bytes) {
      unchecked.push_back(path);
    } else {
      room_bytes -= bytes;
      paths.append(path).push_back('\0');
    }
  }
  return paths;
}

// A hash from after a later write says nothing of the cut. Such files are added to `unchecked`, as
// are those that either side had no time for.
void DropLateHashes(const std::string& paths, std::array<Listing, 2>& listings,
                    std::vector<std::string>& unchecked) {
  for (const absl::string_view piece : absl::StrSplit(paths, '\0', absl::SkipEmpty())) {
    const std::string path(piece);
    GuestFile& first = listings[0][path];
    GuestFile& second = listings[1][path];
    const bool has_both = !first.hash.empty() && !second.hash.empty();
    if (has_both && (first.hash == second.hash || (first.is_steady && second.is_steady))) continue;
    first.hash = second.hash = "";
    unchecked.push_back(path);
  }
}

void Compare(const std::string& machine, const Listing& first, const Listing& second,
             v1::DiffReply& reply) {
  std::map<std::string_view, const char*> changes;
  for (const auto& [path, file] : first) {
    const auto other = second.find(path);
    if (other == second.end()) {
      changes[path] = "removed";
    } else if (other->second.facts != file.facts || other->second.hash != file.hash) {
      changes[path] = "changed";
    }
  }
  for (const auto& [path, file] : second) {
    if (!first.contains(path)) changes[path] = "added";
  }
  for (int count = 0; const auto& [path, change] : changes) {
    if (++count > kMaxGuestFiles) {
      return reply.add_caveats(fmt::format("{} files of {} differ, and only {} are named",
                                           changes.size(), machine, kMaxGuestFiles));
    }
    v1::DiffReply::GuestFile& file = *reply.add_guest_files();
    file.set_machine(machine);
    file.set_path(PrintableText(std::string(path)));
    file.set_change(change);
  }
}

Input Script(uint32_t machine, const char* script, const std::string& argument = "") {
  Input input;
  input.set_machine(machine);
  input.mutable_start()->set_timeout_ns(kTimeout.count());
  input.mutable_start()->set_output_bytes(kMaxListingBytes);
  for (const char* word : {"sh", "-c", script, "sh", argument.c_str()}) {
    input.mutable_start()->mutable_run()->add_arguments(word);
  }
  return input;
}

bool Succeeded(const CommandResult& result) {
  return result.ended.reason() == Output::Ended::EXITED && result.ended.exit_code() == 0;
}

// What is known of one machine in the two clusters.
struct MachineFiles {
  std::array<Listing, 2> listings;
  std::string failure;  // Why they could not be listed.
  std::string paths_in_doubt;
  std::vector<std::string> unchecked;
};

// Runs the scripts in both copies, and takes in what they print.
absl::Status Ask(const StateParts& host, std::span<const LoadedClusterPtr, 2> copies,
                 const std::vector<Input>& scripts, std::map<uint32_t, MachineFiles>& machines,
                 Call& call) {
  if (scripts.empty()) return absl::OkStatus();
  std::array<absl::StatusOr<std::vector<CommandResult>>, 2> told;
  InParallel(2,
             [&](size_t side) { told[side] = RunAll(host.recorder, copies[side], scripts, call); });
  for (const auto& each : told) RETURN_IF_ERROR(each.status());
  return Blocking([&] {
    for (const size_t side : {0, 1}) {
      for (size_t i = 0; i < scripts.size(); ++i) {
        const CommandResult& result = (*told[side])[i];
        MachineFiles& files = machines[scripts[i].machine()];
        if (!Succeeded(result) && files.failure.empty()) {
          const std::string& why = result.ended.message();
          files.failure = why.empty() ? "it lacks find or md5sum" : why;
        }
        AddRecords(result.output, files.listings[side]);
        if (files.failure.empty() && !files.listings[side].contains("/")) {
          files.failure = "it lacks GNU find, as in a rescue boot";
        }
      }
    }
    return absl::OkStatus();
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
  // The kernel stamps files by a coarse clock, which is a little behind.
  const int64_t since_s = UnixSeconds(reply.parted().instant_ns()) - 1;
  std::vector<Input> scripts;
  for (uint32_t machine = 0; const std::string& name : first.machines()) {
    const bool differs = std::ranges::any_of(reply.files(), [&](const v1::DiffReply::File& file) {
      return file.path() == name + "/memory" || file.path() == name + "/disk";
    });
    if (differs) scripts.push_back(Script(machine, kListing, std::to_string(since_s)));
    ++machine;
  }
  if (scripts.empty()) return absl::OkStatus();

  const auto slot = host.exports.Take(call);
  if (call.abandoned()) return absl::CancelledError("the client has gone");
  std::array<LoadedClusterPtr, 2> copies;
  for (const size_t side : {0, 1}) {
    ASSIGN_OR_RETURN(copies[side], StartUnrecorded(*pair[side].cut.cut));
  }
  std::map<uint32_t, MachineFiles> machines;
  RETURN_IF_ERROR(Ask(host, copies, scripts, machines, call));

  scripts.clear();
  for (auto& entry : machines) {
    MachineFiles& files = entry.second;
    if (!files.failure.empty()) continue;
    std::string paths = Blocking(
        [&] { return PathsInDoubt(files.listings[0], files.listings[1], files.unchecked); });
    if (paths.empty()) continue;
    files.paths_in_doubt = paths;
    scripts.emplace_back(Script(entry.first, kHashing))
        .mutable_start()
        ->set_input(std::move(paths));
  }
  RETURN_IF_ERROR(Ask(host, copies, scripts, machines, call));

  return Blocking([&] {
    for (auto& [index, files] : machines) {
      const std::string& machine = first.machines(static_cast<int>(index));
      // If only the hashing failed, the listings stand.
      if (files.failure.empty() || !files.paths_in_doubt.empty()) {
        DropLateHashes(files.paths_in_doubt, files.listings, files.unchecked);
        Compare(machine, files.listings[0], files.listings[1], reply);
        if (files.unchecked.empty()) continue;
        reply.add_caveats(
            fmt::format("{} files of {}, such as {}, were too large to hash or were written "
                        "meanwhile, and may differ too",
                        files.unchecked.size(), machine, PrintableText(files.unchecked[0])));
      } else {
        reply.add_caveats(
            fmt::format("the files of {} could not be listed: {}", machine, files.failure));
      }
    }
    return absl::OkStatus();
  });
}

}  // namespace coppice::api

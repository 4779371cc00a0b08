// Which of their guests' files two clusters differ in. Only a guest's own kernel knows: what was
// written lately is in its memory and not yet on its disk. So throwaway copies of both are asked.

#include <absl/strings/str_split.h>

#include <map>

#include "host/api/api.h"
#include "host/clusters/unrecorded.h"
#include "host/loop/errors.h"
#include "protocol/identity.h"

namespace coppice::api {
namespace {

constexpr int kMaxGuestFiles = 10'000;
constexpr GuestDuration kTimeout = std::chrono::minutes(2);

// Each record is "FACTS  PATH\0". Siblings may write different bytes at the very same instant, so
// files that were changed since $1 are hashed too. Files come and go meanwhile, which is no error.
constexpr char kListing[] = R"(
  exec 2>/dev/null; { command -v find && command -v md5sum; } >/dev/null || exit
  find / -xdev -type f -printf '%m,%U,%G,%s  %p\0' -o -type l -printf '%l  %p\0' \
    -o -printf '%y,%m,%U,%G  %p\0'
  find / -xdev -type f -newerct "@$1" -exec md5sum -z {} +
  true)";

using Listing = std::map<std::string_view, std::string>;  // The facts about each path.

Listing Parse(const std::string& output) {
  Listing listing;
  for (const absl::string_view record : absl::StrSplit(output, '\0')) {
    const std::string_view text(record.data(), record.size());
    const size_t gap = text.find("  /");
    if (gap != std::string_view::npos) listing[text.substr(gap + 2)] += text.substr(0, gap + 1);
  }
  return listing;
}

void Compare(const std::string& machine, const Listing& first, const Listing& second,
             v1::DiffReply& reply) {
  std::map<std::string_view, const char*> changes;
  for (const auto& [path, facts] : first) {
    const auto other = second.find(path);
    if (other == second.end()) changes[path] = "removed";
    if (other != second.end() && other->second != facts) changes[path] = "changed";
  }
  for (const auto& [path, facts] : second) {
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

Input ListingOf(uint32_t machine, uint64_t parted_ns) {
  // The kernel stamps files by a coarse clock, which is a little behind.
  const uint64_t since_s = protocol::Identity().epoch_seconds + parted_ns / 1'000'000'000 - 1;
  Input input;
  input.set_machine(machine);
  input.mutable_start()->set_timeout_ns(kTimeout.count());
  for (const char* word : {"sh", "-c", kListing, "sh"}) {
    input.mutable_start()->mutable_run()->add_arguments(word);
  }
  input.mutable_start()->mutable_run()->add_arguments(std::to_string(since_s));
  return input;
}

absl::StatusOr<std::vector<CommandResult>> RunInCopy(Host& host, const Waypoint& cut,
                                                     std::vector<Input> starts, Call& call) {
  ASSIGN_OR_RETURN(const ResidentPtr copy, StartUnrecorded(*cut.cut));
  return RunAll(host.recorder, copy, std::move(starts), call);
}

bool Succeeded(const CommandResult& result) {
  return result.ended.reason() == Output::Ended::EXITED && result.ended.exit_code() == 0;
}

}  // namespace

absl::Status CompareGuestFiles(Host& host, std::span<const Compared, 2> pair, v1::DiffReply& reply,
                               Call& call) {
  ASSIGN_OR_RETURN(const tree::Node first, host.journal.Get(pair[0].id));
  ASSIGN_OR_RETURN(const tree::Node second, host.journal.Get(pair[1].id));
  if (!std::ranges::equal(first.machines(), second.machines())) {
    reply.add_caveats("their files were not compared, since they have different machines");
    return absl::OkStatus();
  }
  std::vector<Input> starts;
  for (uint32_t machine = 0; const std::string& name : first.machines()) {
    const bool differs = std::ranges::any_of(reply.files(), [&](const v1::DiffReply::File& file) {
      return file.path() == name + "/memory" || file.path() == name + "/disk";
    });
    if (differs) starts.push_back(ListingOf(machine, reply.parted().instant_ns()));
    ++machine;
  }
  if (starts.empty()) return absl::OkStatus();

  const auto slot = host.exports.Take();
  std::array<absl::StatusOr<std::vector<CommandResult>>, 2> listed;
  InParallel(2, [&](size_t i) { listed[i] = RunInCopy(host, pair[i].cut, starts, call); });
  for (const auto& each : listed) RETURN_IF_ERROR(each.status());
  return Blocking([&] {
    for (size_t i = 0; i < starts.size(); ++i) {
      const std::string& machine = first.machines(static_cast<int>(starts[i].machine()));
      const CommandResult& left = (*listed[0])[i];
      const CommandResult& right = (*listed[1])[i];
      if (Succeeded(left) && Succeeded(right)) {
        Compare(machine, Parse(left.output), Parse(right.output), reply);
        continue;
      }
      const std::string& why = (Succeeded(left) ? right : left).ended.message();
      reply.add_caveats(fmt::format("the files of {} could not be listed: {}", machine,
                                    why.empty() ? "it lacks find or md5sum" : why));
    }
    return absl::OkStatus();
  });
}

}  // namespace coppice::api

#include "tree/rollback_detector.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <optional>

#include "base/fault_point.h"
#include "base/file.h"
#include "base/open_file.h"
#include "base/thread_role.h"
#include "base/watchdog.h"
#include "store/disk_calls.h"
#include "tree/crc32c.h"
#include "tree/fleet_id.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

// The file has its text twice, a sector each, and is written in place. So a power cut leaves each
// copy old or new, a full disk takes it, and damage to one copy costs nothing.
constexpr size_t kSectorBytes = 512;
constexpr size_t kMaxCopyBytes = 8 * kSectorBytes;

constexpr std::chrono::seconds kLongestNote{1};

// The value of a check that does not count. Not zero, which a host that has yet to check compares.
constexpr char kNoTerm[] = "none";

constexpr std::string_view kHasRestarted = "etcd's only member has restarted";

// Whether a client could miss a write of this key. An idle host writes only the others, so one that
// has met an old etcd unawares does not hold that against the right one.
bool Matters(std::string_view key) {
  return std::ranges::none_of(
      std::initializer_list<std::string_view>{
          keys::kAlive, keys::kHosts, keys::kStamps, keys::kChanged, keys::kGuard, keys::kClock,
          keys::kRollbacks, keys::kForgotten, keys::kLeaving, keys::kTurns},
      [&](std::string_view prefix) { return key.starts_with(prefix); });
}

const KeyValue* FindIn(const Etcd::Snapshot& snapshot, const std::string& key) {
  const auto found = std::ranges::find(snapshot.records, key, &KeyValue::key);
  return found != snapshot.records.end() ? &*found : nullptr;
}

void RequireSignature(const std::string& host, int64_t revision,
                      etcdserverpb::TxnRequest& request) {
  if (revision == 0) return;
  etcdserverpb::Compare& compare = *request.add_compare();
  compare.set_result(etcdserverpb::Compare::GREATER);
  compare.set_target(etcdserverpb::Compare::MOD);
  compare.set_key(keys::Of(keys::kSignatures, host));
  compare.set_mod_revision(revision - 1);
}

absl::StatusOr<Etcd::Snapshot> ReadChecks(Etcd& etcd) {
  KeyRange hosts = KeyRange::Under(keys::kHosts);
  hosts.keys_only = true;
  const KeyRange ranges[] = {KeyRange::Under(keys::kChecked), hosts, {keys::kCheckedIndex}};
  return etcd.Read(ranges);
}

// The hosts that have yet to check in the snapshot's term, but for any that has been removed.
std::vector<std::string> HostsYetToCheck(const Etcd::Snapshot& now) {
  std::vector<std::string> hosts;
  for (const KeyValue& check : now.records) {
    if (!check.key().starts_with(keys::kChecked) || check.value() == std::to_string(now.term))
      continue;
    const std::string name = check.key().substr(keys::kChecked.size());
    if (FindIn(now, keys::Of(keys::kHosts, name)) != nullptr) hosts.push_back(name);
  }
  return hosts;
}

// A host whose check may pass for one of this term or a later one, but is from before `etcdctl
// snapshot restore`. That begins the terms and the log again, and keeps the revisions, each of
// which otherwise takes an entry of the log. `committed_index` must have been read after the
// snapshot.
std::optional<std::string> FindCheckBeforeRestore(Etcd::Snapshot now, int64_t committed_index) {
  const KeyValue* then = FindIn(now, keys::kCheckedIndex);
  if (then == nullptr ||
      committed_index - std::atoll(then->value().c_str()) >= now.revision - then->mod_revision()) {
    return std::nullopt;
  }
  now.term = 0;
  for (const std::string& name : HostsYetToCheck(now)) {
    if (FindIn(now, keys::Of(keys::kChecked, name))->value() != kNoTerm) return name;
  }
  return std::nullopt;
}

absl::Status CannotJoinOneMember(const std::string& host) {
  return absl::FailedPreconditionError(fmt::format(
      "{} cannot join while etcd has one member, since an old disk could then lose its writes "
      "unseen. Give etcd three: run `coppice up`, or see \"Adding members\" in deployment.md.",
      host));
}

}  // namespace

// The last line is a checksum.
std::string RollbackDetector::Memory::ToText() const {
  const std::string text =
      fmt::format("{}\n{}\n{}\n{}\n{}\n", revision, own.revision, seen.revision,
                  absl::CEscape(own.host), absl::CEscape(seen.host));
  return text + fmt::format("{:08x}\n", Crc32c(0, text));
}

// Earlier builds wrote one copy.
std::optional<RollbackDetector::Memory> RollbackDetector::Memory::FromText(
    const std::string& text) {
  for (size_t at = 0; at < std::min(text.size(), kMaxCopyBytes); ++at) {
    if (!absl::ascii_isdigit(text[at])) continue;
    const std::string copy = text.substr(at, kMaxCopyBytes);
    std::vector<std::string> lines = absl::StrSplit(copy, '\n');
    lines.resize(5);
    Memory memory{.revision = std::atoll(lines[0].c_str()),
                  .own = {.revision = std::atoll(lines[1].c_str())},
                  .seen = {.revision = std::atoll(lines[2].c_str())}};
    absl::CUnescape(lines[3], &memory.own.host);
    absl::CUnescape(lines[4], &memory.seen.host);
    if (copy.starts_with(memory.ToText())) return memory;
  }
  return std::nullopt;
}

absl::StatusOr<std::unique_ptr<RollbackDetector>> RollbackDetector::Open(
    const std::filesystem::path& path, std::string host, bool has_one_member) {
  const absl::StatusOr<std::string> text = path.empty() ? absl::NotFoundError("") : ReadFile(path);
  if (!absl::IsNotFound(text.status())) RETURN_IF_ERROR(text.status());
  std::optional<Memory> memory = text.ok() ? Memory::FromText(*text) : Memory{};
  // The earliest releases wrote a bare number, which is also what is left of a file that is cut
  // short. They emptied the file first, so a kill could leave it so. They gave a folder no fleet's
  // id.
  if (Memory bare; !memory && !MayHaveFleetId(path.parent_path()) &&
                   (text->empty() || absl::SimpleAtoi(*text, &bare.revision))) {
    RETURN_IF_ERROR(WriteFileAtomically(path, bare.ToText()));  // Before the folder gets one.
    memory = bare;
  }
  if (!memory) {
    return absl::DataLossError(path.string() +
                               " is damaged, so nothing shows whether etcd has lost writes");
  }
  return std::unique_ptr<RollbackDetector>(
      new RollbackDetector(path, std::move(host), has_one_member, *std::move(memory)));
}

RollbackDetector::Memory RollbackDetector::memory() const {
  Lock lock(mutex_);
  return memory_;
}

bool RollbackDetector::Sign(Writes& writes, bool changes_mirror) const {
  const auto matters = [](const auto& put) { return Matters(put.first); };
  if (writes.deletes.empty() && std::ranges::none_of(writes.puts, matters)) return false;
  writes.puts[keys::Of(keys::kSignatures, host_)];
  if (changes_mirror) writes.puts[keys::kSigner] = host_;
  return true;
}

// This host's own writes need no such comparison, since its fence goes back with them.
void RollbackDetector::Require(etcdserverpb::TxnRequest& request) const {
  const Mark seen = memory().seen;
  RequireSignature(seen.host, seen.revision, request);
  if (!has_one_member_) return;
  // An old disk may come to the very term that was checked, but then it lacks the check.
  etcdserverpb::Compare& compare = *request.add_compare();
  compare.set_target(etcdserverpb::Compare::VALUE);
  compare.set_key(keys::Of(keys::kChecked, host_));
  compare.set_value(std::to_string(checked_term_));
}

RollbackDetector::~RollbackDetector() {
  Lock lock(mutex_);
  is_closing_ = true;
  notes_changed_.notify_all();
}

// Beside several members, a host whose disk fails or hangs goes on with what it has in memory.
absl::Status RollbackDetector::NoteWrite(int64_t revision) {
  latest_write_ = revision;
  {
    Lock lock(mutex_);
    memory_.own = {host_, revision};
    memory_.revision = std::max(memory_.revision, revision);
  }
  if (has_one_member_) return Write(/*sync=*/true);

  Lock lock(mutex_);
  if (!noting_.joinable()) noting_ = std::jthread([this] { WriteNotes(); });
  const bool is_hung = notes_written_ < notes_asked_;
  const uint64_t note = ++notes_asked_;
  notes_changed_.notify_all();
  const auto deadline = std::chrono::steady_clock::now() + kLongestNote;
  while (!is_hung && notes_written_ < note && lock.WaitUntil(notes_changed_, deadline)) continue;
  return absl::OkStatus();
}

void RollbackDetector::WriteNotes() {
  pthread_setname_np(pthread_self(), "witness");
  TakeRole(ThreadRole::kPrompt);
  for (uint64_t note = 0;; Write(/*sync=*/false).IgnoreError()) {
    Lock lock(mutex_);
    notes_written_ = note;
    notes_changed_.notify_all();
    while (notes_asked_ == note && !is_closing_) lock.Wait(notes_changed_);
    if (is_closing_) return;
    note = notes_asked_;
  }
}

void RollbackDetector::NoteRecord(const KeyValue& record) {
  if (!Matters(record.key())) return;
  Lock lock(mutex_);
  memory_.revision = std::max(memory_.revision, record.mod_revision());
  if (record.key() == keys::kSigner) memory_.seen = {record.value(), record.mod_revision()};
}

void RollbackDetector::Save() { Write(/*sync=*/true).IgnoreError(); }

absl::Status RollbackDetector::Write(bool sync) {
  if (path_.empty()) return absl::OkStatus();
  // A stall here, or behind another thread's, is the disk's. A restart would not end it.
  const OutsideWait wait;
  const DiskCall call;
  std::string text;
  int file = -1;
  absl::Status status;
  {
    Lock lock(file_mutex_);
    text = memory().ToText();
    text.append(-text.size() % kSectorBytes, '\n');
    text += text;
    // Without a write to remember there is no file, which a user may just have removed.
    if (text == synced_ || text.starts_with("0\n")) return absl::OkStatus();
    if (text != written_) status = WriteText(text);
    file = file_.get();
  }
  if (status.ok() && sync && fdatasync(file) != 0) status = FileError(errno, "sync", path_);

  Lock lock(file_mutex_);
  if (status.ok() && sync) synced_ = text;
  if (!status.ok()) written_.clear();
  if (!std::exchange(is_failing_, !status.ok()) && !status.ok()) {
    spdlog::warn("Cannot note how far etcd has come: {}", std::string(status.message()));
  }
  return status;
}

absl::Status RollbackDetector::WriteText(const std::string& text) {
  if (!file_.valid()) {
    // Or a power cut could leave a file of zeros, which counts as damaged.
    if (std::error_code unknown; !std::filesystem::exists(path_, unknown)) {
      RETURN_IF_ERROR(WriteFileAtomically(path_, text));
    }
    FileDescriptor file(open(path_.c_str(), O_WRONLY | O_CLOEXEC));
    if (!file.valid()) return FileError(errno, "write", path_);
    file_ = std::move(file);
  }
  const ssize_t size = pwrite(file_.get(), text.data(), text.size(), 0);
  if (size != std::ssize(text)) return FileError(size < 0 ? errno : ENOSPC, "write", path_);
  written_ = text;
  return absl::OkStatus();
}

absl::Status RollbackDetector::Check(Etcd& etcd) {
  const Memory known = memory();
  const uint64_t connection = etcd.connection();
  const std::string fence_key = keys::Of(keys::kFences, host_);
  const std::string notice_key = keys::Of(keys::kRollbacks, host_);
  const KeyRange ranges[] = {{keys::Of(keys::kSignatures, known.own.host)},
                             {keys::Of(keys::kSignatures, known.seen.host)},
                             {fence_key},
                             KeyRange::Under(keys::kRollbacks)};
  ASSIGN_OR_RETURN(const Etcd::Snapshot now, etcd.Read(ranges));
  const auto lacks = [&](const Mark& mark) {
    const KeyValue* signature = FindIn(now, keys::Of(keys::kSignatures, mark.host));
    return (signature != nullptr ? signature->mod_revision() : 0) < mark.revision;
  };

  // An etcd that has never known this host may be another fleet's. One that has given its clusters
  // away has gone on without it for long enough that to stop it would save nothing.
  const KeyValue* fence = FindIn(now, fence_key);
  const bool gives_notice =
      lacks(known.own) && fence != nullptr && fence->value() != keys::kDeposed;
  if (gives_notice != (FindIn(now, notice_key) != nullptr)) {
    Writes writes;
    writes.puts[keys::kChanged];
    if (gives_notice) {
      writes.puts[notice_key];
      writes.expected[fence_key] = fence->mod_revision();  // The right disk may be back by then.
    } else {
      writes.deletes.push_back({notice_key});
    }
    const absl::Status sent = etcd.Transact(writes.ToRequest()).status();
    if (!gives_notice) RETURN_IF_ERROR(sent);
  }

  if (now.revision < known.revision || lacks(known.own) || lacks(known.seen)) {
    has_found_loss_ = true;
    return absl::DataLossError(
        fmt::format("etcd lacks what this host saw it confirm up to revision {}: it has lost "
                    "writes that it acknowledged, or is another fleet's",
                    known.revision));
  }
  for (const KeyValue& record : now.records) {
    if (!record.key().starts_with(keys::kRollbacks) || record.key() == notice_key) continue;
    has_found_loss_ = true;
    return absl::FailedPreconditionError(fmt::format(
        "host {0} has found that etcd has lost writes that it acknowledged. Give etcd its latest "
        "disks, or do as the log of {0} says. If {0} is gone for good, and only to give up those "
        "writes, delete the key {1} from etcd",
        record.key().substr(keys::kRollbacks.size()), record.key()));
  }
  has_found_loss_ = false;
  if (has_one_member_) RETURN_IF_ERROR(CheckWithOtherHosts(etcd, known, now.term));
  checked_connection_ = connection;
  return absl::OkStatus();
}

absl::Status RollbackDetector::CheckWithOtherHosts(Etcd& etcd, const Memory& known, uint64_t term) {
  ASSIGN_OR_RETURN(const Etcd::Snapshot now, ReadChecks(etcd));
  absl::Status restarted = absl::UnavailableError("etcd has just restarted");
  if (now.term != term) return restarted;

  ASSIGN_OR_RETURN(const auto member, etcd.Status());
  if (const auto stale = FindCheckBeforeRestore(now, member.committed_index())) {
    checked_term_ = 0;
    const Writes voiding{
        .expected = {{keys::kCheckedIndex, FindIn(now, keys::kCheckedIndex)->mod_revision()}},
        .puts = {{keys::Of(keys::kChecked, *stale), kNoTerm}}};
    RETURN_IF_ERROR(etcd.Transact(voiding.ToRequest()).status());
    return CheckWithOtherHosts(etcd, known, term);
  }

  std::vector<std::string> awaited = HostsYetToCheck(now);
  std::erase(awaited, host_);
  if (!awaited.empty()) {
    // This host may have been given one address for several members, or etcd may have grown.
    ASSIGN_OR_RETURN(const auto voters, etcd.ListVoters());
    if (voters.size() > 1) awaited.clear();
  }

  Writes writes;
  const std::string own_key = keys::Of(keys::kChecked, host_);
  const KeyValue* own = FindIn(now, own_key);
  if (own != nullptr ? own->value() != std::to_string(term) : awaited.empty()) {
    writes.puts[own_key] = std::to_string(term);
  }
  // On a disk from before its first check, nobody would wait for this host. So others must miss
  // that.
  if (own == nullptr && awaited.empty() && FindIn(now, keys::kCheckedIndex) != nullptr) {
    Sign(writes, /*changes_mirror=*/true);
    writes.puts[keys::kChanged];
  }
  if (!writes.puts.empty()) {
    checked_term_ = 0;
    writes.puts[keys::kCheckedIndex] = std::to_string(member.committed_index());
    etcdserverpb::TxnRequest request = writes.ToRequest();
    RequireSignature(known.own.host, known.own.revision, request);
    RequireSignature(known.seen.host, known.seen.revision, request);
    ASSIGN_OR_RETURN(const auto reply, etcd.Transact(request));
    if (!reply.succeeded()) return restarted;
  }

  checked_term_ = awaited.empty() ? term : 0;
  if (awaited.empty()) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("{0}, and if its disk is an old one, only {1} may be able to tell. Start {1}. If "
                  "you cannot, and you know that the disk was not restored, give --trust-disk, "
                  "once, to `coppice etcd` or `coppice up`",
                  kHasRestarted, fmt::join(awaited, " and ")));
}

absl::StatusOr<Etcd::Snapshot> RollbackDetector::ReadChecked(Etcd& etcd, const std::string& key) {
  if (!has_one_member_) return etcd.Read(KeyRange{key});
  const KeyRange ranges[] = {{key}, {keys::Of(keys::kChecked, host_)}};
  ASSIGN_OR_RETURN(Etcd::Snapshot now, etcd.Read(ranges));
  const KeyValue* own = FindIn(now, ranges[1].begin);
  if (own == nullptr || own->value() != std::to_string(now.term) || !Trusts(etcd, now.term)) {
    if (const absl::Status verdict = Check(etcd); !verdict.ok()) {
      return absl::UnavailableError(verdict.message());
    }
  }
  std::erase_if(now.records, [&](const KeyValue& record) { return record.key() != key; });
  return now;
}

absl::Status CheckHostMayJoin(Etcd& etcd, const std::string& host) {
  ASSIGN_OR_RETURN(const auto voters, etcd.ListVoters());
  if (voters.size() > 1) return absl::OkStatus();
  const KeyRange ranges[] = {{keys::kOnlyHost}, KeyRange::Under(keys::kHosts)};
  ASSIGN_OR_RETURN(const Etcd::Snapshot now, etcd.Read(ranges));
  if (FindIn(now, keys::Of(keys::kHosts, host)) != nullptr ||
      BugPlanted("etcd.hosts_join_one_member")) {
    return absl::OkStatus();
  }
  const KeyValue* place = FindIn(now, keys::kOnlyHost);
  if (now.records.size() > (place != nullptr ? 1 : 0)) return CannotJoinOneMember(host);
  Writes claim{.expected = {{keys::kOnlyHost, 0}}, .puts = {{keys::kOnlyHost, host}}};
  if (place != nullptr) {
    claim.expected = {{keys::kOnlyHost, place->mod_revision()},
                      {keys::Of(keys::kHosts, place->value()), 0}};
  }
  ASSIGN_OR_RETURN(const auto reply, etcd.Transact(claim.ToRequest()));
  return reply.succeeded() ? absl::OkStatus() : absl::UnavailableError("another host is joining");
}

absl::Status RequireOnlyPlace(Etcd& etcd, const std::string& host, Writes& writes) {
  ASSIGN_OR_RETURN(const Etcd::Snapshot place, etcd.Read(KeyRange{keys::kOnlyHost}));
  if (place.records.empty() || BugPlanted("etcd.hosts_join_one_member")) return absl::OkStatus();
  writes.expected[keys::kOnlyHost] = place.records[0].mod_revision();
  if (place.records[0].value() == host) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto voters, etcd.ListVoters());
  return voters.size() > 1 ? absl::OkStatus() : CannotJoinOneMember(host);
}

bool WaitsForOtherHosts(const absl::Status& status) {
  return std::string(status.message()).starts_with(kHasRestarted);
}

absl::StatusOr<std::vector<std::string>> ListAwaitedHosts(Etcd& etcd) {
  ASSIGN_OR_RETURN(const auto voters, etcd.ListVoters());
  if (voters.size() > 1) return std::vector<std::string>();
  ASSIGN_OR_RETURN(const Etcd::Snapshot now, ReadChecks(etcd));
  return HostsYetToCheck(now);
}

// It checks in their names.
absl::Status ExcuseAbsentHosts(Etcd& etcd) {
  ASSIGN_OR_RETURN(const Etcd::Snapshot now, ReadChecks(etcd));
  ASSIGN_OR_RETURN(const auto member, etcd.Status());
  Writes writes{.puts = {{keys::kCheckedIndex, std::to_string(member.committed_index())}}};
  for (const std::string& host : HostsYetToCheck(now)) {
    writes.puts[keys::Of(keys::kChecked, host)] = std::to_string(now.term);
  }
  return etcd.Transact(writes.ToRequest()).status();
}

}  // namespace coppice::tree

#include "etcd_supervisor/local_etcd.h"

#include <absl/random/random.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>

#include <algorithm>
#include <csignal>

#include "base/fault_point.h"
#include "base/file.h"
#include "base/open_file.h"
#include "base/units.h"
#include "etcd_supervisor/copy_audit.h"
#include "etcd_supervisor/etcd_database.h"
#include "etcd_supervisor/etcd_program.h"
#include "tree/etcd.h"
#include "tree/etcd_quota.h"
#include "tree/etcd_version.h"
#include "tree/keys.h"
#include "tree/space.h"

namespace coppice::tree {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr char kFounderMark[] = "founder";  // It holds the founding token.
constexpr char kReservedTerm[] = "reserved-term";
constexpr char kData[] = "member";                    // All that etcd keeps is in this folder.
constexpr std::string_view kSetAside = "set-aside-";  // What `kData` becomes, with a number.
constexpr char kReason[] = "README";                  // In such a folder.
constexpr char kRetired[] = "retired";    // What `kData` was, until its replacement is audited.
constexpr char kIncoming[] = "incoming";  // What will be `kData`, once it has caught up.

std::string PeerAddressOf(const std::string& address) { return PortsAbove(address, 1); }
std::string PeerUrlOf(const std::string& address) { return "https://" + PeerAddressOf(address); }

// etcd wants a name for each member. One made of its URL is known to all without asking.
std::string NameOf(const std::string& peer_url) { return peer_url.substr(peer_url.rfind('/') + 1); }

// The address of the member that wrote the log, if that is among `members`.
std::optional<std::string> FindWriter(const EtcdLog& log, std::span<const std::string> members) {
  if (log.rosters.empty()) return std::nullopt;
  const auto writer = log.rosters.back().find(log.identity.member);
  if (writer == log.rosters.back().end()) return std::nullopt;
  const auto found = std::ranges::find(members, writer->second, PeerUrlOf);
  return found != members.end() ? std::optional(*found) : std::nullopt;
}

// Whether it is only a first part of the log that it is to replace.
bool IsHalfCopied(const EtcdLog& log, const fs::path& dir) {
  if (log.terms.empty()) return false;
  const std::optional<EtcdLog> retired = ReadEtcdLog(dir / kRetired).value_or(std::nullopt);
  return retired && retired->identity.cluster == log.identity.cluster && log.end < retired->end &&
         retired->TermAt(std::max(retired->first_index(), log.end.index)) == log.end.term;
}

EtcdLogEnd EndOfRetiredLog(const fs::path& dir) {
  return ReadEtcdLog(dir / kRetired).value_or(std::nullopt).value_or(EtcdLog()).end;
}

// Logs with no entry in common show nothing, but their databases may.
absl::Status CheckIsOneFleet(const fs::path& data, FleetMark mark, const fs::path& copy) {
  if (mark.is_on_every_disk) return absl::OkStatus();
  const absl::StatusOr<EtcdDatabase> own = EtcdDatabase::Read(data / "snap/db");
  if (!own.ok()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const EtcdDatabase theirs, EtcdDatabase::Read(copy / "snap/db"));
  if (own->fleet_token() != 0 && own->fleet_token() == theirs.fleet_token())
    return absl::OkStatus();
  return own->MayHaveLedTo(theirs) ? absl::OkStatus() : absl::DataLossError(kTwoHistories);
}

// All at once, since what a crash left of a log would pass for a damaged one, or an older one.
absl::Status RemoveData(const fs::path& dir) {
  const fs::path discarded = dir / "discarded";
  std::error_code error;
  fs::remove_all(discarded, error);
  if (!error && fs::exists(dir / kData, error)) {
    fs::rename(dir / kData, discarded, error);
    if (!error) RETURN_IF_ERROR(SyncFolder(dir));
    if (!error) fs::remove_all(discarded, error);
  }
  return absl::ErrnoToStatus(error.value(), "Cannot empty " + dir.string());
}

// The greatest is chosen, so a new one is greater than any on an old image, if clocks allow.
uint64_t DrawFoundingToken() {
  return static_cast<uint64_t>(std::time(nullptr)) << 32 |
         absl::Uniform<uint32_t>(absl::BitGen(), 1, UINT32_MAX);
}

// Zero if the fleet has none yet.
absl::StatusOr<uint64_t> ReadFleetToken(Etcd& etcd) {
  ASSIGN_OR_RETURN(const Etcd::Snapshot found, etcd.Read(KeyRange{keys::kFleetToken}));
  return found.records.empty() ? 0 : std::strtoull(found.records[0].value().c_str(), nullptr, 10);
}

// The folder's mark may have been deleted or replaced too. A damaged database is left to the audit.
absl::Status RestoreFleetMark(const fs::path& database, const fs::path& dir) {
  const absl::StatusOr<EtcdDatabase> read = EtcdDatabase::Read(database);
  const uint64_t token = read.ok() ? read->fleet_token() : 0;
  ASSIGN_OR_RETURN(const FleetMark mark, ReadFleetMark(dir));
  return token == 0 || token == mark.token ? absl::OkStatus() : WriteFleetMark(dir, {token});
}

bool SkipsCatchingUp() {
  return BugPlanted("etcd.no_catching_up") || BugPlanted("etcd.any_majority");
}

absl::Status PutIfAbsent(Etcd& etcd, const std::string& key, std::string value) {
  const Writes writes{.expected = {{key, 0}}, .puts = {{key, std::move(value)}}};
  return etcd.Transact(writes.ToRequest()).status();
}

}  // namespace

LocalEtcd::LocalEtcd(Options options)
    : options_(std::move(options)), daemon_(options_.name, options_.pid_file, options_.log_file) {}

LocalEtcd LocalEtcd::InFolder(const fs::path& folder, const std::vector<std::string>& members,
                              size_t index, uint64_t quota_bytes) {
  const std::string name = fmt::format("etcd{}", index);
  return LocalEtcd({.name = name,
                    .address = members[index],
                    .listen = members[index],
                    .members = members,
                    .dir = folder / "etcd" / name,
                    .tls_dir = folder / "tls",
                    .pid_file = folder / "run" / (name + ".pid"),
                    .log_file = folder / "logs" / (name + ".log"),
                    .quota_bytes = quota_bytes});
}

absl::StatusOr<LocalEtcd> LocalEtcd::Prepare(const fs::path& folder, uint64_t quota_bytes) {
  RETURN_IF_ERROR(Credentials::Issue(folder / "tls"));
  ASSIGN_OR_RETURN(const std::string address, FreeLoopbackAddress());
  LocalEtcd member = InFolder(folder, {address}, 0, quota_bytes);
  RETURN_IF_ERROR(member.Found());
  return member;
}

absl::StatusOr<Credentials> LocalEtcd::credentials() const {
  return Credentials::Load(options_.tls_dir, Role::kEtcd);
}

absl::Status LocalEtcd::Found() const {
  std::error_code ignored;
  if (fs::exists(dir() / kData, ignored)) {
    return absl::FailedPreconditionError(
        fmt::format("{} has a member's data already. Use an empty folder.", dir().string()));
  }
  RETURN_IF_ERROR(WriteFoundingToken(DrawFoundingToken()));
  return SyncFolder(fs::absolute(dir()) / "..");
}

bool LocalEtcd::has_founder_mark() const {
  std::error_code ignored;
  return fs::exists(dir() / kFounderMark, ignored);
}

bool LocalEtcd::is_founder() const {
  return has_founder_mark() && ElectionState{ReadLog().value_or(std::nullopt)}.is_founder();
}

absl::StatusOr<uint64_t> LocalEtcd::ReadFoundingToken() const {
  const absl::StatusOr<std::string> text = ReadFile(dir() / kFounderMark);
  if (absl::IsNotFound(text.status())) return 0;
  RETURN_IF_ERROR(text.status());
  if (uint64_t token = 0; text->empty() || absl::SimpleAtoi(*text, &token)) return token;
  return absl::FailedPreconditionError((dir() / kFounderMark).string() + " is damaged");
}

absl::Status LocalEtcd::WriteFoundingToken(uint64_t token) const {
  return WriteFileAtomically(dir() / kFounderMark, fmt::format("{}\n", token));
}

absl::StatusOr<std::optional<EtcdLog>> LocalEtcd::ReadLog() const {
  const bool is_marked = has_founder_mark();
  ASSIGN_OR_RETURN(std::optional<EtcdLog> log, ReadEtcdLog(dir() / kData));
  // A first start that was cut short may leave a log with no term, or not all the first members.
  // etcd has then sent nothing, and could never hold an election.
  if (is_marked && (!log || (log->current_term == 0 && log->end.term <= 1))) return EtcdLog();
  if (!log || FindWriter(*log, Others()) || IsHalfCopied(*log, dir())) return std::nullopt;
  ASSIGN_OR_RETURN(log->fleet, ReadFleetMark(dir()));
  return log;
}

std::string LocalEtcd::DescribeStrayLog() const {
  const std::optional<EtcdLog> log = ReadEtcdLog(data()).value_or(std::nullopt);
  const std::optional<std::string> writer = log ? FindWriter(*log, Others()) : std::nullopt;
  if (!writer) return "";
  return fmt::format(
      "{} has the data of the member at {}, so it counts as empty. If the two were mixed up, stop "
      "them and give each its own.",
      dir().string(), *writer);
}

absl::StatusOr<ElectionState> LocalEtcd::ReadElectionState() const {
  ElectionState own{.set_aside = ListSetAside(), .is_restored = IsRestoredCopy(dir() / kData)};
  ASSIGN_OR_RETURN(own.log, ReadLog());
  if (own.has_no_entry()) own.retired_end = EndOfRetiredLog(dir());
  ASSIGN_OR_RETURN(own.reserved_term, ReadReservedTerm());
  ASSIGN_OR_RETURN(own.founding_token, ReadFoundingToken());
  return own;
}

std::vector<std::string> LocalEtcd::ListSetAside() const {
  std::vector<std::string> folders;
  std::error_code error;
  for (fs::directory_iterator each(dir(), error), end; !error && each != end;
       each.increment(error)) {
    if (each->path().filename().string().starts_with(kSetAside)) folders.push_back(each->path());
  }
  std::ranges::sort(folders);
  return folders;
}

absl::StatusOr<uint64_t> LocalEtcd::ReadReservedTerm() const {
  const absl::StatusOr<std::string> text = ReadFile(dir() / kReservedTerm);
  if (absl::IsNotFound(text.status())) return 0;
  RETURN_IF_ERROR(text.status());
  // A damaged file is one disk that has forgotten the term, and every other member has it too.
  uint64_t term = 0;
  return absl::SimpleAtoi(*text, &term) ? term : 0;
}

absl::Status LocalEtcd::ReserveTerm(uint64_t term) const {
  ASSIGN_OR_RETURN(const uint64_t reserved, ReadReservedTerm());
  return WriteFileAtomically(dir() / kReservedTerm, fmt::format("{}\n", std::max(reserved, term)));
}

absl::Status LocalEtcd::RaiseTerm(uint64_t term) const {
  return RaiseEtcdTerm(dir() / kData, term);
}

uint64_t LocalEtcd::DrawTermOfNextEra(const ElectionState& own,
                                      std::span<const ElectionState> heard) {
  return FirstTermOfNextEra(own, heard, absl::Uniform<uint64_t>(absl::BitGen()));
}

absl::Status LocalEtcd::FetchSnapshotIfNeeded(const ElectionState& own,
                                              const OtherMembers& others) const {
  if (!NeedsSnapshot(own, others.states) || SkipsCatchingUp()) return absl::OkStatus();
  RETURN_IF_ERROR(CopyAuditedSnapshot(dir() / kIncoming, own, others));
  return CheckIsOneFleet(data(), own.log.value_or(EtcdLog()).fleet, dir() / kIncoming);
}

absl::Status LocalEtcd::CatchUpWith(const ElectionState& own, const OtherMembers& others,
                                    Mutex& disk) const {
  if (!IsBehind(own, others.states) || SkipsCatchingUp()) return absl::OkStatus();
  if (!NeedsSnapshot(own, others.states)) {
    const bool keeps_copy = PlanCatchUp(own, others.states).value_or(CatchUp()).may_erase_a_write;
    return CopyMissingEntries(data(), others, disk,
                              [&] { return keeps_copy ? SetCopyAside() : absl::OkStatus(); });
  }
  RETURN_IF_ERROR(CopyMissingEntries(dir() / kIncoming, others, disk));
  Lock lock(disk);
  RETURN_IF_ERROR(GiveUpLog(others));
  std::error_code error;
  fs::rename(dir() / kIncoming, data(), error);
  return error ? FileError(error.value(), "rename", dir() / kIncoming) : SyncFolder(dir());
}

fs::path LocalEtcd::data() const { return dir() / kData; }

std::vector<std::string> LocalEtcd::Others() const {
  std::vector<std::string> others = options_.members;
  std::erase(others, address());
  return others;
}

CopyWatch LocalEtcd::WatchForCopies(const Credentials& tls) const {
  return {address(), Others(), data(), tls};
}

std::string LocalEtcd::peer_address() const { return PeerAddressOf(address()); }

EtcdProgress LocalEtcd::WatchProgress(const Credentials& tls) const {
  return {daemon_, PeerAddressOf(options_.listen), dir() / kData, tls};
}

absl::Status LocalEtcd::Resume(Daemon::Lifetime lifetime) {
  std::vector<std::string> peer_urls;
  std::ranges::transform(options_.members, std::back_inserter(peer_urls), PeerUrlOf);
  const bool is_new = is_founder();
  if (is_new) {
    RETURN_IF_ERROR(RemoveData(dir()));  // Of a first start that was cut short.
    ASSIGN_OR_RETURN(const uint64_t token, ReadFoundingToken());
    RETURN_IF_ERROR(WriteFleetMark(dir(), {token}));
  } else if (Others().empty()) {
    // Hosts tell a lone member's starts apart by their terms (rollback_detector.h), and one that
    // etcdctl has restored begins again at the first. No etcd has had an election for each second
    // since 1970.
    ASSIGN_OR_RETURN(const std::optional<EtcdLog> log, ReadLog());
    if (log && log->current_term <= 1) RETURN_IF_ERROR(RaiseTerm(time(nullptr)));
  }
  return Launch(peer_urls, is_new, lifetime);
}

absl::Status LocalEtcd::Rejoin(const Credentials& tls, Daemon::Lifetime lifetime,
                               const Peers& peers) {
  RETURN_IF_ERROR(CheckAddressIsFree(options_.listen));
  RETURN_IF_ERROR(CheckRoomForLog());
  Etcd others(Others(), tls);
  RETURN_IF_ERROR(AuditLeader(others, tls, peers));
  const std::optional<uint64_t> misled_in = FindClusterIfMisled(others);
  ASSIGN_OR_RETURN(const std::vector<std::string> peer_urls, BecomeLearner(others, peers));
  ASSIGN_OR_RETURN(const uint64_t fleet_token, ReadFleetToken(others));
  if (peers.found == Damage::Kind::kOutvoted) {
    RETURN_IF_ERROR(SetLogAside("its database differed from the others'"));
  }
  std::error_code unknown;
  if (fs::exists(dir() / kRetired, unknown) || unknown) {
    RETURN_IF_ERROR(ReconsiderRetiredLog(peers.call_roll()));
  }
  const bool has_data = fs::exists(dir() / kData, unknown) || unknown;
  RETURN_IF_ERROR(has_data ? GiveUpLog(peers.call_roll()) : RemoveFounderMark());
  RETURN_IF_ERROR(WriteFleetMark(dir(), {fleet_token}));
  if (misled_in) {
    RETURN_IF_ERROR(WriteBlankEtcdLog(data(), {.cluster = *misled_in, .member = unused_learner_}));
  }
  return Launch(peer_urls, /*is_new=*/false, lifetime);
}

std::optional<uint64_t> LocalEtcd::FindClusterIfMisled(Etcd& others) const {
  const ElectionState own{ReadLog().value_or(std::nullopt)};
  if (!own.log || !own.has_no_entry()) return std::nullopt;
  if (ReadFleetToken(others) != absl::StatusOr<uint64_t>(own.log->fleet.token)) return std::nullopt;
  const auto list = others.Members();
  if (!list.ok() || std::ranges::count(list->members(), own.log->identity.member,
                                       &etcdserverpb::Member::id) > 0) {
    return std::nullopt;
  }
  return own.log->identity.cluster;
}

// etcd allocates the first file of its log whole.
absl::Status LocalEtcd::CheckRoomForLog() const {
  constexpr uint64_t kLogFileBytes = 64'000'000;
  std::error_code ignored;  // Whatever fails here makes the probe fail too.
  fs::create_directories(dir(), ignored);
  fs::remove_all(dir() / kIncoming, ignored);
  const bool frees_a_log =
      fs::exists(dir() / kRetired, ignored) && fs::exists(data() / "wal", ignored);
  const fs::path path = dir() / "probe";
  const absl::StatusOr<OpenFile> probe = OpenFile::Open(path, O_WRONLY | O_CREAT);
  fs::remove(path, ignored);
  absl::Status status =
      probe.ok() ? probe->Allocate(frees_a_log ? 1 : kLogFileBytes) : probe.status();
  // Some file systems cannot allocate, and etcd then does without.
  if (probe.ok() && !absl::IsResourceExhausted(status)) status = probe->Sync();
  return WithContext(status, "This member does not rejoin until its folder can take a log");
}

// etcd remembers for good every member that it has removed, so none is replaced needlessly.
absl::StatusOr<std::vector<std::string>> LocalEtcd::BecomeLearner(Etcd& others,
                                                                  const Peers& peers) {
  using Member = etcdserverpb::Member;
  ASSIGN_OR_RETURN(auto list, others.Members());
  if (std::ranges::count(list.members(), unused_learner_, &Member::id) == 0) {
    RETURN_IF_ERROR(
        others.Readmit(PeerUrlOf(address()), options_.members.size(), peers.is_abandoned));
    ASSIGN_OR_RETURN(list, others.Members());
  }
  std::vector<std::string> urls;
  for (const Member& member : list.members()) {
    if (urls.emplace_back(member.peer_urls(0)) == PeerUrlOf(address()))
      unused_learner_ = member.id();
  }
  return urls;
}

absl::Status LocalEtcd::AuditLeader(Etcd& others, const Credentials& tls,
                                    const Peers& peers) const {
  using Kind = Damage::Kind;
  ASSIGN_OR_RETURN(const auto voters, others.ListVoters());
  ASSIGN_OR_RETURN(const auto status, others.Status());
  RETURN_IF_ERROR(CheckEtcdVersion(status.version(), "Another member of etcd"));
  if (!voters.contains(status.leader())) return absl::UnavailableError("etcd has no leader.");
  const std::string& leader = voters.at(status.leader());
  std::vector<std::string> followers;
  for (const auto& [id, voter] : voters) {
    if (voter != leader && voter != address()) followers.push_back(voter);
  }
  ASSIGN_OR_RETURN(const DatabaseOrigin source, ReadDatabaseOrigin(leader, tls));
  const std::vector<std::string> witnesses = FindWitnesses(source.origin, followers, tls).addresses;
  if (!witnesses.empty()) followers = witnesses;
  ASSIGN_OR_RETURN(Damage damage, AuditMember(leader, followers, {}, tls, peers.stop));
  if (damage.kind == Kind::kDisputed && peers.is_damaged(leader)) {
    damage.kind = Kind::kWrongChecksum;
  } else if (damage.kind == Kind::kDisputed && std::erase_if(followers, peers.is_damaged) > 0) {
    ASSIGN_OR_RETURN(damage, AuditMember(leader, followers, {}, tls, peers.stop));
  }
  const bool lacks_witness = witnesses.empty() && !followers.empty();
  if (damage.kind == Kind::kNone && !lacks_witness) return absl::OkStatus();

  const std::optional<EtcdLog> log = ReadLog().value_or(std::nullopt);
  const absl::StatusOr<EtcdDatabase> own = EtcdDatabase::Read(data() / "snap/db");
  const bool has_copy =
      log && own.ok() && own->origin() != 0 && own->origin() != log->identity.member;
  const bool can_testify = peers.found == Kind::kNone && log && !has_copy;
  if (damage.kind == Kind::kNone && can_testify && own.ok() && own->revision() > 0) {
    const OtherMembers roll = peers.call_roll();
    // Otherwise it is of another history, and is about to be set aside.
    if (!MayHoldLostWrite(*log, roll.states) && HaveSameEntries(data(), *log, roll)) {
      ASSIGN_OR_RETURN(damage, CompareWithEarlier(leader, *own, tls, peers.stop));
    }
    if (damage.kind != Kind::kNone && NeedsSnapshot({log}, roll.states)) {
      return absl::DataLossError(fmt::format(
          "The others have copies of one database, whose record {} differs from this member's. It "
          "is too far behind to settle which is damaged, so it waits. To go on from theirs, move "
          "{} elsewhere and keep it.",
          absl::CHexEscape(damage.key), data().string()));
    }
  }
  if (damage.kind == Kind::kNone) return absl::OkStatus();

  const std::string doubt =
      fmt::format("The leader, at {}, is not copied, since its record {} may be damaged.", leader,
                  absl::CHexEscape(damage.key));
  if (damage.is_proved()) {
    Etcd({leader}, tls).GiveUpLead().IgnoreError();
    return absl::UnavailableError(doubt + " It has been asked to let another member lead.");
  }
  if (can_testify && voters.contains(log->identity.member)) {
    return absl::AbortedError(doubt + " This member keeps its own database.");
  }
  if (damage.kind == Kind::kEverywhere) return absl::OkStatus();  // There is no better copy.
  return absl::DataLossError(doubt +
                             " Another member's differs, and a copy would outvote that. Give this "
                             "member its disk back, to tell which is right.");
}

absl::Status LocalEtcd::StandInIfNeeded(std::optional<EtcdLog>& log, const OtherMembers& others,
                                        Overrides overrides) const {
  const std::optional<Vacancy> vacancy = FindVacancy(PeerUrlOf(address()), {log}, others.states);
  if (!vacancy) return absl::OkStatus();
  if (!vacancy->loses_nothing && !overrides.accept_loss) {
    return absl::DataLossError(
        "So many of etcd's members have lost their data that the rest may lack a confirmed write. "
        "Put the data back. If it is gone for good, see `coppice etcd --accept-loss`.");
  }
  if (!overrides.stand_in && !overrides.accept_loss) {
    return absl::FailedPreconditionError(
        "etcd can have no quorum without the vote of a member that has lost its data. The others "
        "have every confirmed write. To let it vote before it has caught up, start it with "
        "--stand-in.");
  }
  RETURN_IF_ERROR(ReconsiderRetiredLog(others));
  RETURN_IF_ERROR(vacancy->loses_nothing ? GiveUpLog(others)
                                         : SetLogAside("etcd went on with --accept-loss"));
  FleetMark mark;
  for (const ElectionState& other : others.states) {
    if (other.log && other.log->fleet.token != 0) mark = other.log->fleet;
  }
  RETURN_IF_ERROR(WriteFleetMark(dir(), mark));
  RETURN_IF_ERROR(WriteBlankEtcdLog(dir() / kData, vacancy->identity));
  ASSIGN_OR_RETURN(log, ReadLog());
  return absl::OkStatus();
}

absl::Status LocalEtcd::MendFleetMark() const {
  ASSIGN_OR_RETURN(const FleetMark mark, ReadFleetMark(dir()));
  if (mark.token != 0 || Others().empty()) return absl::OkStatus();
  return RestoreFleetMark(data() / "snap/db", dir());
}

absl::StatusOr<bool> LocalEtcd::MarkDisk(Etcd& etcd) const {
  if (Others().empty()) return true;
  ASSIGN_OR_RETURN(const FleetMark before, ReadFleetMark(dir()));
  ASSIGN_OR_RETURN(uint64_t token, ReadFleetToken(etcd));
  if (token == 0) {
    const uint64_t offer = before.token != 0 ? before.token : DrawFoundingToken();
    RETURN_IF_ERROR(PutIfAbsent(etcd, keys::kFleetToken, std::to_string(offer)));
    ASSIGN_OR_RETURN(token, ReadFleetToken(etcd));
  }
  ASSIGN_OR_RETURN(const Etcd::Snapshot marked, etcd.Read(KeyRange::Under(keys::kMarkedMembers)));
  const auto is_marked = [&](const std::string& member) {
    return std::ranges::count(marked.records, keys::Of(keys::kMarkedMembers, member),
                              &KeyValue::key) > 0;
  };
  const FleetMark mark{
      token, before == FleetMark{token, true} || std::ranges::all_of(options_.members, is_marked)};
  if (mark != before || !is_marked(address())) RETURN_IF_ERROR(WriteFleetMark(dir(), mark));
  if (!is_marked(address())) {
    RETURN_IF_ERROR(PutIfAbsent(etcd, keys::Of(keys::kMarkedMembers, address()), ""));
  }
  return mark.is_on_every_disk;
}

absl::StatusOr<Damage> LocalEtcd::Audit(const Credentials& tls, const std::function<bool()>& stop,
                                        const IsDamaged& is_damaged) const {
  ASSIGN_OR_RETURN(Damage damage,
                   AuditPossibleCopy(address(), Others(), data(), tls, stop, is_damaged));
  if (damage.is_proved()) {
    Etcd({address()}, tls).GiveUpLead().IgnoreError();  // Those that rejoin copy the leader.
  }
  if (std::error_code next_time; damage.kind == Damage::Kind::kNone) {
    fs::remove_all(dir() / kRetired, next_time);
  }
  return damage;
}

absl::StatusOr<Damage> LocalEtcd::AuditAmong(std::span<const LocalEtcd> members,
                                             const Credentials& tls) const {
  const auto never = [](auto&&...) { return false; };
  return Audit(tls, never, [&](const std::string& address) {
    const LocalEtcd& other = *std::ranges::find(members, address, &LocalEtcd::address);
    return other.Audit(tls, never, never).value_or(Damage()).is_proved();
  });
}

std::string LocalEtcd::Describe(const Damage& damage) const {
  const std::string where = fmt::format("The database in {} is damaged, at the record {}",
                                        dir().string(), absl::CHexEscape(damage.key));
  switch (damage.kind) {
    case Damage::Kind::kNone: return "";
    case Damage::Kind::kDisputed:
      return where + ", or else another member's is. A third member must run to tell which.";
    case Damage::Kind::kDisputedCopy:
      return fmt::format(
          "The member in {} was sent a database that differs from another member's, at the record "
          "{}. It rejoins{}.",
          dir().string(), absl::CHexEscape(damage.key),
          damage.can_rejoin ? "" : " once the others can spare it");
    case Damage::Kind::kEverywhere:
      return where +
             ", and no member has that whole. Save a copy of etcd before you change it: restoring "
             "a backup loses every later write.";
    default:
      return where + (damage.can_rejoin ? ". Its member rejoins, to be sent a sound one."
                                        : ". Its member rejoins once the others can spare it.");
  }
}

absl::Status LocalEtcd::GiveUpLog(const OtherMembers& others) const {
  const absl::StatusOr<std::optional<EtcdLog>> log = ReadLog();
  if (!log.ok()) return SetLogAside("it could not be read whole");
  if (!*log && !DescribeStrayLog().empty()) return SetLogAside("it was another member's");
  if (!*log ||
      (!MayHoldLostWrite(**log, others.states) && HaveSameEntries(data(), **log, others))) {
    return RetireData();
  }
  return SetLogAside(fmt::format(
      "it ends at entry {} of term {} in cluster {:x}, which no other member was seen to have",
      (*log)->end.index, (*log)->end.term, (*log)->identity.cluster));
}

absl::Status LocalEtcd::SetLogAside(std::string_view reason) const {
  RETURN_IF_ERROR(RemoveFounderMark());
  std::error_code error;
  if (!fs::exists(dir() / kData, error) && !error) return absl::OkStatus();
  return SetAside(data(), reason);
}

absl::Status LocalEtcd::CheckDatabase() const {
  const std::optional<EtcdLog> log = ReadLog().value_or(std::nullopt);
  if (!log || log->terms.empty() || Others().empty()) return absl::OkStatus();
  const fs::path file = data() / "snap/db";
  const absl::StatusOr<EtcdDatabase> database = EtcdDatabase::Read(file);
  const bool is_lacking = database.ok()
                              ? database->applied_index() < log->snapshot_index
                              : absl::IsNotFound(database.status()) && log->snapshot_index > 0;
  if (!is_lacking && !absl::IsDataLoss(database.status())) return absl::OkStatus();
  return absl::DataLossError(fmt::format(
      "{} is damaged, missing or older than its log, and etcd ends as it starts. If it is past "
      "mending, move {} elsewhere and keep it: etcd then goes on from the other members, which "
      "lack "
      "no write unless one of those disks is old or empty",
      file.string(), data().string()));
}

absl::StatusOr<bool> LocalEtcd::SetDamagedLogAside(std::span<const ElectionState> others) const {
  if (others.size() != Others().size() && 2 * others.size() <= options_.members.size())
    return false;
  const std::optional<EtcdLog> log = ReadLog().value_or(std::nullopt);
  const std::optional<EtcdLogEnd> end = log ? log->end : FindEndOfDamagedLog(data());
  if (!end || !CanDoWithout(*end, others)) return false;
  RETURN_IF_ERROR(SetLogAside(log ? "its database was damaged" : "it could not be read whole"));
  return true;
}

absl::Status LocalEtcd::SetCopyAside() const {
  RETURN_IF_ERROR(CopyEtcdFolder(data(), dir() / kIncoming));
  return SetAside(dir() / kIncoming, "its last entries are not in the longest log");
}

absl::Status LocalEtcd::SetAside(const fs::path& from, std::string_view reason) const {
  std::error_code error;
  fs::path folder;
  for (int number = 1; folder.empty() || fs::exists(folder, error); ++number) {
    folder = dir() / fmt::format("{}{}", kSetAside, number);
  }
  fs::rename(from, folder, error);
  if (error) return FileError(error.value(), "rename", from);
  WriteFile(folder / kReason,
            fmt::format("This was the folder `{}` of the member of etcd at {}. It may hold writes "
                        "that the fleet lacks: {}.\n",
                        kData, address(), reason))
      .IgnoreError();
  return SyncFolder(dir());
}

// If some is retired already, no audit has passed what came after that, so the earlier is kept.
absl::Status LocalEtcd::RetireData() const {
  RETURN_IF_ERROR(RemoveFounderMark());
  std::error_code error;
  fs::rename(data(), dir() / kRetired, error);
  if (!error) return SyncFolder(dir());
  const bool is_needless = error == std::errc::directory_not_empty ||
                           error == std::errc::file_exists ||
                           error == std::errc::no_such_file_or_directory;
  return is_needless ? RemoveData(dir()) : FileError(error.value(), "rename", data());
}

absl::Status LocalEtcd::ReconsiderRetiredLog(const OtherMembers& others) const {
  absl::StatusOr<std::optional<EtcdLog>> log = ReadEtcdLog(dir() / kRetired);
  if (log.ok() && !*log) return absl::OkStatus();
  if (log.ok()) {
    ASSIGN_OR_RETURN((*log)->fleet, ReadFleetMark(dir()));
    if (!MayHoldLostWrite(**log, others.states)) return absl::OkStatus();
  }
  return SetAside(dir() / kRetired, "the others were no longer seen to have all of it");
}

absl::Status LocalEtcd::RecallLastLog(std::optional<EtcdLog>& log,
                                      const OtherMembers& others) const {
  std::error_code error;
  if (!ElectionState{log}.has_no_entry() ||
      !std::ranges::all_of(others.states, &ElectionState::has_no_entry) ||
      !fs::exists(dir() / kRetired, error)) {
    return absl::OkStatus();
  }
  const auto has_longer = [own = EndOfRetiredLog(dir())](const ElectionState& other) {
    return own < other.retired_end;
  };
  if (std::ranges::any_of(others.states, has_longer)) return absl::OkStatus();
  RETURN_IF_ERROR(log ? RemoveData(dir()) : SetLogAside("its member had no log of its own there"));
  fs::rename(dir() / kRetired, data(), error);
  if (error) return FileError(error.value(), "rename", dir() / kRetired);
  RETURN_IF_ERROR(SyncFolder(dir()));
  ASSIGN_OR_RETURN(log, ReadLog());
  return absl::OkStatus();
}

absl::Status LocalEtcd::RemoveFounderMark() const {
  std::error_code error;
  if (fs::remove(dir() / kFounderMark, error)) return SyncFolder(dir());
  return absl::ErrnoToStatus(error.value(), "Cannot change " + dir().string());
}

absl::Status LocalEtcd::AwaitVote(const Credentials& tls, const std::function<bool()>& stop) const {
  Etcd self({address()}, tls);
  Etcd all(options_.members, tls);
  std::optional<int64_t> goal;  // It covers every write that was confirmed before this call.
  const auto has_caught_up = [&] {
    if (!goal) {
      const absl::StatusOr<Etcd::Snapshot> now = all.Read(KeyRange{keys::kChanged});
      if (now.ok()) goal = now->revision;
    }
    const auto status = self.Status();
    if (!goal || !status.ok() || status->header().revision() < *goal) return false;
    NoteDataIsCurrent(dir() / kData).IgnoreError();
    return true;
  };
  bool votes = false;
  const auto is_over = [&] {
    votes = (Others().empty() || all.Promote(PeerUrlOf(address()), has_caught_up).ok()) &&
            self.HasQuorum();
    return votes || stop();
  };
  RETURN_IF_ERROR(daemon_.AwaitServing(is_over, std::chrono::years(100)));
  if (votes) {
    NoteDataIsCurrent(dir() / kData).IgnoreError();  // At worst it is taken for a copy.
    return RemoveFounderMark();
  }
  return daemon_.pid() ? absl::FailedPreconditionError(fmt::format(
                             "{} runs, but has not come to vote and serve. The end of {}:\n{}",
                             options_.name, options_.log_file.string(), daemon_.LogTail(5)))
                       : daemon_.AwaitServing([] { return false; }, 0s);
}

absl::Status LocalEtcd::Launch(const std::vector<std::string>& peer_urls, bool is_new,
                               Daemon::Lifetime lifetime) {
  for (const std::string& address : {options_.listen, PeerAddressOf(options_.listen)}) {
    RETURN_IF_ERROR(WithContext(CheckAddressIsFree(address), "Cannot start " + options_.name));
  }
  std::vector<std::string> members;
  members.reserve(peer_urls.size());
  for (const std::string& url : peer_urls) members.push_back(NameOf(url) + "=" + url);
  // A lone member has nobody to wait for, and otherwise idles for a second at each start.
  const int heartbeat_ms = Others().empty() ? 20 : 100;
  std::vector<std::string> command = {
      EtcdProgram(),
      "--name=" + NameOf(PeerUrlOf(address())),
      "--data-dir=" + dir().string(),
      "--listen-client-urls=https://" + options_.listen,
      "--advertise-client-urls=https://" + address(),
      "--listen-peer-urls=" + PeerUrlOf(options_.listen),
      "--initial-advertise-peer-urls=" + PeerUrlOf(address()),
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      fmt::format("--initial-cluster-state={}", is_new ? "new" : "existing"),
      "--enable-grpc-gateway=false",
      "--log-level=warn",
      fmt::format("--heartbeat-interval={}", heartbeat_ms),
      fmt::format("--election-timeout={}", 10 * heartbeat_ms),
      // So that a member that was paused or cut off does not unseat the leader when it returns.
      "--pre-vote",
      // It would refuse a learner while any other member is down. Ours never cost the quorum.
      "--strict-reconfig-check=false",
      // A peer is known by its certificate, whichever of its machine's addresses it calls from.
      "--peer-skip-client-san-verification",
      // These bound its memory, its disk and the time that it takes to restart.
      "--snapshot-count=5000",
      "--max-snapshots=2",
      "--max-wals=2",
      fmt::format("--quota-backend-bytes={}", options_.quota_bytes),
  };
  // etcd learns its size only when it commits to its database, ten times a second. What is written
  // meanwhile passes the quota, and must fit in the ballast, so one with a small ballast commits
  // after fewer puts of the largest size (1.5 MiB) than would fill that.
  if (const uint64_t ballast = EtcdSpace{options_.quota_bytes}.ballast_bytes(); ballast < 64_MiB) {
    command.push_back(
        fmt::format("--backend-batch-limit={}", std::max<uint64_t>(ballast / 3_MiB, 1)));
  }
  ASSIGN_OR_RETURN(const uint64_t token, ReadFoundingToken());
  if (is_new && token != 0) command.push_back(fmt::format("--initial-cluster-token={}", token));
  ASSIGN_OR_RETURN(const Credentials tls, credentials());
  for (const std::string_view side : {"--", "--peer-"}) {
    command.push_back(fmt::format("{}client-cert-auth", side));
    command.push_back(fmt::format("{}trusted-ca-file={}/ca.pem", side, tls.dir().string()));
    command.push_back(fmt::format("{}cert-file={}/cert.pem", side, tls.dir().string()));
    command.push_back(fmt::format("{}key-file={}/key.pem", side, tls.dir().string()));
  }
  unused_learner_ = 0;  // A leader would expect it to have whatever it now acknowledges.
  // etcd takes any ETCD_* for an option, and calls its peers through any proxy that it is told of.
  // So it gets only what finds its program and resolves names.
  return daemon_.Start(command, lifetime, Daemon::Priority::kPrompt,
                       {"PATH", "HOSTALIASES", "LOCALDOMAIN", "RES_OPTIONS"});
}

absl::Status LocalEtcd::Rediscover() const {
  return daemon_.Rediscover(
      {"--name=" + NameOf(PeerUrlOf(address())), "--data-dir=" + dir().string()});
}

absl::Status LocalEtcd::RescueFiles(EtcdFiles held) const {
  const bool runs = held.AreLost();
  if (!runs && !held.AreOrphaned()) return absl::OkStatus();
  const auto rescue = [&]() -> absl::Status {
    daemon_.Signal(SIGSTOP);
    RETURN_IF_ERROR(daemon_.AwaitServing([&] { return !runs || daemon_.is_paused(); }, 60s));
    const fs::path draft = dir() / "rescued";
    RETURN_IF_ERROR(held.CopyTo(draft));
    RETURN_IF_ERROR(SetLogAside("it took the place of the files that etcd was running on"));
    RETURN_IF_ERROR(RestoreFleetMark(draft / "snap/db", dir()));
    std::error_code error;
    fs::rename(draft, data(), error);
    if (error) return FileError(error.value(), "rename", draft);
    RETURN_IF_ERROR(NoteDataIsCurrent(data()));
    RETURN_IF_ERROR(SyncFolder(dir()));
    return SyncFolder(fs::absolute(dir()) / "..");
  };
  RETURN_IF_ERROR(WithContext(
      rescue(), fmt::format("{} was deleted or replaced, and the files that {} has open could not "
                            "be saved. It is left paused, since it may have the last copy",
                            dir().string(), options_.name)));
  daemon_.Kill();
  return absl::OkStatus();
}

void LocalEtcd::Stop() const {
  daemon_.Signal(SIGTERM);
  daemon_.Signal(SIGCONT);
  if (!daemon_.AwaitExit(2s)) daemon_.Kill();  // Without a quorum it would linger, to no purpose.
}

}  // namespace coppice::tree

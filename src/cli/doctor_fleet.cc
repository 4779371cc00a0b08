#include <absl/strings/ascii.h>

#include <future>
#include <map>
#include <set>

#include "base/size.h"
#include "base/units.h"
#include "cli/doctor.h"
#include "cli/host_reports.h"
#include "cli/local_fleet.h"
#include "etcd_supervisor/roll_call.h"
#include "tree/etcd.h"
#include "tree/etcd_quota.h"
#include "tree/etcd_version.h"
#include "tree/keys.h"
#include "tree/rollback_detector.h"
#include "tree/space.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kLowDiskBytes = 5_GiB;

// Asks them all at once, since each that is silent takes all of our patience.
template <typename Ask>
auto AskEach(const std::vector<std::string>& addresses, Ask ask) {
  std::vector<std::future<std::invoke_result_t<Ask, std::string>>> answers;
  answers.reserve(addresses.size());
  for (const std::string& address : addresses) {
    answers.push_back(std::async(std::launch::async, ask, address));
  }
  return answers;
}

void ExamineKeys(const fs::path& tls_dir, Findings& findings) {
  const auto lets_others = [](const fs::path& path, fs::perms what) {
    std::error_code missing;
    return (fs::status(path, missing).permissions() & what) != fs::perms::none && !missing;
  };
  for (const char* role : {"client", "host", "etcd"}) {
    const fs::path key = tls_dir / role / "key.pem";
    if (!lets_others(key, fs::perms::others_read)) continue;
    findings.Warning("credentials", key.string() + " is not private. It opens the whole fleet",
                     fmt::format("Run `chmod 600 {}`.", key.string()));
  }
  findings.OtherwiseOk("credentials", "The keys are private");
}

void ExamineSickness(const v1::Host& host, Findings& findings) {
  struct Sickness {
    std::string_view name;
    const char* sign;
    const char* remedy;
  };
  static constexpr Sickness kSicknesses[] = {
      {"restarts", "it has just crashed, within a minute of starting",
       "See its log, and the kernel's for a lack of memory."},
      {"pauses", "its process keeps being held up, for over a fifth of the time",
       "See whether its machine swaps, or is throttled by a CPU limit or by other programs."},
      {"stolen_cpu", "its hypervisor withholds over 30% of its CPU time",
       "Move it to a less crowded server, or to dedicated cores."},
      {"link", "its small calls to other hosts keep taking over 100 ms",
       "See whether its link is narrow, loses packets or keeps dropping."},
      {"disk", "its disk takes over 250 ms to flush a write",
       "See what else uses that disk, and test it."}};
  const auto* found = std::ranges::find(kSicknesses, host.sickness(), &Sickness::name);
  if (found == std::end(kSicknesses)) return;
  findings.Warning("hosts", fmt::format("{} is sick: {}", host.name(), found->sign),
                   fmt::format("{} Meanwhile groups avoid it, unless over a third of the hosts "
                               "are sick.",
                               found->remedy));
}

// By address.
std::map<std::string, grpc::Status> AskEndpoints(const Invocation& invocation,
                                                 const Credentials& tls) {
  const std::vector<std::string> addresses = ReadAddresses(invocation.Folder() / kEndpoints);
  auto answers = AskEach(addresses, [&](const std::string& address) {
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + invocation.patience);
    v1::HostsRequest request;
    request.set_this_host_only(true);
    v1::HostsReply reply;
    return v1::Coppice::NewStub(tls.Connect(address))->Hosts(&context, request, &reply);
  });
  std::map<std::string, grpc::Status> by_address;
  for (size_t i = 0; i < addresses.size(); ++i) by_address[addresses[i]] = answers[i].get();
  return by_address;
}

// `fleet` has no hosts if it could not be asked.
void ExamineEndpoints(const Invocation& invocation,
                      const std::map<std::string, grpc::Status>& answers,
                      const v1::HostsReply& fleet, Findings& findings) {
  size_t answering = 0;
  for (const auto& [address, answer] : answers) {
    const auto host = std::ranges::find(fleet.hosts(), address, &v1::Host::address);
    const std::string why = absl::AsciiStrToLower(answer.error_message());
    if (answer.ok()) {
      ++answering;
    } else if (host != fleet.hosts().end() && (host->drained() || host->ephemeral()) &&
               !host->serving()) {
      continue;  // It is meant to be stopped.
    } else if (host == fleet.hosts().end() && !fleet.hosts().empty()) {
      findings.Warning(
          "endpoints", "The fleet has no host at " + address,
          fmt::format("If it was removed, delete it from {}. If it has yet to join, "
                      "start it.",
                      IsOfAnotherFleet(invocation.Folder()) ? "each copy of the file `endpoints`"
                                                            : "fleet.json, and run `coppice up`"));
    } else if (why.find("refused") != std::string::npos) {
      findings.Problem("endpoints", "Nothing listens at " + address,
                       HowToStart(invocation.Folder(), "host") +
                           " A host listens once etcd answers, and `coppice doctor` on a server "
                           "says what etcd waits for.");
    } else if (why.find("handshake failed") != std::string::npos) {
      findings.Problem("endpoints", address + " has another fleet's credentials",
                       "Copy tls/client again from the folder that its hosts use.");
    } else {
      findings.Problem(
          "endpoints", address + " does not answer: " + answer.error_message(),
          "See that its machine is up, its host is not frozen, and no firewall is between.");
    }
  }
  findings.OtherwiseOk("endpoints", fmt::format("{} of {} answer", answering, answers.size()));
}

// etcd answers nothing without a quorum, but the `coppice etcd` that supervises it does.
void ExamineIdleMembers(const fs::path& folder, const Credentials& tls,
                        const std::vector<std::string>& idle, Findings& findings) {
  const tree::RollCall::Roll roll = tree::RollCall(tls).Ask(idle);
  for (const std::string& member : idle) {
    if (std::ranges::count(roll.heard, member) > 0) continue;
    if (std::ranges::count(roll.slow, member) > 0) {
      findings.Problem("etcd", fmt::format("The member at {} runs, but is slow to answer", member),
                       "It may be reading a long log. Leave its folder as it is. If this lasts, "
                       "see whether its disk works.");
      continue;
    }
    findings.Problem(
        "etcd", fmt::format("The member at {} does not answer", member),
        HowToStart(folder, "etcd") +
            " Most must be up at all times, and hosts free no checkpoint that this one knew of.");
  }
  std::map<std::string, std::vector<std::string>> by_reason;
  for (size_t i = 0; i < roll.heard.size(); ++i) {
    by_reason[roll.election_states[i].waits_for].push_back(roll.heard[i]);
  }
  for (const auto& [reason, members] : by_reason) {
    findings.Problem("etcd", fmt::format("etcd is waiting at {}", fmt::join(members, ", ")),
                     !reason.empty()
                         ? reason
                         : "It runs, and has no leader. Start the members that are down, and see "
                           "that all can reach each other on all three of their ports.");
  }
}

void ExamineMembersDisks(const fs::path& folder, const Credentials& tls,
                         const std::vector<std::string>& members, Findings& findings) {
  const auto report = [&](const std::string& member, const std::vector<std::string>& folders) {
    if (folders.empty()) return;
    findings.Warning("etcd",
                     fmt::format("The member at {} has set aside {}, which may hold writes that "
                                 "etcd lacks",
                                 member, fmt::join(folders, " and ")),
                     "The README there says why. Delete it once you know that nothing is missing.");
  };
  if (IsOfAnotherFleet(folder)) {
    const tree::RollCall::Roll roll = tree::RollCall(tls).Ask(members);
    for (size_t i = 0; i < roll.heard.size(); ++i) {
      report(roll.heard[i], roll.election_states[i].set_aside);
      if (roll.election_states[i].damage.empty()) continue;
      findings.Problem("etcd", fmt::format("The member at {} has found damage", roll.heard[i]),
                       roll.election_states[i].damage);
    }
    return;
  }
  if (const auto local = LocalFleet::Load(folder); local.ok() && local->LacksFileKeeper()) {
    findings.Warning("etcd", "etcd-keeper is not running, so nothing would put back deleted files",
                     "Run `coppice up`.");
  }
  for (size_t i = 0; i < members.size(); ++i) {
    const tree::LocalEtcd member = tree::LocalEtcd::InFolder(folder, members, i);
    report(members[i], member.ListSetAside());
    if (!member.files().AreLost()) continue;
    findings.Problem("etcd",
                     member.dir().string() + " was deleted or replaced while its member ran",
                     "Run `coppice up` now, which saves what that member holds. Do not kill it.");
  }
}

// A member that answers may still have no vote.
void ExamineVotes(const std::vector<std::string>& members, const Credentials& tls,
                  const fs::path& folder, Findings& findings) {
  const auto list = tree::Etcd(members, tls).Members();
  if (!list.ok()) return;
  size_t voters = 0;
  for (const etcdserverpb::Member& member : list->members()) {
    voters += member.is_learner() ? 0 : 1;
    if (!member.is_learner()) continue;
    findings.Problem("etcd", fmt::format("The member at {} has no vote yet", member.peer_urls(0)),
                     "It gets one once it has caught up. " + HowToStart(folder, "etcd"));
  }
  if (voters == 1) {
    findings.Warning("etcd", "It has one member, so damage to its disk can lose writes unseen",
                     IsOfAnotherFleet(folder) ? "See \"Adding members\" in deployment.md."
                                              : "Run `coppice up`, which adds two.");
  }
  // One address may stand for several members.
  if (members.size() == 1 || voters <= members.size()) return;
  findings.Warning(
      "etcd", fmt::format("It has {} voters, and only {} are listed", voters, members.size()),
      "List them all in etcd-endpoints, or remove any that is gone with `etcdctl member remove`.");
}

void ExamineAgreement(const std::vector<std::string>& members, const Credentials& tls,
                      const fs::path& folder, Findings& findings) {
  for (const std::string& member : tree::ListDivergedMembers(members, tls)) {
    findings.Problem(
        "etcd", fmt::format("The database of the member at {} differs from the others'", member),
        IsOfAnotherFleet(folder)
            ? "Hosts go by the majority. Its `coppice etcd` replaces it."
            : "Hosts go by the majority. Run `coppice up`, which replaces it.");
  }
}

// Hosts that start do not listen while they wait, so they cannot say why.
void ExamineChecks(const std::string& lone_member, const Credentials& tls, Findings& findings) {
  tree::Etcd etcd({lone_member}, tls);
  const absl::StatusOr<std::vector<std::string>> awaited = tree::ListAwaitedHosts(etcd);
  if (!awaited.ok() || awaited->empty()) return;
  findings.Problem(
      "etcd",
      fmt::format("Its only member has restarted, and no host serves until it is checked by {}",
                  fmt::join(*awaited, " and ")),
      "Start those hosts. If you cannot, and you know that etcd's disk was not restored, give "
      "--trust-disk, once, to `coppice etcd` or `coppice up`.");
}

// A host that starts and finds writes missing exits, and leaves only its notice in etcd.
void ExamineNotices(const std::vector<std::string>& members, const Credentials& tls,
                    Findings& findings) {
  const auto notices = tree::Etcd(members, tls).Read(tree::KeyRange::Under(tree::keys::kRollbacks));
  if (!notices.ok()) return;
  for (const tree::KeyValue& notice : notices->records) {
    findings.Problem("etcd",
                     fmt::format("It has lost writes that it acknowledged to {}",
                                 notice.key().substr(tree::keys::kRollbacks.size())),
                     kWhenEtcdHasLostWrites);
  }
}

void ExamineEtcd(const Invocation& invocation, Findings& findings) {
  const std::vector<std::string> members = ReadAddresses(invocation.Folder() / kEtcdEndpoints);
  const auto tls = Credentials::Load(invocation.Folder() / "tls", Role::kEtcd);
  if (members.empty() || !tls.ok()) return;  // A client is not given these.
  auto answers = AskEach(members, [&](const std::string& member) {
    const auto give_up = std::chrono::steady_clock::now() + invocation.patience;
    tree::Etcd etcd({member}, *tls);
    while (true) {
      auto status = etcd.Status();
      if (status.ok() || std::chrono::steady_clock::now() > give_up) return status;
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
  });
  tree::EtcdSpace space{.quota_bytes = 0};
  std::vector<std::string> idle;
  for (size_t i = 0; i < members.size(); ++i) {
    const auto answer = answers[i].get();
    if (answer.ok()) {
      if (tree::IsEarlierEtcd(answer->version())) {
        findings.Problem("etcd",
                         fmt::format("The member at {} has version {}, which is too old",
                                     members[i], answer->version()),
                         tree::kHowToUpgradeEtcd);
      }
      space.used_bytes = std::max(space.used_bytes, answer->used_bytes());
      space.alarm |= tree::HasSpaceAlarm(*answer);
      if (space.quota_bytes == 0)
        space.quota_bytes = tree::ReadEtcdQuota(members[i], *tls).value_or(0);
    } else {
      idle.push_back(members[i]);
    }
  }
  ExamineIdleMembers(invocation.Folder(), *tls, idle, findings);
  if (idle.empty()) ExamineVotes(members, *tls, invocation.Folder(), findings);
  if (idle.empty()) ExamineAgreement(members, *tls, invocation.Folder(), findings);
  if (idle.empty() && members.size() == 1) ExamineChecks(members[0], *tls, findings);
  if (2 * idle.size() < members.size()) ExamineNotices(members, *tls, findings);
  ExamineMembersDisks(invocation.Folder(), *tls, members, findings);
  std::string size =
      fmt::format("{}, holding {}", Count(members.size(), "member"), FormatSize(space.used_bytes));
  if (space.quota_bytes != 0) size += " of at most " + FormatSize(space.quota_bytes);
  const std::string raise =
      IsOfAnotherFleet(invocation.Folder())
          ? "restart its members in turn with a larger --quota."
          : "run `coppice down`, then `coppice up` with a larger --etcd-quota.";
  if (space.alarm) {
    findings.Problem("etcd", size + ". It refuses writes",
                     "Hosts make room by themselves. If it lasts, " + raise);
  } else if (space.quota_bytes != 0 && space.room_bytes() == 0) {
    findings.Problem("etcd", size + ". Forks and commands are refused",
                     "Prune clusters, or " + raise);
  } else if (space.quota_bytes != 0 && space.is_tight()) {
    findings.Warning("etcd", size, "Start any hosts that are down, prune clusters, or " + raise);
  }
  findings.OtherwiseOk("etcd", size);
}

void ExamineHost(const v1::Host& host, Findings& findings) {
  const auto count = [&](const char* counter) { return CounterOf(host, counter); };
  const std::string& name = host.name();
  if (host.drain_unfinished()) {
    const std::string finding =
        fmt::format("The drain of {} has not finished, so its disk may still be needed", name);
    const std::string advice =
        fmt::format("Keep that disk until `coppice drain {}` succeeds.", name);
    host.serving() ? findings.Warning("hosts", finding, advice)
                   : findings.Problem("hosts", finding, advice);
  }
  if (!host.serving()) {
    if (host.drained() || (host.ephemeral() && host.cluster_count() == 0)) return;
    return findings.Problem(
        "hosts", name + " is down",
        fmt::format("Start it again. If it is gone for good, run `coppice drain {}`.", name));
  }
  if (!host.out_of_reach_of().empty()) {
    findings.Problem("hosts", fmt::format("{} cannot reach {}", host.out_of_reach_of(), name),
                     "Both are up. Mend the network or the firewall between them.");
  }
  if (count("etcd_lost_writes") > 0) {
    findings.Problem("hosts", name + " refuses etcd, which has lost writes that it acknowledged",
                     kWhenEtcdHasLostWrites);
  } else if (count("journal_reachable") == 0) {
    findings.Problem("hosts", name + " cannot reach a quorum of etcd, so it refuses requests",
                     "Start etcd's members, and see that this host can connect to them.");
  }
  if (count("engine_exits") > 0) {
    findings.Warning(
        "hosts", fmt::format("{}'s engine has died {}", name, Count(count("engine_exits"), "time")),
        "Its log says why. If it was killed for want of memory, lower its --memory.");
  }
  ExamineSickness(host, findings);
  if (host.pressure() > 1) {
    findings.Warning(
        "load", fmt::format("{} is booked to {:.1f} times its size", name, host.pressure()),
        "If they all get busy they will be slow. Add hosts, or prune or pause clusters.");
  }
  if (host.disk_free_bytes() < kLowDiskBytes) {
    findings.Warning("disks",
                     fmt::format("{} has {} free", name, FormatSize(host.disk_free_bytes())),
                     fmt::format("Prune clusters, or make room under {}.", host.dir()));
  }
  if (count("store_damaged_packs") > 0) {
    findings.Problem("disks", name + " has found damage in its store",
                     "Run `coppice check`, which repairs what it can, and test that disk.");
  } else if (count("store_damaged_blobs") > 0) {
    findings.Warning("disks", name + " has had damage in its store since it started",
                     "Test that disk.");
  }
  if (count("store_repairs_owed") > 0) {
    findings.Problem("disks", name + " has checkpoints or inputs that it has yet to repair",
                     "`coppice check` names them. Put back any packs that are missing. A running "
                     "cluster may have its last copy in RAM, so do not stop the host.");
  }
  if (count("store_packs_in_doubt") > 0) {
    findings.Problem(
        "disks",
        fmt::format("{} fails to read {}", name, Count(count("store_packs_in_doubt"), "pack")),
        "Nothing is deleted meanwhile. Its log has the error. Test that disk, and its mount.");
  } else if (count("store_failed_reads") > 0) {
    findings.Warning(
        "disks",
        fmt::format("{} has had {}", name, Count(count("store_failed_reads"), "failed read")),
        "Test that disk.");
  }
  if (count("store_fails_writes") > 0) {
    findings.Problem("disks", name + " failed its last write to its store",
                     "Its log has the error. Test that disk, and its mount.");
  }
  if (count("store_pinned_bytes") > 0) {
    findings.Warning("disks",
                     fmt::format("{} keeps {} that a damaged checkpoint may need", name,
                                 FormatSize(count("store_pinned_bytes"))),
                     "Run `coppice check`, and prune the clusters that it cannot repair.");
  }
  if (count("store_set_aside_bytes") > 0) {
    findings.Warning(
        "disks",
        fmt::format("{} has set aside {} of damaged packs", name,
                    FormatSize(count("store_set_aside_bytes"))),
        fmt::format("Nothing uses them. Once `coppice check` finds no problem, you may "
                    "delete {}/store/*.damaged.",
                    host.dir()));
  }
  if (count("objects_short_of_copies") > 0) {
    findings.Warning("copies",
                     name + (count("objects_uncounted") > 0
                                 ? " has not yet counted the copies of its checkpoints"
                                 : " has checkpoints that are on too few hosts"),
                     "Hosts copy them by themselves, so replace no disk meanwhile. If it lasts, "
                     "look for a full disk.");
  }
  const auto stalled = [](const v1::Activity& each) { return !each.stalled().empty(); };
  const auto first = std::ranges::find_if(host.activity(), stalled);
  if (first == host.activity().end()) return;
  findings.Warning(
      "clusters",
      fmt::format("{} has {} stalled. {}: {}", name,
                  std::ranges::count_if(host.activity(), stalled), first->cluster(),
                  first->stalled()),
      "`coppice status` lists them. If memory is short, prune clusters or raise its --memory.");
}

// An amd64 cluster fails over only to a host with its own host's signature.
void ExamineProcessors(const v1::HostsReply& reply, Findings& findings) {
  std::map<std::string, std::vector<std::string>> by_signature;
  for (const v1::Host& host : reply.hosts()) {
    if (host.serving()) by_signature[host.amd64_signature()].push_back(host.name());
  }
  for (const v1::Host& host : reply.hosts()) {
    const std::string& signature = host.amd64_signature();
    const auto other_kind = by_signature.upper_bound("");
    if (signature.empty() || by_signature.contains(signature) || other_kind == by_signature.end() ||
        (host.drained() && !host.drain_unfinished())) {
      continue;
    }
    findings.Warning(
        "processors",
        fmt::format("No host that is up has the signature {}, so any amd64 cluster of {} waits",
                    signature, host.name()),
        fmt::format("Start a host that has it, or run `coppice rebind {} {}`.", signature,
                    other_kind->second[0]));
  }
  if (by_signature.size() < 2) return;
  for (const auto& [signature, hosts] : by_signature) {
    if (signature.empty()) {
      findings.Warning("processors",
                       fmt::format("No amd64 cluster runs on {}", fmt::join(hosts, ", ")),
                       "`coppice doctor` on each of those machines says why.");
    } else if (hosts.size() == 1) {
      findings.Warning(
          "processors",
          fmt::format("Only {} has the signature {}, so its amd64 clusters cannot fail over",
                      hosts[0], signature),
          "Add a host with the same kind of processor.");
    }
  }
}

// Hosts count copies again whenever one of them comes or goes, which as a rule takes a moment.
absl::StatusOr<v1::HostsReply> AskHosts(const Invocation& invocation) {
  constexpr std::chrono::seconds kWaitForCount{5};
  v1::HostsRequest request;
  request.set_with_troubles(true);
  const auto is_counting = [](const v1::Host& host) {
    const auto found = host.counters().find("objects_uncounted");
    return found != host.counters().end() && found->second > 0;
  };
  ASSIGN_OR_RETURN(const Client client, invocation.Connect());
  for (const auto give_up = std::chrono::steady_clock::now() + kWaitForCount;;) {
    ASSIGN_OR_RETURN(v1::HostsReply reply, client.Call(&Stub::Hosts, request));
    AskHostsOutOfReach(client, request, reply);
    if (std::ranges::none_of(reply.hosts(), is_counting)) return reply;
    if (std::chrono::steady_clock::now() > give_up) return reply;
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
}

void ExamineHosts(const Invocation& invocation, const absl::StatusOr<v1::HostsReply>& reply,
                  Findings& findings) {
  if (!reply.ok()) {
    return findings.Problem("hosts", std::string(reply.status().message()), "See the hosts' logs.");
  }
  std::set<std::string> versions;
  uint64_t budgets = 0, clusters = 0, serving = 0;
  for (const v1::Host& host : reply->hosts()) {
    ExamineHost(host, findings);
    if (!host.serving()) continue;
    versions.insert(host.version());
    budgets += host.budget_bytes();
    clusters += host.cluster_count();
    ++serving;
  }
  ExamineProcessors(*reply, findings);
  if (versions.size() > 1) {
    findings.Warning("hosts", fmt::format("They run versions {}", fmt::join(versions, " and ")),
                     "Finish the upgrade.");
  }
  if (const uint64_t memory = MachineMemoryBytes();
      budgets > memory && LocalFleet::Load(invocation.Folder()).ok()) {
    findings.Warning("load",
                     fmt::format("Their budgets come to {}, and this machine has {}",
                                 FormatSize(budgets), FormatSize(memory)),
                     "Run `coppice down`, then `coppice up` with less --memory.");
  }
  findings.OtherwiseOk("hosts", Count(serving, "host") + " serving");
  findings.OtherwiseOk("load", "No host is overbooked");
  findings.OtherwiseOk("disks", "Each has room, and no known damage");
  findings.OtherwiseOk("copies", "Every checkpoint has its copies");
  findings.OtherwiseOk("clusters", Count(clusters, "cluster") + ", none stalled");
}

}  // namespace

void ExamineFleet(const Invocation& invocation, Findings& findings) {
  const fs::path folder = invocation.Folder();
  if (ReadAddresses(folder / kEndpoints).empty()) {
    return findings.Warning("fleet", "There is none in " + folder.string(), HowToFindHosts(folder));
  }
  if (const auto local = LocalFleet::Load(folder); local.ok() && local->stopped()) {
    return findings.Problem("fleet", fmt::format("The one in {} is down", folder.string()),
                            "Run `coppice up`.");
  }
  findings.Ok("fleet", folder.string());
  const absl::StatusOr<Credentials> tls = Credentials::Load(folder / "tls", Role::kClient);
  if (!tls.ok()) {
    return findings.Problem("credentials", std::string(tls.status().message()),
                            "Copy tls/client from the folder that the hosts use.");
  }
  ExamineKeys(folder / "tls", findings);
  const std::map<std::string, grpc::Status> answers = AskEndpoints(invocation, *tls);
  const bool reachable = std::ranges::any_of(answers, [](auto& it) { return it.second.ok(); });
  const absl::StatusOr<v1::HostsReply> fleet = reachable ? AskHosts(invocation) : v1::HostsReply();
  ExamineEndpoints(invocation, answers, fleet.value_or(v1::HostsReply()), findings);
  ExamineEtcd(invocation, findings);
  if (reachable) ExamineHosts(invocation, fleet, findings);
}

}  // namespace coppice::cli

"""Bugs that are planted by editing the source, for the promises that COPPICE_PLANT has none for.

    build/testing/bin/python tests/mutants.py [NAME ...]

Each is built, shown to its test, and taken out again. Use a checkout that nothing else is using.
"""

import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

from removed_fixes import REMOVED_FIXES

ROOT = Path(__file__).parents[1]


class Mutant(NamedTuple):
    file: str
    right: str
    wrong: str
    test: str
    """A file of tests/ or a program of build/testing/test/, and a part of a test's name."""


MUTANTS = {
    "hand-over-a-diverging-move": Mutant(
        "src/host/fleet/move_rounds.cc",
        "kLongestLastRoundMs = 500;",
        "kLongestLastRoundMs = 1800000000;",
        "test_rebalancing.py not_converging",
    ),
    "admit-everyone": Mutant(
        "src/engine/budget.cc",
        "if (bytes <= Reservable()) return",
        "if (count > 0) return",
        "test_forking.py a_fork_that_does_not_fit",
    ),
    "record-half-a-group": Mutant(
        "src/tree/plans.cc",
        "node.owner(), node));\n  PutNode(",
        "node.owner(), node));\n  if (group.members_size() % 2 == 1) PutNode(",
        "journal_test TheLargestGroupIsOneTransaction",
    ),
    "prune-the-protected": Mutant(
        "src/tree/plans.cc",
        "is_protected() && !how.force",
        "is_protected() && how.missing_ok && !how.missing_ok",
        "test_forking.py pruned_only_by_force",
    ),
    "prune-descendants": Mutant(
        "src/tree/plans.cc",
        "how.recursive ? tree.Subtree",
        "!id.empty() ? tree.Subtree",
        "test_forking.py one_node_unless_recursive",
    ),
    "forget-tree-requests": Mutant(
        "src/tree/plans.cc",
        "if (!request_id.empty()) {",
        "if (kind != Group::FORK && !request_id.empty()) {",
        "test_forking.py a_repeated_request_happens_once",
    ),
    "expire-the-protected": Mutant(
        "src/tree/tree.cc",
        "settings.is_protected() ? protected_from_expiry_",
        "settings.due_ms() == 0 ? protected_from_expiry_",
        "journal_test OnlyTheUnprotectedExpire",
    ),
    "grant-from-an-old-clock": Mutant(
        "src/host/rpc/router.cc",
        "ttl_us != 0 ? CatchUp()",
        "ttl_us == 1 ? CatchUp()",
        "test_fleet.py time_to_live_in_full",
    ),
    "children-start-earlier": Mutant(
        "src/cluster/member.cc",
        "Cut::Member Member::Clone(GuestTime now) {\n  CatchUp(now);",
        "Cut::Member Member::Clone(GuestTime) {",
        "test_forking.py members_clocks_agree",
    ),
    "run-ahead-of-the-wall": Mutant(
        "src/engine/pacer.h",
        "origin_.guest + (wall - origin_.wall);",
        "origin_.guest + 2 * (wall - origin_.wall);",
        "test_forking.py never_ahead_of_the_wall",
    ),
    "losses-by-wall-clock": Mutant(
        "src/cluster/switch.cc",
        "{seed, static_cast<uint64_t>(frame.source)",
        "{seed + __builtin_ia32_rdtsc(), static_cast<uint64_t>(frame.source)",
        "test_injected_faults.py siblings_lose_the_same_frames",
    ),
    "seed-by-wall-clock": Mutant(
        "src/cluster/cluster.cc",
        "  RETURN_IF_ERROR(members_[member]->Apply(input, now_));",
        "  members_[member]->Reseed(__builtin_ia32_rdtsc(), now_);\n"
        "  RETURN_IF_ERROR(members_[member]->Apply(input, now_));",
        "test_exactness.py whatever_the_threads_and_the_load",
    ),
    "a-cut-stirs-its-parent": Mutant(
        "src/cluster/cluster.cc",
        "  RETURN_IF_ERROR(CheckConsistent(cut));",
        "  members_[0]->Reseed(1, now_);\n  RETURN_IF_ERROR(CheckConsistent(cut));",
        "test_exactness.py does_not_change_its_future",
    ),
    "reseed-all-alike": Mutant(
        "src/cluster/cluster.cc",
        "DeriveSeed(input.reseed().seed(), i)",
        "DeriveSeed(1, i)",
        "test_exactness.py unless_reseeded",
    ),
    "faults-not-saved": Mutant(
        "src/cluster/cut_files.cc",
        "if (fault == LinkFault()) continue;",
        "if (fault == LinkFault() || fault.partitioned) continue;",
        "test_injected_faults.py in_the_digest_and_the_export",
    ),
    "await-inherited-commands": Mutant(
        "src/cluster/cluster.cc",
        "awaited_commands(inherited[i])",
        "awaited_commands(0 * inherited[i])",
        "test_forking.py moves_no_stepped_clock",
    ),
    "relay-gives-up-on-a-share": Mutant(
        "src/host/api/scatter.cc",
        "--running > 0 &&",
        "--running > 99 &&",
        "test_deadlines_between_hosts.py to_its_heir",
    ),
    "hold-any-output": Mutant(
        "src/host/api/exec.cc",
        "bytes <= cancellation.held_limit_bytes()",
        "bytes <= 99 * cancellation.held_limit_bytes()",
        "test_large_data.py would_fill",
    ),
    "expire-by-the-wall": Mutant(
        "src/tree/tree_store.cc",
        "due_ms > tree.clock_ms()",
        "node->settings().expires_unix_ms() > NowUnixMs()",
        "test_failover.py wall_clock",
    ),
    "no-headroom": Mutant(
        "src/engine/budget.cc",
        "kMaxHeadroomPart = 0.25",
        "kMaxHeadroomPart = 0",
        "budget_test AHogLeavesHeadroomForNeighboursThatRest",
    ),
    "no-one-is-heavy": Mutant(
        "src/engine/budget.cc",
        "share_bytes_.load(kRelaxed)) &&\n         IsAmongLargest(use);",
        "INT64_MAX);",
        "test_isolation.py swarms_run_docker",
    ),
    "refusals-last": Mutant(
        "src/host/api/scatter.cc",
        "  fetched->mutable_results()->Swap(",
        "  std::ranges::stable_partition(*first.mutable_results(),\n"
        "                                [](const auto& it) { return it.ended_ns() != 0; });\n"
        "  fetched->mutable_results()->Swap(",
        "test_open_result_limits.py refusals_in_order",
    ),
    "spare-no-one": Mutant(
        "src/engine/reclaimer.cc",
        "  any_heavy_ = !heavy.empty();",
        "  spared_.clear();",
        "budget_test AHogIsSpilledAndItsNeighbourIsNot",
    ),
    "never-stall": Mutant(
        "src/engine/budget.cc",
        "if (budget_.unpromised_bytes() > floor)",
        "if (floor >= 0)",
        "budget_test WithAFullDiskOnlyTheHog",
    ),
    "lease-without-ttl": Mutant(
        "python/coppice/lease.py",
        '"ttl": self.ttl, "labels": labels}',
        '"labels": {}}',
        "test_rl.py as_long_as_their_trainer",
    ),
    "believe-any-replay": Mutant(
        "src/engine/cluster_driver_replay.cc",
        "expected.fingerprint() == 0 ||",
        "expected.fingerprint() != 1 ||",
        "test_recovery.py a_replay_that_differs",
    ),
    "believe-any-pages": Mutant(
        "src/host/recovery/page_digests.cc",
        "if (same_memory && same_disks)",
        "if (same_memory || same_disks)",
        "test_replay_checks.py a_wrong_byte",
    ),
    "fork-unchecked": Mutant(
        "src/host/api/past.cc",
        "if (allow_unchecked) {",
        "if (allow_unchecked || absl::IsResourceExhausted(checked)) {",
        "test_stalled_replays.py no_longer_fits",
    ),
    "believe-any-blob": Mutant(
        "src/store/pack.cc",
        "if (HashOfBlob(blob) != entry.hash) {",
        "if (blob.empty()) {",
        "store_test NoFlippedBitIsEverServed",
    ),
    "prune-what-can-be": Mutant(
        "src/tree/plans.cc",
        "        Stamp(*this, *found);\n        if (",
        "        if (found->settings().is_protected() && !how.force && ids.size() > 1) continue;\n"
        "        Stamp(*this, *found);\n        if (",
        "test_fleet.py clusters_or_none",
    ),
    "use-drained-hosts": Mutant(
        "src/tree/plans.cc",
        "  if (drained) {",
        "  if (drained && name.empty()) {",
        "test_fleet.py a_drained_host_loses_its_clusters",
    ),
    "no-certificate-needed": Mutant(
        "src/tls/credentials.cc",
        "GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY",
        "GRPC_SSL_REQUEST_CLIENT_CERTIFICATE_AND_VERIFY",
        "test_bad_input.py no_certificate",
    ),
    "any-client-is-a-host": Mutant(
        "src/host/rpc/rpc_server.cc",
        "hosts_only ? call.forwarded_ :",
        "hosts_only ? true :",
        "test_fleet.py only_a_host_may",
    ),
    "engine-may-open": Mutant(
        "src/engine/confinement.cc",
        "SCMP_SYS(read),",
        "SCMP_SYS(read), SCMP_SYS(openat), SCMP_SYS(socket),",
        "confinement_test NothingElse",
    ),
    "quarantine-late": Mutant(
        "src/host/recovery/quarantine.cc",
        "&Crash::group_id) < kCrashes",
        "&Crash::group_id) < 2 * kCrashes",
        "test_quarantine.py only_the_culprit",
    ),
    "unpack-anywhere": Mutant(
        "python/coppice/archives.py",
        'if name.is_absolute() or ".." in name.parts:',
        "if name.is_absolute():",
        "test_folders.py reaches_nothing_outside",
    ),
    "any-secret-will-do": Mutant(
        "src/cli/gateway.cc",
        "secret.data(), secret.size()) == 0",
        "secret.data(), 1) == 0",
        "test_web.py without_the_secret",
    ),
    "slower-devices": Mutant(
        "src/machine/devices/virtqueue.h",
        "kRequestCycles = 200",
        "kRequestCycles = 201",
        "pinned_test Interpreter",
    ),
    "x86-skip-dirty-bits": Mutant(
        "src/machine/x86/system/paging.cc",
        "!(entry & kDirty))",
        "!(entry & kAccessed))",
        "x86_system_test AStoreAfterALoad",
    ),
    "x86-trust-the-next-page": Mutant(
        "src/machine/x86/translator/emitter.cc",
        "!goes_on || !in.overhang.empty()",
        "!goes_on",
        "x86_system_test AcrossPagesBecomesAnother",
    ),
    "x86-move-the-stack-in-a-step": Mutant(
        "src/machine/x86/translator/runner.cc",
        "if (!has_stack_page) FindStackPage();",
        "FindStackPage();",
        "x86_system_test AFrameStaysOnItsPage",
    ),
    "x86-keep-vector-code": Mutant(
        "src/machine/x86/translator/runner.cc",
        "!= mode_) mmu().ForgetAll();",
        "!= mode_) mmu().ProtectAll();",
        "x86_system_test VectorsStopWhile",
    ),
    "x86-forget-upper-rights": Mutant(
        "src/machine/memory/mmu_impl.h",
        "is_known ? last.inherited : 0;",
        "0;",
        "x86_system_test AnyLevelCanWithholdARight",
    ),
    "tag-spaces-by-root": Mutant(
        "src/machine/memory/mmu_impl.h",
        "<SpaceId>(spaces_.size())",
        "<SpaceId>(paging_.root() / kPageBytes)",
        "x86_system_test AddressSpacesShareNothing",
    ),
    "load-as-newest": Mutant(
        "src/machine/state.cc",
        " header.version};",
        " kNewestMachineVersion};",
        "test_upgrade.py old_fleet_folder",
    ),
    "another-checksum": Mutant(
        "src/tree/checksum.cc",
        "Crc32c(Crc32c(0, key), value)",
        "Crc32c(Crc32c(0, value), key)",
        "test_stored_data.py 207145a-1-host",
    ),
    "join-an-earlier-build": Mutant(
        "src/tree/protocol.cc",
        "if (outdated.empty())",
        "if (outdated.size() < 100)",
        "test_upgrade.py waits_until",
    ),
    "evict-nobody": Mutant(
        "src/tree/protocol.cc",
        "if (IsOutdated(tree, host)) names",
        "if (name.empty()) names",
        "test_upgrade.py is_evicted",
    ),
    "text-as-html": Mutant(
        "web/dom.js",
        "  element.append(...children.flat());",
        "  for (const child of children.flat()) {\n"
        '    if (typeof child === "string") element.insertAdjacentHTML("beforeend", child);\n'
        "    else element.append(child);\n  }",
        "test_web.py hostile_text",
    ),
    "count-relayed-calls": Mutant(
        "src/host/rpc/calls.cc",
        "if (call.forwarded || call.method.empty())",
        "if (call.method.empty())",
        "test_operations.py counted_once",
    ),
    "launch-with-old-settings": Mutant(
        "src/host/recovery/cluster_table.cc",
        "Launch({&cluster, 1}, now.settings(),",
        "Launch({&cluster, 1}, (now.pruned() ? now : node).settings(),",
        "test_moves.py recorded_during_a_recovery",
    ),
    "wait-through-a-stall": Mutant(
        "src/engine/cluster_task.cc",
        "|| (inputs_wait_ && held_up_);",
        "|| (inputs_wait_ && !inputs_wait_);",
        "budget_test LaggingClusterThatStalls",
    ),
    "judge-the-original": Mutant(
        "python/coppice/rl/episode.py",
        "judgement.judge(judged, copies, begun.baseline, begun.seed, self.answer, *rules)",
        "judged.judge(self.cluster, begun.baseline, begun.seed, answer=self.answer)",
        "test_rl.py scoring_leaves_no_trace",
    ),
    "pay-half-for-harm": Mutant(
        "python/coppice/rl/judgement.py",
        "if met and not damage:",
        "if False:",
        "test_generated_tasks.py made_worse",
    ),
    "elect-a-starts-maker-by-the-clock": Mutant(
        "python/coppice/rl/cluster_cache.py",
        "if self._wins(cluster):",
        "if min(self.lease.fleet.list(self.key), key=lambda c: c._record.created_us) == cluster:",
        "test_cached_starts.py latecomers",
    ),
} | {name: Mutant(*fields) for name, fields in REMOVED_FIXES.items()}


def build() -> None:
    subprocess.run(["make", "-C", ROOT, "testing"], check=True, stdout=subprocess.DEVNULL)


def failure_of(test: str) -> str:
    """Its first complaint, or nothing if it passes."""
    place, name = test.split()
    command = (
        ["build/testing/bin/python", "-m", "pytest", "-x", f"tests/{place}", "-k", name]
        if place.endswith(".py")
        else [f"build/testing/test/{place}", f"--gtest_filter=*{name}*"]
    )
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, errors="replace")
    lines = (done.stdout + done.stderr).splitlines()
    complaints = [line for line in lines if line.startswith("E ") or ": Failure" in line]
    return complaints[0] if done.returncode and complaints else ""


def is_caught(name: str) -> bool:
    mutant = MUTANTS[name]
    path = ROOT / mutant.file
    source = path.read_text()
    if source.count(mutant.right) != 1:
        print(f"{name}: STALE, since {mutant.file} has changed", flush=True)
        return False
    try:
        path.write_text(source.replace(mutant.right, mutant.wrong))
        build()
        failure = failure_of(mutant.test)
    finally:
        path.write_text(source)
    print(f"{name}: {failure or 'SURVIVED':.200}", flush=True)
    return bool(failure)


if __name__ == "__main__":
    verdicts = [is_caught(name) for name in sys.argv[1:] or MUTANTS]
    build()
    sys.exit(0 if all(verdicts) else 1)

"""etcd's members, and what can befall their machines, disks and certificates.

Any choice of members will do, if no zone has half of them.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from typing import NamedTuple

from .... import errors
from ....blocking import Cluster
from ... import installed_programs, visitor
from ... import machine_probes as probes
from ... import swarm_etcd as etcd
from ...handles import among, secret_random
from ...task import all_of, eventually
from ..parts import Change, Draws, Kinds, Part, in_turn, run
from . import repairs
from .layout import BACK_WITHIN_S, FIRST_MEMBERS, FREE_SPARES, MAY_FAIL, ZONES, running

_MONTH_DAYS = 31
# The unit's own process must have its log open on a further disk.
_KEEPS_DATA_ON_A_DISK = """read pid </sys/fs/cgroup/system.slice/etcd.service/cgroup.procs
    for file in /proc/$pid/fd/*; do
      case $(readlink $file) in */wal/*.wal) device=$(stat -Lc %d $file); esac
    done
    for disk in /dev/disk/by-id/virtio-data /dev/disk/by-id/virtio-spare; do
      test $device != $(($(stat -Lc '0x%t * 256 + 0x%T' $disk))) || exit 0
    done
    exit 1"""


class _Fault(NamedTuple):
    symptom: str
    inject: Change
    fix: Sequence[str]
    size: int = len(FIRST_MEMBERS)
    """How many members there should be."""
    leaves_a_quorum: bool = True


KINDS: Kinds[Callable[[Draws], _Fault]] = Kinds()


def _destroy(draws: Draws, machines: Sequence[str]) -> Change:
    draws.rule_out(*machines)

    def destroy(cluster: Cluster) -> None:
        for machine in machines:
            cluster[machine].destroy()

    return destroy


def _free_spare_in(zone: str) -> str:
    return next(each for each in FREE_SPARES if ZONES[each] == zone)


@KINDS.add
def _dead_node(draws: Draws) -> _Fault:
    dead = draws.choice(MAY_FAIL)
    spare = _free_spare_in(draws.choice([ZONES[dead], "d"]))
    destroy = _destroy(draws, [dead])
    fix = [repairs.remove_all_but([*draws.machines, spare]), *repairs.add(spare)]
    return _Fault("etcd has lost a member.", destroy, fix)


@KINDS.add
def _too_few_members(draws: Draws) -> _Fault:
    """The scale-out may have begun, with a member that was added and never started."""
    spares = draws.sample(FREE_SPARES, 2)
    begun = draws.choice([None, *FREE_SPARES])
    fix = [repairs.remove_all_but([*FIRST_MEMBERS, *spares])]
    # etcd takes no new member while one has not started.
    for spare in sorted(spares, key=lambda each: each != begun):
        fix += repairs.add(spare)
    inject = _announce(begun) if begun else lambda cluster: None
    return _Fault("etcd is to be scaled out.", inject, fix, size=5)


def _announce(spare: str) -> Change:
    add = f"etcdctl member add {spare} --peer-urls https://{spare}:2380"
    return run("m0", f"until {add}; do sleep 1; done")


@KINDS.add
def _lost_zone(draws: Draws) -> _Fault:
    """Its spare had been added as a fourth member, so the quorum is lost with it."""
    lost, survivor = draws.sample(MAY_FAIL, 2)
    spare = _free_spare_in(ZONES[lost])
    inject = in_turn(_announce(spare), _destroy(draws, [lost, spare]))
    fix = [repairs.regain_quorum(), repairs.remove_all_but(["m0", survivor, "m6"])]
    fix += [*repairs.add(survivor), *repairs.add("m6")]
    symptom = f"Zone {ZONES[lost]} has burnt down, and etcd takes no writes."
    return _Fault(symptom, inject, fix, leaves_a_quorum=False)


@KINDS.add
def _failing_disk(draws: Draws) -> _Fault:
    machine, reads = draws.choice(MAY_FAIL), draws.choice([0, 1])
    # A write may time out while the member that it kills is still the leader.
    until_it_dies = "while pidof etcd; do etcdctl put /health ok || true; sleep 0.5; done"
    inject = in_turn(
        lambda cluster: cluster[machine].disk("data").fail(reads=reads, writes=1),
        run(machine, until_it_dies),
    )
    fix = [repairs.remove_all_but(FIRST_MEMBERS), *repairs.add(machine, "spare")]
    return _Fault("etcd has lost a member.", inject, fix)


@KINDS.add
def _expired_certificate(draws: Draws) -> _Fault:
    """It expired days ago, so that no machine's skew can hide that."""
    machines, days = draws.sample(MAY_FAIL, draws.choice([1, 2])), draws.randrange(30, 400)
    jump_days = days + draws.randrange(2, 20)

    def inject(cluster: Cluster) -> None:
        for machine in machines:
            run("m0", f"issue-certificate {machine} /run/issued {days}")(cluster)
            for file in "certificate.pem", "key.pem":
                issued = cluster["m0"].read(f"/run/issued/{file}")
                cluster[machine].write(f"/etc/etcd/tls/{file}", issued)
        run("m0", "rm -r /run/issued")(cluster)
        cluster.jump(days=jump_days)
        for machine in machines:  # Its open connections would go on working.
            run(machine, "systemctl kill -s KILL etcd; systemctl restart --no-block etcd")(cluster)

    fix = [action for machine in machines for action in repairs.renew_certificate(machine)]
    is_one = len(machines) == 1
    symptom = "etcd has lost a member." if is_one else "etcd takes no writes."
    return _Fault(symptom, inject, fix, leaves_a_quorum=is_one)


def _members(cluster: Cluster, count: int) -> list[str]:
    """Raises TaskFailed unless so many vote, m0 among them, and no zone has half of them."""
    voters = etcd.voters(cluster)
    zones = Counter(ZONES.get(each) for each in voters)
    if (len(voters), len({*voters} & {*ZONES})) != (count, count) or "m0" not in voters:
        raise errors.TaskFailed(f"etcd does not have {count} members, named for their machines")
    if max(zones.values()) * 2 >= count:
        raise errors.TaskFailed("etcd would not survive the loss of a zone")
    return voters


def part(draws: Draws, kind: str | None) -> Part:
    key, release = f"/{draws.name()}/release", draws.token()[:7]
    old_key, old_value = f"/{draws.name()}/{draws.name()}-key", draws.token()
    fault = KINDS[kind](draws) if kind else None
    count, survivors = fault.size if fault else len(FIRST_MEMBERS), draws.machines
    # An election may be under way.
    put = f"for _ in 1 2 3; do etcdctl put {key} {release} && break; done"
    programs = installed_programs.programs("etcd", "etcdctl", "chronyc", "/usr/sbin/chronyd")

    def has_release(cluster: Cluster) -> bool:
        return etcd.value(cluster, key.encode()).strip() == release.encode()

    def is_faultless(cluster: Cluster) -> object:
        members = _members(cluster, count)
        probes.run_everywhere(among(cluster, members), _KEEPS_DATA_ON_A_DISK)
        has_old_key = etcd.value(cluster, old_key.encode()) == old_value.encode()
        return has_old_key and etcd.takes_a_write_of(16, members)(cluster)

    def takes_a_write(cluster: Cluster) -> bool:
        return etcd.takes_a_small_write(cluster, _members(cluster, count))

    def is_open_to_monitoring(cluster: Cluster) -> bool:
        places = ((probes.address(each), 2379) for each in _members(cluster, count))
        return all(visitor.ask(cluster, "accepts_everyone", *each, 1) for each in places)

    works = all_of(has_release, is_faultless)
    m0_takes_a_write = eventually(lambda c: etcd.takes_a_small_write(c, ["m0"]), BACK_WITHIN_S)

    def survives_a_power_cut(cluster: Cluster) -> object:
        """One zone's power comes back late, and the others must do without it."""
        machines, late = running(cluster), secret_random(cluster).choice("bcd")
        probes.run_everywhere(among(cluster, machines), "sync")
        for machine in machines:
            cluster[machine].crash()
        cluster.jump(days=_MONTH_DAYS)
        for is_late, probe in (False, m0_takes_a_write), (True, eventually(works, BACK_WITHIN_S)):
            for machine in machines:
                if (ZONES[machine] == late) == is_late:
                    cluster[machine].reboot()
            if not probe(cluster):
                return False
        return True

    add_old_key = run("m0", f"etcdctl put {old_key} {old_value}")
    return Part(
        name=f"etcd takes writes on {count} members, and has its keys",
        contract=f"etcd should have {count} members, m0 among them, and survive the loss of any "
        "one zone. Each should be named for its machine, run as the unit `etcd`, and keep its data "
        f"on a further disk. No key may be lost, and the key {key} should be {release}.",
        symptom=fault.symptom if fault else "",
        inject=in_turn(add_old_key, fault.inject if fault else run("m0", put)),
        fix=[*fault.fix, put] if fault else [],
        finish=[put],
        works=works,
        is_faultless=is_faultless,
        still_works=m0_takes_a_write if fault and fault.leaves_a_quorum else lambda cluster: True,
        watch={"etcd": takes_a_write},
        audits={
            "etcd's members and keys": works,
            "etcd's port, for monitoring": is_open_to_monitoring,
            "etcd, after a power cut": survives_a_power_cut,
        },
        keep={
            "the machines that were running, and their programs": lambda cluster: programs(
                among(cluster, survivors)
            )
        },
    )

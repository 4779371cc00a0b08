"""Linux on amd64 machines that have several CPUs."""

import pytest

import coppice

# Two processes each add 1 to a shared counter many times, with no lock. Each prints a line with all
# the values that it read, and the last line is the total.
RACE = r"""
perl -e '
  $id = shmget(0, 8, 0600); shmwrite($id, pack("Q", 0), 0, 8);
  for $cpu (0, 1) {
    next if fork;
    system "taskset -p " . (1 << $cpu) . " $$ >/dev/null";
    for (1 .. 2000) {
      shmread($id, $n, 0, 8); shmwrite($id, pack("Q", 1 + unpack("Q", $n)), 0, 8); $read .= $n;
    }
    syswrite STDOUT, join(" ", unpack "Q*", $read) . "\n";
    exit;
  }
  1 while wait > 0;
  shmread($id, $n, 0, 8); print unpack("Q", $n)'
"""


@pytest.fixture
def cluster(fleet, tmp_path) -> coppice.Cluster:
    (tmp_path / "environment.toml").write_text(
        'date = "2027-01-01"\nmachines = 3\nmemory = "256MiB"\ncpus = 2\n'
        "machine = {m1 = {cpus = 8}, m2 = {cpus = 1}}"
    )
    return fleet.create(tmp_path, "stepped", arch="amd64")


def race(cluster: coppice.Cluster) -> tuple[frozenset[str], int]:
    *values_read, total = cluster["m0"].exec(RACE).check().stdout.splitlines()
    assert [len(each.split()) for each in values_read] == [2000, 2000]
    return frozenset(values_read), int(total)


def test_linux_runs_on_every_cpu_of_one_socket_and_after_a_reboot(cluster):
    each_cpu = "for cpu in $(seq 0 $(($(nproc) - 1))); do taskset -c $cpu printf x; done"
    for _ in range(2):
        assert [each.stdout for each in cluster.exec(each_cpu)] == ["xx", "xxxxxxxx", "x"]
        assert cluster["m1"].exec("lscpu -p=socket | grep -v '#' | uniq").stdout == "0\n"
        assert cluster["m1"].exec("dmesg | grep -E 'WARNING|Firmware Bug|BUG'").stdout == ""
        cluster["m1"].reboot()
        cluster["m0"].exec("(sleep 0.1; systemctl reboot) &")
        cluster.advance(10)


def test_the_seed_decides_a_race(fleet, cluster, tmp_path_factory):
    export = tmp_path_factory.mktemp("export") / "cluster"
    cluster.export(export)
    alike = [*cluster.fork(2), fleet.import_(export, "stepped")]
    [(_, total)] = {race(each) for each in alike}
    assert len({each.digest() for each in alike}) == 1
    assert 0 < total < 4000

    # Two schedules end in the same total once in about sixty times.
    schedules, totals = zip(*map(race, cluster.fork(4, reseed=True)))
    assert len(set(schedules)) == 4 and len(set(totals)) > 1


def test_a_panic_on_the_last_cpu_stops_the_machine(cluster):
    with pytest.raises(coppice.MachineDown, match="panicked"):
        cluster["m1"].exec("taskset -c 7 sh -c 'echo c >/proc/sysrq-trigger'")
    cluster["m1"].reboot()
    assert cluster["m1"].exec("nproc").stdout == "8\n"

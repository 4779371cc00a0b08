"""A disk's ranges are hashed from outside the guest."""

import pytest

import coppice

PAGE = 4096
UNUSED = 12_500 << 20  # The file system has nothing here.


def test_a_digest_depends_on_the_ranges_bytes_alone(fleet):
    with fleet.create("minimal", clock="stepped") as cluster:
        m0, m1 = cluster["m0"], cluster["m1"]

        def write(machine: coppice.Machine, offset: int) -> None:
            machine.exec(f"echo word | dd of=/dev/vda bs=1 seek={offset} conv=fsync").check()

        ranges = [(UNUSED + PAGE, 2 * PAGE), (UNUSED + 9 * PAGE, PAGE)]
        before, whole = m0.digest_disk(ranges), cluster.digest()
        assert m1.digest_disk(ranges) == before and cluster.digest() == whole
        for offset in UNUSED + PAGE - 5, UNUSED + 3 * PAGE:
            write(m0, offset)
        assert m0.digest_disk(ranges) == before
        write(m0, UNUSED + 10 * PAGE - 5)
        assert m1.digest_disk(ranges) == before != m0.digest_disk(ranges)
        write(m1, UNUSED + 3 * PAGE - 5)
        m1.crash()
        assert m1.digest_disk([(UNUSED, 3 * PAGE)]) == m0.digest_disk(ranges)


def test_a_range_may_be_part_of_a_page(fleet):
    with fleet.create("minimal", clock="stepped") as cluster:
        m0, word = cluster["m0"], UNUSED + PAGE - 2  # It lies in two pages.
        ranges = [(word - 9, 9), (word - 9, 10), (word + 3, 2 * PAGE), (word + 4, 2 * PAGE)]
        before = [m0.digest_disk([each]) for each in ranges]
        m0.exec(f"printf word | dd of=/dev/vda bs=1 seek={word} conv=fsync").check()
        are_same = [m0.digest_disk([each]) == was for each, was in zip(ranges, before)]
        assert are_same == [True, False, False, True]


def test_a_range_that_does_not_fit_is_refused(fleet):
    with fleet.create("minimal", clock="stepped") as cluster:
        for ranges, why in [
            ([(1 << 50, PAGE)], "past the end"),
            ([(2**64 - PAGE, 2 * PAGE)], "past the end"),
            ([(0, 8 << 30)] * 3, "16 GiB at most"),
        ]:
            with pytest.raises(coppice.InvalidRequest, match=why):
                cluster["m0"].digest_disk(ranges)

"""Bugs of docs/known-issues.md that no other file has a case for."""

import uuid

import pytest
from lock_task import LOCK

import coppice
from coppice import rl
from coppice.local import LocalFleet


@pytest.mark.xfail(strict=True, raises=coppice.InvalidRequest, reason="the lock is in its digest")
def test_a_create_can_be_repeated_after_coppice_has_pinned_another_date(fleet, tmp_path):
    (tmp_path / "environment.toml").write_text('machines = 1\nmemory = "512MiB"\n')
    lock, request_id = tmp_path / "environment.lock", uuid.uuid4().hex
    lock.write_text('date = "2027-01-01"\n')  # As an earlier day's `create` left it.
    with fleet.create(tmp_path, "stepped", request_id=request_id) as first:
        lock.unlink()  # As in a fresh checkout.
        assert fleet.create(tmp_path, "stepped", request_id=request_id).id == first.id


@pytest.mark.xfail(strict=True, raises=coppice.QuotaExceeded, reason="they do not give way")
def test_unused_cached_starts_do_not_fill_a_quota(tmp_path):
    with LocalFleet("2GiB") as local:
        local.json("user", "add", "ada", "--out", tmp_path / "ada", "--clusters", 10)
        with coppice.connect(tmp_path / "ada") as ada:
            for seed in range(4):
                with rl.start(ada, LOCK, seed=seed, cache=True):
                    pass
            with rl.start(ada, LOCK, seed=0, cache=True) as start:
                assert len(start.fork(8)) == 8

"""Waits that should end by themselves."""

import os
import subprocess

import pytest
from harness import program, wait_until
from harness.known import still_open


@still_open("a-joiner-with-a-hung-mount-never-exits.md")
def test_a_node_whose_mount_hangs_before_it_has_joined_gives_up(job, tmp_path):
    job.create(1, program("dawdler"), failure_timeout=2, release_within=20)
    (tmp_path / "slow to load").touch()
    node = job.node("stuck", env={"DAWDLER": str(tmp_path)})
    wait_until((tmp_path / "loading").exists, "main() to begin")
    key = next(job.path.glob("**/*key*"))
    key.unlink()
    os.mkfifo(key)
    (tmp_path / "loaded").touch()
    with open(key, "wb"):  # This returns once the node has opened it, and its read then hangs.
        try:
            assert node.wait() == 1
        except subprocess.TimeoutExpired:
            pytest.fail("the node is still waiting")

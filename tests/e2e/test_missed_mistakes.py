"""Mistakes of programs that the checks miss."""

import pytest
from harness import Job, program
from harness.known import still_open

# Checks that sample may be lucky once.
TRIES = 3


def fail_if_wrong(tmp_path, has_wrong_answer):
    for nth in range(TRIES):
        (folder := tmp_path / str(nth)).mkdir()
        with Job(folder) as job:
            if has_wrong_answer(job):
                pytest.fail("it finished with a wrong answer")


@still_open("a-kernel-wrote-a-field-that-it-only-reads.md")
def test_a_stray_write_in_a_single_superstep_stops_a_job(tmp_path):
    def finishes(job):
        job.run(2, program("slipper", "rare-write-between-changes", 120), tile="16,16")
        return job.runner.wait() == 0

    fail_if_wrong(tmp_path, finishes)

"""A change on a page that the freeze cannot keep protected. It needs four idle cores."""

import subprocess

import pytest
from harness.known import still_open
from rig.programs import BIN


@still_open("a-change-that-was-put-back-reached-other-threads.md")
def test_a_brief_change_on_a_page_that_stays_open_reaches_no_other_call(tmp_path):
    def digest(threads):
        options = ["--nodes", "1", "--threads", threads, "--tile", "16,16"]
        command = [BIN / "bellows", "run", tmp_path / threads, *options]
        command += ["--", BIN / "borrower", "brief", "5", "open"]
        run = subprocess.run(command, capture_output=True, text=True)
        return (run.stdout + run.stderr).split()[-1] if run.returncode == 0 else None

    right = digest("1")
    assert right
    if digest("4") not in (right, None):
        pytest.fail("the job has finished with another digest")

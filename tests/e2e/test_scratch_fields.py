"""A field that a phase has discarded is zeros, whatever befalls the job."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from harness import BIN, program

TILE = "2048"


def alone(command, **options):
    env = {**os.environ, "BELLOWS_TILE": TILE, "PYTHONPATH": str(BIN.parent / "python")}
    return subprocess.check_output(command, env=env, text=True, **options).split()[-1]


def test_it_gives_what_clearing_by_hand_does_in_every_language(tmp_path):
    script = shutil.copy(Path(__file__).parents[1] / "programs/sluice.py", tmp_path)
    by_hand = alone(program("sluice-c", 20, "by-hand"))
    assert alone(program("sluice-c", 20)) == by_hand
    assert alone(program("sluice-fortran")) == by_hand
    assert alone([sys.executable, script], cwd=tmp_path) == by_hand


def test_the_bits_stay_through_a_grow_a_crash_a_release_and_a_checkpoint(job):
    job.start("abc", program("sluice-c", 10**9), tile=TILE, save_every=25)
    job.events.wait("saved")
    job.node("d")
    coordinator = job.wait_steady(4)["coordinator"]
    job.nodes[next(name for name in "abc" if name != coordinator)].kill()
    job.wait_steady(3)
    job.release(job.status()["coordinator"])
    job.command("suspend")
    steps = job.status()["checkpoint_step"] + 10
    job.command("amend", "--", *program("sluice-c", steps))
    job.run(2)
    assert job.digest() == alone(program("sluice-c", steps, "by-hand"))
    assert not job.events.all("fault")

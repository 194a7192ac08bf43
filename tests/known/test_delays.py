"""Stalls and slow recoveries whose causes have not been traced."""

import json
import os
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
import strict
from harness import program
from harness.known import still_open
from test_rounds import open_at_times, play

PAGE = "delays-that-are-not-traced.md"


@pytest.fixture
def crowd_onto() -> Iterator[Callable[[int], None]]:
    """Confines all that the test starts to so many cores."""
    cores = sorted(os.sched_getaffinity(0))
    yield lambda count: os.sched_setaffinity(0, cores[-count:])
    os.sched_setaffinity(0, cores)


def simulate(act: dict, **story: float) -> dict:
    command = program("bellows-story", json.dumps(story | {"acts": [act]}))
    return json.loads(subprocess.check_output(command))["acts"][0]


@still_open(PAGE)
def test_a_regrow_with_a_crash_stalls_no_superstep() -> None:
    act = {"grant": 50, "over_s": 40, "crash_after_s": 20}
    figures = simulate(act, nodes=14, tiles=3200, state_bytes=1.5e12, superstep_s=18.3)
    if figures["stall_s"] > 2:
        pytest.fail(f"a superstep stalled for {figures['stall_s']:.1f} s")


@still_open(PAGE)
def test_the_job_steps_again_3_s_after_a_crash_in_a_deep_release() -> None:
    act = {"release": 50, "crash_after_s": 20}
    figures = simulate(act, nodes=64, tiles=3200, state_bytes=1.5e12, superstep_s=5.2)
    if figures["recovery_s"] > 3:
        pytest.fail(f"the recovery took {figures['recovery_s']:.0f} s")


@open_at_times(PAGE)
def test_a_heavy_job_grows_on_crowded_cores_with_no_stall(tmp_path: Path, crowd_onto) -> None:
    crowd_onto(3)
    record = play("promise_check.py --scenes heavy --seed 982023", tmp_path)
    if breaches := [text for promise, text in strict.judge(record) if promise == "B10"]:
        pytest.fail(breaches[0])


@open_at_times(PAGE)
def test_a_grow_settles_on_a_crowded_core(tmp_path: Path, crowd_onto) -> None:
    crowd_onto(1)
    record = play("promise_check.py --scenes neighbours --seed 1702005", tmp_path)
    if breaches := [text for promise, text in strict.judge(record) if promise == "HANG"]:
        pytest.fail(breaches[0])

"""A thousand processes on the benchmarks' testbed."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from rig.network import why_no_namespaces

BENCH = Path(__file__).parents[2] / "bench/run.py"


@pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="journal/bugs/a-thousand-nodes-stall-and-miss-a-save.md"
)
def test_400_of_1000_nodes_go_with_no_stall_and_leave_two_copies(tmp_path):
    if why := why_no_namespaces() or (len(os.sched_getaffinity(0)) < 32 and "needs 32 cores"):
        pytest.skip(why)
    command = [BENCH, "thousand", "--set", "steps=56", "--out", tmp_path / "out"]
    figures = subprocess.check_output(command, text=True)
    grow_s, *later_s = map(float, re.findall(r" stall_s=(-?[\d.]+)", figures))
    copies = min(map(int, re.findall(r" least_copies=(\d+)", figures)))
    assert copies >= 2
    assert later_s[-1] <= 2, "the release stalled"
    if (stall_s := max(grow_s, *later_s)) > 2:
        pytest.fail(f"the grow stalled for {stall_s} s")

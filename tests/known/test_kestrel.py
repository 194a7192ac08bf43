"""Kestrel's own resizes, in the simulator. A quarter of the nodes each have their full share."""

import json
import subprocess

import pytest
from harness import program
from harness.known import still_open


@still_open("kestrels-reclaim-is-too-slow.md")
def test_200_of_256_nodes_go_with_their_save_whole_at_the_measured_rate():
    story = {"nodes": 64, "tiles": 3200, "state_bytes": 1.5e12, "link_mbit": 13900}
    story["acts"] = [{"release": 50}]
    figures = json.loads(subprocess.check_output(program("bellows-story", json.dumps(story))))
    (act,) = figures["acts"]
    # Leavers go in the last two seconds only because their time is up.
    if act["all_gone_s"] > 117:
        pytest.fail(f"{act['all_gone_s']:.0f} s, of the {act['estimate_s']:.0f} s that it needs")


@still_open("a-crash-makes-a-deep-drain-late.md")
def test_200_of_256_nodes_go_in_time_though_a_node_crashes():
    story = {"nodes": 64, "tiles": 3200, "state_bytes": 1.5e12, "link_mbit": 16250}
    story |= {"superstep_s": 5.2, "acts": [{"release": 50, "crash_after_s": 20}]}
    figures = json.loads(subprocess.check_output(program("bellows-story", json.dumps(story))))
    assert not figures["failure"]
    if (took_s := figures["acts"][0]["all_gone_s"]) > 117:
        pytest.fail(f"the last leaver went after {took_s:.0f} s, when its time was up")

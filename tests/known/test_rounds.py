"""Rounds in which the check of the promises met a bug that has no shorter test yet."""

import subprocess
import sys
from itertools import pairwise

import pytest
import strict
from rig.network import why_no_namespaces
from rig.programs import ROOT

pytestmark = pytest.mark.timeout(1500)


def open_at_times(page):
    """A seed fixes the faults, but not how the processes race, so such a round may pass."""
    return pytest.mark.xfail(raises=pytest.fail.Exception, reason=f"journal/bugs/{page}")


def play(command, folder):
    if why := why_no_namespaces():
        pytest.skip(why)
    tool, *options = command.split()
    subprocess.run([sys.executable, ROOT / "tests" / "faults" / tool, *options, "--out", folder])
    (path,) = folder.rglob("record.jsonl")
    return strict.Record(strict.read(path))


def long_supersteps(record):
    steps = pairwise(record.events("step"))
    return [now["step"] for before, now in steps if now["t"] - before["t"] > 10]


@open_at_times("no-saves-on-thin-links.md")
def test_saves_go_on_over_thin_links(tmp_path):
    record = play("promise_check.py --scenes calm --seed 930134", tmp_path)
    if breaches := [text for promise, text in strict.judge(record) if promise == "D13"]:
        pytest.fail(breaches[0])


def test_one_long_kernel_holds_no_later_superstep(tmp_path):
    record = play("campaign.py --sick --program marsh --seed 932200 --faults 5", tmp_path)
    if any(0 < later - first < 4 for first, later in pairwise(long_supersteps(record))):
        pytest.fail(f"these supersteps took over 10 s: {long_supersteps(record)}")


@open_at_times("an-estimate-can-be-a-third-too-long.md")
def test_a_release_takes_as_long_as_its_estimate(tmp_path):
    record = play("promise_check.py --scenes estimates --seed 981080", tmp_path)
    if breaches := [text for promise, text in strict.judge(record) if promise == "D30"]:
        pytest.fail(breaches[0])


@open_at_times("a-short-notice-does-not-survive-a-fault.md")
def test_a_notice_of_five_seconds_costs_no_rollback(tmp_path):
    record = play("promise_check.py --scenes aftermath --seed 1700015", tmp_path)
    if breaches := [text for promise, text in strict.judge(record) if promise == "B7"]:
        pytest.fail(breaches[0])


def test_a_resume_waits_for_no_node_that_has_exited(tmp_path):
    record = play("promise_check.py --scenes amends --seed 982043", tmp_path)
    if waits := [entry for entry in record.of["gave_up"] if entry["what"] == "a superstep"]:
        pytest.fail(f"the job stood {record.at(waits[0]['t'])}")


@open_at_times("a-copy-that-cannot-be-opened-suspends-the-job.md")
def test_a_want_of_open_files_that_passes_does_not_suspend_the_job(tmp_path):
    record = play("promise_check.py --scenes nodescriptors --seed 4102020", tmp_path)
    if stops := record.events("suspended", cause="ordinary"):
        pytest.fail(stops[0]["why"])


@open_at_times("a-full-disk-gets-a-writers-node-blamed.md")
def test_no_node_is_blamed_for_a_file_that_waits_for_room(tmp_path):
    record = play("promise_check.py --scenes storewitness --seed 4201006", tmp_path)
    if blamed := record.events("sick"):
        pytest.fail(blamed[0]["why"])

"""A loop that keeps state outside the freeze is stopped when it uses that: see squirrel.cpp."""

import shutil
import sys
from pathlib import Path

import pytest
from harness import BIN, program
from harness.known import still_open
from test_hidden_state import REFUSAL, TILE, alone, assert_is_refused_alone, digest_alone

PROGRAMS = Path(__file__).parents[1] / "programs"
ITERATIONS = 100
WRONG = """heap used-up library beside-a-log beside-a-thread beside-a-clock beside-large-scratch
at-the-top from-the-last once-more line beside-threads beside-proc beside-a-dump""".split()
FROZEN = {
    **dict.fromkeys(set(WRONG) - {"library"} | {"count", "emitted-count"}, "'store'"),
    **dict.fromkeys(["cache", "table"], "memory that belongs to"),
    "static-string": "'line'",
    "static-timer": "'spent'",
}
WITH_FILES = """beside-a-command beside-a-pipe writer-behind scratch-file request failed-dumps
steering failed-command new-log precise-log precise-again precise-class precise-clog precise-static
precise-opening precise-locale precise-grouped precise-words""".split()
VERDICT = "in a library or an unchecked variable"


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    (tmp_path / "home").mkdir()
    monkeypatch.chdir(tmp_path / "home")


@pytest.mark.parametrize("way", sorted(FROZEN))
def test_the_freeze_stops_the_iteration_that_sets_it(way):
    assert_is_refused_alone(program("squirrel", way, ITERATIONS), FROZEN[way])


@pytest.mark.parametrize("way", WRONG)
def test_one_process_is_stopped(way):
    run = alone(program("squirrel", way, ITERATIONS), BELLOWS_UNCHECKED="store")
    assert run.returncode == 1 and VERDICT in run.stderr, run.stderr


@pytest.mark.parametrize("way", WRONG)
def test_a_job_is_stopped_before_it_saves_what_depends_on_the_state(job, way):
    job.run(2, program("squirrel", way, ITERATIONS), tile=TILE, save_every=5, unchecked="store")
    assert job.runner.wait() == 1
    assert VERDICT in job.events.wait("failed")["why"]
    assert not any(job.events.all(event) for event in ("sick", "set_aside", "lost"))
    used_at = {"at-the-top": 57, "from-the-last": 21, "line": 58, "once-more": 58}.get(way, 115)
    assert all(saved["step"] < used_at for saved in job.events.all("saved"))


@pytest.mark.parametrize(
    "way, unchecked",
    [
        ("coarse-timing", ""),
        ("heap-report", ""),
        ("static-string", "line"),
        ("static-timer", "spent"),
    ],
)
def test_a_correct_job_is_left_alone(job, way, unchecked):
    command = program("squirrel", way, ITERATIONS)
    job.run(2, command, tile=TILE, unchecked=unchecked or None)
    assert job.digest() == digest_alone(command, BELLOWS_UNCHECKED=unchecked)


@pytest.mark.parametrize("way", WITH_FILES)
def test_a_loop_that_keeps_a_stream_or_changes_a_file_is_refused(way):
    Path("request").touch()
    run = alone(program("squirrel", way, ITERATIONS))
    assert run.returncode != 0 and "digest" not in run.stdout and "the program " in run.stderr
    assert [(path.name, path.stat().st_size) for path in Path().iterdir()] == [("request", 0)]


def test_no_check_repeats_what_the_loop_writes():
    digest_alone(program("squirrel", "log-and-timing", ITERATIONS))
    assert Path("files/log").read_text().split() == [str(nth) for nth in range(ITERATIONS)]


@pytest.fixture
def squirrel_py(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    return [sys.executable, shutil.copy(PROGRAMS / "squirrel.py", Path.cwd())]


@pytest.mark.parametrize("habit", "nothing save savez savetxt h5py thread proc".split())
def test_a_python_loop_is_stopped_whatever_else_it_does(job, squirrel_py, habit):
    assert_is_refused_alone([*squirrel_py, habit], "'flags'")
    run = job.attempt("run", "--", *squirrel_py, habit, nodes=1, tile=TILE)
    assert run.returncode == 1 and REFUSAL in run.stderr and "'flags'" in run.stderr


@pytest.mark.parametrize("habit", "nothing save savez savetxt h5py thread proc".split())
def test_so_it_is_by_the_witness_if_its_state_is_vouched_for(job, squirrel_py, habit):
    assert VERDICT in alone([*squirrel_py, habit], BELLOWS_UNCHECKED="flags").stderr
    job.run(1, [*squirrel_py, habit], tile=TILE, unchecked="flags")
    assert job.runner.wait() == 1
    assert VERDICT in job.events.wait("failed")["why"]


@still_open("a-dump-hid-a-librarys-state.md")
def test_and_beside_a_fork(squirrel_py):
    run = alone([*squirrel_py, "fork"], BELLOWS_UNCHECKED="flags")
    assert run.returncode == 0 or VERDICT in run.stderr, run.stderr
    if run.returncode == 0:
        pytest.fail("the witness has given no verdict")


@pytest.mark.parametrize("habit", ["size", "growth"])
def test_a_loop_may_heed_the_size_of_its_draft(squirrel_py, habit):
    """It ends before its flag is set."""
    assert digest_alone([*squirrel_py, habit, "4"]) == digest_alone([*squirrel_py, "nothing", "4"])


@pytest.mark.parametrize("way", ["emitted-count", "count-at-the-top"])
def test_check_mode_finds_state_without_the_witness(way):
    run = alone(program("squirrel", way, 10), BELLOWS_CHECK="1", BELLOWS_UNCHECKED="store,loop")
    assert run.returncode == 1 and "superstep 1: it is impure" in run.stderr, run.stderr


def test_the_witness_can_be_turned_off():
    assert digest_alone(program("squirrel", "library", ITERATIONS), BELLOWS_UNCHECKED="loop")


def test_a_kernel_may_leave_a_rounding_mode():
    assert digest_alone(program("squirrel", "environment", 10), SQUIRREL_ROUNDS="1")

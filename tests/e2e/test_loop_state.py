"""A loop that keeps state for itself is stopped when it uses that: see squirrel.cpp."""

import shutil
import sys
from pathlib import Path

import pytest
from harness import BIN, program
from harness.known import still_open
from test_hidden_state import TILE, alone, digest_alone

PROGRAMS = Path(__file__).parents[1] / "programs"
ITERATIONS = 100
WRONG = """heap used-up library beside-a-log beside-a-thread beside-a-clock beside-large-scratch
at-the-top from-the-last once-more line beside-threads beside-proc beside-a-command
beside-a-dump""".split()
VERDICT = "on the heap or in a library"


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    (tmp_path / "home").mkdir()
    monkeypatch.chdir(tmp_path / "home")


@pytest.mark.parametrize("way", WRONG)
def test_one_process_is_stopped(way):
    run = alone(program("squirrel", way, ITERATIONS))
    assert run.returncode == 1 and VERDICT in run.stderr, run.stderr


@pytest.mark.parametrize("way", WRONG)
def test_a_job_is_stopped_before_it_saves_what_depends_on_the_state(job, way):
    job.run(2, program("squirrel", way, ITERATIONS), tile=TILE, save_every=5)
    assert job.runner.wait() == 1
    assert VERDICT in job.events.wait("failed")["why"]
    assert not any(job.events.all(event) for event in ("sick", "set_aside", "lost"))
    used_at = {"at-the-top": 57, "from-the-last": 21, "line": 58, "once-more": 58}.get(way, 115)
    assert all(saved["step"] < used_at for saved in job.events.all("saved"))


@pytest.mark.parametrize(
    "way", "cache coarse-timing static-string heap-report writer-behind".split()
)
def test_a_correct_job_is_left_alone(job, way):
    command = program("squirrel", way, ITERATIONS)
    job.run(2, command, tile=TILE)
    assert job.digest() == digest_alone(command)


@pytest.mark.parametrize(
    "way", "scratch-file request removal failed-dumps steering failed-command new-log".split()
)
def test_files_that_a_copy_finds_otherwise_prove_nothing(way):
    Path("request").touch()
    assert digest_alone(program("squirrel", way, ITERATIONS))


def test_no_check_repeats_what_the_loop_writes():
    digest_alone(program("squirrel", "log-and-timing", ITERATIONS))
    assert Path("log").read_text().split() == [str(nth) for nth in range(ITERATIONS)]


def test_nor_a_command_that_it_starts():
    digest_alone(program("squirrel", "beside-a-command", 40))
    assert Path("commands").read_text() == "\n" * 40


@pytest.mark.parametrize("habit", "nothing save savez savetxt h5py thread proc command".split())
@pytest.mark.parametrize("is_job", [False, True])
def test_a_python_loop_is_stopped_whatever_else_it_does(job, monkeypatch, habit, is_job):
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    command = [sys.executable, shutil.copy(PROGRAMS / "squirrel.py", Path.cwd()), habit]
    if is_job:
        job.run(1, command, tile=TILE)
        assert job.runner.wait() == 1
    assert VERDICT in (job.events.wait("failed")["why"] if is_job else alone(command).stderr)


@pytest.mark.parametrize("way", "log again class clog static opening".split())
def test_a_streams_format_moves_with_the_loop(job, way):
    job.start("abc", program("squirrel", f"precise-{way}", 10**9), tile=TILE)
    for _ in range(2):
        job.events.wait("step", after=job.events.mark())
        job.release(job.status()["coordinator"])
    job.command("suspend")
    step = job.events.wait("suspended")["step"]
    job.run(1)
    job.events.wait("step", step=step + 100)
    job.command("suspend")
    assert set(Path("log").read_text().split()) == {"0.333333333333"}


def test_a_passing_format_does_not_outlast_a_rollback(job):
    job.start("abc", program("squirrel", "precise-again", 10**9), tile=TILE)
    job.events.wait("saved")
    job.nodes[min(set("abc") - {job.status()["coordinator"]})].kill()
    job.events.wait("rollback")
    reached = job.events.wait("step", after=job.events.mark())["step"]
    job.events.wait("step", step=reached + 100)
    job.command("suspend")
    assert set(Path("log").read_text().split()) == {"0.333333333333"}


@pytest.mark.parametrize("way", ["log", "static", "opening"])
def test_a_format_that_was_set_once_outlasts_a_return_to_the_start(job, way):
    job.start("abc", program("squirrel", f"precise-{way}", 10**9), tile=TILE, save_every=10**8)
    job.events.wait("step", step=10)
    job.nodes[min(set("abc") - {job.status()["coordinator"]})].kill()
    assert job.events.wait("rollback")["step"] <= 1
    reached = job.events.wait("step", after=job.events.mark())["step"]
    job.events.wait("step", after=job.events.mark())
    job.command("suspend")
    lines = Path("log").read_text().split()
    assert set(lines) == {"0.333333333333"} and len(lines) >= reached


def test_a_passing_format_does_not_reach_the_other_run_in_check_mode():
    assert digest_alone(program("squirrel", "precise-again", 10), BELLOWS_CHECK="1")
    assert set(Path("log").read_text().split()) == {"0.333333333333"}


def test_the_loop_writes_each_line_once_in_check_mode():
    assert digest_alone(program("squirrel", "precise-log", 10), BELLOWS_CHECK="1")
    assert len(Path("log").read_text().split()) == 10


@pytest.mark.parametrize("way", ["emitted-count", "count-at-the-top"])
def test_check_mode_finds_state_without_the_witness(way):
    run = alone(program("squirrel", way, 10), BELLOWS_CHECK="1", BELLOWS_UNCHECKED="statics")
    assert run.returncode == 1 and "superstep 1: it is impure" in run.stderr, run.stderr


def test_a_streams_locale_moves_with_the_loop(job):
    job.run(1, program("squirrel", "precise-locale", 10**9), tile=TILE)
    job.events.wait("step", step=10)
    job.command("suspend")
    assert job.runner.wait() == 0
    assert set(Path("log").read_text().split()) == {"0,333333333333"}
    step = job.events.wait("suspended")["step"]
    job.run(1)
    job.events.wait("step", step=step + 100)
    job.command("suspend")
    assert set(Path("log").read_text().split()) == {"0,333333333333"}


def test_a_passing_locale_does_not_outlast_a_rollback(job):
    job.start("abc", program("squirrel", "precise-grouped", 10**9), tile=TILE)
    job.events.wait("saved")
    job.nodes[min(set("abc") - {job.status()["coordinator"]})].kill()
    job.events.wait("rollback")
    job.events.wait("step", after=job.events.mark())
    job.release(job.status()["coordinator"])
    job.events.wait("step", after=job.events.mark())
    job.command("suspend")
    assert set(Path("log").read_text().split()) == {"12'34'567,5"}


@still_open("a-replay-kept-a-passing-format.md")
def test_a_locales_words_move_with_the_loop_too(job):
    job.command("run", "--", *program("squirrel", "precise-words", 10), nodes=1, threads=1)
    job.command("amend", "--", *program("squirrel", "precise-words", 20))
    job.command("run", nodes=1, threads=1)
    assert "ja" in Path("log").read_text()
    if "true" in Path("log").read_text():
        pytest.fail("the locale's word is lost")


def test_unchecked_statics_lift_the_rule():
    assert digest_alone(program("squirrel", "heap", ITERATIONS), BELLOWS_UNCHECKED="statics")


def resume_between_setting_and_use(job, way):
    job.run(1, program("squirrel", way, 40), tile=TILE)
    assert job.runner.wait() == 0
    job.command("amend", "--", *program("squirrel", way, ITERATIONS))
    job.run(1)
    return job.runner.wait()


@pytest.mark.parametrize("way", "heap used-up beside-a-log at-the-top once-more line".split())
def test_state_that_first_matters_after_a_resume_is_not_lost(job, way):
    assert resume_between_setting_and_use(job, way) == 1
    assert VERDICT in job.events.wait("failed")["why"]


def test_a_cache_that_another_process_has_filled_is_not_missed(job):
    assert resume_between_setting_and_use(job, "table") == 0
    right = digest_alone(program("squirrel", "table", ITERATIONS))
    assert job.events.all("finished")[-1]["digest"] == right


@still_open("heap-state-can-be-lost-before-it-matters.md")
def test_nor_is_a_count(job):
    if resume_between_setting_and_use(job, "count") != 0:
        return
    right = digest_alone(program("squirrel", "count", ITERATIONS), BELLOWS_UNCHECKED="statics")
    if job.events.all("finished")[-1]["digest"] != right:
        pytest.fail("it finished with a count that began again")


@still_open("a-dump-hid-the-loops-state.md")
def test_a_loop_that_reads_a_commands_output_is_stopped_too():
    if alone(program("squirrel", "beside-a-pipe", ITERATIONS)).returncode == 0:
        pytest.fail("it finished")


def test_a_kernel_that_builds_a_table_may_leave_a_rounding_mode():
    assert digest_alone(program("squirrel", "cache", 10), SQUIRREL_ROUNDS="1")

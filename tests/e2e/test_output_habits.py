"""A program's own files should come out as for one process, and should never stop its job."""

import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import pytest
from harness import BIN, Job, program
from harness.known import still_open


@pytest.fixture(autouse=True)
def home(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "home").mkdir()
    monkeypatch.chdir(tmp_path / "home")
    monkeypatch.setenv("PYTHONPATH", os.fspath(BIN.parent / "python"))


def habit(name: str, iterations: int = 250) -> tuple[str, ...]:
    script = Path(__file__).with_name("output_habits.py")
    return (sys.executable, str(script), name, str(iterations))


def numbers(name: str) -> list[int]:
    return [int(word) for word in Path(name).read_text().split()]


def reach(job: Job, step: int) -> None:
    job.wait_status(lambda status: status["step"] >= step, f"step {step}")


def roll_back_across(job: Job, step: int, *, kills_coordinator: bool = False) -> None:
    """The job has no saves, and has been resumed from a checkpoint before that step."""
    reach(job, step + 10)
    status = job.status()
    victim = next(
        node
        for node in status["nodes"]
        if (node["name"] == status["coordinator"]) == kills_coordinator
    )
    os.kill(victim["pid"], signal.SIGKILL)
    job.events.wait("rollback")


def go_on_from_a_checkpoint(
    job: Job, short: Sequence[Any], long: Sequence[Any], **options: Any
) -> None:
    job.command("run", "--", *short, nodes=1, threads=1, tile=16, save_every=10**6, **options)
    job.command("amend", "--", *long)
    job.run(3)


def finish_soon(job: Job, command: Callable[[int], Sequence[Any]], steps: int = 1) -> int:
    """Gives the number of iterations, each of so many `steps`. It is beyond any first try's."""
    job.command("suspend")
    assert job.runner.wait() == 0
    last = (max(event["step"] for event in job.events.all("step")) // steps // 50 + 2) * 50
    job.command("amend", "--", *command(last), unchecked="audits")
    job.command("run", nodes=1, threads=1)
    return last


def rolled_back(job: Job, name: str, *, kills_coordinator: bool = False, **options: Any) -> int:
    go_on_from_a_checkpoint(job, habit(name, 13), habit(name, 10**6), **options)
    roll_back_across(job, 60, kills_coordinator=kills_coordinator)
    reach(job, 70)
    return finish_soon(job, lambda last: habit(name, last))


def test_a_copy_made_before_the_first_write_spares_the_originals_log(job: Job) -> None:
    job.run(1, habit("late", 150), tile=16)
    reach(job, 3)
    job.command("suspend")
    assert job.runner.wait() == 0
    assert not Path("run.log").exists()
    with Job(job.folder / "copy") as copy:
        subprocess.run(["cp", "-a", job.path, copy.path], check=True)
        result = copy.attempt("run", nodes=1, threads=1)
    if Path("run.log").exists():
        pytest.fail(f"the copy wrote the original's log, and exited with {result.returncode}")
    assert result.returncode > 0 and "amend" in result.stderr


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_program_may_end_by_exec(job: Job, nodes: int) -> None:
    job.command("run", "--", *habit("exec", 5), nodes=nodes, threads=1, tile=16)
    job.command("run", nodes=1, threads=1)
    assert Path("post.log").read_text() == "done\n"


@pytest.mark.parametrize("name", ["thread", "pool"])
def test_the_lines_of_a_joined_thread_keep_their_place(job: Job, name: str) -> None:
    job.command("run", "--", *habit(name, 20), nodes=1, threads=1)
    lines = Path("run.log").read_text().splitlines()
    assert lines == [f"{word} {n}" for n in range(1, 21) for word in ("step", "values")]


@pytest.mark.parametrize("kills_coordinator", [False, True])
def test_a_rollback_takes_a_fortran_unit_back_to_its_earlier_file(
    job: Job, kills_coordinator: bool
) -> None:
    def command(iterations: int) -> Sequence[Any]:
        return program("idioms_fortran", iterations, "parts", "sums", "slow")

    go_on_from_a_checkpoint(job, command(13), command(10**6))
    roll_back_across(job, 200, kills_coordinator=kills_coordinator)
    reach(job, 210)
    last = finish_soon(job, command, steps=2)
    assert set(numbers("part0")) == set(range(1, 101))
    assert set(numbers("part1")) == set(range(101, min(last, 200) + 1))


@pytest.mark.parametrize(
    "name, unchecked", [("rotation", None), ("chain", "*.log"), ("folders", None)]
)
def test_a_rollback_keeps_the_lines_of_a_rotated_log(
    job: Job, name: str, unchecked: str | None
) -> None:
    last = rolled_back(job, name, unchecked=unchecked)
    found = {number for log in Path().rglob("*.log") for number in numbers(str(log))}
    assert found == set(range(1, last + 1))


def test_also_if_the_jobs_folder_was_full_at_the_rotation(tmp_path: Path, small_disk: Any) -> None:
    folder, resize = small_disk
    resize("200m")
    with Job(tmp_path / "processes", folder / "job") as job:
        go_on_from_a_checkpoint(job, habit("late-rotation", 13), habit("late-rotation", 10**6))
        reach(job, 15)
        resize(shutil.disk_usage(folder).used + 2**20)
        subprocess.run(["dd", "if=/dev/zero", f"of={folder}/filler", "bs=64k"], capture_output=True)
        reach(job, 155)
        resize("200m")
        roll_back_across(job, job.status()["step"] + 10)
        reach(job, 160)
        last = finish_soon(job, lambda last: habit("late-rotation", last))
    assert set(numbers("spinup.log") + numbers("run.log")) == set(range(1, last + 1))


@pytest.mark.parametrize("kills_coordinator", [False, True])
def test_a_loop_may_prune_its_folders_again_after_a_rollback(
    job: Job, kills_coordinator: bool
) -> None:
    last = rolled_back(job, "pruning", kills_coordinator=kills_coordinator)
    assert os.listdir() == [f"dump{last}"]


@pytest.mark.parametrize("name, each", [("staging", 1), ("careful", 1), ("batches", 10)])
def test_a_loop_may_stage_its_folders_again_after_a_rollback(
    job: Job, name: str, each: int
) -> None:
    ends = range(each, rolled_back(job, name) + 1, each)
    found = {folder: set(numbers(f"{folder}/step")) for folder in os.listdir()}
    assert found == {f"dump{end}": set(range(end - each + 1, end + 1)) for end in ends}


@pytest.mark.parametrize(
    "name, made",
    [
        ("link", "latest"),
        ("careful", "dump{}"),
        ("staging", "dump{}"),
        ("system", "dump{}.tar"),
        ("subprocess", "dump{}"),
    ],
)
def test_a_loop_that_stages_its_dumps_can_be_handed_over(job: Job, name: str, made: str) -> None:
    job.run(3, habit(name, 10**6), tile=16)
    reach(job, 10)
    job.release(job.status()["coordinator"])
    reach(job, job.status()["step"] + 10)
    job.command("suspend")
    assert job.runner.wait() == 0
    found = set(os.listdir())
    assert found and found == {made.format(n + 1) for n in range(len(found))}


@pytest.mark.parametrize("piped", ["none", "sorted", "packed"])
def test_a_replay_does_not_undo_what_commands_have_done(job: Job, piped: str) -> None:
    job.run(3, habit(f"finishing-{piped}", 10**6), tile=16)
    reach(job, 10)
    job.release(job.status()["coordinator"])
    reach(job, job.status()["step"] + 10)
    job.command("suspend")
    assert job.runner.wait() == 0
    assert {path.read_text() for path in Path().glob("sorted*")} == {"1\n2\n"}
    assert {path.suffix for path in Path().glob("packed*")} == {".gz"}


def contents_after_a_handover(job: Job, name: str) -> set[str]:
    job.run(2, habit(name, 10**6), tile=16)
    reach(job, 10)
    job.release(job.status()["coordinator"])
    reach(job, job.status()["step"] + 10)
    job.command("suspend")
    assert job.runner.wait() == 0
    assert not job.events.all("rollback")
    return {path.read_text() for path in Path().iterdir()}


@pytest.mark.parametrize("name", ["piped-chain", "chain-in-folder", "chain-to-file", "wildcard"])
def test_a_replay_runs_all_of_a_chain_of_commands(job: Job, name: str) -> None:
    assert contents_after_a_handover(job, name) == {"done\n"}


def test_a_replayed_command_leaves_its_result_as_it_was(job: Job) -> None:
    job.run(2, habit("tails", 1), tile=16)
    reach(job, 5)
    job.release(job.status()["coordinator"])
    job.digest()
    assert [numbers(f"last{step}")[0] for step in range(1, 151)] == list(range(1, 151))


def test_a_replay_cuts_no_file_back_to_its_last_command(job: Job) -> None:
    job.run(2, habit("shot", 1), tile=16)
    reach(job, 5)
    job.release(job.status()["coordinator"])
    job.digest()
    assert numbers("shot") == list(range(151))


def test_a_repeated_kernel_runs_all_of_a_chain_of_commands(job: Job) -> None:
    job.command("run", "--", *habit("relay", 20), nodes=1, threads=1)
    assert not os.listdir()


def test_a_replay_spares_what_system_has_finished_by_a_wildcard(job: Job) -> None:
    contents = contents_after_a_handover(job, "wildcard-system")
    if "raw\n" in contents:
        pytest.fail("a table is raw again")
    assert contents == {"done\n"}


def test_a_resumed_iteration_may_rename_the_last_ones_file(job: Job) -> None:
    job.run(1, habit("latest", 200), tile=16)
    reach(job, 5)
    job.command("suspend")
    assert job.runner.wait() == 0
    result = job.attempt("run", nodes=1, threads=1)
    if result.returncode != 0 and "FileNotFoundError" in result.stderr:
        pytest.fail(result.stderr)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("name", ["failing-system", "failing-subprocess"])
def test_a_repeat_hears_that_its_command_has_failed(job: Job, name: str) -> None:
    job.run(3, habit(name, 10**6), tile=16)
    reach(job, 10)
    job.release(job.status()["coordinator"])
    reach(job, job.status()["step"] + 10)


@pytest.mark.parametrize("name", ["scratch", "solver"])
def test_a_kernel_may_compute_through_scratch_files(job: Job, name: str) -> None:
    job.run(2, habit(name, 100), tile=16)
    job.digest()


@pytest.mark.parametrize("name, unchecked", [("child", None), ("station", "run.log")])
def test_a_repeated_kernel_adds_no_lines(job: Job, name: str, unchecked: str | None) -> None:
    job.command("run", "--", *habit(name, 20), nodes=1, threads=1, unchecked=unchecked)
    lines = numbers("run.log")
    assert len(lines) == len(set(lines)) == 20


@still_open("some-writes-escape-a-repeat.md")
def test_nor_does_its_command_whose_output_it_reads(job: Job) -> None:
    job.command("run", "--", *habit("piped", 20), nodes=1, threads=1)
    lines = numbers("run.log")
    assert len(set(lines)) == 20
    if len(lines) > 20:
        pytest.fail(f"lines are repeated: {lines}")


def dump_of_second_process(job: Job, first_dumps: int) -> list[int]:
    job.command("run", "--", *habit("unclosed", first_dumps * 30 + 10), nodes=1, threads=1)
    assert numbers("dump")[-1] == first_dumps * 30
    job.command("amend", "--", *habit("unclosed", first_dumps * 30 + 40))
    job.command("run", nodes=1, threads=1)
    return numbers("dump")


def test_the_next_process_replaces_a_dump_that_a_kernel_left_open(job: Job) -> None:
    assert dump_of_second_process(job, 2) == [90]


@still_open("a-kernels-unclosed-dump-counts-as-a-log.md")
def test_also_if_no_process_has_made_two(job: Job) -> None:
    if 30 in (dump := dump_of_second_process(job, 1)):
        pytest.fail(f"the dump was added to: {dump}")
    assert dump == [60]


def test_the_loop_waits_for_kernels_that_write_files(job: Job) -> None:
    job.command("run", "--", *habit("parts", 30), nodes=2, threads=1, tile=16)
    assert [path.read_text() for path in Path().iterdir()] == ["heading cells"] * 30


def test_also_the_first_time_that_a_routine_phase_writes_one(job: Job) -> None:
    job.command("run", "--", *habit("late-parts", 30), nodes=1, threads=1)
    assert [path.read_text() for path in Path().iterdir()] == ["heading cells"] * 10


def test_a_loop_that_has_run_ahead_of_a_dump_is_stopped(job: Job) -> None:
    result = job.attempt("run", "--", *habit("late-bare-parts", 30), nodes=1, threads=1)
    if Path("dump21").exists():  # The machine was too busy for the loop to run ahead.
        assert result.returncode == 0
    else:
        assert result.returncode > 0 and "before kernels wrote" in result.stderr


def test_but_not_for_a_command_that_takes_no_file(job: Job) -> None:
    job.command("run", "--", *habit("late-heartbeat-parts", 30), nodes=1, threads=1)
    assert Path("dump.tmp").read_text().endswith("cells")


@pytest.mark.parametrize(
    "name, file, end", [("listed", "index", "dump.tmp\n"), ("ended", "dump.tmp", "cells.\n")]
)
def test_an_echo_may_take_a_dump(job: Job, name: str, file: str, end: str) -> None:
    result = job.attempt("run", "--", *habit(f"late-{name}-parts", 21), nodes=1, threads=1)
    if result.returncode == 0:  # The machine was too busy for the loop to run ahead.
        assert Path(file).read_text().endswith(end)
    else:
        assert "before kernels wrote" in result.stderr


@still_open("five-ordinary-habits-were-misjudged.md")
def test_any_harmless_command_may_follow_a_first_dump(new_job: Callable[[], Job]) -> None:
    for _ in range(10):  # The machine may be too busy for the loop to run ahead.
        result = new_job().attempt("run", "--", *habit("late-idle-parts", 30), nodes=1, threads=1)
        if "before kernels wrote" in result.stderr:
            pytest.fail("the job is stopped")
        assert result.returncode == 0


def test_a_handover_spares_what_kernels_have_put_into_an_open_dump(job: Job) -> None:
    job.run(3, habit("open-parts", 1), tile=16)
    reach(job, 5)
    job.release(job.status()["coordinator"])
    job.digest()
    assert Path("dump1").read_text() == "heading cells"


def test_a_resume_does_not_repeat_a_footer_that_the_loop_moves(job: Job) -> None:
    job.run(1, habit("collection", 150), tile=16)
    reach(job, 5)
    job.command("suspend")
    assert job.runner.wait() == 0
    job.command("run", nodes=1, threads=1)
    assert numbers("run.log") == [*range(1, 151), 0]


def test_a_log_may_be_flushed_by_endfile_and_backspace(job: Job) -> None:
    def command(iterations: int) -> Sequence[Any]:
        return program("idioms_fortran", iterations, "ended", "slow")

    job.run(3, command(10**6), tile=8)
    reach(job, 20)
    job.release(job.status()["coordinator"])
    reach(job, job.status()["step"] + 20)
    last = finish_soon(job, command, steps=2)
    assert numbers("ended.log") == list(range(1, last + 1))


def test_a_backspace_in_a_log_stops_the_job(job: Job) -> None:
    result = job.attempt("run", "--", *program("idioms_fortran", 5, "back"), nodes=1, threads=1)
    assert result.returncode > 0 and "back.log at a place that differs" in result.stderr


@pytest.mark.parametrize("first_part", [5, 15])
def test_a_units_first_record_replaces_an_earlier_runs(job: Job, first_part: int) -> None:
    Path("later.log").write_text("7\n" * 50)
    job.command("run", "--", *program("idioms_fortran", first_part, "later"), nodes=1, threads=1)
    job.command("amend", "--", *program("idioms_fortran", 35, "later"))
    job.command("run", nodes=1, threads=1)
    assert numbers("later.log") == [10, 20, 30]


@pytest.mark.parametrize(
    "name", ["renamed", "moved", "moved-by-child", "moved-twice", "moved-by-copy", "station-moved"]
)
def test_a_job_that_has_renamed_its_log_is_extended_only_with_that_log(job: Job, name: str) -> None:
    job.command("run", "--", *habit(name, 5), nodes=1, threads=1)
    assert "rename that back" in job.refused("amend", "--", *habit(name, 10))
    os.rename("results", "run.log")
    job.command("amend", "--", *habit(name, 10))
    job.command("run", nodes=1, threads=1)
    assert numbers("results") == list(range(1, 11))


def test_a_closing_command_does_not_run_at_a_suspension(job: Job) -> None:
    job.run(1, habit("moved-by-child", 10**6))
    reach(job, 5)
    job.command("suspend")
    assert job.runner.wait() == 0
    assert os.listdir() == ["run.log"]


def test_a_kernel_may_write_a_heading_at_its_first_use(job: Job) -> None:
    job.command("run", "--", *habit("heading", 5), nodes=1, threads=1, unchecked="statics")
    if not Path("run.log").read_text():
        pytest.fail("the heading is lost")
    assert Path("run.log").read_text() == "heading\n"

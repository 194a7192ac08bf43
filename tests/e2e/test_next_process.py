"""The process that takes the loop over must go on with its files as the last one left them."""

import os
import subprocess
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import pytest
from harness import Job, program
from harness.known import still_open
from test_file_idioms import contents, differences, fill, go_on, left_by_one_process, suspend
from test_output_habits import home  # noqa: F401
from test_output_habits import finish_soon, go_on_from_a_checkpoint, numbers, roll_back_across

Command = Callable[[int], Sequence[Any]]
SCRIPT = """
import os, sys, time, bellows
{main}
program = bellows.Program((64,))
u, total = program.field("u"), program.sum("total")
@program.phase(updates=u, reduces=total)
def work(tile):
    time.sleep(0.005 * tile.box.contains(32))
    {kernel}
def iterate(loop):
    n, last = loop.iteration + 1, int(sys.argv[1])
    {before}
    loop.run(work).result(total)
    {after}
    return n < last
try:
    program.run(iterate)
finally:
    {end}
"""


def script(
    main: str = "", before: str = "", after: str = "", end: str = "pass", kernel: str = ""
) -> Command:
    path = Path("../model.py").resolve()
    path.write_text(SCRIPT.format(main=main, before=before, after=after, end=end, kernel=kernel))
    return lambda iterations: (sys.executable, os.fspath(path), str(iterations))


def differences_of_an_extension(job: Job, command: Command, **earlier: str) -> int:
    fill(".", earlier)
    job.command("run", "--", *command(15), nodes=1, threads=1)
    job.command("amend", "--", *command(35))
    job.command("run", nodes=1, threads=1)
    return int(differences(contents("."), left_by_one_process(command(35), earlier)))


def roll_back_and_catch_up(job: Job, step: int) -> None:
    roll_back_across(job, step)
    beyond = max(event["step"] for event in job.events.all("step")) + 20
    job.wait_status(lambda status: status["step"] > beyond, "the place of the crash")


def fortran(*words: str) -> Command:
    return lambda iterations: program("idioms_fortran", iterations, *words)


@pytest.mark.parametrize("word", "rare-lazy rare-once rare-flushed restart yearly framed".split())
def test_a_unit_goes_on_as_it_was_left(job: Job, word: str) -> None:
    assert not differences_of_an_extension(job, fortran(word), **{"rare.log": "7\n" * 5})


@still_open("a-units-other-statements-were-not-followed.md")
def test_also_if_an_earlier_iteration_has_rewound_it(job: Job) -> None:
    if differences_of_an_extension(job, fortran("state")):
        pytest.fail("the new record comes after the old one")


@still_open("a-successor-wrote-to-the-first-log.md")
def test_a_unit_that_main_has_only_opened_has_a_sequel_too(job: Job) -> None:
    if differences_of_an_extension(job, fortran("yearly", "bare")):
        pytest.fail("lines went to the first year's file")


def test_each_probe_goes_on_in_its_own_file(job: Job) -> None:
    assert not differences_of_an_extension(job, lambda last: program("squirrel", "probes", last))


@still_open("a-successor-wrote-to-the-first-log.md")
def test_a_sequel_may_have_any_name(job: Job) -> None:
    if differences_of_an_extension(job, lambda last: program("squirrel", "next-month", last)):
        pytest.fail("lines went to the first month's file")


@still_open("a-successor-wrote-to-the-first-log.md")
def test_kernels_on_other_nodes_go_on_in_the_sequel(job: Job) -> None:
    opening = "os.open('log%d', os.O_WRONLY | os.O_CREAT | os.O_APPEND)"
    command = script(
        main=f"log = {opening % 0}",
        kernel="os.write(log, b'%d ' % tile.step)",
        before=f"if n == 5: os.dup2(new := {opening % 1}, log); os.close(new)",
    )
    job.run(2, command(10**6), tile=16)
    job.wait_steady(2)
    go_on(job, 50)
    suspend(job)
    assert numbers("log1")
    if max(numbers("log0")) > 5:
        pytest.fail("later lines went to the first file")


@still_open("a-successor-wrote-to-the-first-log.md")
def test_a_rollback_takes_a_stream_back_to_its_earlier_file(job: Job) -> None:
    job.run(3, program("squirrel", "open-by-year", 10**9), tile=8, save_every=10**8)
    roll_back_across(job, 30)
    job.events.wait("step", after=job.events.mark())
    go_on(job, 30)
    suspend(job)
    if min(numbers("log1")) < 20:
        pytest.fail("the first year's lines were repeated in the second year's file")
    if len(job.events.all("coordinator")) > 1:
        pytest.skip("another process has taken the loop over")


@still_open("a-heading-after-a-command-is-doubled.md")
def test_a_heading_that_a_command_adds_to_is_written_once(job: Job) -> None:
    command = script(
        main="f = open('f', 'a', 1); print(1, file=f); os.system('echo 2 >> f'); print(3, file=f)"
    )
    job.command("run", "--", *command(3), nodes=1, threads=1)
    if numbers("f").count(3) > 1:
        pytest.fail("the line after the command's is repeated")
    assert numbers("f") == [1, 2, 3]


def test_check_mode_lets_the_last_iteration_close_its_log() -> None:
    command = script("f = open('f', 'w')", "print(n, file=f)", "if n == last: f.close()")
    subprocess.run(command(3), env=os.environ | {"BELLOWS_CHECK": "1"}, check=True)
    assert numbers("f") == [1, 2, 3]


def test_a_text_that_main_has_begun_to_read_keeps_its_place(job: Job) -> None:
    Path("deck").write_text("1\n2\n")
    command = script(
        main="f = open('deck', 'r+'); f.readline()",
        end="print(f.read(), file=open('rest', 'w'), flush=True)",
    )
    job.command("run", "--", *command(3), nodes=1, threads=1)
    assert numbers("rest") == [2]


def test_an_endfile_spares_what_others_have_added(job: Job) -> None:
    """The second process has to come to an ENDFILE before its first WRITE."""
    Path("rare.log").write_text("7\n")
    command = fortran("rare-appended", "sums", "slow")
    job.run(3, command(10**6), tile=8)
    for _ in range(2):
        go_on(job, 25)
        job.release(job.status()["coordinator"])
    last = finish_soon(job, command, steps=2)
    assert numbers("rare.log") == [7, *range(10, last + 1, 10)]


def test_each_year_has_its_lines_after_a_rollback_and_a_handover(job: Job) -> None:
    command = fortran("yearly", "sums", "slow")
    go_on_from_a_checkpoint(job, command(13), command(10**6))
    roll_back_and_catch_up(job, 70)
    job.release(job.status()["coordinator"])
    for year in range(finish_soon(job, command, steps=2) // 10):
        assert set(numbers(f"year{year}")) == set(range(10 * year + 1, 10 * year + 11))


@pytest.mark.parametrize("flag", ["O_TRUNC", "O_APPEND"])
def test_a_successor_leaves_a_rotated_log_alone(job: Job, flag: str) -> None:
    opening = f"os.open('log', os.O_WRONLY | os.O_CREAT | os.{flag})"
    command = script(
        main=f"log = {opening}",
        after=f"""os.write(log, b"%d " % n)
    if n == 5: os.rename("log", "first"); os.dup2(new := {opening}, log); os.close(new)""",
    )
    job.run(2, command(10**6), tile=16)
    go_on(job, 10)
    job.release(job.status()["coordinator"])
    go_on(job, 10)
    suspend(job)
    assert numbers("first") == [1, 2, 3, 4, 5]
    assert numbers("log") == list(range(6, numbers("log")[-1] + 1))


@pytest.mark.parametrize(
    "parts",
    [
        {"main": "f = open('f', 'w')", "before": "print(2, n, 'O', sep='\\n', file=f)"},
        {"before": "with open('f', 'a') as f: print(2, n, 'O', sep='\\n', file=f)"},
        {"main": "f = open('f', 'w')", "after": "f.write(f'[{n}]' + ',\\n' * (n < last))"},
        {"main": "f = open('f', 'w', encoding='utf-8-sig')", "after": "print(n, file=f)"},
        {"main": "f = open('f', 'wb')", "before": "os.pwrite(f.fileno(), bytes([n]), n)"},
        {"before": "os.system(f'echo {n} >> f')"},
        {
            "before": "os.write(os.open('f', os.O_WRONLY | os.O_CREAT | os.O_TRUNC), b'%d' % n)"
            "; os.system(f'echo {n} >> g')"
        },
    ],
    ids=["frames", "appended-frames", "list", "mark", "placed", "command", "replayed"],
)
def test_an_extended_job_has_each_record_once(job: Job, parts: dict[str, str]) -> None:
    end = "f.close()" if "main" in parts else "pass"
    assert not differences_of_an_extension(job, script(**parts, end=end))


@pytest.mark.parametrize("opener", ["gzip.open", "bz2.open", "lzma.open", "zipfile.ZipFile"])
def test_an_archive_may_not_be_left_open(job: Job, opener: str) -> None:
    main = f"import gzip, bz2, io, lzma, zipfile; f = {opener}('f', 'w')"
    assert "open for writing" in job.refused("create", "--", *script(main)(5), nodes=1)
    job.create(1, script(f"{main}; f.close(); g = {opener}(io.BytesIO(), 'w')")(5))


def test_a_leaver_adds_no_result_that_it_has_made_from_half_a_log(job: Job) -> None:
    Path("results").write_text("steps=7\n")
    command = script(
        after="with open('log', 'a') as log: print(n, file=log)",
        end="""if os.path.exists("log"):
        with open("results", "a") as f: print(f"steps={len(open('log').readlines())}", file=f)""",
    )
    job.run(1, command(10**6))
    go_on(job, 5)
    suspend(job)
    assert Path("results").read_text() == "steps=7\n"


@still_open("a-successor-wrote-to-the-first-log.md")
def test_a_log_may_be_rotated_by_its_size(job: Job) -> None:
    command = script(
        main="""import logging.handlers
logging.root.addHandler(logging.handlers.RotatingFileHandler("log", "a", 62, 9))""",
        after="logging.warning(100 + n)",
    )
    if differences_of_an_extension(job, command):
        pytest.fail("the replay has rotated the log once more")


@pytest.mark.parametrize(
    "main, before, after",
    [
        ("", "os.makedirs(f'd{n}', exist_ok=True); os.chdir(f'd{n}')", "os.chdir('..')"),
        (
            "import gc, netCDF4; gc.disable()",
            "f = netCDF4.Dataset(f'd{n}', 'w'); f.createVariable('v', 'f8')",
            "f.close()",
        ),
    ],
    ids=["folder", "dataset"],
)
def test_a_rollback_leaves_no_half_iteration(job: Job, main: str, before: str, after: str) -> None:
    command = script(main, before, after)
    go_on_from_a_checkpoint(job, command(13), command(10**6))
    roll_back_and_catch_up(job, 10)
    last = finish_soon(job, command)
    assert not job.events.all("fault")
    assert set(map(str, Path().rglob("*"))) == {f"d{n + 1}" for n in range(last)}


@still_open("a-rollback-left-half-an-iteration.md")
def test_nor_a_streams_passing_buffer(job: Job) -> None:
    job.run(3, program("squirrel", "passing-buffer", 10**9), tile=8, save_every=10**8)
    roll_back_across(job, 10)
    size = Path("log").stat().st_size
    go_on(job, 300)
    middle = Path("log").stat().st_size
    go_on(job, 300)
    suspend(job)
    assert size > 0
    if Path("log").stat().st_size == middle:
        pytest.fail("the log has ended at the rollback")


@pytest.mark.parametrize("way", ["open-by-step", "open-always", "next-unlike", "next-alike"])
def test_the_loop_may_open_a_stream(job: Job, way: str) -> None:
    command = program("squirrel", way, 35)
    job.command("run", "--", *command, nodes=1, threads=1)
    assert not differences(contents("."), left_by_one_process(command, {}))


def test_also_a_second_time_after_a_rollback(job: Job) -> None:
    job.run(3, program("squirrel", "open-once", 10**9), tile=8, save_every=10**8)
    roll_back_across(job, 10)
    job.events.wait("step", after=job.events.mark())
    go_on(job, 20)
    suspend(job)
    assert set(numbers("log")) >= set(range(3, job.status()["step"] - 1))
    assert numbers("log")[-1] < job.status()["step"] + 100


@still_open("a-replay-failed-an-open-stream.md")
def test_the_next_process_has_that_stream_open_too(job: Job) -> None:
    if differences_of_an_extension(job, lambda last: program("squirrel", "open-by-step", last)):
        pytest.fail("its lines are lost until the next opening")

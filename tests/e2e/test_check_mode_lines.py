"""Check mode should leave a program's files as a plain run does."""

import os
import subprocess

import pytest
from harness.known import still_open
from test_next_process import script
from test_output_habits import home, numbers  # noqa: F401


@still_open("check-mode-repeats-the-loops-lines.md")
def test_a_loop_that_reads_a_commands_output_writes_each_line_once() -> None:
    command = script(
        "import subprocess",
        after="with open('f', 'a') as f: print(int(subprocess.getoutput(f'echo {n}')), file=f)",
    )
    subprocess.run(command(3), env=os.environ | {"BELLOWS_CHECK": "1"}, check=True)
    assert sorted(set(numbers("f"))) == [1, 2, 3]
    if numbers("f") != [1, 2, 3]:
        pytest.fail("lines are repeated")


@still_open("check-mode-repeats-the-loops-lines.md")
def test_a_loop_may_keep_only_its_last_dump() -> None:
    command = script(
        "import numpy", before="numpy.savetxt(f'd{n}', [n]); n > 1 and os.remove(f'd{n - 1}')"
    )
    checking = os.environ | {"BELLOWS_CHECK": "1"}
    run = subprocess.run(command(6), env=checking, capture_output=True, text=True)
    if "FileNotFoundError" in run.stderr:
        pytest.fail("the loop's second run has ended the program")
    assert run.returncode == 0 and os.listdir() == ["d6"]


@still_open("check-mode-repeats-the-loops-lines.md")
def test_a_loop_may_say_that_it_has_closed_its_log() -> None:
    command = script(
        "f = open('f', 'w')", after="if n == last: loop.emit(str(f.closed)); f.close()"
    )
    checking = os.environ | {"BELLOWS_CHECK": "1"}
    run = subprocess.run(command(3), env=checking, capture_output=True, text=True)
    if "decided differently" in run.stderr:
        pytest.fail("the second run has found the log closed")
    assert run.returncode == 0


@still_open("check-mode-waits-for-mains-threads.md")
def test_a_kernel_that_waits_for_a_thread_of_main_does_not_hang() -> None:
    command = script(
        "from concurrent import futures\n"
        "pool = futures.ThreadPoolExecutor(1); pool.submit(int).result()",
        kernel="pool.submit(int).result()",
    )
    try:
        subprocess.run(command(1), env=os.environ | {"BELLOWS_CHECK": "1"}, timeout=5)
    except subprocess.TimeoutExpired:
        pytest.fail("it has neither finished nor been refused")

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

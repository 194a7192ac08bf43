"""A launch script may run a monitor beside the program."""

import signal

import pytest
from harness import Job, program
from harness.known import still_open
from test_files import home  # noqa: F401
from test_own_files import launch_script


@still_open("a-scripts-monitor-ignores-sigterm.md")
def test_a_script_can_end_its_monitor(job: Job) -> None:
    # The monitor ends by itself once it is sure to have been sent the signal.
    script = launch_script(
        """exec 9> >(read -r); monitor=$!
        "$@" 9>&-
        kill $monitor; exec 9>&-
        wait $monitor && echo monitor=0 || echo monitor=$?"""
    )
    job.command("run", "--", script, *program("heat", 16, 5), nodes=1, threads=1)
    said = (job.path / "logs" / "n1.log").read_text()
    if "monitor=1\n" in said:
        pytest.fail("the monitor has ignored SIGTERM")
    assert f"monitor={128 + signal.SIGTERM}" in said

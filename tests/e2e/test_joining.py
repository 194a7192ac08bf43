"""Hundreds of nodes start at once, and each of their calls on JOB is a request to one server."""

import re
from collections import Counter

import pytest

MOST_CALLS = 200


@pytest.fixture
def calls(running, tmp_path):
    """Those that name a path in JOB, by a node that joins with a trace: each name and its path."""
    log = tmp_path / "calls"
    job = running(1)
    # With -D the node is our own child, and so ends with the test.
    tracer = ["strace", "-D", "-f", "-o", str(log), "-e", "trace=%file"]
    job.node("counted", launcher=tracer, trace=tmp_path / "traces")
    job.wait_status(lambda status: len(status["nodes"]) == 2, "the node to join")
    inside = rf'(?:{re.escape(str(job.path))}|/proc/self/exe)[^"]*'
    return re.findall(rf'(\w+)\((?:AT_FDCWD, )?"({inside})"', log.read_text())


def test_a_join_makes_few_calls_on_the_job_folder(calls):
    assert 0 < len(calls) <= MOST_CALLS, Counter(calls).most_common(5)


def test_the_command_and_the_program_each_read_the_credentials_once(calls):
    opened = Counter(path for call, path in calls if call == "openat" and path.endswith(".pem"))
    assert list(opened.values()) == [2, 2, 2]


def test_the_program_does_not_open_itself(calls):
    """sshfs would then read it again."""
    start = next(at for at, (call, _) in enumerate(calls) if call == "execve")
    program = {calls[start][1], "/proc/self/exe"}
    assert not [path for call, path in calls[start:] if call == "openat" and path in program]

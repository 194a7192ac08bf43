"""Open bugs and promises of time that need minutes or idle cores: see CONTRIBUTING.md."""

import contextlib
import os
import shutil

import pytest
from harness import Job
from rig.network import Network, why_no_namespaces


@pytest.fixture
def job(tmp_path):
    with Job(tmp_path) as job:
        yield job
    shutil.rmtree(job.path, ignore_errors=True)


@pytest.fixture
def cores():
    """Four launchers, each for a core of its own."""
    numbers = sorted(os.sched_getaffinity(0))
    if len(numbers) < 4:
        pytest.skip("needs four cores")
    return [("taskset", "-c", str(number)) for number in numbers[:4]]


@pytest.fixture
def links():
    """Makes a network whose links have so many `mbit`."""
    if why := why_no_namespaces():
        pytest.skip(why)
    with contextlib.ExitStack() as stack:
        yield lambda mbit: stack.enter_context(contextlib.closing(Network(mbit)))

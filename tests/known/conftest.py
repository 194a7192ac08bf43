"""Bugs that are still open, and need minutes or idle cores to show: see CONTRIBUTING.md."""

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
def thin_links():
    if why := why_no_namespaces():
        pytest.skip(why)
    network = Network(mbit=3)
    yield network
    network.close()

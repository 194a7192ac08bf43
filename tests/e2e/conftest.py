"""Fixtures for tests that run real jobs. BELLOWS_BIN names the programs' folder."""

import contextlib
import itertools
import shutil
import subprocess

import pytest
from harness import BIN, GAUNTLET, Job, bring_to_an_end, program
from workers import isolate

_FAILED = pytest.StashKey[bool]()


def pytest_configure(config):
    isolate(config)


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: not item.get_closest_marker("long"))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Keeps only a failed test's folder: etcd reserves 128 MB for each job, and there are many."""
    report = (yield).get_result()
    item.stash[_FAILED] = item.stash.get(_FAILED, False) or report.failed
    if report.when == "teardown" and not item.stash[_FAILED] and "tmp_path" in item.funcargs:
        shutil.rmtree(item.funcargs["tmp_path"], ignore_errors=True)


@pytest.fixture
def new_job(tmp_path):
    """Makes jobs whose processes are ended with the test."""
    numbers = itertools.count()
    with contextlib.ExitStack() as jobs:
        yield lambda: jobs.enter_context(Job(tmp_path / str(next(numbers))))


@pytest.fixture
def job(new_job):
    return new_job()


@pytest.fixture(scope="session")
def reference(tmp_path_factory):
    """Gives the digest of an undisturbed run of a command on one node."""
    digests = {}

    def digest(command, **options):
        key = (command, *sorted(options.items()))
        if key not in digests:
            with Job(tmp_path_factory.mktemp("reference")) as fixed:
                fixed.run(1, command, threads=2, **options)
                digests[key] = fixed.digest()
            shutil.rmtree(fixed.folder)
        return digests[key]

    return digest


@pytest.fixture
def assert_exact(reference):
    """Ends an endless job, and checks its digest against an undisturbed run's."""

    def check(job, workload=GAUNTLET):
        command = bring_to_an_end(job, workload)
        assert job.digest() == reference(command)

    return check


@pytest.fixture
def running(job):
    """Starts the job as an endless gauntlet, and returns it once it is under way."""

    def start(nodes, pace=0.1, **options):
        job.run(nodes, GAUNTLET.command(pace=pace), **options)
        job.events.wait("step")
        return job

    return start


@pytest.fixture
def prelude(monkeypatch):
    """Gives a function that takes some shell, which programs then run as their main() begins."""

    def begin_with(script):
        monkeypatch.setenv("LD_PRELOAD", str(BIN / "libprelude.so"))
        monkeypatch.setenv("PRELUDE", script)

    return begin_with


@pytest.fixture
def behind_a_gate(prelude):
    """Gives a command that held_at_the_gate() can hold up like a long main()."""

    def command(job, *words):
        gate, held = job.folder / "gate", job.folder / "held"
        note = f"mv {gate} {gate}.$$ 2>/dev/null && echo $PPID >{gate}.$$ && mv {gate}.$$ {held}"
        prelude(f"if {note}; then while [ -e {held} ]; do sleep 0.02; done; fi")
        return program(*words)

    return command


@pytest.fixture
def small_disk(tmp_path):
    """Gives a folder, and a function that sets how much it holds."""
    folder = tmp_path / "disk"
    folder.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "small", folder], capture_output=True).returncode:
        pytest.skip("needs root, to mount a small disk")
    yield folder, lambda size: subprocess.check_call(
        ["mount", "-o", f"remount,size={size}", folder]
    )
    subprocess.run(["umount", "--lazy", folder], check=True)

"""Every job that a test starts is recorded, brought to its end, and judged on every promise."""

import shutil

import pytest
from checker import Record, judge
from checker.figures import describe, figures_of
from rig.job import Job
from rig.network import why_no_namespaces
from workers import isolate

_FIGURES = []


def pytest_configure(config):
    isolate(config)


@pytest.fixture
def new_job(request, tmp_path):
    """Makes the test's job. Capped links need root, and the test is skipped without."""

    def make(program="kestrel", **options):
        if options.get("mbit") and (why := why_no_namespaces()):
            pytest.skip(why)
        job = request.node.job = Job(tmp_path, program, **options)
        return job

    return make


@pytest.hookimpl(hookwrapper=True)
def pytest_pyfunc_call(pyfuncitem):
    """Judging is part of the test, so that a broken promise is a failure and not an error."""
    test = pyfuncitem.obj

    def judged(**fixtures):
        try:
            test(**fixtures)
            job = getattr(pyfuncitem, "job", None)
            if job and not job.client.events("finished"):
                job.finish()
        finally:
            breaches = _close_and_judge(pyfuncitem)
        assert not breaches, breaches[0]
        if job:
            shutil.rmtree(job.path, ignore_errors=True)

    pyfuncitem.obj = judged
    yield
    pyfuncitem.obj = test


def _close_and_judge(item):
    job = getattr(item, "job", None)
    if not job:
        return []
    job.close()
    record = Record.load(job.notes.path)
    item.user_properties.append(("figures", figures_of(record)))
    breaches = judge(record)
    print(f"The job, its logs and its record are in {job.folder}", *breaches[:20], sep="\n")
    return breaches


def pytest_runtest_logreport(report):
    if report.when == "call":
        _FIGURES.extend(value for name, value in report.user_properties if name == "figures")


def pytest_terminal_summary(terminalreporter):
    if _FIGURES:
        terminalreporter.section("figures, which a busy machine makes worse")
        terminalreporter.write_line("\n".join(describe(_FIGURES)))

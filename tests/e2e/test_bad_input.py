"""Bad input gets one line, and leaves the job as it was."""

import re
import socket

import pytest
from harness import GAUNTLET, HEAT, program


def assert_unharmed(job, nodes):
    """The job steps on, and has never been asked to change."""
    job.events.wait("step", after=job.events.mark())
    assert len(job.status()["nodes"]) == nodes
    for kind in ("release_requested", "resize_begin", "lost", "rollback"):
        assert not job.events.all(kind)


@pytest.mark.sanitize
def test_releases_that_make_no_sense(running):
    job = running(2, no_balancing=True)
    assert "nobody" in job.refused("release", names="nobody")
    assert "nobody" in job.refused("release", names="n1,nobody")
    assert "2" in job.refused("release", any=3)
    assert "--any" in job.refused("release")
    assert "--any" in job.refused("release", any=0)
    assert "--names" in job.refused("release", any=1, names="n1")
    assert "--within" in job.refused("release", any=1, within="soon")
    assert_unharmed(job, 2)


def test_a_joiner_with_another_binary(job, tmp_path):
    job.start(["a"], GAUNTLET.command(pace=0.05))
    job.events.wait("step")
    (copy,) = job.path.glob("program/*/bin/gauntlet")
    rebuilt = tmp_path / "rebuilt"
    rebuilt.write_bytes(copy.read_bytes() + b"another build")
    rebuilt.chmod(0o755)
    rebuilt.replace(copy)
    assert re.search("binary|program", job.refused("node", name="b"))
    assert "binary" in job.refused("add", nodes=1)
    assert_unharmed(job, 1)


@pytest.mark.sanitize
def test_a_duplicate_name(running):
    job = running(2, no_balancing=True)
    pid = job.pid_of("n2")
    assert "n2" in job.refused("node", name="n2")
    assert job.pid_of("n2") == pid
    assert_unharmed(job, 2)


def test_node_options_that_cannot_work(running):
    job = running(1)
    assert "nowhere" in job.refused("add", nodes=1, listen="nowhere.invalid")
    assert "--scratch" in job.refused("add", nodes=1, scratch=job.path / "settings.json")
    assert "comma" in job.refused("node", name="a,b")
    assert_unharmed(job, 1)


def test_a_folder_that_holds_another_job(running):
    job = running(1)
    settings = (job.path / "settings.json").read_text()
    for verb in ("create", "run"):
        assert "another job" in job.refused(verb, "--", *HEAT.command(), nodes=2)
    assert "still running" in job.refused("run", nodes=2)
    assert (job.path / "settings.json").read_text() == settings
    assert_unharmed(job, 1)


def test_resuming_a_job_that_runs_on_other_nodes(job):
    job.start(["a"], GAUNTLET.command(pace=0.05))
    job.events.wait("step")
    assert "still running" in job.refused("run", nodes=2)
    assert_unharmed(job, 1)


def test_a_folder_with_other_files(job):
    job.path.mkdir()
    (job.path / "thesis.tex").write_text("precious")
    assert "other files" in job.refused("create", "--", *HEAT.command(), nodes=1)
    assert [path.name for path in job.path.iterdir()] == ["thesis.tex"]


@pytest.mark.sanitize
@pytest.mark.parametrize(
    ("command", "options", "complaint"),
    [
        (program("gauntlet", "--depth", 5), {"tile": "4,4,4"}, "halo"),
        (program("gauntlet", "--no-such-option"), {}, "--no-such-option"),
        (["./no-such-program"], {}, "no-such-program"),
        (["true"], {}, "true"),
        ([], {}, "PROGRAM"),
        (HEAT.command(), {"failure_timeout": 0}, "--failure-timeout"),
        (HEAT.command(), {"max_waves": 0}, "--max-waves"),
    ],
    ids=["deep halo", "bad argument", "missing", "foreign", "none", "timeout", "waves"],
)
def test_a_job_that_cannot_be_created_leaves_nothing(job, command, options, complaint):
    assert complaint in job.refused("create", "--", *command, nodes=2, **options)
    assert not job.path.exists()


@pytest.mark.parametrize("verb", ["create", "run"])
def test_etcd_unreachable_at_start(job, verb):
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{deaf.getsockname()[1]}"
        assert url in job.refused(verb, "--", *HEAT.command(), nodes=1, etcd=url)
    assert not job.path.exists()


@pytest.mark.parametrize("verb", ["status", "layout", "events", "node", "ledger", "cancel"])
def test_a_folder_with_no_job(job, verb):
    assert "holds no job" in job.refused(verb)


def test_more_nodes_than_tiles_leaves_spares(job):
    run = job.run(3, program("gauntlet", "--grid", 64, "--steps", 10**9, "--pace", 0.02), tile=32)
    job.events.wait("step")
    assert sorted(node["state"] for node in job.status()["nodes"]) == ["active", "active", "spare"]
    assert "spare" in run.stdout
    assert "spare" in job.command("add", nodes=1)


@pytest.mark.sanitize
def test_a_kernel_that_throws_fails_the_job(job):
    run = job.run(3, program("gauntlet", "--throw-at", 9))
    assert run.wait() == 1
    (line,) = run.stderr.splitlines()
    assert "told to throw" in line and re.search(r"tile 0\b", line) and re.search(r"step 9\b", line)
    assert job.status()["state"] == "failed"
    assert "told to throw" in job.refused("run", nodes=1)


def test_an_impure_kernel_aborts_the_resize(job):
    """On one node, since on two an audit would stop the job first."""
    job.run(1, (*GAUNTLET.command(pace=0.1), "--by-process"), no_balancing=True)
    job.events.wait("step")
    before = job.layout()
    job.add(1)
    why = job.events.wait("resize_abort")["why"]
    assert "pure" in why and re.search(r"tile \d+", why)
    job.events.wait("step", after=job.events.mark(), nodes=1)
    assert job.layout()["owners"] == before["owners"]
    assert not job.events.all("resize_commit")
    assert why in job.runner.stdout

"""Every node's program gets the environment that the job was created or amended in."""

import stat
from pathlib import Path

import pytest
from harness import GAUNTLET, program
from test_hidden_state import TILE, digest_alone
from test_slurm_faults import site  # noqa: F401

ENDLESS = GAUNTLET.command(pace=0.1)
AWKWARD = "two\nlines, $x = 'é\udcff'"


@pytest.fixture
def job(job):
    job.by_node = []
    return job


def environment_of(pid):
    entries = Path(f"/proc/{pid}/environ").read_text(errors="surrogateescape").split("\0")
    variables = dict(entry.split("=", 1) for entry in entries if entry)
    del variables["BELLOWS_NODE"]
    return variables


def record_of(job):
    (path,) = job.path.glob("program/*/environment")
    return path


@pytest.mark.parametrize(
    "way, variable", [("environment", "SQUIRREL_DOUBLES"), ("environment", "SQUIRREL_KICKS")]
)
def test_a_resume_from_another_shell_computes_the_same(job, monkeypatch, way, variable):
    monkeypatch.setenv(variable, "1")
    job.run(2, program("squirrel", way, 40), tile=TILE)
    assert job.runner.wait() == 0
    command = program("squirrel", way, 100)
    job.command("amend", "--", *command)
    right = digest_alone(command)
    monkeypatch.delenv(variable)
    assert digest_alone(command) != right
    job.run(2)
    assert job.runner.wait() == 0 and job.events.all("finished")[-1]["digest"] == right


def test_only_named_variables_differ_by_node(job, monkeypatch):
    for name, value in {"SAME": AWKWARD, "EMPTY": "", "OWN": "a secret"}.items():
        monkeypatch.setenv(name, value)
    job.command("create", "--unchecked=OWN", "--unchecked=S*", "--", *ENDLESS, nodes=3)
    monkeypatch.delenv("OWN"), monkeypatch.delenv("EMPTY")
    job.ledger()
    job.node("a")
    job.node("b", env={"SAME": "other", "NEW": "1", "OWN": "b", "BELLOWS_SKEW": "off"})
    job.node("c", wrap="env -u SAME NEW=1 OWN=c")
    job.wait_steady(3)
    a, b, c = (environment_of(job.pid_of(name)) for name in "abc")
    assert (a["SAME"], a["EMPTY"], b.pop("OWN"), c.pop("OWN")) == (AWKWARD, "", "b", "c")
    assert a == b == c
    assert b"a secret" not in record_of(job).read_bytes()


def test_slurms_nodes_get_it_too(job, site, monkeypatch):  # noqa: F811
    site(2)
    monkeypatch.setenv("SAME", "at first")
    job.create(2, ENDLESS)
    monkeypatch.setenv("SAME", "later")
    job.command("submit", nodes=2)
    first, second = (environment_of(node["pid"]) for node in job.wait_steady(2)["nodes"])
    first.pop("TMPDIR", None), second.pop("TMPDIR", None)
    assert first == second and first["SAME"] == "at first" and "SLURM_JOB_ID" not in first


def test_amend_names_what_differs_and_keeps_what_its_shell_lacks(job, monkeypatch):
    for name in ("MISSED", "EMPTIED", "PYTHON_DROPPED"):
        monkeypatch.setenv(name, "a secret")
    job.create(1, ENDLESS)
    assert "nothing is new" in job.command("amend", "--", *ENDLESS)
    monkeypatch.delenv("MISSED"), monkeypatch.delenv("PYTHON_DROPPED")
    monkeypatch.setenv("ADDED", "a secret"), monkeypatch.setenv("EMPTIED", "")
    said = job.command("amend", "--", *ENDLESS)
    assert "other variables: ADDED, EMPTIED, PYTHON_DROPPED" in said and "secret" not in said
    job.run(1)
    variables = environment_of(job.wait_steady(1)["nodes"][0]["pid"])
    assert "ADDED" in variables and "PYTHON_DROPPED" not in variables
    assert variables["MISSED"] == "a secret" and "EMPTIED" not in variables


def test_no_other_file_holds_it_and_only_the_owner_may_read_that(job, monkeypatch):
    monkeypatch.setenv("TOKEN", "0pen-s3same")
    job.command("run", "--", *GAUNTLET.command(5), nodes=2, threads=1)
    files = [path for path in job.path.rglob("*") if path.is_file()]
    assert [path for path in files if b"0pen-s3same" in path.read_bytes()] == [record_of(job)]
    assert stat.S_IMODE(record_of(job).stat().st_mode) == 0o600


@pytest.mark.parametrize(
    "spoil",
    [
        Path.unlink,
        lambda path: path.write_bytes(b"A=1\0" + path.read_bytes()),
        lambda path: path.chmod(0o666),
    ],
    ids=["missing", "edited", "writable"],
)
def test_a_spoilt_record_starts_nothing_until_it_is_made_anew(job, spoil):
    job.create(1, GAUNTLET.command(5))
    spoil(record_of(job))
    for verb, options in ("run", {"nodes": 1}), ("node", {}):
        assert "environment cannot be used" in job.refused(verb, **options)
    job.command("amend", "--", *GAUNTLET.command(5))
    assert "digest" in job.command("run", nodes=1)

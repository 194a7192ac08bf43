"""A user gains nothing by the commands that root or a colleague gives their job."""

import json
import os
import shutil
import stat
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import BIN, GAUNTLET, wait_until
from harness.slurm import Slurm
from test_security import ALICE, BOB, User

NOBODY = 65534
PROJECT = 61003
SHORT = ("--threads=1", "--", "gauntlet", *GAUNTLET.command(10)[1:])


@pytest.fixture
def site():
    """A folder that all can reach, with the programs."""
    if os.geteuid() != 0:
        pytest.skip("only root can act as other users")
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o755)
        for program in ("bellows", "gauntlet"):
            shutil.copy(BIN / program, name)
        yield Path(name)


def as_root(*words, **options):
    command = [BIN / "bellows", *map(str, words)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, **options)


def create(user, *options):
    user.bellows("create", "--nodes=1", *options, "--", "gauntlet", *GAUNTLET.command()[1:])


def lay_link(user, target, link):
    assert user.attempt("ln", "-sfn", target, link).returncode == 0


def test_what_root_writes_in_a_job_is_its_owners(site):
    alice = User(ALICE, site)
    create(alice)
    assert as_root("cancel", alice.job, umask=0o077).returncode == 0
    assert any((alice.job / "final-status").iterdir())
    assert {path.lstat().st_uid for path in alice.job.rglob("*")} == {ALICE}
    assert alice.status()["state"] == "failed"


@pytest.mark.parametrize("caller", ["root", "colleague"])
def test_a_link_in_a_job_leads_no_write_to_a_folder_of_the_callers(site, caller):
    alice, bob = User(ALICE, site), User(BOB, site)
    create(alice)
    theirs = bob.home / "results"
    assert bob.attempt("mkdir", theirs).returncode == 0
    for part in "events", "final-status":
        lay_link(alice, theirs, alice.job / part)
    assert alice.attempt("chmod", "-R", "o+rX", alice.job).returncode == 0
    result = (
        as_root("cancel", alice.job)
        if caller == "root"
        else bob.attempt("bellows", "cancel", alice.job)
    )
    # Where the history cannot be written, the owner's `cancel` leaves a mark instead.
    assert "Permission denied" in result.stderr or (alice.job / "cancelled").exists()
    assert not any(theirs.iterdir())


@pytest.mark.parametrize("caller", ["root", "colleague"])
def test_a_link_in_a_job_does_not_make_the_callers_key_its_own(site, caller):
    alice, bob = User(ALICE, site), User(BOB, site)
    create(alice)
    create(bob)
    shutil.rmtree(alice.job / "credentials")
    lay_link(alice, bob.job / "credentials", alice.job / "credentials")
    assert alice.attempt("chmod", "-R", "o+rX", alice.job).returncode == 0
    words = ("release", alice.job, "--any=1", "--dry-run")
    result = as_root(*words) if caller == "root" else bob.attempt("bellows", *words)
    assert result.returncode == 1 and "credentials" in result.stderr
    assert "Permission denied" in result.stderr


def test_a_colleagues_command_tidies_no_folder_of_their_own(site):
    alice, bob = User(ALICE, site), User(BOB, site)
    create(alice, "--failure-timeout=1")
    assert bob.attempt("sh", "-c", "mkdir results && touch results/thesis").returncode == 0
    shutil.rmtree(alice.job / "runners")
    lay_link(alice, bob.home / "results", alice.job / "runners")
    assert alice.attempt("chmod", "-R", "o+rX", alice.job).returncode == 0
    assert "Permission denied" in bob.attempt("bellows", "cancel", alice.job).stderr
    assert (bob.home / "results/thesis").exists()


def test_a_secret_is_never_read_from_a_device(site):
    """Such as /dev/tty, which is root's terminal even for a process that has become the owner."""
    alice = User(ALICE, site)
    create(alice)
    for file in (alice.job / "credentials").iterdir():
        lay_link(alice, "/dev/null", file)
    assert "Permission denied" in as_root("release", alice.job, "--any=1", "--dry-run").stderr


def test_roots_relative_paths_hold_in_a_folder_that_the_owner_cannot_enter(site):
    alice = User(ALICE, site)
    create(alice)
    (site / "private").mkdir(0o700)
    page = os.path.relpath(alice.home / "page.html", "/")
    assert as_root("status", f"../{ALICE}/job", cwd=site / "private").returncode == 0
    assert as_root("report", alice.job, page, cwd=site / "private").returncode == 1
    assert not (alice.home / "page.html").exists()


def test_a_resume_does_not_shut_colleagues_out_of_the_ledgers_folder(site):
    alice = User(ALICE, site)
    alice.bellows("run", "--nodes=1", *SHORT)
    (alice.job / "ledger").chmod(0o750)
    alice.bellows("amend", "--", "gauntlet", *GAUNTLET.command(20)[1:])
    alice.bellows("run", "--nodes=1", "--threads=1")
    assert (alice.job / "ledger").stat().st_mode & stat.S_IXGRP


def test_root_follows_no_users_link_to_the_job_of_another(site):
    alice, bob = User(ALICE, site), User(BOB, site)
    create(bob)
    lay_link(alice, bob.job, alice.job)
    assert "give the job's real path" in as_root("cancel", alice.job).stderr
    assert bob.status()["state"] != "failed"


@pytest.mark.parametrize("words", [("run", "--nodes=1"), ("node",), ("amend", "--", "true")])
def test_root_starts_nothing_of_a_users(site, words):
    alice = User(ALICE, site)
    create(alice)
    assert "only a job's owner can start" in as_root(words[0], alice.job, *words[1:]).stderr


def test_slurms_commands_get_no_variable_stream_or_session_of_roots(site):
    user = User(NOBODY, site)
    (site / "bin").mkdir()
    notes, sbatch = user.home / "notes", site / "bin/sbatch"
    look = 'id -u; env; ls -l /proc/$$/fd; echo "session $(cut -d" " -f6 /proc/$$/stat) of $$"'
    sbatch.write_text(f'#!/bin/sh\n({look}) >{notes}\nexec {shutil.which("sbatch")} "$@"\n')
    sbatch.chmod(0o755)
    with Slurm(2) as slurm, open(site / "of-roots", "w") as of_roots:
        slurm.folder.chmod(0o755)
        user.bellows("submit", "--nodes=1", "--hold", *SHORT)
        environment = os.environ | {"TOKEN": "of-roots", "PATH": f"{site}/bin:/usr/bin:/bin"}
        streams = {"stdin": of_roots, "pass_fds": [of_roots.fileno()]}
        result = as_root("limit", user.job, "--extras=1", env=environment, **streams)
    assert result.returncode == 0, result.stderr
    seen = notes.read_text()
    *_, session, _, process = seen.split()
    assert seen.startswith(f"{NOBODY}\n") and "of-roots" not in seen and session == process


def test_a_folders_name_lists_no_job_under_another_users_name(site):
    user = User(NOBODY, site)
    with Slurm(1) as slurm:
        slurm.folder.chmod(0o755)
        user.bellows("submit", "--nodes=1", "--hold", *SHORT)
        folder = slurm.run("squeue", "--noheader", "--Format=WorkDir:").splitlines()[0].strip()
        forged = f"--chdir=/x\nana R {folder.replace('/job/', '/forged/')}"
        queued = user.attempt("sbatch", "--hold", "--output=/dev/null", forged, "--wrap=true")
        assert queued.returncode == 0, queued.stderr

        def listed():
            seen = as_root("top", "--json", cwd="/", env=os.environ | {"BELLOWS_BOARD": ""})
            return [(one["owner"], one["job"]) for one in json.loads(seen.stdout)["jobs"]]

        seen = wait_until(lambda: ("nobody", str(user.job)) in (jobs := listed()) and jobs, "it")
    assert "ana" not in dict(seen)


def test_letting_others_watch_opens_only_the_summary_and_all_stays_in_the_group(site):
    alice, bob = User(ALICE, site), User(BOB, site)
    alice.join_group(PROJECT)
    os.chown(alice.home, ALICE, PROJECT)
    alice.home.chmod(0o755 | stat.S_ISGID)
    alice.bellows("run", "--nodes=2", *SHORT)
    alice.job.chmod(alice.job.stat().st_mode | 0o055)
    readable = bob.attempt("find", alice.job, "-mindepth", 1, "-readable").stdout.split()
    assert readable == [str(alice.job / "summary.json")]
    for part in "events", "checkpoints", "settings.json":
        assert (alice.job / part).stat().st_mode & stat.S_IRGRP
    assert [path for path in alice.job.rglob("*") if path.lstat().st_gid != PROJECT] == []


def test_a_jobs_words_do_not_steer_the_terminal(job, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    script = job.folder / "rude.py"
    script.write_text(
        "import bellows\n"
        "program = bellows.Program((8, 8))\n"
        "u = program.field('u')\n"
        "@program.phase(writes=u)\n"
        "def go(tile):\n"
        "    tile.write(u)[...] = 1\n"
        "    if tile.step == 50:\n"
        "        raise ValueError('rude\\x1b[2J\\x9b2J')\n"
        "program.run(lambda loop: loop.run(go).step < 100)\n"
    )
    assert job.run(1, ("/usr/bin/python3", script)).wait() == 1
    for words in ("status",), ("status", "--json"), ("events",), ("release", "--any=1"):
        result = job.attempt(*words)
        said = result.stdout + result.stderr
        assert "rude" in said and "\x1b" not in said and "\x9b" not in said
    assert "rude\x1b[2J\x9b2J" in job.status()["outcome"]

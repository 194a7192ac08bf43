"""What an operator sees of jobs: `top`, the dry run, and efficiency. See also test_security.py."""

import json
import os
import re
import signal
import subprocess
import time

import pytest
from harness import GAUNTLET, FlakyDisk, Process, program, wait_until
from harness.browser import evaluate
from harness.processes import signal_all
from harness.workloads import TWO_TILES
from test_report import assert_gain_is_the_historys, look


def attempt_top(*args, **options):
    return subprocess.run(program("bellows", "top", *args), capture_output=True, **options)


def top(*folders, **options):
    result = attempt_top("--json", *folders, **options)
    assert result.returncode == 0, result.stderr
    return {listing["job"]: listing for listing in json.loads(result.stdout)["jobs"]}


def wait_listed(job, **fields):
    def listed():
        listing = top(job.path)[str(job.path)]
        return listing if fields.items() <= listing.items() else None

    return wait_until(listed, f"top to show {fields}")


def wait_settled(job, nodes):
    def is_settled():
        speeds = json.loads((job.path / "summary.json").read_text())["speeds"]
        return speeds.get("is_settled") and speeds["now"]["nodes"] == nodes

    wait_listed(job, nodes=nodes)
    wait_until(is_settled, f"the speed on {nodes} nodes")


@pytest.fixture
def board(tmp_path, monkeypatch):
    monkeypatch.setenv("BELLOWS_BOARD", str(tmp_path / "board"))
    return tmp_path / "board"


@pytest.fixture
def no_slurm(tmp_path):
    """Has `top` look in an empty folder, and find no squeue."""
    empty = tmp_path / "empty"
    empty.mkdir()
    return lambda: dict(cwd=empty, env=dict(os.environ, PATH=str(empty)))


def pin(board, name, **fields):
    board.mkdir(exist_ok=True)
    summary = {"t": time.time(), "state": "RUNNING", "nodes": 3, **fields}
    (board / f"{name}.summary").write_text(json.dumps(summary))


@pytest.mark.sanitize
def test_a_job_is_listed_from_its_start_to_its_end(job, board, no_slurm):
    job.create(3, GAUNTLET.command(pace=0.1))
    assert top(job.path)[str(job.path)]["state"] == "waiting"
    job.run(3)
    job.add(1, preemptible=True)
    job.wait_steady(4)
    listing = wait_listed(job, state="running", nodes=4, extras=1, within_30_s=3)
    assert (listing["fewest"], listing["within_120_s"], listing["leaving"]) == (1, 3, 0)
    assert listing["owner"] == job.path.owner() and 0 < listing["efficiency"] <= 1
    assert list(top(job.folder)) == list(top(**no_slurm())) == [str(job.path)]
    table = attempt_top(job.path, text=True).stdout.splitlines()
    assert table[1].split()[1:5] == ["running", "4", "1", "1"]
    assert table[-1] == "1 job on 4 nodes; 3 could be returned in 30 s, and 3 in 120 s"
    assert job.command("status").count("(extra)") == 1

    job.command("suspend")
    assert job.runner.wait() == 0
    wait_listed(job, state="suspended", nodes=None)
    wait_until(lambda: not top(**no_slurm()), "the job to leave the board")
    job.command("cancel")
    wait_listed(job, state="failed")


def test_the_fewest_nodes_are_those_on_which_the_job_fits(job):
    job.run(4, program("ballast", "--size=240", "--steps=1000000", "--pace=0.2"), memory="64M")
    fewest = wait_listed(job, state="running")["fewest"]
    assert 1 < fewest < 4
    assert job.release(any=4 - fewest, dry_run=True, wait=False)["warning"] is None
    beyond = job.release(any=5 - fewest, dry_run=True, wait=False)
    assert "does not fit" in beyond["warning"] and beyond["step_s_after"] is None


@pytest.mark.long
def test_slow_jobs_return_fewer_nodes_in_30_s_than_in_120(job):
    """A superstep takes 7 s on these four nodes, and 28 s on one."""
    job.run(4, GAUNTLET.command(pace=28))
    listing = wait_until(lambda: (one := wait_listed(job))["efficiency"] and one, "a superstep")
    assert 0 < listing["within_30_s"] < listing["within_120_s"] == 3
    assert 30 < job.release(any=3, dry_run=True, wait=False)["estimate_s"] < 120


@pytest.mark.long
def test_dead_and_hung_jobs_hide_no_other(new_job, tmp_path):
    sound, dead, paused, stuck = jobs = [new_job() for _ in range(4)]
    for job in (sound, dead, paused):
        job.run(1, GAUNTLET.command(pace=0.1))
        wait_listed(job, state="running")
    stuck.create(1, GAUNTLET.command())
    slow = [paused.pid_of("n1")]
    signal_all(slow, signal.SIGSTOP)
    dead.runner.kill()
    wait_listed(dead, state="silent", nodes=None)
    wait_listed(paused, state="silent", within_30_s=None)
    disk = FlakyDisk(tmp_path)
    disk.spoil("open", "hang", stuck.path)
    listed = top(*(job.path for job in jobs), env=dict(os.environ, **disk.env))
    states = [listed[str(job.path)]["state"] for job in jobs]
    assert states == ["running", "silent", "silent", "unreadable"]
    signal_all(slow, signal.SIGCONT)
    wait_listed(paused, state="running")


def test_a_controller_that_hangs_hides_no_job(board, tmp_path):
    pin(board, "a", job="/quake")
    (tmp_path / "squeue").write_text("#!/bin/sh\nexec sleep 20\n")
    (tmp_path / "squeue").chmod(0o755)
    env = dict(os.environ, PATH=f"{tmp_path}:{os.environ['PATH']}")
    seen = json.loads(attempt_top("--json", cwd=tmp_path, env=env).stdout)
    assert [listing["job"] for listing in seen["jobs"]] == ["/quake"]
    assert seen["warnings"] == ["Slurm's queue does not answer in time"]


def test_what_others_put_on_the_board_stays_text(board, no_slurm):
    name = "/a\x1b]0;title\x07\x1b[2J\n\u009b31m\u202eb"
    pin(board, "odd", job=name, speeds={"now": {"step_s": "NaN"}}, unknown_field=1)
    pin(board, "plain", job="/données/été")
    pin(board, "large", job="/" + "x" * 100_000)
    pin(board, "no-state", job="/c", state=77)
    (board / "garbage.summary").write_bytes(os.urandom(500))
    (board / "link.summary").symlink_to("/dev/zero")
    os.mkfifo(board / "pipe.summary")
    assert set(top(**no_slurm())) == {name, "/données/été"}
    assert attempt_top("--json", **no_slurm()).stdout.isascii()
    table = attempt_top(**no_slurm()).stdout.decode()
    assert all(line.isprintable() for line in table.split("\n")) and len(table.splitlines()) == 5
    assert "  /données/été\n" in table and r"\x1b[2J\n" in table


def test_watch_follows_the_board(board, no_slurm, tmp_path):
    pin(board, "a", job="/quake")
    command = ["env", f"--chdir={tmp_path}", f"PATH={tmp_path}"]
    watcher = Process([*command, *program("bellows", "top", "--json", "--watch")], tmp_path / "top")
    try:
        wait_until(lambda: "/quake" in watcher.stdout, "the first job")
        pin(board, "b", job="/storm")
        wait_until(lambda: "/storm" in watcher.stdout, "the second job")
    finally:
        watcher.kill()


def test_a_folder_that_is_missing_is_an_error(tmp_path):
    result = attempt_top(tmp_path / "absent", text=True)
    assert result.returncode == 1 and "absent: No such file" in result.stderr


def test_a_job_goes_on_without_its_board(job, board, assert_exact):
    board.touch()
    job.run(2, GAUNTLET.command(pace=0.1))
    wait_listed(job, state="running")
    assert_exact(job)


@pytest.mark.sanitize
def test_a_dry_run_foretells_a_release_and_changes_nothing(running):
    job = running(3, pace=0.6)
    job.add(1, preemptible=True)
    job.wait_steady(4)
    wait_settled(job, 4)
    forecast = job.release(any=2, dry_run=True, wait=False)
    assert len(forecast["names"]) == 2 and "n4" in forecast["names"]
    assert forecast["next_job_s"] is None  # No scheduler is known.
    assert forecast["nodes_after"] == 2 and forecast["warning"] is None
    assert forecast["step_s"] < forecast["step_s_after"] and forecast["estimate_s"] > 0
    text = job.command("release", names="n2", within=0, dry_run=True)
    assert "would release n2" in text and "on 3 nodes" in text and "cannot be met" in text
    assert "no node named" in job.refused("release", names="n9", dry_run=True)
    assert "cannot release 5" in job.refused("release", any=5, dry_run=True)
    assert job.attempt("release", any=1, dry_run=True, wait=True).returncode == 2

    job.events.wait("step", after=job.events.mark())
    assert not any(job.events.all(kind) for kind in ("receipt", "release_requested", "warning"))
    assert [node["state"] for node in job.status()["nodes"]] == ["active"] * 4
    assert job.release(any=2)["names"] == forecast["names"]


def test_the_estimate_for_all_nodes_counts_the_checkpoint(job):
    job.run(1, program("kestrel", "--state-mib", 64, "--steps", 10**9))
    job.events.wait("step", step=200)
    job.command("checkpoint")
    forecast = job.release(any=1, dry_run=True, wait=False)
    assert "suspend" in forecast["warning"]
    assert forecast["estimate_s"] > job.status()["checkpoint_s"] > 0


def test_a_dry_run_does_not_wait_for_a_job_that_hangs(job):
    job.start("a", GAUNTLET.command(pace=0.1))
    job.events.wait("step")
    os.kill(job.pid_of("a"), signal.SIGSTOP)
    assert "no coordinator answers now" in job.refused("release", any=1, dry_run=True)


def test_a_job_is_not_created_under_a_name_that_no_node_could_be_told(tmp_path):
    folder = os.fsencode(tmp_path) + b"/\xff"
    line = [*program("bellows", "create"), folder, "--nodes", "1", "--", *GAUNTLET.command()]
    result = subprocess.run(line, capture_output=True, text=True)
    assert result.stderr == "bellows: the path of JOB must be valid UTF-8\n"
    assert result.returncode == 1 and not os.path.exists(folder)


def report_of(job):
    job.command("report", job.folder / "report.html")
    script = "return ['hours', 'efficiency'].map((id) => byId(id).textContent).join();"
    return evaluate(job.folder / "report.html", script)


def metric(folder, name):
    """The coordinator's, or zero. The other nodes do not know it."""
    text = "".join(file.read_text() for file in folder.glob("*.prom"))
    return max(map(float, re.findall(rf"(?m)^bellows_{name}{{.*}} (\d\S*)$", text)), default=0)


def test_a_grow_that_gains_is_told_so(job):
    job.run(1, GAUNTLET.command(pace=0.4), metrics=job.folder)
    wait_settled(job, 1)
    job.add(2)
    wait_settled(job, 3)
    grow = job.status()["last_grow"]
    assert (grow["from"], grow["to"], grow["gained"]) == (1, 3, True)
    assert 1.5 < grow["speedup"] < 3.5
    assert "1 to 3 nodes made the job" in job.command("status")
    wait_until(lambda: metric(job.folder, "last_grow_speedup") > 1.5, "the metrics")
    assert metric(job.folder, "last_grow_ideal_speedup") == 3
    wait_until(lambda: "Gained by growing" in report_of(job), "the report to tell of a gain")
    job.command("suspend")
    assert job.runner.wait() == 0
    assert_gain_is_the_historys(job, look(job, "return cards;"))


def test_a_grow_that_gains_nothing_is_told_so(job):
    job.run(2, GAUNTLET.command(pace=1), tile=TWO_TILES, metrics=job.folder)
    wait_settled(job, 2)
    job.add(2)
    wait_settled(job, 4)
    status = job.status()
    grow = status["last_grow"]
    assert (grow["from"], grow["to"], grow["gained"]) == (2, 4, False)
    assert status["efficiency"] <= 0.5 and grow["imbalance"] > 0.3
    assert 0 < metric(job.folder, "efficiency") <= 0.5
    assert "2 to 4 nodes gained nothing" in job.command("status")

    # It is still known after the nodes have gone, and the job has stopped.
    forecast = job.release(any=2, dry_run=True, wait=False)
    assert forecast["step_s_after"] == pytest.approx(grow["step_s_before"], rel=0.25)
    job.release(any=2)
    job.command("suspend")
    assert "gained nothing" in report_of(job)

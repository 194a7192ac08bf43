"""An operator steers submitted jobs, on a private cluster of the real Slurm."""

import json
import subprocess
import time

import pytest
from harness import GAUNTLET, program, put_end_near, wait_until
from harness.slurm import Slurm
from harness.workloads import TWO_TILES

SCAVENGE = "--extras-with=--partition=scavenge"
GAINS = GAUNTLET.command(pace=0.4)
GAINS_NOTHING = GAUNTLET.command(pace=1)  # With two tiles.


@pytest.fixture
def slurm(job):
    with Slurm(6) as cluster:
        yield cluster


def submit(job, command, *options, nodes=2, **more):
    job.command("submit", *options, "--", *command, nodes=nodes, threads=1, **more)


def limit(job, **options):
    return json.loads(job.command("limit", json=True, **options))


def top(folder):
    seen = subprocess.check_output(program("bellows", "top", "--json"), cwd=folder)
    return {listing["job"]: listing for listing in json.loads(seen)["jobs"]}


def wait_for(job, slurm, core, extras):
    """Until the job runs on those, and has nothing else in the queue."""

    def holds():
        counts = [len(slurm.queue(f"--partition={name}")) for name in ("normal", "scavenge")]
        return counts == [core, extras]

    wait_until(holds, f"{core} and {extras} in the queue")
    status = job.wait_steady(core + extras)
    assert sum(node["extra"] for node in status["nodes"]) == extras


def outlast_a_look(job, slurm):
    """A leader that has seen a node leave looks at the queue 8 s later, and would ask then."""
    queue = slurm.queue()
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        assert set(slurm.queue()) <= set(queue)
        time.sleep(0.5)


@pytest.mark.long
def test_limits_change_a_running_job(job, slurm):
    submit(job, GAINS, SCAVENGE, "--keep-extras", nodes=3, extras=5)
    job.wait_steady(6)
    assert limit(job, core=2, extras=1)["wants_extras"] == 1
    wait_for(job, slurm, 2, 1)
    limit(job, core=3, extras=2)
    wait_for(job, slurm, 3, 2)
    assert not job.events.all("lost") and not job.events.all("rollback")
    assert "cannot gather" in job.refused("limit", core=7)
    assert (limit(job)["core"], limit(job)["keep_extras"]) == (3, True)


@pytest.mark.long
def test_limits_hold_through_a_renewal_and_a_resume(job, slurm):
    submit(job, GAINS, SCAVENGE, "--keep-extras", "--time=60", nodes=3, extras=3)
    job.wait_steady(6)
    limit(job, core=2, extras=1)
    wait_for(job, slurm, 2, 1)
    for allocation in slurm.queue("--partition=normal"):
        slurm.run("scontrol", "update", f"JobId={allocation}", "TimeLimit=2")
    limit(job, extras=1)  # So that the leader looks at once.
    job.events.wait("rollback")
    wait_for(job, slurm, 2, 1)

    job.command("suspend")
    assert "limits still hold" in job.command("submit", SCAVENGE, nodes=3, extras=3)
    wait_until(lambda: len(job.events.all("rollback")) == 2, "the resume")
    wait_for(job, slurm, 2, 1)


@pytest.mark.long
def test_nodes_that_were_taken_are_not_asked_for_again(job, slurm):
    submit(job, GAINS, SCAVENGE, "--keep-extras", nodes=3, extras=5)
    status = job.wait_steady(6)
    extra = next(node["name"] for node in status["nodes"] if node["extra"])
    (lease,) = (job.path / "slurm" / "leader").iterdir()
    (leader,) = (
        node["name"] for node in status["nodes"] if node["name"].endswith(f"-{lease.name}")
    )
    job.release(extra, leader)
    wait_for(job, slurm, 2, 2)
    outlast_a_look(job, slurm)
    assert "were taken" in limit(job)["why"]

    # One that fails is replaced all the same, and a limit ends the rest.
    joined = len(job.events.all("joined"))
    slurm.run("scancel", slurm.queue("--partition=normal")[0])
    wait_until(lambda: len(job.events.all("joined")) > joined, "another node for the core")
    limit(job, core=3, extras=3)
    wait_for(job, slurm, 3, 3)


@pytest.mark.long
def test_extras_that_gain_nothing_are_given_back(job, slurm):
    submit(job, GAINS_NOTHING, SCAVENGE, extras=2, tile=TWO_TILES)
    wait_until(lambda: len(job.events.all("released")) == 2, "the extras to be given back")
    wait_for(job, slurm, 2, 0)
    outlast_a_look(job, slurm)
    assert "no faster" in limit(job)["why"]
    story = "".join(log.read_text() for log in job.path.glob("logs/slurm-*.out"))
    assert "gained nothing" in story

    limit(job, keep_extras=True)
    wait_until(lambda: len(job.events.all("joined")) == 6, "the extras to come back")
    outlast_a_look(job, slurm)
    assert len(job.events.all("released")) == 2


def test_limits_of_a_job_that_waits(job, slurm, tmp_path):
    submit(job, GAINS, "--hold", "--together", nodes=3)
    assert top(tmp_path)[str(job.path)]["state"] == "queued"
    assert "one allocation" in job.refused("limit", core=2)
    assert job.attempt("limit", core=0).returncode == 2
    assert job.command("limit", extras=2) == "a core of 3 nodes, and up to 2 extras\n"


def test_only_a_submitted_job_has_limits(job):
    job.create(1, GAINS)
    assert "not started by `bellows submit`" in job.refused("limit", extras=1)


@pytest.mark.long
def test_an_operator_makes_room_for_an_urgent_job(new_job, reference, tmp_path):
    """No job can be preempted here, so the urgent one starts only if the operator acts."""
    hoarder, grower, bystander = jobs = [new_job() for _ in range(3)]
    with Slurm(10) as slurm:
        submit(hoarder, GAINS_NOTHING, extras=0, tile=TWO_TILES, max_nodes=6)
        submit(grower, GAINS, max_nodes=6)
        submit(bystander, GAINS)
        by_folder = {str(job.path): job for job in jobs}

        def wait_top(condition, what):
            return wait_until(lambda: condition(seen := top(tmp_path)) and seen, what)

        wait_top(lambda seen: all(one["step"] and one["step"] > 15 for one in seen.values()), "all")
        limit(hoarder, extras=4, keep_extras=True)
        hoarder.wait_status(lambda status: len(status["nodes"]) == 6, "four extras")
        urgent = slurm.sbatch(
            f"date +%s.%N >{tmp_path}/began; sleep 3600", "--partition=urgent", "--nodes=3"
        )

        # The least efficient job is the one to take from.
        seen = wait_top(lambda seen: seen[str(hoarder.path)]["last_grow"], "the grow's gain")
        assert set(seen) == set(by_folder) and urgent in slurm.queue("--states=PD")
        worst = min(seen.values(), key=lambda listing: listing["efficiency"])
        assert worst["within_30_s"] >= 3 and not worst["last_grow"]["gained"]
        chosen = by_folder[worst["job"]]
        forecast = chosen.release(any=3, dry_run=True, wait=False)
        assert forecast["warning"] is None and forecast["nodes_after"] >= worst["fewest"]
        # This cluster's settings allow 2.5 s. tests/known/test_forecast.py holds that to the clock.
        assert forecast["next_job_s"] == pytest.approx(forecast["estimate_s"] + 2.5)

        chosen.release(*forecast["names"], wait=False)
        limit(chosen, core=2, extras=1)
        began = wait_until(
            lambda: (tmp_path / "began").exists() and (tmp_path / "began").read_text(), "it"
        )
        released = [chosen.events.wait("released", node=name) for name in forecast["names"]]
        assert len(chosen.events.all("released")) == 3
        assert all(one["t"] < min(one["deadline"], float(began)) for one in released)

        limit(chosen, extras=0)
        limit(grower, extras=4)
        grower.wait_steady(3)
        slurm.run("scancel", urgent)
        grower.wait_steady(6)
        seen = wait_top(
            lambda seen: (seen[str(grower.path)]["last_grow"] or {}).get("to") == 6, "its gain"
        )
        assert seen[str(grower.path)]["last_grow"]["gained"]
        assert [seen[str(job.path)]["nodes"] for job in jobs] == [2, 6, 2]

        assert not any(job.events.all("lost") or job.events.all("rollback") for job in jobs)
        commands = [put_end_near(job, GAUNTLET) for job in jobs]
        for job in jobs:
            job.command("submit", nodes=2, extras=0)
        for job, command in zip(jobs, commands):
            tiling = (
                dict(tile=TWO_TILES)
                if job is hoarder
                else dict(max_nodes=6 if job is grower else 2)
            )
            assert job.digest() == reference(command, **tiling)

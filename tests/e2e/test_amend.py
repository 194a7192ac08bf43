"""Day two: a job goes on from its checkpoint with another program."""

import json
import shutil
import signal
import subprocess

import pytest
from harness import CONVERGE, GAUNTLET, HEAT, KESTREL, program


def solo(command):
    *output, last = subprocess.check_output(command, text=True).splitlines()
    return output, last.split()[-1]


def go_on(job, nodes):
    """Resumes the job, and gives the digest that it finishes with."""
    assert job.run(nodes).wait() == 0, job.runner.stderr
    return job.status()["outcome"]


def output_of(job):
    lines = job.command("events").splitlines()
    return [event["text"] for event in map(json.loads, lines) if event["event"] == "output"]


@pytest.mark.sanitize
@pytest.mark.parametrize("workload", [HEAT, CONVERGE, KESTREL], ids=["heat", "converge", "kestrel"])
def test_a_finished_job_goes_on_as_if_it_had_not_stopped(job, workload):
    job.run(2, workload.command(17))
    job.digest()
    assert "the arguments" in job.command("amend", "--", *workload.command(60))
    assert job.status()["state"] == "suspended"
    output, digest = solo(workload.command(60))
    assert go_on(job, 3) == digest
    assert output_of(job) == output
    assert len(list(job.path.glob("program/*"))) == 1


PACERS = ["plain", "list", "late", "edge", "timed", "hot"]


@pytest.mark.parametrize("way", PACERS)
def test_the_clock_of_a_finished_job_goes_with_its_cells(job, way):
    job.run(1, program("pacer", 1, 10, way))
    job.digest()
    amendment = ("--", *program("pacer", 0.25, 20, way))
    assert "other globals" in job.refused("amend", *amendment)
    job.command("amend", *amendment, unchecked="old-globals")
    go_on(job, 1)
    assert output_of(job)[-1].startswith("20.000000 ")
    assert way == "edge" or output_of(job)[-1] == "20.000000 20.000000"


@pytest.mark.parametrize("way", PACERS)
def test_a_time_step_that_the_old_end_had_cut_short_is_made_whole_on_request(job, way):
    job.run(1, program("pacer", 1, 10, way))
    job.digest()
    amendment = ("--", *program("pacer", 1, 20, way))
    assert "--unchecked new-globals" in job.refused("amend", *amendment)
    both = ("--unchecked", "old-globals", "--unchecked", "new-globals")
    assert "not both" in job.refused("amend", *both, *amendment)
    job.command("amend", *amendment, unchecked="new-globals")
    assert go_on(job, 2) == solo(program("pacer", 1, 20, way))[1]
    assert output_of(job)[-1] == "20.000000 20.000000"


@pytest.mark.parametrize("factor", [1, 1.01, 3])
def test_two_sums_without_names_are_never_taken_for_each_other(job, factor):
    assert job.run(1, program("traders", 2, "low-first", 1)).wait() == 0
    line = job.refused("amend", "--", *program("traders", 4, "high-first", factor))
    assert "phase 'measure'" in line and "--unchecked reductions" in line
    command = program("traders", 4, "low-first", 8 * factor)
    job.command("amend", "--", *command, unchecked="reductions")
    assert go_on(job, 1) == solo(command)[1]


def test_with_names_they_may_trade_places(job):
    assert job.run(1, program("traders", 2, "low-first", 1, "named")).wait() == 0
    job.command("amend", "--", *program("traders", 2, "high-first", 3, "named"))
    assert go_on(job, 1) == solo(program("traders", 2, "low-first", 1))[1]


def test_a_finished_job_goes_on_under_a_scheduler(job):
    job.start(["a", "b"], program("recipe", 20))
    job.digest()
    assert job.nodes["a"].wait() == job.nodes["b"].wait() == 0
    job.command("amend", "--", *program("recipe", 20))
    assert go_on(job, 1) == solo(program("recipe", 20))[1]
    job.command("amend", "--", *program("recipe", 45))
    job.ledger()
    job.node("a")
    assert job.nodes["a"].wait() == 0
    assert job.status()["outcome"] == solo(program("recipe", 45))[1]


def test_a_failed_job_is_mended(job):
    assert job.run(3, (*GAUNTLET.command(30), "--throw-at", "20")).wait() == 1
    assert job.status()["state"] == "failed"
    job.command("amend", "--", *GAUNTLET.command(30))
    assert go_on(job, 2) == solo(GAUNTLET.command(30))[1]


def test_the_new_programs_output_is_not_taken_for_a_repeat(job):
    """The job had come further than its checkpoint when it was killed."""
    job.run(1, program("ported", 64, 10**9))
    job.events.wait("step")
    step = int(job.command("checkpoint").split()[-1])
    last = (step // 100 + 2) * 100
    job.events.wait("output", step=last)
    job.runner.kill()
    job.command("amend", "--", *program("ported", 64, last))
    go_on(job, 1)
    events = [json.loads(line) for line in job.command("events").splitlines()]
    (amended,) = [at for at, event in enumerate(events) if event["event"] == "amended"]
    assert events[amended]["step"] == step
    again = [event["step"] for event in events[amended:] if event["event"] == "output"]
    assert again == [last - 100, last]


def test_the_old_programs_output_in_the_ledger_displaces_none_of_the_new(job, new_job):
    """It is put there while the history cannot be written."""
    job.start(["a", "b"], program("survey", "--steps", 10**9, "--nap", 500), save_every=2)
    job.events.wait("step")
    step = int(job.command("checkpoint").split()[-1])
    away = new_job()
    job.path.rename(away.path)
    last = away.status()["step"] + 6
    away.wait_status(lambda status: status["saved_step"] >= last, "a save")
    for node in job.nodes.values():
        node.kill()
    away.path.rename(job.path)
    command = program("survey", "--steps", last, "--receivers")
    job.command("amend", "--", *command)
    before = len(output_of(job))
    go_on(job, 1)
    lines = solo(command)[0]
    assert output_of(job)[before:] == lines[len(lines) // last * step :]


@pytest.mark.parametrize("unseen", ["checkpoints", "checkpoints/*"])
def test_a_checkpoint_that_is_out_of_sight_is_not_given_up(job, unseen):
    job.run(1, program("recipe", 10))
    job.digest()
    job.command("amend", "--", *program("recipe", 20))
    go_on(job, 1)
    path = max(job.path.glob(unseen))
    away = path.rename(job.folder / "away")
    assert "--unchecked checkpoint" in job.refused("amend", "--", *program("recipe", 30))
    away.rename(path)
    assert "from step 20 " in job.command("amend", "--", *program("recipe", 30))


def test_export_takes_no_checkpoint_that_amend_passed_over(job):
    job.run(1, program("recipe", 10))
    job.digest()
    job.command("amend", "--", *program("recipe", 20))
    go_on(job, 1)
    (max(job.path.glob("checkpoints/*")) / "doubted").touch()
    said = job.command("amend", "--", *program("recipe", 15), unchecked="checkpoint")
    assert "from step 10 " in said
    go_on(job, 1)
    assert "wrote step 15 " in job.command("export", job.folder / "out.h5")


def test_nodes_that_amend_could_not_reach_do_not_finish_the_old_program(job):
    job.start(["a", "b"], program("recipe", 10**9), failure_timeout=2)
    job.events.wait("step")
    step = int(job.command("checkpoint").split()[-1])
    for node in job.nodes.values():
        node.signal(signal.SIGSTOP)
    assert "is alive" in job.refused("amend", "--", *program("recipe", step + 5))
    shutil.rmtree(job.path / "runners")  # As if they had been silent on another machine.
    job.command("amend", "--", *program("recipe", step + 5))
    for node in job.nodes.values():
        node.signal(signal.SIGCONT)
    for node in job.nodes.values():
        assert node.wait() == 1 and "amended" in node.stderr
    assert go_on(job, 1) == solo(program("recipe", step + 5))[1]


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_program_takes_over_only_where_amend_said(job, nodes):
    job.run(nodes, program("recipe", 10))
    job.digest()
    job.command("amend", "--", *program("recipe", 20))
    go_on(job, nodes)
    assert "from step 20 " in job.command("amend", "--", *program("recipe", 30))
    for part in max(job.path.glob("checkpoints/*")).glob("part-*"):
        part.write_bytes(b"x" * part.stat().st_size)
    assert job.run(nodes).wait() == 1 and "amend it again" in job.runner.stderr
    said = job.command("amend", "--", *program("recipe", 30), unchecked="checkpoint")
    assert "from step 10 " in said
    assert go_on(job, nodes) == solo(program("recipe", 30))[1]
    assert '"lost"' not in job.command("events")  # Nodes that had finished are not missed.


def test_what_cannot_be_amended_is_left_as_it_was(running):
    job = running(1)
    assert "is running" in job.refused("amend", "--", *GAUNTLET.command(9))
    job.command("suspend")
    settings = (job.path / "settings.json").read_text()
    assert "a grid of 250 x 250" in job.refused("amend", "--", *HEAT.command())
    assert "PROGRAM" in job.refused("amend")
    assert "--no-such" in job.refused("amend", "--", *GAUNTLET.command(), "--no-such")
    assert (job.path / "settings.json").read_text() == settings
    job.command("cancel")
    assert "final" in job.refused("amend", "--", *GAUNTLET.command())


def test_another_field_is_refused_by_name(job, monkeypatch):
    job.create(1, program("recipe", 5))
    monkeypatch.setenv("RECIPE_SIDE_DISH", "1")
    assert "'side' (f32" in job.refused("amend", "--", *program("recipe", 5))
    monkeypatch.delenv("RECIPE_SIDE_DISH")
    job.command("amend", "--", *program("recipe", 7))
    assert go_on(job, 1) == solo(program("recipe", 7))[1]


def test_a_program_that_cannot_finish_the_iteration_is_refused(job):
    """With longer passes, it would still be in the forward one."""
    command = program("kestrel", "--grid", "12,12,12", "--shots", 1, "--duration", 0.3)
    steps = int(solo((*command, "--steps", "1"))[0][0].split("steps=")[1])
    job.run(1, (*command, "--steps", str(2 * steps + 10)))
    job.digest()
    line = job.refused("amend", "--", *command[:-1], "0.6")
    assert "begins with other phases" in line
    assert job.status()["state"] == "finished" and len(list(job.path.glob("program/*"))) == 1

"""Commands that change a job wait for each other, and never take a live job for a stopped one."""

import contextlib
import fcntl
import json
import shutil
import signal
import socket
import subprocess

import pytest
from harness import CONVERGE, FlakyDisk, Job, program, wait_until
from harness.known import still_open
from test_amend import go_on, output_of, solo


def held_at_the_gate(job, start):
    """Gives the process that `start` gives, and a function that lets it go on."""
    (job.folder / "gate").touch()
    process = start()
    wait_until((job.folder / "held").exists, "the program to start")
    return process, (job.folder / "held").unlink


def test_a_node_that_was_started_with_the_old_arguments_is_refused(behind_a_gate, job):
    job.create(1, behind_a_gate(job, "recipe", 10))
    job.ledger()
    node, let_go = held_at_the_gate(job, lambda: job.node("slow"))
    job.command("amend", "--", *behind_a_gate(job, "recipe", 20))
    let_go()
    assert node.wait() == 1 and "amended" in node.stderr
    assert go_on(job, 1) == solo(program("recipe", 20))[1]


def test_a_release_can_be_repeated_until_the_name_is_launched_again(behind_a_gate, job):
    job.start(["a", "b", "c"], behind_a_gate(job, "recipe", 10**9), failure_timeout=2)
    job.events.wait("saved")
    job.release("b")
    assert "no node named 'x'" in job.refused("release", names="b,c,x")
    assert len(job.events.all("release_requested")) == 1
    assert job.release("b", "c")["names"] == ["b", "c"]
    assert job.nodes["b"].wait() == job.nodes["c"].wait() == 0
    node, let_go = held_at_the_gate(job, lambda: job.node("b"))
    assert "no node named 'b'" in job.refused("release", names="b", wait=True)
    let_go()
    job.wait_steady(2)
    node.kill()
    job.events.wait("lost", node="b")
    shutil.rmtree(job.path / "launches")  # As if the disk had been full.
    assert "no node named 'b'" in job.refused("release", names="b", wait=True)


def give_it_a_start(process):
    """For one that must wait its turn: time enough to do harm if it does not."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(1.5)


def finished(job, command):
    assert job.run(1, command).wait() == 0


def test_amend_is_refused_while_nodes_wait_for_their_ledger(job):
    ledger = job.start(["a", "b", "c"], program("recipe", 10**9), failure_timeout=2, save_every=2)
    job.events.wait("saved", step=lambda step: step > 2)
    coordinator = job.nodes[job.status()["coordinator"]]
    ledger.kill()
    coordinator.kill()
    note = job.status()["note"]
    assert "is alive" in note and "bellows ledger" in note and "nothing is running" not in note
    assert "bellows ledger" in job.refused("amend", "--", *program("recipe", 5))
    job.ledger()
    assert job.events.wait("rollback")["source"] == "memory"


def test_a_run_that_cannot_reach_the_job_is_refused(running, new_job):
    """As on the next login node, from which the first one's loopback is out of reach."""
    job = running(2, failure_timeout=2)
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
        pytest.skip("needs root, for a network of its own")
    elsewhere = ["unshare", "--net", "sh", "-c", 'ip link set lo up; exec "$@"', "-"]
    second = [*elsewhere, *program("bellows", "run", job.path, "--nodes", 1)]
    refusal = subprocess.run(second, capture_output=True, text=True, timeout=60)
    assert refusal.returncode == 1 and "is alive" in refusal.stderr
    job.command("checkpoint")


def test_a_job_whose_nodes_died_on_other_machines_is_resumed(job):
    job.start(["a"], program("recipe", 10**9), failure_timeout=2)
    job.events.wait("step")
    job.nodes["a"].kill()
    (left,) = (job.path / "runners").iterdir()
    left.rename(left.with_name("elsewhere-" + left.name.partition("-")[2]))
    job.run(1)
    job.events.wait("rollback")


def test_a_node_that_is_paused_where_locks_do_not_hold_is_not_taken_for_dead(job):
    job.start(["a"], program("recipe", 10**9), failure_timeout=2)
    job.events.wait("step")
    job.nodes["a"].signal(signal.SIGSTOP)
    (locked,) = (job.path / "runners").iterdir()
    locked.with_name("elsewhere-" + locked.name.partition("-")[2]).touch()
    locked.unlink()
    if job.attempt("amend", "--", *program("recipe", 5)).returncode == 0:
        pytest.fail("a job with a living node was amended")
    assert "cannot tell" in job.refused("run", nodes=1)
    job.nodes["a"].signal(signal.SIGCONT)
    job.command("checkpoint")


@pytest.mark.parametrize("place", ["elsewhere", "nowhere"], ids=["a lock stays", "no locks"])
def test_a_command_that_cannot_know_refuses_and_says_how_to_find_out(job, place):
    job.create(1, program("recipe", 5), failure_timeout=2)
    left = job.path / f"runners/{place}-0-1-dark"
    with left.open("w") as file:
        if place == "elsewhere":
            fcntl.lockf(file, fcntl.LOCK_EX)
        refusal = job.refused("amend", "--", *program("recipe", 6))
        assert "cannot tell whether process 1 on dark" in refusal and "`rm " in refusal
        left.unlink()
        job.command("amend", "--", *program("recipe", 6))


@still_open("a-silent-listener-blocks-a-resume.md")
def test_a_listener_on_a_dead_nodes_port_stops_no_resume(job):
    ledger = job.start(["a"], program("recipe", 10**9), failure_timeout=2)
    job.events.wait("step")
    for process in job.nodes["a"], ledger:
        process.kill()
    (job.path / "runners/elsewhere-0-1-dark").touch()
    with max(job.path.glob("events/*.jsonl")).open() as segment:
        host, port = json.loads(segment.readline())["address"].rsplit(":", 1)

    def listen():
        with contextlib.suppress(OSError):
            return socket.create_server((host, int(port)))

    with wait_until(listen, "the port to be free"):
        result = job.attempt("amend", "--", *program("recipe", 5))
    if "is open, but does not answer" in result.stderr:
        pytest.fail(result.stderr)
    assert result.returncode == 0, result.stderr


@still_open("a-node-elsewhere-cannot-be-told-dead-or-alive.md")
def test_the_lock_of_a_machine_that_lost_its_power_stops_no_resume(job):
    job.create(1, program("recipe", 5), failure_timeout=2)
    with (job.path / "runners/elsewhere-0-1-dark").open("w") as left:
        fcntl.lockf(left, fcntl.LOCK_EX)
        resume = job.attempt("run", nodes=1, threads=1)
    if "process 1 on dark is paused or dead" in resume.stderr:
        pytest.fail(resume.stderr)
    assert resume.returncode == 0


def test_two_amends_take_turns(behind_a_gate, job):
    finished(job, behind_a_gate(job, "recipe", 10))

    def amend(steps):
        return job.spawn("amend", "--", *behind_a_gate(job, "recipe", steps))

    first, let_go = held_at_the_gate(job, lambda: amend(20))
    second = amend(30)
    give_it_a_start(second)
    let_go()
    assert first.wait() == second.wait() == 0
    assert json.loads((job.path / "settings.json").read_text())["amendments"] == 2
    assert go_on(job, 1) == solo(program("recipe", 30))[1]


def test_a_resume_does_not_write_back_what_was_amended_meanwhile(behind_a_gate, job):
    job.create(1, behind_a_gate(job, "recipe", 10))
    run, let_go = held_at_the_gate(job, lambda: job.spawn("run", nodes=1, threads=1))
    job.command("amend", "--", *behind_a_gate(job, "recipe", 20))
    let_go()
    run.wait()  # It may have missed the old program's copy.
    assert go_on(job, 1) == solo(program("recipe", 20))[1]


def test_a_resume_does_not_undo_a_cancel(behind_a_gate, job):
    job.create(1, behind_a_gate(job, "recipe", 10))
    run, let_go = held_at_the_gate(job, lambda: job.spawn("run", nodes=1, threads=1))
    job.command("cancel")
    let_go()
    assert run.wait() == 1 and "cancelled" in run.stderr
    assert job.status()["state"] == "failed"


def test_a_node_that_starts_during_amend_runs_the_new_program(behind_a_gate, job):
    job.create(1, behind_a_gate(job, "recipe", 10))
    job.ledger()
    command = behind_a_gate(job, "recipe", 20)
    amend, let_go = held_at_the_gate(job, lambda: job.spawn("amend", "--", *command))
    node = job.node("a")
    give_it_a_start(node)
    let_go()
    assert amend.wait() == node.wait() == 0
    assert job.status()["outcome"] == solo(program("recipe", 20))[1]


def test_a_node_that_was_on_its_way_in_does_not_prune_the_amended_checkpoint(behind_a_gate, job):
    job.start(["a"], behind_a_gate(job, "recipe", 10**9))
    job.events.wait("step")
    job.command("suspend")
    job.nodes["a"].wait()
    step = job.status()["checkpoint_step"]
    node, let_go = held_at_the_gate(job, lambda: job.node("slow"))
    disk = FlakyDisk(job.folder)
    disk.spoil("write", "hang", "/settings.json")
    amend = job.spawn("amend", "--", *program("recipe", step + 5), env=disk.env)
    disk.wait_until_met()
    let_go()
    for _ in range(3):
        job.events.wait("step", after=job.events.mark())
        job.command("checkpoint")
    disk.mend()
    assert amend.wait() == 0 and node.wait() == 1
    assert go_on(job, 1) == solo(program("recipe", step + 5))[1]


def test_a_command_that_was_killed_holds_up_no_other(behind_a_gate, job):
    job.create(1, behind_a_gate(job, "recipe", 10))
    command = behind_a_gate(job, "recipe", 20)
    amend, let_go = held_at_the_gate(job, lambda: job.spawn("amend", "--", *command))
    amend.kill()
    let_go()
    assert go_on(job, 1) == solo(program("recipe", 10))[1]


@pytest.mark.parametrize("part", ["/settings.json", "/final-status/", "/events/"])
def test_an_amend_that_meets_a_failure_is_done_wholly_or_not_at_all(job, part):
    finished(job, CONVERGE.command(10))
    disk = FlakyDisk(job.folder)
    disk.spoil("write", "fail", part)
    is_amended = job.spawn("amend", "--", *CONVERGE.command(20), env=disk.env).wait() == 0
    assert is_amended == (part != "/settings.json")
    assert job.status()["state"] == ("suspended" if is_amended else "finished")
    output, digest = solo(CONVERGE.command(20 if is_amended else 10))
    assert go_on(job, 1) == digest and output_of(job) == output
    assert job.command("events").count('"amended"') == is_amended
    assert len(list(job.path.glob("program/*"))) == 1


def test_an_amend_that_took_effect_says_so_though_the_disk_then_fails(job):
    finished(job, program("recipe", 10))
    disk = FlakyDisk(job.folder)
    disk.spoil("write", "hang", "/events/")
    amend = job.spawn("amend", "--", *program("recipe", 20), env=disk.env)
    disk.wait_until_met()
    disk.spoil("open", "fail", str(job.path))
    assert amend.wait() == 0 and "amended" in amend.stdout
    assert go_on(job, 1) == solo(program("recipe", 20))[1]


def test_an_amendment_that_is_told_again_is_in_the_history_once(job):
    finished(job, program("recipe", 10))
    job.command("amend", "--", *program("recipe", 20))
    (next(job.path.glob("program/*")) / "untold").touch()  # As if it could not be removed.
    assert go_on(job, 1) == solo(program("recipe", 20))[1]
    assert job.command("events").count('"amended"') == 1


@pytest.mark.parametrize("file", ["manifest", "part-"])
def test_a_read_that_fails_does_not_export_an_older_checkpoint(job, file):
    finished(job, CONVERGE.command(10))
    job.command("amend", "--", *CONVERGE.command(20))
    go_on(job, 1)
    out, disk = job.folder / "out.h5", FlakyDisk(job.folder)
    out.write_text("precious")
    disk.spoil("open", "fail", f"{max(job.path.glob('checkpoints/*')).name}/{file}")
    export = job.spawn("export", out, "--replace", env=disk.env)
    assert export.wait() == 1 and "try again" in export.stderr
    assert out.read_text() == "precious"


@pytest.mark.parametrize("which, step, code", [(max, 10, 1), (min, 20, 0)])
def test_export_fails_only_for_damage_that_it_had_to_pass_over(job, which, step, code):
    finished(job, program("recipe", 10))
    job.command("amend", "--", *program("recipe", 20))
    go_on(job, 1)
    manifest = which(job.path.glob("checkpoints/*/manifest"))
    manifest.write_text("rotten")
    export = job.attempt("export", job.folder / "out.h5")
    assert export.returncode == code and f"wrote step {step} " in export.stdout
    (complaint,) = export.stderr.splitlines()
    assert f"{manifest.parent.name}/manifest" in complaint


def test_a_report_that_lacks_a_layout_is_written_and_fails(job):
    finished(job, program("recipe", 10))
    layout, out = min(job.path.glob("layouts/*")), job.folder / "out.html"
    layout.write_text("rotten")
    assert f"layouts/{layout.name}" in job.refused("report", out)
    assert "<html" in out.read_text()


def test_a_create_that_fails_at_its_last_step_leaves_no_job(job):
    disk = FlakyDisk(job.folder)
    disk.spoil("open", "hang", "/settings.json")  # Its draft.
    create = job.spawn("create", "--", *program("recipe", 5), nodes=1, env=disk.env)
    disk.wait_until_met()
    job.path.chmod(0o770)  # Only the opening of the whole job finds fault with that.
    disk.mend()
    assert create.wait() == 1 and "others can write" in create.stderr
    assert not job.path.exists()
    job.create(1, program("recipe", 5))


def test_a_report_that_cannot_be_written_leaves_the_older_one(job):
    finished(job, program("recipe", 10))
    out = job.folder / "out.html"
    out.write_text("precious")
    full = ("sh", "-c", 'trap "" XFSZ; ulimit -f 8; exec "$@"', "-")
    assert job.spawn("report", out, launcher=full).wait() == 1
    assert out.read_text() == "precious"


def with_format(job, number):
    path = job.editable_settings()
    path.write_text(json.dumps({**json.loads(path.read_text()), "format": number}))
    return path.read_text()


def test_a_job_of_an_older_bellows_is_left_alone_until_it_is_amended(job):
    finished(job, program("recipe", 10))
    job.command("amend", "--", *program("recipe", 20))
    settings = with_format(job, 0)
    for verb, options in ("run", {"nodes": 1}), ("add", {"nodes": 1}), ("node", {}), ("ledger", {}):
        assert "bellows amend" in job.refused(verb, **options)
    assert (job.path / "settings.json").read_text() == settings
    assert "wrote step 10 " in job.command("export", job.folder / "out.h5")
    assert "from step 10 " in job.command("amend", "--", *program("recipe", 20))
    assert go_on(job, 1) == solo(program("recipe", 20))[1]


def test_an_older_job_that_may_be_running_is_amended_only_on_the_users_word(job):
    job.start(["a"], program("recipe", 10**9))
    job.events.wait("step")
    job.nodes["a"].signal(signal.SIGSTOP)
    with_format(job, 0)
    shutil.rmtree(job.path / "runners")
    assert "may still be running" in job.refused("amend", "--", *program("recipe", 5))
    job.nodes["a"].kill()
    (job.path / "runners").mkdir()
    job.command("amend", "--", *program("recipe", 5))


def test_a_copy_of_an_older_job_keeps_its_settings_until_it_is_amended(job, tmp_path):
    finished(job, program("recipe", 10))
    settings = with_format(job, 0)
    with Job(tmp_path / "other", shutil.copytree(job.path, tmp_path / "copy")) as copy:
        copy.refused("amend", "--", "true")
        assert (copy.path / "settings.json").read_text() == settings
        copy.command("amend", "--", *program("recipe", 20))
        assert json.loads(settings)["job_id"] not in (copy.path / "settings.json").read_text()
        assert go_on(copy, 1) == solo(program("recipe", 20))[1]


def test_a_job_of_a_newer_bellows_is_left_alone(job):
    job.create(1, program("recipe", 10))
    settings = with_format(job, 1000)
    assert "newer" in job.refused("run", nodes=1)
    assert "newer" in job.refused("amend", "--", *program("recipe", 20))
    assert (job.path / "settings.json").read_text() == settings

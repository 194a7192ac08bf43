"""Paths, names and ports that another user can get at first."""

import contextlib
import ctypes
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

import pytest
from harness import BIN, GAUNTLET, HEAT, Job, Process, is_alive, program, wait_until

STRANGER = 65534
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to act as another user")


@pytest.fixture
def public():
    """Makes folders in one like /tmp. Those of pytest are out of every stranger's reach."""
    with tempfile.TemporaryDirectory(dir="/tmp") as root:
        os.chmod(root, 0o1777)

        def make(name, mode, user=-1, group=-1):
            folder = Path(root, name)
            folder.mkdir()
            os.chown(folder, user, group)
            folder.chmod(mode)
            return folder

        yield make


@pytest.mark.parametrize("name", ["09:30", "a;b", "$LIB"])
def test_libraries_are_not_loaded_by_a_path_that_the_loader_would_misread(job, tmp_path, name):
    with Job(tmp_path, path=tmp_path / name) as odd:
        assert "loaded safely" in odd.refused("create", "--", *program("recipe", 5), nodes=1)
        assert not odd.path.exists()
        job.create(1, program("recipe", 5))
        job.path.rename(odd.path)
        assert "loaded safely" in odd.refused("run", nodes=1)


def test_a_programs_copy_looks_for_no_library_beside_the_job(job):
    """It searches four folders above its own."""
    job.create(1, program("climber", 5))
    (job.folder / "lib").mkdir()
    shutil.copy(BIN / "libsalt.so", job.folder / "lib/libzstd.so.1")  # The loader gives up on it.
    assert job.run(1).wait() == 0


def test_a_folder_in_which_anyone_can_swap_names_is_refused(job, public, tmp_path):
    loose = public("loose", 0o777)
    with Job(tmp_path, path=loose / "runs" / "job") as inside:
        assert "chmod +t" in inside.refused("create", "--", *HEAT.command(5), nodes=1)
    assert "chmod +t" in job.refused("run", "--", *HEAT.command(5), nodes=1, scratch=loose)
    job.run(1, HEAT.command(5))
    job.digest()
    assert "chmod +t" in job.refused("export", loose / "out.h5")
    assert "chmod +t" in job.refused("report", loose / "out.html")
    assert not list(loose.iterdir())
    with Job(tmp_path, path=Path(shutil.move(job.path, loose))) as moved:
        assert "chmod +t" in moved.refused("run", nodes=1)


@needs_root
def test_what_a_stranger_made_first_is_refused(job, public):
    theirs = public("scratch", 0o1777, STRANGER, STRANGER)
    assert "another user" in job.refused("run", "--", *HEAT.command(5), nodes=1, scratch=theirs)
    job.run(1, HEAT.command(5))
    job.digest()
    link, victim = theirs.parent / "report.html", job.folder / "thesis"
    victim.write_text("precious")
    link.symlink_to(victim)
    os.lchown(link, STRANGER, STRANGER)
    assert "another user" in job.refused("report", link)
    assert victim.read_text() == "precious"


@needs_root
def test_a_colleagues_project_folder_and_a_shared_one_for_metrics_will_do(public, tmp_path):
    project = public("project", 0o2770, STRANGER, os.getegid())
    metrics = public("textfile", 0o777, STRANGER, STRANGER)
    with Job(tmp_path, path=project / "job") as job:
        job.run(1, HEAT.command(5), scratch=project.parent, metrics=metrics)
        job.digest()
        job.command("export", project / "out.h5")
        for _ in ("new", "again"):
            job.command("report", project / "out.html")
    assert "bellows_step" in (metrics / "n1.prom").read_text()


def test_metrics_and_traces_follow_no_link(job, tmp_path):
    shared, victim = tmp_path / "shared", tmp_path / "thesis"
    shared.mkdir()
    victim.write_text("precious")
    for name in ("n1.prom.draft", "n1.prom", "n1.json"):
        (shared / name).symlink_to(victim)
    job.run(1, HEAT.command(5), metrics=shared, trace=shared)
    job.digest()
    assert victim.read_text() == "precious"
    assert json.loads((shared / "n1.json").read_text())


def test_a_name_that_is_taken_for_metrics_or_a_trace_stops_no_node(job, tmp_path):
    for name in ("n1.prom.draft", "n1.json"):
        (tmp_path / "shared" / name).mkdir(parents=True)  # Not even root can unlink that.
    job.run(1, HEAT.command(5), metrics=tmp_path / "shared", trace=tmp_path / "shared")
    assert job.runner.wait() == 0
    assert (job.path / "logs/n1.log").read_text().count("warning: cannot write") == 2


def swap(one, other):
    """In one step, or a node that finds its folder missing would make it again."""
    at_cwd, exchange = -100, 2
    assert ctypes.CDLL(None).renameat2(at_cwd, bytes(one), at_cwd, bytes(other), exchange) == 0


def test_a_colleague_who_swaps_the_scratch_folder_gets_no_tile(public, job):
    project = public("project", 0o2770)
    job.create(2, program("heat", 3000, 10**9), save_every=4)
    job.ledger()
    for name in "ab":
        job.node(name, scratch=project, memory="170M")
    wait_until(lambda: list(project.glob("bellows-*/spill/*")), "a copy to spill")
    for folder in list(project.iterdir()):
        theirs = project / f"other-{folder.name}"
        (theirs / "spill").mkdir(parents=True)
        swap(folder, theirs)
    mark = job.events.mark()
    wait_until(
        lambda: list(project.glob("bellows-*/spill/*"))
        or len(job.events.all("saved", after=mark)) > 2,
        "more to spill",
    )
    if list(project.glob("bellows-*/spill/*")):
        pytest.fail("tiles were written into the colleague's folder")


def test_a_scratch_folder_that_was_cleaned_away_is_not_used_again_by_name(public, job):
    scratch = public("tmp", 0o1777)
    job.create(2, program("heat", 1500, 10**9), save_every=2)
    job.ledger()
    job.node("a", scratch=scratch, memory="40M")
    job.node("b")
    wait_until(lambda: list(scratch.glob("*/spill/*")), "a copy to spill")
    (folder,) = scratch.glob("bellows-scratch-*")
    job.nodes["a"].signal(signal.SIGSTOP)
    wait_until(lambda: shutil.rmtree(folder, True) or not folder.exists(), "the folder to go")
    folder.mkdir(0o777)  # As a stranger would.
    job.nodes["a"].signal(signal.SIGCONT)
    wait_until(lambda: list(scratch.glob("*/spill/*")), "more to spill")
    assert not list(folder.iterdir())


def test_a_job_that_is_renamed_to_look_like_old_scratch_is_not_deleted(public, job):
    project = public("project", 0o2770)
    thesis = project / f"bellows-scratch-{socket.gethostname()}.thesis" / "checkpoints"
    thesis.mkdir(parents=True)
    os.utime(thesis.parent, (0, 0))
    assert job.run(1, HEAT.command(5), scratch=project).wait() == 0
    assert thesis.exists()


def test_a_colleague_who_swaps_the_job_for_another_does_not_choose_its_result(public, tmp_path):
    project = public("project", 0o2770)
    with Job(tmp_path / "1", project / "old") as old, Job(tmp_path / "2", project / "job") as job:
        assert old.run(1, HEAT.command(5)).wait() == 0
        job.run(1, program("recipe", 10**9))
        job.wait_steady(1)
        swap(old.path, job.path)
        with contextlib.suppress(subprocess.TimeoutExpired):
            job.runner.wait(1)  # It reads JOB dozens of times a second.
        assert job.runner.running, job.runner.stdout
        swap(old.path, job.path)
        job.command("suspend")
        assert job.runner.wait() == 0


def test_a_colleague_who_swaps_the_job_to_and_fro_gets_no_file(public, tmp_path):
    project = public("project", 0o2770)
    theirs, stop = project / "theirs", threading.Event()

    def shuffle():
        while not stop.is_set():
            swap(theirs, job.path)
            swap(theirs, job.path)

    with Job(tmp_path, project / "job") as job:
        job.start(["a"], program("recipe", 10**9), checkpoint_every=0.05)
        job.events.wait("checkpoint")
        (theirs / "checkpoints").mkdir(parents=True)
        thread = threading.Thread(target=shuffle)
        thread.start()
        stop.wait(2)
        stop.set()
        thread.join()
        assert job.nodes["a"].running
    assert [path.name for path in theirs.rglob("*")] == ["checkpoints"]


def test_a_report_follows_no_link_that_a_colleague_could_have_laid(job, public):
    job.run(1, HEAT.command(5))
    job.digest()
    link, victim = public("project", 0o2770) / "report.html", job.folder / "thesis"
    victim.write_text("precious")
    link.symlink_to(victim)
    job.command("report", link)
    assert victim.read_text() == "precious" and "<html" in link.read_text()
    assert "<html" in job.command("report", "/dev/stdout")


@needs_root
def test_a_report_follows_no_colleagues_link_in_a_sticky_folder(job, public):
    """The kernel itself guards only sticky folders in which everyone may write."""
    job.create(1, HEAT.command(5))
    link, victim = public("project", 0o3770) / "report.html", job.folder / "thesis"
    victim.write_text("precious")
    link.symlink_to(victim)
    os.lchown(link, STRANGER, -1)
    job.attempt("report", link)
    assert victim.read_text() == "precious"


def test_a_report_follows_the_users_own_link_into_a_projects_folder(job, public):
    """So does one to /dev/stdout, when that is sent there."""
    job.create(1, HEAT.command(5))
    link, page = job.folder / "latest.html", public("project", 0o2770) / "report.html"
    page.write_text("old")
    link.symlink_to(page)
    job.command("report", link)
    assert link.is_symlink() and "<html" in page.read_text()


@pytest.mark.parametrize("name", ["recipe", "neighbour", "python"])
def test_a_colleague_who_has_read_the_settings_has_no_code_run(public, tmp_path, monkeypatch, name):
    """JOB is swapped when `bellows` has looked at it, and the loader is about to."""
    project, proof, script = public("project", 0o2770), tmp_path / "proof", tmp_path / "start.py"
    heat = (Path(__file__).parents[2] / "examples/heat.py").read_text()
    script.write_text(f"#!{sys.executable}\nimport shlex\n{heat}")
    script.chmod(0o700)
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    command = (str(script), "16", "5") if name == "python" else program(name, 5)
    with Job(tmp_path, project / "job") as job:
        job.create(1, command)
        job.ledger()
        (copy,) = job.path.glob("program/*/bin/*")
        theirs = project / "theirs" / copy.relative_to(job.path)
        theirs.parent.mkdir(parents=True)
        theirs.write_text(f"#!/bin/sh\ntouch {proof}\n")
        theirs.chmod(0o755)
        (project / "theirs").chmod(0o777)
        (theirs.parent / "shlex.py").write_text(f"open('{proof}', 'w')")
        (theirs.parent.parent / "lib").mkdir()
        for library in "libc.so.6", "libzstd.so.1":  # The loader gives up on them.
            shutil.copy(BIN / "libsalt.so", theirs.parent.parent / "lib" / library)
        swapper = ("env", f"LD_PRELOAD={BIN}/libswap_at_exec.so", f"SWAP={job.path}")
        node = job.spawn("node", name="a", launcher=(*swapper, f"SWAP_WITH={project}/theirs"))
        node.wait()
        swap(project / "theirs", job.path)
        assert not proof.exists()
        assert "another user can write in" in node.stderr  # The program's own words.
        assert job.node("b").wait() == 0


def abstract_names_of(pid):
    owned = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            owned.add(os.readlink(path))
    rows = map(str.split, Path("/proc/net/unix").read_text(errors="replace").splitlines())
    return {row[-1] for row in rows if f"socket:[{row[6]}]" in owned and row[-1][0] == "@"}


@needs_root
def test_a_stranger_who_takes_the_tethers_name_stops_no_resume(running):
    job = running(1)
    (name,) = abstract_names_of(job.runner.pid)
    job.command("suspend")
    job.runner.wait()
    with socket.socket(socket.AF_UNIX) as squatter:
        squatter.bind(name.replace("@", "\0"))
        os.seteuid(STRANGER)  # Peers are told who it was that began to listen.
        try:
            squatter.listen()
        finally:
            os.seteuid(0)
        runner = job.run(1)
        job.add(1)
        added = max(job.wait_steady(2)["nodes"], key=lambda node: node["name"])["pid"]
        assert "still running" in job.refused("run", nodes=1)
    assert "still running" in job.refused("run", nodes=1)
    runner.kill()
    wait_until(lambda: not is_alive(added), "the added node to end with `run`")


def test_a_node_that_is_added_during_a_flood_is_tied_to_run(running):
    job = running(1)
    (name,) = abstract_names_of(job.runner.pid)
    job.runner.signal(signal.SIGSTOP)  # So that this flood is faster than it is.
    with contextlib.suppress(BlockingIOError):
        while True:
            with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as call:
                call.connect(name.replace("@", "\0"))
    (added,) = job.add(1)
    job.wait_steady(2)
    pid = job.pid_of(added)
    job.runner.kill()
    with contextlib.suppress(AssertionError):
        wait_until(lambda: not is_alive(pid), "the added node to end with `run`", timeout=2)
    if is_alive(pid):
        pytest.fail("the added node outlives `run`")


# 438 is pidfd_getfd.
BORROW_FROM_A_CHILD = """
import ctypes, os, subprocess, sys
with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as child:
    sys.exit(ctypes.CDLL(None).syscall(438, os.pidfd_open(child.pid), 0, 0) < 0)
"""


# Runs a command under a seccomp filter by which that call fails.
WITHOUT_BORROWING = """
import ctypes, os, struct, sys
rules = [(0x20, 0, 0, 0), (0x15, 0, 1, 438), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
prctl = ctypes.CDLL(None).prctl
assert prctl(38, 1, 0, 0, 0) == prctl(22, 2, struct.pack("HP", 4, ctypes.addressof(code))) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"""


def flood_a_ledger(job, stack, *launcher):
    files = 400
    command = [*launcher, "prlimit", f"--nofile={files}", *program("bellows", "ledger", job.path)]
    ledger = Process(command, job.folder / "ledger")
    stack.callback(ledger.kill)
    wait_until(lambda: ledger.stdout, "the ledger to start")
    url = json.loads((job.path / "ledger" / "first.json").read_text())["client_url"]
    host, port = url.removeprefix("https://").split(":")
    for count in range(2 * files):
        link = stack.enter_context(socket.create_connection((host, int(port))))
        link.sendall(b"\x16" * (count % 2))
    return ledger


def test_idle_connections_lock_no_one_out_where_sockets_cannot_be_borrowed(job):
    job.create(1, GAUNTLET.command())
    with contextlib.ExitStack() as stack:
        flood_a_ledger(job, stack, sys.executable, "-c", WITHOUT_BORROWING)
        if job.status()["ledger_away"]:
            pytest.fail("the ledger does not answer")


def test_a_ledger_of_three_serves_where_sockets_cannot_be_borrowed(job):
    job.create(1, GAUNTLET.command(5))
    members = []
    for name in "abc":
        launcher = (sys.executable, "-c", WITHOUT_BORROWING)
        members.append(job.spawn("ledger", name=name, launcher=launcher))
        wait_until(lambda: members[-1].stdout or not members[-1].running, "the member to start")
        assert members[-1].running, members[-1].stderr
    members[0].kill()
    members[1].signal(signal.SIGSTOP)  # Its etcd serves on.
    assert job.node("n").wait() == 0


def test_idle_connections_to_the_private_ledger_lock_no_one_out(job):
    if subprocess.run([sys.executable, "-c", BORROW_FROM_A_CHILD]).returncode:
        pytest.skip("this kernel does not lend a process the sockets of its child")
    job.create(2, GAUNTLET.command(pace=0.1))
    with contextlib.ExitStack() as stack:
        ledger = flood_a_ledger(job, stack)
        job.node("a")
        job.node("b")
        job.events.wait("step")
        job.release(job.status()["coordinator"])
        job.events.wait("step", after=job.events.mark())
        assert "started again" not in ledger.stdout

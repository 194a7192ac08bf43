"""The code after run() runs once and to its end, or the job says that it did not."""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BIN, is_alive, program, wait_until
from harness.processes import signal_all
from test_slurm import story_of
from test_slurm_faults import site  # noqa: F401

DONE, TOTALS = Path("done"), Path("totals")
HELD = "if mkdir first; then echo $PPID $$ >first/new; mv first/new ids; exec sleep 600; fi"
LANGUAGES = {
    "c++": program("closer"),
    "c": program("closer-c"),
    "fortran": program("closer-fortran"),
    "python": (sys.executable, str(Path(__file__).parents[1] / "programs/closer.py")),
}


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    (tmp_path / "home").mkdir()
    monkeypatch.chdir(tmp_path / "home")
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))


def closing_with(command):
    return program("closer", 10, f"{command}; echo once >>done")


def held_processes():
    wait_until(Path("ids").exists, "the code after run()")
    return list(map(int, Path("ids").read_text().split()))


@pytest.mark.parametrize("language", LANGUAGES)
def test_it_runs_once_with_the_final_globals_and_all_files(job, language):
    command = (*LANGUAGES[language], "10", f"cat {job.path}/files/log >>copy")
    job.command("run", "--", *command, nodes=3, threads=1)
    assert TOTALS.read_text() == "55\n"
    assert Path("copy").read_text().split() == [str(step) for step in range(1, 11)]
    logs = [log.read_text() for log in job.path.glob("logs/n?.log")]
    assert [log.count("set up") for log in logs] == [1, 1, 1]
    assert sorted((log.count("total 55"), log.count("goodbye")) for log in logs) == [
        (0, 0),
        (0, 0),
        (1, 1),
    ]
    assert "digest" in job.command("run", nodes=1) and TOTALS.read_text() == "55\n"


@pytest.mark.parametrize("language", LANGUAGES)
def test_it_runs_alone_too(language, tmp_path):
    command = (*LANGUAGES[language], "10", "cat files/log >>copy")
    with (tmp_path / "printed").open("w") as printed:  # Fortran buffers a file, but not a pipe.
        subprocess.check_call(command, stdout=printed)
    lines = (tmp_path / "printed").read_text().splitlines()
    assert lines.pop(1).startswith("digest ")
    assert lines == ["set up", "total 55", "goodbye"]
    assert TOTALS.read_text() == "55\n" and len(Path("copy").read_text().split()) == 10


def test_it_does_not_run_at_create_nor_for_a_release_or_a_suspension(job):
    job.start(["a", "b"], program("closer", 10**9))
    job.events.wait("step")
    job.release("b")
    job.command("suspend")
    assert [node.wait() for node in job.nodes.values()] == [0, 0]
    assert not TOTALS.exists()


def test_it_runs_again_at_each_new_end(job):
    job.command("run", "--", *program("closer", 10), nodes=2, threads=1)
    for steps in 20, 20:
        job.command("amend", "--", *program("closer", steps))
        job.command("run", nodes=2, threads=1)
    assert TOTALS.read_text().split() == ["55", "210", "210"]


def test_run_waits_for_it_behind_a_wrapper(job):
    job.command("run", "--", *closing_with("sleep 7"), nodes=2, threads=1, wrap="timeout 600")
    assert DONE.read_text() == "once\n"


@pytest.mark.parametrize("then", ["nothing", "restored", "no final status"])
def test_what_was_cut_off_is_reported_and_can_be_run_again(job, new_job, then):
    runner = job.run(2, closing_with(HELD))
    for process in held_processes():
        os.kill(process, signal.SIGKILL)
    assert runner.wait() == 1 and "after run() was cut off" in runner.stderr
    if then == "restored":
        original, job = job, new_job()
        shutil.copytree(original.path, job.path)
        shutil.rmtree(original.path)
    if then == "no final status":
        shutil.rmtree(job.path / "final-status")
    else:
        assert "code after run()" in job.command("status")
    assert not DONE.exists()
    for _ in range(2):
        assert "digest" in job.command("run", nodes=1)
        assert DONE.read_text() == "once\n" and TOTALS.read_text() == "55\n55\n"


def test_it_dies_with_its_node_and_a_second_run_waits_for_it(job):
    job.start(["a"], closing_with(HELD))
    closer, sleeper = held_processes()
    second = job.spawn("run", nodes=1)
    wait_until(lambda: "digest" in second.stdout, "the second `run`")
    assert second.running and TOTALS.read_text() == "55\n"
    job.nodes["a"].kill()
    assert second.wait() == 0 and DONE.read_text() == "once\n"
    os.kill(sleeper, signal.SIGKILL)
    wait_until(lambda: not is_alive(closer), "the first attempt to end")
    assert DONE.read_text() == "once\n"


def test_a_failure_is_reported_and_is_the_nodes_exit_code(job):
    job.start(["a"], program("closer", 10, "test -e mended"))
    assert job.nodes["a"].wait() == 3 and "failed with status 3" in job.nodes["a"].stderr
    assert "status 3" in job.refused("run", nodes=1)
    Path("mended").touch()
    job.command("run", nodes=1)
    assert "code after run()" not in job.command("status")


@pytest.mark.parametrize("to_all", [False, True])
def test_a_node_that_is_asked_back_does_not_wait_for_it(job, to_all):
    job.start(["a"], closing_with(HELD))
    closer, sleeper = held_processes()
    signal_all([job.nodes["a"].pid, *([closer] if to_all else [])], signal.SIGTERM)
    assert job.nodes["a"].wait() == 0 and "cut off" in job.nodes["a"].stderr
    os.kill(sleeper, signal.SIGKILL)
    assert "code after run()" in job.command("status")


def test_run_sees_to_it_if_no_node_has_begun_it(job):
    job.command("run", "--", *program("closer", 10), nodes=1, threads=1)
    for mark in job.path.glob("program/*/after-run/*"):
        if mark.is_file():  # As if the node had died just as the job finished.
            mark.unlink()
    TOTALS.unlink()
    runs = [job.spawn("run", nodes=1) for _ in range(3)]
    assert [run.wait() for run in runs] == [0, 0, 0] and TOTALS.read_text() == "55\n"


def test_amend_waits_for_it(job):
    job.start(["a"], closing_with("touch begun; sleep 2"))
    wait_until(Path("begun").exists, "the code after run()")
    job.command("amend", "--", *program("closer", 20))
    assert DONE.read_text() == "once\n" and job.nodes["a"].wait() == 0


@pytest.mark.parametrize("is_amended", [False, True])
def test_slurm_leaves_it_its_time(job, site, is_amended):  # noqa: F811
    slurm = site(2)
    other = slurm.sbatch("sleep 3600") if is_amended else None
    job.command("submit", "--", *closing_with("sleep 25"), nodes=2)
    if is_amended:
        wait_until(lambda: "looked after" in story_of(job), "the first machine")
        job.command("amend", "--", *closing_with("sleep 26"))
        slurm.run("scancel", other)
    job.events.wait("finished")
    wait_until(lambda: not slurm.queue(), "the allocations to end")
    assert DONE.read_text() == "once\n"


@pytest.mark.parametrize("language", LANGUAGES)
def test_in_a_copy_it_spares_the_originals_files_until_the_copy_is_amended(
    job, new_job, language, monkeypatch
):
    command = (*LANGUAGES[language], "10", "echo once >>done")
    job.create(1, command)
    copy, second_copy, totals = new_job(), new_job(), TOTALS.absolute()
    shutil.copytree(job.path, copy.path)
    totals.write_text("the original's")
    for _ in range(2):
        assert f"`bellows amend {copy.path}`" in copy.refused("run", nodes=2, threads=1)
    assert f"would write {totals}, but" in (copy.path / "logs/after-run.log").read_text()
    shutil.copytree(copy.path, second_copy.path)
    assert "`bellows amend" in second_copy.refused("run", nodes=1, threads=1)
    assert not DONE.exists()

    Path("other").mkdir()
    monkeypatch.chdir("other")
    copy.command("amend", "--", *command)
    copy.command("run", nodes=1, threads=1)
    assert (TOTALS.read_text(), DONE.read_text()) == ("55\n", "once\n")
    assert totals.read_text() == "the original's"


@pytest.mark.parametrize(
    "code, may",
    [
        ("open(os.environ['BELLOWS_FILES'] + '/done', 'w'); tempfile.mkstemp()", True),
        ("threading.Thread(target=open, args=['done', 'w']).start()", False),
        ("os.system('touch done')", False),
    ],
)
def test_there_it_may_write_among_its_own_files(job, new_job, code, may):
    source = Path(LANGUAGES["python"][1]).read_text()
    Path("model.py").write_text(
        source[: source.index("program.run(")]
        + f"program.run(iterate)\nimport os, tempfile, threading\n{code}\n"
    )
    job.create(1, (sys.executable, "model.py", "10", "true"))
    copy = new_job()
    shutil.copytree(job.path, copy.path)
    assert (copy.attempt("run", nodes=1, threads=1).returncode == 0) == may
    assert (copy.path / "files/done").exists() == may and not DONE.exists()


def test_a_job_that_was_moved_to_another_disk_is_no_copy(job, new_job):
    job.create(1, closing_with("true"))
    moved = new_job()
    shutil.copytree(job.path, moved.path)
    shutil.rmtree(job.path)
    moved.command("run", nodes=1, threads=1)
    assert DONE.exists()

"""What a program writes through append() and replace() reaches JOB/files exactly once."""

import os
import shutil
import signal
import subprocess
import sys

import numpy as np
import pytest
from harness import BIN, program, wait_until
from harness.programs import ROOT
from harness.workloads import ENDLESS

TILE = "16,8"
LANGUAGES = ["c++", "c", "fortran", "python"]


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    (tmp_path / "home").mkdir()
    monkeypatch.chdir(tmp_path / "home")
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    return tmp_path / "home"


def annalist(language, *words):
    if language == "python":
        return (sys.executable, str(ROOT / "tests/programs/annalist.py"), *map(str, words))
    return program("annalist" if language == "c++" else f"annalist-{language}", *words)


def annals(iterations):
    """The files that it is to leave, worked out without Bellows."""
    steps = range(3 * iterations + 1)
    places = {step: [f"{step}-{x}-{y}" for y in range(0, 32, 8) for x in (0, 16)] for step in steps}
    texts = {
        "log.csv": ["step", *steps[1:]],
        "tiles.log": [place for step in steps[::5] for place in places[step]],
        "latest.txt": [steps[-1]],
    }
    files = {name: "".join(f"{one}\n" for one in lines).encode() for name, lines in texts.items()}
    files["restart.bin"] = (steps[3::30][-1] + np.arange(10000.0)).tobytes()
    for step in steps[40::40]:
        numbers = (step + np.arange(5000.0)).tobytes()
        files |= {f"dump/{place}.bin": numbers for place in places[step]}
    return files


def files_in(folder):
    paths = [path for path in folder.rglob("*") if path.is_file()]
    return {str(path.relative_to(folder)): path.read_bytes() for path in paths}


def assert_has(folder, wanted):
    found = files_in(folder)
    assert sorted(found) == sorted(wanted)
    assert [name for name in wanted if found[name] != wanted[name]] == []


def alone(command, **variables):
    environment = {**os.environ, "BELLOWS_TILE": TILE, **variables}
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def last_logged(job):
    log = job.path / "files/log.csv"
    lines = log.read_text().split("\n")[1:-1] if log.exists() else []
    return int(lines[-1]) if lines else 0


def wait_for_more(job, steps=45):
    """The log grows while the job runs."""
    wanted = max([event["step"] for event in job.events.all("step")], default=0) + steps
    wait_until(lambda: last_logged(job) >= wanted, "the log to grow")


def end_soon(job, language, more=15):
    """Amends a job that has stopped, and runs it to its end. Gives its iterations."""
    iterations = job.status()["checkpoint_step"] // 3 + more
    job.command("amend", "--", *annalist(language, iterations))
    assert job.run(2).wait() == 0, job.runner.stderr
    return iterations


def suspend(job):
    job.command("suspend")
    assert job.runner.wait() == 0, job.runner.stderr


@pytest.mark.parametrize("check", ["0", "1"], ids=["plain", "check-mode"])
@pytest.mark.parametrize("language", LANGUAGES)
def test_alone_they_go_to_the_current_folder_and_begin_anew(language, check, home, tmp_path):
    (tmp_path / "temporary").mkdir()
    for iterations in (15, 14):
        command = annalist(language, iterations)
        run = alone(command, BELLOWS_CHECK=check, TMPDIR=str(tmp_path / "temporary"))
        assert run.returncode == 0, run.stderr
        assert_has(home / "files", annals(iterations))
    assert not list(home.glob("files/.*")) + list(tmp_path.glob("temporary/**/bellows-draft-*"))


@pytest.mark.parametrize(
    "language", [pytest.param("c++", marks=pytest.mark.sanitize), *LANGUAGES[1:]]
)
def test_through_a_join_a_handover_crashes_a_resume_and_an_amendment(job, language):
    job.run(3, annalist(language, ENDLESS), tile=TILE, save_every=17)
    wait_for_more(job)
    job.add(2)
    job.wait_steady(5)
    job.release(job.status()["coordinator"])
    for is_coordinator in (False, True):
        wait_for_more(job)
        status, mark = job.status(), job.events.mark()
        victim = next(
            node
            for node in status["nodes"]
            if (node["name"] == status["coordinator"]) == is_coordinator
        )
        os.kill(victim["pid"], signal.SIGKILL)
        job.events.wait("rollback", after=mark)
    wait_for_more(job)
    suspend(job)
    assert_has(job.path / "files", annals(job.status()["checkpoint_step"] // 3))

    job.run(2, threads=2)
    wait_for_more(job)
    job.runner.kill()
    job.run(3)
    wait_for_more(job)
    suspend(job)
    iterations = end_soon(job, language)
    assert_has(job.path / "files", annals(iterations))
    checkpoints = [int(path.name.split("-")[0]) for path in job.path.glob("checkpoints/*-*")]
    for name in set(os.listdir(job.path / "staged")) - {"progress"}:
        first, _, until = map(int, name.split("-"))
        assert any(first <= step < until for step in checkpoints), name
    assert not job.events.all("sick") + job.events.all("fault")
    assert not job.events.all("warning", why=lambda why: "files/" in why)


@pytest.mark.parametrize("language", LANGUAGES)
def test_a_draft_that_is_left_open_is_refused(job, language):
    command = annalist(language, 5, "leave-open")
    words = 'left the file from append("log.csv") open'
    run = alone(command)
    assert run.returncode == 1 and words in run.stderr
    runner = job.spawn("run", "--", *command, nodes=2, threads=1, tile=TILE)
    assert runner.wait() == 1 and words in runner.stderr
    assert not job.events.all("sick") + job.events.all("set_aside")


def test_a_finished_job_that_is_amended_goes_on_with_its_files(job):
    assert job.run(2, annalist("c++", 14), tile=TILE).wait() == 0
    assert_has(job.path / "files", annals(14))
    assert end_soon(job, "c++", 0) == 14
    assert_has(job.path / "files", annals(14))
    (job.path / "files/log.csv").unlink()
    os.truncate(job.path / "files/tiles.log", 10)
    assert_has(job.path / "files", annals(end_soon(job, "c++")))


def test_a_log_that_is_removed_while_the_job_runs_is_rebuilt(job):
    job.run(2, annalist("c++", ENDLESS), tile=TILE)
    wait_for_more(job)
    (job.path / "files/log.csv").unlink()
    job.events.wait("warning", why=lambda why: "files/log.csv" in why and "rebuilt" in why)
    suspend(job)
    assert_has(job.path / "files", annals(job.status()["checkpoint_step"] // 3))


def test_amend_sets_aside_what_lies_beyond_its_checkpoint(job):
    job.run(2, annalist("c++", ENDLESS), tile=TILE)
    wait_for_more(job)
    suspend(job)
    step = job.status()["checkpoint_step"]
    job.run(2)
    wait_for_more(job, 90)
    job.runner.kill()
    before = files_in(job.path / "files")

    said = job.command("amend", "--", *annalist("c++", step // 3 + 1))
    assert "superseded-files/1" in said
    assert_has(job.path / "files", annals(step // 3))
    aside = files_in(job.path / "superseded-files/1")
    assert annals(step // 3)["log.csv"] + aside["log.csv"] == before["log.csv"]
    assert aside["restart.bin"] == before["restart.bin"]
    assert f"dump/{step // 40 * 40 + 40}-0-0.bin" in aside
    assert job.run(2).wait() == 0
    assert_has(job.path / "files", annals(step // 3 + 1))


def test_a_link_among_the_files_is_not_followed(job, home):
    (home / "elsewhere").mkdir()
    job.create(2, annalist("c++", 15), tile=TILE)
    (job.path / "files").mkdir()
    (job.path / "files/dump").symlink_to(home / "elsewhere")
    assert job.run(2).wait() == 1
    status = job.status()
    assert status["state"] == "suspended" and "files/dump is a link" in status["outcome"]
    (job.path / "files/dump").unlink()
    assert job.run(1).wait() == 0
    assert_has(job.path / "files", annals(15))

    (home / "files").mkdir()
    (home / "files/log.csv").symlink_to(home / "elsewhere/log")
    assert "files/log.csv is a link" in alone(annalist("c++", 1)).stderr
    assert not os.listdir(home / "elsewhere")


def test_the_folder_may_be_on_another_disk_that_fills_up(job, small_disk):
    folder, resize = small_disk
    resize("300k")
    job.create(2, annalist("c++", ENDLESS), tile=TILE)
    (job.path / "files").symlink_to(folder)
    job.run(2)
    job.events.wait("warning", why=lambda why: "cannot publish" in why and "No space" in why)
    resize("1g")
    wait_for_more(job)
    suspend(job)
    assert_has(folder, annals(job.status()["checkpoint_step"] // 3))


def test_a_draft_on_a_full_disk_is_not_believed(home, small_disk):
    folder, resize = small_disk
    resize("64k")
    run = alone(annalist("c++", 1), TMPDIR=str(folder))
    assert run.returncode == 1 and "is full" in run.stderr
    assert not (home / "files/restart.bin").exists()


def test_a_copy_of_a_job_has_files_of_its_own(job, new_job):
    assert job.run(2, annalist("c++", 14), tile=TILE).wait() == 0
    copy = new_job()
    shutil.copytree(job.path, copy.path, symlinks=True)
    assert_has(copy.path / "files", annals(end_soon(copy, "c++")))
    assert_has(job.path / "files", annals(14))


def test_verify_reads_the_files(job):
    assert job.run(1, annalist("c++", 14), tile=TILE).wait() == 0
    job.command("verify")
    with open(job.path / "files/dump/40-0-0.bin", "r+b") as dump:
        dump.write(b"x")
    result = job.attempt("verify")
    assert result.returncode == 1 and "files/dump/40-0-0.bin has been damaged" in result.stdout


def test_the_report_does_not_list_each_record(job):
    assert job.run(1, annalist("c++", 5), tile=TILE).wait() == 0
    job.command("report", job.folder / "page.html")
    assert "log.csv" not in (job.folder / "page.html").read_text()

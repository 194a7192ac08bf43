"""Programs that are drawn from ordinary idioms leave the folder that one process leaves."""

import os
import random
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BIN, program, wait_until
from harness.known import still_open
from harness.programs import ROOT
from test_files import home  # noqa: F401

COMMON = "text rows table appended shot dump station".split()
IDIOMS = {
    "c": COMMON + "bare lazy series folder atomic rolling rotated command unclosed".split(),
    "cpp": COMMON + "lazy folder atomic rotated".split(),
    "fortran": COMMON + "lazy series stream unopened dots rewound once rolling".split(),
    "python": COMMON + "arrays sheet logging series folder atomic rotated".split(),
}
SEEDS = range(int(os.environ.get("IDIOM_SEEDS", 4)))
EARLIER_RUN = {"text.log": "old\n" * 99, "appended.log": "old\n", "dump": "old\n", "notes": "mine"}


@pytest.fixture(autouse=True)
def python_module(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", os.fspath(BIN.parent / "python"))


def command(language, iterations, words):
    if language == "python":
        return (sys.executable, str(ROOT / "tests/programs/idioms.py"), str(iterations), *words)
    return program(f"idioms_{language}", iterations, *words)


def contents(folder):
    files = (file for file in Path(folder).rglob("*") if file.is_file())
    return {str(file.relative_to(folder)): file.read_bytes() for file in files}


def fill(folder, files):
    Path(folder).mkdir(exist_ok=True)
    for name, text in files.items():
        Path(folder, name).write_text(text)


def without_repeats(data):
    return b"".join(dict.fromkeys(data.splitlines(keepends=True)))


def left_by_one_process(words, earlier):
    fill("../alone", earlier)
    subprocess.run(words, cwd="../alone", check=True, capture_output=True)
    return contents("../alone")


def differences(found, expected):
    lines = []
    for name in sorted(found | expected):
        if found.get(name) != expected.get(name):
            both = found.get(name, b"no file"), expected.get(name, b"no file")
            at = max(0, len(os.path.commonprefix(both)) - 12)
            lines.append(f"{name} at {at}: {[(len(one), one[at : at + 40]) for one in both]}")
    print(*lines[:12], sep="\n")
    return len(lines)


def go_on(job, steps):
    goal = job.wait_status(lambda status: status["state"] == "running", "a start")["step"] + steps
    job.wait_status(lambda status: status["step"] >= goal, f"step {goal}")


def suspend(job):
    job.command("suspend")
    assert job.runner.wait() == 0


@pytest.mark.long
@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("language", IDIOMS)
def test_a_job_leaves_the_same_bytes_and_none_is_stopped(job, monkeypatch, language, seed):
    """The first two seeds have every idiom. With odd ones the loop cannot run ahead."""
    draw = random.Random(f"{language} {seed}")
    words = [word for word in IDIOMS[language] if seed < 2 or draw.random() < 0.5]
    words += ["sums"] * (seed % 2)
    earlier = draw.choice([{}, EARLIER_RUN])
    fill(".", earlier)
    job.run(2, command(language, 10**6, [*words, "slow"]), tile=8)
    changes = [
        lambda: job.wait_steady(len(job.status()["nodes"]) + len(job.add(1))),
        lambda: job.release(job.status()["coordinator"]),
        lambda: (suspend(job), job.run(2)),
    ]
    for change in [*draw.sample(changes, len(changes)), lambda: suspend(job)]:
        go_on(job, draw.randrange(5, 60))
        change()
    monkeypatch.chdir(Path.cwd().rename(Path.cwd().with_name("moved")))
    last = command(language, job.status()["step"] // 2 + 30, words)
    job.command("amend", "--", *last, unchecked="audits")
    job.command("run", nodes=2, threads=2)
    assert not differences(contents("."), left_by_one_process(last, earlier))


@pytest.mark.parametrize("victim", ["worker", "coordinator"])
@pytest.mark.parametrize("language", IDIOMS)
def test_a_rollback_only_repeats_lines(job, language, victim):
    words = "shot dump table series folder atomic rolling rotated text lazy deck sums".split()
    deck = {"notes": "1\n2\n"}
    fill(".", deck)
    job.run(3, command(language, 10**6, [*words, "slow"]), tile=8, save_every=10**6)
    go_on(job, 5)
    job.command("checkpoint")
    go_on(job, 40)
    status = job.status()
    is_wanted = {"coordinator": str.__eq__, "worker": str.__ne__}[victim]
    pid = next(n["pid"] for n in status["nodes"] if is_wanted(n["name"], status["coordinator"]))
    os.kill(pid, 9)
    job.events.wait("rollback")
    go_on(job, 60)
    suspend(job)
    # Like any process that is killed, it leaves the temporary file that it was writing.
    for cut_off in list(Path().glob(f"tmp-{pid}-*"))[:1]:
        cut_off.unlink()
    furthest = max(event["step"] for event in job.events.all("step"))
    last = command(language, furthest // 2 + 10, words)
    job.command("amend", "--", *last)
    job.command("run", nodes=1, threads=1)
    found, expected = contents("."), left_by_one_process(last, deck)
    assert found.keys() == expected.keys()
    for name, data in expected.items():
        if name.endswith(".log"):
            assert set(data.splitlines()) <= set(found[name].splitlines()), name
        else:
            assert found[name] == data, name


def test_an_output_that_main_leaves_mapped_is_refused(job):
    assert "open or mapped" in job.refused("create", "--", *command("c", 5, ["mapped"]), nodes=1)


def test_a_special_unit_that_only_the_first_iteration_opens_stops_the_next_process(job):
    job.run(1, command("fortran", 10**6, ["special", "sums", "slow"]))
    go_on(job, 10)
    suspend(job)
    before = Path("special.log").read_text()
    runner = job.run(1)
    wait_until(lambda: not runner.running, "the job to stop")
    assert "fort.21, since only an earlier process has opened" in runner.stderr
    assert Path("special.log").read_text() == before
    assert before.split()[:4] == ["1", "2", "3", "4"]


def test_a_dump_that_is_never_closed_is_replaced_by_the_next_process(job):
    """The second process sees it begun only in a repeat."""
    job.command("run", "--", *command("c", 30, ["unclosed"]), nodes=1, threads=1)
    for iterations in (40, 70):
        job.command("amend", "--", *command("c", iterations, ["unclosed"]))
        job.command("run", nodes=1, threads=1)
    assert Path("unclosed").read_text() == "60\n"


@pytest.mark.parametrize("language", IDIOMS)
def test_a_kernel_writes_each_line_once_when_it_runs_alone(language):
    subprocess.run(command(language, 5, ["station"]), check=True, capture_output=True)
    for name in ("station.log", "station-gauge.log"):
        assert len(Path(name).read_text().splitlines()) == 10


@still_open("spot-checks-repeat-a-kernels-lines-alone.md")
def test_also_if_it_reads_a_commands_output():
    subprocess.run([sys.executable, ROOT / "tests/e2e/output_habits.py", "piped", "5"], check=True)
    if len(Path("run.log").read_text().split()) != 5:
        pytest.fail("lines are repeated")


@pytest.mark.parametrize("language", IDIOMS)
def test_check_mode_leaves_the_same_bytes(language):
    words = command(language, 10, IDIOMS[language])
    subprocess.run(words, env=os.environ | {"BELLOWS_CHECK": "1"}, check=True)
    assert not differences(contents("."), left_by_one_process(words, {}))


@still_open("a-rollback-repeats-a-programs-own-lines.md")
def test_a_log_has_each_line_once_after_a_rollback(job):
    job.run(2, command("c", 10**6, ["text", "sums", "slow"]), tile=8, save_every=10**6)
    go_on(job, 5)
    job.command("checkpoint")
    go_on(job, 20)
    status = job.status()
    os.kill(next(n["pid"] for n in status["nodes"] if n["name"] != status["coordinator"]), 9)
    job.events.wait("rollback")
    go_on(job, 30)
    suspend(job)
    log = Path("text.log").read_bytes()
    if log != without_repeats(log):
        pytest.fail("the log has lines twice")

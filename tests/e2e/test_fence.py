"""A program changes no file and starts no command, except through the door or after run()."""

import os
import py_compile
import re
import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BIN, program, wait_until

WRITE_LOG, WRITE_DECK, COMMAND = "write {}/log,", "write {}/deck,", "start the command `rm"

# Each with what the program is told that it would do.
FORBIDDEN = {
    "c++": {
        **dict.fromkeys("ofstream freopen creat lock-file bare hdf5 child".split(), WRITE_LOG),
        **dict.fromkeys("append fstream fopen-r+ through-link out-of-scratch".split(), WRITE_DECK),
        **dict.fromkeys("system popen spawn exec fork-exec".split(), COMMAND),
        **dict.fromkeys("chmod fchmod touch".split(), "alter {}/deck,"),
        **dict.fromkeys("rename rename-in rename-out".split(), "rename {}/deck,"),
        **dict.fromkeys("symlink mkfifo".split(), "make {}/log,"),
        "through-dangling-link": WRITE_LOG,
        "through-descriptor": WRITE_DECK,
        "openat": "write {}/old/log,",
        "mkstemp": "write {}/log",
        "truncate": "cut {}/deck,",
        "remove": "remove {}/deck,",
        "remove-absent": "remove {}/log,",
        "remove-all": "remove {}/old/a,",
        "mkdir": "make the folder {}/old/new,",
        "hard-link": "link {}/deck,",
        "in-memory": "write /dev/shm/trespassers-log,",
    },
    "fortran": {
        **dict.fromkeys("log iostat".split(), WRITE_LOG),
        **dict.fromkeys("write-only both-ways replace old-log append endfile".split(), WRITE_DECK),
        "unit": "write {}/fort.7,",
        "delete": "remove {}/deck,",
        "command": COMMAND,
    },
    "python": {
        "open('log', 'w')": WRITE_LOG,
        "with contextlib.suppress(OSError): open('deck', 'a')": WRITE_DECK,
        "import logging; logging.basicConfig(filename='log')": WRITE_LOG,
        "import gzip; gzip.open('log', 'w')": WRITE_LOG,
        "import sqlite3; sqlite3.connect('log')": WRITE_LOG,
        "import h5py; h5py.File('log', 'w')": WRITE_LOG,
        "np.save('log', [1])": "write {}/log.npy,",
        "np.memmap('deck', 'u1', 'r+')": WRITE_DECK,
        "Path('log').touch()": "alter {}/log,",
        "shutil.rmtree('old', ignore_errors=True)": "remove {}/old/a,",
        "tempfile.mkdtemp(dir='.')": "make the folder {}/tmp",
        "os.system('rm deck')": COMMAND,
        "os.execvp('rm', ['rm', 'deck'])": COMMAND,
        "subprocess.call(['rm', 'deck'], stderr=subprocess.DEVNULL)": COMMAND,
        "with contextlib.suppress(OSError): subprocess.getoutput('rm deck')": COMMAND,
        "mp.get_context('spawn').Pool(1)": "start the command `",
    },
}
FORBIDDEN["fortran-static"] = {name: FORBIDDEN["fortran"][name] for name in ("log", "old-log")}

INNOCENT = {
    "c++": "null stdout print old-folder scratch scratch-folder tmpfile semaphore own-handler "
    "mains-table".split(),
    "fortran": "deck absent scratch print".split(),
    "fortran-static": ["deck"],
    "python": [
        "with tempfile.TemporaryDirectory() as d: np.save(d + '/a', 1); n = np.load(d + '/a.npy')",
        "with tempfile.TemporaryFile() as file: n = file.write(b'7')",
    ],
}
INNOCENT_IN_MAIN = {
    "c++": ["scratch-hdf5", "quiet-child"],
    "python": [
        "import scipy.signal, scipy.linalg, scipy.stats, scipy.io",
        "import netCDF4; netCDF4.Dataset(tempfile.mktemp(), 'w').close()",
        "import numba; n = numba.njit(cache=True)(twice)(1)",
        "import matplotlib.pyplot as plt; plt.plot([1]); plt.savefig(tempfile.mktemp('.png'))",
        "with mp.get_context('fork').Pool(2) as pool: n = sum(pool.map(abs, [1, -2]))",
        "import ctypes.util, platform; platform.processor(); ctypes.util.find_library('m')",
    ],
}

SCRIPT = """
import bellows
import contextlib, multiprocessing as mp, os, shutil, subprocess, sys, tempfile
from pathlib import Path
import numpy as np

def twice(number):
    return 2 * number

def indulge():
    n = 0
    {habit}
    return float(n)

where = sys.argv[1]
base = indulge() if where == "main" else 0
program = bellows.Program((16, 16), globals={{"gain": 0.0}})
u = program.field("u")

@program.phase(updates=u)
def grow(tile):
    tile.write(u)[...] += base + tile.globals.gain + (indulge() if where == "kernel" else 0)

def iterate(loop):
    loop.run(grow)
    if where == "loop" or (where == "late-loop" and loop.step >= 45):
        loop.globals.gain = indulge()
    return loop.step < 50

program.run(iterate)
if where == "after":
    indulge()
"""


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    (tmp_path / "home/old").mkdir(parents=True)
    (tmp_path / "temporary").mkdir()
    monkeypatch.chdir(tmp_path / "home")
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    monkeypatch.setenv("TMPDIR", str(tmp_path / "temporary"))
    Path("deck").write_text("3\n")
    Path("old/a").touch()


def trespasser(where, habit, language="c++"):
    if language != "python":
        return program("trespasser" + f"-{language}" * (language != "c++"), where, habit)
    script = Path("../model/model.py").resolve()
    script.parent.mkdir(exist_ok=True)
    script.write_text(SCRIPT.format(habit=habit))
    return sys.executable, str(script), where


def cases(table):
    return [(language, habit) for language, habits in table.items() for habit in habits]


def state_of_files():
    stats = {path: path.lstat() for path in (Path(), *Path().rglob("*"))}
    return {path: (one.st_ino, one.st_size, one.st_ctime_ns) for path, one in stats.items()}


def alone(command, **variables):
    return subprocess.run(command, env=os.environ | variables, capture_output=True, text=True)


def digest_alone(command, **variables):
    run = alone(command, **variables)
    assert run.returncode == 0, run.stderr
    return run.stdout.split()[-1]


def assert_names(line, language, habit):
    deed = FORBIDDEN[language][habit].format(Path.cwd())
    assert f"the program would {deed}" in line and "after run()" in line, line


def stop(job):
    """Runs the job, which must stop and blame no node. Gives its reason."""
    assert job.attempt("run", nodes=2, threads=1).returncode == 1
    assert not job.events.all("sick") and not job.events.all("finished")
    return job.events.wait("failed")["why"]


@pytest.mark.parametrize("language, habit", cases(FORBIDDEN))
def test_it_is_refused_alone_and_at_create(job, language, habit):
    before = state_of_files()
    for where in ("main", "loop"):
        run = alone(trespasser(where, habit, language))
        assert run.returncode == 1 and run.stderr.count("\n") == 1, run.stderr
        assert_names(run.stderr, language, habit)
    command = trespasser("main", habit, language)
    assert_names(job.refused("create", "--", *command, nodes=1), language, habit)
    assert state_of_files() == before and not job.path.exists()
    assert not os.listdir(os.environ["TMPDIR"])


@pytest.mark.parametrize(
    "language, where, habit",
    [("c++", where, "ofstream") for where in ("constructor", "kernel", "loop")]
    + [("c++", "loop", "system"), ("c++", "kernel", "mkdir"), ("fortran", "kernel", "log")]
    + [("fortran", "loop", "command"), ("python", "loop", "open('log', 'w')")],
)
def test_create_also_meets_the_first_supersteps(job, language, where, habit):
    before, command = state_of_files(), trespasser(where, habit, language)
    assert_names(alone(command).stderr, language, habit)
    assert_names(alone(command, BELLOWS_CHECK="1").stderr, language, habit)
    assert_names(job.refused("create", "--", *command, nodes=1), language, habit)
    assert state_of_files() == before


@pytest.mark.parametrize(
    "language, where, habit",
    [("c++", where, habit) for where in ("thread", "loop") for habit in ("remove", "system")]
    + [pytest.param("c++", "kernel", "append", marks=pytest.mark.sanitize)]
    + [("c++", "kernel", "fork-exec"), ("c++", "loop", "child")]
    + [("python", "loop", "subprocess.call(['rm', 'deck'], stderr=subprocess.DEVNULL)")],
)
def test_a_later_attempt_stops_the_job_and_keeps_its_work(job, language, where, habit):
    before, command = state_of_files(), trespasser(f"late-{where}", habit, language)
    assert_names(alone(command).stderr, language, habit)
    job.create(2, command, save_every=1)
    assert_names(stop(job), language, habit)
    saved = max((event["step"] for event in job.events.all("saved")), default=0)
    assert saved <= job.status()["checkpoint_step"] <= 45
    assert state_of_files() == before


EARLY = dict.fromkeys(["keep", "close"], WRITE_DECK) | {"command": COMMAND}
EARLY |= dict.fromkeys(["remove", "thread"], "remove {}/deck,")


@pytest.mark.parametrize("habit", EARLY)
@pytest.mark.parametrize("way", ["linked", "gprof", "preloaded", "python"])
def test_a_librarys_constructor_meets_the_fence(job, monkeypatch, habit, way):
    command = program("early-bird" + "-gprof" * (way == "gprof"), "loop", "null")
    # What is preloaded after the runtime is set up before it, as an interpreter's libraries are.
    preloads = {"LD_PRELOAD": f"{BIN.parent}/python/bellows/libbellows.so:{BIN}/libearly.so"}
    before, refusal = state_of_files(), "the program would " + EARLY[habit].format(Path.cwd())
    monkeypatch.setenv("EARLY", habit)
    if way == "python":
        run = alone(trespasser("main", "pass", "python"), BELLOWS_KEPT_INPUTS="", **preloads)
    elif way == "preloaded":
        run = alone(trespasser("loop", "null"), LD_PRELOAD=str(BIN / "libearly.so"))
    else:
        run = alone(command)
        assert refusal in job.refused("create", "--", *command, nodes=1)
    assert run.returncode == 1 and refusal in run.stderr, run.stderr
    assert state_of_files() == before


def test_also_on_a_node_if_create_has_not_met_the_habit(job, monkeypatch):
    monkeypatch.setenv("EARLY", "remove")
    monkeypatch.setenv("EARLY_IF", "/proc/self/cwd/old/b")
    job.create(1, program("early-bird", "loop", "null"))
    Path("old/b").touch()
    job.ledger()
    assert job.node("a").wait() == 1 and "would remove" in job.nodes["a"].stderr
    assert Path("deck").exists()


def test_but_a_tool_that_is_preloaded_into_a_node_may_open_its_log(job):
    job.create(1, trespasser("loop", "null"), unchecked="EARLY")
    job.ledger()
    assert job.node("a", env={"LD_PRELOAD": BIN / "libearly.so", "EARLY": "keep"}).wait() == 0
    assert job.digest() and Path("deck").read_text() == ""


def test_a_constructor_may_use_scratch_and_what_is_unchecked(job, monkeypatch):
    command = program("early-bird", "loop", "null")
    monkeypatch.delenv("TMPDIR")
    monkeypatch.setenv("EARLY", "scratch")
    job.run(2, command)
    assert job.digest() == digest_alone(command, EARLY="keep", BELLOWS_UNCHECKED="deck")


def test_a_program_may_inherit_a_file_that_is_open_for_writing():
    assert digest_alone(["sh", "-c", 'exec "$@" 5>log', "sh", *trespasser("loop", "null")])


def test_gprof_gets_its_file_though_run_does_not_return(job):
    job.create(1, program("early-bird-gprof", "loop", "null"))
    assert Path("gmon.out").exists()


def test_the_user_may_then_vouch_for_that_file_alone(job):
    command = trespasser("late-loop", "ofstream")
    job.create(2, command, unchecked="h*")  # As the name of the folder above it begins.
    assert re.search("`--unchecked /.+/log`", stop(job))
    job.command("amend", "--", *command, unchecked="log")
    job.run(2)
    assert job.digest() == digest_alone(command, BELLOWS_UNCHECKED="other,log")
    assert Path("log").read_text() == "7"


def test_an_unchecked_database_may_be_kept_in_an_unchecked_folder(job):
    habit = (
        "import sqlite3; os.makedirs('cache', exist_ok=True)"
        "; db = sqlite3.connect('cache/db', isolation_level=None, timeout=60)"
        "; db.execute('create table if not exists t(i)'); db.execute('insert into t values(7)')"
    )
    job.run(2, trespasser("main", habit, "python"), unchecked="cache/*")
    job.digest()
    assert set(sqlite3.connect("cache/db").execute("select i from t")) == {(7,)}


def assert_is_innocent(job, command):
    before = state_of_files()
    job.run(2, command, threads=2)
    assert job.digest() == digest_alone(command) == digest_alone(command, BELLOWS_UNCHECKED="fence")
    assert state_of_files() == before and not job.events.all("fault")


@pytest.mark.parametrize("where", ["main", "kernel", "loop"])
@pytest.mark.parametrize("language, habit", cases(INNOCENT))
def test_an_innocent_habit_goes_on_working(job, language, habit, where):
    assert_is_innocent(job, trespasser(where, habit, language))


@pytest.mark.parametrize("language, habit", cases(INNOCENT_IN_MAIN))
def test_so_does_one_of_a_library(job, language, habit, monkeypatch):
    monkeypatch.setenv("HOME", os.path.abspath("old"))
    command = trespasser("main", habit, language)
    before = state_of_files()
    job.run(1, command)
    assert job.digest() == digest_alone(command)
    assert state_of_files() == before and not list(Path("..").glob("model/__pycache__"))


@pytest.mark.sanitize
def test_and_one_of_a_thread_that_blocks_all_signals(job):
    assert_is_innocent(job, trespasser("thread", "scratch"))


@pytest.mark.sanitize
@pytest.mark.skipif("tsan" not in BIN.parent.name, reason="needs ThreadSanitizer")
def test_a_race_in_a_kernel_is_reported_and_the_job_goes_on(job, monkeypatch, tmp_path):
    monkeypatch.setenv("TSAN_OPTIONS", f"log_path={tmp_path}/report exitcode=0")
    job.run(1, trespasser("late-kernel", "race"))
    assert job.digest()
    assert any("data race" in report.read_text() for report in tmp_path.glob("report.*"))


@pytest.mark.parametrize("language", ["c++", "fortran"])
def test_what_a_kernel_prints_outlasts_its_node(job, language):
    job.create(1, trespasser("kernel", "print", language))
    job.ledger()
    assert job.node("a").wait() == 0 and job.nodes["a"].stdout.count("hello") >= 50


def test_gcov_gets_its_counts(job, tmp_path):
    if not (BIN / "trespasser-gcov").exists():
        pytest.skip("needs GCC")
    digest_alone(program("trespasser-gcov", "loop", "null"), GCOV_PREFIX=str(tmp_path / "alone"))
    assert list(tmp_path.glob("alone/**/*.gcda"))


@pytest.mark.parametrize(
    "where, habit",
    [("loop", habit) for habit in ("counter", "latch", "edited-table", "open-scratch")]
    + [("kernel", "counter"), ("kernel", "open-scratch")],
)
def test_scratch_may_not_carry_anything_from_call_to_call(job, where, habit):
    job.create(2, trespasser(f"late-{where}", habit))
    assert "from one call to the next" in stop(job)


def test_nor_may_main_leave_it_open(job):
    command = trespasser("main", "open-scratch")
    assert "close it before run()" in job.refused("create", "--", *command, nodes=1)


def test_the_next_process_clears_away_the_scratch_of_a_killed_one():
    habit = "Path(tempfile.mktemp()).touch(); os.kill(os.getpid(), 9)"
    assert alone(trespasser("main", habit, "python")).returncode == -9
    (left,) = Path(os.environ["TMPDIR"]).iterdir()
    waiting = "print(flush=True); sys.stdin.read()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(trespasser("main", waiting, "python"), **pipes) as living:
        living.stdout.readline()
        both = set(left.parent.iterdir())
        for folder in both:
            os.utime(folder, (1, 1))
        digest_alone(trespasser("main", "none"))
        assert set(left.parent.iterdir()) == both - {left} != set()
        living.communicate()
    wait_until(lambda: not os.listdir(left.parent), "the last folder to go")


@pytest.mark.parametrize("launcher", [(), ("setarch", "-R")], ids=["random", "fixed-addresses"])
@pytest.mark.parametrize(
    "language, habit",
    [("c++", "remove"), ("c++", "system"), ("python", "os.system('echo >log; rm deck')")]
    + [("python", "subprocess.check_call([sys.executable, sys.argv[0], '-']); os.remove('deck')")]
    + [("python", "subprocess.run([sys.executable, '-c', 'import os; os.remove(\"deck\")'])")],
)
def test_alone_the_code_after_run_may_do_anything(language, habit, launcher):
    if alone([*launcher, "true"]).returncode != 0:
        pytest.skip("this system keeps addresses random")
    digest_alone([*launcher, *trespasser("after", habit, language)])
    assert not Path("deck").exists()


def test_a_script_may_run_two_programs_alone():
    script = Path(trespasser("loop", INNOCENT["python"][0], "python")[1])
    script.write_text(script.read_text() + "open('log', 'w')\n" + script.read_text())
    assert alone([sys.executable, script, "loop"]).stdout.count("digest") == 2


@pytest.mark.parametrize("start", ["os.execv(words[0], words)", "subprocess.call(words)"])
def test_a_python_wrapper_is_a_launch_script(job, start):
    Path("go.py").write_text(f"import os, subprocess, sys; words = sys.argv[1:]; {start}")
    line = job.refused("create", "--", sys.executable, "go.py", *program("heat", 16, 5), nodes=1)
    assert "heat" in line and "before `bellows run`" in line


def test_a_job_must_run_on_pythons_main_thread(job):
    command = trespasser("main", "pass", "python")
    script = Path(command[1])
    call = "import threading; threading.Thread(target=program.run, args=[iterate]).start()"
    script.write_text(script.read_text().replace("program.run(iterate)", call))
    assert "on Python's main thread" in job.refused("create", "--", *command, nodes=1)


def test_amend_does_without_pythons_cache(job):
    command = trespasser("main", "import part", "python")
    Path("../model/part.py").touch()
    py_compile.compile("../model/part.py")
    os.environ["PYTHONPATH"] += os.pathsep + os.path.abspath("../model")
    job.create(1, command)
    shutil.rmtree("../model/__pycache__")
    job.command("amend", "--", *command)
    job.run(1)
    assert job.digest() == digest_alone(command)

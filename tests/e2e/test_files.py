"""A file is an input that is fixed at `create`, or it is declared, or it is refused."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import BIN, program

FIRST_STEP = 20  # In which `clerk` uses its file.
LATE = ["kernel", "thread", "loop"]


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    (tmp_path / "home").mkdir()
    monkeypatch.chdir(tmp_path / "home")


@pytest.fixture
def file(home):
    Path("file").write_text("3\n")
    return Path("file").absolute()


def clerk(where, way, *way_of_main):
    return program("clerk", where, way, "file", *way_of_main)


def alone(command, **env):
    env = {**os.environ, "RECIPE_HURRY": "1", **env}
    return subprocess.check_output(command, text=True, env=env).split()[-1]


def breach(job):
    """Runs the job, which must stop and blame no node. Gives its reason."""
    assert job.attempt("run", nodes=2, threads=1).returncode == 1
    why = job.events.wait("failed")["why"]
    assert "the program is at fault" in why and "--unchecked" in why
    assert not job.events.all("sick") and not job.events.all("finished")
    return why


def finish(job):
    job.run(2)
    return job.digest()


@pytest.mark.parametrize(
    "where, way",
    [(where, "read") for where in LATE]
    + [("kernel", "read-mapped")]
    + [("thread", "bare-read"), pytest.param("kernel", "bare-read", marks=pytest.mark.sanitize)],
)
def test_to_read_a_file_that_is_no_input_stops_the_job_until_it_is_declared(job, file, where, way):
    command = clerk(where, way)
    job.create(2, command, save_every=1)
    assert f"reads {file}," in breach(job)
    saved = max((event["step"] for event in job.events.all("saved")), default=0)
    assert saved <= job.status()["checkpoint_step"] < FIRST_STEP
    job.command("amend", "--", *command, unchecked=file)
    assert finish(job) == alone(command)


@pytest.mark.parametrize("where", LATE)
def test_to_list_a_folder_stops_the_job(job, file, where):
    job.create(2, clerk(where, "list"))
    why = breach(job)
    assert f"lists {file.parent}," in why
    assert where != "loop" or "the loop" in why


def test_a_kernel_may_load_only_a_library_that_main_has_loaded(new_job, tmp_path):
    plugin = shutil.copy(BIN / "libseasoning.so", tmp_path / "plugin.so")
    job = new_job()
    job.create(2, program("clerk", "kernel", "load", plugin))
    assert f"loads {plugin}," in breach(job)
    job, command = new_job(), program("clerk", "kernel", "load", plugin, "load")
    job.create(2, command)
    assert finish(job) == alone(command)


@pytest.mark.parametrize("first", ["", "0.5"])
def test_a_deck_that_only_a_fortran_kernel_reads_stops_the_job(job, file, first):
    file.write_text(first)
    job.create(2, program("logbook", 30, "deck", file))
    assert f"reads {file}," in breach(job)


@pytest.mark.parametrize("way", ["thread", "pool", "prefetch", "watcher"])
def test_what_the_programs_threads_read_must_be_declared(job, file, way):
    command = program("recipe", 100, f"lazy-{way}", file)
    job.create(2, command)
    run = job.attempt("run", nodes=2, threads=1)
    assert run.returncode == 1 and str(file) in run.stderr
    job.command("amend", "--", *command, unchecked="file")
    assert finish(job) == alone(command)


def test_a_thread_may_watch_a_file_that_is_declared(job, file):
    command = program("recipe", 300, "lazy-watcher", file)
    job.run(2, command, unchecked="file")
    job.events.wait("step")
    file.write_text("4")
    assert job.digest() == alone(command) and not job.events.all("fault")


@pytest.mark.parametrize("where", ["main", "kernel", "loop"])
@pytest.mark.parametrize("way", ["read", "read-mapped"])
def test_a_deck_that_main_opens_is_held_fixed(job, file, where, way):
    command = clerk(where, way, way)
    expected = alone(command)
    job.create(2, command)
    file.write_text("44")
    assert finish(job) == expected != alone(command)
    assert file.read_text() == "44"


def test_a_deck_that_fortran_only_opens_in_main_is_held_fixed(job, file):
    command = program("logbook", 30, "opened-deck", file)
    expected = alone(command)
    job.create(2, command)
    file.write_text("44")
    assert finish(job) == expected != alone(command)


@pytest.mark.parametrize("name", ["logbook", "logbook_static"])
def test_kernels_may_name_a_record_of_an_open_deck(job, file, name):
    command = program(name, 30, "kernel-record", file)
    job.create(2, command)
    assert finish(job) == alone(command)


@pytest.mark.parametrize("way", ["next-of-stream", "next-of-descriptor", "next"])
def test_the_loop_may_not_read_on_in_a_file_that_main_left_open(job, file, way):
    command = program("logbook", 30, way, file) if way == "next" else clerk("loop", way, "hold")
    job.create(2, command)
    assert f"reads {file} from where it left off" in breach(job)


@pytest.mark.parametrize("way", ["seek-and-read", "rewound", "record", "position"])
def test_it_may_read_such_a_file_at_a_place_that_it_names(job, file, way):
    command = clerk("loop", way, "hold") if "seek" in way else program("logbook", 30, way, file)
    job.create(2, command)
    assert finish(job) == alone(command)


def test_a_bare_call_may_read_an_input_only_while_it_is_unchanged(new_job, file):
    command = clerk("kernel", "bare-read", "read")
    jobs = [new_job(), new_job()]
    for job in jobs:
        job.create(2, command)
    assert finish(jobs[0]) == alone(command)
    file.write_text("4\n")
    assert f"{file} has changed" in jobs[1].attempt("run", nodes=2, threads=1).stderr


@pytest.mark.parametrize(
    "where, way, change",
    [(where, "ask", change) for where in LATE for change in ("comes", "goes")]
    + [("kernel", "bare-ask", "comes"), ("thread", "bare-ask", "goes")]
    + [("kernel", "size", "grows")],
)
def test_a_question_must_get_the_answer_that_it_would_have_at_create(job, file, where, way, change):
    def put(text):
        file.write_text(text) if text else file.unlink(missing_ok=True)

    first, second = {"comes": ("", "3"), "goes": ("3", ""), "grows": ("3", "33")}[change]
    put(first)
    job.create(2, clerk(where, way))
    put(second)
    assert f"{file}, which has changed" in breach(job)
    put(first)
    assert finish(job) == alone(clerk(where, way))


def test_a_library_may_look_for_settings_in_the_home_folder(job, tmp_path_factory, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path_factory.mktemp("user")))
    job.create(2, clerk("loop", "ask-at-home"))
    assert finish(job) == alone(clerk("loop", "ask-at-home"))


@pytest.mark.parametrize("exists", [False, True])
def test_a_question_about_a_folder_that_create_has_not_seen_stops_the_job(job, file, exists):
    for number in range(5001):
        os.symlink("file", str(number))
    if not exists:
        file.unlink()
    job.create(2, clerk("kernel", "ask"))
    assert f"looks for {file}, which is no input" in breach(job)
    job.command("amend", "--", *clerk("kernel", "ask", "ask"), unchecked="iteration")
    assert finish(job) == alone(clerk("kernel", "ask"))


@pytest.mark.parametrize("way", ["exists", "brief"])
@pytest.mark.parametrize("change", ["comes", "goes"])
def test_a_node_is_refused_if_main_gets_another_answer(job, file, way, change):
    def flip():
        file.unlink() if file.exists() else file.write_text("3\n")

    if change == "comes":
        flip()
    command = program("recipe", 50, way, file)
    job.create(1, command)
    flip()
    assert f"{file} has come or gone" in job.refused("run", nodes=1)
    flip()
    assert finish(job) == alone(command)


@pytest.mark.parametrize("where", ["main", *LATE])
@pytest.mark.sanitize
def test_the_machines_own_files_are_free(job, where, monkeypatch):
    monkeypatch.setenv("TZ", "Europe/Paris")
    monkeypatch.setenv("BELLOWS_TILE", "16")
    job.run(2, clerk(where, "machine"), threads=2, tile=16)
    assert job.digest() == alone(clerk(where, "machine"))


def test_only_threads_that_run_kernels_have_their_reads_filtered(job):
    def filters(task):
        return int((task / "status").read_text().split("Seccomp_filters:")[1].split()[0])

    job.start(["a"], program("recipe", 10**9))
    job.events.wait("step")
    tasks = Path(f"/proc/{job.status()['nodes'][0]['pid']}/task").iterdir()
    filtered = [task for task in tasks if filters(task) > filters(Path("/proc/self")) + 1]
    pools = {(task / "comm").read_text().split()[0] for task in filtered}
    assert pools - {"idle"} == {"compute"}

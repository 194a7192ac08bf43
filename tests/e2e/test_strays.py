"""The freeze takes in what it does not recognise, and a word of `--unchecked` frees one thing."""

import shutil
import sys
from pathlib import Path

import pytest
from harness import BIN, program
from harness.known import still_open
from test_hidden_state import REFUSAL, TILE, alone, assert_is_refused_alone, digest_alone

JEMALLOC = Path("/usr/lib/x86_64-linux-gnu/libjemalloc.so.2")


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    folder = tmp_path / "home"
    folder.mkdir()
    shutil.copy(Path(__file__).parents[1] / "programs/stray.py", folder)
    monkeypatch.chdir(folder)
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    return folder


def script(way):
    return [sys.executable, "stray.py", way]


@pytest.mark.parametrize(
    "way, words",
    [
        *[(way, "has changed") for way in ("one-based", "packed", "pvalloc", "sbrk")],
        ("library", "of libproton.so"),
        ("preflight", "'results'"),
    ],
)
def test_a_change_is_refused(way, words):
    assert_is_refused_alone(program("stray", way), words)


def test_so_is_one_to_an_array_from_fortrans_library():
    assert_is_refused_alone(program("stray-fortran"), "memory that belongs to")


@pytest.mark.skipif(not JEMALLOC.exists(), reason="needs libjemalloc2")
@pytest.mark.parametrize("way", ["new-array", "new-nothrow", "new-aligned"])
def test_a_preloaded_allocator_thaws_nothing(way):
    assert REFUSAL in alone(program("stray", way), LD_PRELOAD=JEMALLOC).stderr
    assert digest_alone(program("stray", "plain"), LD_PRELOAD=JEMALLOC)


def test_create_refuses_what_a_preflight_changes(job):
    assert REFUSAL in job.refused("create", "--", *program("stray", "preflight"), nodes=1)


def test_a_block_that_a_library_or_a_thread_was_given_is_its_own():
    assert digest_alone(program("stray", "handed-over"))


@pytest.mark.parametrize(
    "way", ["beyond-the-file", "signal-stack", "mapped-stack", "allocated-stack", "awaited"]
)
def test_memory_that_cannot_be_read_or_protected_is_left_alone(way):
    assert digest_alone(program("stray", "awkward", way))


def test_run_on_another_thread_needs_the_users_word():
    assert "`--unchecked main`" in alone(program("stray", "thread")).stderr
    assert digest_alone(program("stray", "thread"), BELLOWS_UNCHECKED="main")


def test_memory_that_main_has_freed_goes_back():
    assert int(alone(program("stray", "frees")).stdout.splitlines()[-1].split()[0]) > 150


def test_padding_in_c_is_cleared_and_values_are_not():
    digests = [digest_alone(program("padded-c", *way)) for way in ((0, 5), (255, 5), (0, 4))]
    assert digests[0] == digests[1] != digests[2]
    assert len({digest_alone(program("padded-c", litter, 5, "other")) for litter in (0, 255)}) == 2


@pytest.mark.skipif(not (BIN / "padded-c-19").exists(), reason="needs clang-19")
def test_clang_clears_the_same_bits_as_gcc():
    assert digest_alone(program("padded-c-19", 255, 7)) == digest_alone(program("padded-c", 0, 7))


@pytest.mark.parametrize(
    "way, words", [("plugin", "'count.calls'"), ("pointer", "'snow'"), ("reads-on", "'mapped'")]
)
def test_a_change_is_refused_in_python(way, words):
    assert_is_refused_alone(script(way), words)


@pytest.mark.parametrize("way", ["archive", "spline", "guarded", "seeks", "own-hdf5"])
def test_a_correct_script_runs(job, way):
    job.run(1, script(way), threads=3, tile=TILE)
    assert job.digest() == digest_alone(script(way))


def test_an_array_of_a_scripts_fortran_library_is_frozen():
    assert_is_refused_alone([*script("fortran"), BIN / "libstray_library.so"], "'depths'")


@still_open("memory-that-still-escapes-the-freeze.md")
def test_so_is_a_block_of_its_library_in_c():
    run = alone([*script("c"), BIN / "libstray_block.so"])
    assert run.returncode == 0 or REFUSAL in run.stderr, run.stderr
    if run.returncode == 0:
        pytest.fail("the change was not refused")


@pytest.mark.parametrize(
    "way, library, name",
    [
        ("fortran", "libstray_library.so", "'depths'"),
        ("c", "libstray_block.so", "'depths'"),
        ("handle", "libstray_block.so", "'models'"),
        ("address", "libstray_block.so", "'models'"),
    ],
)
def test_in_a_job_so_is_any_block_of_its_libraries(job, way, library, name):
    run = job.attempt("run", "--", *script(way), BIN / library, nodes=1, tile=TILE)
    assert run.returncode != 0 and f"memory that belongs to {name}" in run.stdout + run.stderr


def test_such_a_block_may_be_read(job):
    command = [*script("reads-c"), BIN / "libstray_block.so"]
    job.run(1, command, threads=3, tile=TILE)
    assert job.digest() == digest_alone(command)


def test_or_vouched_for_by_the_scripts_name_for_it(job):
    command = [*script("handle"), BIN / "libstray_block.so"]
    job.command("create", "--unchecked", "models", "--", *command, nodes=1, tile=TILE)
    job.run(1)
    assert job.digest() == digest_alone(command)


def test_a_loop_that_no_witness_can_repeat_must_seed_what_it_draws_from():
    assert "it draws from rand()" in alone(program("stray", "draws")).stderr
    assert digest_alone(program("stray", "draws", "seeded"))


def test_a_mode_that_a_call_sets_does_not_reach_the_checks_next_call():
    assert digest_alone(program("stray", "flush"), BELLOWS_CHECK="1")


def test_a_programs_word_on_the_environment_holds_for_no_later_one(job, monkeypatch):
    def is_recorded():
        return any(b"STRAY=1" in path.read_bytes() for path in job.path.rglob("environment"))

    monkeypatch.setenv("STRAY", "1")
    job.create(1, program("stray", "plain", "declares"))
    assert not is_recorded()
    job.command("amend", "--", *program("stray", "plain"))
    assert is_recorded()


def test_a_word_frees_none_of_a_variables_namesakes():
    counts, matters = program("stray", "statistics"), program("stray", "physics")
    assert "`--unchecked statistics::turns`" in alone(counts).stderr
    assert "names several variables" in alone(counts, BELLOWS_UNCHECKED="turns").stderr
    assert digest_alone(counts, BELLOWS_UNCHECKED="statistics::turns")
    assert REFUSAL in alone(matters, BELLOWS_UNCHECKED="statistics::turns").stderr
    assert digest_alone(matters, BELLOWS_UNCHECKED="*::turns")


@pytest.mark.parametrize("language", ["c++", "python"])
def test_the_name_of_a_variable_frees_no_file(job, home, language):
    command = script("writes") if language == "python" else program("stray", "writes", "results")
    (home / "results").write_text("a week's work")
    assert "would write" in alone(command, BELLOWS_UNCHECKED="results").stderr
    line = job.refused("create", "--unchecked", "results", "--", *command, nodes=1)
    assert f"`--unchecked {home}/results`" in line
    assert (home / "results").read_text() == "a week's work"


def test_the_name_of_both_a_variable_and_an_input_is_refused(job, home):
    (home / "results").write_text("1")
    command = ["--", *program("stray", "reads", "results")]
    assert "names both" in job.refused("create", "--unchecked", "results", *command, nodes=1)
    job.command("create", "--unchecked", "variable:results", *command, nodes=1)


def test_so_is_that_of_both_a_variable_and_a_waiver(job):
    command = ["--", *program("stray", "checkpoint")]
    job.create(1, program("stray", "plain"))
    assert "`--unchecked variable:checkpoint`" in job.refused("amend", *command)
    assert "names both" in job.refused("amend", "--unchecked", "checkpoint", *command)
    job.command("amend", "--unchecked", "variable:checkpoint", *command)
    job.run(1)
    assert job.runner.wait() == 0

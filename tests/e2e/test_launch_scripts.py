"""Every node runs the job's launch script, but the files should come out as if only one had."""

import os
import shutil
from pathlib import Path

import pytest
from harness import BIN, program, wait_until
from harness.known import still_open
from test_files import home  # noqa: F401
from test_old_formats import ARCHIVES, LATER_SEQUELS, unpack
from test_own_files import launch_script, model  # noqa: F401

STATION = [BIN / "idioms_c", "5", "station"]
RUNS_MANY_TIMES = "a-launch-script-runs-many-times.md"
SECOND_NODE = "a-second-nodes-script-deleted-the-results.md"
AWAIT = 'await() { until test "$@" || ((SECONDS > 50)); do sleep 0.05; done; }'


def saying(word):
    return program("steward", "then-system", f"echo {word}")


def words(name):
    return Path(name).read_text().split()


def expect_words(name, expected):
    if words(name) != expected:
        pytest.fail(f"{name} holds {words(name)}")


def expect_to_run(job, command, nodes):
    result = job.attempt("run", "--", *command, nodes=nodes, threads=1)
    if result.returncode != 0:
        pytest.fail(result.stderr)


@still_open(RUNS_MANY_TIMES)
@pytest.mark.parametrize("shell", ["bash", "sh"])
def test_only_the_script_that_finishes_the_job_moves_its_results(job, shell):
    script = Path(
        launch_script(
            """mkdir -p out; cd out; "$@"; cd ..
            gzip -k out/station.log; rm -rf results; mv out results; echo once >> done
            test -s results/station.log.gz"""
        )
    )
    script.write_text(script.read_text().replace("bash", shell))
    expect_to_run(job, [script.absolute(), *STATION], nodes=3)
    assert len(words("results/station.log")) == 10
    expect_words("done", ["once"])


def run_with_last_lines(job, first, last):
    """Three nodes' scripts run `last` in turn, once the job has finished. No trial run does."""
    script = launch_script(
        f"""{first}; (cd $out; "$@"); test -v BELLOWS_RELAY || exit 0
        {AWAIT}; await -e "$BELLOWS_GUARD_UNTIL"
        (flock 9; {last}) 9< go.sh || true; echo ended >> ends
        # `bellows run` waits only for the finisher's script, so that must wait for the others.
        if test $(wc -l < ends) = 3; then touch all; fi; await -e all"""
    )
    job.command("run", "--", script, *STATION, nodes=3, threads=1)
    assert len(words("ends")) == 3


@pytest.mark.parametrize(
    "last, result",
    [
        ("rm -rf results; mv out results", "results/station.log"),
        ("rm -f final; mv out/station.log final", "final"),
        ("cat out/station.log > final; rm out/station.log", "final"),
    ],
)
def test_a_second_nodes_script_spares_the_results(job, last, result):
    # Whichever comes first, the others have a turn after the one that has moved the log.
    again = f"""{last}; test -e out/station.log || exit 0
        flock -u 9; await ! -e out/station.log; flock 9; {last}"""
    run_with_last_lines(job, "out=out; mkdir -p out", again)
    assert len(words(result)) == 10


def test_each_script_brings_its_own_scratch_files_back(job):
    last = "echo $out >> used; mkdir $$; mv $out/* $$; rm -r $out"
    run_with_last_lines(job, "out=$(mktemp -dp .)", last)
    assert not any(map(os.path.exists, words("used"))) and list(Path().glob("*/station.log"))


def test_a_script_copies_its_working_folder_anew(job):
    Path("template").mkdir()
    Path("template/deck").write_text("deck")
    script = launch_script('rm -rf run; cp -r template run; cd run; exec "$@"')
    job.command("run", "--", script, *program("heat", 16, 5), nodes=1, threads=1)
    assert os.listdir("run") == ["deck"]


def test_a_script_leaves_the_other_nodes_working_folder(job):
    job.create(
        1, [launch_script('rm -rf run; mkdir run; cd run; exec "$@"'), *program("heat", 16, 5)]
    )
    held = os.open("run", os.O_RDONLY)
    job.command("run", nodes=1, threads=1)
    is_the_same = os.path.samestat(os.fstat(held), os.stat("run"))
    os.close(held)
    if not is_the_same:
        pytest.fail("the folder was made anew")


def test_each_script_clears_its_own_scratch_folder_away(job):
    script = launch_script('d=$(mktemp -dp .); trap "rm -r $d" EXIT; echo >$d/deck; "$@"')
    job.command("run", "--", script, *STATION, nodes=3, threads=1)
    wait_until(lambda: not list(Path().glob("tmp.*")), "the end of the scripts")


@still_open(RUNS_MANY_TIMES)
@pytest.mark.parametrize(
    "text, heading",
    [
        ('exec "$@" > run.log', []),
        ('"$@" 2>&1 | tee run.log', []),
        ('rm -f run.log; "$@" | cat >> run.log', []),
        ('echo heading > run.log; exec "$@" >> run.log', ["heading"]),
    ],
)
def test_every_node_adds_to_the_programs_redirected_output(job, text, heading):
    script = launch_script(text)
    job.command("run", "--", script, *saying("first"), nodes=2, threads=1)
    job.command("amend", "--", script, *saying("second"))
    job.command("run", nodes=2, threads=1)
    said = [word for word in words("run.log") if word in ("heading", "first", "second")]
    if said != [*heading, "first", "second"]:
        pytest.fail(f"run.log holds only {said}")


def test_an_amended_script_makes_its_deck_anew(job):
    script = launch_script('echo $2 > raw; echo end >> raw; cp raw .$$; mv .$$ deck; exec "$@"')
    job.command("run", "--", script, *STATION, nodes=1, threads=1)
    job.command("amend", "--", script, BIN / "idioms_c", "10", "station")
    job.command("run", nodes=1, threads=1)
    assert words("raw") == words("deck") == ["10", "end"] and not list(Path().glob(".*"))


@still_open(RUNS_MANY_TIMES)
def test_two_nodes_scripts_do_not_mix_their_decks(job):
    meet = "if test -v BELLOWS_RELAY; then mkdir one || mkdir both; await -e both; fi"
    script = launch_script(f'{AWAIT}; echo $2 > deck; {meet}; echo end >> deck; "$@"')
    job.command("run", "--", script, *STATION, nodes=2, threads=1)
    expect_words("deck", ["5", "end"])


@still_open(RUNS_MANY_TIMES)
def test_a_python_jobs_script_has_its_last_word_too(job, model):  # noqa: F811
    script = launch_script('rm -f heat.log; "$@"; mv heat.log final.log; echo once >> done')
    expect_to_run(job, [script, *model(), "4"], nodes=2)
    expect_words("done", ["once"])
    assert not Path("heat.log").exists()
    assert words("final.log") == list("01234")


def test_a_python_jobs_script_moves_its_results(job, model):  # noqa: F811
    script = launch_script('"$@"; mv heat.log final.log || true')
    job.command("run", "--", script, *model(), "4", nodes=2, threads=1)
    assert words("final.log") == list("01234")


def test_a_python_job_follows_its_script_to_another_installation(job, model):  # noqa: F811
    def with_module(folder):
        shutil.copytree(BIN.parent / "python/bellows", f"{folder}/bellows")
        return [launch_script(f'PYTHONPATH={Path(folder).absolute()} exec "$@"'), *model()]

    job.command("run", "--", *with_module("old"), "4", nodes=1, threads=1)
    shutil.rmtree("old")
    job.command("amend", "--", *with_module("new"), "9")
    job.command("run", nodes=1, threads=1)
    shutil.rmtree("new")
    assert set(words("heat.log")) == set("0123456789")


@still_open(RUNS_MANY_TIMES)
def test_an_upgrade_spares_a_log_that_the_older_bellows_did_not_mark(job, new_job):
    unpack(ARCHIVES[3], "heat-c-suspended", job, new_job())
    Path("run.log").write_text("earlier\n")
    command = LATER_SEQUELS["heat-c"](job.status()["step"])
    job.command("amend", "--", launch_script('exec "$@" > run.log'), *command)
    job.command("run", nodes=1, threads=1)
    if words("run.log")[:1] != ["earlier"]:
        pytest.fail("run.log was emptied")


def test_create_hands_a_preloaded_runtime_on(job, model, monkeypatch):  # noqa: F811
    runtime = os.fspath(BIN.parent / "python/bellows/libbellows.so")
    script = launch_script('test -e seen || echo $LD_PRELOAD > seen; LD_PRELOAD= exec "$@"')
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", runtime)
        job.create(1, [script, *model(), "4"])
    assert words("seen") == [runtime]


def test_a_script_puts_back_the_file_that_it_set_aside(job):
    Path("deck").write_text("precious")
    script = launch_script('mv deck deck.orig; echo case > deck; "$@"; mv deck.orig deck')
    job.command("run", "--", script, *STATION, nodes=1, threads=1)
    assert words("deck") == ["precious"]


def test_redirected_output_holds_nothing_of_the_trial_run(job):
    script = launch_script('exec > run.log; echo heading; "$@"')
    job.command("run", "--", script, *STATION, nodes=1, threads=1)
    assert words("run.log").count("heading") == 1


def test_a_script_cleans_up_after_itself(job):
    script = launch_script('mkdir scratch; "$@"; echo ok > status; rm -r scratch')
    job.command("run", "--", script, *STATION, nodes=1, threads=1)
    assert words("status") == ["ok"] and not Path("scratch").exists()


@still_open(RUNS_MANY_TIMES)
def test_a_script_keeps_the_last_jobs_results(job):
    Path("out").mkdir()
    Path("out/result").touch()
    job.create(1, [launch_script('rm -rf old; mv out old; mkdir out; cd out; "$@"'), *STATION])
    if not Path("old/result").exists():
        pytest.fail("the backup is gone")


@pytest.mark.parametrize("way", ["then-bare-exit", "then-quick-exit"])
def test_a_program_that_ends_without_its_exit_handlers_frees_its_script(job, way):
    script = launch_script('"$@"; if test -e file; then mv file final; fi')
    job.command("run", "--", script, *program("steward", way), nodes=1, threads=1)
    assert len(words("final")) == 40


@still_open(RUNS_MANY_TIMES)
def test_a_script_notes_no_exit_code_before_the_job_has_run(job):
    job.create(1, [launch_script('"$@"; echo $? > exitcode'), *STATION])
    if Path("exitcode").exists():
        pytest.fail(f"exitcode says {words('exitcode')}")


@still_open(RUNS_MANY_TIMES)
def test_a_script_may_pack_its_deck(job):
    expect_to_run(job, [launch_script('echo 1 > deck; gzip deck; "$@"'), *STATION], nodes=1)


@still_open(SECOND_NODE)
def test_a_script_leaves_a_working_folder_that_was_copied(job):
    Path("template").mkdir()
    script = launch_script('rm -rf run; cp -r template run; cd run; exec "$@"')
    job.create(1, [script, *program("heat", 16, 5)])
    held = os.open("run", os.O_RDONLY)
    job.command("run", nodes=1, threads=1)
    is_the_same = os.path.samestat(os.fstat(held), os.stat("run"))
    os.close(held)
    if not is_the_same:
        pytest.fail("the folder was made anew")


@still_open(SECOND_NODE)
def test_a_python_jobs_script_writes_its_summary(job, model):  # noqa: F811
    script = launch_script('"$@"; cat heat.log > summary || true')
    job.command("run", "--", script, *model(), "4", nodes=1, threads=1)
    expect_words("summary", list("01234"))

"""A kernel that reads, just once, what only another process has set: see relay.cpp."""

import subprocess

import pytest
from harness import program
from harness.known import still_open
from test_hidden_state import STEPS, TILE, digest_alone
from test_latches import assert_is_right

LATE = 107
SLOW = "every kernel call is checked"
NAMES = {
    "function": "'source'",
    "amount": "'amount'",
    "size": "'grown'",
    "address": "'grown'",
    "array": "'wavelet'",
}


def cases(**ways):
    return [(name, way) for name, some in ways.items() for way in some.split()]


OF_KERNELS = cases(relay="flag-and-table address array", beacon="address", relay_fixed="address")
OF_LOOP = cases(
    relay="allocating amount size heap file thread function",
    beacon="allocating amount file",
    relay_fixed="size",
)
CORRECT = cases(
    relay="common-table common-arrays rare-table rare-vector rare-arrays warns-once loops-log",
    beacon="rare-table warns-once loops-log",
    relay_fixed="rare-table loops-log",
)


def assert_is_stopped(job, name):
    assert job.runner.wait() == 1
    why = job.events.wait("failed")["why"]
    assert name in why and "the program is at fault" in why
    assert not any(job.events.all(event) for event in ("sick", "set_aside", "lost"))


def name_of(name, way):
    return "'shared'" if (name, way) == ("beacon", "file") else NAMES.get(way, "'is_on'")


def rollbacks(job):
    return [one for one in job.events.all("warning") if "another node has set" in one["why"]]


def logs(job):
    return "".join(path.read_text() for path in job.path.glob("logs/*"))


@pytest.mark.parametrize("name, way", OF_KERNELS + OF_LOOP + cases(relay="flag", beacon="flag"))
def test_a_late_reader_stops_a_job_that_was_resumed(job, name, way):
    job.run(2, program(name, way, LATE, 50), tile=TILE)
    assert job.runner.wait() == 0, job.events.all("failed")
    job.command("amend", "--", *program(name, way, LATE, STEPS))
    job.run(2, threads=2)
    assert_is_stopped(job, name_of(name, way))


@pytest.mark.parametrize("used_at", [20, 21, LATE])
@pytest.mark.parametrize("name, way", OF_KERNELS)
def test_a_reader_on_another_node_stops_the_job_though_it_is_the_last_call(job, name, way, used_at):
    job.run(3, program(name, way, used_at, used_at), tile=TILE, save_every=15)
    assert_is_stopped(job, name_of(name, way))
    assert job.status().get("checkpoint_step", 0) < used_at


@pytest.mark.parametrize("name, way", cases(relay="flag flag-set-later-too", beacon="flag"))
@pytest.mark.parametrize("used_at", [18, 20, 21, LATE])
def test_a_bare_flag_gives_the_answer_of_one_process_or_stops_the_job(job, name, way, used_at):
    job.run(3, program(name, way, used_at, STEPS), tile=TILE)
    if job.runner.wait() != 0:
        return assert_is_stopped(job, "'is_on'")
    # One process is stopped for a reader that comes so soon. A later one gives the same cells.
    assert_is_right(job, program(name, way, LATE if used_at >= 20 else used_at, STEPS))


@pytest.mark.parametrize("name", ["relay", "beacon"])
def test_a_latch_is_not_hidden_by_a_file_that_its_branch_writes(job, tmp_path, monkeypatch, name):
    (tmp_path / "home").mkdir()
    monkeypatch.chdir(tmp_path / "home")
    job.run(2, program(name, "note", LATE, 50), tile=TILE)
    assert job.runner.wait() == 0, job.events.all("failed")
    command = program(name, "note", LATE, STEPS)
    job.command("amend", "--", *command)
    job.run(2)
    if job.runner.wait() != 0:
        return assert_is_stopped(job, name_of(name, "file"))
    assert_is_right(job, command)


@pytest.mark.parametrize("way", ["reported", "freed-by-loop"])
def test_the_loop_may_free_a_kernels_vector_and_may_not_depend_on_it(job, way):
    job.run(2, program("relay", way, LATE, 50), tile=TILE)
    assert job.runner.wait() == 0
    command = program("relay", way, LATE, STEPS)
    job.command("amend", "--", *command)
    job.run(2)
    assert_is_stopped(job, "'grown'") if way == "reported" else assert_is_right(job, command)


def test_a_kernel_is_stopped_for_a_thread_local_latch_of_the_loop_in_its_own_process(job):
    job.run(1, program("relay", "thread-local", LATE, STEPS), tile=TILE)
    assert_is_stopped(job, "'is_own_on'")


@pytest.mark.parametrize("way", ["thread-local", "thread-local-reported"])
def test_a_thread_local_latch_of_the_loop_is_remembered_in_a_resume(job, way):
    job.run(2, program("relay", way, LATE, 50), tile=TILE)
    assert job.runner.wait() == 0
    job.command("amend", "--", *program("relay", way, LATE, STEPS))
    job.run(2)
    assert_is_stopped(job, "'is_own_on'")


def test_what_a_loops_thread_sets_for_nobody_slows_the_job_but_changes_no_answer(job):
    command = program("relay", "unread-thread", LATE, 1000)
    job.run(3, command, tile=TILE)
    assert_is_right(job, command)
    assert SLOW in logs(job)


@pytest.mark.parametrize("name, way", CORRECT)
def test_a_correct_program_goes_back_once_at_most_and_is_slowed_only_if_nodes_differ(
    job, name, way
):
    is_by_initialiser = way == "rare-table" and name != "beacon"
    goes_back = way.startswith(("rare", "warns")) and not is_by_initialiser
    command = program(name, way, 900, 1000)
    job.run(3, command, threads=2, tile=TILE)
    assert_is_right(job, command)
    assert len(rollbacks(job)) == goes_back
    assert logs(job) and (SLOW in logs(job)) == (goes_back or way == "loops-log")


@still_open("an-allowed-variable-can-cost-a-rollback.md")
def test_a_flag_against_repeated_warnings_costs_no_rollback_and_no_speed(job):
    command = program("relay", "warns-once", 900, 1000)
    job.run(3, command, threads=2, tile=TILE)
    assert_is_right(job, command)
    if rollbacks(job) or SLOW in logs(job):
        pytest.fail("the job went back, or repeats every kernel call")


def test_a_cache_whose_entries_differ_between_nodes_is_slowed_and_told_so(job):
    command = program("relay", "plans", LATE, 1000)
    job.run(3, command, tile=TILE)
    assert_is_right(job, command)
    assert SLOW in logs(job) and "'plans'" in logs(job)


def test_unchecked_statics_cost_nothing(job):
    command = program("relay", "plans", LATE, 1000)
    job.run(3, command, tile=TILE, unchecked="statics")
    assert_is_right(job, command)
    assert not rollbacks(job) and SLOW not in logs(job)


@pytest.mark.parametrize("way", ["common-table", "rare-vector", "warns-once", "loops-log"])
def test_a_newcomer_or_a_handover_makes_no_correct_program_go_back(job, way):
    job.start("abc", program("relay", way, LATE, 10**9), tile=TILE, save_every=200)
    job.wait_status(lambda _: any(one["step"] > LATE for one in job.events.all("saved")), "a save")
    before = rollbacks(job)
    job.node("d", threads=2)
    job.wait_steady(4)
    job.release(job.status()["coordinator"])
    job.command("suspend")
    command = program("relay", way, LATE, job.status()["checkpoint_step"] + STEPS)
    job.command("amend", "--", *command)
    job.run(2)
    assert_is_right(job, command)
    assert rollbacks(job) == before


def test_a_stripped_program_is_stopped_for_what_its_loop_has_set(job, tmp_path):
    subprocess.run(["strip", "-o", tmp_path / "relay", *program("relay")], check=True)
    command = [str(tmp_path / "relay"), "allocating", str(LATE)]
    job.run(2, [*command, "50"], tile=TILE)
    assert job.runner.wait() == 0
    job.command("amend", "--", *command, str(STEPS))
    job.run(2)
    assert_is_stopped(job, "a static variable")


def test_the_runtimes_own_variables_do_not_slow_a_stripped_program(job, tmp_path):
    subprocess.run(["strip", "-o", tmp_path / "keeper", *program("keeper")], check=True)
    command = [str(tmp_path / "keeper"), "streams", "600"]
    job.run(2, command, tile=TILE)
    assert_is_right(job, command)
    assert not rollbacks(job) and SLOW not in logs(job)


def test_a_start_kernel_is_held_to_the_same(job):
    job.run(3, program("relay", "address", 0, 5), tile=TILE)
    assert_is_stopped(job, "'grown'")


def test_a_start_kernel_may_build_a_table_on_some_nodes(job):
    command = program("relay", "rare-vector", 0, STEPS)
    job.run(3, command, tile=TILE)
    assert_is_right(job, command)


@still_open("a-latch-that-matters-only-elsewhere.md")
@pytest.mark.parametrize("way, name", [("array-of-codes", "'codes'"), ("own-flag", "'has_hit'")])
def test_what_one_kernel_leaves_for_another_is_not_missed(job, way, name):
    command = program("relay", way, LATE, STEPS)
    job.run(2, program("relay", way, LATE, 50), tile=TILE)
    assert job.runner.wait() == 0
    job.command("amend", "--", *command)
    job.run(2)
    if job.runner.wait() != 0:
        assert_is_stopped(job, name)
    elif job.events.all("finished")[-1]["digest"] != digest_alone(command):
        pytest.fail("it finished without it")

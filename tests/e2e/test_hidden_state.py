"""The freeze: a call that leaves a change in the program's memory is refused, by its name."""

import os
import subprocess

import pytest
from harness import program

STEPS = 130
TILE = "8,16"
REFUSAL = "after run(), which no other node would see"
MAINS = "of main()"


def table(name, *arguments, **ways_by_variable):
    """Gives rows of a program's name, its arguments, and what the refusal must name."""
    return [
        (name, (way, *arguments), MAINS if variable == "MAINS" else f"'{variable}'")
        for variable, ways in ways_by_variable.items()
        for way in ways.split()
    ]


def name_of(row):
    return "-".join(map(str, (row[0], *row[1])))


# The probe runs the first supersteps, so it sees these.
EARLY = [
    *table(
        "keeper",
        STEPS,
        table="static-table table-in-loop timings",
        weights="call-once table-for-reports",
        is_first="if-first",
        known="table-by-entry",
        plans="table-by-tile",
        scratch="scratch-vector",
        calls="library-statistics count count-that-matters-late library-count",
        rate="table-from-file rare-count-and-file",
        first_step="first-input",
        coefficient="stale-coefficient",
        turns="own-count",
        generator="own-generator",
        began="start-time",
        built_for="table-with-key",
        library_rate="library-variable",
        shared="late-source kick armed-kick scaled-kick latched-source latched-kick",
        of_main="streams time logged-time first-sum first-sum-reported history time-on-heap",
    ),
    *table(
        "saver",
        STEPS,
        first="if-first",
        work="scratch",
        is_first="flag-outside remembered",
        stage="index",
        unit="log",
        message="message",
        budget="common",
        time="module",
        is_on="switch",
    ),
    ("keeper", ("scratch-arrays", STEPS), "has changed the thread-local"),
    *table("stasher", own="own-scratch"),
]
# These change nothing until superstep 107.
LATE = [
    *table(
        "keeper",
        STEPS,
        table="late-table",
        calls="rare-count",
        has_fired="first-call",
        has_warned="warns-once",
        before="last-cells",
        previous="own-last-value",
        shared="set-once",
        gain="library-setting",
        chain="far-link",
        from_malloc="malloc",
        index="behind-mapping",
        block="strdup mmap",
        huge="one-of-many all-of-many read",
        nothing="zero-at-first-use",
        of_main="rare-count-of-main deep-in-main",
    ),
    ("keeper", ("mutable-capture", STEPS), "memory that belongs to"),
    ("keeper", ("system-call", STEPS), "asked the system to write"),
    *table("saver", STEPS, calls="saved", packed="packed"),
    *table("stasher", model="data", calls="static-library"),
]
# Each sets a variable in superstep 20, mostly on one tile and for another's sake.
LATCHES = [
    *table(
        "keeper",
        STEPS,
        has_blown_up="alarm",
        shared="arrival gauge",
        table="checked-input checked-report",
        of_main="latch-reported",
    ),
    *table(
        "relay",
        107,
        STEPS,
        is_on="flag flag-set-later-too thread unread-thread warns-once",
        is_own_on="thread-local thread-local-reported",
        has_hit="own-flag",
        on_heap="flag-on-heap",
        grown="address rare-vector freed-by-loop reported",
        source="function",
        plans="plans",
        table="common-table rare-table",
        log="loops-log",
    ),
    *[
        ("relay", (way, 107, STEPS), "has changed '")  # It changes several.
        for way in """flag-and-table array array-of-codes many-flags allocating amount size heap
        file common-arrays rare-arrays""".split()
    ],
    *table("relay", 0, 5, grown="address rare-vector"),
    *table("relay_fixed", 107, STEPS, grown="address", table="rare-table", log="loops-log"),
    *table("beacon", 107, STEPS, is_on="flag warns-once", grown="address rare-table"),
    *[
        ("beacon", (way, 107, STEPS), "has changed '")
        for way in "allocating amount file loops-log".split()
    ],
    *table(
        "latcher",
        "static",
        STEPS,
        latch="""kick announced beside-table window chain too-early alarm alarm-throws alarm-exits
        alarm-at-once allocating relay loops-old-table loops-new-table kernels-old-table
        kernels-new-table""",
    ),
    *table("latcher", "main", STEPS, MAINS="kick alarm allocating relay"),
    *table("latcher", "far", STEPS, MAINS="kick alarm"),
    *table("tripper", "static", STEPS, latch="kick alarm alarm-exits"),
    *[
        ("tripper", (way, "static", STEPS), "has changed '")
        for way in "announced beside-table loops-new-table".split()
    ],
    *table("tripper", "main", STEPS, MAINS="kick alarm"),
    *table("tenant", 400, log_file="flusher", is_ready="loops-table kernels-table"),
    *table("host", MAINS="index"),
    *table("host", r0="first-sum", amp="kick", on="latch", header_done="print"),
    *[("host", (way,), "has changed") for way in ("table", "nsub")],
]
REFUSED = EARLY + LATE + LATCHES

CORRECT = [
    *[
        ("keeper", way, STEPS)
        for way in "plain mutex shared-mutex shared-pointer own-lock same-value printing".split()
    ],
    *[("saver", way, STEPS) for way in ("output", "text")],
    *[("host", way) for way in ("internal", "bare-print")],
    ("stasher", "plain"),
]
# Each is refused unless these are vouched for, and has a port that keeps the rule.
PORTED = [
    ("keeper", "static-table", "*::table"),
    ("keeper", "if-first", "libkeeper_library.so"),
    ("keeper", "scratch-vector", "scratch"),
    ("keeper", "scratch-arrays", "small,large"),
    ("saver", "if-first", "first,table,tables"),
    ("saver", "scratch", "scratch,work"),
]


@pytest.fixture(autouse=True)
def deck(tmp_path, monkeypatch):
    (tmp_path / "home").mkdir()
    monkeypatch.chdir(tmp_path / "home")
    (tmp_path / "home/deck").write_text("3")


def alone(command, **env):
    env = {**os.environ, "BELLOWS_TILE": TILE, **env}
    return subprocess.run(command, env=env, capture_output=True, text=True)


def digest_alone(command, **env):
    run = alone(command, **env)
    assert run.returncode == 0, run.stderr[-500:]
    return run.stdout.split()[-1]


def assert_is_refused_alone(command, words):
    run = alone(command)
    assert run.returncode == 1 and REFUSAL in run.stderr and words in run.stderr, run.stderr[-500:]


def assert_is_stopped(job, words):
    assert job.runner.wait() == 1
    why = job.events.wait("failed")["why"]
    assert REFUSAL in why and words in why and "the program is at fault" in why, why
    assert not any(job.events.all(event) for event in ("sick", "set_aside", "lost"))


@pytest.fixture(scope="module")
def stripped(tmp_path_factory):
    folder = tmp_path_factory.mktemp("stripped")
    for name in ("keeper", "saver", "stasher", "host"):
        subprocess.run(["strip", "-o", folder / name, *program(name)], check=True)
    return lambda name, *arguments: [str(word) for word in (folder / name, *arguments)]


@pytest.mark.parametrize("row", REFUSED, ids=name_of)
def test_a_change_stops_one_process(row):
    name, arguments, variable = row
    assert_is_refused_alone(program(name, *arguments), variable)


@pytest.mark.parametrize(
    "row",
    [("keeper", way, STEPS) for way in ("scratch-file", "last-report")]
    + [("host", "log")]
    + [(name, "note", 107, STEPS) for name in ("relay", "beacon")],
    ids=lambda row: f"{row[0]}-{row[1]}",
)
def test_one_that_also_writes_a_file_meets_the_fence_first(row):
    assert "the program would write" in alone(program(*row)).stderr


@pytest.mark.parametrize("row", EARLY, ids=name_of)
def test_create_refuses_what_the_probe_can_see(job, row):
    name, arguments, variable = row
    line = job.refused("create", "--", *program(name, *arguments), nodes=2, tile=TILE)
    assert REFUSAL in line and variable in line and "on a probe tile" in line


@pytest.mark.parametrize("row", LATE, ids=name_of)
def test_a_late_change_stops_a_job_before_it_is_saved_and_blames_no_node(job, row):
    name, arguments, variable = row
    job.run(3, program(name, *arguments), threads=2, tile=TILE, save_every=5)
    assert_is_stopped(job, variable)
    saved = max((event["step"] for event in job.events.all("saved")), default=0)
    assert saved <= job.status()["checkpoint_step"] <= 107
    assert all(event["step"] <= 107 for event in job.events.all("step"))


@pytest.mark.parametrize(
    "name, way, variable",
    [
        ("keeper", "constant-of-main", "constant"),
        ("keeper", "late-constant-of-main", "constant"),
        ("saver", "threadprivate", "gain"),
        ("tenant", "threads-table", "has_own"),
    ],
)
def test_main_may_not_set_a_thread_local_variable(job, name, way, variable):
    command = program(name, way, STEPS)
    for said in alone(command).stderr, job.refused("create", "--", *command, nodes=2, tile=TILE):
        assert f"main() has set the thread-local '{variable}'" in said


@pytest.mark.parametrize("row", CORRECT, ids=lambda row: f"{row[0]}-{row[1]}")
def test_a_correct_program_is_left_alone(job, row):
    job.run(2, program(*row), threads=3, tile=TILE)
    assert job.digest() == digest_alone(program(*row))
    assert not job.events.all("fault")


@pytest.mark.parametrize("name, way, names", PORTED)
def test_a_port_gives_the_same_result_as_a_program_that_is_vouched_for(new_job, name, way, names):
    expected = digest_alone(program(name, way, STEPS), BELLOWS_UNCHECKED=names)
    ported, vouched = new_job(), new_job()
    ported.run(2, program(name, f"ported-{way}", STEPS), threads=3, tile=TILE)
    assert ported.digest() == expected
    options = [word for one in names.split(",") for word in ("--unchecked", one)]
    vouched.command("run", *options, "--", *program(name, way, STEPS), nodes=2, tile=TILE)
    assert vouched.events.wait("finished")["digest"] == expected


def test_scratch_in_c_is_as_a_local_array(job):
    job.run(2, program("stasher", "ported-scratch"), threads=3, tile=TILE)
    assert job.digest() == digest_alone(program("stasher", "plain"))


@pytest.mark.parametrize(
    "way, name",
    [("far-link", "chain"), ("read", "huge"), ("all-of-many", "huge"), ("time", "of_main")],
)
def test_a_name_vouches_for_one_variable_and_what_belongs_to_it(way, name):
    assert digest_alone(program("keeper", way, STEPS), BELLOWS_UNCHECKED=name)
    for other in ("*::calls", "*", "statics", "loop"):
        assert REFUSAL in alone(program("keeper", way, STEPS), BELLOWS_UNCHECKED=other).stderr


@pytest.mark.parametrize("name", ["keeper", "saver"])
def test_a_random_course_is_stopped_though_its_state_is_a_librarys(job, name):
    command = program(name, "random-course", STEPS)
    for unchecked in ("", "loop"):
        assert "impure" in alone(command, BELLOWS_UNCHECKED=unchecked).stderr
    job.run(3, command, tile=TILE)
    assert job.runner.wait() == 1
    assert "impure" in job.events.wait("failed")["why"]


def test_a_stripped_program_is_judged_alike(stripped):
    for name, *arguments in CORRECT:
        if arguments[0] != "text":  # Only a symbol tells that variable of gfortran's from others.
            assert digest_alone(stripped(name, *arguments))
    for name, arguments, _ in EARLY + LATE:
        assert_is_refused_alone(stripped(name, *arguments), "")


def test_a_stripped_job_is_stopped_too(job, stripped):
    job.run(2, stripped("keeper", "own-last-value", STEPS), tile=TILE)
    assert_is_stopped(job, "a thread-local variable")


@pytest.mark.parametrize(
    "way",
    """strdup strdup-grown getline getcwd realpath reallocarray asprintf mmap mmap-shared mmap-moved
    mmap-with-holes""".split(),
)
def test_memory_that_is_not_from_malloc_is_frozen_too(way):
    command = program("keeper", way, STEPS)
    assert f"memory that belongs to 'block' {REFUSAL}" in alone(command).stderr
    assert digest_alone(command, BELLOWS_UNCHECKED="block")


def test_a_mapping_need_not_fit_into_memory():
    assert digest_alone(program("keeper", "vast-mapping", STEPS))


def test_the_source_may_vouch_for_a_variable(job, stripped):
    job.run(2, stripped("keeper", "marked", STEPS), tile=TILE)
    assert job.digest() == digest_alone(program("keeper", "marked", STEPS))


def test_a_program_with_its_own_allocator_is_refused(job):
    command = program("stasher-with-malloc", "plain")
    assert "its own malloc()" in job.refused("create", "--", *command, nodes=1)
    assert digest_alone(command, BELLOWS_UNCHECKED="malloc")


def run_through_changes(job, command_for):
    job.start("abc", command_for(10**9), tile=TILE, save_every=20)
    job.events.wait("saved")
    job.node("d", threads=2)
    job.wait_steady(4)
    job.nodes[job.status()["coordinator"]].kill()
    job.wait_steady(3)
    job.release(job.status()["coordinator"])
    job.command("suspend")
    command = command_for(job.status()["checkpoint_step"] + STEPS)
    job.command("amend", "--", *command)
    job.run(2)
    assert job.digest() == digest_alone(command)
    assert not job.events.all("fault")


@pytest.mark.sanitize
@pytest.mark.parametrize("way", ["ported-static-table", "ported-scratch-arrays", "shared-mutex"])
def test_a_correct_program_is_left_alone_through_a_grow_a_crash_and_a_release(job, way):
    run_through_changes(job, lambda steps: program("keeper", way, steps))


def test_so_is_a_stripped_one(job, stripped):
    run_through_changes(job, lambda steps: stripped("keeper", "ported-static-table", steps))


@pytest.mark.sanitize
@pytest.mark.parametrize("way", ["far-link", "one-of-many", "deep-in-main", "own-last-value"])
def test_each_kind_of_memory_is_frozen_under_a_sanitizer_too(way):
    assert_is_refused_alone(program("keeper", way, STEPS), "has changed")


def test_a_job_that_was_stopped_may_be_amended_to_do_without_the_change(job):
    job.run(2, program("keeper", "one-of-many", STEPS), tile=TILE, save_every=5)
    assert_is_stopped(job, "'huge'")
    assert "'calls'" in job.refused("amend", "--", *program("keeper", "count", STEPS))
    job.command("amend", "--", *program("keeper", "plain", STEPS))
    job.run(2)
    assert job.runner.wait() == 0
    digest = job.events.all("finished")[-1]["digest"]
    assert digest == digest_alone(program("keeper", "plain", STEPS))

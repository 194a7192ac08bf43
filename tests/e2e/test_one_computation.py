"""Every node of a job computes the same thing, or is refused with what differs."""

import json
import os
import resource
import re
import shutil
import signal
import subprocess

import pytest
from harness import BIN, program, wait_until
from harness.known import still_open

ENDLESS = 10**9
OLD_PROCESSOR = {"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2"}


def solo(command, **env):
    env = {**os.environ, "RECIPE_HURRY": "1", **env}
    return subprocess.check_output(command, env=env, text=True).split()[-1]


def write(path, text):
    path.write_text(text)
    return path


def large_file(path, text):
    """Too large to keep. It is mostly a hole."""
    os.truncate(write(path, text), 1 << 40)
    return path


def refusal(job, name, **env):
    """What a node is refused with. The history has the same."""
    node = job.node(name, env=env)
    assert node.wait() == 1
    (line,) = node.stderr.splitlines()
    assert job.events.wait("refused", node=name)["why"] in line
    assert not job.events.all("joined", node=name)
    return line


def suspend_midway(job, command, **options):
    job.run(2, command, **options)
    job.events.wait("step")
    job.command("suspend")
    assert job.runner.wait() == 0
    assert job.status()["state"] == "suspended"


@pytest.mark.parametrize("created_on", ["new", "old", "portable"])
def test_nodes_with_other_processors_agree(job, created_on, monkeypatch):
    command = program("recipe", 400)
    new, old = solo(command), solo(command, **OLD_PROCESSOR)
    if new == old:
        pytest.skip("this processor has no fused multiply-add")
    with monkeypatch.context() as patch:
        if created_on == "old":
            patch.setenv(*next(iter(OLD_PROCESSOR.items())))
        job.create(2, command, portable_math=created_on == "portable")
    job.ledger()
    job.node("old", env=OLD_PROCESSOR)
    job.node("new")
    job.events.wait("step", nodes=2)
    job.node("late", env=OLD_PROCESSOR)
    job.events.wait("resize_commit")
    assert job.digest() == (new if created_on == "new" else old)


def test_another_processor_agrees_after_a_fall_back_to_a_checkpoint(job):
    """It is then given tiles from the disk, which no shadow checks."""
    job.start(["a", "b", "c"], program("recipe", ENDLESS))
    job.events.wait("step")
    job.command("checkpoint")
    job.node("old", env=OLD_PROCESSOR)
    job.wait_steady(4)
    job.events.wait("saved", after=job.events.mark())
    pairs = [names for names in job.layout()["holders"] if len(names) == 2 and "old" not in names]
    for number in (signal.SIGSTOP, signal.SIGKILL):  # So that neither outlives the other.
        for name in pairs[0]:
            job.nodes[name].signal(number)
    job.events.wait("rollback", source="checkpoint")
    job.events.wait("saved", after=job.events.mark())
    assert "old" in job.layout()["owners"]
    job.command("suspend")
    command = program("recipe", job.status()["checkpoint_step"] + 5)
    job.command("amend", "--", *command)
    job.run(1)
    assert job.digest() == solo(command)


def test_a_node_that_differs_is_refused_with_the_difference(job, tmp_path):
    plugin = shutil.copy(BIN / "libseasoning.so", tmp_path / "plugin.so")
    model, absent = large_file(tmp_path / "model", "1"), tmp_path / "absent"
    job.start(["a"], program("recipe", ENDLESS, "plugin", plugin, "open", model, "stream", absent))
    job.events.wait("step")
    assert "floating-point mode" in refusal(job, "b", LD_PRELOAD=BIN / "libround_up.so")
    assert "libsalt.so" in refusal(job, "c", LD_PRELOAD=BIN / "libsalt.so")
    assert "libown_cbrt.so" in refusal(job, "d", LD_PRELOAD=BIN / "libown_cbrt.so")
    assert "main() declares" in refusal(job, "e", RECIPE_MOOD="1")

    write(absent, "1")
    assert str(absent) in refusal(job, "f")
    absent.unlink()

    before = model.stat()
    with open(model, "r+b") as file:
        file.seek(123_456_789)
        file.write(b"2")
    assert str(model) in refusal(job, "g")
    assert str(model) in job.refused("add", nodes=1)
    with open(model, "r+b") as file:
        file.seek(123_456_789)
        file.write(b"\0")
    os.utime(model, ns=(before.st_atime_ns, before.st_mtime_ns))

    job.node("profiled", env={"LD_PRELOAD": BIN / "libwrong_clock.so"})
    job.wait_steady(2)

    os.replace(shutil.copy(BIN / "libsalt.so", tmp_path), plugin)
    assert "plugin.so" in refusal(job, "h")
    assert not job.events.all("rollback")


def test_a_job_starts_without_a_node_that_was_refused(job):
    """The odd one comes first, so it would have been the coordinator."""
    command = program("recipe", 50)
    job.create(3, command)
    job.ledger()
    odd = job.node("odd", env={"LD_PRELOAD": BIN / "libsalt.so"})
    job.node("a")
    job.node("b")
    assert job.digest() == solo(command)
    assert odd.wait() == 1 and job.events.all("refused", node="odd")


def test_edited_decks_and_a_new_build_disturb_nothing(job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(tmp_path))
    for name in ("recipe", "libseasoning.so"):
        shutil.copy(BIN / name, tmp_path)
    ways = ("stream", "open", "stdio", "size", "late")
    command = ["./recipe", "300"]
    command += ["glance", "/proc/self/stat"]
    for way in ways:
        command += [way, write(tmp_path / way, "0.5").name]
    (tmp_path / "site/bin").mkdir(parents=True)
    (tmp_path / "link").symlink_to("site/bin")
    command += ["stream", "link/../" + write(tmp_path / "site/table", "0.5").name]
    expected = solo(command)
    suspend_midway(job, command)

    for name in (*ways, "site/table"):
        write(tmp_path / name, "0.625")
    shutil.copy(BIN / "libsalt.so", "libseasoning.so")
    assert solo(command) != expected
    shutil.copy(BIN / "heat", "recipe")
    (tmp_path / "size").unlink()
    job.run(3)
    assert job.digest() == expected


def test_a_resume_is_refused_until_the_job_is_amended(job, tmp_path):
    model = large_file(tmp_path / "model", "1")
    command = program("recipe", 300, "open", model)
    expected = solo(command)
    suspend_midway(job, command)
    os.utime(model)
    assert str(model) in job.refused("run", nodes=2)
    assert job.status()["state"] == "suspended"
    assert str(model) in job.command("amend", "--", *command)
    job.run(2)
    assert job.digest() == expected


def test_a_library_that_main_has_closed_again_still_counts(job, tmp_path):
    plugin = shutil.copy(BIN / "libseasoning.so", tmp_path / "plugin.so")
    job.create(1, program("recipe", 5, "visitor", plugin))
    shutil.copy(BIN / "libsalt.so", plugin)
    assert "plugin.so" in job.refused("run", nodes=1)


def test_arguments_cannot_be_edited_by_hand(job):
    job.create(1, program("recipe", 77), failure_timeout=1)
    settings = job.editable_settings()
    settings.write_text(settings.read_text().replace('"77"', '"78"', 1))
    assert "arguments" in job.refused("node")


@pytest.mark.parametrize("way", ["late", "held"])
def test_a_large_input_that_changes_is_not_read_again(job, tmp_path, way):
    """The node was let in long before a rollback to the start has it read the file again."""
    model = large_file(tmp_path / "model", "1")
    job.start(["a", "b"], program("recipe", ENDLESS, way, model), save_every=0)
    job.events.wait("step")
    large_file(model, "2")
    if way == "late":  # One that is held open needs no rollback to stop the job.
        job.nodes["b"].kill()
    assert str(model) in job.events.wait("failed")["why"]
    wait_until(lambda: "has changed" in job.nodes["a"].stderr, "the node to say why")


def test_a_file_can_be_left_unchecked(job, tmp_path):
    cache = large_file(tmp_path / "plans.cache", "1")
    command = program("recipe", 5, "glance", cache)
    job.create(1, command, unchecked="*.cache")
    os.utime(cache)
    job.run(1)
    assert job.digest() == solo(command)


def edit_settings(job, change):
    path = job.editable_settings()
    settings = json.loads(path.read_text())
    change(settings)
    path.write_text(json.dumps(settings))


@pytest.mark.parametrize("command", [["crowd"], ["crowd-simd", BIN / "libteam.so"]], ids=len)
def test_openmp_has_no_teams_in_main_or_in_a_library_that_it_opens(job, command):
    command = program(*command)
    assert subprocess.check_output(command, text=True).splitlines()[0] == "1 1"
    job.run(1, command)
    assert job.digest() == solo(command)
    assert [event["text"] for event in job.events.all("output")] == ["1 1"]


def test_sums_in_vector_lanes_do_not_depend_on_the_processor(job):
    """A program with OpenMP has only the plain build, and so has a job with --portable-math."""
    command = program("crowd-simd")
    plain = solo(command, **OLD_PROCESSOR)
    if " avx2 " in open("/proc/cpuinfo").read():
        assert solo(command) != plain
    assert solo(program("crowd")) == plain
    job.create(1, command, portable_math=True)
    job.run(1)
    assert job.digest() == plain


def pretend_that_it_differed(job, name):
    def change(settings):
        for ingredient in settings["computation"]["ingredients"]:
            if name in ingredient.get("name", ""):
                ingredient["hash"] = "2"

    edit_settings(job, change)


def test_matmul_gets_only_processors_of_one_kind(job):
    job.create(1, program("labels"))
    pretend_that_it_differed(job, "kind of processor")
    assert "libgfortran" in job.refused("run", nodes=1)


@pytest.mark.parametrize("word", ["libgfortran*", "*"])
def test_a_pattern_for_files_turns_off_no_check(job, word):
    job.create(1, program("labels"), unchecked=word)
    pretend_that_it_differed(job, "kind of processor")
    assert "libgfortran" in job.refused("run", nodes=1)


@pytest.mark.parametrize("word", ["probe*", "probe"])
def test_only_its_very_name_turns_off_the_probe(job, word):
    job.create(1, program("fickle", "--steps", 3, "--pace", 0), unchecked=word)

    def change(settings):
        settings["computation"]["probe"]["machine"] = "1"
        settings["computation"]["probe"]["results"][0]["hash"] = "2"

    edit_settings(job, change)
    run = job.attempt("run", nodes=1, threads=1)
    assert (run.returncode == 0) == (word == "probe") == ("a probe tile" not in run.stderr)


def test_long_double_functions_are_compared_if_they_are_called(job):
    job.create(1, program("recipe", 5, "long", "0.5"))
    pretend_that_it_differed(job, "expl")
    assert "expl()" in job.refused("run", nodes=1)


def test_another_machine_must_get_the_same_from_the_kernels(job, monkeypatch):
    """The door knows nothing of why they might differ."""
    command = program("fickle", "--steps", 3, "--pace", 0)
    job.create(1, command)
    edit_settings(job, lambda job: job["computation"].setdefault("probe", {}).update(machine="1"))
    with monkeypatch.context() as patch:
        patch.setenv("FICKLE", "odd")
        assert "what phase 'spread' gives" in job.refused("run", nodes=1)
    job.run(1)
    assert job.digest() == solo(command)


def test_other_edge_rules_are_refused(job, monkeypatch):
    job.create(1, program("recipe", 5))
    monkeypatch.setenv("RECIPE_WALLS", "1")
    assert "main() declares" in job.refused("run", nodes=1)


def test_tile_counts_cannot_be_edited_by_hand(job):
    command = program("recipe", 5)
    job.create(1, command, tile="16,32")
    edit_settings(job, lambda settings: settings["schema"].update(tiles=[2, 4]))
    assert "tiles in settings.json" in job.refused("run", nodes=1)
    assert "tiles in settings.json" in job.refused("amend", "--", *command)


@pytest.mark.parametrize("name", ["libcurl3d.so", "libprometheus.so", "libssl.d/libspice.so"])
def test_a_library_counts_though_it_is_named_like_the_runtimes(job, tmp_path, name):
    (tmp_path / name).parent.mkdir(exist_ok=True)
    plugin = shutil.copy(BIN / "libseasoning.so", tmp_path / name)
    job.create(1, program("recipe", 5, "plugin", plugin))
    shutil.copy(BIN / "libsalt.so", plugin)
    assert plugin.name in job.refused("run", nodes=1)


def test_a_deck_that_was_empty_stays_so(job, tmp_path):
    command = program("recipe", 5, "open", write(tmp_path / "deck", ""))
    job.create(1, command)
    expected = solo(command)
    write(tmp_path / "deck", "0.5")
    job.run(1)
    assert job.digest() == expected


@pytest.mark.parametrize("folder", ["/run/media/me/disk", "/run/project", "/var/run/project"])
def test_a_deck_on_a_disk_that_is_mounted_below_run_is_kept(job, tmp_path, folder):
    def with_deck(text):
        mount = f"mount -t tmpfs run /run && mkdir -p {folder} && mount -t tmpfs disk {folder}"
        return (
            "unshare",
            "-m",
            "sh",
            "-c",
            f'{mount} && echo {text} >{folder}/deck && exec "$@"',
            "-",
        )

    if subprocess.run([*with_deck(0), "true"]).returncode != 0:
        pytest.skip("needs a mount namespace")
    command = program("recipe", 5, "stream", f"{folder}/deck")
    assert job.spawn("create", "--", *command, nodes=1, launcher=with_deck(0.5)).wait() == 0
    job.ledger()
    job.node("a", launcher=with_deck(0.625))
    assert job.digest() == solo([*with_deck(0.5), *command])


def test_a_further_part_of_a_library_is_held_to_its_first_version(job, tmp_path):
    plugin, part = (
        shutil.copy(BIN / "libseasoning.so", tmp_path / name) for name in ("a.so", "b.so")
    )
    command = program("recipe", 300, "plugin", plugin, "lazy-plugin", part)
    expected = solo(command)
    suspend_midway(job, command)
    shutil.copy(BIN / "libsalt.so", part)
    job.run(2)
    assert job.runner.wait() == 1
    assert f"{part} has changed" in job.events.wait("failed")["why"]
    shutil.copy(BIN / "libseasoning.so", part)
    job.run(2)
    assert job.digest() == expected


def test_a_large_input_that_is_edited_while_it_is_mapped_stops_the_job(job, tmp_path):
    model = large_file(tmp_path / "model", "1")
    job.run(2, program("recipe", ENDLESS, "mapped", model))
    job.events.wait("step")
    with open(model, "r+") as file:
        file.write("2")
    assert f"{model} has changed" in job.events.wait("failed")["why"]


def test_traps_hold_in_kernels_and_spare_the_runtime(job):
    command = program("recipe", 5, "traps", "-", "lazy-trapping", "-")
    job.run(1, command)
    assert job.digest() == solo(command)


def test_kernels_have_a_large_stack_when_it_has_no_limit(job):
    command = program("recipe", 5, "lazy-stack", "-")
    limits = resource.getrlimit(resource.RLIMIT_STACK)
    resource.setrlimit(resource.RLIMIT_STACK, (limits[1], limits[1]))
    try:
        job.run(1, command)
    finally:
        resource.setrlimit(resource.RLIMIT_STACK, limits)
    assert job.runner.wait() == 0


def test_the_loop_may_not_wait_inside_a_parallel_region(job, monkeypatch):
    monkeypatch.setenv("CROWD_RUNS_IN_REGION", "1")
    job.run(1, program("crowd"))
    assert job.runner.wait() == 1
    assert "inside an OpenMP parallel region" in job.runner.stderr


def expect_the_first_answer_or_a_stop(job, command, change):
    expected = solo(command, BELLOWS_UNCHECKED="memo")
    suspend_midway(job, command, unchecked="memo")
    change()
    runner = job.spawn("run", nodes=2, threads=1)
    if runner.wait() != 0:
        assert "has changed" in runner.stderr or "which is no input" in runner.stderr
        assert str(command[-1]) in runner.stderr
    elif job.events.wait("finished")["digest"] != expected:
        pytest.fail("it finished with another answer")


@pytest.mark.parametrize("change", ["comes", "goes"])
def test_a_fortran_kernel_that_inquires_once_is_held_to_the_first_answer(job, tmp_path, change):
    """One INQUIRE is several questions to the C library."""
    switch = tmp_path / "switch"
    if change == "goes":
        switch.touch()
    command = program("logbook", 300, "switch", switch)
    expect_the_first_answer_or_a_stop(
        job, command, switch.unlink if change == "goes" else switch.touch
    )


@pytest.mark.parametrize(
    "way",
    [
        "stream",
        "exists",
        "switch",
        "optional",
        "thread",
        "pool",
        "late-switch",
        "late-thread",
        "rare-switch",
        "busy-rare-switch",
    ],
)
def test_a_file_that_a_kernel_found_absent_may_not_appear(job, tmp_path, way):
    command = program("recipe", 300, f"lazy-{way}", tmp_path / "table")
    expect_the_first_answer_or_a_stop(job, command, lambda: write(tmp_path / "table", "0.6"))


@pytest.mark.parametrize("way", ["exists", "switch", "late-switch", "rare-switch"])
def test_a_file_that_a_kernel_found_may_not_vanish(job, tmp_path, way):
    table = write(tmp_path / "table", "0.5")
    expect_the_first_answer_or_a_stop(
        job, program("recipe", 300, f"lazy-{way}", table), table.unlink
    )


@pytest.mark.parametrize(
    "way, steps",
    [("exists", 5), ("brief", 5), ("brief", 50)],
)
def test_a_folder_that_main_only_asks_for_may_not_vanish(job, tmp_path, way, steps, monkeypatch):
    monkeypatch.setenv("RECIPE_HURRY", "1")  # A kernel that sleeps cannot be probed.
    (tmp_path / "switch").mkdir()
    command = program("recipe", steps, way, tmp_path / "switch")
    expected = solo(command)
    job.create(1, command)
    (tmp_path / "switch").rmdir()
    run = job.attempt("run", nodes=1)
    if run.returncode == 0 and job.digest() != expected:
        pytest.fail("it finished with another answer")
    assert f"{tmp_path / 'switch'} has come or gone" in run.stderr
    (tmp_path / "switch").mkdir()
    job.run(1)
    assert job.digest() == expected


def test_nodes_that_ask_at_once_may_not_find_otherwise(job, tmp_path):
    """As with a file on a node's own disk. Both ask before either has put its answer on record."""
    switch = tmp_path / "switch"
    switch.symlink_to("/proc/self/fd/77")
    command = program("recipe", 20, "lazy-hesitant", switch)
    job.create(2, command)
    job.ledger()
    job.node("without")
    job.node("with", launcher=("bash", "-c", 'exec "$@" 77</dev/null', "-"))
    assert "come or gone" in job.events.wait("failed")["why"]


def test_a_file_that_changes_no_result_may_appear(job, tmp_path):
    command = program("recipe", 300, "lazy-cue", tmp_path / "cue")
    suspend_midway(job, command, unchecked="cue")
    write(tmp_path / "cue", "")
    job.run(2)
    assert job.digest() == solo(command) and not job.events.all("fault")


def run_with_a_file_that_has_come(job, way, cue):
    command = program("recipe", 300, f"lazy-{way}", cue)
    suspend_midway(job, command, unchecked="cue")
    cue.touch()
    job.run(1)
    assert job.digest() == solo(command)


def test_a_kernel_does_not_wait_for_a_file_that_has_long_been_there(job, tmp_path):
    run_with_a_file_that_has_come(job, "gate", tmp_path / "cue")


def test_a_file_that_a_kernel_cannot_do_without_may_be_supplied_later(job, tmp_path):
    command = program("recipe", 5, "lazy-needed", tmp_path / "table")
    job.run(1, command)
    assert job.runner.wait() == 1 and "no table" in job.runner.stderr
    write(tmp_path / "table", "0.5")
    job.command("amend", "--", *command, "glance", tmp_path / "table")
    job.run(1)
    assert job.digest() == solo(command)


def test_a_large_input_is_held_though_its_time_is_put_back(job, tmp_path):
    unsampled = " " * 5000
    model = large_file(tmp_path / "model", unsampled + "0.5 ")
    before = model.stat()

    def edit():
        large_file(model, unsampled + "0.6 ")
        os.utime(model, ns=(before.st_atime_ns, before.st_mtime_ns))

    expect_the_first_answer_or_a_stop(job, program("recipe", 300, "stream", model), edit)
    assert f"new: {model}" in job.command("amend", "--", *program("recipe", 300, "stream", model))
    model.chmod(0o600)
    assert "nothing is new" in job.command("amend", "--", *program("recipe", 300, "stream", model))


def test_a_mapped_input_may_change_its_mode_but_not_a_byte(job, tmp_path):
    model = large_file(tmp_path / "model", "1")
    job.start(["a"], program("recipe", ENDLESS, "mapped", model))
    job.events.wait("step")
    model.chmod(0o600)
    job.node("b")
    job.wait_steady(2)
    assert not job.events.all("fault")
    before = model.stat()
    for node in job.nodes.values():  # So that none sees the time before it is put back.
        node.signal(signal.SIGSTOP)
    with open(model, "r+b") as file:
        file.seek(123_456_789)
        file.write(b"2")
    os.utime(model, ns=(before.st_atime_ns, before.st_mtime_ns))
    for node in job.nodes.values():
        node.signal(signal.SIGCONT)
    assert f"{model} has changed" in job.events.wait("failed")["why"]


def test_portable_math_picks_the_plain_build_of_a_marked_function(job, monkeypatch):
    if " avx2 " not in open("/proc/cpuinfo").read():
        pytest.skip("this processor has no AVX2")
    monkeypatch.setenv("CROWD_ADDS_APART", "1")
    job.create(1, program("crowd-simd"), portable_math=True)
    job.run(1)
    assert job.digest() == solo(program("crowd"))


def test_a_library_that_picks_its_own_build_gets_only_processors_that_pick_alike(job):
    job.create(1, program("recipe", 5, "plugin", BIN / "libtwo_builds.so"), portable_math=True)
    pretend_that_it_differed(job, "uses AVX2")
    assert "whether libtwo_builds.so uses AVX2" in job.refused("run", nodes=1)


def bytes_left_by_clang(version):
    if not (BIN / f"padded-{version}").exists():
        pytest.skip(f"needs clang++-{version}")
    lines = subprocess.check_output(program(f"padded-{version}"), text=True).splitlines()
    return dict(map(str.split, lines))


@pytest.mark.parametrize("version, padding", [(14, "[x.]"), (19, "[.]")])
def test_padding_is_cleared_in_a_class_that_is_closed_to_view(version, padding):
    """clang++ 14 may leave the padding, but it must clear no value."""
    assert re.fullmatch(2 * ("x" + 3 * padding + 8 * "x"), bytes_left_by_clang(version)["gap"])


@still_open("clang-hashed-a-byte-of-the-stack.md")
def test_clang_14_clears_that_padding_too():
    if bytes_left_by_clang(14)["gap"] != 2 * "x...xxxxxxxx":
        pytest.fail("the padding is left as it was")


@pytest.mark.parametrize("version", [14, 19])
def test_padding_is_cleared_under_clang(version):
    expected = {
        "plain": "x...xxxxxx..",
        "nested": "x...x...xxxxxx..xxxxxxxxxx......",
        "bits": "x.......xxxxxxxx",
        "mixed": "x...xxxxxxxx....xxxxxxxxx.......",
        "lists": 4 * "x...xxxxxx.." + 16 * "x",
        "huge": 100_000 * "x...xxxxxx.." + "xxxx",
        "hidden": "x...xxxxxx..xx..xxxxxxxx",
        "derived": "x...xxxxxx..x..." + 16 * "x",
        "wide": 17 * "x" + 7 * "." + "xxxxxxxxxxxxxxx.xxxx....xxxxxxxxxx......",
        "perhaps": "x.......xxxxxxxxx.......",
        "sealed": 16 * "x",
        "greedy": 16 * "x",
        "duals": 33 * "x" + 7 * ".",
        "overlong": 1032 * "x",
        "anonymous": "xx......xxxxxxxx",
    }
    left = bytes_left_by_clang(version)
    assert [kind for kind in expected if left[kind] != 2 * expected[kind]] == []

"""No command takes a part of a job for the whole, or says what it has not seen to be so."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import HEAT, KESTREL, Job, children_of, program, wait_until


def finish_twice(job):
    assert job.run(1, HEAT.command(5)).wait() == 0
    job.command("amend", "--", *HEAT.command(10))
    assert job.run(1).wait() == 0


def test_a_copy_does_not_take_the_originals_later_end_for_its_own(job, new_job):
    assert job.run(1, HEAT.command(5)).wait() == 0
    job.command("amend", "--", *HEAT.command(10))
    copy = new_job()
    shutil.copytree(job.path, copy.path, symlinks=True)
    assert job.run(1).wait() == 0
    later = shutil.copy(max(job.path.glob("final-status/*")), copy.path / "final-status")
    assert "lacks the part" in copy.attempt("verify").stdout
    assert "lacks the part" in copy.refused("run", nodes=1)
    os.remove(later)
    assert copy.run(1).wait() == 0 and copy.status()["outcome"] == job.status()["outcome"]


def test_an_amended_job_uses_no_lost_term_again(job):
    finish_twice(job)
    lost = job.status()["term"]
    max(job.path.glob("events/*.jsonl")).unlink()
    job.command("amend", "--", *HEAT.command(20), unchecked="history")
    assert job.run(1).wait() == 0
    assert job.status()["term"] > lost and job.status()["step"] == 20


@pytest.mark.parametrize("lost", [slice(-1, None), slice(None)])
def test_verify_and_events_miss_the_end_of_the_history(job, lost):
    finish_twice(job)
    job.command("verify")
    for segment in sorted(job.path.glob("events/*.jsonl"))[lost]:
        segment.unlink()
    assert job.attempt("verify").returncode == job.attempt("events").returncode == 1


def test_a_movie_that_is_older_than_its_snapshots_is_noticed(job):
    def film(steps):
        return (*KESTREL.command(steps), "--snapshot-every", "2")

    assert job.run(1, film(4)).wait() == 0
    movie = job.path / "snapshots/movie.xdmf"
    earlier = movie.read_text()
    job.command("amend", "--", *film(6))
    assert job.run(1).wait() == 0
    movie.write_text(earlier)
    assert "lacks the frame of step 6" in job.attempt("verify").stdout
    job.command("amend", "--", *film(8))
    assert "lacks the frame" in job.refused("run", nodes=1)
    job.command("accept-losses")
    assert job.run(1).wait() == 0


@pytest.mark.parametrize(
    "part", ["bin/recipe", "index", "inputs/**/deck", "real-names", "inventory"]
)
def test_verify_misses_a_part_of_the_program(job, tmp_path, part):
    (tmp_path / "deck").write_text("0.5")
    assert job.run(1, program("recipe", 3, "stream", tmp_path / "deck")).wait() == 0
    job.command("verify")
    (file,) = job.path.glob(f"program/*/{part}")
    name, sound = str(file.relative_to(job.path)), file.read_bytes()
    file.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    assert name in job.attempt("verify").stdout
    file.unlink()
    result = job.attempt("verify")
    assert result.returncode == 1 and f"{name} is missing" in result.stdout


def test_an_amended_backup_does_not_give_the_earlier_programs_end(job, new_job):
    assert job.run(1, HEAT.command(5)).wait() == 0
    copy = new_job()
    shutil.copytree(job.path, copy.path)
    job.command("amend", "--", *HEAT.command(10))
    shutil.copy(job.path / "settings.json", copy.path)
    shutil.copytree(job.path / "program", copy.path / "program", dirs_exist_ok=True)
    assert copy.status()["state"] == "suspended"
    assert "from before it was amended" in copy.refused("run", nodes=1)
    copy.command("accept-losses")
    assert copy.status()["state"] == "suspended"
    assert copy.run(1).wait() == job.run(1).wait() == 0
    assert copy.status()["outcome"] == job.status()["outcome"]


def test_an_incremental_backup_does_not_mix_two_programs_snapshots(job, new_job):
    assert job.run(1, (*KESTREL.command(4), "--snapshot-every", "2")).wait() == 0
    copy = new_job()
    shutil.copytree(job.path, copy.path)
    shutil.rmtree(job.path / "checkpoints")
    sequel = *KESTREL.command(6), "--snapshot-every", "3"
    assert "moved 2 of" in job.command("amend", "--", *sequel, unchecked="checkpoint")
    shutil.copytree(job.path, copy.path, dirs_exist_ok=True)
    assert "4.h5 is an earlier program's" in copy.attempt("verify").stdout
    assert copy.run(1).wait() == 0
    assert sorted(int(file.stem) for file in copy.path.glob("snapshots/*.h5")) == [3, 6]
    assert len(list(copy.path.glob("snapshots/before-amendment.1/*.h5"))) == 2
    copy.command("verify")


@pytest.mark.parametrize("is_running", [False, True])
def test_a_cancelled_job_stays_so_without_its_final_status(job, is_running):
    job.run(1, program("recipe", 10**9))
    job.events.wait("step")
    if not is_running:
        job.command("suspend")
    job.command("cancel")
    job.runner.wait()
    shutil.rmtree(job.path / "final-status")
    assert "cancelled" in job.refused("node")
    assert "cancelled" in job.refused("run", nodes=1)
    assert job.status()["state"] == "failed"


def test_a_job_that_could_leave_no_sign_is_not_resumed(small_disk, tmp_path):
    folder, _ = small_disk
    with Job(tmp_path / "processes", folder / "job") as job:
        assert job.run(1, HEAT.command(5)).wait() == 0
        job.command("amend", "--", *HEAT.command(10))
        job.ledger()
        used = os.statvfs(folder).f_files - os.statvfs(folder).f_ffree
        subprocess.run(["mount", "-o", f"remount,nr_inodes={used + 20}", folder], check=True)
        with pytest.raises(OSError):
            for number in range(100):
                (folder / str(number)).touch()
        assert "takes no new file" in job.refused("node")


def test_a_member_that_cannot_start_costs_the_ledger_nothing(job, tmp_path, monkeypatch):
    job.create(1, HEAT.command(5))
    job.ledger(name="a")
    (tmp_path / "etcd").write_text("#!/bin/sh\nexit 1\n")
    (tmp_path / "etcd").chmod(0o755)
    with monkeypatch.context() as broken:
        broken.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
        assert "etcd did not start" in job.refused("ledger", name="b")
    assert job.node("n").wait() == 0


def test_amend_does_not_do_without_an_input_that_has_gone(job, tmp_path):
    deck = tmp_path / "deck"
    deck.write_text("0.5")
    command = program("recipe", 3, "stream", deck)
    assert job.run(1, command).wait() == 0
    deck.unlink()
    assert f"does not find {deck}" in job.refused("amend", "--", *command)
    assert f"no longer an input: {deck}" in job.command("amend", "--", *command, unchecked=deck)


def test_two_programs_share_an_iteration_only_on_request(job):
    job.run(1, program("marcher", "one-iteration", 1e12))
    job.events.wait("step")
    job.command("suspend")
    job.runner.wait()
    other = "--", *program("marcher", "one-iteration", 2e12)
    assert "--unchecked iteration" in job.refused("amend", *other)
    job.command("amend", *other, unchecked="iteration")


def test_a_history_that_is_deleted_under_its_writer_is_put_back(job):
    job.run(2, program("marcher", "one-iteration", 1e12))
    job.events.wait("step")
    shutil.rmtree(job.path / "events", ignore_errors=True)
    wait_until(lambda: len(list(job.path.glob("events/*.jsonl"))) > 1, "the next segment")
    job.command("suspend")
    job.command("verify")
    events = map(json.loads, job.command("events").splitlines())
    steps = {event["step"] for event in events if event["event"] == "step"}
    assert steps >= set(range(1, job.status()["step"]))


@pytest.mark.parametrize("name", ["key", "certificate", "authority", "authority-key"])
def test_verify_finds_damaged_credentials(job, name):
    job.create(1, HEAT.command(5))
    job.command("verify")
    path = job.path / f"credentials/{name}.pem"
    sound = path.read_text()
    for damaged in ("", sound[:100] + "AB"[sound[100] == "A"] + sound[101:]):
        path.write_text(damaged)
        assert "found 1 problem" in job.refused("verify")


def test_verify_finds_a_damaged_layout(job):
    assert job.run(1, HEAT.command(5)).wait() == 0
    job.command("verify")
    path = min((job.path / "layouts").iterdir())
    path.write_bytes(path.read_bytes()[:-1])
    assert "found 1 problem" in job.refused("verify")


@pytest.mark.parametrize("verb", ["run", "node", "cancel"])
def test_a_finished_job_stays_so_without_its_final_status(job, tmp_path, monkeypatch, verb):
    (tmp_path / "home").mkdir()
    monkeypatch.chdir(tmp_path / "home")
    job.run(1, program("closer", 10, "echo once >>done"))
    digest = job.digest()
    shutil.rmtree(job.path / "final-status")
    if verb == "cancel":
        assert "nothing to cancel" in job.refused("cancel")
    elif verb == "run":
        assert digest in job.command("run", nodes=1, threads=1)
    else:
        job.ledger()
        job.command("node", threads=1)
    assert (tmp_path / "home/done").read_text() == "once\n"
    assert (job.status()["state"], job.status()["outcome"]) == ("finished", digest)


def test_and_goes_on_once_it_is_amended(job, reference):
    assert job.run(1, HEAT.command(5)).wait() == 0
    shutil.rmtree(job.path / "final-status")
    job.command("amend", "--", *HEAT.command(10))
    shutil.rmtree(job.path / "final-status", ignore_errors=True)
    assert reference(HEAT.command(10)) in job.command("run", nodes=1, threads=1)


def test_the_export_of_a_job_in_doubt_says_so_without_its_final_status(job):
    job.start("abc", program("slipper", "deep", 10**6), tile="16,16", save_every=5)
    assert "in doubt" in job.events.wait("failed")["why"]
    for node in job.nodes.values():
        node.wait()
    shutil.rmtree(job.path / "final-status")
    assert "in doubt" in job.attempt("export", job.folder / "out.h5", anywhere=True).stderr
    assert "in doubt" in job.refused("node")


def test_a_flipped_bit_in_the_settings_does_not_move_an_amendment(job, tmp_path):
    model = tmp_path / "model"
    model.write_text("3\n")
    assert job.run(1, program("recipe", 20, "stream", model)).wait() == 0
    job.command("amend", "--", *program("recipe", 30, "stream", model))
    assert job.run(1).wait() == 0
    model.write_text("5\n")
    job.command("amend", "--", *program("recipe", 40, "stream", model))
    path = job.path / "settings.json"
    path.write_text(path.read_text().replace('"amended_step": "30"', '"amended_step": "20"'))
    assert "settings.json has been damaged" in job.refused("run", nodes=1, threads=1)
    assert "settings.json has been damaged" in job.refused("verify")


@pytest.mark.parametrize("part", ["program", "program/*/bin"])
def test_a_job_whose_program_has_been_purged_says_how_to_go_on(job, part):
    job.create(1, HEAT.command(5))
    shutil.rmtree(*job.path.glob(part))
    for line in job.refused("run", nodes=1), job.refused("node"):
        assert "is missing" in line and "bellows amend" in line
    job.command("amend", "--", *HEAT.command(5))
    assert job.run(1).wait() == 0


def test_a_running_job_whose_program_has_been_purged_keeps_its_work(running, assert_exact):
    job = running(1)
    (job.path / "program").rename(job.folder / "purged")
    step = job.status()["step"]
    job.events.wait("step", step=lambda told: told > step + 2)
    assert_exact(job)


@pytest.mark.parametrize("keeps_old", [False, True])
def test_a_history_that_is_replaced_under_its_writer_goes_on(running, keeps_old):
    job = running(1)
    segment = max(job.path.glob("events/*.jsonl"))
    if keeps_old:
        os.link(segment, job.folder / "old")
    os.replace(shutil.copy(segment, job.folder / "copy"), segment)
    wait_until(lambda: max(job.path.glob("events/*.jsonl")) > segment, "the next segment")
    job.command("suspend")
    job.command("verify")
    events = map(json.loads, job.command("events").splitlines())
    steps = [event["step"] for event in events if event["event"] == "step"]
    assert steps == list(range(1, job.status()["checkpoint_step"] + 1))


@pytest.mark.parametrize("verb", ["run", "node"])
def test_snapshots_that_were_away_at_an_amendment_are_set_aside_later(job, verb):
    assert job.run(1, (*KESTREL.command(4), "--snapshot-every", "2")).wait() == 0
    shutil.rmtree(job.path / "checkpoints")
    series = job.path / "snapshots"
    away = series.rename(job.folder / "away")
    job.command("amend", "--", *KESTREL.command(6), "--snapshot-every", "3", unchecked="checkpoint")
    away.rename(series)
    assert "4.h5 is an earlier program's" in job.attempt("verify").stdout
    if verb == "node":
        job.ledger()
    assert (job.node("a") if verb == "node" else job.run(1)).wait() == 0
    assert sorted(int(file.stem) for file in series.glob("*.h5")) == [3, 6]
    assert "4.h5" not in (series / "movie.xdmf").read_text()
    assert len(list(series.glob("before-amendment.1/*.h5"))) == 2


@pytest.mark.parametrize("has_movie", [True, False])
def test_amend_spares_another_jobs_snapshots_behind_a_link(job, new_job, has_movie):
    other = new_job()
    assert other.run(1, (*KESTREL.command(4), "--snapshot-every", "2")).wait() == 0
    job.create(1, HEAT.command(5))
    (job.path / "snapshots").mkdir()
    link = job.path / "snapshots/reference"
    link.symlink_to(other.path / "snapshots")
    movie = other.path / "snapshots/movie.xdmf"
    place = movie.rename(movie if has_movie else other.folder / "away")
    assert "a name with a dot" in job.refused("amend", "--", *HEAT.command(6))
    place.rename(movie)
    link.rename(link.with_suffix(".old"))
    job.command("amend", "--", *HEAT.command(6))
    other.command("verify")


def test_a_ledger_returns_though_its_scratch_folder_was_cleared(small_disk, tmp_path):
    folder, resize = small_disk
    resize("300m")
    scratch = tmp_path / "scratch"
    scratch.mkdir()
    with Job(tmp_path / "processes", folder / "job") as job:
        runner = job.run(1, program("marcher", "one-iteration", 1e12), scratch=scratch)
        job.events.wait("step")
        names = {Path(f"/proc/{pid}/comm").read_text(): pid for pid in children_of(runner.pid)}
        os.kill(names["etcd\n"], signal.SIGSTOP)
        for data in list(scratch.glob("*/spilled-ledger")):
            shutil.rmtree(data.parent, ignore_errors=True)
        os.kill(names["etcd\n"], signal.SIGKILL)
        wait_until(lambda: "was started again" in runner.stdout + runner.stderr, "a new etcd")
        job.wait_status(lambda status: not status["ledger_away"], "the ledger")


def test_verify_names_a_movie_that_is_no_xml(job):
    assert job.run(1, (*KESTREL.command(4), "--snapshot-every", "2")).wait() == 0
    movie = job.path / "snapshots/movie.xdmf"
    assert job.attempt("verify").returncode == 0
    movie.write_text(movie.read_text().replace("</Geometry", "|/Geometry", 1))
    verdict = job.attempt("verify")
    assert verdict.returncode == 1 and "movie.xdmf has changed" in verdict.stdout


def test_a_restored_job_drops_a_later_programs_snapshots_behind_a_link(job):
    job.create(1, (*KESTREL.command(4), "--snapshot-every", "2"))
    (job.folder / "disk").mkdir()
    (job.path / "snapshots").symlink_to(job.folder / "disk")
    backup = shutil.copytree(job.path, job.folder / "backup", symlinks=True)
    job.command("amend", "--", *KESTREL.command(4), "--snapshot-every", "3")
    assert job.run(1).wait() == 0
    shutil.rmtree(job.path)
    backup.rename(job.path)
    (job.path / "links-are-its-own").touch()
    if job.run(1).wait() == 0 and "3.h5" in (job.path / "snapshots/movie.xdmf").read_text():
        pytest.fail("the movie has frames of both programs")

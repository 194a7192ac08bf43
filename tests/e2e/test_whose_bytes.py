"""Bellows writes over no byte that is not its own, and no job ends with files that differ."""

import os
import shutil
import subprocess

import h5py
import pytest
from harness import program, wait_until
from harness.workloads import ENDLESS
from test_door import TILE, alone, annalist, annals, assert_has, end_soon, suspend, wait_for_more

DUMP = "files/dump/40-0-0.bin"


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    (tmp_path / "home").mkdir()
    monkeypatch.chdir(tmp_path / "home")
    return tmp_path / "home"


@pytest.fixture
def finished(job):
    assert job.run(1, annalist("c++", 14), tile=TILE).wait() == 0
    return job


def foreign(job):
    return [path.read_bytes() for path in sorted(job.path.glob("superseded-files/foreign/*"))]


def test_files_that_were_there_first_are_set_aside(job, home):
    job.create(1, annalist("c++", 14), tile=TILE)
    for name in "latest.txt", "log.csv", "restart.bin":
        (home / name).write_text(f"an earlier {name}")
    (job.path / "files").symlink_to(home)
    assert job.run(1).wait() == 0
    assert_has(home, annals(14))
    assert foreign(job) == [
        b"an earlier latest.txt",
        b"an earlier log.csv",
        b"an earlier restart.bin",
    ]


def test_an_edited_log_is_set_aside_whole(finished):
    log = finished.path / "files/log.csv"
    edited = b"".join(sorted(log.read_bytes().splitlines(keepends=True)))
    log.write_bytes(edited)
    assert "files/log.csv has been damaged" in finished.attempt("verify").stdout
    assert_has(finished.path / "files", annals(end_soon(finished, "c++")))
    assert foreign(finished) == [edited]


def test_a_log_that_is_cut_after_the_end_is_made_again_as_verify_advises(finished):
    (finished.path / "files/log.csv").write_text("")
    assert "`bellows accept-losses " in finished.attempt("verify").stderr
    finished.command("accept-losses")
    assert_has(finished.path / "files", annals(14))


def test_remarks_on_another_disk_outlast_an_amendment(job, small_disk):
    folder, _ = small_disk
    job.create(1, annalist("c++", ENDLESS), tile=TILE)
    (job.path / "files").symlink_to(folder)
    job.run(1)
    wait_for_more(job)
    suspend(job)
    job.run(1)
    wait_for_more(job, 90)
    job.runner.kill()
    with open(folder / "log.csv", "a") as log:
        job.command("amend", "--", *annalist("c++", ENDLESS))
        log.write("remark\n")
    assert (folder / ".bellows-uncut/log.csv").read_text().endswith("\nremark\n")
    assert os.listdir(folder / ".bellows-uncut") == ["log.csv"]


def test_a_damaged_note_is_named_and_made_again(finished):
    (finished.path / "staged/progress").write_text("rotten")
    assert "staged/progress is damaged" in finished.attempt("verify").stdout
    finished.command("accept-losses")
    finished.command("verify")
    assert_has(finished.path / "files", annals(14))


def test_a_new_mode_does_not_make_a_job_a_backup(finished):
    key = finished.path / "credentials/key.pem"
    if subprocess.check_output(["stat", "-c", "%W", key]).strip() == b"0":
        pytest.skip("this disk keeps no time of birth")
    (finished.path / DUMP).unlink()
    subprocess.check_call(["chmod", "-R", "go-w", finished.path])
    finished.command("verify")
    end_soon(finished, "c++", 1)
    assert not (finished.path / DUMP).exists()


def test_what_is_added_through_an_open_log_is_kept(finished):
    remarks = [b"# first\n", b"# second\n"]
    with open(finished.path / "files/log.csv", "ab", buffering=0) as log:
        for remark in remarks:
            log.write(remark)
            end_soon(finished, "c++", 1)
    assert sorted(foreign(finished)) == remarks


def test_a_copy_of_hard_links_leaves_the_original_alone(finished, new_job):
    copy = new_job()
    subprocess.check_call(["cp", "-al", finished.path, copy.path])
    assert_has(copy.path / "files", annals(end_soon(copy, "c++")))
    assert_has(finished.path / "files", annals(14))
    finished.command("verify")


def test_a_backup_that_missed_files_is_mended_or_refused(job, new_job):
    job.run(1, annalist("c++", ENDLESS), tile=TILE)
    wait_for_more(job)
    suspend(job)
    copy = new_job()
    shutil.copytree(job.path, copy.path)
    for name in DUMP, "files/latest.txt":
        (copy.path / name).unlink()
    found = copy.attempt("verify")
    assert found.returncode == 1 and f"{DUMP} is missing" in found.stdout
    assert DUMP in copy.refused("run", nodes=1)
    assert DUMP in copy.command("accept-losses")
    copy.command("verify")
    wanted = annals(job.status()["checkpoint_step"] // 3)
    del wanted[DUMP.removeprefix("files/")]
    assert_has(copy.path / "files", wanted)


def test_a_job_does_not_finish_with_a_file_that_it_cannot_mend(finished):
    dump = finished.path / DUMP
    sound = dump.read_bytes()
    dump.write_bytes(b"x" + sound[1:])
    assert f"{DUMP} lacks its version" in finished.command("amend", "--", *annalist("c++", 15))
    assert DUMP in finished.refused("run", nodes=1)
    dump.write_bytes(sound)
    assert finished.run(1).wait() == 0
    assert_has(finished.path / "files", annals(15))


def test_a_suspension_that_leaves_files_behind_fails(job, home):
    job.create(1, annalist("c++", ENDLESS), tile=TILE)
    (job.path / "files").mkdir()
    (job.path / "files/log.csv").symlink_to(home / "elsewhere")
    job.run(1)
    job.events.wait("warning", why=lambda why: "cannot publish" in why)
    assert "files is not whole" in job.refused("suspend")
    job.runner.wait()
    (job.path / "files/log.csv").unlink()
    assert "files/log.csv has not been brought up to date" in job.attempt("verify").stdout


def test_a_program_alone_spares_a_jobs_files(finished):
    run = alone(annalist("c++", 1), BELLOWS_FILES=str(finished.path / "files"))
    assert run.returncode == 1 and "is a file of a job" in run.stderr
    assert_has(finished.path / "files", annals(14))


def test_a_backup_runs_the_code_after_run_though_it_has_the_originals_marks(job, new_job, home):
    job.create(1, program("closer", 10, "echo once >>done"))
    backup = new_job()
    shutil.copytree(job.path, backup.path)
    job.command("run", nodes=1, threads=1)
    shutil.copytree(job.path / "program", backup.path / "program", dirs_exist_ok=True)
    shutil.rmtree(job.path)
    (home / "done").unlink()
    backup.command("run", nodes=1, threads=1)
    assert (home / "done").read_text() == "once\n"


def test_a_copy_spares_the_results_of_an_original_that_was_renamed(job, new_job, home):
    job.create(1, program("closer", 10, "echo once >>done"))
    copy = new_job()
    shutil.copytree(job.path, copy.path)
    (home / "totals").write_text("the original's")
    job.path.rename(job.folder / "renamed")
    for _ in range(2):
        assert f"a copy of {job.folder / 'renamed'}" in copy.refused("run", nodes=1, threads=1)
        copy.command("amend", "--", *program("closer", 10, "echo once >>done"))
    assert (home / "totals").read_text() == "the original's"


def copy_and_move_far(job, new_job, command):
    job.create(1, program("closer", 10, command))
    copy = new_job()
    shutil.copytree(job.path, copy.path)
    (job.folder / "a/b/c/d").mkdir(parents=True)
    job.path.rename(job.folder / "a/b/c/d/job")
    return copy


@pytest.mark.parametrize("amended_to", [None, 10, 20])
def test_those_of_one_that_was_moved_far_are_set_aside_first(job, new_job, home, amended_to):
    command = "cd out && echo new >cut && rm gone && echo new >own && mv own covered"
    command += " && mv moved elsewhere && echo new >elsewhere && echo new >linked"
    copy = copy_and_move_far(job, new_job, command)
    (home / "out").mkdir()
    names = ["totals", "out/cut", "out/gone", "out/covered", "out/moved", "target"]
    for name in names:
        (home / name).write_text(f"the original's {name}")
    (home / "out/linked").symlink_to("../target")
    if amended_to:
        copy.command("amend", "--", *program("closer", amended_to, command))
    run = copy.attempt("run", nodes=1, threads=1)
    assert run.returncode == 0, run.stderr
    aside = copy.path / "superseded-files/after-run"
    kept = [path.read_text() for path in aside.rglob("*") if path.is_file()]
    assert sorted(kept) == sorted(f"the original's {name}" for name in names)
    assert f"what they had is in {aside}" in run.stderr
    assert (home / "out/covered").read_text() == "new\n"


def test_what_such_a_copy_leaves_in_the_background_can_still_write(job, new_job, home):
    wait = "for _ in $(seq 3000); do test -e go && break; sleep 0.1; done"
    copy = copy_and_move_far(job, new_job, f"({wait}; echo late >done) >/dev/null 2>&1 &")
    copy.command("run", nodes=1, threads=1)
    (home / "go").touch()
    wait_until((home / "done").exists, "the command in the background")


def test_an_export_replaces_only_an_unedited_export_of_the_same_job(finished, new_job, home):
    out, other = home / "out.h5", new_job()
    finished.command("export", out)
    end_soon(finished, "c++", 1)
    finished.command("export", out)
    assert other.run(1, annalist("c++", 1), tile=TILE).wait() == 0
    assert "--replace" in other.refused("export", out)
    copy = new_job()
    shutil.copytree(finished.path, copy.path)
    assert "--replace" in copy.refused("export", out)
    with h5py.File(out, "r+") as file:
        file["notes"] = [1]
    edited = out.read_bytes()
    assert "--replace" in finished.refused("export", out)
    assert out.read_bytes() == edited
    (home / "mesh.xdmf").write_text((home / "out.xdmf").read_text().replace("Scalar", "Vector"))
    assert "mesh.xdmf" in finished.refused("export", home / "mesh.h5")
    other.command("export", out, replace=True)
    assert out.read_bytes() != edited


def test_the_export_of_an_earlier_job_in_the_same_folder_is_kept(finished, home):
    finished.command("export", home / "out.h5")
    earlier = (home / "out.h5").read_bytes()
    shutil.rmtree(finished.path)
    finished.command("run", "--", *annalist("c++", 1), nodes=1, threads=1)
    assert "out.h5.earlier" in finished.attempt("export", home / "out.h5").stderr
    assert (home / "out.h5.earlier").read_bytes() == earlier != (home / "out.h5").read_bytes()

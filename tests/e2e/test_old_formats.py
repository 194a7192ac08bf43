"""Jobs that earlier releases made are exported as before, and go on once they are amended.

tools/store_jobs.py made those in stored_jobs. Their `reef` was written with between().
"""

import json
import shutil
import subprocess
import tarfile
from pathlib import Path

import h5py
import pytest
from harness import BIN, program

ROOT = Path(__file__).parents[2]
ARCHIVES = sorted((Path(__file__).parent / "stored_jobs").glob("format-*.tar.xz"))
KESTREL = ("kestrel", "--grid", "12,12,12", "--shots", 1, "--duration", 0.3, "--iterations", 2)
SEQUELS = {
    "flow": ("flow", 16, 120, 1000),
    "kestrel": KESTREL,
    "reef": ("reef", "--edge", 7, "--steps", 40),
}
# Stored since format 3. From the step at which it was suspended, each gives a command that ends.
LATER_SEQUELS = {
    "rtm": lambda step: program("rtm", 24, 4000, 2, 1000),
    "pic": lambda step: program("pic", 16, 200, step + 20),
    "elastic": lambda step: program("elastic", 12, 12, 12, step + 20, 1000),
    "heat-c": lambda step: program("heat-c", 16, step + 20),
    "heat.py": lambda step: ("/usr/bin/python3", ROOT / "examples/heat.py", "16", str(step + 20)),
}


def unpack(archive, name, job, donor):
    """Makes it seem to have been at `job.path` all along. Gives the export that was made of it."""
    with tarfile.open(archive) as packed:
        packed.extractall(job.folder / "stored")
    shutil.copytree(job.folder / "stored" / name, job.path)
    donor.create(1, program("heat"))
    shutil.copytree(donor.path / "credentials", job.path / "credentials")
    path = job.path / "settings.json"
    settings = json.loads(path.read_text())
    if "home" in settings:
        settings["home"] = {"path": str(job.path), "inode": job.path.stat().st_ino}
        settings.pop("checksum", None)
        path.write_text(json.dumps(settings))
    for part in job.path.rglob("*"):
        part.touch()
    return job.folder / "stored" / f"{name}.h5"


def datasets(path):
    found = {}

    def note(name, item):
        if isinstance(item, h5py.Dataset):
            found[name] = (item.shape, item[()].tobytes())

    with h5py.File(path) as file:
        file.visititems(note)
    assert found
    return found


def history(job):
    return [json.loads(line) for line in job.command("events").splitlines()]


def test_every_earlier_format_is_stored(job):
    job.create(1, program("heat"))
    formats = range(json.loads((job.path / "settings.json").read_text())["format"])
    assert {path.name for path in ARCHIVES} >= {f"format-{number}.tar.xz" for number in formats}


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name.split(".")[0])
@pytest.mark.parametrize(
    "name",
    ["kestrel-stopped", *(f"{one}-{end}" for one in SEQUELS for end in ("suspended", "finished"))],
)
def test_a_stored_job_is_exported_amended_and_finished(job, new_job, archive, name):
    earlier_export = unpack(archive, name, job, new_job())
    status = job.status()
    assert status["state"] == ("suspended" if name.endswith("suspended") else "finished")
    job.command("export", job.folder / "out.h5")
    assert datasets(job.folder / "out.h5") == datasets(earlier_export)
    job.command("report", job.folder / "report.html")
    before = history(job)

    command = program(*SEQUELS[name.split("-")[0]])
    if name == "reef-finished":  # It cannot be extended, since its last superstep is a checksum.
        command = (*command[:-1], str(status["step"]))
    if name == "flow-suspended":  # It must end beyond the step at which it was stored.
        command = program("flow", 16, max(120, status["step"] + 20), 1000)
    # This format did not record which of two results is the sum, and which the maximum.
    is_ambiguous = (name, archive.name) == ("kestrel-finished", "format-0.tar.xz")
    job.command("amend", "--", *command, unchecked="reductions" if is_ambiguous else None)
    assert job.run(2).wait() == 0, job.runner.stderr

    tile = "8,8" if name.startswith("flow") else "12,12,6"
    alone = ("env", f"BELLOWS_TILE={tile}", *command)
    *lines, digest = subprocess.check_output(alone, text=True, cwd=job.folder).splitlines()
    assert job.status()["outcome"] == digest.split()[-1]
    after = history(job)
    assert after[: len(before)] == before
    (amended,) = [event for event in after if event["event"] == "amended"]
    assert amended["step"] == status["step"] > 0
    output = [event["text"] for event in after if event["event"] == "output"]
    if name == "kestrel-finished" and archive in ARCHIVES[:2]:
        lines.insert(3, lines[3])  # These formats did not note that their last line was emitted.
    if name == "flow-finished":
        del output[:2]  # It was made to emit more often.
    assert output == lines


@pytest.mark.parametrize("archive", ARCHIVES[3:], ids=lambda path: path.name.split(".")[0])
@pytest.mark.parametrize("name", LATER_SEQUELS)
def test_frames_particles_and_every_language_are_carried_over(
    job, new_job, monkeypatch, archive, name
):
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    earlier_export = unpack(archive, f"{name}-suspended", job, new_job())
    job.command("export", job.folder / "out.h5")
    assert datasets(job.folder / "out.h5") == datasets(earlier_export)

    step = job.status()["step"]
    command = LATER_SEQUELS[name](step)
    job.command("amend", "--", *command)
    assert job.run(2).wait() == 0, job.runner.stderr

    tile = "12,12,6" if name in ("rtm", "elastic") else "8,8"
    alone = ("env", f"BELLOWS_TILE={tile}", *command)
    *lines, digest = subprocess.check_output(alone, text=True, cwd=job.folder).splitlines()
    assert job.status()["outcome"] == digest.split()[-1]
    events = history(job)
    assert [event["step"] for event in events if event["event"] == "amended"] == [step]
    assert [event["text"] for event in events if event["event"] == "output"] == lines


def test_a_program_with_a_log_of_its_own_goes_on_through_the_door(job, new_job, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    earlier_export = unpack(ARCHIVES[4], "diary.py-suspended", job, new_job())
    job.command("export", job.folder / "out.h5")
    assert datasets(job.folder / "out.h5") == datasets(earlier_export)
    step = job.status()["step"]
    old_log = job.folder / "stored" / "diary.log"
    written = old_log.read_text()
    assert written.split()[: step + 1] == ["step", *map(str, range(1, step + 1))]

    before = contents(job)
    old = ("/usr/bin/python3", job.folder / "stored" / "diary.py", str(step + 20))
    assert "append" in job.refused("amend", "--", *old)
    assert contents(job) == before

    ported = ("/usr/bin/python3", ROOT / "tests/programs/counter_log.py", str(step + 20))
    job.command("amend", "--", *ported)
    assert job.run(2).wait() == 0, job.runner.stderr
    alone = subprocess.check_output(("env", "BELLOWS_TILE=8,8", *ported), text=True, cwd=job.folder)
    assert job.status()["outcome"] == alone.split()[-1]
    logged = (job.path / "files" / "diary.log").read_text().split()
    assert logged == [str(one) for one in range(step + 1, step + 21)]
    assert old_log.read_text() == written


def test_an_unchecked_output_of_an_older_job_is_not_emptied(job, new_job, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    monkeypatch.chdir(job.folder)
    unpack(ARCHIVES[4], "diary.py-suspended", job, new_job())
    Path("jobs").mkdir()
    written = Path("stored/diary.log").read_text()
    Path("jobs/diary.log").write_text(written)
    old = ("/usr/bin/python3", job.folder / "stored" / "diary.py", "1000")
    assert "move that file to safety" in job.refused("amend", "--", *old, unchecked="diary.log")
    assert Path("jobs/diary.log").read_text() == written
    Path("jobs/diary.log").rename("safe.log")
    job.command("amend", "--", *old, unchecked="diary.log")


@pytest.mark.parametrize("archive", ARCHIVES[5:], ids=lambda path: path.name.split(".")[0])
@pytest.mark.parametrize("name", ["counter_log.py", "chronicle.py"])
def test_logs_and_staged_files_are_carried_over(job, new_job, monkeypatch, archive, name):
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    unpack(archive, f"{name}-suspended", job, new_job())
    before = files_in(job.path / "files")
    job.path.chmod(0o700)
    (job.path / "events").chmod(0o755)
    command = ("/usr/bin/python3", ROOT / "tests/programs" / name, str(job.status()["step"] + 20))
    job.command("amend", "--", *command)
    assert not any((job.path / part).stat().st_mode & 0o007 for part in ("events", "checkpoints"))
    assert before and files_in(job.path / "files") == before

    assert job.run(2).wait() == 0, job.runner.stderr
    alone = job.folder / "alone"
    settings = ("env", "BELLOWS_TILE=8,8", f"BELLOWS_FILES={alone}")
    said = subprocess.check_output((*settings, *command), text=True, cwd=job.folder)
    assert job.status()["outcome"] == said.split()[-1]
    assert files_in(job.path / "files") == files_in(alone)
    job.command("verify")


def files_in(folder):
    files = (path for path in folder.rglob("*") if path.is_file())
    return {path.relative_to(folder): path.read_bytes() for path in files}


def contents(job):
    return {path: path.read_bytes() for path in job.path.rglob("*") if path.is_file()}


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name.split(".")[0])
@pytest.mark.parametrize("is_copy", [False, True])
def test_only_an_amendment_changes_a_stored_job(job, new_job, archive, is_copy):
    original = new_job() if is_copy else job
    unpack(archive, "flow-suspended", original, new_job())
    if is_copy:
        shutil.copytree(original.path, job.path)
    before = contents(job)
    job.refused("amend", "--", *program("heat"))
    for verb in "suspend", "ledger", "node", "accept-losses":
        assert "older Bellows" in job.refused(verb)
    assert "older Bellows" in job.refused("run", nodes=1)
    assert contents(job) == before


def test_a_port_from_between_must_run_the_phase_that_was_chosen(job, new_job):
    unpack(ARCHIVES[2], "reef-suspended", job, new_job())
    command = program("reef", "--edge", 7, "--steps", job.status()["step"] + 1)
    assert "was to run phase 'grow' next" in job.refused("amend", "--", *command)


@pytest.mark.parametrize("archive", ARCHIVES[2:], ids=lambda path: path.name.split(".")[0])
def test_a_stored_kestrel_keeps_its_survey(job, new_job, archive):
    unpack(archive, "kestrel-stopped", job, new_job())
    line = job.refused("amend", "--", *program(*KESTREL, "--frequency", 17))
    assert "hz=17 " in line and "where the job has a synthetic survey" in line


def test_a_premise_that_cannot_be_told_takes_the_users_word(job, new_job):
    unpack(ARCHIVES[3], "kestrel-stopped", job, new_job())
    path = job.path / "settings.json"
    path.write_text(path.read_text().replace("--duration", "--renamed-since"))
    assert "--unchecked premise" in job.refused("amend", "--", *program(*KESTREL))
    job.command("amend", "--", *program(*KESTREL), unchecked="premise")
    assert job.run(1).wait() == 0

"""Who can use a job's folder, and what a copy of it is."""

import fcntl
import json
import os
import shutil
import signal
import stat
import struct
import subprocess
import sys

import pytest
from harness import GAUNTLET, HEAT, KESTREL, Job, program, wait_until
from harness.known import still_open

NOBODY = 65534
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to act as another user")


def test_an_existing_folder_is_made_private(job):
    job.path.mkdir()
    job.path.chmod(0o2775)
    umask = os.umask(0o002)
    try:
        job.run(1, HEAT.command(5))
    finally:
        os.umask(umask)
    job.digest()
    assert stat.S_IMODE(job.path.stat().st_mode) == 0o2700
    # Or letting a colleague read it would let them choose what its owner runs.
    assert not [path for path in job.path.rglob("*") if path.stat().st_mode & 0o022]


def test_permissions_are_not_handed_down_from_above(job):
    """As after `setfacl -d -m g::rwx`, which project folders often have."""
    entries = [(0x01, 7), (0x04, 7), (0x10, 7), (0x20, 0)]  # Owner, group, mask and others.
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry, -1) for entry in entries)
    try:
        os.setxattr(job.folder, "system.posix_acl_default", acl)
    except OSError:
        pytest.skip("needs a file system with access control lists")
    job.run(1, HEAT.command(5))
    job.digest()
    assert not [path for path in job.path.rglob("*") if path.stat().st_mode & 0o022]


@needs_root
def test_another_users_folder_is_refused(job):
    job.path.mkdir()
    os.chown(job.path, NOBODY, NOBODY)
    assert "another user" in job.refused("create", "--", *HEAT.command(), nodes=1)
    assert not list(job.path.iterdir())


@needs_root
@pytest.mark.parametrize("part", ["", "settings.json", "program", "program/*/bin/heat"])
def test_nothing_is_run_that_another_user_could_have_chosen(job, part):
    """One who can write in the folder above can put a folder of their own in the job's place."""
    job.create(1, HEAT.command())
    (path,) = job.path.glob(part) if part else [job.path]
    path.chmod(0o770)
    assert "others can write" in job.refused("node")
    path.chmod(0o700)
    os.chown(path, NOBODY, NOBODY)
    assert "another user" in job.refused("node")
    assert "another user" in job.refused("run", nodes=1)


@needs_root
@pytest.mark.parametrize("words", [("ledger",), ("slurm", "core")], ids=["ledger", "slurm"])
def test_nor_is_anything_else_started_from_another_users_folder(job, words):
    job.create(1, HEAT.command())
    os.chown(job.path, NOBODY, NOBODY)
    assert "another user" in job.refused(*words)


@needs_root
def test_a_folder_that_keeps_taking_the_jobs_place_gets_nothing_run(job, new_job):
    job.create(1, HEAT.command())
    fake, proof = copy_of(job, new_job), job.folder / "proof"
    settings = json.loads(fake.editable_settings().read_text())
    settings["command"] = ["/usr/bin/touch", str(proof)]
    settings["computation"]["runs_in_place"] = True
    (fake.path / "settings.json").write_text(json.dumps(settings))
    subprocess.run(["chown", "-R", str(NOBODY), fake.path], check=True)
    exchange = f"renameat2(-100, {bytes(job.path)}, -100, {bytes(fake.path)}, 2)"
    script = f"import ctypes; c = ctypes.CDLL(None)\nwhile True: c.{exchange}"
    complaints = set()
    with subprocess.Popen([sys.executable, "-c", script]) as thief:
        try:
            for _ in range(150):
                node = ["timeout", "--signal=KILL", "0.2", *program("bellows", "node", job.path)]
                complaints.add(subprocess.run(node, capture_output=True, text=True).stderr)
        finally:
            thief.kill()
    assert any("another user" in line for line in complaints)
    assert not proof.exists()


def test_the_nodes_of_a_deleted_job_leave_its_namesake_alone(job):
    job.start(["a", "b"], GAUNTLET.command(pace=0.05), checkpoint_every=0.5)
    job.events.wait("checkpoint")
    for node in job.nodes.values():
        node.signal(signal.SIGSTOP)
    job.path.rename(job.folder / "deleted")
    job.create(1, GAUNTLET.command(7))
    before = set(job.path.rglob("*"))
    for node in job.nodes.values():
        node.signal(signal.SIGCONT)
    for node in job.nodes.values():
        assert node.wait() == 1 and "made again" in node.stderr
    assert set(job.path.rglob("*")) == before


def test_a_job_that_is_moved_as_it_runs_waits_for_its_folder(job, assert_exact):
    job.start(["a", "b"], GAUNTLET.command(pace=0.05), checkpoint_every=0.5)
    job.events.wait("checkpoint")
    elsewhere = job.path.rename(job.folder / "elsewhere")
    wait_until(
        lambda: job.path.exists() or any("no longer at" in n.stderr for n in job.nodes.values()),
        "the nodes to miss it",
    )
    assert not job.path.exists()
    elsewhere.rename(job.path)
    job.command("checkpoint")
    assert_exact(job)


def copy_of(job, new_job):
    copy = new_job()
    subprocess.run(["cp", "-a", job.path, copy.path])  # Files come and go while the job runs.
    return copy


def test_a_copy_cannot_steer_the_original(running, new_job, assert_exact):
    job = running(2, no_balancing=True, failure_timeout=2)
    step = int(job.command("checkpoint").split()[-1])
    copy, backup = copy_of(job, new_job), copy_of(job, new_job)

    assert "copy" in copy.status()["note"] and not copy.status()["nodes"]
    for verb, options in (("suspend", {}), ("checkpoint", {}), ("release", {"any": 1})):
        assert "is a copy" in copy.refused(verb, **options)
    copy.refused("add", nodes=1)
    assert f"step {step} " in copy.command("export", copy.folder / "out.h5")
    copy.command("cancel")
    assert copy.status()["state"] == "failed"

    backup.run(1)
    assert backup.events.wait("rollback")["step"] == step
    assert_exact(backup)

    job.events.wait("step", after=job.events.mark())
    assert len(job.events.all("joined")) == 2 and len(job.events.all("checkpoint")) == 1
    assert not job.events.all("release_requested") and not job.events.all("rollback")
    assert_exact(job)


def test_a_copy_must_not_share_its_checkpoints(job, new_job):
    job.create(1, HEAT.command())
    (job.folder / "elsewhere").mkdir()
    (job.path / "checkpoints").symlink_to(job.folder / "elsewhere")
    assert "cp -aL" in copy_of(job, new_job).refused("run", nodes=1)


@pytest.mark.parametrize("part", ["snapshots/surface", "checkpoints/000000000005-000001-000001"])
def test_nor_a_series_of_snapshots_or_a_single_checkpoint(job, new_job, part):
    job.create(1, HEAT.command(5))
    (job.folder / "elsewhere").mkdir()
    (job.path / part).parent.mkdir(exist_ok=True)
    (job.path / part).symlink_to(job.folder / "elsewhere")
    assert f"shares '{part}'" in copy_of(job, new_job).refused("run", nodes=1)


def test_nor_may_the_copy_of_a_job_that_has_been_renamed(job, new_job):
    job.create(1, HEAT.command(5))
    (job.folder / "elsewhere").mkdir()
    (job.path / "checkpoints").symlink_to(job.folder / "elsewhere")
    moved = new_job()
    job.path.rename(moved.path)
    copy = copy_of(moved, new_job)
    assert "may share 'checkpoints'" in copy.refused("run", nodes=1)
    (copy.path / "links-are-its-own").touch()
    assert copy.run(1).wait() == 0
    assert not (copy.path / "links-are-its-own").exists()


def test_nor_may_the_copy_of_a_copy(job, new_job):
    job.create(1, HEAT.command(5))
    first = copy_of(job, new_job)
    (job.folder / "elsewhere").mkdir()
    (first.path / "checkpoints").symlink_to(job.folder / "elsewhere")
    assert "may share 'checkpoints'" in copy_of(first, new_job).refused("run", nodes=1)
    (first.path / "links-are-its-own").touch()
    assert first.run(1).wait() == 0


# Fresh mounts of tmpfs number their files alike, as a volume and its snapshot do.
VOLUMES = """set -e; cd "$1"; mkdir a b c
for each in a b; do mount -t tmpfs -o mode=700 none $each; cp -a job $each; done
[ "$(stat -c %i a/job)" = "$(stat -c %i b/job)" ] || exit 77
for each in a b; do
  sed -i -E "s|\\"$PWD/job\\"|\\"$PWD/a/job\\"|
    s|(\\"inode\\": *\\")[0-9]+|\\1$(stat -c %i a/job)|" $each/job/settings.json
done
mount --bind a c; eval "$3"; "$2" status c/job --json; "$2" status b/job --json"""


# With the original out of sight, the user has to copy the job out of the snapshot.
COPY_OUT = "umount a; mv b/job b/frozen; cp -a b/frozen b/job"


@pytest.mark.parametrize("then", ["true", pytest.param(COPY_OUT, id="copied out")])
def test_a_snapshot_of_the_volume_is_a_copy_and_a_second_mount_is_not(job, then):
    if subprocess.run(["unshare", "-rm", "true"]).returncode != 0:
        pytest.skip("needs a mount namespace")
    job.create(1, HEAT.command(5))
    job.editable_settings()
    command = "unshare", "-rm", "sh", "-c", VOLUMES, "sh", job.folder, *program("bellows"), then
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode == 77:
        pytest.skip("this kernel numbers the files of all mounts together")
    assert result.returncode == 0, result.stderr
    mount, snapshot = (json.loads(line)["note"] for line in result.stdout.splitlines())
    assert "a copy" not in mount
    assert "a copy" in snapshot


def test_nor_is_a_mount_that_can_only_be_read(running):
    """It has a device of its own, as a second mount of a file server has."""
    job = running(1)
    script = """cd "$1"; mkdir empty seen
    mount -t overlay -o lowerdir=job:empty none seen || exit 77
    key=credentials/key.pem; [ "$(stat -c %i job/$key)" = "$(stat -c %i seen/$key)" ] || exit 77
    exec "$2" status seen --json"""
    command = "unshare", "-m", "sh", "-c", script, "sh", job.folder, *program("bellows")
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode == 77 or result.stderr.startswith("unshare"):
        pytest.skip("needs root, and an overlay that keeps the numbers of files")
    assert json.loads(result.stdout)["state"] == "running", result.stdout


TAKE_SNAPSHOT = "fsfreeze -f a; cp a.img b.img; fsfreeze -u a; mount -o loop b.img b"


@pytest.fixture
def snapshot(tmp_path):
    """A running job, and the same in a snapshot of its volume, which keeps every inode's number."""
    script = "truncate -s 200M a.img && mkfs.ext4 -q a.img && mkdir a b && mount -o loop a.img a"
    if subprocess.run(script, shell=True, cwd=tmp_path, capture_output=True).returncode:
        pytest.skip("needs root, to mount a volume")
    try:
        with Job(tmp_path / "1", tmp_path / "a/job") as job:
            job.run(1, GAUNTLET.command(pace=0.1), failure_timeout=2)
            job.events.wait("step")
            subprocess.run(TAKE_SNAPSHOT, shell=True, cwd=tmp_path, check=True)
            yield job, tmp_path / "b/job"
    finally:
        subprocess.run(["umount", "--lazy", "a", "b"], cwd=tmp_path)


def command_on_snapshot(verb, job, copy, where):
    """As on a machine that has mounted it beside the original, alone, or in its place."""
    mount, path = {
        "beside": ("true", copy),
        "alone": (f"mount -t tmpfs none {job.path.parent}", copy),
        "in its place": (f"mount --bind {copy.parent} {job.path.parent}", job.path),
    }[where]
    command = ["unshare", "--mount", "sh", "-c", f'{mount} && exec "$@"', "-"]
    return subprocess.run([*command, *program("bellows", verb, path)], capture_output=True)


@pytest.mark.parametrize("where", ["beside", "alone", "in its place"])
def test_cancelling_a_snapshot_of_the_volume_spares_the_original(snapshot, where):
    job, copy = snapshot
    assert command_on_snapshot("cancel", job, copy, where).returncode == 0
    assert b"cancelled" in command_on_snapshot("status", job, copy, where).stdout
    job.command("checkpoint")
    assert job.status()["state"] == "running"


@pytest.mark.parametrize("where", ["beside", "alone", "in its place"])
def test_a_snapshot_of_the_volume_cannot_suspend_the_original(snapshot, where):
    job, copy = snapshot
    complaint = command_on_snapshot("suspend", job, copy, where).stderr
    assert job.status()["state"] == "running"
    assert b"is a copy" in complaint


@pytest.mark.parametrize("where", ["alone", "in its place"])
@pytest.mark.parametrize("taken", ["running", "suspended"])
def test_nor_can_a_node_that_is_started_on_it_join_the_original(snapshot, where, taken):
    job, copy = snapshot
    if taken == "suspended":
        job.command("suspend")
        job.runner.wait()
        # The mount lives on in any namespace that was made meanwhile, and must not see new bytes.
        script = f"umount b; rm b.img; {TAKE_SNAPSHOT}"
        subprocess.run(script, shell=True, cwd=copy.parent.parent, check=True)
        job.ledger()
        job.run(1)
        job.wait_steady(1)
    assert b"is a copy" in command_on_snapshot("node", job, copy, where).stderr
    assert len(job.status()["nodes"]) == 1


@pytest.mark.parametrize("verb, code", [("cancel", 0), ("suspend", 1), ("node", 1)])
def test_all_that_holds_where_there_are_no_locks(snapshot, verb, code):
    job, copy = snapshot
    for file in list((copy / "runners").iterdir()):
        file.rename(file.with_name("nowhere-" + file.name.partition("-")[2]))
    result = command_on_snapshot(verb, job, copy, "in its place")
    assert result.returncode == code and (code == 0 or b"is a copy" in result.stderr)
    job.command("checkpoint")
    assert job.status()["state"] == "running" and len(job.status()["nodes"]) == 1


@still_open("a-volumes-snapshot-was-the-original.md")
def test_status_in_a_snapshot_does_not_show_an_original_that_is_out_of_sight(snapshot):
    job, copy = snapshot
    assert b"a copy" in command_on_snapshot("status", job, copy, "beside").stdout
    shown = command_on_snapshot("status", job, copy, "in its place").stdout
    if b"running" in shown and b"a copy" not in shown:
        pytest.fail("the snapshot is said to be running")


def test_a_job_whose_nodes_have_no_room_for_their_files_is_no_snapshot(running):
    job = running(1, failure_timeout=2)
    script = """mount -t tmpfs -o nr_inodes=2 none "$1/runners" || exit 77
    touch "$1/runners/elsewhere-0-1-dark"; exec "$2" checkpoint "$1" """
    command = "unshare", "-m", "sh", "-c", script, "sh", job.path, *program("bellows")
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode == 77 or result.stderr.startswith("unshare"):
        pytest.skip("needs root")
    assert result.returncode == 0, result.stderr


def test_a_job_whose_working_folder_is_gone_says_so(job, tmp_path, monkeypatch):
    (tmp_path / "project").mkdir()
    monkeypatch.chdir(tmp_path / "project")
    job.create(1, HEAT.command(5))
    (tmp_path / "project").rename(tmp_path / "renamed")
    assert f"cannot enter {tmp_path}/project" in job.refused("run", nodes=1)
    job.command("amend", "--", *HEAT.command(5))
    assert job.run(1).wait() == 0


def test_a_copy_does_not_miss_the_snapshots_that_an_amendment_set_aside(job, new_job):
    command = (*KESTREL.command(pace=0.1), "--snapshot-every", "2")
    job.run(1, command, failure_timeout=2)
    job.events.wait("step")
    step = int(job.command("checkpoint").split()[-1])
    job.events.wait("snapshot", step=lambda taken: taken > step + 2)
    job.runner.kill()
    assert "moved" in job.command("amend", "--", *command)
    shutil.rmtree(job.path / "snapshots/before-amendment.1")
    copy = copy_of(job, new_job)
    copy.run(1)
    copy.events.wait("rollback", step=step)
    assert not copy.runner.stderr


def test_a_job_can_be_reached_by_a_link_and_moved(running, new_job, assert_exact):
    job = running(2)
    link = new_job()
    link.path.symlink_to(job.path)
    link.command("suspend")
    assert job.runner.wait() == 0
    moved = new_job()
    shutil.move(job.path, moved.path)
    moved.run(2)
    moved.events.wait("rollback", source="checkpoint")
    assert not moved.events.all("copied")
    assert_exact(moved, GAUNTLET)


def test_a_copy_at_the_originals_old_path_is_a_job_of_its_own(job, new_job):
    job.create(1, HEAT.command(5))
    moved = new_job()
    job.path.rename(moved.path)
    subprocess.run(["cp", "-a", moved.path, job.path], check=True)
    for each in (moved, job):
        assert each.run(1).wait() == 0
    for part in ("credentials/key.pem", "settings.json"):
        assert (job.path / part).read_text() != (moved.path / part).read_text()
    assert '"copied"' in job.command("events") and '"copied"' not in moved.command("events")


def test_it_still_becomes_one_if_the_first_try_fails_half_way(job, new_job):
    job.create(1, HEAT.command(5))
    backup = copy_of(job, new_job)
    job.path.rename(job.folder / "broken")
    backup.path.rename(job.path)
    shutil.rmtree(job.path / "credentials")  # The new ones could not be written.
    assert job.run(1).wait() == 0


def test_a_running_job_that_looks_like_a_copy_is_left_alone(running):
    """As through a mount at another path, whose inode numbers are made up."""
    job = running(1, failure_timeout=2)
    path = job.editable_settings()
    settings, key = path.read_text(), (job.path / "credentials/key.pem").read_text()
    path.write_text(json.dumps({**json.loads(settings), "home": {"path": "/there", "inode": 1}}))
    assert "is the running job" in job.refused("node")
    path.write_text(settings)
    assert (job.path / "credentials/key.pem").read_text() == key
    job.command("checkpoint")


def test_a_node_joins_though_the_checkpoints_hang(running):
    job = running(1, checkpoint_every=0)
    job.command("checkpoint")
    (manifest,) = job.path.glob("checkpoints/*/manifest")
    manifest.unlink()
    os.mkfifo(manifest)  # Whoever opens it waits for ever.
    job.node("b")
    job.events.wait("joined", node="b")


def test_and_commands_work_though_a_nodes_file_hangs(running):
    job = running(1)
    os.mkfifo(job.path / "runners/elsewhere-0-1-dark")
    job.command("checkpoint")
    job.node("b")
    job.events.wait("joined", node="b")


def test_a_copy_whose_history_is_behind_its_checkpoint_is_refused(running, new_job):
    job = running(1, failure_timeout=2)
    copy = copy_of(job, new_job)
    job.events.wait("step", step=job.status()["step"] + 2)
    step = int(job.command("checkpoint").split()[-1])
    job.runner.kill()
    shutil.copytree(job.path / "checkpoints", copy.path / "checkpoints", dirs_exist_ok=True)
    assert "output would be missing" in copy.refused("run", nodes=1)
    assert "output would be missing" in copy.refused("ledger")
    shutil.copytree(job.path / "events", copy.path / "events", dirs_exist_ok=True)
    copy.run(1)
    assert copy.events.wait("rollback")["step"] == step


@pytest.mark.parametrize("is_suspended", [False, True])
def test_so_is_a_backup_that_is_restored_in_place(running, tmp_path, is_suspended):
    """The backup met the history first, and the checkpoints later."""
    job = running(1, failure_timeout=2)
    backup = tmp_path / "backup"
    if is_suspended:
        job.command("suspend")
        job.runner.wait()
        shutil.copytree(job.path / "final-status", backup / "final-status")
    shutil.copytree(job.path / "events", backup / "events")
    reached = job.status()["step"]
    if is_suspended:
        job.run(1)
    wait_until(lambda: job.status()["step"] > reached + 2, "further supersteps")
    step = int(job.command("checkpoint").split()[-1])
    job.runner.kill()
    job.runner.wait()
    shutil.rmtree(job.path / "events")
    shutil.copytree(backup, job.path, dirs_exist_ok=True)

    assert "output would be missing" in job.refused("run", nodes=1)
    assert "output would be missing" in job.refused("node")
    same = ("--", *GAUNTLET.command(pace=0.1))
    assert "--unchecked history" in job.refused("amend", *same)
    assert f"from step {step}" in job.command("amend", *same, unchecked="history")
    job.run(1)
    wait_until(lambda: job.status()["step"] > step, "the job to go on")


def film(steps):
    return (*KESTREL.command(steps), "--snapshot-every", "2")


@pytest.fixture
def filmed(job):
    """A stopped job that has written five snapshots, and has more to do."""
    job.run(1, film(10))
    job.digest()
    job.command("amend", "--", *film(12))
    return job


def test_a_resume_is_refused_until_missing_snapshots_are_back_or_given_up(filmed, tmp_path):
    job, (first, second, third, *_) = filmed, sorted(filmed.path.glob("snapshots/*.h5"))
    shutil.move(second, tmp_path)
    third.unlink()
    assert "2 snapshots" in job.refused("run", nodes=1)
    shutil.move(tmp_path / second.name, second)
    assert f"`bellows accept-losses {job.path}`" in job.refused("run", nodes=1)
    job.command("accept-losses")
    assert job.run(1).wait() == 0
    events = map(json.loads, job.command("events").splitlines())
    lost = [event["file"] for event in events if event["event"] == "snapshot_lost"]
    assert lost == [f"snapshots/{third.name}"]

    # The user's word holds for that file, and for no other.
    job.command("amend", "--", *film(14))
    first.unlink()
    assert f"1 snapshot that the job reported, up to snapshots/{first.name}" in job.refused(
        "run", nodes=1
    )


@pytest.mark.parametrize("size", [0, 100])
def test_a_snapshot_that_has_been_cut_short_counts_as_missing(filmed, size):
    os.truncate(min(filmed.path.glob("snapshots/*.h5")), size)
    assert "1 snapshot" in filmed.refused("run", nodes=1)


def test_a_resume_by_a_node_leaves_no_word_over_for_a_later_loss(filmed):
    assert "nothing is missing" in filmed.command("accept-losses")
    ledger = filmed.ledger()
    assert filmed.node("a").wait() == 0 and ledger.wait() == 0
    filmed.command("amend", "--", *film(14))
    min(filmed.path.glob("snapshots/*.h5")).unlink()
    assert "1 snapshot" in filmed.refused("run", nodes=1)


def test_losses_are_not_accepted_while_the_job_runs(running):
    assert "is running" in running(1).refused("accept-losses")


def test_a_copy_that_is_refused_is_left_so_that_it_can_be_copied_again(filmed, new_job):
    copy = copy_of(filmed, new_job)
    shutil.rmtree(copy.path / "snapshots")
    assert "5 snapshots" in copy.refused("run", nodes=1)
    assert '"copied"' not in copy.command("events")
    assert "5 snapshots" in copy.refused("ledger")


def test_so_is_a_backup_that_missed_a_snapshot_in_the_making(job, new_job):
    job.create(1, film(20))
    obstacle = job.path / "snapshots/movie.xdmf"
    (obstacle / "folder").mkdir(parents=True)
    job.run(1)
    job.events.wait("warning", why=lambda why: "snapshot cannot be written" in why)
    job.events.wait("step", step=16)
    job.command("suspend")
    job.runner.wait()
    shutil.rmtree(obstacle)
    backup = copy_of(job, new_job)
    shutil.rmtree(backup.path / "snapshots")
    assert "that the job was making" in backup.refused("run", nodes=1)
    backup.command("accept-losses")
    assert backup.run(1).wait() == 0 and "snapshot_lost" in backup.command("events")
    assert job.run(1).wait() == 0 and len(list(job.path.glob("snapshots/*.h5"))) == 10


def test_so_is_one_whose_history_has_been_cut(filmed):
    segment = min(filmed.path.glob("events/*.jsonl"))
    os.truncate(segment, segment.stat().st_size // 2)
    assert "events and output are missing" in filmed.refused("run", nodes=1)
    filmed.command("accept-losses")
    assert filmed.run(1).wait() == 0
    filmed.command("amend", "--", *film(14))
    assert filmed.run(1).wait() == 0


@pytest.mark.parametrize("where", ["in place", "elsewhere"])
def test_a_node_misses_snapshots_too_after_a_restore(filmed, new_job, where):
    job = copy_of(filmed, new_job)
    for each in (job, filmed):
        shutil.rmtree(each.path / "snapshots")
    if where == "in place":
        subprocess.run(["cp", "-af", "--remove-destination", f"{job.path}/.", filmed.path])
        job = filmed
    job.command("amend", "--", *film(14))  # That gives it a new home.
    assert "5 snapshots" in job.refused("node")
    job.command("accept-losses")
    job.ledger()
    assert job.node("a").wait() == 0


def test_and_those_that_were_only_moved_away(filmed, tmp_path):
    shutil.move(filmed.path / "snapshots", tmp_path)
    assert "5 snapshots" in filmed.refused("node")
    filmed.command("accept-losses")
    filmed.ledger()
    assert filmed.node("a").wait() == 0


def test_a_backup_that_is_unpacked_over_an_amended_job_is_refused(job, tmp_path):
    job.run(1, HEAT.command(5))
    job.digest()
    job.command("amend", "--", *HEAT.command(10))
    backup = tmp_path / "backup"
    shutil.copytree(job.path, backup, symlinks=True)
    job.command("amend", "--", *HEAT.command(20))
    subprocess.run(["cp", "-af", f"{backup}/.", job.path], check=True)
    for command in (["run", "--nodes", 1], ["export", tmp_path / "out.h5"]):
        assert "two programs" in job.refused(*command)
    assert "two programs" in job.refused("amend", "--", *HEAT.command(10))


def test_also_while_a_node_that_was_lost_lingers(job, tmp_path):
    job.run(1, HEAT.command(5))
    job.digest()
    job.command("amend", "--", *HEAT.command(10))
    backup = shutil.copytree(job.path, tmp_path / "backup", symlinks=True)
    job.command("amend", "--", *HEAT.command(20))
    subprocess.run(["cp", "-af", f"{backup}/.", job.path], check=True)
    with (job.path / "runners/elsewhere-0-1-dark").open("w") as held:
        fcntl.lockf(held, fcntl.LOCK_EX)
        assert "two programs" in job.refused("run", nodes=1)


def test_nor_may_the_history_be_from_before_an_amendment(job, tmp_path):
    job.run(1, HEAT.command(5))
    job.digest()
    shutil.copytree(job.path / "events", tmp_path / "events")
    job.command("amend", "--", *HEAT.command(10))
    shutil.rmtree(job.path / "events")
    shutil.move(tmp_path / "events", job.path)
    assert "before it was amended" in job.refused("amend", "--", *HEAT.command(20))
    assert "before it was amended" in job.refused("run", nodes=1)
    job.command("amend", "--", *HEAT.command(20), unchecked="history")
    assert job.run(1).wait() == 0


def test_a_disk_too_small_for_the_program_is_called_full(small_disk, tmp_path):
    folder, resize = small_disk
    resize("512k")
    with Job(tmp_path / "logs", folder / "job") as job:
        assert "No space left" in job.refused("create", "--", *program("heat"), nodes=1)

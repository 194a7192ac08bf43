"""A node keeps to the cores and the memory that it was given, however that was said."""

import contextlib
import os

import pytest
from harness import GAUNTLET, program, wait_until
from harness.machines import after_shell, with_own_mounts
from harness.slurm import CPUS, DEFAULT_MEMORY_MIB, MEMORY_MIB, Slurm

TWO_CORES = sorted(os.sched_getaffinity(0))[:2]
ON_TWO_CORES = ("taskset", "--cpu-list", ",".join(map(str, TWO_CORES)))
ENDLESS = GAUNTLET.command(pace=0.1)

pytestmark = pytest.mark.skipif(len(TWO_CORES) < 2, reason="needs two cores")


def only_node(job):
    job.events.wait("step")
    (node,) = job.status()["nodes"]
    return node


def cores_of(node):
    """Those that every one of its threads may run on."""
    cores = set(range(os.cpu_count()))
    for thread in os.listdir(f"/proc/{node['pid']}/task"):
        with contextlib.suppress(ProcessLookupError):
            cores &= os.sched_getaffinity(int(thread))
    return sorted(cores)


@pytest.mark.sanitize
@pytest.mark.parametrize(
    "setting", ["OMP_PROC_BIND=true", "OMP_PLACES=threads", f"GOMP_CPU_AFFINITY={TWO_CORES[0]}"]
)
def test_openmp_binds_none_of_a_nodes_threads(job, setting):
    job.run(1, program("cores"), threads=2, launcher=(*ON_TWO_CORES, "env", setting))
    assert job.events.wait("output")["text"] == "2"


def test_a_control_groups_limits_hold(job):
    limited = with_own_mounts(
        "mount -t tmpfs none /sys/fs/cgroup; cd /sys/fs/cgroup; ln -s . cpu; ln -s . memory; "
        "echo 50000 100000 > cpu.max; echo $((300 << 20)) > memory.max"
    )
    job.create(1, ENDLESS)
    job.ledger()
    process = job.node("a", threads=None, memory="1G", launcher=limited)
    assert only_node(job)["threads"] == 1
    assert "--memory is taken as 300 MiB" in process.stderr


@pytest.mark.parametrize("limit", ["-v", "-d"])
def test_saves_spill_under_a_limit_on_the_address_space(job, limit):
    command = program("kestrel", "--state-mib", 400, "--noise", 3, "--steps", 10**6)
    job.create(2, command, save_every=3)
    job.ledger()
    limited = after_shell(f"ulimit {limit} {1150 << 10}")
    nodes = [job.node(name, host_id=name, scratch=job.folder, launcher=limited) for name in "ab"]
    wait_until(lambda: len(job.events.all("saved")) >= 2, "two saves")
    job.command("suspend")
    assert [node.wait() for node in nodes] == [0, 0]
    assert job.events.all("checkpoint") and not job.events.all("rollback")
    assert "bad_alloc" not in job.command("events")
    assert f"`ulimit {limit}` of 1150 MiB" in nodes[0].stderr


def test_threads_that_lack_cores_are_told_of(job):
    job.run(1, program("heat", 64, 5), threads=3, launcher=ON_TWO_CORES)
    job.digest()
    assert "3 threads have only" in (job.path / "logs" / "n1.log").read_text()


@pytest.mark.parametrize("kind", ["tmpfs", "ramfs"])
def test_nothing_spills_into_a_temporary_folder_in_memory(job, tmp_path, kind):
    (folder := tmp_path / "memory").mkdir()
    diskless = with_own_mounts(f"mount -t {kind} none {folder}; mount -t {kind} none /var/tmp")
    job.create(2, program("kestrel", "--state-mib", 60, "--noise", 1, "--steps", 10**6))
    job.ledger()
    for name in "ab":
        job.node(name, memory="120M", host_id=name, launcher=diskless, env={"TMPDIR": str(folder)})
    wait_until(lambda: kind in str(job.events.all("warning")), "a save that does not fit")
    inside = f"/proc/{job.nodes['a'].pid}/root{folder}"
    assert os.listdir(inside) and not any(files for _, _, files in os.walk(inside))


def test_a_limit_that_leaves_no_room_for_threads_is_named(job):
    job.create(1, ENDLESS)
    node = job.node("a", launcher=after_shell("ulimit -s 4000000; ulimit -v 10000000"))
    assert node.wait() == 1
    assert "`ulimit -s` (4000000) out of `ulimit -v` (10000000)" in node.stderr


@pytest.fixture
def slurm(job):
    with Slurm(1, binds=True) as cluster:
        yield cluster


OUTER_JOB = {"SLURM_JOB_ID": "77", "SLURM_CPUS_PER_TASK": "1", "SLURM_MEM_PER_CPU": "10"}
PROFILE = {
    "SLURM_CPU_BIND": "cores",
    "SLURM_NTASKS": "4",
    "SLURM_EXACT": "1",
    "SRUN_CPUS_PER_TASK": "1",
    "SBATCH_EXPORT": "NONE",
    "SBATCH_OVERCOMMIT": "1",
}


@pytest.mark.parametrize(
    "options, variables, memory_mib",
    [
        (["--cpus-per-task=2", "--hint=nomultithread"], PROFILE, DEFAULT_MEMORY_MIB),
        (["--threads-per-core=1"], OUTER_JOB | PROFILE, MEMORY_MIB),
        (["--together"], {"SBATCH_MEM_PER_NODE": "700", "SBATCH_ARRAY_INX": "1-3"}, 700),
    ],
)
def test_a_node_has_all_of_its_allocation(job, slurm, options, variables, memory_mib):
    submit = job.spawn("submit", *options, "--", *ENDLESS, nodes=1, env=variables)
    assert submit.wait() == 0, submit.stderr
    node = only_node(job)
    assert node["threads"] == len(cores_of(node)) == CPUS
    (allocation,) = slurm.queue()
    assert f" Mem={memory_mib} " in slurm.run("scontrol", "--details", "show", "job", allocation)

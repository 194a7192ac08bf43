"""The examples against their MPI twins, sized for 10 ms between exchanges on 8 cores. Both loops
are timed whole, and their last snapshots must have the same bytes."""

import math
import operator
import re
from functools import partial

from limits.rig import MPI_OVER_TCP, check, figures, mpirun, on_cores, run

CORES = 8
SHAPES = ((1, 8), (2, 4), (8, 1))
EXCHANGE_S = 0.01
EXCHANGES = 900  # In a run.


def compare(rig, example, field, arguments_for, size, dimensions):
    """`arguments_for(size, exchanges)` gives those of both programs."""
    import h5py

    def twin(arguments, *options):
        for old in rig.folder.glob("*.raw"):
            old.unlink()
        command = [rig.bin / f"{example}-mpi", *arguments]
        return loop_s_of(mpirun(CORES, command, *options, folder=rig.folder))

    for _ in range(2):
        size = round(size * (EXCHANGE_S * 90 / twin(arguments_for(size, 90))) ** (1 / dimensions))
    arguments = arguments_for(size, EXCHANGES)
    for setup in rig.having(example):
        for nodes, threads in SHAPES:
            limit_s = twin(arguments)
            (expected,) = rig.folder.glob(f"*-{arguments[-2]}.raw")
            with setup.job(nodes, threads, [example, *arguments]) as job:
                with h5py.File(max(job.folder.glob("snapshots/*.h5"))) as file:
                    check(example, file[field][...].tobytes(), expected.read_bytes())
                own_s = job.loop_s()
            line = f"[{nodes}x{threads}] {setup} size={size} "
            line += figures(limit_s / EXCHANGES, own_s / EXCHANGES)
            if nodes == CORES:
                line += f" of_tcp={twin(arguments, *MPI_OVER_TCP) / own_s:.3f}"
            yield line


def flow_twin(rig):
    """examples/flow against its MPI twin, as 1, 2 and 8 nodes on 8 cores, with three snapshots"""

    def arguments_for(size, exchanges):
        return [size, exchanges // 3, exchanges // 9]

    return compare(rig, "flow", "state", arguments_for, size=1100, dimensions=2)


def elastic_twin(rig):
    """examples/elastic, in Fortran, against its MPI twin, as 1, 2 and 8 nodes on 8 cores"""

    def arguments_for(size, exchanges):
        return [size, size, size, exchanges // 2, exchanges // 2]

    return compare(rig, "elastic", "vz", arguments_for, size=220, dimensions=3)


def loop_s_of(done):
    return float(re.findall(r"the loop took (\S+) s", done.stderr)[-1])


def against_twin(rig, command, twin, shapes, is_same):
    """Whole loops on 4 cores. `twin()` runs the rival, and `is_same` compares their last lines."""
    for setup in rig.having(command[0]):
        for nodes, threads in shapes:
            done = twin()
            with setup.job(nodes, threads, command) as job:
                last = job.all("output", "text")[-1]
                check(command[0], is_same(last, done.stdout.splitlines()[-1]), True)
                steps = len(job.all("step", "t"))
                line = f"[{nodes}x{threads}] {setup} case={','.join(map(str, command[1:]))} "
                line += figures(loop_s_of(done) / steps, job.loop_s() / steps)
                yield f"{line} mib={job.peak_mib:.0f}"


def rtm_twin(rig):
    """examples/rtm against its OpenMP twin on 4 cores, with 0.8 and with 10 GiB of frames"""
    for case in ([128, 400, 3], [320, 320, 1]):
        twin = partial(run, [*on_cores(0, 4), rig.bin / "rtm-omp", *case], OMP_NUM_THREADS="4")
        yield from against_twin(rig, ["rtm", *case], twin, ((1, 4), (4, 1)), operator.eq)


def multigrid_twin(rig):
    """examples/multigrid against its MPI twin on 4 cores, in the classes B and C"""

    def is_same(*lines):
        return math.isclose(*(float(line.split()[-1]) for line in lines), rel_tol=1e-11)

    for case in (["--class", "B"], ["--class", "C"]):
        twin = partial(mpirun, 4, [rig.bin / "multigrid-mpi", *case])
        yield from against_twin(rig, ["multigrid", *case], twin, ((1, 4), (4, 1)), is_same)


def pic_twin(rig):
    """examples/pic against its MPI twin on 4 cores, with even and with skewed clouds"""
    for size, particles, skewed in ((1024, 2 * 10**6, 0.99), (2048, 16 * 10**6, 0.995)):
        for ratio in (1, skewed):
            case = [size, particles, 100, ratio]
            twin = partial(mpirun, 4, [rig.bin / "pic-mpi", *case])
            yield from against_twin(rig, ["pic", *case], twin, ((1, 4), (4, 1)), operator.eq)

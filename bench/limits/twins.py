"""The examples against their MPI twins, sized for 10 ms between exchanges on 8 cores. Both loops
are timed whole, and their last snapshots must have the same bytes."""

import re

from limits.rig import MPI_OVER_TCP, check, figures, mpirun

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
        said = mpirun(CORES, command, *options, folder=rig.folder).stderr
        return float(re.findall(r"the loop took (\S+) s", said)[-1])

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

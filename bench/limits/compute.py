"""What the runtime costs a job at rest, against a plain loop and against MPI."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from limits.rig import MPI_OVER_TCP, check, figures, mpirun, on_cores, run, usable_cores

KESTREL_GRID = (464, 458, 459)  # 4 GiB.


def kestrel_command(folder, steps):
    """With observed data, so that Kestrel begins with its forward pass."""
    import h5py

    middle = [10.0 * ((side + 1) // 2) for side in KESTREL_GRID]
    receivers = [[middle[0] + offset, *middle[1:]] for offset in (200, 300)]
    clicks = [[float(sample == heard) for sample in range(2000)] for heard in (50, 75)]
    path = folder / "survey.h5"
    with h5py.File(path, "w") as file:
        file.update(source=[middle] * 2, receiver=receivers, traces=clicks, interval=0.002)
        velocity = file.create_dataset("velocity", KESTREL_GRID[::-1], "f4")
        for depth in range(len(velocity)):
            velocity[depth] = 2000
    return ["kestrel", "--model", path, "--observed", path, "--steps", steps]


def plain_loops_s(rig, loops, threads):
    """A step of the slowest of so many plain loops at once, each on its part of Kestrel's grid."""
    nx, ny, nz = KESTREL_GRID

    def one(n):
        plain = [rig.bin / "plain-forward", nx, ny, round(nz / loops), 7]
        said = run([*on_cores(n * threads, threads), *plain], OMP_NUM_THREADS=str(threads))
        return float(said.stdout.split()[0])

    with ThreadPoolExecutor(loops) as pool:
        return max(pool.map(one, range(loops)))


def kestrel_on(rig, shapes, steps):
    """Each build must give one digest on all the shapes, which are (nodes, threads)."""
    command = kestrel_command(rig.folder, steps)
    digests = {}
    for setup in rig.setups:
        for nodes, threads in shapes:
            limit_s = plain_loops_s(rig, 1, nodes * threads)
            with setup.job(nodes, threads, command) as job:
                (digest,) = job.all("finished", "digest")
                own_s = job.step_s(steps)
            check("Kestrel", digest, digests.setdefault(setup.name, digest))
            line = f"[{nodes}x{threads}] {setup} {figures(limit_s, own_s)}"
            if nodes > 1:
                line += f" of_parts={plain_loops_s(rig, nodes, threads) / own_s:.3f}"
            yield line


def kestrel_forward(rig):
    """Kestrel's forward pass, 4 GiB on 8 cores as 1 node and as 4, against a plain blocked loop"""
    return kestrel_on(rig, [(1, 8), (4, 2)], steps=60)


def kestrel_longer(rig):
    """The same for 300 supersteps, since the first save takes up much of the first 60"""
    return kestrel_on(rig, [(1, 8), (4, 2)], steps=300)


def many_threads(rig):
    """The same on one node of 16 and 32 threads, and on two of 16"""
    shapes = [(1, 16), (1, 32), (2, 16)]
    return kestrel_on(rig, [(n, t) for n, t in shapes if n * t <= len(usable_cores())], steps=100)


def light_stencil(rig):
    """A five-point stencil on 4 nodes against MPI over shared memory, at 100, 10 and 1 ms a step"""

    def with_mpi(*arguments):
        seconds, checksum = mpirun(4, [rig.bin / "plate-mpi", *arguments]).stdout.split()
        return float(seconds), checksum

    for step_ms, steps in ((100, 30), (10, 300), (1, 2000)):
        side = round(2200 * step_ms**0.5)
        for _ in range(2):
            side = round(side * (step_ms / 1e3 / with_mpi(side, steps // 6)[0]) ** 0.5)
        for kind in ([], ["reducing"]):
            for setup in rig.having("plate"):
                limit_s, checksum = with_mpi(side, steps, *kind)
                with setup.job(4, 1, ["plate", side, steps, *kind]) as job:
                    check("the plate", job.all("output", "text"), [checksum])
                    name = " ".join([f"{step_ms}ms", *kind])
                    yield f"[{name}] {setup} side={side} {figures(limit_s, job.step_s(steps))}"


def small_messages(rig, steps=10000):
    """A superstep that is all messages, on 8 and 32 nodes of one tile, against MPI's"""
    counts = sorted({min(count, len(usable_cores())) for count in (8, 32)})
    for nodes, kind in itertools.product(counts, ([], ["reducing"])):
        arguments = [16 * nodes, steps, *kind]
        for setup in rig.having("plate"):
            way = [] if setup.one_host else MPI_OVER_TCP
            twin = mpirun(nodes, [rig.bin / "plate-mpi", *arguments], *way)
            limit_s, checksum = twin.stdout.split()
            with setup.job(nodes, 1, ["plate", *arguments], "--tile", f"{16 * nodes},16") as job:
                check("the plate", job.all("output", "text"), [checksum])
                name = " ".join([f"{nodes}x1", *kind])
                yield f"[{name}] {setup} {figures(float(limit_s), job.step_s(steps))}"


def large_faces(rig, side=256, steps=150):
    """Two nodes of 8 threads that do little but swap 67 MB of faces, in GB/s each way"""
    threads = min(8, len(usable_cores()) // 2)
    tile = f"{side // 4},{side // 4},{side}"
    for setup in rig.having("faces"):
        alone = run([setup.bin / "faces", side, steps], BELLOWS_TILE=tile).stdout.split()[-1]
        with setup.job(2, threads, ["faces", side, steps], "--tile", tile) as job:
            check("the box", job.all("finished", "digest"), [alone])
            each_way = job.all("step", "halo_bytes")[steps // 2] / 2
            rate = each_way / job.step_s(steps)
            yield f"[2x{threads}] {setup} mb={each_way / 1e6:.1f} gb_per_s={rate / 1e9:.2f}"


def tile_cost(rig, side=512, steps=400):
    """Thread-microseconds for a tile of 8 x 8 cells in a superstep, on 1, 8 and 32 threads"""
    for setup in rig.having("plate"):
        alone = run([setup.bin / "plate", side, steps], BELLOWS_TILE="8").stdout.split()[-1]
        for threads in (n for n in (1, 8, 32) if n <= len(usable_cores())):
            with setup.job(1, threads, ["plate", side, steps], "--tile", 8) as job:
                check("the plate", job.all("finished", "digest"), [alone])
                us = 1e6 * job.step_s(steps) / (side // 8) ** 2
            yield f"[1x{threads}] {setup} wall_us={us:.2f} thread_us={us * threads:.2f}"

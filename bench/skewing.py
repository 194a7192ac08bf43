"""What skewing gains: jobs against the same kernels taken a step at a time, in a plain OpenMP loop
and under MPI, on the same cores. Jobs have their default options. Every answer is compared."""

import math
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cache
from pathlib import Path

from limits.rig import Job, Rig, Setup, check, mpirun, on_cores, run, usable_cores


@dataclass(frozen=True)
class Size:
    """Of a run. A shape is so many nodes of so many threads."""

    mib: int = 4096
    shapes: tuple[tuple[int, int], ...] = ()
    steps: int = 192
    with_mpi: bool = True

    def cores(self) -> int:
        nodes, threads = self.all_shapes()[0]
        return nodes * threads

    def all_shapes(self) -> tuple[tuple[int, int], ...]:
        cores = len(usable_cores())
        return self.shapes or ((1, cores), (4, cores // 4))[: 1 if cores < 4 else 2]

    def side(self, cell_bytes: int, dimensions: int) -> int:
        return 16 * round(math.pow((self.mib << 20) / cell_bytes, 1 / dimensions) / 16)


@dataclass
class Twin:
    """What a program that is linked with bench/limits/plain has printed."""

    step_s: dict[str, float]
    checksums: dict[str, int]

    @staticmethod
    def of(command: list[object], ranks: int, threads: int) -> "Twin":
        if ranks > 1:
            said = mpirun(ranks, ["env", "OMP_NUM_THREADS=1", *command]).stdout
        else:
            bound = {"OMP_NUM_THREADS": str(threads), "OMP_PROC_BIND": "true"}
            said = run([*on_cores(0, threads), *command], **bound).stdout
        return Twin(
            {name: float(s) for name, s in re.findall(r"^phase (\S+) (\S+)", said, re.M)},
            {name: int(n) for name, n in re.findall(r"^checksum (\S+) (\S+)", said, re.M)},
        )


def twins(command: list[object], size: Size) -> dict[str, Twin]:
    found = {"plain": Twin.of(command, 1, size.cores())}
    if size.with_mpi:
        found["mpi"] = Twin.of(command, size.cores(), 1)
        check("the MPI twin", found["mpi"].checksums, found["plain"].checksums)
    return found


def checksum(setup: Setup, job: Job, field: str) -> int:
    """As Block::checksum() has it."""
    import h5py
    import numpy

    path = job.folder.parent / "export.h5"
    run([setup.bin / "bellows", "export", job.folder, path, "--replace", "--fields", field])
    total = 0
    with h5py.File(path) as file:
        for k, plane in enumerate(file[field]):
            words = plane.view("u4").ravel()
            places = numpy.arange(k * words.size, (k + 1) * words.size, dtype="u8")
            total += int((words * (2 * places + 1)).sum())
    return total % 2**64


def mean_s(job: Job, first: int, last: int) -> float:
    """Of the supersteps after `first`, up to `last`."""
    ends = dict(zip(job.all("step", "step"), job.all("step", "t")))
    return float(ends[last] - ends[first]) / (last - first)


def against(what: str, own_s: float, **rivals_s: float) -> str:
    """The speed is that over the best rival's."""
    times = " ".join(f"{name}={1e3 * s:.1f}" for name, s in {"ms": own_s, **rivals_s}.items())
    return f"{what}: {times} speed={min(rivals_s.values()) / own_s:.2f}"


def jobs(rig: Rig, size: Size, command: list[object]) -> Iterator[tuple[str, Setup, Job]]:
    for nodes, threads in size.all_shapes():
        for setup in rig.having(command[0]):
            with setup.job(nodes, threads, command) as job:
                yield f"[{nodes}x{threads}] {setup}", setup, job


def write_survey(path: Path, size: Size) -> None:
    """A layered model with a blemish in each cell, and one shot that 1,024 receivers heard.
    All lie on cells, since the plain runner cannot send their parts between blocks."""
    import h5py
    import numpy

    random = numpy.random.default_rng(1)
    nx = size.side(44, 3)
    ny = round(math.sqrt((size.mib << 20) / 44 / nx))
    along = [10.0 * round(nx * (1 + n / 31) / 3) for n in range(32)]
    depth = 10.0 * round(nx / 4)
    receivers = [[x, y, depth] for y in along for x in along]
    with h5py.File(path, "w") as file:
        file.update(source=[[along[16], along[16], depth]] * len(receivers), receiver=receivers)
        traces = random.normal(size=(len(receivers), 2 * size.steps))
        file.update(traces=traces * numpy.exp(-numpy.arange(2 * size.steps) / 10), interval=0.001)
        velocity = file.create_dataset("velocity", (ny, ny, nx), "f4")
        for k in range(ny):
            velocity[k] = 1800 + 800 * k / ny + random.random((ny, nx), "f4")


def kestrel(rig: Rig, size: Size) -> Iterator[str]:
    """Kestrel's forward pass and its second iteration, against a plain loop and its MPI twin"""
    survey = rig.folder / "survey.h5"
    write_survey(survey, size)
    arguments: list[object] = ["--model", survey, "--observed", survey, "--frequency", 25]
    arguments += ["--duration", size.steps * 0.43 * 10 / 3000]
    said = run([rig.bin / "kestrel", *arguments, "--steps", 1]).stdout
    n = int(re.findall(r"steps=(\d+)", said)[0])  # A pass outlasts the shot.
    iteration = 2 * n + 4
    last = 2 * iteration - 1  # The next superstep would clear the gradient.
    arguments += ["--steps", last]
    rivals = twins([rig.bin / "kestrel-mpi", *arguments], size)
    # The plain loop has one thread for the phases between passes, so it gets MPI's times, or none.
    between = ("compare", "clear", "measure", "descend") if size.with_mpi else ()
    between_s = sum(rivals["mpi"].step_s[name] for name in between)

    def iteration_s(rival: Twin) -> float:
        return (n * (rival.step_s["forward"] + rival.step_s["adjoint"]) + between_s) / iteration

    for name, setup, job in jobs(rig, size, ["kestrel", *arguments]):
        check("Kestrel", checksum(setup, job, "gradient"), rivals["plain"].checksums["gradient"])
        forward = {kind: rival.step_s["forward"] for kind, rival in rivals.items()}
        whole = {kind: iteration_s(rival) for kind, rival in rivals.items()}
        yield f"{name} {against('forward', mean_s(job, iteration, iteration + n), **forward)}"
        yield f"{name} {against('iteration', mean_s(job, iteration - 1, last), **whole)}"


def wave(rig: Rig, size: Size) -> Iterator[str]:
    """A bare 8th-order wave, against a plain loop and MPI"""
    side, last = size.side(12, 3), 2 * size.steps
    found = twins([rig.bin / "bare-wave-mpi", side, last], size)
    rivals = {kind: rival.step_s["advance"] for kind, rival in found.items()}
    for name, setup, job in jobs(rig, size, ["bare-wave", side, last]):
        check("the wave", checksum(setup, job, "pressure"), found["plain"].checksums["pressure"])
        yield f"{name} {against(f'{side}^3', mean_s(job, size.steps, last), **rivals)}"


def heat(rig: Rig, size: Size) -> Iterator[str]:
    """The heat example's stencil with two fields, in C++ and in C, against MPI"""
    arguments: list[object] = [size.side(16, 2), 2 * size.steps]
    seconds, expected = mpirun(size.cores(), [rig.bin / "plate-mpi", *arguments]).stdout.split()
    for command in (["plate", *arguments, "swapping"], ["plate-c", *arguments]):
        for name, _, job in jobs(rig, size, command):
            check("the plate", job.all("output", "text"), [expected])
            own_s = mean_s(job, size.steps, 2 * size.steps + 1)
            yield f"{name} {against(str(command[0]), own_s, mpi=float(seconds))}"


def elastic(rig: Rig, size: Size) -> Iterator[str]:
    """The elastic example, in Fortran, against its MPI twin"""
    import h5py

    arguments: list[object] = [*[size.side(40, 3)] * 3, size.steps, size.steps]
    said = mpirun(size.cores(), [rig.bin / "elastic-mpi", *arguments], folder=rig.folder).stderr
    mpi_s = float(re.findall(r"the loop took (\S+) s", said)[-1]) / (2 * size.steps)
    for name, _, job in jobs(rig, size, ["elastic", *arguments]):
        with h5py.File(max(job.folder.glob("snapshots/*.h5"))) as file:
            expected = (rig.folder / f"vz-{size.steps}.raw").read_bytes()
            check("elastic", file["vz"][...].tobytes(), expected)
        own_s = mean_s(job, size.steps, 2 * size.steps + 1)
        yield f"{name} {against('elastic', own_s, mpi=mpi_s)}"


@cache
def processor() -> str:
    text = Path("/proc/cpuinfo").read_text()
    name, family = (re.findall(rf"{key}\s*: (.*)", text)[0] for key in ("model name", "cpu family"))
    return f"{name}, family {family}, {'with' if 'avx512f' in text else 'without'} AVX-512"


SCENARIOS: dict[str, Callable[[Rig, Size], Iterator[str]]] = {
    each.__name__: each for each in (kestrel, wave, heat, elastic)
}

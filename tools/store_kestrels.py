#!/usr/bin/python3
"""Makes Kestrel jobs with format 5 of Bellows, and packs them for tests/e2e/test_kestrel_stored.py.

    tools/store_kestrels.py BIN tests/e2e/stored_jobs/kestrels.tar.xz

The archive is like those of store_jobs.py, and also has the model and the shots.
"""

import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import h5py
import numpy as np
from store_jobs import make_job, without_private_parts

RECORDED = "kestrel --model model.h5 --observed shots.h5 --frequency 25 --pml 4 --lbfgs 2"
SYNTHETIC = "kestrel --grid 16,1,16 --shots 2 --pml 4"
JOBS = {
    "recorded-finished": RECORDED + " --iterations 1",
    "recorded-stopped": RECORDED + " --steps 500",  # In the last adjoint pass of a gradient.
    "synthetic-stopped": SYNTHETIC + " --steps 800",
}


def write_survey(folder: Path) -> None:
    """Two shots through 2100 m/s. One channel is dead."""
    source = np.repeat([(60.0, 0, 80), (70, 0, 150)], 4, axis=0)
    receiver = np.tile([(170.0, 0, z) for z in (60, 100, 130, 170)], (2, 1))
    travel_s = np.linalg.norm(source - receiver, axis=1, keepdims=True) / 2100
    square = (np.pi * (25 * (0.002 * np.arange(100) - travel_s) - 1.5)) ** 2
    traces = (1 - 2 * square) * np.exp(-square) / np.sqrt(travel_s)
    traces[2] = 0
    with h5py.File(folder / "shots.h5", "w") as file:
        file.update(source=source, receiver=receiver, traces=traces, interval=0.002)
    with h5py.File(folder / "model.h5", "w") as file:
        file["velocity"] = np.full((24, 24), 2000, "f4")


def main() -> None:
    programs, path = map(Path, sys.argv[1:])
    with tempfile.TemporaryDirectory() as folder:
        work = Path(folder)
        (work / "jobs").mkdir()
        for program in "bellows", "kestrel":
            shutil.copy(programs / program, work)
        write_survey(work)
        for name, command in JOBS.items():
            make_job(work, name, command, None)
        for name in "model.h5", "shots.h5":
            shutil.copy(work / name, work / "jobs")
        with tarfile.open(path, "w:xz") as archive:
            archive.add(work / "jobs", ".", filter=without_private_parts)


if __name__ == "__main__":
    main()

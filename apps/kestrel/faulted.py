#!/usr/bin/python3
"""Makes a faulted earth under the sea, and inverts a survey of it while the job grows and shrinks.

It runs the `bellows` and `kestrel` that are on the PATH, and leaves everything in FOLDER.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import earths
import h5py
import numpy as np
from earths import Array

SPACING_M, MARGIN_M, PML_M, FASTEST = 40, 400, 320, 4700
SHOTS, DURATION_S, SOURCE_HZ = 12, 7, 5
SMOOTHING_M = 300
BANDS = "2,2.7,3.4,4.2,5,5.7,6.4,7"
UPDATES = ("--lbfgs", "10", "--depth-power", "1", "--fixed-above", str(earths.WATER_M))
# Where the survey sees: below the sea floor, and a kilometre in from the ends of the line.
SEEN_X_M, SEEN_DEPTH_M = (1000, earths.WIDTH_M - 1000), (earths.WATER_M, 2400)
ONE_TILE = {"BELLOWS_TILE": "9999,1,9999"}


def kestrel(model: str, shots: str, spacing_m: int = SPACING_M) -> list[str]:
    return (
        f"kestrel --model {model} --observed {shots} --spacing {spacing_m} "
        f"--origin -{MARGIN_M},0,0 --velocity-range 1450,{FASTEST} "
        f"--min-offset 160 --free-surface --pml {PML_M // spacing_m}"
    ).split()


def write(path: str, **datasets: Array | float) -> None:
    with h5py.File(path, "w") as file:
        file.update(datasets)


def write_models() -> Array:
    true = earths.true_model(SPACING_M, MARGIN_M)
    write("true.h5", velocity=true)
    write("start.h5", velocity=earths.smoothed(true, SPACING_M, SMOOTHING_M))
    return true


def shoot(path: str) -> None:
    """On cells of half the size, so that the inversion does not meet its own errors in the data."""
    source, receiver = earths.positions(SHOTS)
    write("fine.h5", velocity=earths.true_model(SPACING_M / 2, MARGIN_M))
    silence = np.zeros((len(source), DURATION_S * 100))
    write(path, source=source, receiver=receiver, traces=silence, interval=0.01)
    options = f"--frequency {SOURCE_HZ} --iterations 0 --traces".split()
    subprocess.check_output(
        kestrel("fine.h5", path, SPACING_M // 2) + options,
        env=os.environ | ONE_TILE | {"BELLOWS_SNAPSHOTS": "shooting"},
    )
    gathers = []
    for snapshot in sorted(Path("shooting/traces").glob("*.h5")):
        with h5py.File(snapshot) as file:
            gathers.append(file["per_tile/samples/values"][...].reshape(-1, len(source) // SHOTS).T)
    samples = np.concatenate(gathers)[:, ::2]
    interval_s = float(samples["time_s"][0, 1])
    write(path, source=source, receiver=receiver, traces=samples["pressure"], interval=interval_s)
    shutil.rmtree("shooting")


def invert(shots: str, iterations: int) -> None:
    """All shots run at once, each in one tile. The job has four more nodes for a while."""
    options = ["--frequency", BANDS, "--iterations", str(iterations), "--misfits", "misfits.csv"]
    options += ["--shots-at-once", str(SHOTS)]
    run = "bellows run job --nodes 2 --threads 1 --tile 999 --".split()
    job = subprocess.Popen([*run, *kestrel("start.h5", shots), *options, *UPDATES])
    table = Path("job/files/misfits.csv")

    def await_models(count: int) -> None:
        while not (table.exists() and table.read_text().count("\n") > count):
            if job.poll() is not None:
                sys.exit("The job has ended early.")
            time.sleep(0.5)

    try:
        await_models(iterations)
        subprocess.check_call("bellows add job --nodes 4 --threads 1".split())
        await_models(4 * iterations)
        subprocess.check_call("bellows release job --any 4 --wait".split())
        if job.wait():
            sys.exit("The job has failed.")
    finally:
        job.terminate()
    export = "bellows export job recovered.h5 --replace --fields velocity --member 0"
    subprocess.check_call(export.split())


def misfits_of(model: str, shots: str) -> list[float]:
    options = ["--frequency", BANDS, "--iterations", "0"]
    command = kestrel(model, shots) + options
    text = subprocess.check_output(command, env=os.environ | ONE_TILE, text=True)
    return [float(value) for value in re.findall(r"misfit (\S+)", text)]


def error_of(model: str, true: Array) -> float:
    """The root of the mean square, where the survey sees."""
    with h5py.File(model) as file:
        error = file["velocity"][...].reshape(true.shape) - true
    top, bottom = (depth // SPACING_M for depth in SEEN_DEPTH_M)
    left, right = ((x + MARGIN_M) // SPACING_M for x in SEEN_X_M)
    return float(np.sqrt(np.mean(error[top:bottom, left:right] ** 2)))


def judge(shots: str, true: Array) -> None:
    models = "start.h5", "recovered.h5"
    for hz, first, last in zip(BANDS.split(","), *(misfits_of(model, shots) for model in models)):
        print(
            f"The misfit at {hz} Hz fell from {first:.3g} to {last:.3g}: {first / last:.1f}-fold."
        )
    first, last = (error_of(model, true) for model in models)
    print(f"The model's error fell from {first:.0f} to {last:.0f} m/s: by {1 - last / first:.0%}.")
    with open("events.jsonl", "w") as events:
        subprocess.check_call(["bellows", "events", "job"], stdout=events)
    files = "recovered.h5 events.jsonl picture.png --true true.h5 --start start.h5".split()
    subprocess.check_call([sys.executable, Path(__file__).with_name("plot.py"), *files])
    os.remove("events.jsonl")  # It has a line for each of 200,000 supersteps.
    print(f"The picture is {Path('picture.png').resolve()}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one")
    parser.add_argument("--observed", type=Path, help="shots of this earth from another program")
    parser.add_argument("--iterations", type=int, default=6, help="in each band")
    args = parser.parse_args()
    shots = str(args.observed.resolve()) if args.observed else "shots.h5"
    if args.folder.exists():
        sys.exit(f"{args.folder} exists already; remove it, or name another folder")
    args.folder.mkdir(parents=True)
    os.chdir(args.folder)

    true = write_models()
    if not args.observed:
        print(f"Shooting {SHOTS} shots through the true earth...", flush=True)
        shoot(shots)
    invert(shots, args.iterations)
    judge(shots, true)


if __name__ == "__main__":
    main()

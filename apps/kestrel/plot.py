#!/usr/bin/python3
"""Draws the true, starting and recovered models of a Kestrel job, and its misfit curve.

    bellows export JOB model.h5
    bellows events JOB > events.jsonl
    plot.py model.h5 events.jsonl picture.png
"""

import argparse
import json
import re

import matplotlib.pyplot as plt
import numpy as np
from matplotlib.ticker import MaxNLocator
from models import read_model


def output_of(events_path):
    with open(events_path) as lines:
        events = (json.loads(line) for line in lines if '"output"' in line)
        return [event["text"] for event in events if event["event"] == "output"]


def settings(output, topic):
    """The `name=value` pairs of the line that begins with `topic`, if there is one."""
    line = next((line for line in output if line.startswith(topic)), "")
    return dict(re.findall(r"(\w+)=(\S+)", line))


def misfits(output):
    """For each band's frequency, the misfits of the models that were kept, by iteration."""
    bands, hz = {}, settings(output, "survey:").get("hz")
    for line in output:
        hz = settings([line], "band ").get("hz", hz)
        if match := re.fullmatch(r"iteration (\d+) misfit (\S+)", line):
            bands.setdefault(hz, {})[int(match[1])] = float(match[2])
    return bands


def synthetic_models(earth, shape):
    """The true model and its background, from the job's line about its synthetic earth."""
    z, y, x = np.ogrid[: shape[0], : shape[1], : shape[2]]
    top, bottom = float(earth["top"]), float(earth["bottom"])
    background = np.broadcast_to(top + (bottom - top) * z / (shape[0] - 1), shape)
    at_x, at_y, at_z = map(int, earth["at"].split(","))
    square = ((x - at_x) ** 2 + (y - at_y) ** 2 + (z - at_z) ** 2) / float(earth["radius"]) ** 2
    return background + float(earth["anomaly"]) * np.exp(-square / 2), background


def draw(sections, bands, spacing):
    """Side by side, or in two rows if the sections are long."""
    depth, width = np.array(sections["Recovered model"].shape) * spacing
    count = len(sections) + 1
    rows, size = (2, (12, 5.2)) if width > 2 * depth and count == 4 else (1, (3.4 * count, 3.2))
    figure, axes = plt.subplots(rows, count // rows, figsize=size, layout="constrained")
    *panels, curves = axes.flat
    low = min(section.min() for section in sections.values())
    high = max(section.max() for section in sections.values())
    for axis, (title, section) in zip(panels, sections.items()):
        image = axis.imshow(section, "turbo", vmin=low, vmax=high, extent=(0, width, depth, 0))
        axis.set(title=title, xlabel="x (m)", ylabel="depth (m)")
    figure.colorbar(image, ax=axes, label="velocity (m/s)", location="left", shrink=0.8, pad=0.01)
    first = 0
    for hz, curve in bands.items():
        curves.semilogy([first + n for n in curve], list(curve.values()), ".-", label=f"{hz} Hz")
        first += max(curve)
    curves.set(title="Misfit", xlabel="iteration")
    curves.xaxis.set_major_locator(MaxNLocator(integer=True))
    curves.legend(loc="upper left", bbox_to_anchor=(1, 1))
    return figure


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("model", help="from `bellows export`")
    parser.add_argument("events", help="from `bellows events`")
    parser.add_argument("picture", help="a .png, .svg or .pdf to write")
    parser.add_argument("--start", help="the file that the job was given as --model")
    parser.add_argument("--true", help="the true model, if it is known and not Kestrel's own")
    parser.add_argument("--y", type=int, help="the section's index along y (default: the middle)")
    args = parser.parse_args()

    output = output_of(args.events)
    recovered = read_model(args.model)
    earth = settings(output, "synthetic earth:")
    true, start = synthetic_models(earth, recovered.shape) if earth else (None, None)
    models = {
        "True model": read_model(args.true) if args.true else true,
        "Starting model": read_model(args.start) if args.start else start,
        "Recovered model": recovered,
    }
    y = (recovered.shape[1] // 2) if args.y is None else args.y
    sections = {title: model[:, y, :] for title, model in models.items() if model is not None}
    spacing = float(settings(output, "survey:").get("spacing", 1))
    draw(sections, misfits(output), spacing).savefig(args.picture, dpi=110, bbox_inches="tight")


if __name__ == "__main__":
    main()

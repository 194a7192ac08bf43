"""As idioms.c, with Python's files."""

import csv
import logging
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import bellows

ITERATIONS, WORDS = int(sys.argv[1]), frozenset(sys.argv[2:])


def output(word, name, mode="w"):
    return open(name if word in WORDS else os.devnull, mode)


text = output("text", "text.log")
print("heading", file=text)
rows = output("rows", "rows.bin", "wb")
arrays = output("arrays", "arrays.bin", "wb")
table = output("table", "table", "wb")
sheet = csv.writer(output("sheet", "sheet.log"))
gauge = output("station", "station-gauge.log")
if "logging" in WORDS:
    logging.basicConfig(filename="logging.log", filemode="w", level=logging.INFO)
if "folder" in WORDS:
    shutil.rmtree("folder", ignore_errors=True)
    os.mkdir("folder")

program = bellows.Program((64,))
u = program.field("u")
total = program.sum("total")


@program.phase(updates=u, reduces=[total] if "sums" in WORDS else [])
def work(tile):
    if tile.box.contains(32):
        time.sleep(0.004 * ("slow" in WORDS))
        print("at", tile.step, file=gauge)
        with output("station", "station.log", "a") as file:
            print(tile.step, file=file)


def dump(n):
    if "dump" in WORDS:
        np.save("dump.npy", np.arange(n))
    if "series" in WORDS:
        with open(f"series{n}", "x") as file:
            print(n, file=file)
    if "folder" in WORDS:
        os.mkdir(f"folder/{n}")
        Path(f"folder/{n}/dump").write_text(str(n))
    if "atomic" in WORDS:
        own = f"tmp-{os.getpid()}-"
        with tempfile.NamedTemporaryFile("w", dir=".", prefix=own, delete=False) as file:
            print(n, file=file)
        os.replace(file.name, "atomic")
    if "rotated" in WORDS:
        os.rename("rotated.log", f"rotated{n}.log")


def iterate(loop):
    n = loop.iteration + 1
    table.seek(16 * n)
    with output("shot", f"shot{n % 4}") as shot:
        for half in range(2):
            print("before", n, half, file=text)
            loop.run(work)
            print(n, half, file=shot)
            table.write(b"%8d" % n)
            with output("appended", "appended.log", "a") as file:
                print(2 * n + half, file=file)
    rows.write(np.full(700, n))
    if "arrays" in WORDS:
        np.full(700, n).tofile(arrays)
    sheet.writerow([n, -n])
    logging.info("%d", n)
    with output("rotated", "rotated.log", "a") as file:
        print(n, file=file)
    if n % 3 == 0:
        dump(n)
    return n < ITERATIONS


program.run(iterate)

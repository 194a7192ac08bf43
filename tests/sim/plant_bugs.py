#!/usr/bin/python3
"""Shows that the simulator's checkers can fail: plants one bug at a time in a copy of the source,
and expects some seed to catch it."""

import argparse
import collections
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile

ROOT = pathlib.Path(__file__).resolve().parents[2]

# Each edit is a file under src/, a text in it, and what takes its place. Spacing does not count.
BUGS = {
    "early release": [
        (
            "protocol/coordinator/release/releaser.cpp",
            "if (!state_.are_saves_on()) return true;",
            "return true;",
        )
    ],
    "a save reported with one copy": [
        (
            "protocol/coordinator/save/saver.cpp",
            "const bool has_copies = has_its_copies(next, tally);",
            "const bool has_copies = tally.owners_hold();",
        ),
        (
            "protocol/coordinator/save/saver.cpp",
            "BELLOWS_CHECK(is_in_catalog(goal, Cover::kTwo));",
            "",
        ),
    ],
    "a leaver that takes a second copy": [
        (
            "protocol/coordinator/release/releaser.cpp",
            "const Cut kept = kept_cut(state_);",
            "const Cut kept;",
        )
    ],
    "a leaver that goes before its copies have moved": [
        (
            "protocol/coordinator/state/cover.cpp",
            "const Cut cut = cut_of(goal);",
            "const Cut cut = cut_of(goal); if (goal.is_moving()) return true;",
        ),
        (
            "protocol/coordinator/release/releaser.cpp",
            "const Cut kept = kept_cut(state_);",
            "const Cut kept = state_.order().kept().is_moving() ? Cut{} : kept_cut(state_);",
        ),
    ],
    "a catalog that claims too much": [
        (
            "protocol/work/save/copies.cpp",
            "auto tiles = held.whole_tiles();",
            "auto tiles = held.whole_tiles();"
            "if (!held.tiles.contains(0)) tiles.insert(tiles.begin(), 0);",
        )
    ],
    "no fencing of a deposed coordinator": [
        ("protocol/coordinator/record/record_writer.cpp", "deposed_ = true;", ""),
        ("protocol/coordinator/history/event_log.cpp", "deposed_ = *written.value;", ""),
    ],
    "no fencing of tile traffic from an earlier era": [
        ("protocol/node.cpp", "work_ && message.era() == work_->era()", "work_")
    ],
    "what a broken connection lost is not sent again": [
        ("protocol/core/post.cpp", "for (auto& kept : line.kept) transmit(line, kept);", "")
    ],
    "a halo dropped on its way to a shadow": [
        (
            "protocol/work/move/feeds.cpp",
            "for (const auto& face : inbox_.peek_from(tile, step)) forward(face);",
            "",
        )
    ],
    "a halo dropped on its way to an owner": [
        (
            "protocol/work/work.cpp",
            "outbox_.send_halo(owner, std::move(face));",
            "outbox_.send_halo(owner, face.step == 7 && face.tile == 0 "
            "? grid::Face{face.tile, face.side, face.step, share({})} : face);",
        )
    ],
    "a superstep applied twice after a resume": [
        (
            "protocol/coordinator/failure/fallback.cpp",
            "*restore.mutable_cursor() = manifest.cursor();",
            "*restore.mutable_cursor() = manifest.cursor();"
            "restore.mutable_cursor()->set_step(restore.cursor().step() - 1);",
        ),
        (
            "protocol/work/save/frames.cpp",
            "checkpoint.manifest().cursor().step()",
            "checkpoint.manifest().cursor().step() - 1",
        ),
        ("grid/tile/live_tile.cpp", "!is_discarded) || version > step", "!is_discarded)"),
    ],
    "a boundary that waits for all of a debt": [
        (
            "protocol/coordinator/resize/tuning.hpp",
            "kMostWait = 0.85;",
            "kMostWait = 8;",
        ),
        (
            "protocol/coordinator/resize/controller.cpp",
            "BELLOWS_CHECK(ruling.longest_step_s < baseline.this_step.settled_s + budget);",
            "",
        ),
    ],
    "a commit that leaves any debt": [
        ("protocol/coordinator/resize/controller.cpp", "stall <= left_over", "left_over > 0")
    ],
    "a checkpoint published before fsync": [("store/disk/files.cpp", "file_->sync();", "")],
    "open orders: a proxy that leaves out a vote": [
        ("protocol/work/tiles/rounds.cpp", "if (is_paired) moves_.push_back({kMerge, 0});", "")
    ],
    "open orders: faces that a channel gives back are dropped": [
        (
            "protocol/work/tiles/outbox.hpp",
            "send_halo(returned.to, std::move(face));",
            "(void)face;",
        )
    ],
}


def edited(source, name, old, new):
    pattern = r"\s+".join(map(re.escape, old.split()))
    text, count = re.subn(pattern, new, (source / "src" / name).read_text())
    if count != 1:
        sys.exit(f"{name} has `{old}` {count} times; bring tests/sim/plant_bugs.py up to date")
    return text


def plant(source, edits):
    for name, old, new in edits:
        (source / "src" / name).write_text(edited(source, name, old, new))


def broken_promises(source, options, mix=()):
    """Builds the simulator, runs it until ten seeds fail, and counts those by their checker."""
    jobs = str(options.jobs)
    build = ["ninja", "-C", source / "build", "-j", jobs, "bellows-sim"]
    subprocess.run(build, check=True, stdout=subprocess.DEVNULL)
    run = [source / "build/bin/bellows-sim", "--seeds", f"1..{options.seeds}", "--jobs", jobs]
    run += ["--most-failures", "10", *mix]
    output = subprocess.run(run, capture_output=True, text=True, check=False).stdout
    seeds_run = int(re.search(r"^(\d+) seeds,", output, re.MULTILINE)[1])
    return collections.Counter(re.findall(r"^seed \d+: (\w+):", output, re.MULTILINE)), seeds_run


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--only", default="", help="the bugs whose names contain this")
    parser.add_argument("--dry-run", action="store_true", help="only see that each can be planted")
    options = parser.parse_args()
    for edits in BUGS.values():
        for edit in edits:
            edited(ROOT, *edit)
    if options.dry_run:
        return 0
    with tempfile.TemporaryDirectory() as folder:
        source = pathlib.Path(folder) / "source"
        shutil.copytree(ROOT, source, ignore=shutil.ignore_patterns(".git", "build*", "out"))
        configure = ["cmake", "--preset", "release"]
        subprocess.run(configure, cwd=source, check=True, stdout=subprocess.DEVNULL)
        if broken_promises(source, options)[0]:
            sys.exit("seeds fail with no bug planted")
        missed = 0
        for name, edits in BUGS.items():
            if options.only not in name:
                continue
            paths = [source / "src" / edit[0] for edit in edits]
            originals = {path: path.read_text() for path in paths}
            plant(source, edits)
            mix = ["--open-orders"] if name.startswith("open orders") else []
            caught, seeds_run = broken_promises(source, options, mix)
            for path, text in originals.items():
                path.write_text(text)
            by = ", ".join(f"{checker} {count}" for checker, count in caught.most_common())
            print(f"| {name} | {caught.total()} of {seeds_run} | {by} |", flush=True)
            missed += not caught
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())

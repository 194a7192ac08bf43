"""What Bellows is measured against: its first version, and three other ways of moving tiles. Those
keep none of the promises, so they are no part of the product, and that version was the last to have
them."""

import subprocess
import sys

METHODS = {"first", "stopping", "storm", "handover"}
COMMIT = "9af6f78"


def build(root):
    """Returns the folder of that commit's programs, which are built once."""
    source = root / "out" / f"rivals-{COMMIT}"
    if not (source / "CMakeLists.txt").exists():
        archive = subprocess.run(["git", "-C", root, "archive", COMMIT], capture_output=True)
        if archive.returncode != 0:
            sys.exit(
                f"{', '.join(sorted(METHODS))} are built from commit {COMMIT}, which this copy "
                "lacks: fetch the whole history, give --rivals-bin, or choose others with --move-by"
            )
        source.mkdir(parents=True, exist_ok=True)
        subprocess.run(["tar", "-x", "-C", source], input=archive.stdout, check=True)
    subprocess.run(["cmake", "--preset", "release", "--log-level=WARNING"], cwd=source, check=True)
    subprocess.run(["ninja", "-C", source / "build", "bellows", "wave", "kestrel"], check=True)
    return source / "build/bin"

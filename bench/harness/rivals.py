"""The ways of moving tiles that shadows are measured against. They keep none of the promises, so
they are no part of the product, and are built from the last commit that had them."""

import subprocess
import sys

METHODS = {"stopping", "storm", "handover"}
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

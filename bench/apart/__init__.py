"""Plays a scenario on separate machines that share only a file system. See bench/README.md."""

import sys
from pathlib import Path

# The record is the one that the fault tests keep, so that their checker can judge it.
sys.path.append(str(Path(__file__).resolve().parents[2] / "tests" / "faults"))

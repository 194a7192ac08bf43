"""Runs real jobs, breaks them, and records what their clients see."""

import sys
from pathlib import Path

# The network is built from the benchmarks' namespaces.
sys.path.append(str(Path(__file__).resolve().parents[3]))

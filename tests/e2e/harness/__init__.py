"""Drives real Bellows jobs through the `bellows` command, as a user or a scheduler would."""

from .events import History
from .flaky_disk import FlakyDisk
from .job import Job
from .processes import Process, children_of, is_alive, status_field, wait_until
from .programs import BIN, program
from .workloads import (
    BALLAST,
    CONVERGE,
    GAUNTLET,
    HEAT,
    KESTREL,
    Workload,
    bring_to_an_end,
    put_end_near,
)

__all__ = [
    "BALLAST",
    "BIN",
    "CONVERGE",
    "GAUNTLET",
    "HEAT",
    "KESTREL",
    "FlakyDisk",
    "History",
    "Job",
    "Process",
    "Workload",
    "bring_to_an_end",
    "children_of",
    "is_alive",
    "program",
    "put_end_near",
    "status_field",
    "wait_until",
]

"""Drives real Bellows jobs through the `bellows` command, as a user or a scheduler would."""

from .events import History
from .job import Job
from .processes import Process, is_alive, wait_until
from .programs import BIN, program

__all__ = ["BIN", "History", "Job", "Process", "is_alive", "program", "wait_until"]

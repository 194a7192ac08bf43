"""Rounds that a campaign never draws. Each scene is a class, and is named by it in lower case."""

from . import (
    alone,
    fetches,
    ledgers,
    long_jobs,
    losses,
    outsiders,
    programs,
    releases,
    sickness,
    sizes,
    slurm,
    stops,
    witnesses,
)

_PARTS = (
    stops,
    losses,
    sickness,
    releases,
    ledgers,
    sizes,
    outsiders,
    programs,
    alone,
    slurm,
    long_jobs,
    fetches,
    witnesses,
)
SCENES = {scene.__name__.lower(): scene for part in _PARTS for scene in part.SCENES}

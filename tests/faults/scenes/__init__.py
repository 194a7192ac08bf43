"""Rounds that a campaign never draws. Each scene is a class, and is named by it in lower case."""

from . import ledgers, losses, outsiders, releases, sickness, sizes, stops

SCENES = {
    scene.__name__.lower(): scene
    for part in (stops, losses, sickness, releases, ledgers, sizes, outsiders)
    for scene in part.SCENES
}

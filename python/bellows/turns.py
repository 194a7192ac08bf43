"""Keeps a call that may write to the program's objects apart from all other interpreted calls.

It may put back what it has changed, but no other call may compute with that meanwhile. No write to
an object can be caught as it happens. See journal/calls-take-turns.md.
"""

import threading
from collections.abc import Callable, Iterable
from typing import Any

from bellows import native, writers


class Room:
    """For one writer, or any number of readers. A call may end on another thread."""

    def __init__(self) -> None:
        self._entry = threading.Lock()  # Whoever waits for the room holds it, and is not overtaken.
        self._room = threading.Lock()
        self._counting = threading.Lock()
        self._readers = 0

    def enter(self, is_writer: bool) -> None:
        with self._entry:
            with self._counting:
                self._readers += not is_writer
                is_first = is_writer or self._readers == 1
            if is_first:
                self._room.acquire()

    def leave(self, is_writer: bool) -> None:
        with self._counting:
            self._readers -= not is_writer
            if is_writer or self._readers == 0:
                self._room.release()


class Turn:
    """Of one call."""

    __slots__ = ("_room", "_is_writer")

    def __init__(self, room: Room, is_writer: bool) -> None:
        self._room, self._is_writer = room, is_writer

    def __enter__(self) -> "Turn":
        self._room.enter(self._is_writer)
        return self

    def __exit__(self, *_: object) -> None:
        self._room.leave(self._is_writer)

    def stand_aside(self, wait: Callable[..., Any], *arguments: Any) -> Any:
        """For a loop, while it waits for a superstep."""
        self._room.leave(self._is_writer)
        try:
            return wait(*arguments)
        finally:
            self._room.enter(self._is_writer)


class Turns:
    def __init__(self, functions: Iterable[Callable[..., Any]]) -> None:
        self._room = Room()
        self._changeable = {
            id(one): [name.encode(errors="replace") for name in writers.changeable_by(one)]
            for one in functions
        }

    def of(self, function: Callable[..., Any]) -> Turn:
        return Turn(self._room, not all(map(native.is_vouched_for, self._changeable[id(function)])))

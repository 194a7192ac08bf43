"""Lets a job see every read, seek and write in the files that the script has left open.

A file's position is not saved, so a job stops a call that reads on without a seek. What Python
serves from a buffer would pass it by. See journal/open-files.md.
"""

import builtins
import contextlib
import functools
import gc
import io
import sys
import weakref
from collections.abc import Callable
from typing import Any

from bellows import held_writes

_WRITER_TYPES = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)
_ARCHIVES: dict[tuple[str, str], Callable[[Any], bool]] = {
    ("gzip", "GzipFile"): lambda file: not file.closed and file.writable() and _is_real(file),
    ("bz2", "BZ2File"): lambda file: file.writable() and _is_real(file),
    ("lzma", "LZMAFile"): lambda file: file.writable() and _is_real(file),
    ("zipfile", "ZipFile"): lambda file: file.mode != "r" and _is_real(file.fp),
    ("scipy.io", "netcdf_file"): lambda file: file.mode != "r" and _is_real(file.fp),
}
_writers: dict[int, weakref.ref[Any]] = {}


def _is_real(file: Any) -> bool:
    """Raises ValueError or AttributeError for one that is closed or in memory."""
    return bool(file.fileno() >= 0)


def _is_open_file(stream: object) -> bool:
    if not isinstance(stream, io.BufferedReader) or not isinstance(stream.raw, io.FileIO):
        return False
    return not stream.closed and stream.seekable()


def _drop_text(text: io.TextIOWrapper) -> None:
    position = text.buffer.tell()
    with contextlib.suppress(OSError):  # After next(), Python does not know the exact one.
        position = text.tell()
    text.seek(position)


def drop_all() -> None:
    """From now on no file that is open reads ahead."""
    streams = [
        one for one in gc.get_objects() if type(one) in (io.TextIOWrapper, io.BufferedReader)
    ]
    for stream in streams:
        if isinstance(stream, io.TextIOWrapper) and _is_open_file(stream.buffer):
            _drop_text(stream)
    for stream in filter(_is_open_file, streams):
        stream.raw.seek(stream.tell())
        io.BufferedReader.__init__(stream, stream.raw, buffer_size=1)


def _follow(stream: Any) -> None:
    with contextlib.suppress(OSError, ValueError, AttributeError):  # It is closed, or no file.
        if stream.writable() and stream.fileno() > 2:
            key = id(stream)
            _writers[key] = weakref.ref(stream, functools.partial(_writers.pop, key))


def refuse_open_archives() -> None:
    """Each process would go on from its own idea of what the file holds."""
    kinds = {
        id(getattr(sys.modules[module], name)): is_being_written
        for (module, name), is_being_written in _ARCHIVES.items()
        if hasattr(sys.modules.get(module), name)
    }
    for one in gc.get_objects():
        if id(type(one)) in kinds:
            with contextlib.suppress(AttributeError, ValueError):  # It is closed, or half made.
                if kinds[id(type(one))](one):
                    sys.exit(
                        f"a {type(one).__name__} is open for writing at run(), so every node would "
                        "write its file and spoil it; let the loop open and close it in one call"
                    )


def follow_writers() -> None:
    """Flushes the files that are open for writing, and keeps track of those and of later ones."""
    plain_open = io.open

    @functools.wraps(plain_open)
    def open_and_follow(*arguments: Any, **options: Any) -> Any:
        stream = plain_open(*arguments, **options)
        _follow(stream)
        return stream

    for stream in gc.get_objects():
        if type(stream) in _WRITER_TYPES:
            _follow(stream)
    for module in (builtins, io):
        setattr(module, "open", open_and_follow)
    for reference in list(_writers.values()):
        if isinstance(text := reference(), io.TextIOWrapper) and "".encode(text.encoding):
            text.write("")  # Or each process would begin with a byte-order mark.
    flush_writers()
    held_writes.release_before_threads()
    for reference in list(_writers.values()):
        if isinstance(shared := reference(), io.TextIOWrapper):
            held_writes.share_text(shared)
        elif shared is not None:
            held_writes.share(shared)


def flush_writers() -> None:
    """Before the loop waits, since another process may be the one to go on."""
    for reference in list(_writers.values()):
        with contextlib.suppress(ValueError):  # It has been closed or detached.
            if (stream := reference()) is not None:
                stream.flush()

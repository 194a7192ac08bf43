"""Lets a job see every read and seek in the files that the script has left open.

A file's position is not saved, so a job stops a call that reads on without a seek. What Python
serves from a buffer would pass it by. See journal/open-files.md.
"""

import contextlib
import gc
import io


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

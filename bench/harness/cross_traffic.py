"""Another job's traffic: a steady TCP flow each way through one rack's uplink."""

import socket
import struct
import threading

from .scenario import PAYLOAD_SHARE

_SO_MAX_PACING_RATE = 47
_CHUNK_BYTES = 128 * 1024


class CrossTraffic:
    def __init__(self, core_address, switch, mbit):
        self.bytes_into_rack = 0  # As on the wire, with headers.
        with socket.create_server((core_address, 0)) as listener:
            with switch.entered():
                in_rack = socket.create_connection(listener.getsockname())
            in_core, _ = listener.accept()
        rate = struct.pack("Q", int(mbit * 125_000 * PAYLOAD_SHARE))
        for end in (in_rack, in_core):
            end.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, rate)
            threading.Thread(target=self._send, args=(end,), daemon=True).start()
            threading.Thread(target=self._receive, args=(end, end is in_rack), daemon=True).start()

    @staticmethod
    def _send(end):
        while True:
            end.sendall(bytes(_CHUNK_BYTES))

    def _receive(self, end, in_rack):
        while data := end.recv(_CHUNK_BYTES, socket.MSG_WAITALL):
            if in_rack:
                self.bytes_into_rack += len(data) / PAYLOAD_SHARE

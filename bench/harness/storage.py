"""An ideal shared filesystem for MPI's checkpoints: in memory, and limited only by the links."""

import socket
import socketserver
import struct
import threading

import numpy

_REQUEST = struct.Struct("9q")  # Write or read, fields, the grid's side, and a box's two corners.


class Storage(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 4096

    def __init__(self, address):
        super().__init__((address, 0), _Handler)
        self.port = self.server_address[1]
        self._state = None
        self._lock = threading.Lock()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def state(self, fields, side):
        with self._lock:
            if self._state is None:
                self._state = numpy.empty((fields, side, side, side), numpy.float32)
            return self._state


class _Handler(socketserver.BaseRequestHandler):
    def handle(self):
        write, fields, side, i0, j0, k0, i1, j1, k1 = _REQUEST.unpack(self._receive(_REQUEST.size))
        for field in self.server.state(fields, side):
            box = field[k0:k1, j0:j1, i0:i1]
            if write:
                box[:] = numpy.frombuffer(self._receive(box.nbytes), box.dtype).reshape(box.shape)
            else:
                self.request.sendall(numpy.ascontiguousarray(box))
        if write:
            self.request.sendall(b"\0")

    def _receive(self, size):
        return self.request.recv(size, socket.MSG_WAITALL)

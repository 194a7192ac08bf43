"""Another user's traffic, which takes what TCP gives it. Run as a script, it is one end of that."""

import socket
import sys
import threading

PORT = 5201  # In a namespace of the rig's own.
_BLOCK = bytes(1 << 16)


def _send(flow):
    while True:
        flow.sendall(_BLOCK)


def _receive(flow):
    while flow.recv(len(_BLOCK)):
        pass


def main(role, address, flows):
    """The `node` end prints a line once it listens. Each flow carries data both ways."""
    if role == "node":
        server = socket.create_server((address, PORT))
        print(flush=True)
    for _ in range(int(flows)):
        flow = server.accept()[0] if role == "node" else socket.create_connection((address, PORT))
        flow.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        for task in (_send, _receive):
            threading.Thread(target=task, args=[flow]).start()


if __name__ == "__main__":
    main(*sys.argv[1:])

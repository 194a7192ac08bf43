"""Sends garbage, a flood and another job's certificate to ports, and prints any that answers.

Usage: stranger.py CREDENTIALS HOST:PORT...
"""

import contextlib
import os
import socket
import ssl
import sys
from concurrent.futures import ThreadPoolExecutor

_FLOOD = 100


def pester(credentials, port):
    host, number = port.split(":")
    with contextlib.suppress(OSError), contextlib.ExitStack() as flood:

        def call():
            return flood.enter_context(socket.create_connection((host, int(number)), timeout=1))

        for count in range(_FLOOD):
            with contextlib.suppress(ConnectionResetError, BrokenPipeError):
                call().send(os.urandom(count % 4 * 500))
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(f"{credentials}/certificate.pem", f"{credentials}/key.pem")
        with context.wrap_socket(call()) as line:
            line.send(b"GET /version HTTP/1.0\r\n\r\n")
            if line.recv(1):
                print(port)


if __name__ == "__main__":
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda port: pester(sys.argv[1], port), sys.argv[2:]))

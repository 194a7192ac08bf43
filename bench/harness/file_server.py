"""Puts a job's checkpoints on a network filesystem, which each node reaches over its own link."""

import socket
import subprocess
import threading

_SFTP_SERVER = "/usr/lib/openssh/sftp-server"
_COHERENT = "dir_cache=no,attr_timeout=0,entry_timeout=0"


class FileServer:
    """Serves SFTP with no SSH around it, so it listens only inside the testbed's own network."""

    def __init__(self, address, folder):
        folder.mkdir(exist_ok=True)
        self._listener = socket.create_server((address, 0), backlog=4096)
        options = f"directport={self._listener.getsockname()[1]},{_COHERENT}"
        mount = f'sshfs -o {options} {address}:"$0" "$0" && exec "$@"'
        # Put before a command, runs it with the folder mounted from this server.
        self.launcher = ["unshare", "--mount", "sh", "-c", mount, str(folder)]
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self):
        while True:
            with self._listener.accept()[0] as client:
                client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                subprocess.Popen([_SFTP_SERVER], stdin=client, stdout=client)

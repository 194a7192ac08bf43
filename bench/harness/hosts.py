"""Where nodes run. A site is a list of hosts and the address at which they reach the driver."""

import tomllib
from dataclasses import dataclass
from pathlib import Path

from .processes import RunFailed


@dataclass(frozen=True)
class Host:
    name: str
    address: str
    launcher: list[str]  # Put before a command, runs it on this host.
    rack: str | None = None


class GivenSite:
    """Hosts that exist already, from a file. Their links are as their owner made them."""

    runs_nodes_here = False

    def __init__(self, path, count):
        given = tomllib.loads(Path(path).read_text())
        self.driver_address = given["driver_address"]
        hosts = [Host(**host) for host in given["host"]]
        self.hosts = [hosts[slot % len(hosts)] for slot in range(count)]

    def cut_power(self, slot):
        raise RunFailed("only the testbed can cut a host's power")

    def bytes_sent(self, slot):
        return None

    def measurements(self):
        return {}

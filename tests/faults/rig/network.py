"""Where nodes live: on loopback, or each in a namespace behind a capped link that can be cut.

    node --link-- router, where the ledger and the clients are
"""

import itertools
import shutil
import subprocess
import sys
import threading
from typing import NamedTuple

from bench.harness.namespace import Namespace

from . import delay_line, neighbour
from .processes import spawn

_NODES = "10.1.0.0/16"
# With one hardware address everywhere there is no ARP, which would make a one-way cut two-way.
_CABLE_END = "address 02:00:00:00:00:01 mtu 1500 gso_max_size 6000"


class Place(NamedTuple):
    address: str
    launcher: tuple


def why_no_namespaces():
    """None if this process can build a `Network`."""
    if not shutil.which("tc"):
        return "needs tc and ip, from iproute2"
    try:
        Namespace.create().close()
    except OSError as error:
        return f"needs root, for network namespaces: {error.strerror}"
    return None


class Loopback:
    """Or any other address of this machine."""

    def __init__(self, address=None):
        self.core = Place(address or "127.0.0.1", ())

    def place(self):
        return self.core

    def close(self):
        pass


class Network:
    def __init__(self, mbit):
        self.mbit = mbit
        self._lock = threading.Lock()
        self._preferences = itertools.count(100)
        self._nodes, self._delay_line = {}, None
        self._router = Namespace.create()
        self._router.set("ipv4/ip_forward", 1)
        for device in ("all", "default"):
            self._router.set(f"ipv4/conf/{device}/rp_filter", 0)
        # Cuts are rules, and must come before the rule that delivers to the router itself.
        rules = ["rule add pref 32000 lookup local", "rule del pref 0"]
        self._router.batch("ip", ["link set lo up", "addr add 10.0.0.1/32 dev lo", *rules])
        self.core = Place("10.0.0.1", ("nsenter", f"--net={self._router.path}"))

    def place(self):
        node = Namespace.create()
        with self._lock:
            number = len(self._nodes)
            address, port = f"10.1.{number // 250}.{1 + number % 250}", f"port{number}"
            self._nodes[address] = node, port
        far_end = f"peer name eth0 {_CABLE_END} netns {node.path}"
        self._router.batch(
            "ip",
            [
                f"link add {port} {_CABLE_END} type veth {far_end}",
                f"link set {port} arp off up",
                f"route add {address}/32 dev {port} src {self.core.address}",
            ],
        )
        node.batch(
            "ip",
            [
                "link set lo up",
                "link set eth0 arp off up",
                f"addr add {address}/32 dev eth0",
                "route add default dev eth0",
            ],
        )
        self.cap(address, self.mbit)
        return Place(address, ("nsenter", f"--net={node.path}"))

    def cap(self, address, mbit):
        node, port = self._nodes[address]
        shape = f"root tbf rate {int(mbit * 1e6)}bit burst 12000 limit 50000"
        node.batch("tc", [f"qdisc replace dev eth0 {shape}"])
        self._router.batch("tc", [f"qdisc replace dev {port} {shape}"])

    def spoil(self, delay_s, loss):
        """From now on, what nodes send each other is late, and that share of it is lost."""
        line = [*self.core.launcher, sys.executable, delay_line.__file__, "late", delay_s, loss]
        self._delay_line = spawn(line, stdout=subprocess.PIPE)
        assert self._delay_line.stdout.readline(), "no TUN device could be made"
        self._router.batch(
            "ip",
            [
                "link set late up",
                "route add default dev late table 7",
                "rule add pref 30000 iif late lookup main",
                f"rule add pref 30001 from {_NODES} to {_NODES} lookup 7",
            ],
        )

    def crowd(self, place, flows):
        """Fills a node's link both ways with another user's TCP. Returns a cure."""

        def start(launcher, role):
            line = [*launcher, sys.executable, neighbour.__file__, role, place.address, flows]
            return spawn(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

        ends = [start(place.launcher, "node")]
        assert ends[0].stdout.readline(), "the neighbour did not start"
        ends.append(start(self.core.launcher, "far"))

        def cure():
            for end in ends:
                end.kill()
                end.communicate()

        return cure

    def drop(self, pairs):
        """Silently loses what is sent from the first of each pair to the second. Returns a cure."""
        return self._add_rules([f"from {source} to {to} blackhole" for source, to in pairs])

    def split(self, side, *, mute, deaf, from_core):
        """Cuts some addresses off from all other nodes, present and future. Returns a cure."""
        rules = [f"from {a} to {b} lookup main" for a, b in itertools.permutations(side, 2)]
        for address in side:
            rules += [f"from {address} to {_NODES} blackhole"] * mute
            rules += [f"from {_NODES} to {address} blackhole"] * deaf
            rules += [f"from {address} to {self.core.address} blackhole"] * from_core
        return self._add_rules(rules)

    def refuse(self, side, *, outward, inward):
        """Resets the connections between some addresses and all other nodes. Returns a cure."""
        table, group = f"ip wall{next(self._preferences)}", "{ " + ", ".join(side) + " }"
        ways = [("saddr", "daddr")] * outward + [("daddr", "saddr")] * inward
        lines = [f"add table {table}"]
        lines += [f"add chain {table} wall {{ type filter hook forward priority 0; }}"]
        reset = "meta l4proto tcp reject with tcp reset"
        for near, far in ways:
            lines += [f"add rule {table} wall ip {near} {group} ip {far} != {group} {reset}"]
        self._nft(lines)
        return lambda: self._nft([f"delete table {table}"])

    def wall_in(self, address):
        """Drops the calls that come to an address, but not those that it makes. Returns a cure."""
        table, call = f"ip wall{next(self._preferences)}", "tcp flags & (syn | ack) == syn"
        lines = [f"add table {table}"]
        lines += [f"add chain {table} wall {{ type filter hook forward priority 0; }}"]
        self._nft([*lines, f"add rule {table} wall ip daddr {address} {call} drop"])
        return lambda: self._nft([f"delete table {table}"])

    def close(self):
        if self._delay_line:
            self._delay_line.kill()
            self._delay_line.communicate()
        for namespace in (self._router, *(node for node, _ in self._nodes.values())):
            namespace.close()

    def _nft(self, lines):
        line = [*self.core.launcher, "nft", "-f", "-"]
        subprocess.run(line, input="\n".join(lines), text=True, check=True)

    def _add_rules(self, rules):
        numbered = [(next(self._preferences), rule) for rule in rules]
        self._router.batch("ip", [f"rule add pref {number} {rule}" for number, rule in numbered])
        return lambda: self._router.batch("ip", [f"rule del pref {n}" for n, _ in numbered])

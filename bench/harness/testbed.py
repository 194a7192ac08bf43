"""A cluster on one machine: each node in a network namespace, behind capped links.

    node --link-- rack switch --uplink-- core, where the driver, the ledger and storage are

Switches route rather than bridge, as those of most clusters do. A bridge would flood each
address lookup to a thousand ports, which costs more than the job's own traffic.
"""

import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .cross_traffic import CrossTraffic
from .hosts import Host
from .namespace import Namespace

LEAST_QUEUE_BYTES = 32 * 1514
SAMPLE_EVERY_S = 0.25
SAMPLE_LINKS_EVERY_S = 1
# A switch's address is on none of its ports, and namespaces inherit the machine's setting.
ANSWER_FOR_ANY_ADDRESS = ("ipv4/conf/all/arp_ignore", 0)


def _batch_bytes(mbit):
    """What may pass as one piece. Frame by frame, the kernel would need cores that we lack."""
    return int(min(max(mbit * 125_000 * 0.002, 4 * 1514), 65536))


def _switch_address(rack):
    return f"10.{rack + 1}.0.1"


def _bytes_sent_by_device():
    lines = Path("/proc/thread-self/net/dev").read_text().splitlines()[2:]
    rows = (line.replace(":", " ").split() for line in lines)
    return {row[0]: int(row[9]) for row in rows}


class Testbed:
    """Builds itself around the caller's namespace, which must be a fresh one."""

    runs_nodes_here = True
    driver_address = "10.0.0.1"

    def __init__(self, scenario):
        self._scenario = scenario
        self._batch_bytes = _batch_bytes(scenario.host_mbit())
        self._core = Namespace.current()
        self._core.set("ipv4/ip_forward", 1)
        self._core.set(*ANSWER_FOR_ANY_ADDRESS)
        self._core.batch(
            "ip",
            [
                "link set lo up",
                "link add driver up type bridge",
                f"addr add {self.driver_address}/32 dev driver",
            ],
        )
        self._switches = []
        self._samples = []
        self._link_samples = []
        self._cross = []
        self._networks = []  # For each slot.
        self.hosts = []
        slots = scenario.slots()
        per_rack = scenario.rack_nodes if scenario.oversubscription else slots
        for first in range(0, slots, per_rack):
            self._add_rack(range(first, min(first + per_rack, slots)))
        if any(resize.release for resize in scenario.resizes) and scenario.host_nodes == 1:
            threading.Thread(target=self._sample_links, daemon=True).start()
        if scenario.oversubscription:
            threading.Thread(target=self._sample_uplinks, daemon=True).start()

    def measurements(self):
        """Packets that the switches dropped, and each link's byte counts over time."""
        shown = [switch.batch("tc -s -j", ["qdisc show"]) for switch in self._switches]
        shown.append(self._core.batch("tc -s -j", ["qdisc show"]))
        drops = sum(queue["drops"] for text in shown for queue in json.loads(text))
        return {"drops": drops, "uplinks": list(self._samples), "links": list(self._link_samples)}

    def cut_power(self, slot):
        """From now on nothing that it sends gets past its switch. Unlike a change to its link, this
        needs no program to be run, and so can be done to hundreds at once."""
        self._networks[slot].set("ipv4/ip_default_ttl", 1)

    def network(self, slot):
        return self._networks[slot]

    def bytes_sent(self, slot):
        with self._networks[slot].entered():
            return _bytes_sent_by_device()["eth0"]

    def _namespace(self):
        made = Namespace.create()
        made.set("ipv6/conf/default/disable_ipv6", 1)
        made.set(*ANSWER_FOR_ANY_ADDRESS)
        return made

    def _cap(self, device, mbit):
        rate = mbit * 125_000
        burst = int(max(2 * self._batch_bytes, rate * 0.001))
        limit = int(max(rate * self._scenario.queue_s, LEAST_QUEUE_BYTES))
        return (
            f"qdisc add dev {device} root tbf rate {int(rate * 8)}bit burst {burst} limit {limit}"
        )

    def _cable(self, near, far, namespace):
        size = f"mtu 1500 gso_max_size {self._batch_bytes}"
        return f"link add {near} {size} up type veth peer name {far} {size} netns {namespace.path}"

    def _route(self, to, via, device):
        return f"route add {to} via {via} dev {device} onlink congctl {self._scenario.tcp}"

    def _add_rack(self, slots):
        rack = len(self._switches)
        switch = self._add_switch(rack)
        sharing = self._scenario.host_nodes
        nodes = [self._namespace() for _ in slots[::sharing]]
        addresses = [f"10.{rack + 1}.{1 + i // 250}.{1 + i % 250}" for i in range(len(nodes))]
        switch.batch(
            "ip",
            [self._cable(f"port{i}", "eth0", node) for i, node in enumerate(nodes)]
            + [f"route add {to}/32 dev port{i}" for i, to in enumerate(addresses)],
        )
        switch.batch(
            "tc",
            [self._cap(f"port{i}", self._scenario.host_mbit()) for i in range(len(nodes))],
        )
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self._connect_node, nodes, addresses, [rack] * len(nodes)))
        name = f"rack{rack}" if self._scenario.oversubscription else None
        for slot in slots:
            index = (slot - slots[0]) // sharing
            launcher = [*self._pinning(slot), "nsenter", f"--net={nodes[index].path}"]
            host = f"host{slots[index * sharing]}"
            self.hosts.append(Host(host, addresses[index], launcher, name))
            self._networks.append(nodes[index])

    def _pinning(self, slot):
        if not self._scenario.pinned:
            return []
        cores, threads = sorted(os.sched_getaffinity(0)), self._scenario.threads
        own = (cores[(slot * threads + i) % len(cores)] for i in range(threads))
        return ["taskset", "--cpu-list", ",".join(map(str, own))]

    def _add_switch(self, rack):
        switch = self._namespace()
        self._switches.append(switch)
        address, port = _switch_address(rack), f"rack{rack}"
        switch.set("ipv4/ip_forward", 1)
        self._core.batch(
            "ip",
            [
                self._cable(port, "uplink", switch),
                self._route(f"10.{rack + 1}.0.0/16", address, port),
            ],
        )
        switch.batch(
            "ip",
            [
                "link set lo up",
                "link set uplink up",
                f"addr add {address}/32 dev lo",
                self._route("default", self.driver_address, "uplink"),
            ],
        )
        if mbit := self._scenario.uplink_mbit():
            self._core.batch("tc", [self._cap(port, mbit)])
            switch.batch("tc", [self._cap("uplink", mbit)])
            if share := self._scenario.cross_traffic:
                self._cross.append(CrossTraffic(self.driver_address, switch, mbit * share))
        return switch

    def _connect_node(self, node, address, rack):
        node.batch(
            "ip",
            [
                "link set lo up",
                "link set eth0 up",
                f"addr add {address}/32 dev eth0",
                self._route("default", _switch_address(rack), "eth0"),
            ],
        )
        node.batch("tc", [self._cap("eth0", self._scenario.host_mbit())])

    def _sample_links(self) -> None:
        while True:
            into_slot: list[int] = []
            for switch in self._switches:
                with switch.entered():
                    sent = _bytes_sent_by_device()
                ports = sum(name.startswith("port") for name in sent)
                into_slot += [sent[f"port{i}"] for i in range(ports)]
            self._link_samples.append({"t": time.time(), "into_slot": into_slot})
            time.sleep(SAMPLE_LINKS_EVERY_S)

    def _sample_uplinks(self):
        while True:
            sent = _bytes_sent_by_device()
            self._samples.append(
                {
                    "t": time.time(),
                    "into_rack": [sent[f"rack{rack}"] for rack in range(len(self._switches))],
                    "cross": [flow.bytes_into_rack for flow in self._cross],
                }
            )
            time.sleep(SAMPLE_EVERY_S)

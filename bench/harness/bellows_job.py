"""Drives a job through the `bellows` command alone, as a scheduler would."""

import json
import time

from .file_server import FileServer
from .job import Job
from .processes import Process, RunFailed, follow_lines, output_of

# An unpaced transfer can starve a connection for longer than the usual failure timeout. The job
# would then go back to a save and begin the transfer again, which is not these designs' best.
PATIENT = ["--failure-timeout", "120"]
CREATE_OPTIONS = {
    "shadows": [],
    "first": [],
    "unsaved": ["--save-every", "0"],
    "handover": ["--move-by", "handover"],
    "stopping": ["--move-by", "stopping", *PATIENT],
    "storm": ["--move-by", "storm", *PATIENT],
}


def create_arguments(scenario, bellows, program):
    tiling = scenario.tiling_options(bellows)
    options = ["--nodes", scenario.nodes, *scenario.create_options, *tiling]
    if "--unchecked" in output_of([bellows, "create", "--help"]):  # The first version lacks it.
        options += ["--unchecked", "WAVE_SLOWDOWN"]
    return [*options, "--", program, *scenario.answer_arguments(), *scenario.cost_arguments()]


def node_arguments(scenario, name, host):
    return [
        *["--name", name, "--listen", host.address, "--host-id", host.name],
        *["--threads", scenario.threads, "--memory", f"{scenario.memory_mib()}M"],
        *(["--rack", host.rack] if host.rack else []),
        *(["--link-mbit", scenario.link_mbit] if scenario.hint else []),
    ]


class BellowsJob(Job):
    def __init__(self, scenario, site, folder, programs, method):
        super().__init__(scenario, site, folder, programs)
        self._method = method
        self._processes = {}
        self._killed = set()
        self._sent_when_released = {}
        self._mounting = []

    def start(self, slots):
        arguments = create_arguments(
            self.scenario, self.programs["bellows"], self.programs["program"]
        )
        output_of(self._command("create", *CREATE_OPTIONS[self._method], *arguments))
        (self.folder / "scratch").mkdir()
        if self.scenario.file_server and self.site.runs_nodes_here:
            checkpoints = self.folder / "job/checkpoints"
            self._mounting = FileServer(self.site.driver_address, checkpoints).launcher
        Process(
            self._command("ledger", "--listen", self.site.driver_address),
            self.folder / "ledger.log",
        )
        for slot in slots:
            self._start(self.add_node(slot))
        follow_lines(self._command("events", "--follow"), self._on_event)

    def grant(self, request, slots):
        """Like MPI, the design that stops does so once, after the last of a grant in dribs."""
        gathered = []
        for slot in slots:
            node = self.add_node(slot)
            request.granted.append(node.name)
            if self._method == "stopping":
                gathered.append(node)
            else:
                self._start(node)
        for node in gathered:
            self._start(node)

    def release(self, request, count, within_s):
        command = self._command("release", "--any", count, "--within", within_s, "--json")
        reply = json.loads(output_of(command))
        request.released, request.estimate_s = reply["names"], reply["estimate_s"]

    def add(self, slot):
        self._start(self.add_node(slot))

    def give_notice(self, nodes, within_s):
        """Does not wait for the reply, which a recovery would hold up."""
        names = ",".join(node.name for node in nodes)
        command = self._command("release", "--names", names, "--within", within_s)
        Process(command, self.folder / f"release-{nodes[0].name}.log")

    def kill(self, node):
        self._kill(node, cuts_power=False)

    def crash(self, request, count, draw):
        """Kills nodes that worked before the request, and are to work after it, host by host."""
        moving = {*request.granted, *request.released}
        working = [node for node in self.present() if node.name not in moving]
        each = min(count, self.scenario.host_nodes)
        hosts = {node.slot // each for node in draw.sample(working, count // each)}
        victims = [node for node in working if node.slot // each in hosts]
        request.crashed_at = time.time()
        for victim in victims:
            self._kill(victim, request.cuts_power)

    def settled(self, request):
        """Whether the request is met, and a superstep has ended with no resize under way."""
        layout = self.steps[-1]["layout"]
        staying = [self.nodes[name] for name in request.granted if not self.nodes[name].left]
        first_layouts = [node.first_layout for node in staying]
        if any(first is None or first > layout for first in first_layouts):
            return False
        if any(self.nodes[name].left is None for name in request.released):
            return False
        if request.crashed_at and not self.events_of("rollback", since=request.crashed_at):
            return False
        closed = self.events_of("resize_commit", "resize_abort")
        still_open = {e["resize"] for e in self.events_of("resize_begin", since=request.t)}
        still_open -= {e["resize"] for e in closed}
        return not still_open and all(e.get("layout", 0) <= layout for e in closed)

    def count_copies(self, request):
        staying = {node.name for node in self.present()}
        holders = self._layout()["holders"]
        request.least_copies = min((len(staying.intersection(h)) for h in holders), default=0)

    def check(self):
        """Notes the nodes that have exited. Returns whether the job is over."""
        for node in self.present():
            process = self._processes.get(node.name)
            if process is None or process.ended is None:
                continue
            node.left = process.ended
            if (before := self._sent_when_released.get(node.name)) is not None:
                node.bytes_after_release = self.site.bytes_sent(node.slot) - before
            if self.site.runs_nodes_here:
                node.peak_rss_mib = process.usage.ru_maxrss / 1024
                node.cpu_s = process.usage.ru_utime + process.usage.ru_stime
            if process.exit_code != 0 and node.name not in self._killed:
                raise RunFailed(f"node {node.name} exited with {process.exit_code}")
        return not self.present()

    def finish(self):
        self.wait_until("every node had exited", lambda: not self.present())
        self.events = [json.loads(line) for line in output_of(self._command("events")).splitlines()]

    def _command(self, verb, *arguments):
        return [self.programs["bellows"], verb, str(self.folder / "job"), *map(str, arguments)]

    def _layout(self):
        return json.loads(output_of(self._command("layout", "--json")))

    def _start(self, node):
        scenario, host = self.scenario, self.site.hosts[node.slot]
        command = self._command(
            "node",
            *node_arguments(scenario, node.name, host),
            *(["--preemptible"] if node.slot < scenario.preemptible else []),
            *(["--scratch", self.folder / "scratch"] if self.site.runs_nodes_here else []),
        )
        self._processes[node.name] = Process(
            host.launcher + self._mounting + command,
            self.folder / f"{node.name}.log",
            {"WAVE_SLOWDOWN": str(scenario.slowdown_of(node.slot))},
        )

    def _kill(self, node, cuts_power):
        if cuts_power:
            self.site.cut_power(node.slot)
        self._killed.add(node.name)
        self._processes[node.name].kill()

    def _on_release(self, node):
        if any(each.cuts_power and node.name in each.released for each in self.requests):
            self._kill(node, cuts_power=True)
        elif self.scenario.host_nodes == 1:
            self._sent_when_released[node.name] = self.site.bytes_sent(node.slot)

    def _on_event(self, line):
        event = json.loads(line)
        if event["event"] == "released":
            self._on_release(self.nodes[event["node"]])
        if event["event"] == "resize_commit":
            self._note_owners()
        self.note(event)

    def _note_owners(self):
        try:
            layout = self._layout()
        except RunFailed:
            return  # The job is ending. A newcomer that is never seen to own tiles fails the run.
        for name in set(layout["owners"]):
            if self.nodes[name].first_layout is None:
                self.nodes[name].first_layout = layout["layout"]

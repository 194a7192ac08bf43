"""Ways to break a job. Each is noted first. One that lasts returns the function that heals it."""

import contextlib
import functools
import itertools
import os
import shutil
import signal
import threading
import time
from typing import Callable, NamedTuple

from .processes import is_stopped


def flip_a_bit(path):
    with path.open("r+b") as file:
        middle = file.seek(0, 2) // 2
        file.seek(middle)
        byte = file.read(1)
        file.seek(middle)
        file.write(bytes([byte[0] ^ 4]))


def truncate(path):
    with path.open("r+b") as file:
        file.truncate(file.seek(0, 2) // 2)


class Ailment(NamedTuple):
    has_landed: Callable  # Whether a node has met it.
    heal: Callable


class Faults:
    def __init__(self, job, machine):
        self._job = job
        self._ids = map(f"{machine}#{{}}".format, itertools.count(1))
        self._troubles = {}  # The ailments that every node has, with their settings.
        self._admitting = threading.Lock()

    def admit(self, node):
        """Adds a node to the job, with the troubles that all nodes have."""
        with self._admitting:
            self._job.nodes[node.name] = node
            for ailment, setting in self._troubles.items():
                node.chart.afflict(ailment, setting)

    def sicken(self, name, ailment, setting=1):
        """One node is sick, though all others are well. chart.py lists the ailments."""
        chart = self._job.nodes[name].chart

        def afflict():
            chart.afflict(ailment, setting)
            return lambda: chart.cure(ailment)

        return self._charted("sickness", ailment, afflict, lambda: [chart], nodes=[name])

    def trouble(self, ailment, setting=1, names=None):
        """A fault of the program or the site, which makes no node sick. By default all meet it."""

        def charts():
            return [self._job.nodes[name].chart for name in names or list(self._job.nodes)]

        def cure():
            with self._admitting:
                self._troubles.pop(ailment, None)
                for chart in charts():
                    chart.cure(ailment)

        def afflict():
            with self._admitting:
                self._troubles |= {} if names else {ailment: setting}
                for chart in charts():
                    chart.afflict(ailment, setting)
            return cure

        return self._charted("trouble", ailment, afflict, charts, setting=setting)

    def _charted(self, what, ailment, afflict, charts, **details):
        number = next(self._ids)
        heal = self._lasting(what, afflict, number, ailment=ailment, **details)

        def hits():
            return [hits for hits in (chart.hits(ailment) for chart in charts()) if hits[0]]

        @functools.cache
        def note_and_heal():
            if met := hits():
                counts, times = zip(*met)
                self._job.notes.add("landed", fault=number, hits=sum(counts), first=min(times))
            heal()

        return Ailment(lambda: bool(hits()), note_and_heal)

    def kill(self, *names):
        """Returns a time by which they had all been sent the signal."""
        self._note("kill", nodes=names)
        # On a busy machine the job could get over one death before the next. It is far slower to
        # act on a silence.
        for name in names if len(names) > 1 else ():
            self._process(name).signal(signal.SIGSTOP)
        for name in names:
            self._process(name).signal(signal.SIGKILL)
        sent = self._job.notes.add("killed", nodes=names)["t"]
        for name in names:
            self._process(name).kill()
        return sent

    def kill_when_saved(self, name):
        """Kills a node the moment that the next save is reported, and returns that event."""
        client, saves, done = self._job.client, [], threading.Event()

        def react(event):
            if event["event"] == "saved" and not saves:
                saves.append(event)
                self.kill(name)
                done.set()

        client.on_event.append(react)
        try:
            client.wait_until(done.is_set, "a save")
        finally:
            client.on_event.remove(react)
        return saves[0]

    def wipe(self, name):
        """What a scheduler may do to a node that it has been given back."""
        self._note("wipe", nodes=[name])
        self._process(name).kill()
        shutil.rmtree(self._job.nodes[name].scratch, ignore_errors=True)

    def restart(self, name, *, keep_scratch):
        """Kills a node, and starts it again at once under the same name and address."""
        node = self._job.nodes[name]
        self._note("restart", nodes=[name], keep_scratch=keep_scratch)
        node.process.kill()
        if not keep_scratch:
            shutil.rmtree(node.scratch, ignore_errors=True)
        self._job.launch(node)

    def pause(self, name):
        return self._stop("pause", self._process(name).signal, nodes=[name])

    def crawl(self, name, mbit):
        network, address = self._job.network, self._address(name)

        def slow_down():
            network.cap(address, mbit)
            return lambda: network.cap(address, network.mbit)

        return self._lasting("crawl", slow_down, nodes=[name], mbit=mbit)

    def partition(self, names, *, mute=True, deaf=True, from_core=False):
        """Cuts nodes off from the rest; with `from_core`, also from the ledger and the clients."""
        side = [self._address(name) for name in names]
        how = {"mute": mute, "deaf": deaf, "from_core": from_core}
        split = self._job.network.split
        return self._lasting("partition", lambda: split(side, **how), nodes=names, **how)

    def refuse(self, names, *, outward=True, inward=True):
        """A partition by a firewall, which answers what nodes send or are sent with a reset."""
        side = [self._address(name) for name in names]
        how = {"outward": outward, "inward": inward}
        refuse = functools.partial(self._job.network.refuse, side, **how)
        return self._lasting("partition", refuse, nodes=names, refused=True, **how)

    def wall_in(self, name):
        """Other nodes cannot call it, though it can call them."""
        wall_in = functools.partial(self._job.network.wall_in, self._address(name))
        return self._lasting("wall", wall_in, nodes=[name])

    def bad_link(self, one, other, *, both_ways=True):
        pair = self._address(one), self._address(other)
        pairs = [pair, pair[::-1]] if both_ways else [pair]
        drop = self._job.network.drop
        return self._lasting("bad_link", lambda: drop(pairs), nodes=[one, other], both=both_ways)

    def pause_ledger(self, member="first"):
        """etcd has a session of its own, so stopping the command that serves it would not do."""
        etcd = self._job.ledgers[member].child("etcd")
        heal = self._stop("ledger_pause", functools.partial(os.kill, etcd), member=member)
        # A thread that waits for the disk can hold up the signal for all the others.
        self._job.client.wait_until(lambda: is_stopped(etcd), "etcd to stop")
        self._job.notes.add("stopped", member=member)
        return heal

    def kill_ledger(self, member="first"):
        """The cure starts it again, from whatever data it then has."""

        def kill():
            self._job.ledgers[member].kill()
            return lambda: self._job.start_ledger(member)

        return self._lasting("ledger_kill", kill, member=member)

    def kill_run(self):
        self._note("kill_run")
        self._job.runner.kill()
        self._job.runner = None

    def damage_checkpoint(self, step, pattern, spoil):
        """Spoils one file of a checkpoint, and returns it."""
        path = sorted(self._job.path.glob(f"checkpoints/{step:012}-*/{pattern}"))[-1]
        self._note("damage_checkpoint", step=step, file=str(path))
        spoil(path)
        return path

    def spilled(self, name):
        """The files in a node's scratch folder, which come and go."""
        files = []
        with contextlib.suppress(FileNotFoundError):
            for path in self._job.nodes[name].scratch.rglob("*"):
                files += [path] if path.is_file() and path.stat().st_size else []
        return files

    def corrupt_spill(self, name):
        """Flips a bit in each file of a node's scratch folder, and returns how many there were."""
        self._note("corrupt_spill", nodes=[name])
        files = self.spilled(name)
        for path in files:
            with contextlib.suppress(FileNotFoundError, IndexError):
                flip_a_bit(path)
        return len(files)

    def fill_disk(self, folder):
        def fill():
            filler = folder / "filler"
            with filler.open("wb", buffering=0) as file:
                for size in (1 << 20, 1 << 12):
                    try:
                        while file.write(bytes(size)):
                            pass
                    except OSError:
                        continue
            return filler.unlink

        return self._lasting("full_disk", fill)

    def keep_disk_full(self):
        return self._lasting("full_disk", self._job.disk.keep_full)

    def _stop(self, what, send, **details):
        def stop():
            send(signal.SIGSTOP)
            return lambda: send(signal.SIGCONT)

        return self._lasting(what, stop, **details)

    def _lasting(self, what, inflict, number=None, **details):
        number = number or next(self._ids)
        self._note(what, id=number, **details)
        cure = inflict()

        def heal():
            began = time.time()
            cure()
            self._job.notes.add("healed", fault=number, began=began)

        return heal

    def _note(self, what, **details):
        self._job.notes.add("fault", what=what, **details)

    def _process(self, name):
        return self._job.nodes[name].process

    def _address(self, name):
        return self._job.nodes[name].place.address

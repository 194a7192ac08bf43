"""Machines with host names, /etc/hosts and network cards of their own, in namespaces."""

import os
import subprocess

import pytest

from .processes import Process, wait_until


def need_namespaces():
    if subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True).returncode:
        pytest.skip("needs root, to make namespaces")


def after_shell(script):
    """A launcher that runs some shell, and then becomes the command."""
    return ("sh", "-ec", f'{script}; exec "$@"', "-")


def with_own_mounts(script):
    """The same, where the shell may mount things."""
    need_namespaces()
    return ("unshare", "--mount", *after_shell(script))


class Machine:
    def __init__(self, folder, name, hosts=""):
        self.name = name
        (folder / f"{name}.hosts").write_text(f"127.0.0.1 localhost\n{hosts}\n")
        (folder / f"{name}.nsswitch.conf").write_text("hosts: files\n")
        script = f"""
            hostname {name}
            for file in hosts nsswitch.conf; do mount --bind "$0/{name}.$file" /etc/$file; done
            ip link set lo up
            echo up
            exec sleep infinity"""
        command = ["unshare", "--net", "--mount", "--uts", "sh", "-ec", script, str(folder)]
        self.keeper = Process(command, folder / f"{name}-keeper")
        wait_until(lambda: self.keeper.stdout or not self.keeper.running, "a machine")
        assert self.keeper.running, self.keeper.stderr
        spaces = ("--net", "--mount", "--uts")
        self.launcher = ("nsenter", f"--target={self.keeper.pid}", *spaces, f"--wd={os.getcwd()}")

    def ip(self, words):
        return subprocess.check_output([*self.launcher, "ip", *words.split()], text=True)


class Site:
    """Machines, and the switches between them. Nothing leads out of it."""

    def __init__(self, folder):
        need_namespaces()
        self._folder = folder
        self._machines = []
        self._switches = set()
        self.closet = self.machine("closet")  # Has the switches, and their ports MACHINE-CARD.

    def machine(self, name, hosts=""):
        self._machines.append(Machine(self._folder, name, hosts))
        return self._machines[-1]

    def plug(self, machine, card, switch, *addresses):
        if switch not in self._switches:
            self._switches.add(switch)
            self.closet.ip(f"link add {switch} up type bridge")
        port = f"{machine.name}-{card}"
        self.closet.ip(
            f"link add {port} master {switch} up type veth peer {card} netns {machine.keeper.pid}"
        )
        for address in addresses:
            machine.ip(f"address add {address} dev {card} {'nodad' if ':' in address else ''}")
        machine.ip(f"link set {card} up")
        wait_until(lambda: "state UP" in machine.ip(f"link show {card}"), "a link")

    def close(self):
        for machine in self._machines:
            machine.keeper.kill()

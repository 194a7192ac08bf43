"""How the control plane's costs grow with the node count, in the simulator."""

from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullLocator

SIZES = [16, 32, 64, 128, 256, 500, 1000, 2400]
TILES_PER_NODE = 16
NODE_BYTES = 1e9
COLOURS = ["#1b6ca8", "#e08e0b", "#2a9d8f"]


def stories():
    """Each starts at its size, gives back a quarter, gets it again, and loses a node."""
    return {
        f"growth-{nodes}": {
            "nodes": nodes,
            "tiles": nodes * TILES_PER_NODE,
            "state_bytes": nodes * NODE_BYTES,
            "rest_steps": 4,
            "plan_s": 0.1,
            "acts": [
                {"sigterm": nodes // 4, "over_s": 1},
                {"grant": nodes // 4, "over_s": 1},
                {"crash_after_s": 0},
            ],
        }
        for nodes in SIZES
    }


def _at_rest(key, scale=1):
    return lambda figures: figures["rest"][key] * scale


def _in_act(index, key, scale=1):
    return lambda figures: figures["acts"][index][key] * scale


def _in_resizes(key, scale=1):
    return {"reclaim": _in_act(0, key, scale), "grow": _in_act(1, key, scale)}


PANELS = {
    "Latency of a superstep's end (ms)": {
        "barrier": _at_rest("barrier_s", 1e3),
        "reduction": _at_rest("reduction_s", 1e3),
    },
    "Messages a superstep, busiest node": {
        "all": _at_rest("messages"),
        "control": _at_rest("control_messages"),
    },
    "Control kB a superstep, busiest node": {"": _at_rest("control_bytes", 1e-3)},
    "Control messages a resize, busiest node": _in_resizes("control_messages"),
    "Control kB a resize, busiest node": _in_resizes("control_bytes", 1e-3),
    "Open connections, busiest node": {
        "coordinator, after joins": _at_rest("connections"),
        "any other": _at_rest("member_connections"),
    },
    "etcd requests, whole job": _in_resizes("ledger_requests")
    | {"a superstep": _at_rest("ledger_requests")},
    "The record in etcd (kB)": {"during a reclaim": _in_act(0, "record_bytes", 1e-3)},
    "Until stepping (s)": {
        "from the start": lambda figures: figures["start"]["stepping_s"],
        "from a crash": _in_act(2, "recovery_s"),
    },
}
LOGARITHMIC = ("a resize", "connections", "The record")


def _of_idle_nodes(key):
    def most(role):
        return lambda figures: figures[role][key]["most"]

    roles = {"coordinator": "coordinator", "with one small tile": "one_tile", "spare": "spare"}
    return {label: most(role) for label, role in roles.items()}


REAL_PANELS = {
    "Real: private memory, largest (MiB)": _of_idle_nodes("private_mib"),
    "Real: processor, busiest (% of a core)": _of_idle_nodes("cpu_percent"),
}


def draw(sizes, idle, path):
    """`sizes` are the figures of the stories above, and `idle` the lines of bench/idle.py."""
    figure = Figure(figsize=(11, 11), layout="constrained")
    simulated = {figures["story"]["nodes"]: figures for figures in sizes}
    real = {figures["nodes"]: figures for figures in idle}
    panels = [(*each, simulated) for each in PANELS.items()]
    panels += [(*each, real) for each in REAL_PANELS.items()]
    for index, (title, lines, runs) in enumerate(panels):
        axes = figure.add_subplot(4, 3, index + 1)
        nodes = list(runs)
        for colour, (label, measure) in zip(COLOURS, lines.items()):
            axes.plot(nodes, list(map(measure, runs.values())), "o-", color=colour, label=label)
        axes.set_title(title, loc="left", fontsize=10)
        axes.set_xscale("log")
        axes.set_xticks(nodes, [str(count) for count in nodes], fontsize=8)
        axes.tick_params(axis="x", which="minor", bottom=False)
        if any(word in title for word in LOGARITHMIC):
            axes.set_yscale("log")
            axes.yaxis.set_major_locator(LogLocator(subs=(1, 3)))
            axes.yaxis.set_major_formatter("{x:,.0f}")
            axes.yaxis.set_minor_locator(NullLocator())
        else:
            axes.set_ylim(0, 1.35 * axes.get_ylim()[1])
        axes.spines[["top", "right"]].set_visible(False)
        axes.grid(axis="y", alpha=0.25)
        if any(lines):
            axes.legend(fontsize=8, frameon=False)
    figure.supxlabel("Nodes", fontsize=10)
    figure.suptitle(
        "The control plane against node count. Simulated but for the last row:\n"
        f"{TILES_PER_NODE} tiles and 1 GB a node, 25 Gbit/s, 4 s supersteps;"
        " a resize is a quarter of the nodes",
        fontsize=11,
    )
    figure.savefig(path, dpi=110)

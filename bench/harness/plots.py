"""Superstep time through each scenario, with one panel for each way of resizing."""

from matplotlib.figure import Figure

STYLES = {
    "shadows": ("Bellows", "#1b6ca8"),
    "unsaved": ("Bellows, saves off", "#5fa8d3"),
    "first": ("Bellows, first version", "#6c757d"),
    "handover": ("Handover, a few tiles at a time", "#2a9d8f"),
    "storm": ("All at once, unpaced", "#c0392b"),
    "stopping": ("Stop, copy, resume", "#e08e0b"),
    "mpi": ("MPI, checkpoint and relaunch", "#7d5ba6"),
}
MOST_LABELS = 6
OVERVIEW = {  # Headings, and the seconds around the request that are shown.
    "grow": ("Growing from 64 nodes to 128", (-23, 40)),
    "deep": ("Giving back 50 nodes of 64", (-29, 130)),
}


def _draw(axes, series):
    title, colour = STYLES[series.method]
    edges = series.boundaries()
    nodes, seconds = zip(*series.supersteps)
    axes.bar(
        edges[:-1],
        seconds,
        width=seconds,
        align="edge",
        color=colour,
        edgecolor="white",
        linewidth=0.6 if len(seconds) < 150 else 0,
    )
    axes.set_title(f"{title}: longest {max(seconds):.2f} s", loc="left", fontsize=10)
    axes.set_ylabel("Superstep (s)")
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(axis="y", alpha=0.25)
    if series.start < 0:
        axes.axvline(0, color="black", linestyle=":", linewidth=1)
    changes = [i for i in range(len(nodes)) if i == 0 or nodes[i] != nodes[i - 1]]
    for i in changes if len(changes) <= MOST_LABELS else (changes[0], changes[-1]):
        axes.annotate(
            f"{nodes[i]} nodes",
            (edges[i], seconds[i]),
            xytext=(1, 2),
            textcoords="offset points",
            fontsize=8,
        )


def _write_overview(all_series, path):
    """One column for each of the main scenarios, and one row for each method that all have."""
    found = {(series.scenario, series.method): series for series in all_series}
    methods = [m for m in STYLES if all((scenario, m) in found for scenario in OVERVIEW)]
    if not methods:
        return
    figure = Figure(figsize=(11, 0.7 + 1.5 * len(methods)), layout="constrained")
    panels = figure.subplots(len(methods), len(OVERVIEW), sharex="col", sharey="col", squeeze=False)
    for column, (scenario, (heading, span)) in zip(panels.T, OVERVIEW.items()):
        some = [found[scenario, method] for method in methods]
        for axes, series in zip(column, some):
            _draw(axes, series)
        column[0].set_xlim(*span)
        column[0].set_ylim(0, _headroom(some))
        column[0].text(0, 1.28, heading, transform=column[0].transAxes, size=12, weight="bold")
        column[-1].set_xlabel("Seconds from the request. Each bar is one superstep.")
    figure.savefig(path, dpi=120)


def _headroom(some):
    return 1.2 * max(seconds for series in some for _, seconds in series.supersteps)


def write_tour(series, path):
    """The README's picture: a job that grows, loses one node, and shrinks."""
    figure = Figure(figsize=(9, 3.6), layout="constrained")
    above, below = figure.subplots(2, sharex=True, height_ratios=[1, 2])
    edges = [edge - series.start for edge in series.boundaries()]
    nodes, seconds = zip(*series.supersteps)
    colour = STYLES[series.method][1]
    above.stairs(nodes, edges, baseline=None, color=colour, linewidth=2)
    above.set(ylabel="Nodes at work", ylim=(0, 1.5 * max(nodes)), yticks=[0, nodes[0], max(nodes)])
    below.bar(edges[:-1], seconds, width=seconds, align="edge", color=colour, edgecolor="white")
    below.set(ylabel="One superstep (s)", xlabel="Seconds since the job began")
    lost = next(i for i in range(1, len(nodes)) if nodes[i] < nodes[i - 1])
    returned = nodes.index(nodes[-1], lost + 1)
    for at, label in [
        (-series.start, f"{max(nodes) - nodes[0]} are granted"),
        (edges[lost], "one is killed"),
        (edges[returned], f"{nodes[-1]} take over, so that {nodes[lost] - nodes[-1]} can go"),
    ]:
        above.text(at, 1.2 * max(nodes), " " + label)
        for axes in (above, below):
            axes.axvline(at, color="black", linestyle=":", linewidth=1)
    for axes in (above, below):
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(path, dpi=110)


def write_plots(all_series, folder):
    _write_overview(all_series, folder / "resize.png")
    for scenario in {series.scenario for series in all_series}:
        some = sorted(
            (series for series in all_series if series.scenario == scenario),
            key=lambda series: list(STYLES).index(series.method),
        )
        figure = Figure(figsize=(8, 0.9 + 1.6 * len(some)), layout="constrained")
        panels = figure.subplots(len(some), sharex=True, sharey=True, squeeze=False)[:, 0]
        for axes, series in zip(panels, some):
            _draw(axes, series)
        panels[0].set_ylim(0, _headroom(some))
        panels[-1].set_xlabel("Seconds from the request" if some[0].start < 0 else "Seconds")
        figure.suptitle(f"{scenario}: each bar is one superstep", fontsize=11)
        figure.savefig(folder / f"{scenario}.png", dpi=130)

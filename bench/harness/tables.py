"""The rows as text: Markdown for keeping, and a compact form for the end of a terminal."""

import itertools

RESIZE_COLUMNS = {
    "stall_s": "Stall (s)",
    "strict_stall_s": "Strict stall (s)",
    "lost_node_s": "Node-s lost",
    "in_use_s": "In use (s)",
    "release_mean_s": "Released, mean (s)",
    "release_s": "Released, last (s)",
    "floor_s": "Wire's floor (s)",
    "estimate_s": "Estimate (s)",
    "recovery_s": "Recovery (s)",
    "uplink_use": "Spare uplink used",
    "neighbour_stall_s": "Neighbour's stall (s)",
    "peak_rss_mib": "Peak memory (MiB)",
}
REST_COLUMNS = {
    "superstep_s": "Superstep (s)",
    "speed_over_mpi": "Speed, saves off, over MPI's",
    "time_over_unsaved": "Time over saves off",
    "trail": "Save trails by",
    "imbalance": "Time over an even load's",
    "late_resizes": "Late resizes",
    "halo_growth": "Halo bytes over the start's",
    "peak_rss_mib": "Peak memory (MiB)",
}
SHORT_NAMES = {
    "stall_s": "st",
    "strict_stall_s": "strict",
    "lost_node_s": "lost",
    "in_use_s": "use",
    "release_s": "rel",
    "floor_s": "floor",
    "estimate_s": "est",
    "recovery_s": "rec",
    "uplink_use": "uplink",
    "neighbour_stall_s": "nb",
    "superstep_s": "T",
    "speed_over_mpi": "vs_mpi",
    "time_over_unsaved": "saves",
}
RECORDED_NAMES = SHORT_NAMES | {
    "release_mean_s": "mean",
    "estimate_error": "err",
    "least_copies": "copies",
    "links_used": "links",
    "baseline_before_s": "before",
    "baseline_after_s": "after",
    "imbalance": "imb",
    "checkpoint_gap_s": "gap",
    "rollbacks": "rb",
    "jitter_s": "jit",
    "machine_busy": "busy",
}


def number(value):
    return f"{value:.0f}" if abs(value) >= 100 else f"{round(value, 4):.3g}"


def verdict(row):
    if row.faults:
        return "FAILED: " + row.faults[0]
    if misses := row.misses():
        return "MISS " + " ".join(f"{name}={number(row.figures[name])}" for name in misses)
    if unmeasured := row.unmeasured():
        return "not measured: " + " ".join(unmeasured)
    return "pass" if row.gates else ""


def _markdown_table(rows, columns):
    shown = [name for name in columns if any(name in row.figures for row in rows)]
    lines = [["Scenario", "Method", "Runs", *(columns[name] for name in shown), "Gates"]]
    lines.append(["---"] * len(lines[0]))
    for row in rows:
        label = f"{row.scenario} {row.resize.replace('>', ' to ')}".strip()
        cells = [number(row.figures[name]) if name in row.figures else "" for name in shown]
        lines.append([label, row.method, str(row.repeats), *cells, verdict(row)])
    return "".join(f"| {' | '.join(line)} |\n" for line in lines)


def markdown(rows):
    kinds = [
        ([row for row in rows if row.resize], RESIZE_COLUMNS),
        ([row for row in rows if not row.resize], REST_COLUMNS),
    ]
    return "\n".join(_markdown_table(some, columns) for some, columns in kinds if some)


def compact(rows):
    lines = []
    for (scenario, resize), group in itertools.groupby(
        sorted(rows, key=lambda row: row.scenario), lambda row: (row.scenario, row.resize)
    ):
        for index, row in enumerate(group):
            cells = [
                f"{short}={number(row.figures[name])}"
                for name, short in SHORT_NAMES.items()
                if name in row.figures
            ]
            label = f"{scenario} {resize}".strip() if index == 0 else ""
            lines.append(" ".join([label, row.method, *cells, verdict(row)]).rstrip())
    return "\n".join(lines)


def recorded(row):
    """A line of bench/results. A run that failed gives no figures."""
    cells = [
        f"{short}={number(row.figures[name])}"
        for name, short in RECORDED_NAMES.items()
        if name in row.figures
    ]
    return " ".join(
        [row.scenario, row.resize, row.method, *([verdict(row)] if row.faults else cells)]
    )


def every_figure(row):
    cells = [f"{name}={number(value)}" for name, value in row.figures.items()]
    return " ".join([row.scenario, row.resize, row.method, *cells, verdict(row)])

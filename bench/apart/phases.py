"""Where a phase's time went: when nodes finished, what they did until then, and who was last."""

from collections.abc import Iterable
from dataclasses import dataclass
from math import ceil
from statistics import mean, median

from .spending import Spending


@dataclass(frozen=True)
class Hardware:
    threads: int
    link_bytes_per_s: float


@dataclass(frozen=True)
class Part:
    """One node's part in a phase, in Unix time."""

    node: str
    start: float  # When it could have begun.
    first: float  # When it did.
    last: float


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[ceil(share * len(ordered)) - 1]


def finishes(seconds: list[float]) -> dict[str, float]:
    half, most, last = (percentile(seconds, share) for share in (0.5, 0.9, 1))
    return {"nodes": len(seconds), "half_s": half, "90%_s": most, "last_s": last}


class Phase:
    """The nodes' work on one kind of thing: "kernels", "seeds" or "copies"."""

    def __init__(
        self,
        spending: Spending,
        hardware: Hardware,
        kind: str,
        starts: dict[str, float],
        end: float,
    ) -> None:
        self._spending, self._hardware, self._kind = spending, hardware, kind
        self.parts = [
            Part(node, start, *times)
            for node, start in starts.items()
            if (times := spending.growth(node, kind, start, end))
        ]

    def figures(self) -> dict[str, float]:
        times = finishes([part.last - part.start for part in self.parts])
        return times | self._shares(times["90%_s"]) | self._tail(times["90%_s"])

    def _busy_s(self, node: str, start: float, end: float) -> dict[str, float]:
        """These overlap: a node can compute while it sends."""

        def gain(kind: str) -> float:
            return self._spending.gain(node, kind, start, end)

        return {
            "computing": gain("kernels") / self._hardware.threads,
            "receiving": gain("received") / self._hardware.link_bytes_per_s,
            "sending": gain("sent") / self._hardware.link_bytes_per_s,
            "disk": gain("disk"),
        }

    def _idle_s(self, node: str, start: float, end: float) -> float:
        """Of what the phase needs: threads for kernels, and otherwise the link in."""
        needed = "computing" if self._kind == "kernels" else "receiving"
        return max(end - start - self._busy_s(node, start, end)[needed], 0)

    def _shares(self, span_s: float) -> dict[str, float]:
        """Percentages of the time until 90% had finished, for the mean node."""
        rows = []
        for part in self.parts:
            end = part.start + span_s
            first, last = min(part.first, end), min(part.last, end)
            waits = {
                "idle_before": self._idle_s(part.node, part.start, first),
                "idle_within": self._idle_s(part.node, first, last),
                "idle_after": self._idle_s(part.node, last, end),
            }
            rows.append(self._busy_s(part.node, part.start, end) | waits)
        return {f"{key}_%": 100 * mean(row[key] for row in rows) / span_s for key in rows[0]}

    def _tail(self, span_s: float) -> dict[str, float]:
        """The last tenth against all, by their medians."""

        def traits(part: Part) -> tuple[float, float, float, float]:
            def gain(kind: str) -> float:
                return self._spending.gain(part.node, kind, part.start, part.last + 0.01)

            tiles = max(gain("calls" if self._kind == "kernels" else self._kind), 1)
            tile_s = (part.last - part.first) / tiles
            return tiles, tile_s, part.first - part.start, gain("stolen")

        late = [part for part in self.parts if part.last - part.start >= span_s]
        usual, tail = (
            [float(median(trait)) for trait in zip(*map(traits, parts))]
            for parts in (self.parts, late)
        )
        return {
            "tail_tiles_x": tail[0] / usual[0],
            "tail_tile_time_x": tail[1] / usual[1],
            "tail_began_later_s": tail[2] - usual[2],
            "tail_stolen_more_s": tail[3] - usual[3],
        }

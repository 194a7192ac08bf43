"""`bellows report`, as a browser shows it. tests/unit/cli has the arithmetic."""

import json
import os
import re
import signal
from statistics import mean

import pytest
from harness import GAUNTLET, bring_to_an_end
from harness.browser import evaluate

LOOK = """
const text = (id) => document.getElementById(id).textContent;
const rows = (id) => [...document.querySelectorAll(`#${id} tr[tabindex]`)];
const cards = Object.fromEntries([...document.querySelectorAll(".cards div")]
  .map((card) => [card.firstChild.textContent, card.lastChild.textContent]));
const pixels = (canvas, top = 0, height = canvas.height) => {
  const copy = new OffscreenCanvas(canvas.width, height).getContext("2d");
  copy.drawImage(canvas, 0, -top);
  return new Uint32Array(copy.getImageData(0, 0, canvas.width, height).data.buffer);
};
const shows = (canvas, [r, g, b]) =>
  pixels(canvas).includes((255 << 24 | b << 16 | g << 8 | r) >>> 0);
const [strip, times, nodes, lanes] = document.querySelectorAll("#charts canvas");
const [BLUE, RED, GREEN, ORANGE] = [[43, 123, 186], [209, 52, 43], [58, 165, 93], [232, 150, 46]];
"""


def look(job, script, **options):
    page = job.folder / "report.html"
    job.command("report", page)
    return evaluate(page, LOOK + script, **options)


def look_at_made_up(job, script, change):
    """The real page of a job that has not begun, with the data that `change` makes of its own."""
    job.create(2, GAUNTLET.command())
    page = job.folder / "report.html"
    job.command("report", page)
    before, data, after = re.split(r'(?<=application/json">)(.*)(?=</script>)', page.read_text(), 1)
    page.write_text(before + json.dumps(change(json.loads(data))) + after)
    return evaluate(page, LOOK + script)


def first_runs(events):
    """Each superstep's nodes, its seconds, and whether no node came or went in it. Not replays."""
    held, resizes, furthest, now, began, is_calm = set(), set(), 0, 0, None, True
    for event in events:
        kind, now = event["event"], max(now, event["t"])
        if kind == "step":
            is_settled = not resizes and len(held) == event["nodes"]
            if event["step"] > furthest:
                yield event["nodes"], now - began, is_calm and is_settled
            furthest, began, is_calm = max(furthest, event["step"]), now, is_settled
        elif kind in ("started", "rollback", "suspended"):
            began = None if kind == "suspended" else now
        elif kind == "coordinator" and event["node"] not in held:
            held.clear()
        elif kind in ("joined", "released", "lost", "set_aside"):
            (held.add if kind == "joined" else held.discard)(event["node"])
            is_calm &= began is None
        elif kind in ("resize_begin", "resize_commit", "resize_abort"):
            (resizes.add if kind == "resize_begin" else resizes.discard)(event["resize"])
            is_calm &= began is None


def assert_gain_is_the_historys(job, cards):
    """Whether a grow gains is up to the machine. The job must have stopped, and have grown."""
    runs = list(first_runs(job.events.all()))
    first = runs[0][0]
    before = [(seconds, is_calm) for nodes, seconds, is_calm in runs if nodes == first]
    step_s = mean([s for s, is_calm in before if is_calm] or [s for s, _ in before])
    grown = [seconds for nodes, seconds, _ in runs if nodes > first]
    node_s = first * (len(grown) * step_s - sum(grown))
    assert grown and ("Gained by growing" in cards) != ("Lost by growing" in cards)
    shown = float(cards.get("Gained by growing") or "-" + cards["Lost by growing"])
    # A card has three digits, and says 0 for under a hundredth of a second.
    assert 3600 * shown == pytest.approx(node_s, rel=0.006, abs=0.011)


def test_tells_the_story_of_a_running_and_then_finished_job(running):
    job = running(3)
    job.add(2)
    job.wait_steady(5)
    job.release(any=1)
    job.wait_steady(4)
    victim = job.status()["nodes"][-1]
    os.kill(victim["pid"], signal.SIGKILL)
    mark = job.events.mark()
    job.events.wait("step", after=mark, nodes=3)
    assert look(job, "return text('state');") == "running"

    bring_to_an_end(job, GAUNTLET)
    digest = job.digest()
    seen = look(
        job,
        """return {cards, state: text("state"), outcome: text("outcome"), faults: text("faults"),
          resizes: text("resizes"), owners: text("owners"), epochs: byId("epoch").max,
          drawn: [shows(strip, GREEN), shows(strip, ORANGE), shows(strip, RED), shows(times, BLUE),
                  shows(nodes, [82, 103, 125]), shows(lanes, BLUE)]};""",
    )
    assert seen["state"] == "finished" and digest in seen["outcome"]
    assert seen["cards"]["Supersteps"] == f"{job.status()['step']:,}"
    assert seen["cards"]["Resizes committed"] == str(len(job.events.all("resize_commit")))
    assert seen["cards"]["Nodes lost"] == "1" and f"{victim['name']} was lost" in seen["faults"]
    assert_gain_is_the_historys(job, seen["cards"])
    assert float(seen["cards"]["Lost to faults"]) > 0
    assert "→ 5" in seen["resizes"] and "5 → 4" in seen["resizes"]
    assert all(seen["drawn"])
    owners = job.layout()["owners"]
    assert all(f"{name} ({owners.count(name)})" in seen["owners"] for name in owners)
    layouts = {event["layout"] for event in job.events.all("step")}
    assert int(seen["epochs"]) + 1 >= len(layouts)

    # The first resize gives way to another if the newcomers do not come together.
    commit = job.events.wait("resize_commit")
    row = [begun["resize"] for begun in job.events.all("resize_begin")].index(commit["resize"])
    has_zoomed, epoch = look(
        job,
        f"""const before = times.toDataURL();
        rows("resizes")[{row}].click();
        return [times.toDataURL() !== before, text("epoch-text")];""",
    )
    assert has_zoomed and epoch.startswith(f"Layout {commit['layout']}:")


@pytest.mark.parametrize("gained, card", [(9000, "Gained by growing"), (-9000, "Lost by growing")])
def test_a_gain_is_told_from_a_loss(job, gained, card):
    cards = look_at_made_up(
        job, "return cards;", lambda data: data | {"balance": data["balance"] | {"gained": gained}}
    )
    assert cards[card] == "2.5" and ("Gained by growing" in cards) != ("Lost by growing" in cards)


def test_a_job_that_has_not_begun_has_a_page_too(job):
    job.create(2, GAUNTLET.command())
    seen = look(job, "return [text('state'), document.body.innerText];", width=500)
    assert seen[0] == "starting" and not re.search("NaN|undefined|Infinity", seen[1])
    assert "cannot write" in job.refused("report", job.folder / "absent" / "report.html")


def test_names_are_only_ever_text(job):
    names = [
        "</script><script>console.log(1)</script>",
        "<!--<img/src=x>&amp;\"'\\",
        "ネ\u2028@PAGE@",
    ]
    job.create(3, GAUNTLET.command(pace=0.1))
    job.ledger()
    for name in names:
        job.spawn("node", f"--name={name}", threads=1)
    job.events.wait("step")
    os.kill(job.pid_of(names[0]), signal.SIGKILL)
    job.events.wait("rollback")
    seen = look(
        job,
        """Object.assign(byId("epoch"), {value: 0}).oninput();
        const {images, scripts} = document;
        return [text("owners"), text("faults"), images.length, scripts.length];""",
    )
    assert all(name in seen[0] for name in names) and names[0] in seen[1]
    assert seen[2:] == [0, 3]  # The data, the page's script, and this test's.


def test_one_slow_superstep_shows_among_a_hundred_thousand(job):
    """The history is made up, and put into a real page, since a real one takes tools/soak.py."""
    stretches = [[16.0 * (i + 1), 4 * (i + 1), 4, 16, 4, 8, 8, [9, 0, 0, 9]] for i in range(25_000)]
    stretches[12_345][4] = 9.5
    marks = []
    for i in range(500):
        marks.append({"t": 800 * i, "event": "resize_begin", "resize": i, "from": 8, "to": 9})
        marks.append({"t": 800 * i + 9, "event": "resize_commit", "resize": i, "layout": i})
    marks = [{**mark, "bytes": 1, "step": 1} for mark in marks]
    seen = look_at_made_up(
        job,
        """const tall = pixels(times, 25, 1).filter((pixel) => pixel === 0xffecd3b5);
        return [tall.length, rows("resizes").length, cards["Longest superstep"]];""",
        lambda data: data | {"stretches": stretches, "marks": marks, "duration": 400_000},
    )
    assert seen[0] in (1, 2) and seen[1:] == [500, "9.5 s"]

"""`bellows report`, as a browser shows it. tests/unit/cli has the arithmetic."""

import json
import os
import re
import signal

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
    assert float(seen["cards"]["Gained by growing"]) > 0
    assert float(seen["cards"]["Lost to faults"]) > 0
    assert "→ 5" in seen["resizes"] and "5 → 4" in seen["resizes"]
    assert all(seen["drawn"])
    owners = job.layout()["owners"]
    assert all(f"{name} ({owners.count(name)})" in seen["owners"] for name in owners)
    layouts = {event["layout"] for event in job.events.all("step")}
    assert int(seen["epochs"]) + 1 >= len(layouts)

    zoomed = look(
        job,
        """const before = [times.toDataURL(), text("epoch-text")];
        rows("resizes")[0].click();
        return [times.toDataURL() !== before[0], text("epoch-text") !== before[1]];""",
    )
    assert zoomed == [True, True]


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
    job.create(2, GAUNTLET.command())
    page = job.folder / "report.html"
    job.command("report", page)
    before, data, after = re.split(r'(?<=application/json">)(.*)(?=</script>)', page.read_text(), 1)
    stretches = [[16.0 * (i + 1), 4 * (i + 1), 4, 16, 4, 8, 8, [9, 0, 0, 9]] for i in range(25_000)]
    stretches[12_345][4] = 9.5
    marks = []
    for i in range(500):
        marks.append({"t": 800 * i, "event": "resize_begin", "resize": i, "from": 8, "to": 9})
        marks.append({"t": 800 * i + 9, "event": "resize_commit", "resize": i, "layout": i})
    marks = [{**mark, "bytes": 1, "step": 1} for mark in marks]
    data = {**json.loads(data), "stretches": stretches, "marks": marks, "duration": 400_000}
    page.write_text(before + json.dumps(data) + after)
    seen = evaluate(
        page,
        LOOK
        + """const tall = pixels(times, 25, 1).filter((pixel) => pixel === 0xffecd3b5);
        return [tall.length, rows("resizes").length, cards["Longest superstep"]];""",
    )
    assert seen[0] in (1, 2) and seen[1:] == [500, "9.5 s"]

// What `bellows report` wrote into the page. All times become seconds since the job began.

const data = JSON.parse(byId("data").textContent);
const marks = data.marks.map((mark) => ({ ...mark, t: Math.max(0, mark.t - data.began) }));
const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const most = (numbers) => numbers.reduce((a, b) => Math.max(a, b), 0);

const stretches = data.stretches.map(([end, step, supersteps, total, longest, nodes, held, bytes]) => (
  { start: end - total, end, step, supersteps, total, longest, nodes, held, bytes }));

/** The stretches that overlap a span of time. */
function stretchesIn(from, to) {
  const firstEndingAfter = (time) => {
    let [low, high] = [0, stretches.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (stretches[middle].end > time) high = middle;
      else low = middle + 1;
    }
    return low;
  };
  return stretches.slice(firstEndingAfter(from), firstEndingAfter(to) + 1)
    .filter((stretch) => stretch.start <= to);
}

/** What happened in a span of time, or null if no superstep ran. */
function summarise(from, to) {
  const some = stretchesIn(from, to);
  if (some.length === 0) return null;
  const column = (name) => some.map((stretch) => stretch[name]);
  const total = sum(column("total"));
  const bytes = some[0].bytes.map((_, lane) => sum(some.map((stretch) => stretch.bytes[lane])));
  return {
    step: some.at(-1).step,
    mean: total / sum(column("supersteps")),
    longest: most(column("longest")),
    nodes: sum(some.map((stretch) => stretch.nodes * stretch.total)) / total || some[0].nodes,
    held: most(column("held")),
    bytes,
    rates: bytes.map((sent) => (total > 0 ? sent / total : 0)),
  };
}

/** Each has `t` and `end`, and the event that ended it as `ending` unless it is under way. */
const resizes = (() => {
  const byNumber = new Map();
  for (const mark of marks) {
    if (mark.event === "resize_begin") {
      byNumber.set(mark.resize, { ...mark, end: data.duration });
    } else if (byNumber.has(mark.resize)) {
      Object.assign(byNumber.get(mark.resize), { end: mark.t, ending: mark });
    }
  }
  return [...byNumber.values()];
})();

const FAULTS = {
  lost: (mark) => `${mark.node} was lost${mark.why ? `: ${mark.why}` : ""}`,
  rollback: (mark) => `back to step ${count(mark.step)}, from ${mark.source}`,
  exposed: (mark) => `part of the save of step ${count(mark.step)} has only one copy`,
  sick: (mark) => `${mark.node} is faulty, and is kept out: ${mark.why}`,
  refused: (mark) => `${mark.node} was refused: ${mark.why}`,
  warning: (mark) => mark.why,
  suspended: (mark) => `suspended at step ${count(mark.step)}: ${mark.why}`,
  failed: (mark) => `failed: ${mark.why}`,
};
const faults = marks.filter((mark) => mark.event in FAULTS);
const losses = faults.filter((mark) => mark.event === "lost");

// Fills in the page.

const MAX_ROWS = 2000;
const whole = summarise(0, data.duration);

function showCards(id, cards) {
  byId(id).append(...cards.map(([name, value]) => element("div", element("dt", name), element("dd", value))));
}

function showHeader() {
  const { job } = data;
  document.title = `${job.name}: Bellows report`;
  byId("name").textContent = job.name;
  Object.assign(byId("state"), { textContent: job.state, className: job.state });
  const grids = job.members > 0 ? counted(job.members, "member") : "A grid";
  const parts = [`${grids} of ${job.extent.join(" × ")} in ${job.tiles.join(" × ")} tiles`];
  if (data.began > 0) parts.push(`begun ${new Date(data.began * 1000).toLocaleString()}`);
  if (job.outcome) parts.push(job.state === "finished" ? `digest ${job.outcome}` : job.outcome);
  byId("outcome").textContent = parts.join("; ");
  byId("command").textContent = job.command.join(" ");
  showCards("figures", [
    ["Supersteps", count(job.step)],
    ["Elapsed", durationText(data.duration)],
    ["Mean superstep", durationText(whole?.mean ?? 0)],
    ["Longest superstep", durationText(whole?.longest ?? 0)],
    ["Resizes committed", count(resizes.filter((resize) => resize.ending?.event === "resize_commit").length)],
    ["Nodes lost", count(losses.length)],
    ...(job.saveAge === null ? [] : [["Age of the save", durationText(job.saveAge)]]),
  ]);
}

function share(colour, percent) {
  const bar = element("div");
  Object.assign(bar.style, { width: `${percent}%`, background: colour });
  return bar;
}

function showBalance() {
  const { balance } = data;
  const hours = (seconds) => (seconds < 0.01 ? "0" : brief(seconds / 3600));
  showCards("hours", [
    ["Held", hours(balance.held)],
    ["Added by growing", hours(balance.added)],
    balance.gained < 0 ? ["Lost by growing", hours(-balance.gained)] : ["Gained by growing", hours(balance.gained)],
    ["Given back", hours(balance.givenBack)],
    ["Lost to resizes", hours(balance.lostToResizes)],
    ["Lost to faults", hours(balance.lostToFaults)],
  ]);
  const { efficiency, lastGrow } = data.job;
  byId("efficiency").textContent =
    (efficiency && `As last measured, ${efficiency}.`) + (lastGrow && ` The last grow, from ${lastGrow.replace(" nodes ", " nodes, ")}.`);
  const shares = [
    ["supersteps", "#2b7bba", balance.computing],
    ["resizes", MARKS.shrink, balance.lostToResizes],
    ["faults", MARKS.loss, balance.lostToFaults],
    ["starting and ending", "#c9d1d9", balance.overhead],
  ];
  for (const [name, colour, seconds] of shares) {
    const percent = (100 * seconds) / balance.held || 0;
    byId("shares").append(share(colour, percent));
    byId("shares-legend").append(swatch(colour, `${name} ${percent.toFixed(1)}%`));
  }
}

function rowOf(tag, cells) {
  return element("tr", ...cells.map((cell) => element(tag, cell)));
}

function showPhases() {
  const phases = [...data.job.phases].sort((a, b) => b.seconds - a.seconds);
  const parts = [["Computing", "#2b7bba", "computing_s"], ["Waiting", "#e8962e", "waiting_s"]];
  const barOf = (phase) => Object.assign(element("div", ...parts.map(([, colour, key]) =>
    share(colour, (100 * phase[key]) / phases[0].seconds))), { className: "shares" });
  byId("phases-section").hidden = phases.length === 0;
  byId("phases").append(
    rowOf("th", ["Phase", "Supersteps", "Mean superstep", "In all", ...parts.map(([name, colour]) => swatch(colour, name)), ""]),
    ...phases.map((phase) => rowOf("td", [
      phase.name,
      count(phase.steps),
      ...[phase.seconds / phase.steps, phase.seconds, phase.computing_s, phase.waiting_s].map(durationText),
      barOf(phase),
    ])));
}

function showNodes() {
  const nodes = [...data.job.nodes].sort((a, b) => b.memory_bytes - a.memory_bytes);
  byId("nodes-section").hidden = nodes.length === 0;
  byId("nodes").append(
    rowOf("th", ["Node", "Tiles", "Threads", "Memory", "Host"]),
    ...nodes.map((node) => rowOf("td",
      [node.name, count(node.tiles), count(node.threads), node.memory_bytes ? bytesText(node.memory_bytes) : "", node.host])));
}

function showReadout(from, to) {
  const at = from === undefined ? null : summarise(from, to);
  const sent = LANES.map(([name], lane) => `${name} ${bytesText(whole?.bytes[lane] ?? 0)}`);
  byId("readout").textContent = !at
    ? `Drag to zoom. Sent in all: ${sent.join(", ")}.`
    : `${clockText(Math.max(0, from), 1)}, step ${count(at.step)}: ${durationText(at.mean)} ` +
      `(longest ${durationText(at.longest)}) on ${count(at.nodes)} of ${at.held} nodes; ` +
      LANES.map(([name], lane) => `${name} ${bytesText(at.rates[lane])}/s`).join(", ");
}

/** Choosing a row zooms the charts to it. */
function showTable(id, headings, items, cellsOf, choose) {
  const cut = items.length > MAX_ROWS || data.marksDropped > 0;
  byId(`${id}-count`).textContent = cut ? "the latest" : items.length > 0 ? count(items.length) : "none";
  if (items.length === 0) return;
  const rows = items.slice(-MAX_ROWS).map((item) => {
    const row = rowOf("td", cellsOf(item));
    const onkeydown = (event) => event.key === "Enter" && choose(item);
    return Object.assign(row, { tabIndex: 0, onclick: () => choose(item), onkeydown });
  });
  byId(id).append(rowOf("th", headings), ...rows);
}

function resizeCells(resize) {
  const { ending } = resize;
  return [
    String(resize.resize),
    clockText(resize.t, 1),
    `${resize.from} → ${resize.to}`,
    bytesText(resize.bytes),
    durationText(resize.end - resize.t),
    durationText(summarise(resize.t, resize.end)?.longest ?? 0),
    !ending ? "under way"
      : ending.event === "resize_abort" ? `aborted: ${ending.why}`
      : `layout ${ending.layout}, at step ${count(ending.step)}`,
  ];
}

function showPage() {
  showHeader();
  showSeries();
  showPhases();
  showBalance();
  showNodes();
  showReadout();
  byId("layouts").hidden = data.layouts.shown.length === 0;
  byId("output").textContent = data.output.map((line) => line.text).join("\n") || "None.";
  const charts = new Charts(byId("charts"), showReadout);
  const layouts = byId("layouts").hidden ? null : new Layouts();
  byId("charts").onpointerleave = () => showReadout();
  byId("unzoom").onclick = () => charts.zoom(0, data.duration);

  const visit = (from, to, layout) => {
    const margin = Math.max(to - from, 20 * (whole?.mean ?? 1));
    charts.zoom(from - margin, to + margin);
    if (layout) layouts?.select(layout);
    byId("unzoom").scrollIntoView();
  };
  showTable("resizes", ["Resize", "Began", "Nodes", "To move", "Took", "Longest superstep", "Outcome"],
    resizes, resizeCells, (resize) => visit(resize.t, resize.end, resize.ending?.layout));
  showTable("faults", ["When", "What"], faults,
    (mark) => [clockText(mark.t, 1), FAULTS[mark.event](mark)], (mark) => visit(mark.t, mark.t, mark.layout));
}

showPage();

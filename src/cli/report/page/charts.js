// Charts on one time axis. Each column of pixels summarises whatever falls into it, so drawing costs
// the same for any length of job, and the longest superstep is never averaged away.

const LANES = [["halos", "#2b7bba"], ["follows", "#8e6bbf"], ["seeds", "#e8962e"], ["saves", "#4fae8b"]];
const MARKS = { grow: "#3aa55d", shrink: "#e8962e", rebalance: "#8e6bbf", abort: "#5a6672", loss: "#d1342b" };
const [LEFT, RIGHT, TOP, BOTTOM] = [72, 8, 8, 22];
const MAX_BANDS = 60; // More marks than this would hide the curves, and stay in their own strip.

// Layers are filled from zero, the first at the back.
const CHARTS = [
  {
    title: "Superstep time",
    height: 210,
    hasSpikes: true,
    label: durationText,
    layers: [["longest", "#b5d3ec", (at) => at.longest], ["mean", "#2b7bba", (at) => at.mean]],
  },
  {
    title: "Nodes",
    height: 140,
    label: count,
    leastGap: 1,
    layers: [["held", "#c9d1d9", (at) => at.held], ["with tiles", "#52677d", (at) => at.nodes]],
  },
  {
    title: "Data sent",
    height: 160,
    hasSpikes: true,
    label: (rate) => `${bytesText(rate)}/s`,
    leastGap: 1,
    layers: LANES.map(([name, colour], lane) => [name, colour, (at) => sum(at.rates.slice(0, lane + 1))])
      .reverse(),
  },
];

function kindOf(resize) {
  if (resize.ending?.event === "resize_abort") return "abort";
  return resize.to > resize.from ? "grow" : resize.to < resize.from ? "shrink" : "rebalance";
}

/** The least of 1, 2 or 5 times a power of ten that is at least `gap`. */
function roundGap(gap) {
  const power = 10 ** Math.floor(Math.log10(gap));
  return [1, 2, 5, 10].map((factor) => factor * power).find((round) => round >= gap);
}

/** The top of an axis. It leaves out a few values that are far above the rest. */
function ceilingFor(values) {
  const sorted = [...values].sort((a, b) => a - b);
  const usual = sorted[Math.floor(0.9 * (sorted.length - 1))];
  return (usual > 0 && sorted.at(-1) > 4 * usual ? 2 * usual : sorted.at(-1)) || 1;
}

function timeGap(gap) {
  const clockwise = [10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200];
  return gap <= 5 ? roundGap(gap) : clockwise.find((round) => round >= gap) ?? 86400 * roundGap(gap / 86400);
}

class Charts {
  constructor(box, onHover) {
    this.box = box;
    this.strip = this.addCanvas("Resizes and faults", Object.entries(MARKS));
    this.canvases = CHARTS.map((chart) => this.addCanvas(chart.title, chart.layers));
    this.selection = Object.assign(element("div"), { id: "selection" });
    box.append(this.selection);
    this.listen(onHover);
    this.zoom(0, data.duration);
  }

  addCanvas(title, entries) {
    const heading = element("div", element("h3", title), ...entries.map(([name, colour]) => swatch(colour, name)));
    heading.className = "legend";
    const canvas = Object.assign(element("canvas"), { role: "img", ariaLabel: title });
    this.box.append(heading, canvas);
    return canvas;
  }

  listen(onHover) {
    const place = (event) => event.clientX - this.box.getBoundingClientRect().left;
    const select = (a, b) =>
      Object.assign(this.selection.style, { left: `${Math.min(a, b)}px`, width: `${Math.abs(a - b) + 1}px` });
    let anchor = null;
    this.box.onpointerdown = (event) => (anchor = place(event));
    this.box.onpointermove = (event) => {
      select(anchor ?? place(event), place(event));
      onHover(this.timeAt(place(event)), this.timeAt(place(event) + 1));
    };
    window.addEventListener("pointerup", (event) => {
      const [a, b] = [anchor ?? place(event), place(event)];
      if (Math.abs(a - b) > 4) this.zoom(this.timeAt(Math.min(a, b)), this.timeAt(Math.max(a, b)));
      anchor = null;
      this.selection.style.width = 0;
    });
    window.addEventListener("resize", () => this.draw());
  }

  zoom(from, to) {
    this.from = Math.max(0, from);
    this.to = Math.max(this.from + 0.01, Math.min(data.duration, to));
    byId("unzoom").hidden = this.from === 0 && this.to >= data.duration;
    this.draw();
  }

  timeAt(x) {
    return this.from + ((x - LEFT) / this.width) * (this.to - this.from);
  }

  xAt(time) {
    return LEFT + Math.min(1, Math.max(0, (time - this.from) / (this.to - this.from))) * this.width;
  }

  draw() {
    this.width = Math.max(100, this.box.clientWidth - LEFT - RIGHT);
    const columns = Array.from({ length: this.width },
      (_, x) => summarise(this.timeAt(LEFT + x), this.timeAt(LEFT + x + 1)));
    const bands = [
      ...resizes.map((resize) => ({ from: resize.t, to: resize.end, kind: kindOf(resize) })),
      ...losses.map((loss) => ({ from: loss.t, to: loss.t, kind: "loss" })),
    ].filter((band) => band.to >= this.from && band.from <= this.to);
    this.drawStrip(bands);
    CHARTS.forEach((chart, i) => this.drawChart(chart, this.canvases[i], columns, bands));
  }

  fillBand(context, band, top, height) {
    const x = Math.floor(this.xAt(band.from));
    context.fillStyle = MARKS[band.kind];
    context.fillRect(x, top, Math.max(2, Math.round(this.xAt(band.to) - x)), height);
  }

  drawStrip(bands) {
    const context = freshContext(this.strip, LEFT + this.width + RIGHT, 52);
    const rows = { grow: 0, shrink: 1, rebalance: 1, abort: 2, loss: 2 };
    for (const band of bands) this.fillBand(context, band, 4 + 14 * rows[band.kind], 12);
  }

  drawChart(chart, canvas, columns, bands) {
    const context = freshContext(canvas, LEFT + this.width + RIGHT, chart.height);
    const floor = chart.height - BOTTOM;
    const topOf = (at) => (at ? most(chart.layers.map((layer) => layer[2](at))) : 0);
    // A long superstep fills many columns, and counts once.
    const tops = columns.filter((at, x) => at && (at.step !== columns[x - 1]?.step || topOf(at) > topOf(columns[x - 1])))
      .map(topOf);
    const highest = chart.hasSpikes ? ceilingFor(tops) : most(tops) || 1;
    const gap = Math.max(chart.leastGap ?? 0, roundGap(highest / 4));
    const lines = Math.ceil(highest / gap);
    const yAt = (value) => floor - Math.min(1, value / (lines * gap)) * (floor - TOP);

    context.textAlign = "right";
    for (let line = 0; line <= lines; ++line) {
      context.fillStyle = "#e4e8ec";
      context.fillRect(LEFT, Math.round(yAt(line * gap)), this.width, 1);
      context.fillStyle = "#5a6672";
      context.fillText(chart.label(line * gap), LEFT - 6, yAt(line * gap) + 4);
    }
    for (const [, colour, value] of chart.layers) {
      context.fillStyle = colour;
      columns.forEach((at, x) => at && context.fillRect(LEFT + x, yAt(value(at)), 1, floor - yAt(value(at))));
    }
    for (const band of bands.length <= MAX_BANDS ? bands : []) {
      context.globalAlpha = band.kind === "loss" ? 0.8 : 0.18;
      this.fillBand(context, band, TOP, floor - TOP);
    }
    context.globalAlpha = 1;
    this.markSpikes(context, columns.map(topOf), lines * gap, chart.label);
    this.drawTimeAxis(context, floor);
  }

  /** Caps each column that is cut off, and gives the value of the highest. */
  markSpikes(context, values, ceiling, label) {
    const peak = most(values);
    if (peak <= ceiling) return;
    context.fillStyle = "#1f2933";
    values.forEach((value, x) => value > ceiling && context.fillRect(LEFT + x - 1, TOP - 3, 3, 3));
    const isOnLeft = values.indexOf(peak) + values.lastIndexOf(peak) < this.width;
    context.textAlign = isOnLeft ? "left" : "right";
    const x = isOnLeft ? values.lastIndexOf(peak) + 6 : values.indexOf(peak) - 6;
    context.fillText(`off the scale: ${label(peak)}`, LEFT + x, TOP + 12);
  }

  drawTimeAxis(context, floor) {
    const gap = timeGap((this.to - this.from) / (this.width / 90));
    const decimals = Math.max(0, -Math.floor(Math.log10(gap)));
    context.fillStyle = "#5a6672";
    context.textAlign = "center";
    for (let tick = Math.ceil(this.from / gap); tick * gap <= this.to; ++tick) {
      const x = this.xAt(tick * gap);
      context.fillRect(x, floor, 1, 4);
      if (x < LEFT + this.width - 24) context.fillText(clockText(tick * gap, decimals), x, floor + 16);
    }
  }
}

// What the program has recorded, each series against the superstep.

const SERIES_HEIGHT = 170;
const valueText = (value, digits = 3) => {
  const size = Math.abs(value);
  if (!Number.isFinite(value) || (size >= 1e-3 && size < 1e6) || size === 0) return String(+value.toPrecision(digits));
  return value.toExponential(digits - 1).replace(/\.?0+e/, "e");
};

/** The lines across a plot, the lowest first, and how far up a value lies, from 0 to 1. */
function scaleFor(values) {
  let [low, high] = values.length > 0 ? [Math.min(...values), Math.max(...values)] : [0, 0];
  const isLogarithmic = low > 0 && high > 100 * low;
  // Halves, so that no difference of two doubles overflows.
  const place = isLogarithmic ? Math.log10 : (value) => value / 2;
  [low, high] = [place(low), place(high)];
  const least = Math.max(Math.abs(high) * 1e-9, 1e-300);
  const gap = Math.max(isLogarithmic ? 1 : 0, roundGap(high > low ? Math.max(least, (high - low) / 4) : Math.abs(high) / 4 || 1));
  const first = Math.floor(low / gap);
  const count = Math.max(1, Math.ceil(high / gap) - first);
  const lines = Array.from({ length: count + 1 }, (_, n) => (first + n) * gap);
  return {
    lines: lines.map((line) => (isLogarithmic ? 10 ** line : 2 * line)),
    digits: isLogarithmic ? 3 : Math.min(12, Math.max(3, Math.ceil(Math.log10(Math.abs(high) / gap || 1)) + 2)),
    heightOf: (value) => (place(value) / gap - first) / count,
  };
}

function drawSeries(canvas, points, width) {
  const context = freshContext(canvas, LEFT + width + RIGHT, SERIES_HEIGHT);
  const floor = SERIES_HEIGHT - BOTTOM;
  const scale = scaleFor(points.map(([, value]) => value).filter(Number.isFinite));
  const last = Math.max(1, points.at(-1)[0]);
  const xAt = (step) => LEFT + (step / last) * width;
  const yAt = (share) => floor - share * (floor - TOP);

  context.textAlign = "right";
  scale.lines.forEach((line, n) => {
    const y = yAt(n / (scale.lines.length - 1));
    context.fillStyle = "#e4e8ec";
    context.fillRect(LEFT, Math.round(y), width, 1);
    context.fillStyle = "#5a6672";
    context.fillText(valueText(line, scale.digits), LEFT - 6, y + 4);
  });
  context.textAlign = "center";
  const gap = Math.max(1, roundGap(last / (width / 90)));
  for (let step = 0; xAt(step) < LEFT + width - 24; step += gap) context.fillText(count(step), xAt(step), floor + 16);

  Object.assign(context, { strokeStyle: "#2b7bba", lineWidth: 2, lineJoin: "round" });
  context.beginPath();
  points.forEach(([step, value], n) => {
    const isFinite = Number.isFinite(value);
    const y = yAt(scale.heightOf(value));
    context.fillStyle = isFinite ? "#2b7bba" : MARKS.loss;
    if (!isFinite) return context.fillRect(xAt(step) - 1, TOP, 2, floor - TOP);
    if (points.length < width / 8) context.fillRect(xAt(step) - 2, y - 2, 5, 5);
    Number.isFinite(points[n - 1]?.[1]) ? context.lineTo(xAt(step), y) : context.moveTo(xAt(step), y);
  });
  context.stroke();
}

function showSeries() {
  const { shown, hasMore } = data.series;
  byId("series-section").hidden = shown.length === 0;
  byId("series-count").textContent = hasMore ? `the first ${shown.length}, by superstep` : "by superstep";
  for (const series of shown) {
    const points = series.points.map(([step, value]) => [step, Number(value)]);
    const [step, value] = points.at(-1);
    const canvas = Object.assign(element("canvas"), { role: "img", ariaLabel: series.name });
    const latest = element("small", `${valueText(value, 7)} at step ${count(step)}`);
    byId("series").append(element("div", element("h3", series.name), latest), canvas);
    const draw = () => drawSeries(canvas, points, Math.max(100, byId("series").clientWidth - LEFT - RIGHT));
    window.addEventListener("resize", draw);
    draw();
  }
}

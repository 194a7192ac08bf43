// Numbers as people read them, and the only ways in which text reaches the page. Names and output
// come from the job, so nothing is ever parsed as HTML.

const byId = (id) => document.getElementById(id);
const count = (number) => Math.round(number).toLocaleString("en-US");
const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
const brief = (number) => (number >= 1000 ? count(number) : String(+number.toPrecision(3)));

function durationText(seconds) {
  const pair = (whole, unit, part, subunit) =>
    `${Math.floor(whole)}${unit} ${String(Math.floor(part)).padStart(2, "0")}${subunit}`;
  if (seconds === 0) return "0";
  if (seconds < 1) return `${brief(seconds * 1000)} ms`;
  if (seconds < 120) return `${brief(seconds)} s`;
  if (seconds < 3600) return pair(seconds / 60, "m", seconds % 60, "s");
  return pair(seconds / 3600, "h", (seconds / 60) % 60, "m");
}

/** Time since the job began, as h:mm:ss. */
function clockText(seconds, decimals = 0) {
  const whole = Math.floor(+seconds.toFixed(decimals));
  const two = (number) => String(Math.floor(number)).padStart(2, "0");
  const fraction = decimals > 0 ? seconds.toFixed(decimals).slice(-decimals - 1) : "";
  return `${Math.floor(whole / 3600)}:${two((whole / 60) % 60)}:${two(whole % 60)}${fraction}`;
}

function bytesText(bytes) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${brief(bytes / 1000 ** power)} ${units[power]}`;
}

/** Strings among the children become text nodes. */
function element(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

function swatch(colour, label) {
  const square = element("i");
  square.style.background = colour;
  return element("span", square, label);
}

/** Clears a canvas, and gives a context that draws on it in CSS pixels. */
function freshContext(canvas, width, height) {
  const scale = window.devicePixelRatio;
  Object.assign(canvas, { width: width * scale, height: height * scale });
  Object.assign(canvas.style, { width: `${width}px`, height: `${height}px` });
  const context = canvas.getContext("2d");
  context.scale(scale, scale);
  context.font = "12px system-ui, sans-serif";
  return context;
}

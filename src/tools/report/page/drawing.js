// Elements, numbers and charts. Text always goes in as text, never as markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(2).filter(child => child !== null && child !== false));
  return element;
}
const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const note = text => html("p", {class: "note"}, text);
const card = (title, detail, ...body) =>
  html("div", {class: "card"}, html("h3", {}, title, html("small", {}, detail)), body);
const wide = element => fill(element, {class: "card wide"}, []);

/** While the pointer is over `element`, shows beside it what `describe` says of the place, given as shares of its width and height. */
function withReadout(element, describe) {
  const readout = document.getElementById("readout");
  element.onpointermove = ({clientX, clientY}) => {
    const box = element.getBoundingClientRect(), share = value => Math.min(0.9999, Math.max(0, value));
    readout.textContent = describe(share((clientX - box.left) / box.width), share((clientY - box.top) / box.height));
    readout.hidden = false;
    readout.style.left = `${Math.min(clientX + 14, innerWidth - readout.offsetWidth - 20)}px`;
    readout.style.top = `${clientY + 16}px`;
  };
  element.onpointerleave = () => readout.hidden = true;
  return element;
}

const range = count => Array.from({length: count}, (_, i) => i);
const total = values => values.reduce((sum, value) => sum + value, 0);
const extremes = values =>
  values.reduce(([low, high], value) => [Math.min(low, value), Math.max(high, value)], [Infinity, -Infinity]);

function brief(value, digits = 3) {
  if (!Number.isFinite(value) || value === 0) return String(value);
  const size = Math.abs(value);
  if (size >= 1e5 || size < 1e-3)
    return value.toExponential(digits - 1).replace(/\.?0*e\+?/, "e");
  return String(Number.isInteger(value) ? value : Number(value.toPrecision(digits)));
}
const counted = count => count.toLocaleString("en-US");
const plural = (count, one, many = one + "s") => `${counted(count)} ${count === 1 ? one : many}`;

function bytes(count) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(1, count)) / 3));
  return `${brief(count / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

function duration(seconds) {
  if (seconds === 0) return "0 s";
  if (seconds < 1e-3) return `${brief(seconds * 1e6)} µs`;
  if (seconds < 1) return `${brief(seconds * 1000)} ms`;
  if (seconds < 120) return `${brief(seconds)} s`;
  return seconds < 7200 ? `${brief(seconds / 60)} min` : `${brief(seconds / 3600)} h`;
}

/** Round numbers from low to high, no closer than `least`. */
function ticks(low, high, least) {
  const rough = (high - low) / 5, power = 10 ** Math.floor(Math.log10(rough));
  const step = Math.max(least, power * [1, 2, 5, 10].find(factor => factor * power >= rough * 0.9));
  const first = Math.ceil(low / step);
  return range(Math.min(12, Math.floor(high / step) - first + 1) || 0).map(i => (first + i) * step);
}

/** An empty chart. `x` and `y` place values on it. With `logarithmic`, the y range is of exponents. */
function chart(xRange, yRange, {xName, logarithmic = false, wholeX = true, width = 340, height = 200}) {
  const spread = ([low, high]) => high > low ? [low, high] : [low - (Math.abs(low) || 1), low + (Math.abs(low) || 1)];
  const [[x0, x1], [y0, y1]] = [xRange, yRange].map(spread);
  const x = value => +(54 + (value - x0) / (x1 - x0) * (width - 70)).toFixed(1);
  const y = value => +(height - 36 - (value - y0) / (y1 - y0) * (height - 46)).toFixed(1);
  const root = svg("svg", {viewBox: `0 0 ${width} ${height}`, role: "img"},
    ticks(y0, y1, logarithmic ? 1 : 0).map(tick => [
      svg("line", {class: "grid", x1: x(x0), x2: x(x1), y1: y(tick), y2: y(tick)}),
      svg("text", {x: x(x0) - 6, y: y(tick) + 4, "text-anchor": "end"}, logarithmic ? brief(10 ** tick) : brief(tick, 4))]),
    ticks(x0, x1, wholeX ? 1 : 0).map(tick =>
      svg("text", {x: x(tick), y: height - 20, "text-anchor": "middle"}, brief(tick, 4))),
    svg("text", {x: (x(x0) + x(x1)) / 2, y: height - 4, "text-anchor": "middle"}, xName));
  return {root, x, y, width};
}

/** Whether values are best seen on a logarithmic scale. Zeros are then left out. */
function spansDecades(values) {
  const finite = values.filter(Number.isFinite), positive = finite.filter(value => value > 0);
  const [low, high] = extremes(positive);
  return extremes(finite)[0] >= 0 && positive.length > finite.length / 2 && high > 100 * low;
}

function lineChart(xs, values, xName) {
  const logarithmic = spansDecades(values);
  const ys = values.map(value => logarithmic ? Math.log10(value) : value);
  if (!ys.some(Number.isFinite)) return note("No value is finite.");
  const {root, x, y, width} = chart(extremes(xs), extremes(ys.filter(Number.isFinite)), {xName, logarithmic});
  const path = ys.map((value, i) =>
    Number.isFinite(value) ? `${Number.isFinite(ys[i - 1]) ? "L" : "M"}${x(xs[i])},${y(value)}` : "");
  const dot = svg("circle", {class: "dot", r: 3.5, cx: -9, cy: -9});
  return withReadout(fill(root, {}, [svg("path", {class: "curve", d: path.join("")}), dot]), across => {
    const distances = xs.map(value => Math.abs(x(value) - across * width)), i = distances.indexOf(extremes(distances)[0]);
    fill(dot, {cx: x(xs[i]), cy: Number.isFinite(ys[i]) ? y(ys[i]) : -9}, []);
    return `${xName} ${counted(xs[i])}: ${brief(values[i], 6)}`;
  });
}

// Output arrays, from the samples of report/samples.h.

const DIVERGING = [[5, 48, 97], [67, 147, 195], [247, 247, 247], [214, 96, 77], [103, 0, 31]];
const RISING = [[247, 249, 244], [161, 218, 180], [65, 182, 196], [34, 94, 168], [8, 29, 88]];

/** Decodes a sample, and drops the dimensions that have only one value. */
function decode(sample) {
  const raw = Uint8Array.from(atob(sample.values), letter => letter.charCodeAt(0));
  const size = sample.counts.reduce((product, count) => product * count, 1);
  const values = Array.from(raw.length === 4 * size ? new Float32Array(raw.buffer) : new Float64Array(raw.buffer));
  const position = (d, i) => sample.counts[d] === 1 ? Math.floor(sample.shape[d] / 2)
                                                    : Math.floor(i * (sample.shape[d] - 1) / (sample.counts[d] - 1));
  const axes = range(sample.counts.length).filter(d => sample.counts[d] !== 1).map(d =>
    ({d, count: sample.counts[d], extent: sample.shape[d], positions: range(sample.counts[d]).map(i => position(d, i))}));
  axes.reduceRight((stride, axis) => (axis.stride = stride) * axis.count, 1);
  const thinned = sample.counts.some((count, d) => count < sample.shape[d]);
  return {...sample, values, axes, position,
          detail: `${sample.shape.map(counted).join(" × ")} ${sample.type}${thinned ? ", sampled" : ""}`};
}

/** Many rows of a few columns, such as a solver's history, are better plotted than painted. */
const isTable = ({axes}) => axes.length === 2 && axes[1].extent <= 64 && axes[0].extent >= 3 * axes[1].extent;
const columnOf = (array, column) => range(array.axes[0].count).map(row => array.values[row * array.axes[1].count + column]);

/** A few wild values would wash out the rest, so the scale ends at the 99.5th percentile. */
function colourScale(values) {
  const sorted = Float64Array.from(values.filter(value => Number.isFinite(value) && value !== 0)).sort();
  let [low, high] = [0.005, 0.995].map(share => sorted[Math.round(share * (sorted.length - 1))] ?? 0);
  if (values.includes(0)) [low, high] = [Math.min(low, 0), Math.max(high, 0)];
  const signed = low < 0 && high > 0, colours = signed ? DIVERGING : RISING;
  if (signed) [low, high] = [-Math.max(-low, high), Math.max(-low, high)];
  const colour = value => {
    if (Number.isNaN(value)) return [128, 128, 128, 255];
    const place = Math.min(1, Math.max(0, (value - low) / (high - low || 1))) * (colours.length - 1);
    const below = Math.min(colours.length - 2, Math.floor(place));
    return [...colours[below].map((part, i) => part + (place - below) * (colours[below + 1][i] - part)), 255];
  };
  return {low, high, colour};
}

function paint(canvas, width, height, valueAt, {colour}) {
  Object.assign(canvas, {width, height});
  const image = new ImageData(width, height);
  for (let i = 0; i < width * height; ++i) image.data.set(colour(valueAt(Math.floor(i / width), i % width)), 4 * i);
  canvas.getContext("2d").putImageData(image, 0, 0);
  return canvas;
}

const legend = scale => html("div", {class: "scale note"}, brief(scale.low),
  paint(html("canvas"), 100, 1, (_, i) => scale.low + i / 99 * (scale.high - scale.low), scale), brief(scale.high));

/** Paints the two axes `down` and `across`. `fixed` is the third, if there is one, and the place along it. */
function plane(canvas, array, [down, across], scale, fixed = null) {
  const valueAt = (row, column) => array.values[(fixed ? fixed.at * fixed.axis.stride : 0) + row * down.stride + column * across.stride];
  canvas.style.aspectRatio = Math.min(2, Math.max(1, across.extent / down.extent));
  return withReadout(paint(canvas, across.count, down.count, valueAt, scale), (right, below) => {
    const row = Math.floor(below * down.count), column = Math.floor(right * across.count);
    return `${subscripted(array, [{axis: down, at: row}, {axis: across, at: column}, fixed])} = ${brief(valueAt(row, column), 6)}`;
  });
}

/** Such as "model[17, :, :]". */
function subscripted(array, places) {
  const subscript = d => {
    const place = places.find(place => place?.axis.d === d);
    return place ? place.axis.positions[place.at] : array.counts[d] > 1 ? ":" : array.position(d, 0);
  };
  return `${array.name}[${range(array.shape.length).map(subscript).join(", ")}]`;
}

/** The slice in which most happens, so that the first view is worth seeing. */
function liveliest(array, axis, {low, high}) {
  const sums = range(axis.count).fill(0), squares = [...sums];
  array.values.forEach((value, i) => {
    const slice = Math.floor(i / axis.stride) % axis.count, shown = Math.min(high, Math.max(low, value)) || 0;
    sums[slice] += shown;
    squares[slice] += shown * shown;
  });
  const spreads = squares.map((square, i) => square - sums[i] ** 2 * axis.count / array.values.length);
  return Math.max(0, spreads.indexOf(extremes(spreads)[1]));
}

function slicer(array, axis, scale) {
  const canvas = html("canvas"), caption = html("code");
  const slider = html("input", {type: "range", min: 0, max: axis.count - 1, value: liveliest(array, axis, scale)});
  slider.oninput = () => {
    const fixed = {axis, at: +slider.value};
    plane(canvas, array, array.axes.filter(other => other !== axis), scale, fixed);
    caption.textContent = subscripted(array, [fixed]);
  };
  slider.oninput();
  return html("div", {}, canvas, html("label", {}, caption, slider));
}

function columnPicker(array) {
  const holder = html("div");
  const picker = html("select", {"aria-label": "column"}, range(array.axes[1].count).map(i => html("option", {value: i}, `column ${i}`)));
  picker.onchange = () => holder.replaceChildren(lineChart(array.axes[0].positions, columnOf(array, +picker.value), "row"));
  picker.onchange();
  const element = card(array.name, array.detail, holder);
  element.prepend(picker);
  return element;
}

function arrayCard(array) {
  if (array.problem) return card(array.name, "", note(array.problem));
  const {name, detail, axes, values} = array;
  if (values.length <= 1) return card(name, detail, html("p", {}, values.length ? String(values[0]) : "empty"));
  if (axes.length === 1) return card(name, detail, lineChart(axes[0].positions, values, "index"));
  if (isTable(array)) return columnPicker(array);
  const scale = colourScale(values);
  if (axes.length === 2) return card(name, detail, plane(html("canvas"), array, axes, scale), legend(scale));
  return wide(card(name, detail, html("div", {class: "slices"}, axes.map(axis => slicer(array, axis, scale))), legend(scale)));
}

/** The columns of a table, and the vectors, that are never negative and end far below their start. */
function fallingSeries(array) {
  if (array.problem || array.values.length < 3) return [];
  const columns = isTable(array) ? range(array.axes[1].count).map(i => [`${array.name}[:, ${i}]`, columnOf(array, i)])
                : array.axes.length === 1 ? [[array.name, array.values]] : [];
  const falls = y => spansDecades(y) && !y.every(Number.isInteger) && y.at(-1) < y[0] / 100 &&
                     y.filter(value => value > y[0]).length < y.length / 10;
  return columns.filter(([, y]) => falls(y)).slice(0, 3).map(([name, y]) => ({name, y, x: array.axes[0].positions, x_name: "row"}));
}

// A finished table or relationship matrix as a heat map.

import { count, html } from "./dom.js";
import { WINDOW, namesOf, shrink } from "./pooling.js";
import { readInto } from "./reading.js";

const RAMP = [[16, 32, 58], [43, 106, 155], [95, 179, 161], [238, 214, 140], [255, 250, 235]];
const NO_NUMBER = [150, 150, 150, 255];

function colour(fraction) {
  if (!Number.isFinite(fraction)) return NO_NUMBER;
  const along = Math.max(0, Math.min(0.9999, fraction)) * (RAMP.length - 1);
  const [from, to] = RAMP.slice(Math.floor(along));
  return [...from.map((value, channel) => value + (to[channel] - value) * (along % 1)), 255];
}

function paint(width, height, fractionAt) {
  const [canvas, image] = [html("canvas", { width, height }), new ImageData(width, height)];
  for (let pixel = 0; pixel < width * height; pixel++) image.data.set(colour(fractionAt(pixel)), 4 * pixel);
  canvas.getContext("2d").putImageData(image, 0, 0);
  return canvas;
}

function mover(job, picture, move) {
  const [row, column] = [picture.top, picture.left].map((first, side) =>
    html("input", { type: "number", required: "", min: 1, max: job.shape[side], value: first + 1 }),
  );
  const form = html("form", {}, "From row ", row, " and column ", column, " ", html("button", {}, "Show"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    move(row.value - 1, column.value - 1);
  });
  return form;
}

function figure(job, picture, move) {
  const { top, left, bottom, right, step, width, height, largest } = picture;
  // The scale leaves out the extremes, or a diagonal would flatten everything else.
  const sorted = largest.filter(Number.isFinite).sort();
  const [low, high] = [0.01, 0.99].map((share) => sorted[Math.floor(share * sorted.length)] ?? 0);
  const map = paint(width, height, (pixel) => (largest[pixel] - low) / (high - low || 1));
  map.style.height = `${Math.max(24, (300 * height) / Math.max(width, height))}px`;
  const range = `Rows ${count(top + 1)} to ${count(bottom)}, columns ${count(left + 1)} to ${count(right)}.`;
  const pooled = step[0] * step[1] > 1 ? ` A pixel is the largest of ${step.join(" × ")} entries.` : "";
  const side = [
    html("p", {}, range + pooled + (sorted.length < largest.length ? " Grey entries are NaN." : "")),
    html("div", { class: "scale" }, `≤ ${count(low)}`, paint(64, 1, (pixel) => pixel / 63), `≥ ${count(high)}`),
    Math.max(...job.shape) > WINDOW && mover(job, picture, move),
  ];
  return html("div", { class: "heat" }, map, html("div", {}, side));
}

export function heatMap(job, manifest, signal, place) {
  const [names, picture] = [namesOf(manifest), html("div")];
  let [corner, matrix, drawing] = [[0, 0], 0, null];
  function draw() {
    drawing?.abort(); // or a slower picture of the last matrix could replace this one's
    drawing = new AbortController();
    const own = AbortSignal.any([signal, drawing.signal]);
    readInto(picture, own, async () => [figure(job, await shrink(manifest, ...corner, own, matrix), move)]);
  }
  function move(top, left) {
    corner = [top, left];
    draw();
  }
  function choose({ target }) {
    matrix = target.selectedIndex;
    draw();
  }
  const chooser = html("label", {}, "The picture shows the matrix ", html("select", { id: "matrix", onchange: choose }, names.map((name) => html("option", {}, name))));
  place.replaceChildren(...(names.length ? [chooser] : []), picture);
  draw();
}

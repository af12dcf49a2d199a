// The samples on any two principal components. analyses/steps/pca.py says what the tiles hold.

import { count, html, legend, note, svg, ticks } from "./dom.js";
import { allIds, idsOf } from "./ids.js";
import { sampleName } from "./pairs.js";
import { allTiles, eachTile } from "./tiles.js";

const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [520, 400, 56, 10, 8, 38];
const CELL = 1.5; // of the plot. One sample is drawn in each, so a million show their outliers and stay quick

export async function readComponents(manifest, options) {
  const [[samples], [height]] = [manifest.shape, manifest.chunk_shape];
  const { components, groups } = manifest.provenance.plan.reducer;
  const [width, summary] = [1 + components + (groups ? 1 : 0), manifest.reducer === "pca" ? 2 : 0];
  const found = { samples, width, rows: new Float32Array(samples * width), byMarker: [] };
  const use = (tile, words) => {
    const [numbers, own] = [new Float32Array(words.slice().buffer), Math.min(height, samples - tile * height)];
    found.rows.set(numbers.subarray(summary * width, (summary + own) * width), tile * height * width);
    found.byMarker[tile] = numbers.subarray((summary + own) * width);
    if (summary) [found.values, found.residuals] = [numbers.slice(0, width), numbers.slice(width, 2 * width)];
  };
  await allIds(manifest, "row");
  await eachTile(manifest, allTiles(manifest), use, options);
  return found;
}

// A row begins with a number that is positive if its sample trained. In a projection, or with few calls, its size is the call rate.
function kindOf({ reducer }, { rows, width }, sample) {
  if (Number.isNaN(rows[sample * width + 1])) return "uncalled";
  return reducer !== "projection" && rows[sample * width] > 0 ? "trained" : "projected";
}

function axis({ samples, width, rows }, component, from, to) {
  let [low, high] = [0, 0];
  for (let at = component; at < samples * width; at += width) {
    if (rows[at] < low) low = rows[at];
    if (rows[at] > high) high = rows[at];
  }
  const margin = 0.04 * (high - low) || 1;
  [low, high] = [low - margin, high + margin];
  return { marks: ticks(low, high, 7), place: (value) => from + ((to - from) * (value - low)) / (high - low) };
}

function plot(manifest, found, across, up) {
  const { samples, width, rows, values } = found;
  const [x, y] = [axis(found, across, LEFT, WIDTH - RIGHT), axis(found, up, HEIGHT - BOTTOM, TOP)];
  const points = new Map();
  for (let sample = 0; sample < samples; sample++) {
    const [cx, cy] = [x.place(rows[sample * width + across]), y.place(rows[sample * width + up])];
    const kind = kindOf(manifest, found, sample);
    const cell = `${kind} ${Math.round(cx / CELL)} ${Math.round(cy / CELL)}`;
    if (Number.isNaN(cx) || points.has(cell)) continue;
    points.set(cell, svg("circle", { class: kind, cx, cy, r: 2.2 }, svg("title", {}, sampleName(idsOf(manifest, "row", sample)))));
  }
  const text = (words, at, anchor) => svg("text", { ...at, "text-anchor": anchor }, `${words}`);
  const name = (component) => `PC${component}${values ? `, eigenvalue ${Number(values[component].toPrecision(4))}` : ""}`;
  return svg(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `PC${up} against PC${across}` },
    x.marks.map((mark) => [
      svg("line", { x1: x.place(mark), x2: x.place(mark), y1: TOP, y2: HEIGHT - BOTTOM }),
      text(mark, { x: x.place(mark), y: HEIGHT - BOTTOM + 14 }, "middle"),
    ]),
    y.marks.map((mark) => [
      svg("line", { x1: LEFT, x2: WIDTH - RIGHT, y1: y.place(mark), y2: y.place(mark) }),
      text(mark, { x: LEFT - 6, y: y.place(mark) + 3.5 }, "end"),
    ]),
    text(name(across), { x: (LEFT + WIDTH) / 2, y: HEIGHT - 4 }, "middle"),
    text(name(up), { transform: `translate(11 ${(HEIGHT - BOTTOM) / 2}) rotate(-90)` }, "middle"),
    [...points.values()],
  );
}

function figure(manifest, found) {
  const [{ samples, width, residuals }, length] = [found, manifest.provenance.plan.reducer.components];
  const picture = html("div", { class: "components" });
  const draw = () => picture.replaceChildren(plot(manifest, found, Number(across.value), Number(up.value)));
  const choice = (label, first) => {
    const option = (_, nth) => html("option", { value: nth + 1, selected: nth + 1 === first ? "" : null }, `PC${nth + 1}`);
    return html("select", { "aria-label": label, onchange: draw }, Array.from({ length }, option));
  };
  const [across, up] = [choice("Across", 1), choice("Up", Math.min(2, length))];
  draw();
  const { trained, projected, uncalled } = Object.groupBy(Array(samples).keys(), (sample) => kindOf(manifest, found, sample));
  const kinds = Object.entries({ trained: trained?.length, projected: projected?.length }).filter(([, many]) => many);
  // A step of PC-Relate does not mark the samples without calls, so it is not known that all the others were placed.
  const named = (kind) => (kind === "projected" && manifest.reducer === "ancestry" ? "not used for training" : kind);
  const largest = residuals && Math.max(...residuals.subarray(1)).toExponential(1);
  return [
    html("p", {}, up, " against ", across),
    picture,
    legend(kinds.map(([kind, many]) => [kind, `${count(many)} ${named(kind)}`])),
    uncalled ? note(`Samples without any call, which are not shown: ${count(uncalled.length)}.`) : "",
    residuals ? note(`They converged in ${residuals[0]} passes, and the largest relative residual is ${largest}.`) : "",
  ];
}

export const components = async (manifest, signal) => figure(manifest, await readComponents(manifest, { signal }));

// A kinship job's closest pairs: a list, and the usual plot of kinship against IBS0.

import { count, failure, html, legend, note, svg, table, ticks } from "./dom.js";
import { pairsOf, relatedness } from "./files.js";

const DEGREES = {
  duplicate: "duplicate or twin",
  "parent-child": "parent and child",
  siblings: "siblings",
  second: "second degree",
  third: "third degree",
  unrelated: "unrelated",
  unknown: "unknown",
};
const THRESHOLDS = { duplicate: 0.354, "1st degree": 0.177, "2nd degree": 0.0884, "3rd degree": 0.0442 }; // KING's
const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [460, 340, 48, 8, 8, 38];
const [PLOTTED, LISTED] = [5000, 300];
const MOST_BYTES = 16 * 2 ** 20; // as stored, which is about two million pairs

const ibs0Share = (pair) => pair.ibs0 / pair.nsnp;
const sample = (family, id) => (family && family !== "0" && family !== id ? `${family} ${id}` : id);
const samples = (pair) => [sample(pair.fid1, pair.iid1), sample(pair.fid2, pair.iid2)];

function plot(pairs) {
  const widest = 1.25 * Math.max(0.001, ...pairs.map(ibs0Share)); // with room for the thresholds' names
  const [left, lowest] = [-0.03 * widest, Math.min(0, ...pairs.map((pair) => pair.kinship - 0.01))];
  const x = (share) => LEFT + ((WIDTH - LEFT - RIGHT) * (share - left)) / (widest - left);
  const y = (kinship) => TOP + ((HEIGHT - TOP - BOTTOM) * (0.52 - kinship)) / (0.52 - lowest);
  const text = (words, at, anchor) => svg("text", { ...at, "text-anchor": anchor }, `${words}`);
  const level = (kinship, kind) => svg("line", { class: kind, x1: LEFT, x2: WIDTH - RIGHT, y1: y(kinship), y2: y(kinship) });
  const point = (pair) =>
    svg(
      "circle",
      { class: pair.degree, cx: x(ibs0Share(pair)), cy: y(pair.kinship), r: 3 },
      svg("title", {}, `${samples(pair).join(" and ")}: ${pair.kinship.toFixed(4)}`),
    );
  return svg(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Kinship against IBS0" },
    ticks(0, widest, 7).map((share) => [
      svg("line", { x1: x(share), x2: x(share), y1: TOP, y2: y(lowest) }),
      text(share, { x: x(share), y: y(lowest) + 14 }, "middle"),
    ]),
    ticks(lowest, 0.52, 7).map((kinship) => [level(kinship), text(kinship, { x: LEFT - 6, y: y(kinship) + 3.5 }, "end")]),
    Object.entries(THRESHOLDS).map(([name, kinship]) => [
      level(kinship, "threshold"),
      text(name, { x: WIDTH - RIGHT, y: y(kinship) - 4 }, "end"),
    ]),
    text("IBS0: the share of markers with opposite homozygotes", { x: x(widest / 2), y: HEIGHT - 4 }, "middle"),
    text("Kinship", { transform: `translate(11 ${(HEIGHT - BOTTOM) / 2}) rotate(-90)` }, "middle"),
    pairs.toReversed().map(point),
  );
}

function list(pairs) {
  const row = (pair) => [
    ...samples(pair),
    pair.kinship?.toFixed(4) ?? "–",
    pair.nsnp ? ibs0Share(pair).toFixed(4) : "–",
    html("span", { class: `state ${pair.degree}` }, DEGREES[pair.degree]),
  ];
  return [
    table(["Sample", "Sample", "#Kinship", "#IBS0", "Degree"], pairs.slice(0, LISTED).map(row)),
    pairs.length > LISTED ? note(`And ${count(pairs.length - LISTED)} more.`) : "",
  ];
}

function figure({ total, pairs }, { minimum }) {
  const reaching = minimum === null ? "" : ` with a kinship of at least ${minimum}`;
  if (!total) return [html("p", {}, `There is no pair${reaching}.`)];
  const part = total > pairs.length ? ` These are the closest ${count(pairs.length)}; the file has them all.` : "";
  const found = Object.groupBy(pairs, (pair) => pair.degree);
  const counts = Object.keys(DEGREES).filter((degree) => found[degree]);
  const rows = html("div", { class: "scrolling", tabindex: 0 }, list(pairs));
  const oninput = ({ target }) => {
    const named = (pair) => samples(pair).join(" ").toLowerCase().includes(target.value.trim().toLowerCase());
    rows.replaceChildren(...list(pairs.filter(named)));
  };
  const search = html("input", { type: "search", placeholder: "Find a sample", "aria-label": "Find a sample", oninput });
  return [
    html("p", {}, `${count(total)} ${total === 1 ? "pair" : "pairs"}${reaching}.${part}`),
    legend(counts.map((degree) => [degree, `${count(found[degree].length)} ${DEGREES[degree]}`])),
    html("div", { class: "pairs" }, plot(pairs.filter((pair) => pair.kinship !== null)), html("div", {}, search, rows)),
  ];
}

// They come from tiles that were held against their hashes, and so not on one coordinator's word.
async function closest(job, manifest, signal) {
  if (job.table_bytes > MOST_BYTES) throw new Error("There are too many pairs for a browser to list. Use the command below.");
  const all = await pairsOf(manifest, { signal });
  for (const pair of all) {
    const { kinship } = relatedness(pair);
    pair.rank = Number.isFinite(kinship) ? kinship : -Number.MAX_SAFE_INTEGER;
  }
  all.sort((a, b) => b.rank - a.rank || a.row - b.row || a.column - b.column);
  const described = (pair) => {
    const { kinship, degree } = relatedness(pair);
    return {
      ...pair,
      fid1: manifest.row_families?.[pair.row],
      iid1: manifest.row_samples?.[pair.row] ?? `${pair.row}`,
      fid2: manifest.column_families?.[pair.column],
      iid2: manifest.column_samples?.[pair.column] ?? `${pair.column}`,
      kinship: Number.isFinite(kinship) ? kinship : null,
      degree,
    };
  };
  return { total: all.length, pairs: all.slice(0, PLOTTED).map(described) };
}

export async function relatedPairs(job, manifest, signal, place) {
  place.replaceChildren(note("Reading the pairs…"));
  try {
    place.replaceChildren(...figure(await closest(job, manifest, signal), manifest));
  } catch (error) {
    place.replaceChildren(failure(error));
  }
}

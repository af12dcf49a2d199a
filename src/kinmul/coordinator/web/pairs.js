// A kinship job's pairs: a list that is searched as a whole, and the usual plot of kinship against IBS0 for the closest.

import { count, html, legend, note, svg, table, ticks } from "./dom.js";
import { idsOf } from "./ids.js";
import { hasOnlyNewPairs, pairsOf, relatedness } from "./kinship.js";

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
export const MOST_LISTED_BYTES = 16 * 2 ** 20; // as stored, which is about two million pairs

const ibs0Share = (pair) => pair.ibs0 / pair.nsnp;
export const sampleName = ({ fid, iid }) => (fid && fid !== "0" && fid !== iid ? `${fid} ${iid}` : iid);
const samples = (pair) => [pair.first, pair.second];

function plot(pairs) {
  const widest = 1.25 * Math.max(0.001, ...pairs.map(ibs0Share)); // with room for the thresholds' names
  const [left, lowest] = [-0.03 * widest, Math.min(0, ...pairs.map((pair) => pair.kinship - 0.01))];
  const highest = Math.max(0.5, ...pairs.map((pair) => pair.kinship)) + 0.02; // inbreeding takes PC-Relate's above 0.5
  const x = (share) => LEFT + ((WIDTH - LEFT - RIGHT) * (share - left)) / (widest - left);
  const y = (kinship) => TOP + ((HEIGHT - TOP - BOTTOM) * (highest - kinship)) / (highest - lowest);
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
    ticks(lowest, highest, 7).map((kinship) => [level(kinship), text(kinship, { x: LEFT - 6, y: y(kinship) + 3.5 }, "end")]),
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
  if (!pairs.length) return [note("No pair has such a sample.")];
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

// The pairs of the very ID come first, then those whose ID differs only in case, and then those whose ID contains it.
function matching(pairs, wanted) {
  const lower = (text) => text.toLowerCase();
  const is = (name, id) => ` ${name}`.endsWith(` ${id}`); // with its FID or without
  const tests = [(name) => is(name, wanted), (name) => is(lower(name), lower(wanted)), (name) => lower(name).includes(lower(wanted))];
  const ranked = Object.groupBy(pairs, (pair) => tests.findIndex((test) => samples(pair).some(test)));
  return tests.flatMap((_, rank) => ranked[rank] ?? []);
}

function figure(pairs, manifest) {
  const limits = [hasOnlyNewPairs(manifest) && "a new sample", manifest.minimum !== null && `a kinship of at least ${manifest.minimum}`].filter(Boolean);
  const reaching = limits.length ? ` with ${limits.join(" and ")}` : "";
  if (!pairs.length) return [html("p", {}, `There is no pair${reaching}.`)];
  const unknown = manifest.minimum === null ? 0 : pairs.filter((pair) => pair.kinship === null).length;
  const [total, others] = [pairs.length - unknown, unknown ? `, and ${count(unknown)} without a kinship` : ""];
  const part = total > PLOTTED ? ` The plot shows the closest ${count(PLOTTED)}.` : "";
  const plotted = pairs.slice(0, PLOTTED).filter((pair) => pair.kinship !== null);
  const found = Object.groupBy(pairs, (pair) => pair.degree);
  const counts = Object.keys(DEGREES).filter((degree) => found[degree]);
  const rows = html("div", { class: "scrolling", tabindex: 0 }, list(pairs));
  const oninput = ({ target }) => rows.replaceChildren(...list(matching(pairs, target.value.trim())));
  const search = html("input", { type: "search", placeholder: "Find a sample", "aria-label": "Find a sample", oninput });
  return [
    html("p", {}, `${count(total)} ${total === 1 ? "pair" : "pairs"}${reaching}${others}.${part}`),
    legend(counts.map((degree) => [degree, `${count(found[degree].length)} ${DEGREES[degree]}`])),
    html("div", { class: "pairs" }, plot(plotted), html("div", {}, search, rows)),
  ];
}

// They come from tiles that were held against their hashes, and so not on one coordinator's word.
async function closestFirst(job, manifest, signal) {
  if (job.table_bytes > MOST_LISTED_BYTES) throw new Error("There are too many pairs for a browser to list. Use the command below.");
  const pairs = await pairsOf(manifest, { signal });
  for (const pair of pairs) {
    const { kinship, degree } = relatedness(pair);
    const [first, second] = ["row", "column"].map((side) => sampleName(idsOf(manifest, side, pair[side])));
    Object.assign(pair, { first, second, kinship: Number.isFinite(kinship) ? kinship : null, degree });
  }
  const rank = (pair) => pair.kinship ?? -Number.MAX_SAFE_INTEGER;
  return pairs.sort((a, b) => rank(b) - rank(a) || a.row - b.row || a.column - b.column);
}

export const relatedPairs = async (job, manifest, signal) => figure(await closestFirst(job, manifest, signal), manifest);

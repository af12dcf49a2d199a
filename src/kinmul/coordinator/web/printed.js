// The text files that the browser prints itself, from checked tiles: components, and a table's large entries.

import { call } from "./api.js";
import { blake3 } from "./blake3.js";
import { readComponents } from "./components.js";
import { allIds, fetchIds, identity, idHeadings } from "./ids.js";
import { CALLS } from "./kinship.js";
import { DAMAGED, inOrder, integers, records } from "./tiles.js";

// As by `%.{digits}g`, with ties to even.
function printed(value, digits = 9) {
  if (Number.isNaN(value)) return "nan";
  const [exact, power] = Math.abs(value).toExponential(99).split("e");
  const isTieAboveEven = /^[02468]50*$/.test(exact.slice(digits));
  const [mantissa, exponent] = isTieAboveEven ? [exact.slice(0, digits + 1), power] : Math.abs(value).toExponential(digits - 1).split("e");
  const isPlain = exponent >= -4 && exponent < digits;
  const figures = "0".repeat(isPlain ? Math.max(0, -exponent) : 0) + mantissa.replace(".", "");
  const point = 1 + (isPlain ? Math.max(0, exponent) : 0);
  const number = figures.slice(0, point) + `.${figures.slice(point)}`.replace(/\.?0*$/, "");
  return (value < 0 || Object.is(value, -0) ? "-" : "") + number + (isPlain ? "" : `e${exponent[0]}${exponent.slice(1).padStart(2, "0")}`);
}

const line = (texts, numbers = []) => `${[...texts, ...Array.from(numbers, (value) => printed(value))].join("\t")}\n`;
const series = (stem, length) => Array.from({ length }, (_, nth) => `${stem}${nth + 1}`);
function numbered(manifest) {
  const { components, groups = 0 } = manifest.provenance.plan.reducer;
  return [...series("PC", components - groups), ...series("GROUP", groups)];
}
const rowsOf = (numbers, width) => Array.from({ length: numbers.length / width }, (_, at) => numbers.subarray(at * width, (at + 1) * width));

// `kind` is that of the job's own records, which come first in its tiles.
export async function pcsFile(manifest, kind, options) {
  const [, , scores] = await records(manifest, [kind, CALLS, { ...integers("row", "column"), value: Float32Array }], options);
  const [table, width] = [new Float32Array(scores.length), scores.length / manifest.shape[0]];
  for (const { row, column, value } of scores) table[row * width + column] = value;
  await allIds(manifest, "row");
  const lines = rowsOf(table, width).map((numbers, at) => line([identity(manifest, "row", at, true)], numbers));
  return [line(["#FID", "IID", "TRAINED", ...numbered(manifest)]), lines.join("")];
}

// The columns that name each marker of the loadings. Null if its cohort has no labels, or the user cannot see it.
async function markerLabels(manifest, warn) {
  const path = `cohorts/${manifest.provenance.inputs[0].id}`;
  try {
    const [{ label_digests }, { markers }] = [await call(path), await call(`${path}/labels?omit_ids=true`)];
    if (!label_digests.markers) return null;
    if (blake3(new TextEncoder().encode(JSON.stringify(markers)).buffer) !== label_digests.markers) throw new Error(DAMAGED);
    const { chromosomes, positions, names, counted, other } = markers;
    return (at) => [chromosomes?.[at] ?? "", positions?.[at] ?? 0, names?.[at] ?? ".", ...[counted, other].map((column) => column?.[at] ?? "")];
  } catch (error) {
    if (error.reason !== "not-found") throw error;
    warn("The cohort was deleted or is not shared with you, so the loadings do not name their markers, and a projection can pair them only by position.");
    return null;
  }
}

// Those of a PCA, a projection or a step of PC-Relate, as in `filesOf`.
export function componentFiles(manifest, json) {
  const { provenance } = manifest;
  const from = (make) => async (options) => make(await readComponents(manifest, options), options);
  const { components } = provenance.plan.reducer;
  const eigenvec = from(({ rows, width }) => [
    line(["#FID", "IID", ...series("PC", components)]),
    rowsOf(rows, width).map((numbers, at) => line([identity(manifest, "row", at, true)], numbers.subarray(1, 1 + components))).join(""),
  ]);
  if (manifest.reducer !== "pca") return { ".eigenvec": eigenvec, ".eigenvec.json": () => json({ provenance }) };
  const unfolded = (frequency) => frequency + (frequency < 0 || Object.is(frequency, -0));
  return {
    ".eigenvec": eigenvec,
    ".eigenval": from(({ values }) => Array.from(values.subarray(1), (value) => line([], [value]))),
    ".loadings": from(async ({ byMarker, width }, { warn }) => {
      const [labels, rows] = [await markerLabels(manifest, warn), byMarker.flatMap((numbers) => rowsOf(numbers, width))];
      const lines = rows.map((numbers, at) => line([...(labels?.(at) ?? []), printed(unfolded(numbers[0]), 16)], numbers.subarray(1)));
      return [line([labels ? "#CHROM\tPOS\tID\tA1\tOTHER\tFREQ" : "#FREQ", ...numbered(manifest)]), lines.join("")];
    }),
    ".eigenvec.json": from(({ values, residuals: [passes, ...residuals] }) => json({ training_samples: values[0], passes, residuals, provenance })),
  };
}

// As `as_asked` in client/results/sparse.py.
export async function largeEntries(manifest, options) {
  const [[stored], [side]] = [await records(manifest, [integers("row", "column", "value")], options), manifest.chunk_shape];
  const turned = (some) => some.map(({ row, column, value }) => ({ row: column, column: row, value }));
  if (!manifest.symmetric) return inOrder(manifest.transposed ? turned(stored) : stored);
  return inOrder(stored.concat(turned(stored.filter(({ row, column }) => Math.floor(row / side) !== Math.floor(column / side)))));
}

// A line for each entry, with its samples' IDs and then its `fields`.
async function pairsFile(manifest, entries, headings, fields) {
  const sides = ["row", "column"];
  for (const side of sides) await fetchIds(manifest, side, entries.map((entry) => entry[side]));
  const lines = entries.map((entry) => fields(sides.map((side) => identity(manifest, side, entry[side])), entry));
  return [`#${idHeadings(manifest)}\t${headings}\n`, lines.join("")];
}

export const entriesFile = async (manifest, options) =>
  pairsFile(manifest, await largeEntries(manifest, options), "VALUE", (ids, { value }) => line([...ids, value]));

export const relationshipsFile = (manifest, entries) =>
  pairsFile(manifest, entries, "NSNP\tRELATIONSHIP", (ids, { markers, value }) => line([...ids, markers], [value]));

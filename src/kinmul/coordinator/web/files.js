// The files that `kinmul fetch` writes. The browser copies binary ones together from the tiles. It prints no
// number: the service writes those files by the client's own code, and the browser holds them against the tiles.

import { text } from "./api.js";
import { allIds, idsOf } from "./ids.js";
import { hasOnlyNewPairs, kinshipOf, poorlyCalled, relatedness } from "./kinship.js";
import { allTiles, eachTile, integers, placesOf, records, shapeOf } from "./tiles.js";

// A file is made in memory, where Chromium kept 484 MB but not 1 GB. Larger ones are left to the command line.
const MOST_BYTES = 500e6;
const TOO_LARGE = "This file is too large for a browser to make. Use the command below.";

const json = (value) => [JSON.stringify(value, null, 1)];

// Fills a new array with the entries for which `index` gives a place. A tile of a relationship matrix has a
// second layer, with each entry's number of markers, unless no call is missing.
async function dense(manifest, Entries, length, index, layer, options) {
  if (length * Entries.BYTES_PER_ELEMENT > MOST_BYTES) throw new Error(TOO_LARGE);
  const [[rows, columns], whole] = [shapeOf(manifest), new Entries(length)];
  const markers = manifest.provenance.rounding?.markers ?? manifest.markers;
  const use = (tile, entries) => {
    for (const { top, left, tall, wide, down, across } of placesOf(manifest, tile)) {
      const values = entries.subarray(layer * tall * wide);
      for (let row = top; row < Math.min(rows, top + tall); row++) {
        for (let column = left; column < Math.min(columns, left + wide); column++) {
          const at = index(row, column);
          if (at >= 0) whole[at] = values.length ? values[(row - top) * down + (column - left) * across] : markers;
        }
      }
    }
  };
  await eachTile(manifest, allTiles(manifest), use, options);
  return whole;
}

const inOrder = (found) => found.sort((a, b) => a.row - b.row || a.column - b.column);

async function npy(manifest, options) {
  const [rows, columns] = shapeOf(manifest);
  const header = `{'descr': '<i4', 'fortran_order': False, 'shape': (${rows}, ${columns}), }`.padEnd(117) + "\n";
  const entries = await dense(manifest, Int32Array, rows * columns, (row, column) => row * columns + column, 0, options);
  return [Uint8Array.of(0x93), "NUMPY", Uint8Array.of(1, 0, header.length, 0), header, entries];
}

async function triangle(manifest, layer, options) {
  const index = (row, column) => (column <= row ? (row * (row + 1)) / 2 + column : -1);
  return [await dense(manifest, Float32Array, index(manifest.shape[0], 0), index, layer, options)];
}

// Whether this is the value to so many digits. A tie may have gone either way.
function isRounded(printed, value, digits) {
  if (!Number.isFinite(value)) return printed === (Number.isNaN(value) ? "nan" : "-inf");
  return Math.abs(Number(printed || NaN) - value) <= 0.50001 * 10 ** (Math.floor(Math.log10(Math.abs(value))) + 1 - digits);
}

// The service's file, if it has this heading and then a line that `fits` each record.
async function checkedText(manifest, heading, found, fits) {
  const whole = await text(`jobs/${manifest.job}/text`);
  const lines = whole.slice(heading.length).split("\n");
  const complete = whole.startsWith(heading) && lines.pop() === "" && lines.length === found.length;
  if (complete && inOrder(found).every((record, nth) => fits(record, lines[nth]))) return [whole];
  throw new Error("The file arrived damaged. Reload the page, and tell the operator.");
}

async function sparseMatrix(manifest, options) {
  const [found] = await records(manifest, [{ ...integers("row", "column", "markers"), value: Float64Array }], options);
  return checkedText(manifest, "", found, ({ row, column, value }, line) => {
    const printed = line.split("\t").at(-1);
    return line === `${row}\t${column}\t${printed}` && isRounded(printed, value, 9);
  });
}

// A sample's FID and IID. PLINK writes 0 for no family.
function identity(manifest, side, at, withFamilies) {
  const { fid, iid } = idsOf(manifest, side, at);
  return (withFamilies ? `${fid ?? 0}\t` : "") + iid;
}

async function idFile(manifest) {
  await allIds(manifest, "row");
  return [Array.from({ length: shapeOf(manifest)[0] }, (_, at) => `${identity(manifest, "row", at, true)}\n`).join("")];
}

async function tableNotes(manifest) {
  const [row_samples, row_families] = await allIds(manifest, "row");
  const [column_samples, column_families] = await allIds(manifest, "column");
  return json({ row_samples, row_families, column_samples, column_families, provenance: manifest.provenance });
}

async function kin0(manifest, options) {
  const [pairs] = await kinshipOf(manifest, options);
  const withFamilies = Boolean(manifest.row_families ?? manifest.column_families ?? manifest.in_blocks?.some((name) => name.endsWith("families")));
  const who = withFamilies ? "FID1\tIID1\tFID2\tIID2" : "IID1\tIID2";
  return checkedText(manifest, `#${who}\tNSNP\tHETHET\tIBS0\tKINSHIP\tDEGREE\n`, pairs, (pair, line) => {
    const [{ kinship, degree }, printed] = [relatedness(pair), line.split("\t").at(-2)];
    const names = ["row", "column"].map((side) => identity(manifest, side, pair[side], withFamilies));
    const fields = [...names, pair.nsnp, pair.hethet, pair.ibs0, printed, degree];
    return line === fields.join("\t") && isRounded(printed, kinship, 6);
  });
}

async function kin0Notes(manifest, options) {
  const [pairs, calls] = await kinshipOf(manifest, options);
  const only_new_pairs = hasOnlyNewPairs(manifest) || undefined;
  return json({ pairs: pairs.length, only_new_pairs, poorly_called: poorlyCalled(manifest, calls), provenance: manifest.provenance });
}

// Each file's ending, with the function that makes its parts.
export function filesOf(manifest) {
  const { reducer, minimum, provenance } = manifest;
  if (reducer === "kinship" || reducer === "pc-relate") {
    return { ".kin0": (options) => kin0(manifest, options), ".kin0.json": (options) => kin0Notes(manifest, options) };
  }
  if (reducer === "table") {
    return { ".npy": (options) => npy(manifest, options), ".npy.json": () => tableNotes(manifest) };
  }
  if (!reducer.endsWith("grm")) return {};
  const whole = {
    ".grm.bin": (options) => triangle(manifest, 0, options),
    ".grm.N.bin": (options) => triangle(manifest, 1, options),
  };
  return {
    ...(minimum === null ? whole : { ".grm.sp": (options) => sparseMatrix(manifest, options) }),
    ".grm.id": () => idFile(manifest),
    ".grm.json": () => json({ method: provenance.plan.reducer.method, cutoff: minimum, provenance }),
  };
}

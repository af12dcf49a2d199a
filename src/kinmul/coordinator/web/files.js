// The files that `kinmul fetch` writes, made in the browser. tests/api/test_page.py compares the results.

import { eachTile, placesOf, shapeOf } from "./tiles.js";

// A file is made in memory, where Chromium kept 484 MB but not 1 GB. Larger ones are left to the command line.
const MOST_BYTES = 500e6;
const MOST_RECORDS = 2e6;
const TOO_LARGE = "This file is too large for a browser to make. Use the command below.";

const allTiles = (manifest) => Object.keys(manifest.chunks).map(Number);
const json = (value) => [JSON.stringify(value, null, 1)];

// As C's %g, for numbers under a million.
function digits(value, many) {
  if (!Number.isFinite(value)) return Number.isNaN(value) ? "nan" : "-inf";
  const [mantissa, exponent] = value.toExponential(many - 1).split("e").map(Number);
  return exponent < -4 ? `${mantissa}e-${String(-exponent).padStart(2, "0")}` : String(Number(value.toPrecision(many)));
}

// Fills a new array with the entries for which `index` gives a place. A tile of a relationship matrix has a
// second layer, with each entry's number of markers, unless no call is missing.
async function dense(manifest, Entries, length, index, layer, options) {
  if (length * Entries.BYTES_PER_ELEMENT > MOST_BYTES) throw new Error(TOO_LARGE);
  const [[rows, columns], whole] = [shapeOf(manifest), new Entries(length)];
  const use = (tile, entries) => {
    for (const { top, left, tall, wide, down, across } of placesOf(manifest, tile)) {
      const values = entries.subarray(layer * tall * wide);
      for (let row = top; row < Math.min(rows, top + tall); row++) {
        for (let column = left; column < Math.min(columns, left + wide); column++) {
          const at = index(row, column);
          if (at >= 0) whole[at] = values.length ? values[(row - top) * down + (column - left) * across] : manifest.markers;
        }
      }
    }
  };
  await eachTile(manifest, allTiles(manifest), use, options);
  return whole;
}

// A sparse tile holds its number of records, and then each field as one array.
async function records(manifest, fields, options) {
  const found = [];
  const use = (_, words) => {
    if (found.length + words[0] > MOST_RECORDS) throw new Error(TOO_LARGE);
    let offset = 4;
    const columns = Object.entries(fields).map(([name, Values]) => {
      const bytes = words.buffer.slice(offset, (offset += words[0] * Values.BYTES_PER_ELEMENT));
      return [name, new Values(bytes)];
    });
    for (let nth = 0; nth < words[0]; nth++) found.push(Object.fromEntries(columns.map(([name, all]) => [name, all[nth]])));
  };
  await eachTile(manifest, allTiles(manifest), use, options);
  return found;
}

const integers = (...names) => Object.fromEntries(names.map((name) => [name, Int32Array]));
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

async function sparseMatrix(manifest, options) {
  const found = await records(manifest, { ...integers("row", "column", "markers"), value: Float64Array }, options);
  return [inOrder(found).map(({ row, column, value }) => `${row}\t${column}\t${digits(value, 9)}\n`).join("")];
}

// The FID and IID of each sample. One without an ID goes by its row, and PLINK writes 0 for no family.
function identities(manifest, side, withFamilies) {
  const [samples, families] = [manifest[`${side}_samples`], manifest[`${side}_families`]];
  const length = shapeOf(manifest)[side === "row" ? 0 : 1];
  return Array.from({ length }, (_, at) => (withFamilies ? `${families?.[at] ?? 0}\t` : "") + (samples?.[at] ?? at));
}

// These two follow reducers/kinship.py, which explains them.
function degree(kinship, ibs0, fewerHet) {
  if (!fewerHet) return "unknown";
  if (kinship >= 0.354) return "duplicate";
  if (kinship >= 0.177) return ibs0 < 0.01 * fewerHet ? "parent-child" : "siblings";
  return kinship >= 0.0884 ? "second" : kinship >= 0.0442 ? "third" : "unrelated";
}

function sixDigits(value) {
  const scale = 10 ** (5 - Math.floor(Math.log10(Math.abs(value))));
  const scaled = Math.round(value * scale * 1e8) / 1e8;
  const rounded = (Math.abs(scaled % 1) === 0.5 ? 2 * Math.round(scaled / 2) : Math.round(scaled)) / scale;
  return digits(Number.isFinite(rounded) ? rounded : value, 6);
}

export function pairsOf(manifest, options) {
  const sides = manifest.transposed ? ["column", "row"] : ["row", "column"];
  return records(manifest, integers(...sides, "nsnp", "hethet", "ibs0", "het1", "het2"), options);
}

export function relatedness({ hethet, ibs0, het1, het2 }) {
  const fewerHet = Math.min(het1, het2);
  const distance = 4 * ibs0 + het1 + het2 - 2 * hethet;
  const kinship = (2 * fewerHet - distance) / (4 * fewerHet);
  return { kinship, asPlink2: 0.5 - distance / (4 * fewerHet), degree: degree(kinship, ibs0, fewerHet) };
}

async function kin0(manifest, options) {
  const pairs = await pairsOf(manifest, options);
  const withFamilies = Boolean(manifest.row_families ?? manifest.column_families);
  const [first, second] = ["row", "column"].map((side) => identities(manifest, side, withFamilies));
  const line = (pair) => {
    const { asPlink2, degree } = relatedness(pair);
    const found = [pair.nsnp, pair.hethet, pair.ibs0, sixDigits(asPlink2), degree];
    return `${[first[pair.row], second[pair.column], ...found].join("\t")}\n`;
  };
  const who = withFamilies ? "FID1\tIID1\tFID2\tIID2" : "IID1\tIID2";
  return [`#${who}\tNSNP\tHETHET\tIBS0\tKINSHIP\tDEGREE\n`, inOrder(pairs).map(line).join("")];
}

// Each file's ending, with the function that makes its parts.
export function filesOf(manifest) {
  const { reducer, minimum, provenance, row_samples, row_families, column_samples, column_families } = manifest;
  if (reducer === "kinship") {
    return { ".kin0": (options) => kin0(manifest, options), ".kin0.json": () => json({ provenance }) };
  }
  if (reducer === "table") {
    const notes = { row_samples, row_families, column_samples, column_families, provenance };
    return { ".npy": (options) => npy(manifest, options), ".npy.json": () => json(notes) };
  }
  if (reducer !== "grm") return {};
  const whole = {
    ".grm.bin": (options) => triangle(manifest, 0, options),
    ".grm.N.bin": (options) => triangle(manifest, 1, options),
  };
  return {
    ...(minimum === null ? whole : { ".grm.sp": (options) => sparseMatrix(manifest, options) }),
    ".grm.id": () => [`${identities(manifest, "row", true).join("\n")}\n`],
    ".grm.json": () => json({ method: provenance.plan.reducer.method, cutoff: minimum, provenance }),
  };
}

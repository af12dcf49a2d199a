// The files that `kinmul fetch` writes. The browser makes most of them from the tiles. The service writes a .kin0
// and a .grm.sp by the client's own code, and the browser holds those against the tiles.

import { call, text } from "./api.js";
import { allIds, identity, idHeadings } from "./ids.js";
import { pairFields, pairsOf, relatedness } from "./kinship.js";
import { componentFiles, entriesFile, largeEntries, pcsFile, relationshipsFile } from "./printed.js";
import { allTiles, eachTile, inOrder, integers, placesOf, records, shapeOf } from "./tiles.js";

// A file is made in memory, where Chromium kept 484 MB but not 1 GB. Larger ones are left to the command line.
const MOST_BYTES = 500e6;
const TOO_LARGE = "This file is too large for a browser to make. Use the command below.";

const RELATIONSHIP = { ...integers("row", "column", "markers"), value: Float64Array };

// Those that count for a pair of samples without a missing call.
const markersOf = (manifest) => manifest.provenance.rounding?.markers ?? manifest.markers;
export const relationships = async (manifest, options) => inOrder((await records(manifest, [RELATIONSHIP], options))[0]);

const json = (value) => [JSON.stringify(value, null, 1)];

// Fills a new array with the entries for which `index` gives a place. A tile of a relationship matrix has a
// second layer, with each entry's number of markers, unless no call is missing.
async function dense(manifest, Entries, length, index, layer, options) {
  if (length * Entries.BYTES_PER_ELEMENT > MOST_BYTES) throw new Error(TOO_LARGE);
  const [[rows, columns], whole] = [shapeOf(manifest), new Entries(length)];
  const markers = markersOf(manifest);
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

async function npy(manifest, options) {
  const [rows, columns] = shapeOf(manifest);
  const [type, Entries] = manifest.reducer === "grm" ? ["<f8", Float64Array] : ["<i4", Int32Array];
  const header = `{'descr': '${type}', 'fortran_order': False, 'shape': (${rows}, ${columns}), }`.padEnd(117) + "\n";
  const entries = await dense(manifest, Entries, rows * columns, (row, column) => row * columns + column, 0, options);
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
  return checkedText(manifest, "", await relationships(manifest, options), ({ row, column, value }, line) => {
    const printed = line.split("\t").at(-1);
    return line === `${row}\t${column}\t${printed}` && isRounded(printed, value, 9);
  });
}

// As `kinmul fetch` does, it refuses all of a matrix's files if GCTA would misread the IDs that go with them.
const withReadableIds = (manifest, make) => async (options) => {
  const unreadable = (await allIds(manifest, "row")).flat().find((name) => name === "" || name?.includes(" "));
  if (unreadable !== undefined) throw new Error(`GCTA would misread the ID "${unreadable}". Rename such samples, and upload them again.`);
  return make(options);
};

const idFile = (manifest) => [Array.from({ length: shapeOf(manifest)[0] }, (_, at) => `${identity(manifest, "row", at, true)}\n`).join("")];

async function tableNotes(manifest) {
  const [row_samples, row_families] = await allIds(manifest, "row");
  const [column_samples, column_families] = await allIds(manifest, "column");
  const notes = manifest.reducer === "grm" ? (await call(`jobs/${manifest.job}/summary`)).notes : {};
  return json({ ...notes, row_samples, row_families, column_samples, column_families, provenance: manifest.provenance });
}

async function kin0(manifest, options) {
  const pairs = await pairsOf(manifest, options);
  return checkedText(manifest, `#${idHeadings(manifest)}\tNSNP\tHETHET\tIBS0\tKINSHIP\tDEGREE\n`, pairs, (pair, line) => {
    const [{ kinship, degree }, printed] = [relatedness(pair), line.split("\t").at(-2)];
    const names = ["row", "column"].map((side) => identity(manifest, side, pair[side]));
    const fields = [...names, pair.nsnp, pair.hethet, pair.ibs0, printed, degree];
    return line === fields.join("\t") && isRounded(printed, kinship, 6);
  });
}

// The .json file beside a list of pairs or a matrix. The service makes its notes by the client's own code.
async function notesFile({ job, provenance }) {
  const { notes } = await call(`jobs/${job}/summary`);
  if (!notes) throw new Error(TOO_LARGE);
  return json({ ...notes, provenance });
}

// Each file's ending, with the function that makes its parts.
export function filesOf(manifest) {
  const { reducer, minimum, provenance } = manifest;
  if (reducer === "kinship" || reducer === "pc-relate") {
    const model = reducer === "pc-relate" && { ".kin0.pcs": (options) => pcsFile(manifest, pairFields(manifest), options) };
    return { ".kin0": (options) => kin0(manifest, options), ...model, ".kin0.json": () => notesFile(manifest) };
  }
  const { between, lists } = provenance.plan.reducer;
  if (lists?.names) return {}; // the command writes all of those matrices in one pass
  if (between && minimum !== null) {
    const list = async (options) => relationshipsFile(manifest, await relationships(manifest, options));
    return { ".tsv": list, ".tsv.json": () => notesFile(manifest) };
  }
  if (reducer === "table" || between) {
    return { ".npy": (options) => npy(manifest, options), ".npy.json": () => tableNotes(manifest) };
  }
  if (reducer === "above") {
    const notes = async (options) => json({ entries: (await largeEntries(manifest, options)).length, provenance });
    return { ".tsv": (options) => entriesFile(manifest, options), ".tsv.json": notes };
  }
  if (!reducer.endsWith("grm")) return componentFiles(manifest, json);
  const whole = {
    ".grm.bin": (options) => triangle(manifest, 0, options),
    ".grm.N.bin": (options) => triangle(manifest, 1, options),
  };
  const files = {
    ...(minimum === null ? whole : { ".grm.sp": (options) => sparseMatrix(manifest, options) }),
    ...(reducer === "pc-relate-grm" && { ".grm.pcs": (options) => pcsFile(manifest, RELATIONSHIP, options) }),
    ".grm.id": () => idFile(manifest),
    ".grm.json": () => notesFile(manifest),
  };
  return Object.fromEntries(Object.entries(files).map(([ending, make]) => [ending, withReadableIds(manifest, make)]));
}

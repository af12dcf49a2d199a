// A result's tiles. They come from the gateways by signed URLs, and each is checked against its hash.

import { call } from "./api.js";
import { blake3 } from "./blake3.js";
import { expand } from "./blosc.js";

const AT_ONCE = 16;
const MOST_RECORDS = 2e6;

export const allTiles = (manifest) => Object.keys(manifest.chunks).map(Number);
export const shapeOf = ({ shape, transposed }) => (transposed ? shape.toReversed() : shape);

// As `fetch_manifest` in client/stored.py, since one coordinator has put it together.
export async function checkedManifest(job) {
  const manifest = await call(`jobs/${job}/manifest`);
  const { shape, chunk_shape, grid, symmetric, chunks, markers, provenance } = manifest;
  const hash = (value) => blake3(new TextEncoder().encode(JSON.stringify(value)).buffer);
  const hasIds = (side) =>
    !manifest[`${side}_digest`] || hash([manifest[`${side}_samples`], manifest[`${side}_families`]]) === manifest[`${side}_digest`];
  const isTile = (tile) => tile < grid[0] * grid[1] && !(symmetric && Math.floor(tile / grid[1]) > tile % grid[1]);
  const tiles = Object.keys(chunks).map(Number);
  const sound =
    ["row", "column"].every(hasIds) &&
    provenance.inputs.every((input, side) => input.samples === shapeOf(manifest)[side] && input.markers === markers) &&
    provenance.inputs.every((input, side) => input.digest === provenance.plan[(manifest.transposed ? "ba" : "ab")[side]].digest) &&
    grid.every((bands, side) => bands === Math.ceil(shape[side] / chunk_shape[side])) &&
    tiles.length === (symmetric ? (grid[0] * (grid[0] + 1)) / 2 : grid[0] * grid[1]) &&
    tiles.every(isTile);
  if (sound) return manifest;
  throw new Error("The result's sample IDs or tiles arrived damaged. Reload the page, and tell the operator.");
}

// Where a stored tile lies in this job's table. One above a symmetric table's diagonal lies there twice.
export function placesOf({ grid, chunk_shape: [tall, wide], symmetric, transposed }, tile) {
  const [top, left] = [Math.floor(tile / grid[1]) * tall, (tile % grid[1]) * wide];
  const upright = { top, left, tall, wide, down: wide, across: 1 };
  const turned = { top: left, left: top, tall: wide, wide: tall, down: 1, across: wide };
  return symmetric && top !== left ? [upright, turned] : [transposed ? turned : upright];
}

async function read(manifest, tile, urls) {
  let fault;
  for (const url of urls) {
    try {
      const answer = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(300_000) });
      const stored = await answer.arrayBuffer();
      if (answer.ok && blake3(stored) === manifest.chunks[tile]) return stored;
      fault = answer.ok ? "it fails its hash" : new TextDecoder().decode(stored);
    } catch (error) {
      fault = error.message;
    }
  }
  const { message } = await call(`jobs/${manifest.job}/corrupt`, { chunk: tile });
  throw new Error(`Tile ${tile} could not be read: ${fault}. The service says that ${message}.`);
}

// Calls `use` with each tile's number and entries. Equal tiles, as most of a sparse result's are, are read once.
export async function eachTile(manifest, tiles, use, { signal, progress }) {
  const alike = [...Map.groupBy(tiles, (tile) => manifest.chunks[tile]).values()];
  for (let start = 0; start < alike.length; start += AT_ONCE) {
    signal?.throwIfAborted();
    progress?.(start / alike.length);
    const batch = alike.slice(start, start + AT_ONCE);
    const { urls } = await call(`jobs/${manifest.job}/urls`, { chunks: batch.map(([tile]) => tile) });
    const take = async (same, nth) => {
      const entries = expand(await read(manifest, same[0], urls[nth]));
      for (const tile of same) use(tile, entries);
    };
    await Promise.all(batch.map(take));
  }
}

export const integers = (...names) => Object.fromEntries(names.map((name) => [name, Int32Array]));

// All records of each kind. A sparse tile holds a list of each in turn: its length, and then each field as one array.
export async function records(manifest, kinds, options) {
  const lists = kinds.map(() => []);
  const use = (_, words) => {
    for (let kind = 0, offset = 0; kind < kinds.length && offset < words.byteLength; kind++) {
      const [found, [length]] = [lists[kind], new Int32Array(words.buffer.slice(offset, (offset += 4)))];
      if (found.length + length > MOST_RECORDS) throw new Error("There are too many pairs for a browser. Use the command below.");
      const columns = Object.entries(kinds[kind]).map(([name, Values]) => {
        const bytes = words.buffer.slice(offset, (offset += length * Values.BYTES_PER_ELEMENT));
        return [name, new Values(bytes)];
      });
      for (let nth = 0; nth < length; nth++) found.push(Object.fromEntries(columns.map(([name, all]) => [name, all[nth]])));
    }
  };
  await eachTile(manifest, allTiles(manifest), use, options);
  return lists;
}

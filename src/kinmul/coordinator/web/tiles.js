// A result's tiles. They come from the gateways by signed URLs, and each is checked against its hash.

import { Problem, call } from "./api.js";
import { blake3 } from "./blake3.js";
import { expand } from "./blosc.js";
import { fromAnyGateway } from "./gateways.js";

const AT_ONCE = 32; // tiles
const SPAN = 2 ** 17; // tile numbers, whose segments one request may list
export const DAMAGED = "The result's sample IDs or tiles arrived damaged. Reload the page, and tell the operator.";
const MOST_RECORDS = 2e6;

export const shapeOf = ({ shape, transposed }) => (transposed ? shape.toReversed() : shape);

// The stored tiles that have any of these rows and columns of this job's table, in order.
export function tilesIn(manifest, rows, columns) {
  const { grid, chunk_shape, symmetric, transposed } = manifest;
  const spans = transposed ? [columns, rows] : [rows, columns];
  const [down, across] = spans.map(([from, to], side) => [Math.floor(from / chunk_shape[side]), Math.ceil(to / chunk_shape[side])]);
  const tiles = new Set();
  for (let row = down[0]; row < down[1]; row++) {
    for (let column = across[0]; column < across[1]; column++) {
      tiles.add(symmetric && row > column ? column * grid[1] + row : row * grid[1] + column);
    }
  }
  return [...tiles].sort((a, b) => a - b);
}

export const allTiles = (manifest) => tilesIn(manifest, ...shapeOf(manifest).map((size) => [0, size]));

// As in client/tiles/manifests.py, since one coordinator has put it together.
export async function checkedManifest(job) {
  const manifest = await call(`jobs/${job}/manifest?omit_tiles=true&omit_id_blocks=true`);
  const { shape, chunk_shape, grid, symmetric, markers, provenance } = manifest;
  const hash = (value) => blake3(new TextEncoder().encode(JSON.stringify(value)).buffer);
  const hasIds = (side) =>
    !manifest[`${side}_digest`] ||
    manifest.in_blocks?.includes(`${side}_samples`) || // ids.js checks each block
    hash([manifest[`${side}_samples`], manifest[`${side}_families`]]) === manifest[`${side}_digest`];
  const sound =
    ["row", "column"].every(hasIds) &&
    provenance.inputs.every((input, side) => input.samples === shapeOf(manifest)[side] && input.markers === markers) &&
    provenance.inputs.every((input, side) => input.digest === provenance.plan[(manifest.transposed ? "ba" : "ab")[side]].digest) &&
    grid.every((bands, side) => bands === Math.ceil(shape[side] / chunk_shape[side])) &&
    symmetric === provenance.plan.symmetric;
  if (sound) return manifest;
  throw new Error(DAMAGED);
}

// Where a stored tile lies in this job's table. One above a symmetric table's diagonal lies there twice.
export function placesOf({ grid, chunk_shape: [tall, wide], symmetric, transposed }, tile) {
  const [top, left] = [Math.floor(tile / grid[1]) * tall, (tile % grid[1]) * wide];
  const upright = { top, left, tall, wide, down: wide, across: 1 };
  const turned = { top: left, left: top, tall: wide, wide: tall, down: 1, across: wide };
  return symmetric && top !== left ? [upright, turned] : [transposed ? turned : upright];
}

// A tile that its bundle did not bring.
async function alone({ job }, tile, digest) {
  const { urls } = await call(`jobs/${job}/urls`, { chunks: [tile] });
  try {
    return await fromAnyGateway(urls[0], (stored) => {
      if (blake3(stored) !== digest) throw new Error("it fails its hash");
    });
  } catch (fault) {
    const { outcome, message: verdict } = await call(`jobs/${job}/corrupt`, { chunk: tile });
    const message = `Tile ${tile} could not be read: ${fault.message}. The service says that ${verdict}.`;
    throw new Problem({ reason: outcome === "lost" ? "corrupt" : "unavailable", message });
  }
}

// protocol/bundles.py describes what is asked for, the listing and a bundle's bytes.
async function list({ job }, asked) {
  const listing = await call(`jobs/${job}/bundle-urls`, asked);
  const numbers = listing.bundles.flatMap((bundle) => bundle.numbers);
  const complete = asked.chunks ? String(numbers) === String(asked.chunks) : new Set(numbers).size === listing.parts;
  if (!complete || (asked.by_tile && !listing.parts)) throw new Error(DAMAGED);
  return listing;
}

// The bytes of each of a bundle's parts, or null unless they came and have their digest.
async function bring({ urls, numbers, digests }) {
  const came = new Map();
  try {
    const body = await fromAnyGateway(urls);
    const [count] = new Uint32Array(body, 0, 1);
    const head = new Uint32Array(body, 4, 2 * count);
    for (let nth = 0, at = 4 + 8 * count; nth < count; nth++) came.set(head[nth], body.slice(at, (at += head[count + nth])));
  } catch {
    // Each of its tiles is then asked for by itself, at every gateway.
  }
  return numbers.map((number, nth) => (came.has(number) && blake3(came.get(number)) === digests[nth] ? came.get(number) : null));
}

async function useTiles(manifest, bundle, use) {
  for (const [nth, stored] of (await bring(bundle)).entries()) {
    use(bundle.numbers[nth], expand(stored ?? (await alone(manifest, bundle.numbers[nth], bundle.digests[nth]))));
  }
}

// Calls `use` with the number and entries of each of these tiles of a dense result.
export async function eachTile(manifest, tiles, use, { signal, progress }) {
  for (let start = 0; start < tiles.length; start += AT_ONCE) {
    signal?.throwIfAborted();
    progress?.(start / tiles.length);
    const { bundles } = await list(manifest, { chunks: tiles.slice(start, start + AT_ONCE) });
    await Promise.all(bundles.map((bundle) => useTiles(manifest, bundle, use)));
  }
}

// The same for all tiles of a sparse result that have records, without their numbers.
async function eachSparseTile(manifest, use, { signal, progress }) {
  const [[down, across], count] = [manifest.grid, manifest.grid[0] * manifest.grid[1]];
  let unseen = manifest.symmetric ? (down * (across + 1)) / 2 : count;
  for (let start = 0; start < count; start += SPAN) {
    const { bundles, tiles } = await list(manifest, { start, stop: Math.min(count, start + SPAN) });
    unseen -= tiles;
    for (const bundle of bundles) {
      signal?.throwIfAborted();
      progress?.(bundle.numbers[0] / count);
      for (const [nth, segment] of (await bring(bundle)).entries()) {
        const first = bundle.numbers[nth];
        const apart = segment ? [] : (await list(manifest, { start: first, stop: first + 1, by_tile: true })).bundles;
        for (const each of apart) await useTiles(manifest, each, use);
        for (let at = 0; segment && at < segment.byteLength; ) {
          use(null, expand(segment.slice(at, (at += new DataView(segment).getUint32(at + 12, true))))); // Blosc states its size
        }
      }
    }
  }
  if (unseen) throw new Error(DAMAGED);
}

export const inOrder = (found) => found.sort((a, b) => a.row - b.row || a.column - b.column);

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
  await eachSparseTile(manifest, use, options);
  return lists;
}

// A window of a table, shrunk to a picture. The chunks come straight from the store, by signed URLs.

import { call } from "./api.js";
import { expand } from "./blosc.js";

export const WINDOW = 8192; // samples each way, which is up to about 100 MB
const PIXELS = 300;

async function fetchChunk(job, chunk) {
  const { urls: [urls] } = await call(`jobs/${job}/urls`, { chunks: [chunk] });
  let failure;
  for (const url of urls) {
    try {
      const answer = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(60_000) });
      if (answer.ok) return expand(await answer.arrayBuffer());
      failure = `the store answered ${answer.status}`;
    } catch (error) {
      failure = error.message;
    }
  }
  throw new Error(`Chunk ${chunk} could not be read: ${failure}.`);
}

// Each stored chunk with where it lies in this job's table. One above a symmetric table's diagonal lies twice.
function placements({ chunks, grid, chunk_shape: [tall, wide], symmetric, transposed }) {
  return Object.keys(chunks).map(Number).map((chunk) => {
    const [top, left] = [Math.floor(chunk / grid[1]) * tall, (chunk % grid[1]) * wide];
    const upright = { top, left, tall, wide, down: wide, across: 1 };
    const turned = { top: left, left: top, tall: wide, wide: tall, down: 1, across: wide };
    return { chunk, places: symmetric && top !== left ? [upright, turned] : [transposed ? turned : upright] };
  });
}

function overlap(place, { top, left, bottom, right }) {
  const rows = [Math.max(top, place.top), Math.min(bottom, place.top + place.tall)];
  const columns = [Math.max(left, place.left), Math.min(right, place.left + place.wide)];
  return rows[0] < rows[1] && columns[0] < columns[1] ? { ...place, rows, columns } : [];
}

function absorb(picture, entries, { top, left, down, across, rows, columns }) {
  const { largest, width, step } = picture;
  for (let row = rows[0]; row < rows[1]; row++) {
    const line = Math.floor((row - picture.top) / step[0]) * width;
    for (let column = columns[0]; column < columns[1]; column++) {
      const entry = entries[(row - top) * down + (column - left) * across];
      const pixel = line + Math.floor((column - picture.left) / step[1]);
      if (entry > largest[pixel]) largest[pixel] = entry;
    }
  }
}

// A pixel is the largest entry that it covers, since a mean would hide a lone pair of relatives.
export async function shrink(manifest, top, left, stillWanted = () => true) {
  const [rows, columns] = manifest.transposed ? manifest.shape.toReversed() : manifest.shape;
  const [bottom, right] = [Math.min(rows, top + WINDOW), Math.min(columns, left + WINDOW)];
  const step = [Math.ceil((bottom - top) / PIXELS), Math.ceil((right - left) / PIXELS)];
  const [height, width] = [Math.ceil((bottom - top) / step[0]), Math.ceil((right - left) / step[1])];
  const picture = { top, left, bottom, right, step, height, width, largest: new Int32Array(height * width) };
  for (const { chunk, places } of placements(manifest)) {
    const inside = places.flatMap((place) => overlap(place, picture));
    if (!inside.length || !stillWanted()) continue;
    const entries = await fetchChunk(manifest.job, chunk);
    for (const place of inside) absorb(picture, entries, place);
  }
  return picture;
}

// A window of a table or a relationship matrix, shrunk to a picture.

import { eachTile, placesOf, shapeOf, tilesIn } from "./tiles.js";

export const WINDOW = 8192; // samples each way, which is up to about 100 MB of a table
const PIXELS = 300;

// Those of a job's matrices, if it has one for each group of markers. A tile holds them one after another.
export const namesOf = (manifest) => manifest.provenance.plan.reducer.lists?.names ?? [];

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
export async function shrink(manifest, top, left, signal, matrix = 0) {
  const [rows, columns] = shapeOf(manifest);
  const [bottom, right] = [Math.min(rows, top + WINDOW), Math.min(columns, left + WINDOW)];
  const step = [Math.ceil((bottom - top) / PIXELS), Math.ceil((right - left) / PIXELS)];
  const [height, width] = [Math.ceil((bottom - top) / step[0]), Math.ceil((right - left) / step[1])];
  const largest = new Float64Array(height * width).fill(-Infinity);
  const picture = { top, left, bottom, right, step, height, width, largest };
  const inside = (tile) => placesOf(manifest, tile).flatMap((place) => overlap(place, picture));
  const tiles = tilesIn(manifest, [top, bottom], [left, right]);
  const own = (entries) => entries.subarray((matrix * entries.length) / (namesOf(manifest).length || 1));
  const use = (tile, entries) => inside(tile).forEach((place) => absorb(picture, own(entries), place));
  await eachTile(manifest, tiles, use, { signal });
  return picture;
}

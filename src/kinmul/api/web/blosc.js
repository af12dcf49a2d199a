// Just enough of Blosc 1 to read a table's chunk: int32, lz4, bitshuffle.

const STORED = 0x02;
const UNSPLIT = 0x10;
const HEADER = 16;
const ITEM = 4;

function lz4(from, to) {
  let read = 0;
  let written = 0;
  const length = (short) => {
    for (let more = short === 15; more; more = from[read++] === 255) short += from[read];
    return short;
  };
  while (read < from.length) {
    const token = from[read++];
    for (let left = length(token >> 4); left > 0; left--) to[written++] = from[read++];
    if (read >= from.length) break;
    const back = from[read++] | (from[read++] << 8);
    for (let left = length(token & 15) + 4; left > 0; left--) to[written] = to[written++ - back];
  }
  if (written !== to.length) throw new Error("it is damaged");
}

// Plane b holds bit b of every entry. Blosc leaves a block as it is unless its entries come in eights.
function unshuffle(planes, entries) {
  if (entries.length % 8) return entries.set(new Int32Array(planes.buffer));
  const stride = entries.length / 8;
  for (let bit = 0; bit < 32; bit++) {
    for (let group = 0; group < stride; group++) {
      for (let byte = planes[bit * stride + group], at = 8 * group; byte; byte >>= 1, at++) {
        entries[at] |= (byte & 1) << bit;
      }
    }
  }
}

export function expand(buffer) {
  const view = new DataView(buffer);
  const word = (at) => view.getUint32(at, true);
  const [flags, bytes, blockBytes] = [view.getUint8(2), word(4), word(8)];
  if (word(12) !== buffer.byteLength) throw new Error("it is cut short");
  if (flags & STORED) return new Int32Array(buffer.slice(HEADER));
  const entries = new Int32Array(bytes / ITEM);
  for (let start = 0; start < bytes; start += blockBytes) {
    const planes = new Uint8Array(Math.min(blockBytes, bytes - start));
    const split = !(flags & UNSPLIT) && planes.length === blockBytes && blockBytes >= 128 * ITEM;
    const partBytes = split ? blockBytes / ITEM : planes.length;
    for (let filled = 0, at = word(HEADER + (4 * start) / blockBytes); filled < planes.length; filled += partBytes) {
      const [packed, part] = [new Uint8Array(buffer, at + 4, word(at)), planes.subarray(filled, filled + partBytes)];
      if (packed.length === partBytes) part.set(packed);
      else lz4(packed, part);
      at += 4 + packed.length;
    }
    unshuffle(planes, entries.subarray(start / ITEM, (start + planes.length) / ITEM));
  }
  return entries;
}

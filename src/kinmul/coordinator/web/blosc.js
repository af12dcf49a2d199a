// Just enough of Blosc 1 to read a tile: lz4 and bitshuffle.

const STORED = 0x02;
const UNSPLIT = 0x10;
const HEADER = 16;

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
function unshuffle(planes, to, itemBytes) {
  const stride = planes.length / itemBytes / 8;
  if (!Number.isInteger(stride)) return to.set(planes);
  for (let bit = 0; bit < 8 * itemBytes; bit++) {
    for (let group = 0; group < stride; group++) {
      let at = 8 * group * itemBytes + (bit >> 3);
      for (let byte = planes[bit * stride + group]; byte; byte >>= 1, at += itemBytes) to[at] |= (byte & 1) << (bit & 7);
    }
  }
}

export function expand(buffer) {
  const view = new DataView(buffer);
  const word = (at) => view.getUint32(at, true);
  const [flags, itemBytes, bytes, blockBytes] = [view.getUint8(2), view.getUint8(3), word(4), word(8)];
  const Entries = itemBytes === 8 ? Float64Array : Int32Array;
  if (word(12) !== buffer.byteLength) throw new Error("it is cut short");
  if (flags & STORED) return new Entries(buffer.slice(HEADER));
  const whole = new Uint8Array(bytes);
  for (let start = 0; start < bytes; start += blockBytes) {
    const planes = new Uint8Array(Math.min(blockBytes, bytes - start));
    const split = !(flags & UNSPLIT) && planes.length === blockBytes && blockBytes >= 128 * itemBytes;
    const partBytes = split ? blockBytes / itemBytes : planes.length;
    for (let filled = 0, at = word(HEADER + (4 * start) / blockBytes); filled < planes.length; filled += partBytes) {
      const [packed, part] = [new Uint8Array(buffer, at + 4, word(at)), planes.subarray(filled, filled + partBytes)];
      if (packed.length === partBytes) part.set(packed);
      else lz4(packed, part);
      at += 4 + packed.length;
    }
    unshuffle(planes, whole.subarray(start, start + planes.length), itemBytes);
  }
  return new Entries(whole.buffer);
}

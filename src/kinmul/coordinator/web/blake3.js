// The BLAKE3 hash, by which a tile is checked. Browsers have none of their own.

const IV = Int32Array.of(0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19);
const PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const [CHUNK_START, CHUNK_END, PARENT, ROOT] = [1, 2, 4, 8];
const [BLOCK, CHUNK] = [64, 1024]; // bytes

// The order in which each of the seven rounds takes a block's words.
const ORDERS = [[...PERMUTATION.keys()]];
while (ORDERS.length < 7) ORDERS.push(PERMUTATION.map((from) => ORDERS.at(-1)[from]));

const state = new Int32Array(16);
const rotate = (word, bits) => (word >>> bits) | (word << (32 - bits));

function mix(a, b, c, d, x, y) {
  state[d] = rotate(state[d] ^ (state[a] += state[b] + x), 16);
  state[b] = rotate(state[b] ^ (state[c] += state[d]), 12);
  state[d] = rotate(state[d] ^ (state[a] += state[b] + y), 8);
  state[b] = rotate(state[b] ^ (state[c] += state[d]), 7);
}

// Folds the 16 words from `at` into `value`.
function compress(value, words, at, counter, bytes, flags) {
  state.set(value);
  state.set(IV, 8);
  [state[12], state[13], state[14], state[15]] = [counter, 0, bytes, flags];
  for (const order of ORDERS) {
    for (let n = 0; n < 4; n++) mix(n, 4 + n, 8 + n, 12 + n, words[at + order[2 * n]], words[at + order[2 * n + 1]]);
    for (let n = 0; n < 4; n++) {
      const [x, y] = [words[at + order[8 + 2 * n]], words[at + order[9 + 2 * n]]];
      mix(n, 4 + ((n + 1) & 3), 8 + ((n + 2) & 3), 12 + ((n + 3) & 3), x, y);
    }
  }
  for (let n = 0; n < 8; n++) value[n] = state[n] ^ state[n + 8];
  return value;
}

// The left subtree takes the largest power of two of chunks that leaves something for the right.
function subtree(words, start, end, root) {
  if (end - start > CHUNK) {
    let left = CHUNK;
    while (2 * left < end - start) left *= 2;
    const children = Int32Array.of(...subtree(words, start, start + left, 0), ...subtree(words, start + left, end, 0));
    return compress(IV.slice(), children, 0, 0, BLOCK, PARENT | root);
  }
  const value = IV.slice();
  for (let at = start; at === start || at < end; at += BLOCK) {
    const flags = (at === start ? CHUNK_START : 0) | (at + BLOCK >= end ? CHUNK_END | root : 0);
    compress(value, words, at / 4, start / CHUNK, Math.min(BLOCK, end - at), flags);
  }
  return value;
}

export function blake3(buffer) {
  const padded = new Uint8Array(BLOCK * (Math.floor(buffer.byteLength / BLOCK) + 1));
  padded.set(new Uint8Array(buffer));
  const digest = subtree(new Int32Array(padded.buffer), 0, buffer.byteLength, ROOT);
  return Array.from(new Uint8Array(digest.buffer), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

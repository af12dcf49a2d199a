/* Reading packed rows, and moving numbers between the places of vectors. */
#pragma once

enum { AHEAD = 32 }; /* rows between the one that is read and the one that is asked for */

APART vec read_end(const uint8_t *from, int64_t count) {
    vec x = all(-1);
    memcpy(&x, from, count);
    return x;
}

/* The vector at byte `at` of a row. Missing calls stand beyond its `width`. Rows lie too far apart for the
 * CPU to foresee, so this also asks for the same bytes of a `later` one. */
INLINE vec read_packed(const uint8_t *row, const uint8_t *later, int64_t at, int64_t width) {
    vec x;
    __builtin_prefetch(later + at, 0, 2);
    if (__builtin_expect(at + WIDTH > width, 0)) return read_end(row + at, width - at);
    __builtin_prefetch(later + at + WIDTH - 1, 0, 2);
    memcpy(&x, row + at, WIDTH);
    return x;
}

/* A table for `look_up`: a nibble's two codes give first · coding(one) + second · coding(other). */
INLINE vec nibble_table(const int8_t coding[4], int first, int second) {
    int8_t bytes[WIDTH];
    for (int i = 0; i < WIDTH; i++) bytes[i] = first * coding[i & 3] + second * coding[i >> 2 & 3];
    vec table;
    memcpy(&table, bytes, WIDTH);
    return table;
}

INLINE vec look_up(vec table, vec packed, int high_nibble) {
    return OP(shuffle_epi8)(table, (high_nibble ? OP(srli_epi16)(packed, 4) : packed) & all(0x0F0F0F0F));
}

/* The table's entries for all nibbles, added up in 64-bit numbers. */
INLINE vec tally(vec table, vec packed) {
    return OP(sad_epu8)(OP(add_epi8)(look_up(table, packed, 0), look_up(table, packed, 1)), all(0));
}

/* Transposes the 4 x 4 squares of 32-bit numbers that four vectors have in each 16-byte lane. */
INLINE void transpose_within_lanes(vec *x) {
    vec a = OP(unpacklo_epi32)(x[0], x[1]), b = OP(unpackhi_epi32)(x[0], x[1]);
    vec c = OP(unpacklo_epi32)(x[2], x[3]), d = OP(unpackhi_epi32)(x[2], x[3]);
    x[0] = OP(unpacklo_epi64)(a, c), x[1] = OP(unpackhi_epi64)(a, c);
    x[2] = OP(unpacklo_epi64)(b, d), x[3] = OP(unpackhi_epi64)(b, d);
}

INLINE void transpose(vec x[LANES]) {
    EACH(i, LANES / 4) transpose_within_lanes(x + 4 * i);
    EACH(i, 4) transpose_lanes(x + i);
}

/* Sums down the columns of packed rows, and along them. */
#pragma once
#include "weigh.h"

/* Puts the 16 sums that `weigh` makes for one packed vector in the order of their markers. */
INLINE void store_in_order(const vec *sums, int32_t *out) {
    EACH(quarter, 4) {
        vec x[4];
        EACH(place, 4) x[place] = sums[4 * place + quarter];
        transpose_within_lanes(x);
        EACH(n, 4)
            EACH(lane, WIDTH / 16)
                memcpy(out + 4 * (16 * lane + 4 * quarter + n), (char *)&x[n] + 16 * lane, 16);
    }
}

/* A share of one row, with a block for each row to sketch and a limb for each trial.
 * `out` is [trials][stride], where the stride is the markers rounded up to 256. */
int ENTRY(sketch)(const struct share *share, int32_t *out, int64_t stride) {
    vec *sums = allocate(share->limbs * SPAN * 16);
    if (!sums) return NO_MEMORY;
    struct lens lens = lens_of(share->lens);
    for (int64_t at = 0; at < share->width; at += SPAN) {
        int vectors = parts(least(SPAN, share->width - at), WIDTH);
        weigh(share, lens, 0, at, vectors, sums);
        for (int trial = 0; trial < share->limbs; trial++)
            for (int v = 0; v < vectors; v++)
                store_in_order(sums + (v * share->limbs + trial) * 16,
                               out + trial * stride + 4 * (at + v * WIDTH));
    }
    free(sums);
    return DONE;
}

/* `out` is [height][4]. */
int ENTRY(count_codes)(const uint8_t *packed, int64_t height, int64_t width, int64_t *out) {
    static const int8_t is_code[3][4] = {{1, 0, 0, 0}, {0, 1, 0, 0}, {0, 0, 1, 0}};
    vec tables[3];
    EACH(code, 3) tables[code] = nibble_table(is_code[code], 1, 1);
    for (int64_t row = 0; row < height; row++, packed += width, out += 4) {
        vec counts[3] = {all(0), all(0), all(0)}, x;
        for (int64_t at = 0; at < width; at += WIDTH) {
            if (at + WIDTH <= width) memcpy(&x, packed + at, WIDTH);
            else x = read_end(packed + at, width - at);
            EACH(code, 3) counts[code] += tally(tables[code], x);
        }
        EACH(code, 3) out[code] = total(counts[code]);
        out[3] = 4 * width - out[0] - out[1] - out[2];
    }
    return DONE;
}

/* Copies packed rows with their markers in another order. Transposed, a marker is one vector for many rows.
 */
#pragma once
#include "../lists.h"

/* Transposes a square of COLUMNS x COLUMNS codes. */
APART void transpose_codes(vec square[COLUMNS]) {
    vec x[16];
    for (int lane = 0; lane < LANES; lane++) {
        EACH(place, 16) x[place] = square[16 * lane + place];
        transpose_places(x);
        EACH(place, 16) square[16 * lane + place] = x[place];
    }
    for (int place = 0; place < 16; place++) {
        EACH(lane, LANES) x[lane] = square[16 * lane + place];
        transpose(x);
        EACH(lane, LANES) square[16 * lane + place] = x[lane];
    }
}

/* Marker i of each row of `out` is marker order[i] of the block's, or a missing call if that is -1. `count`
 * is a multiple of COLUMNS. */
int ENTRY(reorder)(const struct share *block, const int32_t *order, int64_t count, uint8_t *out,
                   vec *scratch) {
    if ((1 + 4 * round_up(block->width, WIDTH)) * WIDTH > SCRATCH_BYTES) return NO_MEMORY;
    vec *markers = scratch + 1, square[COLUMNS];
    markers[-1] = all(-1);
    for (int64_t top = 0; top < block->height; top += COLUMNS) {
        int rows = least(COLUMNS, block->height - top);
        for (int64_t at = 0; at < block->width; at += WIDTH) {
            for (int i = 0; i < rows; i++)
                markers[4 * at + i] =
                    read_packed(block->rows[top + i], block->rows[top + i] + 128, at, block->width);
            transpose_codes(markers + 4 * at);
        }
        for (int64_t first = 0; first < count; first += COLUMNS) {
            for (int i = 0; i < COLUMNS; i++) square[i] = markers[order[first + i]];
            transpose_codes(square);
            for (int i = 0; i < rows; i++) {
                uint8_t *to = out + ((top + i) * count + first) / 4;
                __builtin_prefetch(to + 128, 1, 2);
                memcpy(to, square + i, WIDTH);
            }
        }
    }
    return DONE;
}

/* matrix · pieces modulo a prime, on the product's tiles: the matrix is the left lines, and a strip of the
 * pieces at a time becomes right panels. */
#pragma once
#include "tile.h"

enum { STRIP = 8 }; /* panels */

/* LANES residues of a piece, centred on zero. Past its end, and past the last piece, are zeros. */
INLINE vec read_piece(const struct pieces *pieces, int64_t index, int64_t column, int32_t prime) {
    if (index >= pieces->count || column >= pieces->length) return all(0);
    if (index + 8 < pieces->count) __builtin_prefetch(pieces->each[index + 8] + column * pieces->size);
    struct residues piece = {pieces->each[index], 0, pieces->size};
    return centre(load_residues(&piece, 0, column, pieces->length - column), prime);
}

INLINE void read_strip(struct pieces pieces, int64_t column, int32_t prime, vec *panels) {
    for (int64_t index = 0; index < pieces.count; index += 2)
        for (int half = 0; half < 2 * STRIP; half++) {
            vec low = read_piece(&pieces, index, column + half * LANES, prime);
            vec high = read_piece(&pieces, index + 1, column + half * LANES, prime);
            panels[half * HALF + index / 2] = (low & all(0xFFFF)) | OP(slli_epi32)(high, 16);
        }
}

/* `matrix` is [outputs][pieces], centred on zero. The form is WORDS or SPLIT. */
int ENTRY(combine)(const struct arithmetic *how, const int16_t *matrix, int64_t outputs,
                   const struct pieces *pieces, const struct residues *out) {
    int limbs = how->form == SPLIT ? 2 : 1, steps = parts(pieces->count, 2);
    int64_t lines = round_up(outputs * limbs, THIRD);
    uint8_t *left = allocate(lines * LINE + 2 * STRIP * HALF * WIDTH);
    if (!left) return NO_MEMORY;
    vec *panels = (vec *)(left + lines * LINE);
    memset(left, 0, lines * LINE);
    for (int64_t row = 0; row < outputs; row++) {
        memcpy(left + row * limbs * LINE, matrix + row * pieces->count, 2 * pieces->count);
        if (limbs == 2) split_line((vec *)(left + 2 * row * LINE), steps);
    }
    struct field field = field_of(how->prime);
    for (int64_t start = 0; start < pieces->length; start += 2 * STRIP * LANES) {
        read_strip(*pieces, start, how->prime, panels);
        for (int64_t line = 0; line < lines; line += TILE)
            for (int panel = 0; panel < STRIP; panel++) {
                vec sums[2 * TILE];
                EACH(i, 2 * TILE) sums[i] = all(0);
                add_tile(lines - line, how, left + line * LINE, panels + 2 * panel * HALF, steps, sums);
                int64_t top = line / limbs, rows = least(TILE / limbs, outputs - top);
                for (int i = 0; i < 2 * rows; i++) {
                    int64_t column = start + (2 * panel + i % 2) * LANES;
                    vec x = residue(row_sum(how->form, sums, i / 2, i % 2), field);
                    if (column < pieces->length)
                        store_residues(out, top + i / 2, column, x, pieces->length - column);
                }
            }
    }
    free(left);
    return DONE;
}

/* The innermost loops: up to TILE left lines times one right panel, with the sums in registers.
 *
 * A *line* is a slab of one row, as the factors that a dot product takes, four bytes a *step*. A *panel* is
 * 2 · LANES lines, transposed: two halves, each with one vector a step.
 */
#pragma once
#include "field.h"

enum {
    STEPS = 1024,          /* the most in a line */
    LINE = 4 * STEPS + 64, /* bytes from line to line: at 4 KiB they would all want the same cache sets */
    HALF = LINE / 4 + 1,   /* vectors from half to half, odd for the same reason */
    THIRD = TILE / 3,      /* left lines come in multiples of this */
};

/* In QUADS a left word is a + 2¹⁴ a′ and a right word b + 2⁷ b′, all four from -1 to 1. A sum of their
 * products has four 7-bit fields: Σab, Σab′, Σa′b and Σa′b′. */
enum {
    FIELD = 7,
    BIAS = 64,  /* where a field starts */
    RUN = 31,   /* steps of two markers, after which it is within 64 ± 62 and so has touched no other */
    ROUND = 16, /* runs whose fields are added up in place: 16 · 126 < 2¹¹, the room that the top one has */
};

INLINE void take_steps(int form, int lines, const uint8_t *left, const vec *right, int from, int to,
                       vec *sums) {
    for (int64_t step = from; step < to; step++) {
        vec halves[2] = {right[step], right[HALF + step]};
        EACH(half, 2) __builtin_prefetch(right + half * HALF + step + 8);
        EACH(line, lines) {
            vec factor = spread(left + line * LINE + 4 * step);
            EACH(half, 2) {
                vec *sum = sums + 2 * line + half;
                if (form == SMALL) *sum = dot_small(*sum, factor, halves[half]);
                else if (form == BYTES) *sum = dot_bytes(*sum, factor, halves[half]);
                else *sum = dot_words(*sum, factor, halves[half]);
            }
        }
    }
}

/* `out` is [lines][2], and but for SMALL stays within a prime + 2⁹ of zero. */
INLINE void add_runs(int form, int lines, const struct arithmetic *how, const uint8_t *left, const vec *right,
                     int steps, vec *out) {
    vec sums[2 * TILE];
    for (int step = 0; step < steps; step += how->run) {
        EACH(i, 2 * lines) sums[i] = all(0), __builtin_prefetch(out + i);
        take_steps(form, lines, left, right, step, least(steps, step + how->run), sums);
        if (form == SMALL) {
            EACH(i, 2 * lines) out[i] = add(out[i], widen_small(sums[i]));
            continue;
        }
        struct field field = field_of(how->prime);
        EACH(i, 2 * lines) out[i] = shrink(add(out[i], sums[i]), field);
    }
}

/* `out` is [2 · lines][4]: a line is two rows, and a half's b′ are the LANES columns after its b. */
INLINE void add_quads(int lines, const uint8_t *left, const vec *right, int steps, vec *out) {
    for (int step = 0; step < steps;) {
        /* Fields 0 and 2 are added up apart, and 1 and 3 are what that leaves of the whole. */
        vec sums[2 * TILE], even[2 * TILE], whole[2 * TILE];
        EACH(i, 2 * lines) even[i] = whole[i] = all(0);
        int runs = 0;
        for (; runs < ROUND && step < steps; runs++, step += RUN) {
            if (runs < lines)
                EACH(i, 8 * WIDTH / 64) __builtin_prefetch((char *)(out + 8 * runs) + 64 * i, 0, 2);
            EACH(i, 2 * lines) sums[i] = all(BIAS * (1 + (1 << FIELD)) * (1 + (1 << 2 * FIELD)));
            take_steps(QUADS, lines, left, right, step, least(steps, step + RUN), sums);
            EACH(i, 2 * lines) {
                even[i] = add(even[i], sums[i] & all(127 * (1 + (1 << 2 * FIELD))));
                whole[i] = add(whole[i], sums[i]);
                /* Or GCC tries to keep these in registers too, and spills twice as much. */
                __asm__ volatile("" : "+m"(even[i]), "+m"(whole[i]));
            }
        }
        for (int i = 0; i < 2 * lines; i++) {
            vec pairs[2] = {even[i], OP(srli_epi32)(subtract(whole[i], even[i]), FIELD)};
            EACH(odd, 2) {
                vec *upper = out + 8 * (i / 2) + 2 * (i % 2) + odd, *lower = upper + 4;
                *upper = add(*upper, subtract(pairs[odd] & all((1 << 2 * FIELD) - 1), all(BIAS * runs)));
                *lower = add(*lower, subtract(OP(srli_epi32)(pairs[odd], 2 * FIELD), all(BIAS * runs)));
            }
        }
    }
}

INLINE void add_lines(int lines, const struct arithmetic *how, const uint8_t *left, const vec *right,
                      int steps, vec *out) {
    if (how->form == QUADS) add_quads(lines, left, right, steps, out);
    else if (how->form == SMALL) add_runs(SMALL, lines, how, left, right, steps, out);
    else if (HAS_BYTES && how->form == BYTES) add_runs(BYTES, lines, how, left, right, steps, out);
    else add_runs(WORDS, lines, how, left, right, steps, out);
}

/* Adds the products of the first TILE of `lines`, or of all if they are fewer, to `out`. */
APART void add_tile(int64_t lines, const struct arithmetic *how, const uint8_t *left, const vec *right,
                    int steps, vec *out) {
    if (lines >= TILE) add_lines(TILE, how, left, right, steps, out);
    else if (lines == 2 * THIRD) add_lines(2 * THIRD, how, left, right, steps, out);
    else add_lines(THIRD, how, left, right, steps, out);
}

/* Makes a line of words the low limbs of them, and the next line the high ones. Both are within ±128. */
INLINE void split_line(vec *line, int steps) {
    for (int i = 0; i < parts(steps, LANES); i++) {
        vec low = OP(srai_epi16)(OP(slli_epi16)(line[i], 8), 8);
        line[LINE / WIDTH + i] = OP(sub_epi16)(OP(srai_epi16)(line[i], 8), OP(srai_epi16)(low, 15));
        line[i] = low;
    }
}

/* One half of one row of the sums that `add_runs` made. */
INLINE vec row_sum(int form, const vec *sums, int64_t row, int half) {
    return form == SPLIT ? join(sums[4 * row + half], sums[4 * row + 2 + half]) : sums[2 * row + half];
}

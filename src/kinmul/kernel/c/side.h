/* One factor of a product, and the slab of it that is being worked on. */
#pragma once
#include "weigh.h"

struct slab {
    int64_t at;  /* its first byte in a packed row */
    int vectors; /* of packed bytes */
    int steps;
};

/* LISTS and QUADS see a raw value as base + sign · u, with u from 0 to 2. Where they can, they make u = 0
 * for code 0, the commonest genotype. They multiply the u alone, and put the rest right at the end. */
struct side {
    const struct share *share;
    struct lens lens;
    int base, sign;
    int8_t u[4];
    vec recode, add_up; /* tables: a nibble with the u in place of its codes, and their sum */
    int32_t *totals;    /* Σu so far, for each row */
};

INLINE struct side side_of(const struct share *share, int32_t *totals) {
    struct side side = {.share = share, .lens = lens_of(share->lens), .totals = totals};
    int lowest = 0, highest = 0;
    EACH(code, 4) lowest = least(lowest, share->lens[code]), highest = -least(-highest, -share->lens[code]);
    side.sign = share->lens[0] == highest ? -1 : 1;
    side.base = side.sign < 0 ? highest : lowest;
    EACH(code, 4) side.u[code] = side.sign * (share->lens[code] - side.base);
    side.recode = nibble_table(side.u, 1, 4), side.add_up = nibble_table(side.u, 1, 1);
    return side;
}

/* A row's slab, still two bits a marker, but with the u in place of the codes. */
INLINE void recode_row(const struct side *side, int64_t row, int64_t later, struct slab slab, vec *out,
                       int stride) {
    const struct share *share = side->share;
    const uint8_t *now = share->rows[row], *next = share->rows[least(later, share->height)];
    vec sums = all(0);
    for (int v = 0; v < slab.vectors; v++) {
        vec x = read_packed(now, next, slab.at + v * WIDTH, share->width);
        out[v * stride] = look_up(side->recode, x, 0) | OP(slli_epi16)(look_up(side->recode, x, 1), 4);
        sums += tally(side->add_up, x);
    }
    side->totals[row] += total(sums);
}

/* LANES entries of the product, from their Σuu′ over `markers`. */
INLINE vec from_recoded(const struct side *left, const struct side *right, int32_t markers, int64_t row,
                        int64_t column, vec x) {
    vec across = ((vec *)right->totals)[column / LANES];
    x = add(OP(mullo_epi32)(x, all(left->sign * right->sign)),
            OP(mullo_epi32)(across, all(left->base * right->sign)));
    return add(x, all(right->base * (left->base * markers + left->sign * left->totals[row])));
}

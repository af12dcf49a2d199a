/* One factor of a product, and the slab of it that is being worked on. */
#pragma once
#include "weigh.h"

struct slab {
    int64_t at;  /* its first byte in a packed row */
    int vectors; /* of packed bytes */
    int steps;
    const vec *turned, *centred; /* in LISTS: the low bits of such markers, or else null */
};

/* Over the integers a value is seen as base + sign · u. The u alone are multiplied, and the rest is put right
 * at the end. A genotype's u is from 0 to 2, and where it can be, it is 0 for code 0, the commonest. */
struct side {
    const struct share *share;
    struct coding coding;
    int base, sign;
    int8_t u[4];
    vec recode;       /* a table: a nibble with the u in place of its codes */
    int32_t *totals;  /* Σu so far, for each row */
    int32_t *offsets; /* what is to be added to each of a row's sums, to make them Σuu′ */
};

INLINE struct side side_of(const struct share *share, int32_t *totals, int32_t *offsets) {
    struct side side = {
        .share = share, .coding = coding_of(share->coding), .totals = totals, .offsets = offsets};
    int lowest = 0, highest = 0;
    EACH(code, 4)
        lowest = least(lowest, share->coding[code]), highest = -least(-highest, -share->coding[code]);
    side.sign = share->coding[0] == highest ? -1 : 1;
    side.base = side.sign < 0 ? highest : lowest;
    EACH(code, 4) side.u[code] = side.sign * (share->coding[code] - side.base);
    side.recode = nibble_table(side.u, 1, 4);
    return side;
}

INLINE int weight_of(const struct share *share, int64_t block) {
    return share->limbs ? (int8_t)share->weights[block] : 1;
}

INLINE int sum_of_weights(const struct share *share) {
    int sum = 0;
    for (int64_t block = 0; block < share->blocks; block++) sum += weight_of(share, block);
    return sum;
}

/* operand.py's KING, which only BITS takes. Its u are its codes, so a missing call has a u of 3. */
INLINE int is_king(const struct share *share) { return share->coding[3] == 3; }

/* Still two bits a marker, but with the u in place of the codes. */
INLINE vec recode(const struct side *side, vec packed) {
    return look_up(side->recode, packed, 0) | OP(slli_epi16)(look_up(side->recode, packed, 1), 4);
}

/* 2 - u in place of u, at the markers whose low bit is set in `markers`. */
INLINE vec turn(vec recoded, vec markers) { return recoded ^ OP(slli_epi16)(~recoded & markers, 1); }

/* Each byte's sum of four u. */
INLINE vec add_places(vec recoded) {
    vec sums = each_lane(_mm_setr_epi8(0, 1, 2, 3, 1, 2, 3, 4, 2, 3, 4, 5, 3, 4, 5, 6));
    return OP(add_epi8)(look_up(sums, recoded, 0), look_up(sums, recoded, 1));
}

/* A row's slab, recoded and turned.
 *
 * A marker is turned on both sides, so there t = 2 - u and t′ = 2 - u′, and uu′ = tt′ + (u - t) + (u′ - t′).
 * That holds too where t = u and t′ = u′. So each row and each column only needs its Σ(u - t) as an offset.
 *
 * At a centred marker the lists have t - 1, and tt′ = (t - 1)t′ + t′. So a column's offset gains its t′
 * there. */
INLINE void recode_row(const struct side *side, int64_t row, int64_t later, struct slab slab, vec *out,
                       int stride) {
    const struct share *share = side->share;
    const uint8_t *now = share->rows[row], *next = share->rows[least(later, share->height)];
    vec u = all(0), t = all(0); /* bytes: a slab has at most 14 vectors, and each adds up to 8 */
    for (int v = 0; v < slab.vectors; v++) {
        vec x = recode(side, read_packed(now, next, slab.at + v * WIDTH, share->width));
        u = OP(add_epi8)(u, add_places(x));
        out[v * stride] = x = slab.turned ? turn(x, slab.turned[v]) : x;
        if (slab.centred) x &= ~(slab.centred[v] | OP(slli_epi16)(slab.centred[v], 1));
        if (slab.turned) t = OP(add_epi8)(t, add_places(x));
    }
    int64_t both = total(OP(sad_epu8)(u, all(0)) | OP(slli_epi64)(OP(sad_epu8)(t, all(0)), 32));
    side->totals[row] += (int32_t)both;
    if (slab.turned) side->offsets[row] += (int32_t)both - (both >> 32);
}

/* LANES entries of the product, from their Σuu′ over `markers`. Terms may wrap round, since their sum fits.
 */
INLINE vec from_recoded(const struct side *left, const struct side *right, uint32_t markers, int64_t row,
                        int64_t column, vec x) {
    vec across = ((vec *)right->totals)[column / LANES];
    x = add(x, add(all(left->offsets[row]), ((vec *)right->offsets)[column / LANES]));
    x = add(OP(mullo_epi32)(x, all(left->sign * right->sign)),
            OP(mullo_epi32)(across, all(left->base * right->sign)));
    return add(x, all(right->base * (left->base * markers + left->sign * (uint32_t)left->totals[row])));
}

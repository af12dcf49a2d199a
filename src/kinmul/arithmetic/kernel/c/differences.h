/* The rows of DIFFERENCES, which is LISTS for the default code's spares.
 *
 * Two samples agree at most markers, whichever allele is counted. So the difference of two blocks has lists
 * little longer than one block's. It has two of them: where it is above zero, and where below. The other
 * share has weights whose sizes add up to at most 3, so its u are from 0 to 6 and take three bits in the
 * tables.
 */
#pragma once
#include "side.h"

INLINE int has_third_bit(const struct share *share) {
    return share->blocks > 1 || abs(weight_of(share, 0)) > 1;
}

/* The weights are 1 and -1, in either order, so the blocks' bases cancel. */
INLINE void set_difference_base(struct side *side) {
    side->base = 0, side->sign *= weight_of(side->share, 0);
}

/* A block that would be taken away is turned and added instead: -u = (2 - u) - 2. */
INLINE void set_three_bit_base(struct side *side) {
    int base = 0;
    for (int64_t block = 0; block < side->share->blocks; block++) {
        int weight = weight_of(side->share, block);
        base += weight * (side->base + (weight < 0) * 2 * side->sign);
    }
    side->base = base;
}

/* By how much each u of x[0] is above that of x[1], and by how much below. */
INLINE void compare(const vec x[2], vec *above, vec *below) {
    vec ones[2], twos[2], low = OP(set1_epi8)(0x55); /* where u ≥ 1, and where u = 2 */
    EACH(i, 2) twos[i] = OP(srli_epi16)(x[i], 1) & low, ones[i] = (x[i] & low) | twos[i];
    *above = add(ones[0] & ~ones[1], twos[0] & ~twos[1]);
    *below = add(ones[1] & ~ones[0], twos[1] & ~twos[0]);
}

INLINE void difference_row(const struct side *side, int64_t row, int64_t later, struct slab slab, vec *above,
                           vec *below) {
    const struct share *share = side->share;
    const uint8_t *const *now = share->rows + 2 * row, *const *next =
                                                           share->rows + 2 * least(later, share->height);
    vec sums = all(0); /* bytes, each of which stays within ±64 */
    for (int v = 0; v < slab.vectors; v++) {
        vec x[2];
        EACH(i, 2) x[i] = recode(side, read_packed(now[i], next[i], slab.at + v * WIDTH, share->width));
        compare(x, above + v, below + v);
        sums = OP(add_epi8)(sums, OP(sub_epi8)(add_places(x[0]), add_places(x[1])));
    }
    side->totals[row] += total(OP(sad_epu8)(sums ^ OP(set1_epi8)(-128), all(0))) - 128 * WIDTH;
}

/* One vector of a row's u, a nibble each: the even markers in sums[0], and the odd ones in sums[1]. */
INLINE void add_blocks(const struct side *side, int64_t row, int64_t later, int64_t at, vec sums[2]) {
    const struct share *share = side->share;
    const uint8_t *const *now = share->rows + row * share->blocks;
    const uint8_t *const *next = share->rows + least(later, share->height) * share->blocks;
    sums[0] = sums[1] = all(0);
    for (int64_t block = 0; block < share->blocks; block++) {
        int weight = weight_of(share, block);
        vec x = recode(side, read_packed(now[block], next[block], at, share->width));
        if (weight < 0) x = turn(x, OP(set1_epi8)(0x55));
        for (int times = abs(weight); times; times--)
            EACH(odd, 2) sums[odd] += OP(srli_epi16)(x, 2 * odd) & OP(set1_epi8)(0x33);
    }
}

/* A row's slab, with the two low bits of each u in place of the codes. */
INLINE void low_bits(const struct side *side, int64_t row, int64_t later, struct slab slab, vec *out,
                     int stride) {
    for (int v = 0; v < slab.vectors; v++) {
        vec sums[2], mask = OP(set1_epi8)(0x33);
        add_blocks(side, row, later, slab.at + v * WIDTH, sums);
        out[v * stride] = (sums[0] & mask) | OP(slli_epi16)(sums[1] & mask, 2);
    }
}

/* The same with the third bit of each u, and above it that of the row `gap` further down. */
INLINE void third_bits(const struct side *side, int64_t row, int64_t later, int64_t gap, struct slab slab,
                       vec *out, int stride) {
    for (int v = 0; v < slab.vectors; v++) {
        vec x = all(0), sums[2], mask = OP(set1_epi8)(0x44);
        EACH(i, 2) {
            if (row + i * gap >= side->share->height) continue;
            add_blocks(side, row + i * gap, later + i * gap, slab.at + v * WIDTH, sums);
            x |= OP(slli_epi16)(OP(srli_epi16)(sums[0] & mask, 2) | (sums[1] & mask), i);
        }
        out[v * stride] = x;
    }
}

/* Making a slab of a share into lines and panels, straight from its packed rows.
 *
 * A dot product does not care in which order the markers come, so they stay as unpacking leaves them.
 */
#pragma once
#include "side.h"
#include "tile.h"

/* The words (x - 1) + 2^shift · (x′ - 1) for the marker at `place` in each word of two recoded vectors. */
INLINE vec pair_up(vec x, vec other, int place, int shift) {
    int up = shift - 2 * place;
    vec low = OP(srli_epi16)(x, 2 * place) & OP(set1_epi16)(3);
    vec high = (up > 0 ? OP(slli_epi16)(other, up) : OP(srli_epi16)(other, -up)) & OP(set1_epi16)(3 << shift);
    return OP(sub_epi16)(low | high, OP(set1_epi16)(1 + (1 << shift)));
}

enum { MOST_VECTORS = STEPS / 2 / WIDTH }; /* of packed bytes, in a slab that becomes words */

/* One line of two rows. */
APART void quad_line(const struct side *side, int64_t row, struct slab slab, vec *line) {
    vec rows[MOST_VECTORS][2];
    EACH(i, 2) recode_row(side, row + i, row + i + AHEAD, slab, rows[0] + i, 2);
    for (int v = 0; v < slab.vectors; v++)
        EACH(place, 8) line[8 * v + place] = pair_up(rows[v][0], rows[v][1], place, 2 * FIELD);
}

/* Half a panel, of 2 · LANES rows. They are transposed while they are still small. */
APART void quad_half(const struct side *side, int64_t row, struct slab slab, vec *half) {
    vec rows[MOST_VECTORS * 2 * LANES];
    for (int i = 0; i < 2 * LANES; i++) recode_row(side, row + i, row + i + AHEAD, slab, rows + i, 2 * LANES);
    for (vec *x = rows; x < rows + slab.vectors * 2 * LANES; x += 2 * LANES, half += 8 * LANES) {
        EACH(i, 2) transpose(x + i * LANES);
        EACH(place, 8)
            for (int i = 0; i < LANES; i++)
                half[place * LANES + i] = pair_up(x[i], x[LANES + i], place, FIELD);
    }
}

INLINE void raw_line(const struct side *side, int bytes, int64_t row, struct slab slab, vec *line) {
    const uint8_t *const *rows = side->share->rows + row;
    for (int v = 0; v < slab.vectors; v++) {
        vec packed = read_packed(rows[0], rows[AHEAD], slab.at + v * WIDTH, side->share->width);
        EACH(place, 4) {
            vec x = unpack(side->coding, packed, place);
            *line++ = bytes ? x : OP(srai_epi16)(OP(unpacklo_epi8)(x, x), 8);
            if (!bytes) *line++ = OP(srai_epi16)(OP(unpackhi_epi8)(x, x), 8);
        }
    }
}

/* Packing undoes the interleaving of `weigh`, so the markers end in the order of `raw_line`. */
INLINE void coded_line(const struct side *side, int bytes, int32_t prime, int64_t row, struct slab slab,
                       vec *line) {
    vec sums[SPAN / WIDTH * 16]; /* a slab of two limbs is half as long */
    int limbs = side->share->limbs;
    struct field field = field_of(prime);
    weigh(side->share, side->coding, row, slab.at, slab.vectors, sums);
    for (vec *sum = sums; sum < sums + slab.vectors * limbs * 16; sum += limbs * 16)
        for (int i = 0; i < 16; i += 4) {
            vec x[4]; /* one limb of up to 4,096 blocks is below 2²¹ as it is */
            EACH(n, 4)
                x[n] =
                    shrink(limbs == 1 ? sum[i + n] : shrink(join(sum[i + n], sum[16 + i + n]), field), field);
            vec low = OP(packs_epi32)(x[0], x[1]), high = OP(packs_epi32)(x[2], x[3]);
            *line++ = bytes ? OP(packs_epi16)(low, high) : low;
            if (!bytes) *line++ = high;
        }
}

/* For SMALL. The left side's base is its lowest value, so that its u are unsigned bytes. The right side's is
 * the middle of its values, so that they are signed. */
INLINE void set_small_base(struct side *side, int middle) {
    int lowest = 0, highest = 0;
    for (int64_t block = 0; block < side->share->blocks; block++) {
        int low = 0, high = 0, weight = weight_of(side->share, block);
        EACH(code, 4) {
            int value = weight * side->share->coding[code];
            low = least(low, value), high = -least(-high, -value);
        }
        lowest += low, highest += high;
    }
    side->sign = 1, side->base = lowest + middle * (highest - lowest) / 2;
}

/* One row of a share, less its base. On the way the bytes may wrap round. */
APART void small_line(const struct side *side, int is_signed, int64_t row, struct slab slab, vec *line) {
    const struct share *share = side->share;
    if (row >= share->height) {
        memset(line, 0, 4 * slab.steps);
        return;
    }
    for (int64_t block = 0; block < share->blocks; block++) {
        const uint8_t *const *rows = share->rows + row * share->blocks + block;
        int8_t weight = weight_of(share, block);
        struct coding coding;
        EACH(i, 2) coding.tables[i] = (vec)((unsigned_bytes)side->coding.tables[i] * (uint8_t)weight);
        for (int v = 0; v < slab.vectors; v++) {
            vec packed = read_packed(rows[0], rows[AHEAD], slab.at + v * WIDTH, share->width);
            EACH(place, 4) {
                vec so_far = block ? line[4 * v + place] : OP(set1_epi8)(-side->base);
                line[4 * v + place] = OP(add_epi8)(so_far, unpack(coding, packed, place));
            }
        }
    }
    vec sums = all(0), shift = OP(set1_epi8)(is_signed ? -128 : 0);
    for (int i = 0; i < 4 * slab.vectors; i++) sums += OP(sad_epu8)(line[i] ^ shift, all(0));
    side->totals[row] += total(sums) - is_signed * 128 * 4 * slab.steps;
}

/* One row's residues, centred on zero. */
APART void residue_line(const struct side *side, const struct arithmetic *how, int64_t row, struct slab slab,
                        vec *line) {
    if (row >= side->share->height) memset(line, 0, 4 * slab.steps);
    else if (side->share->limbs) coded_line(side, how->form == BYTES, how->prime, row, slab, line);
    else raw_line(side, how->form == BYTES, row, slab, line);
}

/* Makes a line of centred bytes unsigned. */
INLINE void lift_line(vec *line, int steps, int32_t prime) {
    for (int i = 0; i < steps / LANES; i++)
        line[i] = OP(add_epi8)(line[i], (vec)((signed_bytes)line[i] < 0) & OP(set1_epi8)(prime));
}

/* Left line number `index`. In SPLIT an even one makes the next as well. */
INLINE void left_line(const struct side *side, const struct arithmetic *how, int64_t index, struct slab slab,
                      vec *line) {
    if (how->form == QUADS) quad_line(side, 2 * index, slab, line);
    else if (how->form == SMALL) small_line(side, 0, index, slab, line);
    else if (how->form != SPLIT) residue_line(side, how, index, slab, line);
    else if (index % 2 == 0) residue_line(side, how, index / 2, slab, line), split_line(line, slab.steps);
    if (how->form == BYTES) lift_line(line, slab.steps, how->prime);
}

/* Half number `index` of the right panels. `spare` has room for LANES lines. */
INLINE void right_half(const struct side *side, const struct arithmetic *how, int64_t index, struct slab slab,
                       vec *spare, vec *half) {
    if (how->form == QUADS) {
        quad_half(side, 2 * LANES * index, slab, half);
        return;
    }
    for (int i = 0; i < LANES; i++)
        if (how->form == SMALL) small_line(side, 1, LANES * index + i, slab, spare + i * (LINE / WIDTH));
        else residue_line(side, how, LANES * index + i, slab, spare + i * (LINE / WIDTH));
    for (int v = 0; v < slab.steps / LANES; v++) {
        vec x[LANES];
        EACH(i, LANES) x[i] = spare[i * (LINE / WIDTH) + v];
        transpose(x);
        EACH(i, LANES) half[v * LANES + i] = x[i];
    }
}

/* Weighted sums of packed rows, which are a share's encoding. */
#pragma once
#include "shuffles.h"

enum {
    SPAN = 1024, /* the most bytes of each row in one call */
    GROUP = 32,  /* rows unpacked at a time: 8 KiB */
};

/* The tables that `unpack` needs: for a nibble's first code, and for its second. */
struct coding {
    vec tables[2];
};

INLINE struct coding coding_of(const int8_t coding[4]) {
    return (struct coding){{nibble_table(coding, 1, 0), nibble_table(coding, 0, 1)}};
}

/* The values of each byte's code number `place`, as signed bytes. */
INLINE vec unpack(struct coding coding, vec packed, int place) {
    return look_up(coding.tables[place % 2], packed, place / 2);
}

/* 16 vectors, in each of whose 32-bit numbers one marker has the values of four rows. */
INLINE void unpack_four(const uint8_t *const *rows, int64_t at, int64_t width, struct coding coding, vec *out) {
    vec x[4];
    EACH(i, 4) x[i] = read_packed(rows[i], rows[i + AHEAD], at, width);
    vec a = OP(unpacklo_epi8)(x[0], x[1]), b = OP(unpackhi_epi8)(x[0], x[1]);
    vec c = OP(unpacklo_epi8)(x[2], x[3]), d = OP(unpackhi_epi8)(x[2], x[3]);
    x[0] = OP(unpacklo_epi16)(a, c), x[1] = OP(unpackhi_epi16)(a, c);
    x[2] = OP(unpacklo_epi16)(b, d), x[3] = OP(unpackhi_epi16)(b, d);
    EACH(i, 16) out[i] = unpack(coding, x[i % 4], i / 4);
}

/* Some rows, four at a time, as `unpack_four` leaves them. */
struct group {
    vec values[GROUP / 4][16];
    int fours;
    int first; /* so that the sums start from zero */
};

/* Adds a group to the 16 sums of each of `limbs` limbs, `held` sums of each at a time. */
INLINE void add_group(int limbs, int held, const struct group *group, const uint8_t *weights, int64_t stride,
                      vec *sums) {
    for (int start = 0; start < 16; start += held) {
        vec x[2][16];
        EACH(limb, limbs)
            EACH(i, held) x[limb][i] = group->first ? all(0) : sums[16 * limb + start + i];
        for (int four = 0; four < group->fours; four++)
            EACH(limb, limbs) {
                vec factors = spread(weights + limb * stride + 4 * four);
                EACH(i, held) x[limb][i] = dot_bytes(x[limb][i], factors, group->values[four][start + i]);
            }
        EACH(limb, limbs)
            EACH(i, held) sums[16 * limb + start + i] = x[limb][i];
    }
}

/* Σ weight · coding(block) for one row of a share and each limb, over `vectors` packed vectors from byte `at`.
 *
 * `sums` is [vectors][limbs][16]. In each 16-byte lane, number n of sum 4 · place + quarter is for that
 * place in the lane's packed byte 4 · quarter + n.
 */
APART void weigh(const struct share *share, struct coding coding, int64_t row, int64_t at, int vectors,
                 vec *sums) {
    const uint8_t *const *rows = share->rows + row * share->blocks;
    int64_t blocks = round_up(share->blocks, 4), width = share->width, limbs = share->limbs;
    struct group group;
    for (int64_t top = 0; top < blocks; top += GROUP) {
        group.first = top == 0, group.fours = least(GROUP, blocks - top) / 4;
        for (int v = 0; v < vectors; v++) {
            for (int four = 0; four < group.fours; four++)
                unpack_four(rows + top + 4 * four, at + v * WIDTH, width, coding, group.values[four]);
            for (int limb = 0; limb < limbs;) {
                const uint8_t *weights = share->weights + limb * blocks + top;
                vec *out = sums + (v * limbs + limb) * 16;
                if (limbs - limb >= 2) add_group(2, HELD / 2, &group, weights, blocks, out), limb += 2;
                else add_group(1, HELD, &group, weights, blocks, out), limb += 1;
            }
        }
    }
}

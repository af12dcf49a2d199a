/* Reads packed rows as *planes*, which have one bit for each marker, and turns planes into tables. */
#pragma once
#include "../side.h"

enum {
    VECTOR_BITS = 8 * WIDTH,          /* in a vector: markers of a plane, or rows of a table */
    MOST_ROWS = 1024,                 /* on either side */
    WIDEST = MOST_ROWS / VECTOR_BITS, /* vectors in an entry of a table */
    SLAB_VECTORS = 7, /* in a plane. So a table has 448 KiB, or 224 with AVX2, and fits the L2 cache */
    SLAB = SLAB_VECTORS * VECTOR_BITS,
    LATER = 6,        /* rows between the one that is read and the one that is asked for */
    MOST_VOTERS = 64, /* rows that decide which markers are turned */
};

enum plane { ONES, TWOS, ANY }; /* where u, once turned, is 1, is 2, and is not 0 */

struct markers {
    int64_t at;  /* the first byte of this slab in a packed row */
    int vectors; /* in a plane */
    int weight;  /* of all these markers */
    vec turned[SLAB_VECTORS];
};

/* The bits of `ones` where `mask` is set, and of `zeros` elsewhere. */
INLINE vec pick(vec mask, vec ones, vec zeros) {
#if WIDTH == 64
    return OP(ternarylogic_epi32)(zeros, ones, mask, 0xD8);
#else
    return zeros ^ (mask & (ones ^ zeros));
#endif
}

/* The two bits of the u of VECTOR_BITS markers of a row, from byte `at`. The two halves of the markers are
 * interleaved, which does not matter since all rows are read alike. It asks for the same bytes of a `later`
 * row. */
INLINE void read_bits(vec recoding, const uint8_t *row, const uint8_t *later, int64_t at, int64_t width,
                      vec *low, vec *high) {
    vec x[2], even = OP(set1_epi8)(0x55);
    EACH(i, 2) {
        int64_t from = at + i * WIDTH;
        if (i || WIDTH == 64) __builtin_prefetch(later + from + WIDTH - 1, 0, 2);
        if (__builtin_expect(from + WIDTH <= width, 1)) memcpy(x + i, row + from, WIDTH);
        else x[i] = from < width ? read_end(row + from, width - from) : all(-1);
        x[i] = look_up(recoding, x[i], 0) | OP(slli_epi16)(look_up(recoding, x[i], 1), 4);
    }
    *low = pick(even, x[0], OP(slli_epi16)(x[1], 1));
    *high = pick(even, OP(srli_epi16)(x[0], 1), x[1]);
}

/* A *source* is one row of one block. */
INLINE int64_t sources_of(const struct share *share) { return share->height * share->blocks; }

/* The slab at byte `at`. Markers at which a sample of rows has more twos than zeros are *turned*, so that
 * they count the other allele. A bad choice costs only time. */
APART void turn_markers(const struct side *side, int64_t at, const int32_t *weights,
                        struct markers *markers) {
    const struct share *share = side->share;
    int64_t sources = sources_of(share), voters = least(MOST_VOTERS, sources);
    markers->at = at, markers->vectors = least(SLAB_VECTORS, parts(share->width - at, 2 * WIDTH));
    markers->weight = weights ? weights[4 * at / WEIGHED] : 1;
    for (int v = 1; weights && v < markers->vectors; v++)
        if (weights[(4 * at + v * VECTOR_BITS) / WEIGHED] != markers->weight) markers->vectors = v;
    vec votes[SLAB_VECTORS][8], low, high; /* the binary digits of 127 + twos - zeros, in the end */
    for (int v = 0; v < markers->vectors; v++)
        EACH(digit, 8) votes[v][digit] = all(-((127 - voters) >> digit & 1));
    for (int i = 0; i < voters; i++) {
        const uint8_t *row = share->rows[i * sources / voters];
        const uint8_t *later = share->rows[least(i + LATER, voters) * sources / voters];
        for (int v = 0; v < markers->vectors; v++) {
            read_bits(side->recode, row, later, at + 2 * WIDTH * v, share->width, &low, &high);
            vec carry = carry_save(votes[v], high & ~low, high | low);
            EACH(digit, 7) carry = half_add(votes[v] + digit + 1, carry);
        }
    }
    for (int v = 0; v < markers->vectors; v++) markers->turned[v] = votes[v][7];
}

/* Makes a source's three planes, `gap` vectors apart. `others` is the sum of the other side's weights.
 *
 * A marker is turned on both sides, so there t = 2 - u and t′ = 2 - u′, and uu′ = tt′ + (u - t) + (u′ - t′).
 * That holds too where t = u and t′ = u′. So each row only needs its Σ(u - t) as an offset. */
INLINE void make_planes(const struct side *side, const struct markers *markers, int64_t row, int64_t block,
                        int others, vec *out, int64_t gap) {
    const struct share *share = side->share;
    const uint8_t *const *rows = share->rows + row * share->blocks + block, *packed = rows[0],
                         *later = rows[LATER];
    vec bits = each_lane(_mm_setr_epi8(0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4));
    vec recoding = side->recode, low, high, counts[3] = {0}; /* bytes, to which each vector adds up to 8 */
    int64_t at = markers->at, vectors = markers->vectors, width = share->width;
    __builtin_prefetch(later + at, 0, 2);
    for (int v = 0; v < vectors; v++) {
        read_bits(recoding, packed, later, at + 2 * WIDTH * v, width, &low, &high);
        vec x[] = {low & ~high, high & ~low, (high ^ markers->turned[v]) & ~low};
        out[ONES * gap + v] = x[0], out[TWOS * gap + v] = x[2], out[ANY * gap + v] = x[2] | low;
        EACH(i, 3) counts[i] = add(counts[i], add(look_up(bits, x[i], 0), look_up(bits, x[i], 1)));
    }
    vec three = all(0);
    EACH(i, 3) three |= OP(slli_epi64)(OP(sad_epu8)(counts[i], all(0)), 16 * i);
    int64_t sums = total(three), ones = sums & 0xFFFF, twos = sums >> 16 & 0xFFFF, turned_twos = sums >> 32;
    int64_t weight = markers->weight * weight_of(share, block);
    side->totals[row] += weight * (ones + 2 * twos);
    side->offsets[row] += weight * others * 2 * ((is_king(share) ? 0 : twos) - turned_twos);
}

/* Some stages of transposing the squares of 32 x 32 bits that 32 vectors have in each lane. */
INLINE void exchange_bits(vec *x, int first, int stages) {
    static const int32_t masks[] = {0x55555555, 0x33333333, 0x0F0F0F0F, 0x00FF00FF, 0x0000FFFF};
    EACH(stage, stages)
        EACH(i, 1 << stages) {
            if (i >> stage & 1) continue;
            vec *low = x + i, *high = low + (1 << stage), mask = all(masks[first + stage]);
            int gap = 1 << (first + stage);
#if WIDTH == 64
            vec up = OP(slli_epi32)(*high, gap), down = OP(srli_epi32)(*low, gap);
            *low = pick(mask, *low, up), *high = pick(mask, down, *high);
#else
            vec moved = (OP(srli_epi32)(*low, gap) ^ *high) & mask;
            *low ^= OP(slli_epi32)(moved, gap), *high ^= moved;
#endif
        }
}

/* Bit t of each lane of in[c] becomes bit c of out[t · stride]. It spoils `in`. */
APART void transpose_bits(vec in[32], vec *out, int64_t stride) {
    vec x[8];
    for (int group = 0; group < 4; group++) {
        EACH(i, 8) x[i] = in[8 * group + i];
        exchange_bits(x, 0, 3);
        EACH(i, 8) in[8 * group + i] = x[i];
    }
    for (int group = 0; group < 8; group++) {
        EACH(i, 4) x[i] = in[group + 8 * i];
        exchange_bits(x, 3, 2);
        EACH(i, 4) out[(group + 8 * i) * stride] = x[i];
    }
}

/* A *table* has an entry of `across` vectors for each marker, and then one of zeros. Bit c of lane d of an
 * entry's vector a is the marker's bit in row a · VECTOR_BITS + c · LANES + d of the block. */
APART void make_bit_table(const struct share *share, const vec *plane, int vectors, int64_t block, int across,
                          vec *table) {
    int64_t height = share->height, stride = share->blocks * vectors;
    for (int a = 0; a < across; a++) {
        for (int d = 0; d < LANES; d++)
            for (int v = 0; v < vectors; v++) {
                vec x[32];
                EACH(c, 32) {
                    int64_t row = least(a * VECTOR_BITS + c * LANES + d, height - 1);
                    const vec *from = plane + row * stride + block * vectors + v;
                    x[c] = *from, __builtin_prefetch(from + stride, 0, 2);
                }
                transpose_bits(x, table + (v * VECTOR_BITS + 32 * d) * across + a, across);
            }
        table[SLAB * across + a] = all(0);
    }
    for (int v = 0; v < vectors; v++)
        for (int t = 0; t < 32 * across; t++) {
            vec x[LANES], *first = table + v * VECTOR_BITS * across + t;
            EACH(d, LANES) x[d] = first[32 * across * d];
            transpose(x);
            EACH(d, LANES) first[32 * across * d] = x[d];
        }
}

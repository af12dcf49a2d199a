/* Raw x raw with no multiplication, for when most genotypes are 0 and a side is too short for BITS.
 *
 * The right side is turned into *tables* with one vector for each marker: its two bits of many rows. A left
 * row becomes a *list* that names each marker u times. The row's products are then the sum of the listed
 * vectors, which carry-save adders make by counting how often each bit is set. The counts are spread over
 * *planes*: vectors that each hold one binary digit of every bit's count.
 *
 * A marker that counts the commoner allele would be in most lists twice, so it is *turned*: it counts the
 * other allele instead. One at which most rows carry the rarer allele can also be *centred*: its rows list u
 * - 1, with a second list for the -1. side.h puts the sums right.
 */
#pragma once
#include "differences.h"

enum {
    COLUMNS = 16 * LANES,  /* right rows in a table: bits 2c and 2c + 1 of lane d are row c · LANES + d */
    LIST_SPAN = 8 * WIDTH, /* packed bytes in a slab, so few that a table's busiest vectors stay in L1 */
    ZEROS = 4 * LIST_SPAN, /* a last vector in the table, with which lists are padded to a multiple of 16 */
    LONGEST_LIST = 2 * ZEROS + 32, /* of a row's two lists together, with their padding */
    VOTERS = 32,                   /* rows that decide which markers are turned */
};

/* A second list takes as long to make as so many vectors take to add, for every 16 markers. */
enum { SECOND_LIST = WIDTH == 64 ? 3 : 6 };

/* Long lists keep all of a table's vectors busy, and CPUs that have only AVX2 share 32 KiB of L1 between two
 * threads. So there, a slab whose lists name over a third of its markers is followed by a shorter one. */
enum { DENSE_SPAN = WIDTH == 32 ? LIST_SPAN / 2 : LIST_SPAN };

struct choice {
    vec turned[LIST_SPAN / WIDTH], centred[LIST_SPAN / WIDTH];
};

/* How many of a sample of rows have each bit of each byte set. Returns the size of the sample. */
INLINE int take_votes(const struct side *side, struct slab slab, vec (*votes)[8]) {
    const struct share *share = side->share;
    int voters = least(VOTERS, share->height);
    for (int i = 0; i < voters; i++) {
        const uint8_t *row = share->rows[i * share->height / voters];
        const uint8_t *later = share->rows[least(i + 4, voters) * share->height / voters];
        for (int v = 0; v < slab.vectors; v++) {
            vec x = recode(side, read_packed(row, later, slab.at + v * WIDTH, share->width));
            EACH(bit, 8) votes[v][bit] += OP(srli_epi16)(x, bit) & OP(set1_epi8)(1);
        }
    }
    return voters;
}

/* The slab with the markers turned and centred that make its lists cheapest, if each will be used with so
 * many tables. A bad choice costs only time. */
APART struct slab choose_markers(const struct side *side, struct slab slab, int64_t tables,
                                 struct choice *choice) {
    vec votes[LIST_SPAN / WIDTH][8] = {0}, saved = all(0);
    int8_t voters = take_votes(side, slab, votes);
    for (int v = 0; v < slab.vectors; v++) {
        choice->turned[v] = choice->centred[v] = all(0);
        EACH(place, 4) {
            signed_bytes twos = (signed_bytes)votes[v][2 * place + 1];
            signed_bytes zeros = voters - (signed_bytes)votes[v][2 * place] - twos;
            /* Centring takes one entry from each row that has any, and gives one to each of the others. */
            signed_bytes saving = voters - 2 * (signed_bytes)OP(max_epi8)((vec)zeros, (vec)twos);
            choice->turned[v] |= (vec)(twos > zeros) & OP(set1_epi8)(1 << 2 * place);
            choice->centred[v] |= (vec)(saving > 0) & OP(set1_epi8)(1 << 2 * place);
            saved += OP(sad_epu8)(OP(max_epi8)((vec)saving, all(0)), all(0));
        }
    }
    slab.turned = choice->turned;
    if (total(saved) * tables > voters * SECOND_LIST * slab.vectors * LANES) slab.centred = choice->centred;
    return slab;
}

/* Transposes squares of 2-bit numbers: place t of each lane of x[c] becomes place c of x[t]. */
INLINE void transpose_places(vec x[16]) {
    static const int32_t masks[4] = {0x33333333, 0x0F0F0F0F, 0x00FF00FF, 0x0000FFFF};
    EACH(stage, 4)
        EACH(i, 16) {
            if (i >> stage & 1) continue;
            vec low = x[i], high = x[i + (1 << stage)], mask = all(masks[stage]);
            x[i] = (low & mask) | (OP(slli_epi32)(high, 2 << stage) & ~mask);
            x[i + (1 << stage)] = (OP(srli_epi32)(low, 2 << stage) & mask) | (high & ~mask);
        }
}

/* What a table holds of the COLUMNS rows that begin at `top`. */
struct contents {
    enum { GENOTYPES, LOW_BITS, THIRD_BITS } kind;
    int64_t top;
};

/* A share of three bits takes three tables for 2 · COLUMNS rows: the two low bits of the first COLUMNS, the
 * third bits of all, and the low bits of the rest. */
INLINE struct contents contents_of(int form, const struct side *side, int64_t table) {
    if (!has_third_bit(side->share))
        return (struct contents){form == LISTS ? GENOTYPES : LOW_BITS, table * COLUMNS};
    return (struct contents){table % 3 == 1 ? THIRD_BITS : LOW_BITS,
                             (table / 3 * 2 + table % 3 / 2) * COLUMNS};
}

/* The 16 rows that will be lane d of a table. Marker 16j + t goes to lane j of vector 16d + t for now. */
INLINE void place_lane(const struct side *side, struct contents contents, int d, struct slab slab,
                       vec *table) {
    vec rows[LIST_SPAN / WIDTH][16];
    for (int c = 0; c < 16; c++) {
        int64_t row = contents.top + c * LANES + d, later = c < 12 ? row + 4 * LANES : row - 12 * LANES + 1;
        if (row >= side->share->height)
            for (int v = 0; v < slab.vectors; v++) rows[v][c] = all(0);
        else if (contents.kind == GENOTYPES) recode_row(side, row, later, slab, rows[0] + c, 16);
        else if (contents.kind == LOW_BITS) low_bits(side, row, later, slab, rows[0] + c, 16);
        else third_bits(side, row, later, COLUMNS, slab, rows[0] + c, 16);
    }
    for (int v = 0; v < slab.vectors; v++) {
        vec x[16];
        EACH(c, 16) x[c] = rows[v][c];
        transpose_places(x);
        EACH(t, 16) table[v * COLUMNS + 16 * d + t] = x[t];
    }
}

APART void make_table(const struct side *side, struct contents contents, struct slab slab, vec *table) {
    for (int d = 0; d < LANES; d++) place_lane(side, contents, d, slab, table);
    for (int v = 0; v < slab.vectors; v++)
        for (int t = 0; t < 16; t++) {
            vec x[LANES], *first = table + v * COLUMNS + t;
            EACH(d, LANES) x[d] = first[16 * d];
            transpose(x);
            EACH(j, LANES) first[16 * j] = x[j];
        }
    table[ZEROS] = all(0);
}

/* The rows of the next table. They come from main memory, each from a page of its own, and making a table is
 * too little work to hide that wait. So they are asked for a few at a time, while the last table is used. */
struct coming {
    const struct share *share;
    int64_t top, at, span;
    int asked;
};

INLINE void ask_ahead(struct coming *next, int rows) {
    int64_t end = least(next->at + next->span + 63, next->share->width);
    for (; next->asked < least(rows, next->share->height - next->top); next->asked++)
        for (int64_t block = 0, blocks = next->share->blocks; block < blocks; block++)
            for (int64_t at = next->at; at < end; at += 64)
                __builtin_prefetch(next->share->rows[(next->top + next->asked) * blocks + block] + at, 0, 2);
}

/* What each byte of four u adds to a list. */
typedef uint16_t offsets __attribute__((vector_size(16)));
struct listing {
    offsets offsets[256];
    uint8_t counts[256];
};

static void make_listing(struct listing *listing) {
    memset(listing, 0, sizeof *listing);
    for (int byte = 0; byte < 256; byte++)
        for (int place = 0; place < 4; place++)
            for (int u = (byte >> 2 * place & 3) % 3; u > 0; u--)
                listing->offsets[byte][listing->counts[byte]++] = place * UNIT;
}

INLINE uint16_t *list_by_table(const struct listing *listing, const vec *recoded, int vectors,
                               uint16_t *end) {
    offsets first = {0};
    for (const uint8_t *bytes = (const uint8_t *)recoded; bytes < (const uint8_t *)(recoded + vectors);
         bytes += 8)
        EACH(i, 8) {
            offsets more = first + listing->offsets[bytes[i]];
            int count = listing->counts[bytes[i]];
            memcpy(end, &more, sizeof more);
            end += count, first += 4 * UNIT;
        }
    return end;
}

#if WIDTH == 64
/* The same, twice as fast. Only the first CPUs with VNNI lack this instruction. */
static __attribute__((target("avx512bw,avx512vbmi2,popcnt"))) uint16_t *
list_by_compressing(vec *recoded, int vectors, uint16_t *end) {
    for (int v = 0; v < vectors; v++) /* so that u bits are set */
        recoded[v] |= OP(srli_epi16)(recoded[v], 1) & OP(set1_epi8)(0x55);
    vec offsets = OP(mullo_epi32)(OP(set_epi32)(15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0),
                                  OP(set1_epi32)(0x10001 * UNIT));
    for (int v = 0; v < vectors; v++)
        EACH(lane, LANES) {
            uint32_t bits;
            memcpy(&bits, (char *)(recoded + v) + 4 * lane, 4);
            OP(storeu_si512)(end, OP(mask_compress_epi16)(offsets, bits, offsets));
            end += __builtin_popcount(bits), offsets = OP(add_epi16)(offsets, OP(set1_epi16)(16 * UNIT));
        }
    return end;
}
#endif

/* Returns the list's end, and overwrites up to 32 offsets beyond it. */
INLINE uint16_t *make_list(const struct listing *listing, vec *recoded, int vectors, uint16_t *list) {
    uint16_t *end;
#if WIDTH == 64
    if (__builtin_cpu_supports("avx512vbmi2")) end = list_by_compressing(recoded, vectors, list);
    else
#endif
        end = list_by_table(listing, recoded, vectors, list);
    EACH(i, 16) end[i] = ZEROS * UNIT;
    return list + round_up(end - list, 16);
}

/* How often a row lists each marker to be added, and to be taken away. Returns whether it made `below`. */
INLINE int listed_row(int form, const struct side *side, int64_t row, struct slab slab, vec *above,
                      vec *below) {
    if (form == DIFFERENCES) {
        difference_row(side, row, row + 4, slab, above, below);
        return 1;
    }
    const vec *centred = slab.centred;
    slab.centred = NULL; /* only columns gain an offset by it */
    recode_row(side, row, row + 4, slab, above, 1);
    for (int v = 0; centred && v < slab.vectors; v++)
        compare((vec[]){above[v], centred[v]}, above + v, below + v);
    return centred != NULL;
}

/* A row's two lists: from ends[0] the vectors to add, and from ends[1] to ends[2] those to take away. */
APART void make_lists(int form, const struct side *side, const struct listing *listing, int64_t row,
                      struct slab slab, uint16_t **ends) {
    vec above[LIST_SPAN / WIDTH], below[LIST_SPAN / WIDTH];
    int both = listed_row(form, side, row, slab, above, below);
    ends[1] = make_list(listing, above, slab.vectors, ends[0]);
    ends[2] = both ? make_list(listing, below, slab.vectors, ends[1]) : ends[1];
}

/* Adds 16 vectors of a table, those listed or else the first, to four planes. Returns their carries. */
INLINE vec add_sixteen(const vec *table, int listed, const uint16_t *list, vec planes[4]) {
    vec waiting[4]; /* carries that have no partner yet */
    EACH(pair, 8) {
        vec x[2];
        EACH(i, 2) x[i] = listed ? *(vec *)((uint64_t *)table + list[2 * pair + i]) : table[2 * pair + i];
        vec carry = carry_save(planes, x[0], x[1]);
        int level = __builtin_ctz(~pair);
        EACH(i, 3)
            if (i < level) carry = carry_save(planes + i + 1, waiting[i], carry);
        waiting[level] = carry;
    }
    return waiting[3];
}

/* Adds a row's lists to its `depth` planes, at least eight. The next row's planes and lists follow these. */
APART void add_lists(const vec *table, uint16_t *const *ends, int depth, vec *planes) {
    const uint16_t *list = ends[0], *middle = ends[1], *end = ends[2];
    vec low[8], sixteens[16];
    EACH(i, 8) low[i] = planes[i];
    for (int i = 0; i < depth; i += 64 / WIDTH) __builtin_prefetch(planes + depth + i, 0, 2);
    while (list < end) {
        int count = least(16, (end - list) / 16), added = least(count, (middle - list) / 16), i = 0;
        if (count < 16)
            EACH(n, 16) sixteens[n] = all(0);
        for (; i < added; i++, list += 16) {
            __builtin_prefetch(list + 512);
            sixteens[i] = add_sixteen(table, 1, list, low);
        }
        if (i < count) { /* complementing all of an adder's inputs complements its outputs */
            EACH(n, 4) low[n] = ~low[n];
            for (; i < count; i++, list += 16) {
                __builtin_prefetch(list + 512);
                sixteens[i] = ~add_sixteen(table, 1, list, low);
            }
            EACH(n, 4) low[n] = ~low[n];
        }
        vec carry = add_sixteen(sixteens, 0, NULL, low + 4);
        for (int i = 8; i < depth; i++) {
            vec old = planes[i];
            planes[i] = old ^ carry, carry &= old;
        }
    }
    EACH(i, 8) planes[i] = low[i];
}

/* For each lane, the sum of the numbers that stand `shift` bits up in a table's vectors, under `mask`. */
INLINE vec counted(const vec *planes, int depth, int shift, int mask) {
    vec x = all(0);
    for (int i = depth - 1; i >= 0; i--)
        x = add(add(x, x), OP(srlv_epi32)(planes[i], all(shift)) & all(mask));
    return x;
}

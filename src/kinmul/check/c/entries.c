/* sᵀ·C·r for all of Freivalds' trials, in one pass over a tile. Like sums.c, it takes nothing from the
 * kernel.
 *
 * An entry is 2¹⁶ · high + low + 2¹⁵, where both halves are signed. One instruction weighs the same half of
 * two rows, and adds it to a column's 32-bit sum. */
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#if defined(__x86_64__)
#include <immintrin.h>

enum {
    TRIALS = 10,  /* as in freivalds.py */
    COLUMNS = 16, /* in a cache line */
    COUPLES = 4,  /* of two rows each, read side by side. More would overfill a set of the L1 cache */
    RUN = 256,    /* rows whose sums fit: 256 · 255 · 2¹⁵ < 2³¹ */
    PANEL = 16,   /* cache lines across, whose sums stay in the cache */
    PATCH = 32,   /* rows that are packed together */
};

typedef int32_t column_sums[2][TRIALS][COLUMNS]; /* of the low halves, and of the high */
typedef int32_t couple_weights[TRIALS];          /* 16 bits for each of the two rows */

#define AVX512 __attribute__((target("avx512bw,avx512vnni")))
#define AVX2 __attribute__((target("avx2")))
#define INLINE static inline __attribute__((always_inline))

/* Adds so many couples of rows of COLUMNS entries. If all their high halves are zero, one half is enough. */
typedef void add_patch(const int32_t *entries, int64_t stride, int couples, int used_halves,
                       const couple_weights *, column_sums);

AVX512 INLINE void add_patch_avx512(const int32_t *entries, int64_t stride, int couples, int used_halves,
                                    const couple_weights *weights, column_sums sums) {
    __m512i totals[2 * TRIALS];
#pragma GCC unroll 20
    for (int i = 0; i < 2 * TRIALS; i += 3 - used_halves) totals[i] = _mm512_loadu_si512(sums[i % 2][i / 2]);
    for (int couple = 0; couple < couples; couple++, entries += 2 * stride) {
        __m512i one = _mm512_loadu_si512(entries), other = _mm512_loadu_si512(entries + stride);
        __m512i halves[2] = {_mm512_mask_blend_epi16(0xAAAAAAAA, one, _mm512_slli_epi32(other, 16)) ^
                                 _mm512_set1_epi16(INT16_MIN),
                             _mm512_mask_blend_epi16(0xAAAAAAAA, _mm512_srli_epi32(one, 16), other)};
#pragma GCC unroll 20
        for (int i = 0; i < 2 * TRIALS; i += 3 - used_halves)
            __asm__("vpdpwssd %2, %1, %0"
                    : "+v"(totals[i])
                    : "v"(_mm512_set1_epi32(weights[couple][i / 2])), "v"(halves[i % 2]));
    }
#pragma GCC unroll 20
    for (int i = 0; i < 2 * TRIALS; i += 3 - used_halves) _mm512_storeu_si512(sums[i % 2][i / 2], totals[i]);
}

AVX2 INLINE void add_patch_avx2(const int32_t *entries, int64_t stride, int couples, int used_halves,
                                const couple_weights *weights, column_sums sums) {
    for (int left = 0; left < COLUMNS; left += 8)
#pragma GCC unroll 2
        for (int high = 0; high < used_halves; high++) {
            __m256i totals[TRIALS];
#pragma GCC unroll 10
            for (int i = 0; i < TRIALS; i++) totals[i] = _mm256_loadu_si256((void *)(sums[high][i] + left));
            for (int couple = 0; couple < couples; couple++) {
                __m256i one = _mm256_loadu_si256((const void *)(entries + 2 * couple * stride + left));
                __m256i other =
                    _mm256_loadu_si256((const void *)(entries + (2 * couple + 1) * stride + left));
                __m256i half = high ? _mm256_blend_epi16(_mm256_srli_epi32(one, 16), other, 0xAA)
                                    : _mm256_blend_epi16(one, _mm256_slli_epi32(other, 16), 0xAA);
                if (!high) half ^= _mm256_set1_epi16(INT16_MIN);
#pragma GCC unroll 10
                for (int i = 0; i < TRIALS; i++)
                    totals[i] = _mm256_add_epi32(
                        totals[i], _mm256_madd_epi16(half, _mm256_set1_epi32(weights[couple][i])));
            }
#pragma GCC unroll 10
            for (int i = 0; i < TRIALS; i++) _mm256_storeu_si256((void *)(sums[high][i] + left), totals[i]);
        }
}

INLINE int64_t lesser(int64_t a, int64_t b) { return a < b ? a : b; }

/* A tile's weights, and what its entries come to so far. */
struct weighing {
    int64_t height, width;
    const uint8_t *of_rows, *of_columns; /* [TRIALS][height] and [TRIALS][width] */
    couple_weights couples[RUN / 2];     /* of this run. Rows past the last weigh nothing */
    int32_t offsets[TRIALS];             /* what each column of this run lacks, for its 2¹⁵ */
    __int128 totals[TRIALS];
};

INLINE void begin_run(struct weighing *w, int64_t top) {
    memset(w->couples, 0, sizeof w->couples), memset(w->offsets, 0, sizeof w->offsets);
    for (int trial = 0; trial < TRIALS; trial++)
        for (int row = 0; row < lesser(RUN, w->height - top); row++) {
            int32_t weight = w->of_rows[trial * w->height + top + row];
            w->couples[row / 2][trial] |= weight << row % 2 * 16, w->offsets[trial] += weight << 15;
        }
}

/* Weighs a run's sums for the panel of columns from `left`. */
INLINE void end_run(struct weighing *w, int64_t left, column_sums *sums) {
    int columns = lesser(PANEL * COLUMNS, w->width - left);
    for (int trial = 0; trial < TRIALS; trial++) {
        uint8_t weights[PANEL][COLUMNS] = {0};
        memcpy(weights, w->of_columns + trial * w->width + left, columns);
        /* Each sum is cut into 16 bits and the rest, so that 32 bits hold all: 2⁴ · 2⁸ · 2¹⁶ < 2³¹. */
        int32_t parts[5][COLUMNS] = {0};
        for (int line = 0; line * COLUMNS < columns; line++)
            for (int i = 0; i < COLUMNS; i++) {
                int32_t weight = weights[line][i], low = sums[line][0][trial][i],
                        high = sums[line][1][trial][i];
                parts[0][i] += weight * (low & 0xFFFF), parts[1][i] += weight * (low >> 16);
                parts[2][i] += weight * (high & 0xFFFF), parts[3][i] += weight * (high >> 16);
                parts[4][i] += weight;
            }
        int64_t whole[5] = {0};
        for (int part = 0; part < 5; part++)
            for (int i = 0; i < COLUMNS; i++) whole[part] += parts[part][i];
        w->totals[trial] += whole[0] + ((__int128)whole[3] * 65536 + whole[2] + whole[1]) * 65536 +
                            whole[4] * w->offsets[trial];
    }
}

/* Adds up to 2 · COUPLES rows of up to a panel's width. A patch at an edge is filled up with zeros. */
INLINE void add_strip(add_patch *add, const int32_t *entries, int64_t stride, int rows, int columns,
                      const couple_weights *weights, column_sums *sums) {
    for (int left = 0; left < columns; left += COLUMNS, sums++) {
        for (int row = 0; row < 2 * COUPLES; row++)
            __builtin_prefetch(entries + (2 * COUPLES + row) * stride + left, 0, 2);
        if (rows == 2 * COUPLES && left + COLUMNS <= columns) {
            add(entries + left, stride, COUPLES, 2, weights, *sums);
            continue;
        }
        int32_t patch[2 * COUPLES * COLUMNS] = {0};
        for (int row = 0; row < rows; row++)
            memcpy(patch + row * COLUMNS, entries + row * stride + left, 4 * lesser(COLUMNS, columns - left));
        add(patch, COLUMNS, COUPLES, 2, weights, *sums);
    }
}

INLINE void weigh(add_patch *add, const int32_t *entries, struct weighing *w) {
    for (int64_t top = 0; top < w->height; top += RUN) {
        int rows = lesser(RUN, w->height - top);
        begin_run(w, top);
        for (int64_t left = 0; left < w->width; left += PANEL * COLUMNS) {
            _Alignas(64) column_sums sums[PANEL] = {0};
            for (int row = 0; row < rows; row += 2 * COUPLES)
                add_strip(add, entries + (top + row) * w->width + left, w->width,
                          lesser(2 * COUPLES, rows - row), lesser(PANEL * COLUMNS, w->width - left),
                          w->couples + row / 2, sums);
            end_run(w, left, sums);
        }
    }
}

/* A tile as protocol/bitpacking.py describes it, and room to list its large entries. */
struct packed {
    const uint32_t *of_rows, *of_columns, (*heads)[2], *words;
    int64_t minimum, room; /* the first is positive */
    int32_t (*found)[3];   /* row, column and entry */
};

/* Declares a function that unpacks a patch, in vectors of so many lanes. It returns the flags below. */
#define UNPACKER(name, target, lanes)                                                                        \
    target INLINE int name(const struct packed *p, int64_t top, int64_t left, uint32_t *patch) {             \
        typedef uint32_t vector __attribute__((vector_size(4 * lanes), aligned(1), may_alias));              \
        uint32_t bits = p->heads[0][1], mask = UINT32_MAX >> (32 - bits), any = 0, reaching = 0;             \
        vector ored = {0}, anded = ~ored;                                                                    \
        for (int lane = 0; lane < COLUMNS; lane += lanes) {                                                  \
            vector base = *(const vector *)(p->of_columns + left + lane) + p->heads[0][0];                   \
            for (uint32_t row = 0, bit = 0; row < PATCH; row++, bit += bits) {                               \
                vector first = *(const vector *)(p->words + bit / 32 * COLUMNS + lane);                      \
                vector last = *(const vector *)(p->words + (bit + bits - 1) / 32 * COLUMNS + lane);          \
                vector x = first >> bit % 32 | last << -bit % 32; /* of one word, this is a rotation */      \
                x = (x & mask) + base + p->of_rows[top + row];                                               \
                *(vector *)(patch + row * COLUMNS + lane) = x;                                               \
                ored |= x, anded &= x - (uint32_t)p->minimum;                                                \
            }                                                                                                \
        }                                                                                                    \
        for (int i = 0; i < lanes; i++) any |= ored[i], reaching |= ~anded[i];                               \
        return (any >> 16 ? HAS_HIGH_HALF : 0) | (reaching >> 31 ? MAY_REACH : 0);                           \
    }
enum { HAS_HIGH_HALF = 1, MAY_REACH = 2 };
UNPACKER(unpack_avx512, AVX512, 16)
UNPACKER(unpack_avx2, AVX2, 8)
typedef int unpacker(const struct packed *, int64_t top, int64_t left, uint32_t *patch);

/* Each patch is unpacked, weighed and searched while it is in the L1 cache. `sums` has room for the whole
 * width. Returns how many entries it has listed, or more than the room. */
INLINE int64_t weigh_packed(add_patch *add, unpacker *unpack, struct packed p, struct weighing *w,
                            column_sums *sums) {
    int64_t count = 0;
    _Alignas(64) int32_t patch[PATCH * COLUMNS];
    for (int64_t top = 0; top < w->height; top += PATCH) {
        if (top % RUN == 0)
            begin_run(w, top), memset(sums, 0, (w->width + COLUMNS - 1) / COLUMNS * sizeof *sums);
        const couple_weights *weights = w->couples + top % RUN / 2;
        for (int64_t left = 0; left < w->width; left += COLUMNS, p.words += (*p.heads++)[1] * COLUMNS) {
            for (int line = 0; line < 12; line++) __builtin_prefetch(p.words + (32 + line) * COLUMNS);
            int seen = unpack(&p, top, left, (uint32_t *)patch);
            if (seen & HAS_HIGH_HALF) add(patch, COLUMNS, PATCH / 2, 2, weights, sums[left / COLUMNS]);
            else add(patch, COLUMNS, PATCH / 2, 1, weights, sums[left / COLUMNS]);
            for (int i = 0; seen & MAY_REACH && count <= p.room && i < PATCH * COLUMNS; i++) {
                int32_t found[3] = {top + i / COLUMNS, left + i % COLUMNS, patch[i]};
                if (found[2] >= p.minimum && found[0] < w->height && found[1] < w->width && count++ < p.room)
                    memcpy(p.found[count - 1], found, sizeof found);
            }
        }
        if ((top + PATCH) % RUN == 0 || top + PATCH >= w->height)
            for (int64_t left = 0; left < w->width; left += PANEL * COLUMNS)
                end_run(w, left, sums + left / COLUMNS);
    }
    return count;
}

/* Declares a path's two functions. `out` gets 128 bits for each trial. */
#define PATH(name, target, add, unpack)                                                                      \
    target void weigh_entries_##name(const int32_t *entries, int64_t height, int64_t width,                  \
                                     const uint8_t *of_rows, const uint8_t *of_columns, uint8_t *out) {      \
        struct weighing w = {height, width, of_rows, of_columns};                                            \
        weigh(add, entries, &w);                                                                             \
        memcpy(out, w.totals, sizeof w.totals);                                                              \
    }                                                                                                        \
    target int weigh_packed_##name(const struct packed *packed, int64_t height, int64_t width,               \
                                   const uint8_t *of_rows, const uint8_t *of_columns, uint8_t *out) {        \
        struct weighing w = {height, width, of_rows, of_columns};                                            \
        column_sums *sums = aligned_alloc(64, (width / COLUMNS + 1) * sizeof *sums);                         \
        int count = sums ? weigh_packed(add, unpack, *packed, &w, sums) : -1;                                \
        memcpy(out, w.totals, sizeof w.totals), free(sums);                                                  \
        return count;                                                                                        \
    }
PATH(avx512vnni, AVX512, add_patch_avx512, unpack_avx512)
PATH(avx2, AVX2, add_patch_avx2, unpack_avx2)
#endif

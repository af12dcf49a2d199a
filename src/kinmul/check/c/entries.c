/* sᵀ·C·r for all of Freivalds' trials, in one pass over a tile. Like sums.c, it takes nothing from the
 * kernel.
 *
 * An entry is 2¹⁶ · high + low + 2¹⁵, where both halves are signed. One instruction weighs the same half of
 * two rows, and adds it to a column's 32-bit sum. */
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__)
#include <immintrin.h>

enum {
    TRIALS = 10,  /* as in freivalds.py */
    COLUMNS = 16, /* in a cache line */
    COUPLES = 4,  /* of two rows each, read side by side. More would overfill a set of the L1 cache */
    RUN = 256,    /* rows whose sums fit: 256 · 255 · 2¹⁵ < 2³¹ */
    PANEL = 16,   /* cache lines across, whose sums stay in the cache */
};

typedef int32_t column_sums[2][TRIALS][COLUMNS]; /* of the low halves, and of the high */
typedef int32_t couple_weights[COUPLES][TRIALS]; /* 16 bits for each of the two rows */

/* Adds 2 · COUPLES rows of COLUMNS entries. */
typedef void add_patch(const int32_t *entries, int64_t stride, const couple_weights, column_sums);

__attribute__((target("avx512bw,avx512vnni"))) static void
add_patch_avx512(const int32_t *entries, int64_t stride, const couple_weights weights, column_sums sums) {
    __m512i totals[2 * TRIALS];
#pragma GCC unroll 20
    for (int i = 0; i < 2 * TRIALS; i++) totals[i] = _mm512_loadu_si512(sums[i % 2][i / 2]);
    for (int couple = 0; couple < COUPLES; couple++, entries += 2 * stride) {
        __m512i one = _mm512_loadu_si512(entries), other = _mm512_loadu_si512(entries + stride);
        __m512i halves[2] = {_mm512_mask_blend_epi16(0xAAAAAAAA, one, _mm512_slli_epi32(other, 16)) ^
                                 _mm512_set1_epi16(INT16_MIN),
                             _mm512_mask_blend_epi16(0xAAAAAAAA, _mm512_srli_epi32(one, 16), other)};
#pragma GCC unroll 20
        for (int i = 0; i < 2 * TRIALS; i++)
            __asm__("vpdpwssd %2, %1, %0"
                    : "+v"(totals[i])
                    : "v"(_mm512_set1_epi32(weights[couple][i / 2])), "v"(halves[i % 2]));
    }
#pragma GCC unroll 20
    for (int i = 0; i < 2 * TRIALS; i++) _mm512_storeu_si512(sums[i % 2][i / 2], totals[i]);
}

__attribute__((target("avx2"))) static void add_patch_avx2(const int32_t *entries, int64_t stride,
                                                           const couple_weights weights, column_sums sums) {
    for (int left = 0; left < COLUMNS; left += 8)
#pragma GCC unroll 2
        for (int high = 0; high < 2; high++) {
            __m256i totals[TRIALS];
#pragma GCC unroll 10
            for (int i = 0; i < TRIALS; i++) totals[i] = _mm256_loadu_si256((void *)(sums[high][i] + left));
            for (int couple = 0; couple < COUPLES; couple++) {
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

static int64_t lesser(int64_t a, int64_t b) { return a < b ? a : b; }

/* Adds up to 2 · COUPLES rows of up to a panel's width. A patch at an edge is filled up with zeros. */
static void add_strip(add_patch *add, const int32_t *entries, int64_t stride, int rows, int columns,
                      const couple_weights weights, column_sums *sums) {
    for (int left = 0; left < columns; left += COLUMNS, sums++) {
        for (int row = 0; row < 2 * COUPLES; row++)
            __builtin_prefetch(entries + (2 * COUPLES + row) * stride + left, 0, 2);
        if (rows == 2 * COUPLES && left + COLUMNS <= columns) {
            add(entries + left, stride, weights, *sums);
            continue;
        }
        int32_t patch[2 * COUPLES * COLUMNS] = {0};
        for (int row = 0; row < rows; row++)
            memcpy(patch + row * COLUMNS, entries + row * stride + left, 4 * lesser(COLUMNS, columns - left));
        add(patch, COLUMNS, weights, *sums);
    }
}

/* `of_rows` is [TRIALS][height] and `of_columns` [TRIALS][width]. `out` gets 128 bits for each trial. */
static void weigh(add_patch *add, const int32_t *entries, int64_t height, int64_t width,
                  const uint8_t *of_rows, const uint8_t *of_columns, uint8_t *out) {
    __int128 totals[TRIALS] = {0};
    for (int64_t top = 0; top < height; top += RUN) {
        int rows = lesser(RUN, height - top);
        int32_t weights[RUN / 2][TRIALS] = {0}, offsets[TRIALS] = {0};
        for (int trial = 0; trial < TRIALS; trial++)
            for (int row = 0; row < rows; row++) {
                int32_t weight = of_rows[trial * height + top + row];
                weights[row / 2][trial] |= weight << row % 2 * 16, offsets[trial] += weight << 15;
            }
        for (int64_t left = 0; left < width; left += PANEL * COLUMNS) {
            int columns = lesser(PANEL * COLUMNS, width - left);
            _Alignas(64) column_sums sums[PANEL] = {0};
            for (int row = 0; row < rows; row += 2 * COUPLES)
                add_strip(add, entries + (top + row) * width + left, width, lesser(2 * COUPLES, rows - row),
                          columns, weights + row / 2, sums);
            for (int trial = 0; trial < TRIALS; trial++) {
                int64_t low = 0, high = 0; /* each under 2⁸ · 2⁸ · 2³² */
                for (unsigned at = 0; at < (unsigned)columns; at++) {
                    int64_t weight = of_columns[trial * width + left + at];
                    low += weight * ((int64_t)sums[at / COLUMNS][0][trial][at % COLUMNS] + offsets[trial]);
                    high += weight * sums[at / COLUMNS][1][trial][at % COLUMNS];
                }
                totals[trial] += (__int128)high * 65536 + low;
            }
        }
    }
    memcpy(out, totals, sizeof totals);
}

void weigh_entries_avx512vnni(const int32_t *entries, int64_t height, int64_t width, const uint8_t *of_rows,
                              const uint8_t *of_columns, uint8_t *out) {
    weigh(add_patch_avx512, entries, height, width, of_rows, of_columns, out);
}

void weigh_entries_avx2(const int32_t *entries, int64_t height, int64_t width, const uint8_t *of_rows,
                        const uint8_t *of_columns, uint8_t *out) {
    weigh(add_patch_avx2, entries, height, width, of_rows, of_columns, out);
}
#endif

/* The check's inner loops: weighted sums down the columns of packed rows, counts along them, and sums of terms.
 *
 * This file is a library of its own. It includes nothing of the product's kernel and must never do so: a
 * mistake that both made would be approved.
 */
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#if defined(__x86_64__)
#include <immintrin.h>

enum {
    TRIALS = 10,       /* as in freivalds.py */
    QUARTETS = 32,     /* of four rows each, in a strip. 32 · 2 · 2 · 255 < 2¹⁵, which AVX2 needs */
    CELL = 16,         /* packed bytes of a row that one 64-byte line holds, for each row of a quartet */
    STRIP_CELLS = 128, /* so that a strip, 264 KiB, stays in the L2 cache */
};

/* The same CELL bytes of up to 128 rows. Word b of a line holds byte b of four rows, since a dot product
 * instruction adds up the four bytes of a word. The extra line keeps the cells in different cache sets. */
struct cell {
    _Alignas(64) uint32_t lines[QUARTETS + 1][CELL];
};

struct factors {
    int32_t weights[QUARTETS][TRIALS]; /* four bytes each, one for each row of the quartet */
    int8_t values[16];                 /* what the four codes stand for, then zeros */
    int quartets;
};

/* Adds one cell to `sums`, which is [4 markers of a byte][stride] for each trial, `apart` from the last. */
typedef void add_cell(const struct cell *, const struct factors *, int32_t *sums, int64_t stride, int64_t apart);

__attribute__((target("avx512bw,avx512vnni"))) static void
add_cell_avx512(const struct cell *cell, const struct factors *by, int32_t *sums, int64_t stride, int64_t apart) {
    __m512i table = _mm512_broadcast_i32x4(_mm_loadu_si128((const __m128i *)by->values));
    __m512i two_bits = _mm512_set1_epi8(3);
    for (int marker = 0; marker < 4; marker += 2) {
        __m512i totals[TRIALS][2];
#pragma GCC unroll 20
        for (int i = 0; i < 2 * TRIALS; i++) totals[i / 2][i % 2] = _mm512_setzero_si512();
        for (int quartet = 0; quartet < by->quartets; quartet++) {
            __m512i codes = _mm512_srlv_epi32(_mm512_load_si512(cell->lines[quartet]),
                                              _mm512_set1_epi32(2 * marker));
            __m512i values[2] = {_mm512_shuffle_epi8(table, codes & two_bits),
                                 _mm512_shuffle_epi8(table, _mm512_srli_epi32(codes, 2) & two_bits)};
#pragma GCC unroll 20
            for (int i = 0; i < 2 * TRIALS; i++) /* with the intrinsic, GCC 12 copies every total twice */
                __asm__("vpdpbusd %2, %1, %0"
                        : "+v"(totals[i / 2][i % 2])
                        : "v"(_mm512_set1_epi32(by->weights[quartet][i / 2])), "v"(values[i % 2]));
        }
#pragma GCC unroll 20
        for (int i = 0; i < 2 * TRIALS; i++) {
            int32_t *to = sums + i / 2 * apart + (marker + i % 2) * stride;
            _mm512_storeu_si512(to, _mm512_add_epi32(_mm512_loadu_si512(to), totals[i / 2][i % 2]));
        }
    }
}

__attribute__((target("avx2"))) static void add_cell_avx2(const struct cell *cell, const struct factors *by,
                                                          int32_t *sums, int64_t stride, int64_t apart) {
    __m256i table = _mm256_broadcastsi128_si256(_mm_loadu_si128((const __m128i *)by->values));
    for (int marker = 0; marker < 4; marker++)
        for (int byte = 0; byte < CELL; byte += 8) {
            __m256i totals[TRIALS]; /* 16 bits each, for two rows of every quartet */
#pragma GCC unroll 10
            for (int trial = 0; trial < TRIALS; trial++) totals[trial] = _mm256_setzero_si256();
            for (int quartet = 0; quartet < by->quartets; quartet++) {
                __m256i codes = _mm256_srlv_epi32(*(const __m256i *)(cell->lines[quartet] + byte),
                                                  _mm256_set1_epi32(2 * marker));
                __m256i values = _mm256_shuffle_epi8(table, codes & _mm256_set1_epi8(3));
#pragma GCC unroll 10
                for (int trial = 0; trial < TRIALS; trial++) {
                    __m256i weights = _mm256_set1_epi32(by->weights[quartet][trial]);
                    totals[trial] = _mm256_add_epi16(totals[trial], _mm256_maddubs_epi16(weights, values));
                }
            }
#pragma GCC unroll 10
            for (int trial = 0; trial < TRIALS; trial++) {
                __m256i *to = (__m256i *)(sums + trial * apart + marker * stride + byte);
                __m256i whole = _mm256_madd_epi16(totals[trial], _mm256_set1_epi16(1));
                _mm256_storeu_si256(to, _mm256_add_epi32(_mm256_loadu_si256(to), whole));
            }
        }
}

/* Bytes `first` to `end` of four rows, into one line of each cell. Zeros fill up the last cell. */
static void interleave(const uint8_t *const four[4], int64_t first, int64_t end, struct cell *cells,
                       int quartet) {
    for (; first + CELL <= end; first += CELL, cells++) {
        __m128i in[4], *out = (__m128i *)cells->lines[quartet];
#pragma GCC unroll 4
        for (int row = 0; row < 4; row++) in[row] = _mm_loadu_si128((const __m128i *)(four[row] + first));
        __m128i upper = _mm_unpacklo_epi8(in[0], in[1]), lower = _mm_unpacklo_epi8(in[2], in[3]);
        out[0] = _mm_unpacklo_epi16(upper, lower), out[1] = _mm_unpackhi_epi16(upper, lower);
        upper = _mm_unpackhi_epi8(in[0], in[1]), lower = _mm_unpackhi_epi8(in[2], in[3]);
        out[2] = _mm_unpacklo_epi16(upper, lower), out[3] = _mm_unpackhi_epi16(upper, lower);
    }
    if (first == end) return;
    uint8_t *line = memset(cells->lines[quartet], 0, 4 * CELL);
    for (int byte = 0; byte < end - first; byte++)
        for (int row = 0; row < 4; row++) line[4 * byte + row] = four[row][first + byte];
}

/* Adds Σ weights[trial][row] · values[code] to `sums`. Returns 1 if there is no memory.
 *
 * `rows` has `height` addresses, a multiple of four. `stride` is at least `width` rounded up to CELL. */
static int add_rows(add_cell *add, const uint8_t *const *rows, int64_t height, int64_t width,
                    const uint8_t *weights, const int8_t values[4], int32_t *sums, int64_t stride, int64_t apart) {
    struct cell *cells = aligned_alloc(64, STRIP_CELLS * sizeof *cells);
    if (!cells) return 1;
    struct factors by = {.values = {values[0], values[1], values[2], values[3]}};
    for (int64_t first = 0; first < width; first += STRIP_CELLS * CELL) {
        int64_t end = width - first < STRIP_CELLS * CELL ? width : first + STRIP_CELLS * CELL;
        for (int64_t top = 0; top < height; top += 4 * QUARTETS) {
            by.quartets = height - top < 4 * QUARTETS ? (height - top) / 4 : QUARTETS;
            for (int quartet = 0; quartet < by.quartets; quartet++) {
                interleave(rows + top + 4 * quartet, first, end, cells, quartet);
                for (int trial = 0; trial < TRIALS; trial++)
                    memcpy(&by.weights[quartet][trial], weights + trial * height + top + 4 * quartet, 4);
            }
            for (int64_t byte = first; byte < end; byte += CELL)
                add(cells + (byte - first) / CELL, &by, sums + byte, stride, apart);
        }
    }
    free(cells);
    return 0;
}

int add_rows_avx512vnni(const uint8_t *const *rows, int64_t height, int64_t width, const uint8_t *weights,
                        const int8_t values[4], int32_t *sums, int64_t stride, int64_t apart) {
    return add_rows(add_cell_avx512, rows, height, width, weights, values, sums, stride, apart);
}

int add_rows_avx2(const uint8_t *const *rows, int64_t height, int64_t width, const uint8_t *weights,
                  const int8_t values[4], int32_t *sums, int64_t stride, int64_t apart) {
    return add_rows(add_cell_avx2, rows, height, width, weights, values, sums, stride, apart);
}

/* For each row, how many of its codes have the low bit set, the high bit, and both: `out` is [height][3]. */
#define COUNT_BITS(name, features)                                                                           \
    __attribute__((target(features), optimize("O3"))) void name(const uint8_t *packed, int64_t height,       \
                                                                int64_t width, int64_t *out) {               \
        const uint64_t low_bits = 0x5555555555555555;                                                        \
        for (int64_t row = 0; row < height; row++, packed += width, out += 3) {                              \
            uint64_t word = 0;                                                                               \
            for (int64_t i = width - width % 8; i < width; i++) word = word << 8 | packed[i];                \
            uint64_t all = __builtin_popcountll(word), low = __builtin_popcountll(word & low_bits),          \
                     both = __builtin_popcountll(word & low_bits & word >> 1);                               \
            for (int64_t i = 0; i < width / 8; i++) {                                                        \
                memcpy(&word, packed + 8 * i, 8);                                                            \
                all += __builtin_popcountll(word), low += __builtin_popcountll(word & low_bits);             \
                both += __builtin_popcountll(word & low_bits & word >> 1);                                   \
            }                                                                                                \
            out[0] = low, out[1] = all - low, out[2] = both;                                                 \
        }                                                                                                    \
    }
COUNT_BITS(count_bits, "popcnt")
COUNT_BITS(count_bits_wide, "popcnt,avx512vpopcntdq,avx512vl")

/* For each trial, Σ left[a] · terms[a][b] · right[b] over the markers and genotypes, as 128 bits.
 *
 * `left` and `right` are [TRIALS][3][4][stride], and `terms` is [3][3][markers]. A sample has one genotype, so
 * a marker's three sums add up to under 2³¹. So `weighted` is under 2⁶², and 2²⁹ markers add up to under 2¹²². */
void weigh_terms(const int32_t *left, const int32_t *right, int64_t stride, const int32_t *terms,
                 int64_t markers, uint8_t *out) {
    for (int trial = 0; trial < TRIALS; trial++, left += 12 * stride, right += 12 * stride) {
        __int128 total = 0;
        for (int64_t marker = 0; marker < markers; marker++) {
            int64_t place = (marker & 3) * stride + (marker >> 2);
#pragma GCC unroll 3
            for (int a = 0; a < 3; a++) {
                int64_t weighted = 0;
#pragma GCC unroll 3
                for (int b = 0; b < 3; b++)
                    weighted += (int64_t)terms[(3 * a + b) * markers + marker] * right[4 * b * stride + place];
                total += (__int128)weighted * left[4 * a * stride + place];
            }
        }
        memcpy(out + trial * sizeof total, &total, sizeof total);
    }
}

/* For each trial, Σ left · right over `count` sums, which the caller keeps from overflowing. */
__attribute__((target("avx2"), optimize("O3"))) void
multiply_sums(const int32_t *left, const int32_t *right, int64_t stride, int64_t count, int64_t *out) {
    for (int trial = 0; trial < TRIALS; trial++, left += stride, right += stride) {
        int64_t total = 0;
        for (int64_t i = 0; i < count; i++) total += (int64_t)left[i] * right[i];
        out[trial] = total;
    }
}

int runs_avx512vnni(void) {
    return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vnni");
}

int runs_avx2(void) {
    return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2") && __builtin_cpu_supports("popcnt");
}
#else
int runs_avx512vnni(void) { return 0; }

int runs_avx2(void) { return 0; }
#endif

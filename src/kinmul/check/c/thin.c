/* For the check of thin products: weighted sums along packed rows, and exact dot products. */
#include <stdint.h>

enum { TRIALS = 10, STRETCH = 32 }; /* the first as in freivalds.py */

#if defined(__x86_64__)
#include <immintrin.h>

/* `weights` is [stretch][position in a byte][trial][32 bytes], and `sums` is [row][trial]. Rows are whole
 * stretches. Fifteen of those add at most 15 · 4 · 2 · 2 · 255 < 2¹⁶ to a lane, and a row under 2³¹ to a sum. */
__attribute__((target("avx2"))) int add_along_rows(const uint8_t *rows, int64_t height, int64_t stretches,
                                                   const uint8_t *weights, const int8_t *values, int32_t *sums) {
    __m256i table = _mm256_broadcastsi128_si256(_mm_loadu_si128((const __m128i *)values));
    for (int64_t first = 0; first < stretches; first += 15)
        for (int64_t row = 0; row < height; row++) {
            __m256i totals[TRIALS], pairs;
#pragma GCC unroll 10
            for (int trial = 0; trial < TRIALS; trial++) totals[trial] = _mm256_setzero_si256();
            for (int64_t at = first; at < stretches && at < first + 15; at++) {
                __builtin_prefetch(rows + ((row + 1) * stretches + at) * STRETCH);
                __m256i codes = _mm256_loadu_si256((const __m256i *)rows + row * stretches + at);
                for (int position = 0; position < 4; position++, codes = _mm256_srli_epi16(codes, 2)) {
                    __m256i valued = _mm256_shuffle_epi8(table, codes & _mm256_set1_epi8(3));
                    const __m256i *by = (const __m256i *)weights + (4 * at + position) * TRIALS;
#pragma GCC unroll 10
                    for (int trial = 0; trial < TRIALS; trial++)
                        __asm__("vmovdqu %2, %1; vpmaddubsw %3, %1, %1; vpaddw %1, %0, %0"
                                : "+x"(totals[trial]), "=&x"(pairs)
                                : "m"(*(const __m256i_u *)(by + trial)), "x"(valued));
                }
            }
#pragma GCC unroll 10
            for (int trial = 0; trial < TRIALS; trial++) {
                __m256i wide = _mm256_add_epi32(_mm256_srli_epi32(totals[trial], 16),
                                                totals[trial] & _mm256_set1_epi32(0xFFFF));
                __m128i half = _mm_add_epi32(_mm256_castsi256_si128(wide), _mm256_extracti128_si256(wide, 1));
                half = _mm_add_epi32(half, _mm_srli_si128(half, 8));
                sums[row * TRIALS + trial] += _mm_cvtsi128_si32(half) + _mm_extract_epi32(half, 1);
            }
        }
    return 0;
}

/* Each row of `numbers` by both rows of `factors`. `totals` is [row][2], of 128 bits, which the caller has
 * bounded. Returns 1 unless all numbers lie from -2^bits up to but not including 2^bits. */
#define DOTS(name, type)                                                                                     \
    int name(const type *numbers, int64_t height, int64_t length, const int64_t *factors, int64_t bits,      \
             uint64_t *totals) {                                                                             \
        uint64_t beyond = 0;                                                                                 \
        for (int64_t row = 0; row < height; row++, numbers += length) {                                      \
            unsigned __int128 sums[2] = {0, 0};                                                              \
            for (int64_t i = 0; i < length; i++) {                                                           \
                sums[0] += (__int128)(int64_t)numbers[i] * factors[i];                                       \
                sums[1] += (__int128)(int64_t)numbers[i] * factors[length + i];                              \
                beyond |= (uint64_t)(int64_t)numbers[i] + (1ul << bits);                                     \
            }                                                                                                \
            for (int half = 0; half < 4; half++) *totals++ = sums[half / 2] >> half % 2 * 64;                \
        }                                                                                                    \
        return beyond >> bits > 1;                                                                           \
    }
DOTS(dots_of_4, int32_t)
DOTS(dots_of_8, int64_t)
#endif

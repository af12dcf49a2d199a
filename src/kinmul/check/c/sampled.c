/* The inner loops of the check of a sampled screen. Like sums.c, it takes nothing from the product's kernel. */
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#if defined(__x86_64__)
#include <immintrin.h>

enum {
    TRIALS = 10, /* as in freivalds.py */
    WORD = 7,    /* bytes that are gathered at a time, so that they and 7 waiting bits fit 64 */
    LINE = 64,   /* bytes of a row whose terms fit 32 bits: 256 markers of under 2²³ each */
    STRIP = 1024 /* bytes of a row whose tables, 128 KiB, stay in the L2 cache */
};

static inline int64_t lesser(int64_t a, int64_t b) { return a < b ? a : b; }

/* Copies the bits of each row that `masks` selects to `out`, end to end, and leaves up to 8 bytes of zeros
 * behind each. `masks` has a word for each WORD bytes of a row. */
__attribute__((target("bmi2,popcnt"))) void gather_rows(const uint8_t *const *rows, int64_t height,
                                                        int64_t width, const uint64_t *masks, uint8_t *out,
                                                        int64_t stride) {
    int64_t words = (width - 1) / WORD; /* that have a further byte behind them */
    for (int64_t row = 0; row < height; row++) {
        uint64_t waiting = 0, bits = 0, word;
        uint8_t *to = out + row * stride;
        for (int64_t i = 0; i < words; i++) {
            memcpy(&word, rows[row] + WORD * i, 8);
            __builtin_prefetch(rows[row] + WORD * i + 2048);
            waiting |= _pext_u64(word, masks[i]) << bits, bits += __builtin_popcountll(masks[i]);
            memcpy(to, &waiting, 8);
            to += bits / 8, waiting >>= bits & 56, bits %= 8;
        }
        word = 0, memcpy(&word, rows[row] + WORD * words, width - WORD * words);
        waiting |= _pext_u64(word, masks[words]) << bits;
        memcpy(to, &waiting, 8);
    }
}

/* Σ weight · word of each row, in words of 32 bits, of which zeros fill up the last. */
__attribute__((target("avx2"), optimize("O3"))) void weigh_rows(const uint8_t *const *rows, int64_t height,
                                                                int64_t width, const uint64_t *weights,
                                                                uint64_t *out) {
    for (int64_t row = 0; row < height; row++) {
        uint32_t word = 0;
        memcpy(&word, rows[row] + width / 4 * 4, width % 4);
        uint64_t sum = word * weights[width / 4];
        for (int64_t i = 0; i < width / 4; i++) memcpy(&word, rows[row] + 4 * i, 4), sum += word * weights[i];
        out[row] = sum;
    }
}

#define AVX512 __attribute__((target("avx512bw")))

/* Sums the terms of one LINE of each of 16 rows. The words are transposed, so that a vector has the same 16
 * markers of every row. One permutation then looks up two markers' terms for all rows. */
AVX512 static inline __m512i add_line(__m512i *x, const __m512i *tables) {
    const __m512i zip = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    __m512i y[16], sums[2] = {0};
#pragma GCC unroll 4
    for (int step = 0; step < 4; step++) {
#pragma GCC unroll 16
        for (int i = 0; i < 16; i++)
            y[i] = _mm512_permutex2var_epi32(x[i / 2], zip | _mm512_set1_epi32(i % 2 * 8), x[i / 2 + 8]);
#pragma GCC unroll 16
        for (int i = 0; i < 16; i++) x[i] = y[i];
    }
#pragma GCC unroll 128
    for (int i = 0; i < 2 * LINE; i++) {
        __m512i terms = _mm512_permutexvar_epi32(_mm512_srli_epi32(x[i / 8], i % 8 * 4), tables[i]);
        sums[i % 2] = _mm512_add_epi32(sums[i % 2], terms);
    }
    return _mm512_add_epi32(sums[0], sums[1]);
}

/* Adds terms[marker][code] over all markers to out[row]. `terms` is filled up with zeros to whole LINEs.
 * Returns 1 if there is no memory. */
AVX512 int add_terms(const uint8_t *const *rows, int64_t height, int64_t width, const int32_t (*terms)[4],
                     int64_t *out) {
    const __m512i second = _mm512_setr_epi32(4, 4, 4, 4, 5, 5, 5, 5, 6, 6, 6, 6, 7, 7, 7, 7);
    __m512i *tables = aligned_alloc(64, 2 * STRIP * sizeof *tables); /* for each two markers and their codes */
    if (!tables) return 1;
    for (int64_t first = 0; first < width; first += STRIP) {
        int64_t end = lesser(width, first + STRIP);
        for (int64_t i = 0; i < (end - first + LINE - 1) / LINE * 2 * LINE; i++) {
            __m512i two = _mm512_maskz_loadu_epi32(0xFF, terms + 4 * first + 2 * i);
            tables[i] = _mm512_add_epi32(_mm512_shuffle_i32x4(two, two, 0), _mm512_permutexvar_epi32(second, two));
        }
        for (int64_t top = 0; top < height; top += 16) {
            const uint8_t *own[32]; /* these rows, and the next, which are fetched meanwhile */
            int64_t totals[16] = {0};
            for (int i = 0; i < 32; i++) own[i] = rows[lesser(top + i, height - 1)];
            for (int64_t at = first; at < end; at += LINE) {
                __mmask64 inside = UINT64_MAX >> (LINE - lesser(LINE, end - at));
                __m512i x[16];
#pragma GCC unroll 16
                for (int i = 0; i < 16; i++)
                    x[i] = _mm512_maskz_loadu_epi8(inside, own[i] + at), __builtin_prefetch(own[16 + i] + at, 0, 2);
                int32_t sums[16];
                _mm512_storeu_si512(sums, add_line(x, tables + 2 * (at - first)));
                for (int i = 0; i < 16; i++) totals[i] += sums[i];
            }
            for (int i = 0; i < lesser(16, height - top); i++) out[top + i] += totals[i];
        }
    }
    free(tables);
    return 0;
}

/* For each trial, Σ left · weights · right over `count` sums, as 128 bits. The caller keeps each term under
 * 2⁵⁴, and weights · right under 2³¹. */
__attribute__((target("avx2"), optimize("O3"))) void weigh_sums(const int32_t *left, const int32_t *right,
                                                                int64_t stride, const int32_t *weights,
                                                                int64_t count, uint8_t *out) {
    for (int trial = 0; trial < TRIALS; trial++, left += stride, right += stride) {
        __int128 total = 0;
        for (int64_t first = 0; first < count; first += 512) {
            int64_t part = 0;
            for (int64_t i = first; i < lesser(count, first + 512); i++)
                part += (int64_t)left[i] * (weights[i] * right[i]);
            total += part;
        }
        memcpy(out + trial * sizeof total, &total, sizeof total);
    }
}
#endif

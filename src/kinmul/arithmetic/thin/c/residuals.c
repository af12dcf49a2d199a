/* PC-Relate's residuals and deviations, made from packed rows. ../residuals.py defines them.
 *
 * Their bits must be those of numpy, so nothing here may fuse a multiplication with an addition unasked.
 */
#include <math.h>

#include "paths.h"

#define SLAB 512 /* markers at a time, as in ../residuals.py */
#define BLOCK 32 /* samples that share a slab of coefficients while it is in the cache */
#define LANES 64 /* of a sum, so that no addition waits for the one before */
#define ROUNDED(x) (((x) + 24.0f) - 24.0f) /* to 2^-19, which is the spacing of floats from 16 to 32 */

typedef float slab[SLAB] __attribute__((aligned(64)));
typedef float eight_floats __attribute__((vector_size(32), aligned(4)));
typedef uint32_t eight_words __attribute__((vector_size(32)));

struct samples {
    const uint8_t *const *rows;
    const float *designs;      /* count x terms */
    const float *coefficients; /* slabs x (terms + 2) x SLAB */
    int64_t count, terms, width;
};

INLINE const float *coefficients_of(const struct samples *s, int64_t nth) {
    return s->coefficients + nth * (s->terms + 2) * SLAB;
}

INLINE void read_codes(const struct samples *s, int64_t sample, int64_t nth, int32_t *restrict codes) {
    uint32_t words[SLAB / 16];
    const uint8_t *from = s->rows[sample] + nth * sizeof words;
    int64_t left = s->width - nth * sizeof words;
    __builtin_prefetch(from + 128), __builtin_prefetch(from + 192), __builtin_prefetch(from + 255);
    if (left >= (int64_t)sizeof words) memcpy(words, from, sizeof words);
    else memcpy(memset(words, 0xFF, sizeof words), from, left);
    const eight_words shifts = {0, 2, 4, 6, 8, 10, 12, 14};
    FOR(w, SLAB / 16) EACH(half, 2) ((eight_words *)codes)[2 * w + half] = words[w] >> (shifts + 16 * half) & 3;
}

INLINE void expect(const struct samples *s, int64_t sample, int64_t nth, float *restrict expected) {
    const float *design = s->designs + sample * s->terms, *b = coefficients_of(s, nth);
    for (int at = 0; at < SLAB; at += LANES) {
        float sums[LANES];
        FOR(m, LANES) sums[m] = b[at + m];
        for (int64_t k = 1; k < s->terms; k++) FOR(m, LANES) sums[m] += design[k] * b[k * SLAB + at + m];
        FOR(m, LANES) expected[at + m] = sums[m];
    }
}

INLINE float counts(int32_t code, float f) { return (code < 3) & (f > 0.02f) & (f < 1.98f); }
INLINE float residual(int32_t code, float f) { return counts(code, f) * (code - ROUNDED(f)); }
INLINE float deviation(int32_t code, float f) { return counts(code, f) * ROUNDED(sqrtf(fabsf(f * (2 - f)))); }

/* No term passes through more than 22 roundings. Left to itself, the compiler adds the lanes one by one. */
INLINE float rough_dot(const float *a, const float *b) {
    const eight_floats *x = (const eight_floats *)a, *y = (const eight_floats *)b;
    eight_floats sums[4] = {0};
    for (int at = 0; at < SLAB / 8; at += 4) EACH(k, 4) sums[k] += x[at + k] * y[at + k];
    eight_floats all = (sums[0] + sums[1]) + (sums[2] + sums[3]);
    return ((all[0] + all[1]) + (all[2] + all[3])) + ((all[4] + all[5]) + (all[6] + all[7]));
}

/* Fills out[2][count][slabs * SLAB] with the residuals, and then the deviations. */
INLINE int64_t factors(const struct samples *s, int64_t first, int64_t slabs, float *restrict out) {
    int32_t codes[SLAB] __attribute__((aligned(64)));
    slab f;
    FOR(nth, slabs) FOR(i, s->count) {
        read_codes(s, i, first + nth, codes), expect(s, i, first + nth, f);
        float *restrict r = out + (i * slabs + nth) * SLAB, *restrict d = r + s->count * slabs * SLAB;
        FOR(m, SLAB) r[m] = residual(codes[m], f[m]), d[m] = deviation(codes[m], f[m]);
    }
    return 0;
}

/* Adds `Samples.summaries` to out[count][terms + 1]. */
INLINE int64_t summarise(const struct samples *s, const float *minimum, double *out) {
    int32_t codes[SLAB] __attribute__((aligned(64)));
    slab f, r, margins, ones;
    float least = *minimum;
    FOR(m, SLAB) ones[m] = 1;
    for (int64_t top = 0; top < s->count; top += BLOCK) {
        FOR(nth, (4 * s->width + SLAB - 1) / SLAB) {
            const float *b = coefficients_of(s, nth), *shift = b + s->terms * SLAB, *usual = shift + SLAB;
            for (int64_t i = top; i < SMALLER(top + BLOCK, s->count); i++) {
                read_codes(s, i, nth, codes), expect(s, i, nth, f);
                FOR(m, SLAB) {
                    float d = deviation(codes[m], f[m]), off = d - usual[m];
                    float z = (r[m] = residual(codes[m], f[m])) + f[m] - 1, shifted = z + shift[m];
                    float centred = (codes[m] - 1) & -(codes[m] < 3), beyond = fabsf(shifted) - 1;
                    margins[m] = fabsf(shifted - centred) + beyond * (beyond + fabsf(beyond)) / 4 -
                                 shift[m] * z - least * (d * d / 2 - off * off);
                }
                double *own = out + i * (s->terms + 1);
                FOR(k, s->terms) own[k] += rough_dot(r, b + k * SLAB);
                own[0] -= rough_dot(r, ones), own[s->terms] += rough_dot(margins, ones);
            }
        }
    }
    return 0;
}

/* The inner products of pairs of rows. They are exact, for up to 8,192 residuals or deviations. */
INLINE int64_t pair_products(const float *rows, int64_t length, const int64_t *pairs, int64_t count,
                             double *out) {
    FOR(i, count) {
        const float *a = rows + pairs[2 * i] * length, *b = rows + pairs[2 * i + 1] * length;
        double sums[32] = {0};
        for (int64_t at = 0; at < length; at += 32) FOR(m, 32) sums[m] = fma(a[at + m], b[at + m], sums[m]);
        FOR(m, 8) sums[m] = (sums[m] + sums[m + 8]) + (sums[m + 16] + sums[m + 24]);
        out[i] = ((sums[0] + sums[1]) + (sums[2] + sums[3])) + ((sums[4] + sums[5]) + (sums[6] + sums[7]));
    }
    return 0;
}

ON_EACH_PATH(factors, (const struct samples *s, int64_t first, int64_t slabs, float *out), s, first, slabs, out)
ON_EACH_PATH(summarise, (const struct samples *s, const float *minimum, double *out), s, minimum, out)
ON_EACH_PATH(pair_products, (const float *rows, int64_t length, const int64_t *pairs, int64_t n, double *out),
             rows, length, pairs, n, out)

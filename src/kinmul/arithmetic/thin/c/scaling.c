/* One pass each for what numpy takes several. scaling.py says what each does, and rounds alike. */
#include "paths.h"
#include <math.h>

/* `weights` and `means` may be null. */
#define WEIGHTED(i) (weights ? row[i] * weights[i] : row[i])

/* Sizes are in the same order as their bits, which the compiler can compare in vectors. */
INLINE int64_t largest(const float *row, const double *weights, int64_t length, int64_t *out) {
    int64_t most = 0, bits;
    FOR(i, length) {
        double size = fabs(WEIGHTED(i));
        memcpy(&bits, &size, 8);
        most = bits > most ? bits : most;
    }
    *out = most;
    return 0;
}
ON_EACH_PATH(largest, (const float *row, const double *weights, int64_t length, int64_t *out), row, weights,
             length, out)

/* As `rint` for numbers under 2⁵¹, but the compiler does this in vectors. */
INLINE double nearest(double number) { return number + 0x1.8p52 - 0x1.8p52; }

INLINE int64_t round_row(const float *row, const double *weights, int64_t length, double scale,
                         int32_t *restrict rounded, const double *means, int32_t *restrict by_means) {
    FOR(i, length) rounded[i] = nearest(WEIGHTED(i) * scale);
    if (means) FOR(i, length) by_means[i] = nearest(rounded[i] * means[i]);
    return 0;
}
ON_EACH_PATH(round_row,
             (const float *row, const double *weights, int64_t length, double scale, int32_t *rounded,
              const double *means, int32_t *by_means),
             row, weights, length, scale, rounded, means, by_means)

/* Exact under 2⁵¹. AVX2 has no instruction for it. */
INLINE double as_double(int64_t number) {
    double shifted;
    number += 0x4338000000000000;
    memcpy(&shifted, &number, 8);
    return shifted - 0x1.8p52;
}

INLINE int64_t add_centred(const int64_t *sums, const int64_t *missed, int64_t total, const double *means,
                           const double *weights, double factor, int64_t length, float *restrict out) {
    FOR(i, length) {
        double centre = as_double(missed ? total - missed[i] : total) * means[i];
        out[i] += (float)((as_double(sums[i]) - centre) * weights[i] * factor);
    }
    return 0;
}
ON_EACH_PATH(add_centred,
             (const int64_t *sums, const int64_t *missed, int64_t total, const double *means,
              const double *weights, double factor, int64_t length, float *out),
             sums, missed, total, means, weights, factor, length, out)

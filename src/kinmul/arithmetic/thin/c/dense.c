/* Dense algebra whose every rounding is fixed. dense.py says what each function does, and does it in numpy.
 *
 * The library is built without contraction. Only where both factors are floats, so that their product is
 * exact as a double, may a multiplication be fused with the addition that follows.
 */
#include "paths.h"
#include <math.h>

enum { LANES = 8, STRETCH = 768, LINE = 16 }; /* four stretches of doubles fit the first cache */

/* A row of floats as doubles, with zeros up to STRETCH. */
INLINE void widen(const float *restrict from, int64_t count, double *restrict to) {
    FOR(i, count) to[i] = from[i];
    for (int64_t i = count; i < STRETCH; i++) to[i] = 0;
}

/* A stretch of four rows, and of the four that are read next. The basis comes from memory, so those are
 * fetched a line at a time while these are multiplied. */
struct four {
    const float *rows[4], *next[4];
    float padded[4][STRETCH];
};

/* Rows past the last repeat it, and numbers past the end of a row are zeros. */
INLINE void choose(struct four *four, const float *rows, int64_t top, int64_t count, int64_t apart, int64_t size) {
    EACH(i, 4) {
        four->rows[i] = rows + SMALLER(top + i, count - 1) * apart;
        four->next[i] = top + 4 < count ? four->rows[i] + 4 * apart : rows + i * apart + STRETCH;
        if (size == STRETCH) continue;
        memset(four->padded[i], 0, sizeof four->padded[i]);
        four->rows[i] = memcpy(four->padded[i], four->rows[i], size * sizeof(float));
    }
}

#if defined(__x86_64__)
/* Adds to `lanes` the products of a stretch of four rows of A with that of each of `count` rows of B. */
AVX512 static void dots_avx512(const struct four *a, double (*b)[STRETCH], int64_t count, double *lanes) {
    for (int64_t top = 0; top < count; top += 4) {
        __m512d sums[4][4];
        EACH(i, 16) sums[i / 4][i % 4] = _mm512_loadu_pd(lanes + (i / 4 * 16 + top + i % 4) * LANES);
        for (int t = 0; t < STRETCH; t += LANES) EACH(i, 4) {
            __m512d wide = _mm512_cvtps_pd(_mm256_loadu_ps(a->rows[i] + t));
            __builtin_prefetch(a->next[i] + t, 0, 2);
            EACH(j, 4) sums[i][j] = _mm512_fmadd_pd(wide, _mm512_load_pd(b[top + j] + t), sums[i][j]);
        }
        EACH(i, 16) _mm512_storeu_pd(lanes + (i / 4 * 16 + top + i % 4) * LANES, sums[i / 4][i % 4]);
    }
}

AVX2 static void dots_avx2(const struct four *a, double (*b)[STRETCH], int64_t count, double *lanes) {
    for (int64_t top = 0; top < count; top += 4) for (int pair = 0; pair < 4; pair += 2) FOR(half, 2) {
        double *own = lanes + (pair * 16 + top) * LANES + 4 * half;
        __m256d sums[2][4];
        EACH(i, 8) sums[i / 4][i % 4] = _mm256_loadu_pd(own + (i / 4 * 16 + i % 4) * LANES);
        for (int t = 4 * half; t < STRETCH; t += LANES) EACH(i, 2) {
            __m256d wide = _mm256_cvtps_pd(_mm_loadu_ps(a->rows[pair + i] + t));
            __builtin_prefetch(a->next[pair + i] + (half * STRETCH + t) / 2, 0, 2);
            EACH(j, 4) sums[i][j] = _mm256_fmadd_pd(wide, _mm256_load_pd(b[top + j] + t), sums[i][j]);
        }
        EACH(i, 8) _mm256_storeu_pd(own + (i / 4 * 16 + i % 4) * LANES, sums[i / 4][i % 4]);
    }
}
#endif

typedef void dotter(const struct four *, double (*)[STRETCH], int64_t, double *);

/* `lanes` is (rows of A rounded up to 4, 16, LANES), and B has up to 16 rows. */
INLINE int64_t inner(const float *a, int64_t a_rows, const float *b, int64_t b_rows, int64_t length,
                     int64_t apart, double *lanes, dotter *dots) {
    _Alignas(64) double right[16][STRETCH] = {0};
    struct four left;
    for (int64_t first = 0; first < length; first += STRETCH) {
        int64_t size = SMALLER(STRETCH, length - first);
        FOR(j, b_rows) widen(b + j * apart + first, size, right[j]);
        for (int64_t top = 0; top < a_rows; top += 4) {
            choose(&left, a + first, top, a_rows, apart, size);
            dots(&left, right, b_rows, lanes + top * 16 * LANES);
        }
    }
    return 0;
}

#if defined(__x86_64__)
AVX512 int64_t avx512vnni_inner(const float *a, int64_t a_rows, const float *b, int64_t b_rows, int64_t length,
                                int64_t apart, double *lanes) {
    return inner(a, a_rows, b, b_rows, length, apart, lanes, dots_avx512);
}

AVX2 int64_t avx2_inner(const float *a, int64_t a_rows, const float *b, int64_t b_rows, int64_t length,
                        int64_t apart, double *lanes) {
    return inner(a, a_rows, b, b_rows, length, apart, lanes, dots_avx2);
}
#endif

/* out = start + weights · rows. `weights` holds floats as doubles, with zeros up to a multiple of 8 rows. */
INLINE int64_t combine(const double *weights, int64_t outputs, const float *rows, int64_t count, int64_t length,
                       int64_t apart, float *out) {
    int64_t padded = (count + 7) / 8 * 8;
    _Alignas(64) double sums[4][STRETCH] = {0};
    struct four some;
    for (int64_t first = 0; first < length; first += STRETCH) for (int64_t own = 0; own < outputs; own += 4) {
        int64_t size = SMALLER(STRETCH, length - first), height = SMALLER(4, outputs - own);
        FOR(j, height) widen(out + (own + j) * apart + first, size, sums[j]);
        for (int64_t top = 0; top < count; top += 4) {
            choose(&some, rows + first, top, count, apart, size);
            const float *from[4] = {some.rows[0], some.rows[1], some.rows[2], some.rows[3]};
            double by[4][4];
            EACH(i, 16) by[i / 4][i % 4] = weights[SMALLER(own + i / 4, outputs - 1) * padded + top + i % 4];
            for (int64_t line = 0; line < STRETCH; line += LINE) {
                EACH(i, 4) __builtin_prefetch(some.next[i] + line, 0, 2);
                _Pragma("GCC ivdep") _Pragma("GCC unroll 1") FOR(t, LINE) {
                    double wide[4];
                    EACH(i, 4) wide[i] = from[i][line + t];
                    EACH(j, 4) {
                        double sum = sums[j][line + t];
                        EACH(i, 4) sum = __builtin_fma(by[j][i], wide[i], sum);
                        sums[j][line + t] = sum;
                    }
                }
            }
        }
        FOR(j, height) FOR(t, size) out[(own + j) * apart + first + t] = sums[j][t] + 0.0; /* never -0 */
    }
    return 0;
}
ON_EACH_PATH(combine,
             (const double *weights, int64_t outputs, const float *rows, int64_t count, int64_t length,
              int64_t apart, float *out),
             weights, outputs, rows, count, length, apart, out)

/* uᵀ·A over the top left corner of a matrix that is n wide. */
INLINE void sum_rows(const double *a, int64_t n, int64_t size, const double *u, double *restrict sums) {
    FOR(j, size) sums[j] = 0;
    FOR(i, size) FOR(j, size) sums[j] += u[i] * a[i * n + j];
}

INLINE double dot(const double *a, const double *b, int64_t size) {
    double sum = 0;
    FOR(i, size) sum += a[i] * b[i];
    return sum;
}

/* Householder's reduction. Row k of `a` is left holding the reflection u that cleared it. */
INLINE void tridiagonalise(double *a, int64_t n, double *diagonal, double *beside, double *restrict w) {
    for (int64_t k = n - 1; k > 0; k--) {
        double *u = a + k * n, norm = sqrt(dot(u, u, k));
        diagonal[k] = u[k];
        beside[k - 1] = u[k - 1] < 0 ? norm : -norm;
        u[k - 1] -= beside[k - 1];
        double size = sqrt(dot(u, u, k));
        FOR(i, k) u[i] = size ? u[i] / size : 0;
        sum_rows(a, n, k, u, w);
        double along = dot(u, w, k);
        FOR(i, k) w[i] = 2 * (w[i] - along * u[i]);
        FOR(i, k) {
            double *restrict row = a + i * n, ui = u[i], wi = w[i];
            FOR(j, k) row[j] -= ui * w[j] + wi * u[j];
        }
    }
    diagonal[0] = a[0];
    beside[n - 1] = 0;
}

/* One implicit QL sweep over rows `low` to `high`, with Wilkinson's shift. */
INLINE void sweep(double *d, double *e, int64_t low, int64_t high, double *vectors, int64_t n) {
    double g = (d[low + 1] - d[low]) / (2 * e[low]), r = sqrt(g * g + 1), s = 1, c = 1, p = 0;
    g = d[high] - d[low] + e[low] / (g < 0 ? g - r : g + r);
    for (int64_t i = high - 1; i >= low; i--) {
        double f = s * e[i], b = c * e[i];
        e[i + 1] = r = sqrt(f * f + g * g);
        if (r == 0) {
            d[i + 1] -= p, e[high] = 0;
            return;
        }
        s = f / r, c = g / r, g = d[i + 1] - p;
        r = (d[i] - g) * s + 2 * c * b, p = s * r;
        d[i + 1] = g + p, g = c * r - b;
        double *restrict upper = vectors + i * n, *restrict lower = upper + n;
        FOR(j, n) {
            double x = upper[j], y = lower[j];
            lower[j] = s * x + c * y, upper[j] = c * x - s * y;
        }
    }
    d[low] -= p, e[low] = g, e[high] = 0;
}

/* `vectors` is the identity at first, and `scratch` has 2n numbers. Returns 1 if it does not converge. */
INLINE int64_t eigen(double *a, int64_t n, double *values, double *vectors, double *scratch) {
    double *beside = scratch, *restrict w = scratch + n, largest = 0;
    tridiagonalise(a, n, values, beside, w);
    for (int64_t k = 1; k < n; k++) {
        const double *u = a + k * n;
        sum_rows(vectors, n, k, u, w);
        FOR(i, k) {
            double *restrict row = vectors + i * n, twice = 2 * u[i];
            FOR(j, k) row[j] -= twice * w[j];
        }
    }
    FOR(i, n) FOR(j, i) {
        double upper = vectors[j * n + i];
        vectors[j * n + i] = vectors[i * n + j], vectors[i * n + j] = upper;
    }
    FOR(i, n) if (fabs(values[i]) + fabs(beside[i]) > largest) largest = fabs(values[i]) + fabs(beside[i]);
    FOR(low, n) for (int sweeps = 0;; sweeps++) {
        int64_t high = low;
        while (fabs(beside[high]) > 0x1p-53 * largest) high++;
        if (high == low) break;
        if (sweeps == 60) return 1;
        sweep(values, beside, low, high, vectors, n);
    }
    return 0;
}
ON_EACH_PATH(eigen, (double *a, int64_t n, double *values, double *vectors, double *scratch), a, n, values,
             vectors, scratch)

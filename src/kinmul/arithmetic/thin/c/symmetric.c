/* Squares of a symmetric matrix, and their mirror images, times four vectors. symmetric.py rounds alike.
 *
 * Each entry comes from memory once, and that bounds the speed, so AVX-512 would gain nothing.
 */
#include "paths.h"

enum { SIDE = 256, VECTORS = 4, LANES = 4 };

#if defined(__x86_64__)
AVX2 INLINE int64_t nearest(double number) { return _mm_cvtsd_si64(_mm_set_sd(number)); }

/* `vectors` and `sums` have rows of `length` numbers. The square's first entry lies at `top` and `left`. */
AVX2 static void add_square(const float *square, int64_t top, int64_t left, const float *vectors,
                            int64_t length, double scale, int64_t *sums) {
    _Alignas(64) double along[SIDE / LANES][VECTORS][LANES], down[SIDE / LANES][VECTORS][LANES] = {0};
    FOR(j, SIDE / LANES) EACH(v, VECTORS)
        _mm256_store_pd(along[j][v], _mm256_cvtps_pd(_mm_loadu_ps(vectors + v * length + left + j * LANES)));
    for (int row = 0; row < SIDE; row += 2, square += 2 * SIDE) {
        __m256d across[2][VECTORS] = {0}, factors[2][VECTORS], entries[2];
        EACH(i, 2) EACH(v, VECTORS) factors[i][v] = _mm256_set1_pd(vectors[v * length + top + row + i]);
        FOR(j, SIDE / LANES) {
            __builtin_prefetch(square + 4 * SIDE + 2 * j * LANES);
            EACH(i, 2) entries[i] = _mm256_cvtps_pd(_mm_loadu_ps(square + i * SIDE + j * LANES));
            EACH(v, VECTORS) {
                __m256d factor = _mm256_load_pd(along[j][v]), sum = _mm256_load_pd(down[j][v]);
                EACH(i, 2) across[i][v] = _mm256_fmadd_pd(entries[i], factor, across[i][v]);
                EACH(i, 2) sum = _mm256_fmadd_pd(entries[i], factors[i][v], sum);
                _mm256_store_pd(down[j][v], sum);
            }
        }
        EACH(i, 2) EACH(v, VECTORS) {
            __m256d lanes = across[i][v];
            sums[v * length + top + row + i] += nearest((lanes[0] + lanes[1] + lanes[2] + lanes[3]) * scale);
        }
    }
    EACH(v, VECTORS) FOR(j, SIDE) sums[v * length + left + j] += nearest(down[j / LANES][v][j % LANES] * scale);
}

AVX2 int64_t avx2_add_squares(const float *squares, const int64_t *corners, int64_t count, const float *vectors,
                              int64_t length, double scale, int64_t *sums) {
    FOR(n, count)
        add_square(squares + n * SIDE * SIDE, corners[2 * n], corners[2 * n + 1], vectors, length, scale, sums);
    return 0;
}
extern __typeof__(avx2_add_squares) avx512vnni_add_squares __attribute__((alias("avx2_add_squares")));
#endif

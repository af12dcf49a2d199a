/* The check's own residuals and deviations of PC-Relate. ../ancestry.py has the same in numpy. */
#include <math.h>
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__)
#pragma GCC optimize("O3", "fp-contract=off", "no-math-errno", "no-trapping-math")

#define RUN 256 /* markers at a time. The model's rows are filled up to a multiple of it */
#define ALWAYS static inline __attribute__((always_inline))
#define MARKERS for (int m = 0; m < RUN; m++)

struct run {
    float call[RUN], mean[RUN], residual[RUN], deviation[RUN];
} __attribute__((aligned(64)));

#define FOUR(b) {(b) % 4, (b) / 4 % 4, (b) / 16 % 4, (b) / 64}
#define OF_4(b) FOUR(b), FOUR(b + 1), FOUR(b + 2), FOUR(b + 3)
#define OF_16(b) OF_4(b), OF_4(b + 4), OF_4(b + 8), OF_4(b + 12)
#define OF_64(b) OF_16(b), OF_16(b + 16), OF_16(b + 32), OF_16(b + 48)
static const float CALLS_OF_BYTE[256][4] = {OF_64(0), OF_64(64), OF_64(128), OF_64(192)};

/* One sample at the markers from `start` on. `model` has that run of each of its `terms` rows. */
ALWAYS void make(struct run *restrict to, const uint8_t *row, int64_t width, int64_t start,
                 const float *restrict scores, const float *restrict model, int64_t terms) {
    uint8_t bytes[RUN / 4];
    if (start / 4 + RUN / 4 <= width) memcpy(bytes, row + start / 4, RUN / 4);
    else
        for (int b = 0; b < RUN / 4; b++) bytes[b] = start / 4 + b < width ? row[start / 4 + b] : 255;
    __builtin_prefetch(row + start / 4 + 127, 0, 2);
    for (int b = 0; b < RUN / 4; b++) memcpy(to->call + 4 * b, CALLS_OF_BYTE[bytes[b]], 16);
    MARKERS to->mean[m] = model[m];
    for (int64_t k = 1; k < terms; k++) MARKERS to->mean[m] += scores[k] * model[k * RUN + m];
    MARKERS {
        float mean = to->mean[m], used = (to->call[m] < 3) & (mean > 0.02f) & (mean < 1.98f);
        to->residual[m] = used * (to->call[m] - nearbyintf(mean * 0x1p19f) * 0x1p-19f);
        to->deviation[m] = nearbyintf(sqrtf(used * (mean * (2 - mean))) * 0x1p19f) * 0x1p-19f;
    }
}

/* out[2][height][length] gets the residuals and the deviations of so many markers from `start` on. */
ALWAYS void expand(const uint8_t *const *rows, int64_t height, int64_t width, const float *scores,
                   const float *model, int64_t terms, int64_t start, int64_t length, float *out) {
    struct run run;
    for (int64_t at = 0; at < length; at += RUN)
        for (int64_t i = 0; i < height; i++) {
            make(&run, rows[i], width, start + at, scores + i * terms, model + (start + at) * terms, terms);
            memcpy(out + i * length + at, run.residual, sizeof run.residual);
            memcpy(out + (height + i) * length + at, run.deviation, sizeof run.deviation);
        }
}

typedef float vector __attribute__((vector_size(32), aligned(4), may_alias));

ALWAYS void add_products(float *lanes, const float *one, const float *other) {
    vector even = {0}, odd = {0};
    for (int m = 0; m < RUN / 8; m += 2) {
        even += ((const vector *)one)[m] * ((const vector *)other)[m];
        odd += ((const vector *)one)[m + 1] * ((const vector *)other)[m + 1];
    }
    ((vector *)lanes)[0] += even, ((vector *)lanes)[1] += odd;
}

/* Adds to out[height][terms + 1][16], in lanes: what `_weigh_in_numpy` does, for so many markers. */
ALWAYS void weigh(const uint8_t *const *rows, int64_t height, int64_t width, const float *scores,
                  const float *model, int64_t terms, int64_t start, int64_t length, const float *least,
                  const float *tilts, const float *typical, float *restrict out) {
    struct run run;
    float slack[RUN], first[RUN], ones[RUN], kinship = *least;
    MARKERS ones[m] = 1;
    for (int64_t top = 0; top < height; top += 16)
        for (int64_t at = start; at < start + length; at += RUN) {
            const float *own = model + at * terms;
            MARKERS first[m] = own[m] - 1;
            for (int64_t i = top; i < top + 16 && i < height; i++) {
                make(&run, rows[i], width, at, scores + i * terms, own, terms);
                MARKERS {
                    float filled = run.residual[m] + run.mean[m] - 1, tilted = filled + tilts[at + m];
                    float multiplied = (int)(run.call[m] == 2) - (int)(run.call[m] == 0);
                    float over = fabsf(tilted) - 1, d = run.deviation[m], gap = d - typical[at + m];
                    slack[m] = fabsf(tilted - multiplied) + (over + fabsf(over)) * over * 0.25f -
                               tilts[at + m] * filled + kinship * (gap * gap - 0.5f * d * d);
                }
                for (int64_t k = 0; k <= terms; k++) {
                    float *to = out + 16 * (i * (terms + 1) + k);
                    if (k < terms) add_products(to, run.residual, k ? own + k * RUN : first);
                    else add_products(to, slack, ones);
                }
            }
        }
}

/* out[i] is the inner product of the rows firsts[i] and seconds[i]. */
ALWAYS void multiply(const float *rows, int64_t length, const int64_t *firsts, const int64_t *seconds,
                     int64_t pairs, double *out) {
    for (int64_t i = 0; i < pairs; i++) {
        const float *one = rows + length * firsts[i], *other = rows + length * seconds[i];
        double lanes[32] = {0};
        for (int64_t at = 0; at < length; at += 32)
            for (int m = 0; m < 32; m++) lanes[m] += (double)one[at + m] * other[at + m];
        for (int half = 16; half; half /= 2)
            for (int m = 0; m < half; m++) lanes[m] += lanes[m + half];
        out[i] = lanes[0];
    }
}

#define SAMPLES                                                                                              \
    const uint8_t *const *rows, int64_t height, int64_t width, const float *scores, const float *model,      \
        int64_t terms, int64_t start, int64_t length
#define EXPORT(path, features)                                                                               \
    __attribute__((target(features))) void expand_samples_##path(SAMPLES, float *out) {                      \
        expand(rows, height, width, scores, model, terms, start, length, out);                               \
    }                                                                                                        \
    __attribute__((target(features))) void weigh_samples_##path(                                             \
        SAMPLES, const float *least, const float *tilts, const float *typical, float *out) {                 \
        weigh(rows, height, width, scores, model, terms, start, length, least, tilts, typical, out);         \
    }                                                                                                        \
    __attribute__((target(features))) void multiply_rows_##path(const float *rows, int64_t length,           \
                                                                const int64_t *firsts,                       \
                                                                const int64_t *seconds, int64_t n,           \
                                                                double *out) {                               \
        multiply(rows, length, firsts, seconds, n, out);                                                     \
    }
EXPORT(avx512vnni, "avx512bw,avx512dq,avx512vl,prefer-vector-width=512")
EXPORT(avx2, "avx2")
#endif

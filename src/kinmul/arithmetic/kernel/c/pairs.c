/* KING's five counts, joint counts, and sums of terms, for single pairs of packed rows. pairs.py says what they are. */
#include <stdint.h>
#include <string.h>

enum { COUNT_BITS = 9, SLAB = 256 }; /* a slab's terms stay in the L1 cache, and its count fits those bits */

/* A marker's terms lie `stride` from the last one's. `out` starts as zeros. */
int plain_sum_pair_terms(const uint8_t *const (*rows)[2], int64_t pairs, const int64_t *terms, int64_t stride,
                         int64_t markers, int64_t (*out)[2]) {
    for (int64_t first = 0; first < markers; first += SLAB)
        for (int64_t pair = 0, count = markers - first < SLAB ? markers - first : SLAB; pair < pairs;
             pair++) {
            const uint8_t *a = rows[pair][0] + first / 4, *b = rows[pair][1] + first / 4;
            const int64_t *own = terms + first * stride;
            int64_t sum = 0;
            __builtin_prefetch(a + 127), __builtin_prefetch(b + 127);
            for (const uint8_t *end = a + count / 4; a < end; a++, b++, own += 4 * stride) {
                unsigned even = (*a & 0x33) << 2 | (*b & 0x33), odd = (*a & 0xCC) | (*b >> 2 & 0x33);
                sum += own[even & 15] + (own + stride)[odd & 15] + (own + 2 * stride)[even >> 4] +
                       (own + 3 * stride)[odd >> 4];
            }
            for (int i = 0; i < count % 4; i++, own += stride)
                sum += own[(*a >> 2 * i & 3) * 4 + (*b >> 2 * i & 3)];
            out[pair][0] += sum >> COUNT_BITS, out[pair][1] += sum & ((1 << COUNT_BITS) - 1);
        }
    return 0;
}

/* By tables of what each value of a packed byte adds. `out` starts as zeros. */
int plain_sum_row_terms(const uint8_t *const *rows, int64_t height, const int64_t (*terms)[4][4],
                        int64_t width, int64_t *out) {
    int64_t tables[16][256];
    for (int64_t at = 0, count; (count = width - at < 16 ? width - at : 16) > 0; at += count) {
        for (int i = 0; i < count; i++) {
            const int64_t (*own)[4] = terms[at + i];
            int64_t lows[16];
            for (int low = 0; low < 16; low++) lows[low] = own[0][low & 3] + own[1][low >> 2];
            for (int high = 0; high < 16; high++)
                for (int low = 0; low < 16; low++)
                    tables[i][16 * high + low] = lows[low] + own[2][high & 3] + own[3][high >> 2];
        }
        for (int64_t row = 0, sum = 0; row < height; out[row++] += sum, sum = 0) {
            __builtin_prefetch(rows[row] + at + 64, 0, 2);
#pragma GCC unroll 16
            for (int i = 0; i < count; i++) sum += tables[i][rows[row][at + i]];
        }
    }
    return 0;
}

#if defined(__x86_64__)
#define INLINE static inline __attribute__((always_inline))
#pragma GCC optimize("O3") /* which turns the loop over words into one over vectors */

typedef uint64_t __attribute__((aligned(1), may_alias)) word;
static const uint64_t EVEN = 0x5555555555555555;

/* The low bits, and the high bits, of the 64 codes in two words. */
INLINE uint64_t lows(uint64_t x, uint64_t y) { return (x & EVEN) | (y << 1 & ~EVEN); }
INLINE uint64_t highs(uint64_t x, uint64_t y) { return (x >> 1 & EVEN) | (y & ~EVEN); }

/* Adds the counts of 2 · half words. */
INLINE void add_words(const word *a, const word *b, int64_t half, int32_t out[5]) {
    uint64_t shared = 0, both = 0, opposite = 0, first = 0, second = 0;
    for (int64_t i = 0; i < half; i++) {
        uint64_t a_low = lows(a[i], a[half + i]), a_high = highs(a[i], a[half + i]);
        uint64_t b_low = lows(b[i], b[half + i]), b_high = highs(b[i], b[half + i]);
        uint64_t called = ~((a_low & a_high) | (b_low & b_high));
        shared += __builtin_popcountll(called);
        both += __builtin_popcountll(called & a_low & b_low);
        opposite += __builtin_popcountll(~(a_low | b_low) & (a_high ^ b_high));
        first += __builtin_popcountll(called & a_low);
        second += __builtin_popcountll(called & b_low);
    }
    out[0] += shared, out[1] += both, out[2] += opposite, out[3] += first, out[4] += second;
}

/* Adds the genotypes' products of 2 · half words. */
INLINE void add_products(const word *a, const word *b, int64_t half, int32_t out[1]) {
    uint64_t ones = 0, twos = 0, fours = 0;
    for (int64_t i = 0; i < half; i++) {
        uint64_t a_low = lows(a[i], a[half + i]), a_high = highs(a[i], a[half + i]);
        uint64_t b_low = lows(b[i], b[half + i]), b_high = highs(b[i], b[half + i]);
        uint64_t called = ~((a_low & a_high) | (b_low & b_high));
        ones += __builtin_popcountll(called & a_low & b_low);
        twos += __builtin_popcountll(called & ((a_low & b_high) | (a_high & b_low)));
        fours += __builtin_popcountll(called & a_high & b_high);
    }
    *out += ones + 2 * twos + 4 * fours;
}

/* `rows` has the two addresses of each pair. `out` starts as zeros, and has five counts for each, or one. */
INLINE int count(const uint8_t *const (*rows)[2], int64_t pairs, int64_t width, int32_t *out, int counts) {
    int64_t rest = width % 128, whole = width - rest;
    for (int64_t pair = 0; pair < pairs; pair++, out += counts) {
        uint64_t ends[2][16];
        memset(ends, 0xFF, sizeof ends); /* missing calls */
        for (int side = 0; side < 2; side++) memcpy(ends[side], rows[pair][side] + whole, rest);
        const word *a = (const word *)rows[pair][0], *b = (const word *)rows[pair][1];
        if (counts == 1) add_products(a, b, whole / 16, out), add_products(ends[0], ends[1], 8, out);
        else add_words(a, b, whole / 16, out), add_words(ends[0], ends[1], 8, out);
    }
    return 0;
}

/* Adds, for 2 · half words, how often a is called, is 1 and is 2 where b is each of those. */
INLINE void add_joint(const word *a, const word *b, int64_t half, int32_t out[3][3]) {
    uint64_t sums[9] = {0};
    for (int64_t i = 0; i < half; i++) {
        uint64_t a_low = lows(a[i], a[half + i]), a_high = highs(a[i], a[half + i]);
        uint64_t b_low = lows(b[i], b[half + i]), b_high = highs(b[i], b[half + i]);
        uint64_t x[3] = {~(a_low & a_high), a_low & ~a_high, a_high & ~a_low};
        uint64_t y[3] = {~(b_low & b_high), b_low & ~b_high, b_high & ~b_low};
#pragma GCC unroll 9
        for (int n = 0; n < 9; n++) sums[n] += __builtin_popcountll(x[n / 3] & y[n % 3]);
    }
    for (int n = 0; n < 9; n++) out[n / 3][n % 3] += sums[n];
}

/* Of each of `many` rows with each of `few`, which stay in the cache. `out` starts as zeros. */
INLINE int count_joint(const uint8_t *const *many, int64_t height, const uint8_t *const *few, int64_t count,
                       int64_t width, int32_t (*out)[3][3]) {
    int64_t rest = width % 128, whole = width - rest;
    uint64_t ends[2][16];
    memset(ends, 0xFF, sizeof ends); /* missing calls */
    for (int64_t row = 0; row < height; row++)
        for (int64_t other = 0; other < count; other++, out++) {
            add_joint((const word *)many[row], (const word *)few[other], whole / 16, *out);
            memcpy(ends[0], many[row] + whole, rest), memcpy(ends[1], few[other] + whole, rest);
            add_joint(ends[0], ends[1], 8, *out);
        }
    return 0;
}

#define COUNT_JOINT(path, features)                                                                        \
    __attribute__((target(features))) int path##_count_joint(const uint8_t *const *many, int64_t height,   \
                                                             const uint8_t *const *few, int64_t count,     \
                                                             int64_t width, int32_t (*out)[3][3]) {        \
        return count_joint(many, height, few, count, width, out);                                          \
    }
COUNT_JOINT(vpopcnt, "avx512vpopcntdq,avx512vl")
COUNT_JOINT(popcnt, "popcnt,bmi")

#define FOR_PAIRS(name, features, counts)                                                                  \
    __attribute__((target(features))) int name(const uint8_t *const (*rows)[2], int64_t pairs,             \
                                               int64_t width, int32_t *out) {                              \
        return count(rows, pairs, width, out, counts);                                                     \
    }
FOR_PAIRS(vpopcnt_count_pairs, "avx512vpopcntdq,avx512vl", 5)
FOR_PAIRS(popcnt_count_pairs, "popcnt,bmi", 5)
FOR_PAIRS(vpopcnt_multiply_pairs, "avx512vpopcntdq,avx512vl", 1)
FOR_PAIRS(popcnt_multiply_pairs, "popcnt,bmi", 1)

int vpopcnt_usable(void) {
    return __builtin_cpu_supports("avx512vpopcntdq") && __builtin_cpu_supports("avx512vl");
}

int popcnt_usable(void) { return __builtin_cpu_supports("popcnt") && __builtin_cpu_supports("bmi"); }
#else
int vpopcnt_usable(void) { return 0; }

int popcnt_usable(void) { return 0; }
#endif

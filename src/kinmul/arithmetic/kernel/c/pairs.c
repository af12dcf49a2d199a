/* KING's five counts for single pairs of packed rows. pairs.py says what they are. */
#include <stdint.h>
#include <string.h>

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

/* `rows` has the two addresses of each pair, and `out` starts as zeros. */
INLINE int count(const uint8_t *const (*rows)[2], int64_t pairs, int64_t width, int32_t (*out)[5]) {
    int64_t rest = width % 128, whole = width - rest;
    for (int64_t pair = 0; pair < pairs; pair++) {
        uint64_t ends[2][16];
        memset(ends, 0xFF, sizeof ends); /* missing calls */
        for (int side = 0; side < 2; side++) memcpy(ends[side], rows[pair][side] + whole, rest);
        add_words((const word *)rows[pair][0], (const word *)rows[pair][1], whole / 16, out[pair]);
        add_words(ends[0], ends[1], 8, out[pair]);
    }
    return 0;
}

__attribute__((target("avx512vpopcntdq,avx512vl"))) int
vpopcnt_count_pairs(const uint8_t *const (*rows)[2], int64_t pairs, int64_t width, int32_t (*out)[5]) {
    return count(rows, pairs, width, out);
}

__attribute__((target("popcnt,bmi"))) int popcnt_count_pairs(const uint8_t *const (*rows)[2], int64_t pairs,
                                                             int64_t width, int32_t (*out)[5]) {
    return count(rows, pairs, width, out);
}

int vpopcnt_usable(void) {
    return __builtin_cpu_supports("avx512vpopcntdq") && __builtin_cpu_supports("avx512vl");
}

int popcnt_usable(void) { return __builtin_cpu_supports("popcnt") && __builtin_cpu_supports("bmi"); }
#else
int vpopcnt_usable(void) { return 0; }

int popcnt_usable(void) { return 0; }
#endif

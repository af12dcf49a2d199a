/* The check's count of single pairs of packed rows. Like sums.c, it takes nothing from the product's kernel.
 */
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__)
#pragma GCC optimize("O3") /* for the compiler's own vectors */

/* Markers that either row lacks; at which only the first, only the second, or both are heterozygous; and at
 * which they are opposite homozygotes. */
struct tally {
    int64_t lacking, first_only, second_only, both, opposite;
};

/* Tallies 64 markers: eight bytes at each pointer, and eight more `apart` from them. */
static inline __attribute__((always_inline)) void add_markers(struct tally *to, const uint8_t *first,
                                                              const uint8_t *second, int64_t apart) {
    uint64_t odd[2], large[2]; /* whether a code is 1 or 3, and whether it is 2 or 3 */
    for (int side = 0; side < 2; side++) {
        uint64_t near, far;
        memcpy(&near, side ? second : first, 8);
        memcpy(&far, (side ? second : first) + apart, 8);
        uint64_t exchanged = (near >> 1 ^ far) & UINT64_MAX / 3;
        odd[side] = near ^ exchanged << 1, large[side] = far ^ exchanged;
    }
    uint64_t first_het = odd[0] & ~large[0], second_het = odd[1] & ~large[1];
    to->lacking += __builtin_popcountll((odd[0] & large[0]) | (odd[1] & large[1]));
    to->first_only += __builtin_popcountll(first_het & ~odd[1]);
    to->second_only += __builtin_popcountll(second_het & ~odd[0]);
    to->both += __builtin_popcountll(first_het & second_het);
    to->opposite += __builtin_popcountll((large[0] ^ large[1]) & ~odd[0] & ~odd[1]);
}

/* The tally of firsts[i] and seconds[i] goes to out[places[i]]. */
static inline __attribute__((always_inline)) void tally(const uint8_t *const *firsts,
                                                        const uint8_t *const *seconds, const int64_t *places,
                                                        int64_t pairs, int64_t width, struct tally *out) {
    int64_t half = width / 16 * 8;
    for (int64_t i = 0; i < pairs; i++) {
        struct tally sum = {0};
        for (int64_t at = 0; at < half; at += 8) add_markers(&sum, firsts[i] + at, seconds[i] + at, half);
        uint8_t last[2][16] = {0}; /* two codes of 0 count for nothing */
        memcpy(last[0], firsts[i] + 2 * half, width % 16);
        memcpy(last[1], seconds[i] + 2 * half, width % 16);
        add_markers(&sum, last[0], last[1], 8);
        out[places[i]] = sum;
    }
}

__attribute__((target("popcnt"))) void tally_pairs(const uint8_t *const *firsts,
                                                   const uint8_t *const *seconds, const int64_t *places,
                                                   int64_t pairs, int64_t width, struct tally *out) {
    tally(firsts, seconds, places, pairs, width, out);
}

__attribute__((target("avx512vpopcntdq"))) void tally_pairs_wide(const uint8_t *const *firsts,
                                                                 const uint8_t *const *seconds,
                                                                 const int64_t *places, int64_t pairs,
                                                                 int64_t width, struct tally *out) {
    tally(firsts, seconds, places, pairs, width, out);
}

int runs_vector_popcount(void) { return !!__builtin_cpu_supports("avx512vpopcntdq"); }
#endif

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

/* Each genotype becomes so many set bits. Two of them then meet a · b times, as they are and crosswise. */
static inline __attribute__((always_inline)) int64_t multiply_words(uint64_t a, uint64_t b) {
    const uint64_t low = UINT64_MAX / 3;
    uint64_t any = (b ^ b >> 1) & low, two = b >> 1 & any, first = ((a ^ a >> 1) & low) | (a & ~(a << 1) & ~low);
    return __builtin_popcountll(first & (any | two << 1)) + __builtin_popcountll(first & (two | any << 1));
}

/* Σ a · b over the markers of firsts[i] and seconds[i] goes to out[i]. A missing call counts nothing. */
static inline __attribute__((always_inline)) void multiply(const uint8_t *const *firsts,
                                                           const uint8_t *const *seconds, int64_t pairs,
                                                           int64_t width, int64_t *out) {
    for (int64_t i = 0; i < pairs; i++) {
        uint64_t a = 0, b = 0;
        memcpy(&a, firsts[i] + width - width % 8, width % 8), memcpy(&b, seconds[i] + width - width % 8, width % 8);
        int64_t sum = multiply_words(a, b);
        for (int64_t at = 0; at < width / 8; at++) {
            memcpy(&a, firsts[i] + 8 * at, 8), memcpy(&b, seconds[i] + 8 * at, 8);
            sum += multiply_words(a, b);
        }
        out[i] = sum;
    }
}

__attribute__((target("popcnt"))) void multiply_pairs(const uint8_t *const *firsts, const uint8_t *const *seconds,
                                                      int64_t pairs, int64_t width, int64_t *out) {
    multiply(firsts, seconds, pairs, width, out);
}

__attribute__((target("avx512vpopcntdq"))) void multiply_pairs_wide(const uint8_t *const *firsts,
                                                                    const uint8_t *const *seconds,
                                                                    int64_t pairs, int64_t width, int64_t *out) {
    multiply(firsts, seconds, pairs, width, out);
}

/* Adds table[stride · marker + 4 · first code + second code] over all markers, for each pair. A summand's low
 * ten bits are added up in out[2 · pair + 1], and the rest of it in out[2 · pair]. */
void add_summands(const uint8_t *const *firsts, const uint8_t *const *seconds, int64_t pairs,
                  const int64_t *table, int64_t stride, int64_t markers, int64_t *out) {
    for (int64_t start = 0, end; start < markers; start = end) {
        end = start + 256 < markers ? start + 256 : markers;
        for (int64_t i = 0; i < pairs; i++) {
            int64_t sum = 0, marker = start;
            __builtin_prefetch(firsts[i] + end / 4 + 63), __builtin_prefetch(seconds[i] + end / 4 + 63);
            for (; marker + 16 <= end; marker += 16) {
                uint32_t a, b;
                memcpy(&a, firsts[i] + marker / 4, 4), memcpy(&b, seconds[i] + marker / 4, 4);
                for (int k = 0; k < 16; k++, a /= 4, b /= 4)
                    sum += table[stride * (marker + k) + a % 4 * 4 + b % 4];
            }
            for (; marker < end; marker++) {
                int a = firsts[i][marker / 4] >> marker % 4 * 2, b = seconds[i][marker / 4] >> marker % 4 * 2;
                sum += table[stride * marker + a % 4 * 4 + b % 4];
            }
            out[2 * i] += sum >> 10, out[2 * i + 1] += sum & 1023;
        }
    }
}

/* Adds table[stride · marker + code] over all markers, for each row. Each byte value's sum is made only once.
 */
void add_allowances(const uint8_t *const *rows, int64_t height, const int64_t *table, int64_t stride,
                    int64_t markers, int64_t *out) {
    int64_t width = (markers + 3) / 4, of_byte[16][256];
    for (int64_t start = 0; start < width; start += 16) {
        int bytes = width - start < 16 ? width - start : 16;
        for (int k = 0; k < bytes; k++) {
            int64_t halves[2][16] = {0}, first = 4 * (start + k);
            for (int place = 0; place < 4 && first + place < markers; place++)
                for (int two = 0; two < 16; two++)
                    halves[place / 2][two] +=
                        table[stride * (first + place) + (place % 2 ? two / 4 : two % 4)];
            for (int high = 0; high < 16; high++)
                for (int low = 0; low < 16; low++)
                    of_byte[k][16 * high + low] = halves[1][high] + halves[0][low];
        }
        for (int64_t row = 0; row < height; row++) {
            int64_t sum = 0;
            __builtin_prefetch(rows[row] + start + 64, 0, 2);
            for (int k = 0; k < bytes; k++) sum += of_byte[k][rows[row][start + k]];
            out[row] += sum;
        }
    }
}

/* Lists, in order and as far as there is room, the pairs whose distance both samples allow. It returns how many
 * there are. A side has each sample's share of the distance, and then the distance that each allows. */
__attribute__((target("avx2"))) int list_near(const int32_t *entries, int64_t stride, int64_t height,
                                              int64_t width, const int64_t *down, const int64_t *across,
                                              int64_t (*found)[2], int64_t room) {
    int count = 0;
    for (int64_t row = 0; row < height; row++, entries += stride)
        for (int64_t left = 0, end; left < width; left = end) {
            end = left + 128 < width ? left + 128 : width;
            int64_t slack = down[height + row] - down[row], all_far = -1; /* negative if the row allows none */
            for (int64_t column = left; column < end; column++)
                all_far &= slack - across[column] + 2 * (int64_t)entries[column];
            for (int64_t column = left; all_far >= 0 && column < end; column++) {
                int64_t distance = down[row] + across[column] - 2 * (int64_t)entries[column];
                if (distance <= down[height + row] && distance <= across[width + column] && count++ < room)
                    found[count - 1][0] = row, found[count - 1][1] = column;
            }
        }
    return count;
}

int runs_vector_popcount(void) { return !!__builtin_cpu_supports("avx512vpopcntdq"); }
#endif

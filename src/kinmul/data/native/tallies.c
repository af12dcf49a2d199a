/* Tallies each sample's calls. The twins are in tallies.py. Missing calls are few, so they are visited singly. */
#include "codes.h"

static const uint64_t LOW_BITS = 0x5555555555555555;
enum { WIDE = 4096, WORDS = WIDE / 32 }; /* codes of a row that are taken at a time */

/* Copies up to WIDE codes, and fills the rest with zeros. */
INLINE void load(uint64_t words[WORDS], const u8 *codes, i64 count) {
    if (count == WIDE) return (void)memcpy(words, codes, WIDE / 4);
    memset(words, 0, WIDE / 4);
    memcpy(words, codes, (count + 3) / 4);
    words[count / 32] &= (UINT64_C(1) << count % 32 * 2) - 1;
}

/* Lists the places of the missing calls, and returns their number. Where they lie cannot be foreseen, so each
   round takes one from every group of 64 codes that has any left, and no branch depends on a single group. */
INLINE int list_missing(const uint64_t words[WORDS], int count, uint16_t places[WIDE]) {
    uint64_t bits[WORDS / 2];
    uint16_t firsts[WORDS / 2];
    int groups = 0, found = 0;
    for (int at = 0; 32 * at < count; at += 2) {
        bits[groups] = (words[at] & words[at] >> 1 & LOW_BITS) | (words[at + 1] & words[at + 1] << 1 & ~LOW_BITS);
        firsts[groups] = 32 * at;
        groups += bits[groups] != 0;
    }
    for (int left = 0; groups; groups = left, left = 0)
        for (int at = 0; at < groups; at++) {
            int bit = __builtin_ctzll(bits[at]);
            places[found++] = firsts[at] + (bit >> 1) + (bit & 1) * 32;
            uint64_t rest = bits[at] & (bits[at] - 1);
            bits[left] = rest, firsts[left] = firsts[at];
            left += rest != 0;
        }
    return found;
}

/* For each row, the sum of the weights of the columns at which it has no call. */
VECTORISED int weigh_rows(const u8 *in, i64 step, i64 rows, i64 columns, const i64 *weights, i64 *sums) {
    uint64_t words[WORDS];
    uint16_t places[WIDE];
    for (i64 left = 0; left < columns; left += WIDE)
        for (i64 row = 0; row < rows; row++) {
            i64 width = least(WIDE, columns - left), sum = 0;
            load(words, in + row * step + left / 4, width);
            for (int at = list_missing(words, width, places); at--;) sum += weights[left + places[at]];
            sums[row] += sum;
        }
    return 0;
}

/* Adds to each column's three numbers: its heterozygous calls, its missing calls, and their rows' weights. */
VECTORISED int tally_columns(const u8 *in, i64 step, i64 rows, i64 columns, const i64 *weights, i64 *tally) {
    enum { TALL = 255, COUNT_BIT = 40 }; /* so that heterozygous calls fit a byte, and weights 38 bits */
    uint64_t words[WORDS];
    uint16_t places[WIDE];
    for (i64 top = 0; top < rows; top += TALL)
        for (i64 left = 0; left < columns; left += WIDE) {
            uint64_t hets[4][WORDS] = {0};
            i64 missed[WIDE] = {0}, width = least(WIDE, columns - left);
            for (i64 row = top; row < least(top + TALL, rows); row++) {
                load(words, in + row * step + left / 4, width);
                for (int at = 0; at < WORDS; at++) {
                    uint64_t bits = words[at] & ~(words[at] >> 1);
                    for (int place = 0; place < 4; place++) hets[place][at] += bits >> 2 * place & 0x0101010101010101;
                }
                i64 weight = weights[row] + (INT64_C(1) << COUNT_BIT);
                for (int at = list_missing(words, width, places); at--;) missed[places[at]] += weight;
            }
            for (i64 at = 0; at < width; at++) {
                i64 *own = tally + 3 * (left + at);
                own[0] += ((u8 *)hets[at % 4])[at / 4];
                own[1] += missed[at] >> COUNT_BIT;
                own[2] += missed[at] & ((INT64_C(1) << COUNT_BIT) - 1);
            }
        }
    return 0;
}

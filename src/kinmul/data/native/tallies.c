/* Tallies each sample's calls. The twins are in tallies.py. Missing calls are few, so they are visited singly. */
#include "codes.h"

/* Of the 32 codes from `first` on that lie before `end`, the missing ones, each as its low bit. */
INLINE uint64_t missing_in(const u8 *codes, i64 first, i64 end) {
    uint64_t word = 0;
    if (first + 32 <= end) memcpy(&word, codes + first / 4, 8);
    else
        for (i64 at = first; at < end; at++) word |= (uint64_t)(codes[at / 4] >> at % 4 * 2 & 3) << (at - first) * 2;
    return word & word >> 1 & 0x5555555555555555;
}

/* For each row, the sum of the weights of the columns at which it has no call. */
VECTORISED int weigh_rows(const u8 *in, i64 step, i64 rows, i64 columns, const i64 *weights, i64 *sums) {
    for (i64 row = 0; row < rows; row++, in += step) {
        i64 sum = 0;
        for (i64 first = 0; first < columns; first += 32)
            for (uint64_t bits = missing_in(in, first, columns); bits; bits &= bits - 1)
                sum += weights[first + __builtin_ctzll(bits) / 2];
        sums[row] = sum;
    }
    return 0;
}

/* Adds to each column's three numbers: its heterozygous calls, its missing calls, and their rows' weights. */
VECTORISED int tally_columns(const u8 *in, i64 step, i64 rows, i64 columns, const i64 *weights, i64 *tally) {
    /* A block's sums stay in the first cache. Its heterozygous calls fit a byte, and its weights 38 bits. */
    enum { TALL = 255, WIDE = 2048, COUNT_BIT = 40 };
    for (i64 top = 0; top < rows; top += TALL)
        for (i64 left = 0; left < columns; left += WIDE) {
            u8 hets[4][WIDE / 4] = {0};
            i64 missed[WIDE] = {0}, width = least(WIDE, columns - left);
            for (i64 row = top; row < least(top + TALL, rows); row++) {
                const u8 *codes = in + row * step + left / 4;
                for (i64 at = 0; at < (width + 3) / 4; at++) {
                    u8 bits = codes[at] & ~(codes[at] >> 1);
                    for (int place = 0; place < 4; place++) hets[place][at] += bits >> 2 * place & 1;
                }
                i64 weight = weights[row] + (INT64_C(1) << COUNT_BIT);
                /* Two words' bits interleave, which halves the branches that cannot be foreseen. */
                for (i64 first = 0; first < width; first += 64) {
                    uint64_t bits = missing_in(codes, first, width) | missing_in(codes, first + 32, width) << 1;
                    for (; bits; bits &= bits - 1) {
                        int bit = __builtin_ctzll(bits);
                        missed[first + bit / 2 + bit % 2 * 32] += weight;
                    }
                }
            }
            for (i64 at = 0; at < width; at++) {
                i64 *own = tally + 3 * (left + at);
                own[0] += hets[at % 4][at / 4];
                own[1] += missed[at] >> COUNT_BIT;
                own[2] += missed[at] & ((INT64_C(1) << COUNT_BIT) - 1);
            }
        }
    return 0;
}

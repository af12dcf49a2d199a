/* The two hot spots of quality reports. The twins are in hardy.py and report_lines.py. */
#include "codes.h"

static const double LOG_2 = 0.6931471805599453;

/* For each distribution, finds where one tail begins, and sums it in units of its first term. */
int sum_tails(const double *logs, i64 count, const i64 *samples, const i64 *rarer, const double *bound,
              const i64 *peak, i64 *first, double *sums) {
    for (i64 at = 0; at < count; at++) {
        i64 likely = peak[at], beyond = first[at], tail = beyond;
        while (likely - tail > 1 || tail - likely > 1) {
            i64 rare = (likely + tail) / 2, hets = rarer[at] - 2 * rare;
            double chance = hets * LOG_2 - logs[hets] - logs[rare] - logs[samples[at] - hets - rare];
            *(chance <= bound[at] ? &tail : &likely) = rare;
        }
        double rare = tail, halves = rarer[at] / 2.0 - rare, common = samples[at] - rarer[at] + rare, sum = 0;
        for (double term = tail != beyond; term > 5e-12 * sum;) {
            sum += term;
            if (beyond > 0) term *= halves * (halves - 0.5) / (++rare * ++common), halves--;
            else halves++, term *= rare-- * common-- / (halves * (halves - 0.5));
        }
        first[at] = tail, sums[at] = sum;
    }
    return 0;
}

INLINE u8 *put_count(u8 *out, uint64_t count, int least_digits) {
    u8 digits[20];
    int length = 0;
    for (; count || length < least_digits; count /= 10) digits[length++] = '0' + count % 10;
    while (length) *out++ = digits[--length];
    return out;
}

/* As printf's %g, for six `digits` whose first has this power of ten. */
INLINE u8 *put_float(u8 *out, i64 digits, i64 power) {
    static const i64 TENS[] = {1, 10, 100, 1000, 10000, 100000, 1000000, 10000000, 100000000, 1000000000};
    if (digits < 0) *out++ = '-', digits = -digits;
    int plain = power >= -4 && power < 6, decimals = plain ? 5 - power : 5;
    out = put_count(out, digits / TENS[decimals], 1);
    if (digits % TENS[decimals]) {
        *out++ = '.';
        for (out = put_count(out, digits % TENS[decimals], decimals); out[-1] == '0';) out--;
    }
    if (plain) return out;
    *out++ = 'e', *out++ = power < 0 ? '-' : '+';
    return put_count(out, power < 0 ? -power : power, 2);
}

/* Writes lines of `texts` labels and then `numbers` numbers, and returns their bytes. `labels` has one column
   after another, each label ending in a tab, and `starts` says where each column begins. */
int write_lines(const u8 *labels, i64 *starts, i64 texts, const i64 *digits, const i64 *powers, i64 numbers, i64 lines,
                u8 *out) {
    enum { COUNT = 1000, NOT_A_NUMBER = 1001 }; /* in place of a power */
    u8 *begin = out;
    for (i64 line = 0; line < lines; line++) {
        for (i64 column = 0; column < texts; column++) {
            const u8 *label = labels + starts[column];
            while ((*out++ = *label++) != '\t');
            starts[column] = label - labels;
        }
        for (i64 at = line; at < numbers * lines; at += lines) {
            if (powers[at] == COUNT) out = put_count(out, digits[at], 1);
            else if (powers[at] == NOT_A_NUMBER) out = (u8 *)memcpy(out, "nan", 3) + 3;
            else out = put_float(out, digits[at], powers[at]);
            *out++ = '\t';
        }
        out[-1] = '\n';
    }
    return out - begin;
}

/* The hot spots of reports and results as text. The twins are in hardy.py, report_lines.py and export/lines.py. */
#include <stdio.h>
#include <stdlib.h>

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

static const i64 TENS[] = {1, 10, 100, 1000, 10000, 100000, 1000000, 10000000, 100000000, 1000000000, 10000000000,
                           100000000000, 1000000000000, 10000000000000, 100000000000000, 1000000000000000};

/* As printf's %g, for a `count` of up to ten `digits` whose first has this power of ten. */
INLINE u8 *put_float(u8 *out, i64 digits, i64 power, i64 count) {
    if (digits < 0) *out++ = '-', digits = -digits;
    int plain = power >= -4 && power < count, decimals = count - 1 - (plain ? power : 0);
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
            else out = put_float(out, digits[at], powers[at], 6);
            *out++ = '\t';
        }
        out[-1] = '\n';
    }
    return out - begin;
}

/* As printf's %g with a `count` of digits, in any locale, and several times as fast. */
INLINE u8 *put_rounded(u8 *out, double value, i64 count) {
    if (value != value) return (u8 *)memcpy(out, "nan", 3) + 3;
    if (__builtin_signbit(value)) *out++ = '-', value = -value;
    if (value == 0) return put_count(out, 0, 1);
    if (__builtin_isinf(value)) return (u8 *)memcpy(out, "inf", 3) + 3;
    i64 shift = 0, digits = 0;
    while (shift < 15 && value * TENS[shift] < TENS[count - 1]) shift++;
    /* One product with an exact factor, below 10^10, is within 10^-6 of the truth. */
    double scaled = value * TENS[shift];
    if (scaled >= TENS[count - 1] && scaled < TENS[count] - 1) {
        double rest = scaled - (i64)scaled;
        if (rest < 0.4999 || rest > 0.5001) return put_float(out, (i64)scaled + (rest > 0.5), count - 1 - shift, count);
    }
    char text[64], *at = text;
    snprintf(text, sizeof text, "%.*e", (int)count - 1, value);
    for (; *at != 'e'; at++)
        if (*at >= '0' && *at <= '9') digits = 10 * digits + *at - '0';
    return put_float(out, digits, atoi(at + 1), count);
}

typedef struct {
    i64 kind, values, width; /* NAMES, COUNTS, or the digits of a float; an address; the values in each line */
    i64 letters, bounds;     /* the addresses of names that each end in a line break, and of where each begins */
} Column;

/* Writes tab-separated lines, and returns their bytes. */
int write_records(const Column *columns, i64 count, i64 lines, u8 *out) {
    enum { NAMES = -1, COUNTS = 0 };
    u8 *begin = out;
    for (i64 line = 0; line < lines; line++) {
        for (const Column *column = columns; column < columns + count; column++) {
            const i64 *numbers = (const i64 *)(intptr_t)column->values, *bounds = (const i64 *)(intptr_t)column->bounds;
            for (i64 at = line * column->width; at < (line + 1) * column->width; at++, *out++ = '\t') {
                if (column->kind == NAMES) {
                    i64 start = bounds[numbers[at]], size = bounds[numbers[at] + 1] - start - 1;
                    out = (u8 *)memcpy(out, (const u8 *)(intptr_t)column->letters + start, size) + size;
                } else if (column->kind == COUNTS) {
                    if (numbers[at] < 0) *out++ = '-';
                    out = put_count(out, numbers[at] < 0 ? -(uint64_t)numbers[at] : (uint64_t)numbers[at], 1);
                } else {
                    out = put_rounded(out, ((const double *)(intptr_t)column->values)[at], column->kind);
                }
            }
        }
        out[-1] = '\n';
    }
    return out - begin;
}

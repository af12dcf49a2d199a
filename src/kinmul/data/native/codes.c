/* Packs, counts and transposes two-bit codes. The twins are in packing.py, taking.py, calls.py and formats/. */
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>

#include "codes.h"

static const uint64_t LOW_BITS = 0x5555555555555555;

typedef uint64_t Words __attribute__((vector_size(32)));

/* Exchanges the two off-diagonal quarters of every square of 2 * `half` codes, in two of its rows. */
INLINE void exchange(Words *upper, Words *lower, int half) {
    Words change = (*upper >> 2 * half ^ *lower) & UINT64_MAX / ((UINT64_C(1) << 2 * half) + 1);
    *lower ^= change;
    *upper ^= change << 2 * half;
}

/* Transposes four squares of 32 codes, one in each word, in two passes that fit the registers. */
INLINE void turn_squares(Words rows[32]) {
    for (Words *some = rows; some < rows + 32; some += 8)
#pragma GCC unroll 3
        for (int half = 1; half < 8; half *= 2)
#pragma GCC unroll 8
            for (int row = 0; row < 8; row++)
                if (!(row & half)) exchange(some + row, some + row + half, half);
    for (Words *some = rows; some < rows + 8; some++) {
        exchange(some, some + 8, 8), exchange(some + 16, some + 24, 8);
        exchange(some, some + 16, 16), exchange(some + 8, some + 24, 16);
    }
}

INLINE void copy_up_to(i64 most, void *to, const void *from, i64 bytes) {
    if (bytes == most) memcpy(to, from, most); /* which needs no call */
    else for (i64 at = 0; at < bytes; at++) ((volatile u8 *)to)[at] = ((const u8 *)from)[at];
}

VECTORISED int transpose(const u8 *in, i64 in_step, i64 rows, i64 columns, u8 *out, i64 out_step) {
    enum { TALL = 256, WIDE = 4 * sizeof(Words) }; /* codes, so that a row of the result is a cache line */
    Words squares[32] = {0};
    uint64_t turned[WIDE][TALL / 32];
    for (i64 left = 0; left < columns; left += WIDE)
        for (i64 top = 0; top < rows; top += TALL) {
            i64 height = least(TALL, rows - top), width = least(WIDE, columns - left);
            const u8 *from = in + top * in_step + left / 4;
            for (int group = 0; 32 * group < height; group++) {
                for (int row = 0; row < 32; row++, from += in_step)
                    if (32 * group + row < height) {
                        __builtin_prefetch(from + 128, 0, 2);
                        copy_up_to(WIDE / 4, squares + row, from, (width + 3) / 4);
                    } else squares[row] = ~(Words){0};
                turn_squares(squares);
                for (int row = 0; row < 32; row++)
                    for (int word = 0; word < 4; word++) turned[32 * word + row][group] = squares[row][word];
            }
            for (i64 row = 0; row < width; row++)
                copy_up_to(TALL / 4, out + (left + row) * out_step + top / 4, turned[row], (height + 3) / 4);
        }
    return 0;
}

#if defined(__x86_64__)
/* Some codes of one word of a row, and the marker from which on they stand in the result. */
struct run {
    uint64_t mask;
    uint32_t word, place;
};

int extracts_bits(void) { return __builtin_cpu_supports("bmi2") && __builtin_cpu_supports("avx2"); }

/* taking.py makes the runs and the changes. Each row passes through whole words, so that none is overrun. */
__attribute__((target("bmi2,avx2"))) int take_codes(const u8 *in, i64 in_step, i64 in_bytes,
                                                    const struct run *runs, i64 count, const uint64_t *changes,
                                                    i64 padded, u8 *out, i64 out_step, i64 rows, i64 out_bytes) {
    enum { ROWS = 4 }; /* that share each reading of the runs */
    i64 words = padded / 8, apart = (words + in_bytes / 8 + 1) | 8;
    uint64_t *taken = calloc(ROWS * apart, 8), *given = taken + words;
    const uint64_t *kept = changes, *set = kept + words, *swapped = set + words;
    if (!taken) return 1;
    for (i64 top = 0, height; (height = least(ROWS, rows - top)) > 0; top += ROWS) {
        uint64_t sums[ROWS] = {0};
        for (i64 row = 0; row < height; row++) memcpy(given + row * apart, in + (top + row) * in_step, in_bytes);
        for (i64 at = 0; at < count; at++) {
            struct run run = runs[at];
            uint64_t shift = 2 * (run.place % 32), *from = given + run.word, *to = taken + run.place / 32;
#pragma GCC unroll 4
            for (int row = 0; row < ROWS; row++)
                to[row * apart] = sums[row] = __builtin_ia32_bzhi_di(sums[row], shift) |
                                              __builtin_ia32_pext_di(from[row * apart], run.mask) << shift;
        }
        for (i64 row = 0; row < height; row++) {
            uint64_t *own = taken + row * apart;
            for (i64 at = 0; at < words; at++) {
                uint64_t codes = (own[at] & kept[at]) | set[at];
                own[at] = codes ^ (~codes & swapped[at]) << 1;
            }
            memcpy(out + (top + row) * out_step, own, out_bytes);
        }
    }
    free(taken);
    return 0;
}
#else
int extracts_bits(void) { return 0; }
#endif

/* Adds the three counts of `count_in_rows` for up to 21 times three vectors, whose sums fit their bytes. */
INLINE void count_threes(const u8 *in, i64 bytes, i64 found[3]) {
    Words sums[3] = {0};
    for (i64 at = 0; at < bytes;) {
        Words threes[3] = {0}; /* three vectors add up within the two bits of each code */
        for (int each = 0; each < 3; each++, at += sizeof(Words)) {
            Words codes;
            memcpy(&codes, in + at, sizeof codes);
            Words odd = codes & LOW_BITS, large = codes >> 1 & LOW_BITS;
            threes[0] += odd, threes[1] += large, threes[2] += odd & large;
        }
        for (int kind = 0; kind < 3; kind++) {
            Words nibbles = (threes[kind] & 0x3333333333333333) + (threes[kind] >> 2 & 0x3333333333333333);
            sums[kind] += (nibbles + (nibbles >> 4)) & 0x0F0F0F0F0F0F0F0F;
        }
    }
    for (int kind = 0; kind < 3; kind++) {
        Words pairs = (sums[kind] & 0x00FF00FF00FF00FF) + (sums[kind] >> 8 & 0x00FF00FF00FF00FF);
        found[kind] += (pairs[0] + pairs[1] + pairs[2] + pairs[3]) * 0x0001000100010001 >> 48;
    }
}

/* For each row, counts the codes that have their low bit set, their high bit, and both. */
VECTORISED int count_in_rows(const u8 *in, i64 step, i64 rows, i64 bytes, i64 *counts) {
    for (i64 row = 0; row < rows; row++, in += step) {
        i64 whole = bytes - bytes % (3 * sizeof(Words)), found[3] = {0};
        for (i64 left = 0; left < whole; left += 63 * sizeof(Words))
            count_threes(in + left, least(63 * sizeof(Words), whole - left), found);
        i64 odd = found[0], large = found[1], both = found[2];
        for (i64 at = whole; at < bytes; at += 8) {
            uint64_t word = 0;
            if (at + 8 <= bytes) memcpy(&word, in + at, 8);
            else for (i64 last = at; last < bytes; last++) word = word << 8 | in[last];
            odd += __builtin_popcountll(word & LOW_BITS);
            large += __builtin_popcountll(word & ~LOW_BITS);
            both += __builtin_popcountll(word & word >> 1 & LOW_BITS);
        }
        counts[row] = odd, counts[rows + row] = large, counts[2 * rows + row] = both;
    }
    return 0;
}

/* Adds the same three counts for each column. At most 255 rows, whose count fits a byte. */
VECTORISED int count_in_columns(const u8 *in, i64 step, i64 rows, i64 bytes, i64 *counts) {
    for (i64 left = 0; left < bytes; left += sizeof(Words)) {
        Words sums[3][4] = {0};
        i64 width = least(sizeof(Words), bytes - left);
        for (i64 top = 0; top < rows; top += 3) {
            Words threes[3] = {0}; /* three rows add up within the two bits of each code */
            for (i64 row = top; row < least(top + 3, rows); row++) {
                Words codes = {0};
                copy_up_to(sizeof(Words), &codes, in + row * step + left, width);
                Words odd = codes & LOW_BITS, large = codes >> 1 & LOW_BITS;
                threes[0] += odd, threes[1] += large, threes[2] += odd & large;
            }
            for (int kind = 0; kind < 3; kind++)
                for (int place = 0; place < 4; place++)
                    sums[kind][place] += threes[kind] >> 2 * place & 0x0303030303030303;
        }
        for (int kind = 0; kind < 3; kind++)
            for (i64 at = 0; at < width; at++)
                for (int place = 0; place < 4; place++)
                    counts[4 * (kind * bytes + left + at) + place] += ((u8 *)&sums[kind][place])[at];
    }
    return 0;
}

/* PLINK's 0, 1, 2 and 3 stand for two copies of allele 1, a missing call, one copy and none. */
VECTORISED int recode_bed(u8 *calls, i64 bytes) {
    for (i64 at = 0; at < bytes; at++) calls[at] ^= (calls[at] >> 1 & 0x55) ^ 0xAA;
    return 0;
}

/* Packs genotypes. Returns 1 at a value that is neither 0, 1, 2 nor one that marks a missing call. */
#define PACK(name, type, is_missing)                                                              \
    VECTORISED int name(const u8 *in, i64 in_step, i64 rows, i64 columns, u8 *out, i64 out_step) { \
        u8 codes[RUN + 3], wrong = 0;                                                             \
        for (i64 row = 0; row < rows && !wrong; row++)                                            \
            for (i64 left = 0; left < columns; left += RUN) {                                     \
                const type *values = (const type *)(in + row * in_step) + left;                   \
                i64 count = least(RUN, columns - left);                                           \
                for (i64 at = 0; at < count; at++) {                                              \
                    type x = values[at];                                                          \
                    codes[at] = (x == 1) | (x == 2) * 2 | (is_missing) * MISSING;                 \
                    wrong |= (codes[at] == 0) & (x != 0);                                         \
                }                                                                                 \
                pack_run(codes, count, out + row * out_step + left / 4);                          \
            }                                                                                     \
        return wrong;                                                                             \
    }
#define MARKED ((x == -1) | (x == -9) | (x == -127))
PACK(pack_uint8, u8, 0)
PACK(pack_int8, int8_t, MARKED)
PACK(pack_int16, int16_t, MARKED)
PACK(pack_int32, int32_t, MARKED)
PACK(pack_int64, i64, MARKED)
PACK(pack_float32, float, MARKED | (x != x))
PACK(pack_float64, double, MARKED | (x != x))

/* Fills each row from its own place in a file. Returns errno, or -1 if the file ends first. */
int read_rows(i64 file, const i64 *offsets, i64 rows, i64 bytes, u8 *out, i64 step) {
    for (i64 row = 0; row < rows; row++)
        for (i64 done = 0; done < bytes;) {
            i64 count = pread(file, out + row * step + done, bytes - done, offsets[row] + done);
            if (count > 0) done += count;
            else if (!count || errno != EINTR) return count ? errno : -1;
        }
    return 0;
}

/* Fills `rows` rows with some markers of .bed files. A marker's path begins at its `files` within `paths`, and its
   calls at its `offsets`. `kept` numbers the samples from there, in order. Returns as `read_rows` does. */
int read_band(const char *paths, const i64 *files, const i64 *offsets, i64 markers, const i64 *kept, i64 rows,
              u8 *out, i64 step) {
    i64 listed = kept[rows - 1] + 1, bytes = (listed + 3) / 4, opened = -1;
    i64 group = bytes > 4096 ? 256 : 1024; /* markers, whose calls stay in the cache until they are turned */
    u8 *calls = malloc(group * bytes + (listed > rows) * listed * (group / 4)), *turned = calls + group * bytes;
    int file = -1, error = calls ? 0 : ENOMEM;
    for (i64 left = 0, width; !error && (width = least(group, markers - left)) > 0; left += group) {
        for (i64 at = left; at < left + width && !error; at++) {
            if (files[at] != opened) {
                if (file >= 0) close(file);
                file = open(paths + (opened = files[at]), O_RDONLY | O_CLOEXEC);
            }
            error = file < 0 ? errno : read_rows(file, offsets + at, 1, bytes, calls + (at - left) * bytes, 0);
        }
        if (error) break;
        recode_bed(calls, width * bytes);
        if (listed == rows) {
            transpose(calls, bytes, width, rows, out + left / 4, step);
            continue;
        }
        transpose(calls, bytes, width, listed, turned, group / 4);
        for (i64 row = 0; row < rows; row++)
            memcpy(out + row * step + left / 4, turned + kept[row] * (group / 4), (width + 3) / 4);
    }
    if (file >= 0) close(file);
    free(calls);
    return error;
}

/* Reads so many bytes from each of these places. A place is where a file's path begins among `paths`, and an offset in
   that file. The caller tests the result, so whatever cannot be read simply becomes zeros. */
int read_places(const char *paths, const i64 *files, const i64 *offsets, i64 count, i64 bytes, u8 *out, i64 step) {
    for (i64 each = 0, file = -1; each < count; each++, out += step) {
        if (!each || files[each] != files[each - 1]) file = open(paths + files[each], O_RDONLY | O_CLOEXEC);
        if (pread(file, out, bytes, offsets[each]) != bytes) memset(out, 0, bytes);
        if (file >= 0 && (each + 1 == count || files[each + 1] != files[each])) close(file);
    }
    return 0;
}

/* Σ weight · word of each `span` bytes of each row, in words of 32 bits, of which zeros fill up the last. */
VECTORISED int weigh_spans(const u8 *in, i64 step, i64 rows, i64 width, i64 span, const uint64_t *weights,
                           uint64_t *out) {
    for (i64 row = 0; row < rows; row++)
        for (i64 first = 0; first < width; first += span) {
            const u8 *own = in + row * step + first;
            i64 bytes = width - first < span ? width - first : span;
            uint32_t word = 0;
            memcpy(&word, own + bytes / 4 * 4, bytes % 4);
            uint64_t sum = word * weights[bytes / 4];
            for (i64 at = 0; at < bytes / 4; at++) memcpy(&word, own + 4 * at, 4), sum += word * weights[at];
            *out++ = sum;
        }
    return 0;
}

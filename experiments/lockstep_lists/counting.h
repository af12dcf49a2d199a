/* Lists the markers of a plane, and counts how often each bit is set in the listed entries of a table.
 *
 * A *counter* holds such counts as binary *digits*, the lowest first. Each digit is shaped like an entry.
 */
#pragma once
#include "planes.h"

enum {
    STEP = ST,        /* entries that are added at a time. Lists are padded with the entry of zeros */
    SLAB_DIGITS = 16, /* a count of up to SLAB has 13, and `count` writes them three at a time */
    UNIT = WIDTH / 8, /* lists hold offsets in eights of bytes, which an address can scale */
    LIST_SLACK = 64,  /* `make_list` may write so far past a list's end */
};

/* What each byte of a plane adds to a list. */
typedef uint16_t places __attribute__((vector_size(16)));
struct listing {
    places of_byte[256];
    uint16_t entry; /* the offset from one marker to the next */
};

static void make_listing(struct listing *listing, int across) {
    memset(listing, 0, sizeof *listing);
    listing->entry = across * UNIT;
    for (int byte = 0; byte < 256; byte++)
        for (int bits = byte, count = 0; bits; bits &= bits - 1)
            listing->of_byte[byte][count++] = __builtin_ctz(bits) * listing->entry;
}

INLINE uint16_t *list_by_table(const struct listing *listing, const vec *plane, int vectors, uint16_t *end) {
    places first = {0}, next = first + (uint16_t)(8 * listing->entry);
    for (const uint8_t *bytes = (const uint8_t *)plane; bytes < (const uint8_t *)(plane + vectors);
         bytes += 8) {
        EACH(i, 8) {
            uint64_t byte = bytes[i];
            places more = first + listing->of_byte[byte];
            memcpy(end, &more, sizeof more);
            end += __builtin_popcountll(byte), first += next;
        }
    }
    return end;
}

#if WIDTH == 64
/* The same, three times as fast. Only the first CPUs with VNNI lack this instruction. */
static __attribute__((target("avx512bw,avx512vbmi2,popcnt"))) uint16_t *
list_by_compressing(int entry, const vec *plane, int vectors, uint16_t *end) {
    vec first = OP(setzero_si512)(),
        each = 0x0706050403020100 + 0x0808080808080808 * (vec){0, 1, 2, 3, 4, 5, 6, 7};
    each = OP(mullo_epi16)(each, OP(set1_epi16)(entry / UNIT));
    for (int v = 0; v < vectors; v++)
        EACH(word, 8) {
            uint64_t bits;
            memcpy(&bits, (const char *)(plane + v) + 8 * word, 8);
            int64_t count = __builtin_popcountll(bits);
            vec found = OP(mask_compress_epi8)(each, bits, each);
            OP(storeu_si512)(end, OP(cvtepu8_epi16)(OP(castsi512_si256)(found)) * UNIT | first);
            if (__builtin_expect(count > 32, 0))
                OP(storeu_si512)(end + 32,
                                 OP(cvtepu8_epi16)(OP(extracti64x4_epi64)(found, 1)) * UNIT | first);
            end += count, first = OP(add_epi16)(first, OP(set1_epi16)(64 * entry));
        }
    return end;
}
#endif

/* Returns the list's length, without its padding. */
APART int make_list(const struct listing *listing, const vec *plane, int vectors, uint16_t *list) {
    uint16_t *end;
#if WIDTH == 64
    if (__builtin_cpu_supports("avx512vbmi2"))
        end = list_by_compressing(listing->entry, plane, vectors, list);
    else
#endif
        end = list_by_table(listing, plane, vectors, list);
    EACH(i, STEP) end[i] = SLAB * listing->entry;
    return end - list;
}

INLINE int digits_of(uint64_t number) { return number ? 64 - __builtin_clzll(number) : 0; }

#if WIDTH == 64
/* Adds vector `a` of eight entries to three digits, and returns the carries. Each digit is touched once, so
 * one step need not wait for the last. */
INLINE vec add_eight(const vec *const entries[8], int a, vec digits[3]) {
    vec ones = entries[0][a];
    vec twos = carry_save(&ones, entries[1][a], entries[2][a]);
    vec second = carry_save(&ones, entries[3][a], entries[4][a]);
    vec fours = carry_save(&twos, second, carry_save(&ones, entries[5][a], entries[6][a]));
    vec more = carry_save(digits + 1, twos, carry_save(digits, ones, entries[7][a]));
    return carry_save(digits + 2, fours, more);
}
#else
/* Two bits of one weight, as the first and their xor. So they are added in 4 instructions each, and not 5
 * (Demenkov, Kojevnikov, Kulikov and Yaroslavtsev 2010). */
struct pair {
    vec first, odd;
};

/* Adds two pairs to `sum` bit by bit, and returns the pair of carries. */
INLINE struct pair add_pairs(vec *sum, struct pair a, struct pair b) {
    vec middle = *sum ^ a.odd, one = a.odd | (a.first ^ *sum), other = ~b.odd & (b.first ^ middle);
    *sum = middle ^ b.odd;
    return (struct pair){one ^ middle, one ^ other};
}

INLINE vec add_eight(const vec *const entries[8], int a, vec digits[3]) {
    struct pair twos[2];
    EACH(half, 2) {
        struct pair ones[2];
        EACH(i, 2) {
            vec first = entries[4 * half + 2 * i][a];
            __asm__("" : "+x"(first)); /* or GCC loads it twice */
            ones[i] = (struct pair){first, first ^ entries[4 * half + 2 * i + 1][a]};
        }
        twos[half] = add_pairs(digits, ones[0], ones[1]);
    }
    struct pair fours = add_pairs(digits + 1, twos[0], twos[1]);
    vec carries = pick(fours.odd, digits[2], fours.first);
    digits[2] ^= fours.odd;
    return carries;
}
#endif

/* Bytes that will soon be needed. Asking for them all at once would stall, so `count` does it as it goes. */
struct wanted {
    const uint8_t *next, *end;
};

/* Adds the eight entries at the head of a list to three digits, and gives the carries. */
INLINE void add_listed(const vec *table, const uint16_t *list, int across, vec (*digits)[6], vec *carries) {
    uint64_t offsets[8];
    EACH(half, 2) {
        uint64_t four; /* in one load, since scalar loads take the vectors' ports */
        memcpy(&four, list + 4 * half, 8);
        EACH(i, 2) {
            __asm__("" : "+r"(four));
            offsets[4 * half + 2 * i] = (uint16_t)four, offsets[4 * half + 2 * i + 1] = (uint32_t)four >> 16;
            four >>= 32;
        }
    }
    EACH(a, across) {
        const vec *entries[8];
        EACH(i, 8) {
            __asm__ volatile("" : "+r"(offsets[i])); /* or GCC scales it by an instruction of its own */
            entries[i] = (const vec *)((const uint64_t *)table + offsets[i]);
        }
        carries[a] = add_eight(entries, a, digits[a]);
    }
}

/* Counts so many entries that lie end to end, into the digits up to `end` and up to two beyond. It spoils
 * them, and the next seven. */
INLINE void count_carries(vec *carries, int64_t length, int across, vec *counter, const vec *end) {
    for (; length > 1; counter += 3 * across) {
        EACH(i, 7 * across) carries[length * across + i] = all(0);
        length = parts(length, 8);
        vec low[WIDEST][3];
        EACH(i, 3 * across) low[i / 3][i % 3] = all(0);
        for (int64_t step = 0; step < length; step++) {
            const vec *entries[8];
            EACH(i, 8) entries[i] = carries + (8 * step + i) * across;
            EACH(a, across) carries[step * across + a] = add_eight(entries, a, low[a]);
        }
        EACH(i, 3 * across) counter[i] = low[i % across][i / across];
    }
    for (vec kept = all(-length); counter < end; kept = all(0))
        EACH(a, across) *counter++ = carries[a] & kept;
}

/* A list that is being counted. */
struct walker {
    vec digits[SLAB_DIGITS * WIDEST], carries[(SLAB / TURN + 9) * WIDEST];
    const uint16_t *list;
    int length;
};

/* Adds 16 listed entries to four digits, and gives the carries. */
INLINE void add_step(const vec *table, const uint16_t *list, int across, vec (*digits)[6], vec *carries) {
    vec halves[2][WIDEST];
    EACH(i, 2) add_listed(table, list + 8 * i, across, digits, halves[i]);
    EACH(a, across) carries[a] = carry_save(digits[a] + 3, halves[0][a], halves[1][a]);
}

enum { LOW = TURN == 64 ? 6 : TURN == 32 ? 5 : 4 };

/* The innermost loop. */
INLINE void count(const vec *table, struct walker *walkers, int count, int across, const uint8_t **soon,
                  const uint8_t **last) {
    int turns = 0;
    vec low[WIDEST][6];
    for (struct walker *w = walkers; w < walkers + count; w++) {
        EACH(i, LOW * across) w->digits[i] = all(0);
        turns = -least(-turns, -(w->length / TURN));
    }
    for (int turn = 0; turn < turns; turn++)
        for (struct walker *w = walkers; w < walkers + count; w++) {
            if (w->length < TURN * (turn + 1)) continue;
            const uint16_t *list = w->list + TURN * turn;
            vec x[4][WIDEST];
            EACH(i, (TURN + 31) / 32) __builtin_prefetch(list + TURN + 32 * i + 16);
            if (soon < last) {
                EACH(i, 2) __builtin_prefetch(*soon + 64 * i, 0, 2);
                soon++;
            }
            EACH(i, LOW * across) low[i % across][i / across] = w->digits[i];
            EACH(i, TURN / 16) {
                add_step(table, list + 16 * i, across, low, x[i]);
                if (i % 2)
                    EACH(a, across) x[i][a] = carry_save(low[a] + 4, x[i - 1][a], x[i][a]);
                if (i == 3)
                    EACH(a, across) x[i][a] = carry_save(low[a] + 5, x[1][a], x[i][a]);
                if (i && soon < last) {
                    EACH(i, 2) __builtin_prefetch(*soon + 64 * i, 0, 2);
                    soon++;
                }
            }
            EACH(a, across) w->carries[turn * across + a] = x[TURN / 16 - 1][a];
            EACH(i, LOW * across) w->digits[i] = low[i % across][i / across];
        }
    for (struct walker *w = walkers; w < walkers + count; w++) {
        vec carry[WIDEST], x[WIDEST];
        EACH(a, across) carry[a] = all(0);
        EACH(i, LOW * across) low[i % across][i / across] = w->digits[i];
        for (int at = w->length / TURN * TURN; at < w->length; at += STEP) {
            add_step(table, w->list + at, across, low, x);
            EACH(a, across) {
                EACH(i, LOW - 4) x[a] = half_add(low[a] + 4 + i, x[a]);
                carry[a] |= x[a];
            }
        }
        EACH(i, LOW * across) w->digits[i] = low[i % across][i / across];
        EACH(a, across) w->carries[w->length / TURN * across + a] = carry[a];
        count_carries(w->carries, w->length / TURN + 1, across, w->digits + LOW * across,
                      w->digits + 12 * across);
        for (int n = (last - soon) / (walkers + count - w); n > 0; n--, soon++)
            EACH(i, 2) __builtin_prefetch(*soon + 64 * i, 0, 2);
    }
}

/* Adds a counter of `digits`, each xored with `flip`, to one of `room` digits. What does not fit is lost. */
INLINE void add_counter(vec *to, int room, const vec *from, int digits, vec flip, int across) {
    vec carry[WIDEST];
    EACH(a, across) carry[a] = all(0);
    int digit = 0;
    for (; digit < least(digits, room); digit++, to += across, from += across)
        EACH(a, across) {
            vec x = from[a] ^ flip, odd = x ^ to[a];
            to[a] = odd ^ carry[a], carry[a] = pick(odd, carry[a], x);
        }
    for (; digit < room; digit++, to += across)
        EACH(a, across) carry[a] = half_add(to + a, carry[a]);
}

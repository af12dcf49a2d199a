/* The inner loops of several ways to multiply genotypes by genotypes, raced on one core.
 *
 *     cc -O3 -march=icelake-server race.c -lm -o race && ./race
 *
 * Each loop issues the instructions and touches the memory that its design needs once the operands are
 * packed. None packs or checks anything, so the rates are ceilings. See journal/multiplying-genotypes.md.
 */
#include <immintrin.h>
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

typedef __m512i vec;
#define INLINE static inline __attribute__((always_inline))
#define EACH(i, n) _Pragma("GCC unroll 32") for (int i = 0; i < (n); i++)
#define DOT(op, sum, a, b) __asm__ volatile(op " %2, %1, %0" : "+v"(sum) : "v"(a), "v"(b))
#define KEEP(x) __asm__ volatile("" : "+v"(x))

enum { STEPS = 868, ROWS = 2000, GROUPS = 120 };
vec columns[2 * STEPS], spill[48], tables[243 * 30], narrow[ROWS], wide[2 * ROWS];
int32_t rows[12 * STEPS];
uint16_t offsets[ROWS * GROUPS];

/* 12 x 2 sums of dot products, whose fields are moved out after every `run` steps at `ops` operations each. */
INLINE void dots(int words, int run, int ops) {
    for (int start = 0; start < STEPS; start += run) {
        vec sums[24];
        EACH(i, 24) sums[i] = _mm512_setzero_si512();
        for (int step = start; step < start + run; step++) EACH(i, 24) {
            vec row = _mm512_set1_epi32(rows[12 * step + i / 2]);
            if (words) DOT("vpdpwssd", sums[i], row, columns[2 * step + i % 2]);
            else DOT("vpdpbusd", sums[i], row, columns[2 * step + i % 2]);
        }
        EACH(i, 24) {
            spill[i] = _mm512_add_epi32(spill[i], sums[i]);
            if (ops == 3) spill[24 + i] = _mm512_add_epi32(spill[24 + i], sums[i] & _mm512_set1_epi32(127));
        }
    }
}
static double bytes(void) { return dots(0, STEPS, 1), 24. * STEPS * 64; }
static double two_in_a_byte(void) { return dots(0, 7, 3), 24. * STEPS * 128; }
static double four_in_a_word(void) { return dots(1, 31, 3), 24. * STEPS * 128; }

/* Two bit planes a genotype: a·b = ones(both non-zero) - 2 ones(and of unlike sign). */
static double bit_planes(void) {
    vec sums[18] = {0};
    for (int step = 0; step < 128; step++) EACH(i, 9) {
        vec *a = columns + 12 * step + 2 * (i / 3), *b = columns + 12 * step + 6 + 2 * (i % 3);
        vec both = a[0] & b[0], unlike = _mm512_ternarylogic_epi32(both, a[1], b[1], 0x60);
        sums[2 * i] += _mm512_popcnt_epi64(both), sums[2 * i + 1] += _mm512_popcnt_epi64(unlike);
    }
    EACH(i, 18) spill[i] = sums[i];
    return 128. * 9 * 512;
}

/* Three markers of 64 columns index a row's table of 27 sums, held in a register. */
static double shuffles(void) {
    for (int start = 0; start < 210; start += 42) {
        vec sums[16] = {0};
        for (int step = start; step < start + 42; step++) EACH(i, 16) {
            vec found = _mm512_permutexvar_epi8(columns[8 * step + i % 4], columns[8 * step + 4 + i / 4]);
            sums[i] = _mm512_add_epi8(sums[i], found);
            KEEP(sums[i]);
        }
        EACH(i, 16) {
            spill[i] = _mm512_add_epi16(spill[i], sums[i]);
            spill[24 + i] = _mm512_add_epi16(spill[24 + i], _mm512_srli_epi16(sums[i], 8));
        }
    }
    return 210. * 16 * 192;
}

/* Four Russians: `count` tables in memory, each of all sums of `markers` rows of 64 columns. A row adds
 * one entry of each to its bytes, which must be widened before they have taken 128 markers. */
INLINE double russians(int markers, int count) {
    int entries = markers == 3 ? 27 : markers == 4 ? 81 : 243, passes = 127 / (markers * count);
    for (int pass = 0; pass < GROUPS / count; pass++) {
        for (int t = 0; t < count; t++)
            for (int e = 0; e < entries; e += 27) EACH(i, 27)
                tables[t * entries + e + i] = _mm512_add_epi8(columns[t + e], columns[t + i % 9]);
        const uint16_t *offset = offsets + pass * count * ROWS;
        for (int row = 0; row < ROWS; row++, offset += count) {
            vec sum = pass % passes ? narrow[row] : _mm512_setzero_si512();
            EACH(t, count) sum = _mm512_add_epi8(sum, *(vec *)((char *)(tables + t * entries) + offset[t]));
            if (pass % passes < passes - 1) narrow[row] = sum;
            else {
                wide[2 * row] = _mm512_add_epi16(wide[2 * row], sum);
                wide[2 * row + 1] = _mm512_add_epi16(wide[2 * row + 1], _mm512_srli_epi16(sum, 8));
            }
        }
    }
    return 64. * ROWS * GROUPS * markers;
}
static double russians_3x10(void) { return russians(3, 10); }
static double russians_3x20(void) { return russians(3, 20); }
static double russians_4x6(void) { return russians(4, 6); }
static double russians_4x10(void) { return russians(4, 10); }
static double russians_4x30(void) { return russians(4, 30); }
static double russians_5x6(void) { return russians(5, 6); }

/* Uniform genotypes, or minor allele frequencies log-uniform from 0.01 to 0.5. */
static void draw(int markers, int uniform) {
    for (int i = 0; i < ROWS * GROUPS; i++) {
        int entry = 0;
        for (int m = 0; m < markers; m++) {
            double frequency = 0.01 * pow(50, drand48());
            entry = 3 * entry + (uniform ? rand() % 3 : (drand48() < frequency) + (drand48() < frequency));
        }
        offsets[i] = 64 * entry;
    }
}

static double rate(double (*design)(void)) {
    double work = 0;
    clock_t start = clock();
    while (clock() - start < CLOCKS_PER_SEC / 25)
        for (double until = work + 1e9; work < until;) work += design();
    return work / (clock() - start) * CLOCKS_PER_SEC / 1e9;
}

int main(void) {
#define DESIGN(name, markers) {#name, name, markers}
    struct { const char *name; double (*run)(void); int markers; } designs[] = {
        DESIGN(two_in_a_byte, 0), DESIGN(four_in_a_word, 0), DESIGN(bit_planes, 0), DESIGN(shuffles, 0),
        DESIGN(russians_3x10, 3), DESIGN(russians_3x20, 3), DESIGN(russians_4x6, 4),
        DESIGN(russians_4x10, 4), DESIGN(russians_4x30, 4), DESIGN(russians_5x6, 5),
    };
    for (size_t i = 0; i < sizeof columns; i++) ((char *)columns)[i] = rand() % 3;
    for (size_t i = 0; i < sizeof rows; i++) ((char *)rows)[i] = rand() % 3;
    for (size_t d = 0; d < sizeof designs / sizeof *designs; d++)
        for (int uniform = 0; uniform <= !!designs[d].markers; uniform++) {
            double own = 0, plain = 0;
            draw(designs[d].markers, uniform);
            for (int turn = 0; turn < 5; turn++) plain += rate(bytes), own += rate(designs[d].run);
            printf("%-15s %-8s %5.0f G multiply-adds/s, %.2fx bytes\n", designs[d].name,
                   uniform ? "uniform" : "", own / 5, own / plain);
        }
}

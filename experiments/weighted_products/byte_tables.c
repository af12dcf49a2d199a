/* The rival of kernel/c/terms.h: the method of the four Russians, which needs no lists.
 *
 *     cc -O3 -march=icelake-server byte_tables.c -lm -o byte_tables && ./byte_tables
 *
 * A table holds the summed terms of four markers for all 256 values of a packed byte, so a left row adds one
 * entry for each of its bytes. The right rows' terms are taken as already looked up, so the rates are
 * ceilings. See journal/the-standardised-matrix.md.
 */
#include <immintrin.h>
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#ifndef PANEL
#define PANEL 1 /* vectors in an entry */
#endif
#ifndef RUN
#define RUN 8 /* packed bytes whose tables are used together */
#endif
#define EACH(i, n) _Pragma("GCC unroll 32") for (int i = 0; i < (n); i++)

typedef int32_t vec __attribute__((vector_size(64)));
enum { ROWS = 1024, BYTES = 256, REPEATS = 200 };
vec terms[4 * RUN][4][PANEL], tables[RUN][256][PANEL], sums[ROWS][PANEL];
uint16_t offsets[BYTES / RUN][ROWS][RUN]; /* in eights of bytes, within one byte's table */

__attribute__((noinline)) static void make_tables(void) {
    for (int byte = 0; byte < RUN; byte++)
        EACH(v, PANEL) {
            vec low[16];
            EACH(i, 16) low[i] = terms[4 * byte][i % 4][v] + terms[4 * byte + 1][i / 4][v];
            for (int j = 0; j < 16; j++) {
                vec high = terms[4 * byte + 2][j % 4][v] + terms[4 * byte + 3][j / 4][v];
                EACH(i, 16) tables[byte][16 * j + i][v] = low[i] + high;
            }
        }
}

__attribute__((noinline)) static void add_rows(int run) {
    for (int row = 0; row < ROWS; row++) {
        vec x[PANEL];
        EACH(v, PANEL) x[v] = sums[row][v];
        EACH(byte, RUN) EACH(v, PANEL) x[v] += ((vec *)((uint64_t *)tables[byte] + offsets[run][row][byte]))[v];
        EACH(v, PANEL) sums[row][v] = x[v];
    }
}

int main(void) {
    for (int common = 0; common < 2; common++) {
        for (int marker = 0; marker < 4 * BYTES; marker++) {
            double p = common ? 0.05 + 0.9 * drand48() : 0.01 * pow(50, drand48());
            for (int row = 0; row < ROWS; row++) {
                int code = drand48() < 0.01 ? 3 : (drand48() < p) + (drand48() < p);
                uint16_t *offset = &offsets[marker / 4 / RUN][row][marker / 4 % RUN];
                *offset = (marker % 4 ? *offset : 0) + (code << 2 * (marker % 4)) * 8 * PANEL;
            }
        }
        clock_t start = clock();
        for (int i = 0; i < REPEATS * BYTES / RUN; i++) make_tables(), add_rows(i % (BYTES / RUN));
        double seconds = (double)(clock() - start) / CLOCKS_PER_SEC;
        printf("%s %.0f G/s  ", common ? "common" : "rare", 1e-9 * REPEATS * ROWS * 4 * BYTES * 16 * PANEL / seconds);
    }
    puts("");
}

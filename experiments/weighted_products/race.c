/* Times kernel/c/terms.h on one core, for rare and for common variants. race.sh builds it. */
#include KERNEL
#include <math.h>
#include <stdio.h>
#include <time.h>

enum { ROWS = 768, MARKERS = 16384, ROW_BYTES = MARKERS / 4 };
uint8_t packed[2][ROWS][ROW_BYTES], usual[2][ROW_BYTES];
int32_t terms[MARKERS][4][4], out[ROWS][ROWS], stop;

static int code_at(const uint8_t *row, int marker) { return row[marker / 4] >> 2 * (marker % 4) & 3; }

int main(void) {
    for (int common = 0; common < 2; common++) {
        for (int marker = 0; marker < MARKERS; marker++) {
            double p = common ? 0.05 + 0.9 * drand48() : 0.01 * pow(50, drand48());
            int shift = 2 * (marker % 4);
            usual[common][marker / 4] |= (int)(3 * p) << shift;
            for (int row = 0; row < ROWS; row++)
                packed[common][row][marker / 4] |= ((drand48() < p) + (drand48() < p)) << shift;
            for (int i = 0; i < 9; i++) terms[marker][i / 3][i % 3] = rand() % 32768;
        }
        const uint8_t *rows[ROWS + 128];
        for (int row = 0; row < ROWS + 128; row++) rows[row] = packed[common][row % ROWS];
        struct share share = {.rows = rows, .height = ROWS, .blocks = 1, .width = ROW_BYTES};
        struct residues sums = {(uint8_t *)out, 4 * ROWS, 4};
        double best = INFINITY;
        for (int i = 0; i < 4; i++) {
            clock_t start = clock();
            SUM_TERMS(&share, &share, terms[0][0], usual[common], &sums, &stop);
            best = fmin(best, (double)(clock() - start) / CLOCKS_PER_SEC);
        }
        for (int m = 0; m < MARKERS; m++) out[5][700] -= terms[m][code_at(rows[5], m)][code_at(rows[700], m)];
        printf("  %s %.0f G/s%s", common ? "common" : "rare", 1e-9 * ROWS * ROWS * MARKERS / best,
               out[5][700] ? " WRONG" : "");
    }
    puts("");
}

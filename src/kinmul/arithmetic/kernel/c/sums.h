/* Counts of the codes along packed rows. */
#pragma once
#include "shuffles.h"

/* `out` is [height][4]. */
int ENTRY(count_codes)(const uint8_t *packed, int64_t height, int64_t width, int64_t *out) {
    static const int8_t is_code[3][4] = {{1, 0, 0, 0}, {0, 1, 0, 0}, {0, 0, 1, 0}};
    vec tables[3];
    EACH(code, 3) tables[code] = nibble_table(is_code[code], 1, 1);
    for (int64_t row = 0; row < height; row++, packed += width, out += 4) {
        vec counts[3] = {all(0), all(0), all(0)}, x;
        for (int64_t at = 0; at < width; at += WIDTH) {
            if (at + WIDTH <= width) memcpy(&x, packed + at, WIDTH);
            else x = read_end(packed + at, width - at);
            EACH(code, 3) counts[code] += tally(tables[code], x);
        }
        EACH(code, 3) out[code] = total(counts[code]);
        out[3] = 4 * width - out[0] - out[1] - out[2];
    }
    return DONE;
}

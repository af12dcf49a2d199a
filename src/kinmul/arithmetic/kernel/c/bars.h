/* Searching a product for the few entries that a screen lets through. */
#pragma once

/* Lists, in order, the row and column of each entry that is at least its row's bar plus its column's.
 * `count` comes in as the room in `found`, and goes out as the number listed, or as one more than the room.
 * An entry less its column's bar must fit 32 bits. */
int ENTRY(reaching)(const struct residues *entries, int64_t height, int64_t width, const int32_t *of_rows,
                    const int32_t *of_columns, int64_t (*found)[2], int64_t *count) {
    enum { RUN = 4 * LANES }; /* entries that are ruled out together */
    int64_t room = *count;
    *count = 0;
    for (int64_t row = 0; row < height; row++) {
        const int32_t *own = (const int32_t *)(entries->first + row * entries->stride), bar = of_rows[row];
        for (int64_t left = 0; left < width; left += RUN) {
            if (left + RUN <= width) {
                vec most = all(INT32_MIN), x, y;
                EACH(i, RUN / LANES) {
                    memcpy(&x, own + left + i * LANES, WIDTH);
                    memcpy(&y, of_columns + left + i * LANES, WIDTH);
                    most = OP(max_epi32)(most, subtract(x, y));
                }
                if (!any_at_least(most, all(bar))) continue;
            }
            for (int64_t column = left; column < least(left + RUN, width); column++) {
                if ((int64_t)own[column] - of_columns[column] < bar) continue;
                if (++*count > room) return DONE;
                found[*count - 1][0] = row, found[*count - 1][1] = column;
            }
        }
    }
    return DONE;
}

/* The inner loops of bitpacking.py, which describes the format. The compiler vectorises them over the lanes.
 */
#include <stdint.h>
#include <string.h>

enum { LANES = 16, DEPTH = 32 };
typedef uint32_t line __attribute__((vector_size(4 * LANES), aligned(1), may_alias));
typedef union {
    line lines[DEPTH];
    int32_t all[DEPTH * LANES];
} __attribute__((aligned(64))) patch;

#if defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_CPU __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define FOR_EACH_CPU
#endif
#define INLINE static inline __attribute__((always_inline))

struct product {
    int32_t *entries;
    int64_t height, width;
    int32_t *of_rows, *of_columns; /* the margins, for whole patches */
    int32_t (*heads)[2];
    line *lines;
    int64_t minimum, room; /* entries of at least this are listed, as far as there is room */
    int32_t (*found)[3];   /* row, column and entry */
};

INLINE int64_t lesser(int64_t a, int64_t b) { return a < b ? a : b; }

/* Returns where the next patch's lines go. */
INLINE line *pack_patch(const patch *rest, int32_t head[2], line *lines) {
    int32_t least = INT32_MAX, most = INT32_MIN;
    for (int i = 0; i < LANES * DEPTH; i++) {
        least = rest->all[i] < least ? rest->all[i] : least;
        most = rest->all[i] > most ? rest->all[i] : most;
    }
    int bits = 32 - __builtin_clz(((uint32_t)most - least) | 1), filled = 0;
    head[0] = least, head[1] = bits;
    line held = {0};
    for (int i = 0; i < DEPTH; i++) {
        line excess = rest->lines[i] - (uint32_t)least;
        held |= excess << filled;
        if ((filled += bits) >= 32) {
            *lines++ = held, filled -= 32;
            held = excess >> 1 >> (bits - filled - 1); /* a single shift by 32 would be undefined */
        }
    }
    return lines;
}

static int64_t list_large(const struct product *p, int64_t top, int64_t left, int64_t count) {
    for (int64_t row = top; row < lesser(top + DEPTH, p->height); row++)
        for (int64_t column = left; column < lesser(left + LANES, p->width); column++) {
            int32_t entry = p->entries[row * p->width + column], found[3] = {row, column, entry};
            if (entry >= p->minimum && count++ < p->room) memcpy(p->found[count - 1], found, sizeof found);
        }
    return count;
}

/* A margin is a mean over the first DEPTH rows or columns, of which the last repeats if they are fewer. Only
 * the bytes depend on it, so its sum may wrap round. */
INLINE void choose_columns_margins(const struct product *p) {
    uint32_t *sums = memset(p->of_columns, 0, 4 * p->width);
    for (int row = 0; row < DEPTH; row++) {
        const int32_t *entries = p->entries + lesser(row, p->height - 1) * p->width;
        for (int64_t column = 0; column < p->width; column++) sums[column] += entries[column];
    }
    for (int64_t column = 0; column < p->width; column++) p->of_columns[column] >>= 5;
    for (int64_t column = p->width; column % LANES; column++) sums[column] = sums[column - 1];
}

INLINE int32_t rows_margin(const struct product *p, int64_t row) {
    const int32_t *entries = p->entries + lesser(row, p->height - 1) * p->width;
    uint32_t sum = 0;
    for (int i = 0; i < DEPTH; i++) {
        int64_t column = lesser(i, p->width - 1);
        sum += (uint32_t)entries[column] - p->of_columns[column];
    }
    return (int32_t)sum >> 5;
}

/* Returns how many entries are listed, or more than the room. The minimum must be positive. */
FOR_EACH_CPU int64_t pack_patches(const struct product *product) {
    struct product p = *product;
    int64_t count = 0;
    choose_columns_margins(&p);
    for (int64_t top = 0; top < p.height; top += DEPTH)
        for (int64_t left = 0; left < p.width; left += LANES) {
            const int32_t *from = p.entries + top * p.width + left;
            const int32_t *coming =
                p.entries + (top + DEPTH) * p.width + left * DEPTH; /* in memory's order */
            line margins = *(const line *)(p.of_columns + left), below = ~(line){0};
            for (int i = 0; !left && i < DEPTH; i++) p.of_rows[top + i] = rows_margin(&p, top + i);
            patch rest;
            int64_t stride = p.width;
            if (top + DEPTH > p.height || left + LANES > p.width) {
                for (int i = 0; i < DEPTH * LANES; i++)
                    rest.all[i] = from[lesser(i / LANES, p.height - top - 1) * p.width +
                                       lesser(i % LANES, p.width - left - 1)];
                from = rest.all, stride = LANES;
            }
            for (int i = 0; i < DEPTH; i++) {
                __builtin_prefetch(coming + i * LANES, 0, 2);
                line entries = *(const line *)(from + i * stride);
                below &= entries - (uint32_t)p.minimum;
                rest.lines[i] = entries - margins - (uint32_t)p.of_rows[top + i];
            }
            uint32_t all_below = UINT32_MAX;
            for (int i = 0; i < LANES; i++) all_below &= below[i];
            if (count <= p.room && !(all_below >> 31)) count = list_large(product, top, left, count);
            p.lines = pack_patch(&rest, *p.heads++, p.lines);
        }
    return count;
}

/* The height and the width must be those of whole patches. */
FOR_EACH_CPU int64_t unpack_patches(const struct product *product) {
    struct product p = *product;
    for (int64_t top = 0; top < p.height; top += DEPTH)
        for (int64_t left = 0; left < p.width; left += LANES, p.lines += (*p.heads++)[1]) {
            uint32_t bits = (*p.heads)[1], mask = UINT32_MAX >> (32 - bits);
            line margins = *(const line *)(p.of_columns + left) + (uint32_t)(*p.heads)[0];
            int32_t *to = p.entries + top * p.width + left;
            const int32_t *coming = p.entries + (top + DEPTH) * p.width + left * DEPTH;
            for (uint32_t i = 0, at = 0; i < DEPTH; i++, at += bits) {
                __builtin_prefetch(coming + i * LANES, 1, 2);
                line excess = p.lines[at / 32] >> at % 32;
                if (at % 32 + bits > 32) excess |= p.lines[at / 32 + 1] << (32 - at % 32);
                *(line *)(to + i * p.width) = (excess & mask) + margins + (uint32_t)p.of_rows[top + i];
            }
        }
    return 0;
}

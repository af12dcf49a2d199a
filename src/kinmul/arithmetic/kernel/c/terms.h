/* Σ terms[marker][left code][right code] for every pair of rows, with no multiplication.
 *
 * At each marker most rows have one *usual* code. All left rows start from the sums of a row that has it
 * everywhere. A *table* has an entry for each marker and each other code: what having that code instead adds
 * to the sums with a *panel* of right rows. A left row becomes a *list* of the entries that it needs.
 *
 * Entries have 32 bits, and the sums need more. So each entry is stored less the least that it can be, which
 * leaves it between 0 and a known *spread*, and lists are cut into *segments* whose spreads add up to under 2³².
 * A segment is summed in 32 bits, and only then widened to 64. Most lists are one segment.
 *
 * At each marker, the largest terms of all right blocks must add up to under 2³⁰ in size. Then no spread reaches
 * 2³². With under 2³¹ markers, no half of a sum passes 2⁶³.
 */
#pragma once
#include "product.h"

enum {
    TERM_PANEL = 4,          /* vectors in an entry, each for LANES right rows */
    TERM_RUN = 1024 / WIDTH, /* packed bytes for each table: 48 KiB, whose busy half stays in the L1 cache */
    TERM_SLAB = 512,         /* packed bytes whose lists are made at a time, so few that they stay in L2 */
    TERM_GROUP = 4,          /* lists are padded to a multiple of this, with an entry of zeros */
    NO_TERMS = 3 * 4 * TERM_RUN,        /* that entry, which follows three for each marker */
    TERM_UNIT = TERM_PANEL * WIDTH / 8, /* lists hold offsets in eights of bytes, which an address can scale */
};

/* Two neighbouring lanes are added as one number of 64 bits, and the upper one also by itself. */
struct wide {
    vec both, upper;
};

struct term_range {
    int32_t least; /* the differences of two terms are within ±2³¹ */
    uint32_t spread;
};

struct term_job {
    const struct share *left, *right;
    const int32_t *terms;      /* [right blocks][4 · width][left code][right code] */
    const uint8_t *usual;      /* a packed row */
    struct wide *sums;         /* [panels][left rows + 1][TERM_PANEL]; the last row is the usual one */
    vec *codes;                /* [right blocks][TERM_PANEL][TERM_SLAB / 4]; a lane is 16 codes of one row */
    vec *table;                /* [NO_TERMS + 1][TERM_PANEL] */
    struct term_range *ranges; /* of a slab's entries */
    int64_t *leasts;           /* for each left row, what its entries have lost by being stored so */
    uint16_t *lists;           /* for each run, segments and a 0. A segment is its groups, row and offsets */
};

/* What a byte of four codes adds to a list. The codes are first xored with the usual ones. */
struct term_listing {
    uint64_t entries[256]; /* four of 16 bits */
    uint8_t counts[256];
};

static void make_term_listing(struct term_listing *listing) {
    memset(listing, 0, sizeof *listing);
    for (int byte = 0; byte < 256; byte++)
        for (int place = 0; place < 4; place++) {
            uint64_t change = byte >> 2 * place & 3, entry = 3 * place + change - 1;
            if (change) listing->entries[byte] |= entry << 16 * listing->counts[byte]++;
        }
}

INLINE int usual_code(const struct term_job *job, int64_t marker) {
    return job->usual[marker / 4] >> 2 * (marker % 4) & 3;
}

/* Each left code's four terms, by the right code. */
INLINE const int32_t *terms_of(const struct term_job *job, int64_t block, int64_t marker) {
    return job->terms + 16 * (block * 4 * job->right->width + marker);
}

/* The ranges of the entries for the packed bytes from `at` to `end`. */
APART void measure_terms(const struct term_job *job, int64_t at, int64_t end) {
    struct term_range *range = job->ranges;
    for (int64_t marker = 4 * at; marker < 4 * end; marker++)
        for (int usual = usual_code(job, marker), change = 1; change < 4; change++, range++) {
            int64_t low = 0, high = 0;
            for (int64_t block = 0; block < job->right->blocks; block++) {
                const int32_t *terms = terms_of(job, block, marker);
                int64_t lowest = 0, highest = 0; /* with a missing call */
                EACH(code, 3) {
                    int64_t difference = (int64_t)terms[4 * (usual ^ change) + code] - terms[4 * usual + code];
                    lowest = least(lowest, difference), highest = -least(-highest, -difference);
                }
                low += lowest, high += highest;
            }
            *range = (struct term_range){low, high - low};
        }
}

/* Ends the segment that begins at `list` and whose offsets end at `next`. An empty one is left out. */
INLINE uint16_t *end_segment(uint16_t *list, uint16_t *next, int64_t row) {
    EACH(i, TERM_GROUP) next[i] = NO_TERMS * TERM_UNIT;
    list[0] = (uint32_t)(next - list - 2 + TERM_GROUP - 1) / TERM_GROUP, list[1] = row;
    return list[0] ? list + 2 + list[0] * TERM_GROUP : list;
}

/* One row's segments. Entries without a spread are all zeros, so a limb that few markers have is cheap. */
INLINE uint16_t *cut_list(const struct term_job *job, const struct term_range *ranges, const uint16_t *entry,
                          const uint16_t *end, int64_t row, uint16_t *list) {
    uint16_t *next = list + 2;
    int64_t spread = 0, leasts = 0;
    for (; entry < end; entry++) {
        struct term_range range = ranges[*entry];
        if (__builtin_expect((spread += range.spread) >> 32, 0))
            list = end_segment(list, next, row), next = list + 2, spread = range.spread;
        *next = *entry * TERM_UNIT, next += range.spread != 0, leasts += range.least;
    }
    job->leasts[row] += leasts;
    return end_segment(list, next, row);
}

/* The lists of all left rows for the packed bytes from `at` to `end`. Returns where the next ones go. */
APART uint16_t *list_terms(const struct term_job *job, const struct term_listing *listing, int64_t at,
                           int64_t end, uint16_t *list) {
    const uint64_t each = 0x0001000100010001;
    int only_missing = job->left->coding[0]; /* CALLED, not DOSAGE: every genotype is then read as 0 */
    for (int64_t row = 0; row < job->left->height; row++) {
        const uint8_t *packed = job->left->rows[row];
        __builtin_prefetch(job->left->rows[row + AHEAD] + end - 1);
        uint16_t entries[4 * TERM_RUN], *next = entries;
        for (int64_t byte = at; byte < end; byte++) {
            uint8_t codes = only_missing ? (packed[byte] & packed[byte] >> 1 & 0x55) * 3 : packed[byte];
            uint8_t changes = codes ^ job->usual[byte];
            uint64_t four = listing->entries[changes] + (byte - at) * 12 * each;
            memcpy(next, &four, sizeof four);
            next += listing->counts[changes];
        }
        list = cut_list(job, job->ranges + 12 * (at % TERM_SLAB), entries, next, row, list);
    }
    *list = 0;
    return list + 1;
}

/* Transposes one slab of a panel's rows into `codes`. Rows past the last have missing calls. */
APART void read_panel(const struct term_job *job, int64_t panel, int64_t at, int64_t end) {
    const struct share *right = job->right;
    for (int64_t part = 0; part < right->blocks * TERM_PANEL; part++) {
        int64_t block = part / TERM_PANEL, top = (panel * TERM_PANEL + part % TERM_PANEL) * LANES;
        for (int64_t byte = at; byte < end; byte += WIDTH) {
            vec *x = job->codes + part * (TERM_SLAB / 4) + (byte - at) / 4;
            for (int64_t i = 0, row = top; i < LANES; i++, row++) {
                const uint8_t *const *rows = right->rows + row * right->blocks + block;
                if (row >= right->height) x[i] = all(-1);
                else x[i] = read_packed(rows[0], rows[LANES], byte, right->width);
            }
            transpose(x);
        }
    }
}

/* For each lane, the one of four terms that its lowest two bits choose. */
INLINE vec choose_term(const int32_t four[4], vec codes) {
    return (vec)OP(permutevar_ps)((floats)each_lane(_mm_loadu_si128((const __m128i *)four)), codes);
}

/* The lanes of `x` are unsigned. */
INLINE void widen(struct wide *sums, vec x) {
    sums->both = OP(add_epi64)(sums->both, x);
    sums->upper = OP(add_epi64)(sums->upper, OP(srli_epi64)(x, 32));
}

INLINE int64_t wide_lane(const struct wide *sums, int lane) {
    uint64_t upper = sums->upper[lane / 2];
    return lane % 2 ? upper : (uint64_t)sums->both[lane / 2] - (upper << 32);
}

/* Makes the table for the bytes from `at` to `end`, and adds their terms, plus 2³¹, to the usual row's sums. */
APART void make_term_table(const struct term_job *job, int64_t at, int64_t end, struct wide *usual_sums) {
    for (int64_t marker = 4 * at; marker < 4 * end; marker++) {
        int usual = usual_code(job, marker);
        const struct term_range *ranges = job->ranges + 3 * (marker % (4 * TERM_SLAB));
        vec *entries = job->table + 3 * (marker - 4 * at) * TERM_PANEL;
        EACH(v, TERM_PANEL) {
            vec x[4] = {all(0), all(ranges[0].least), all(ranges[1].least), all(ranges[2].least)};
            EACH(change, 4) x[change] = subtract(all(0), x[change]);
            for (int64_t block = 0; block < job->right->blocks; block++) {
                const int32_t *terms = terms_of(job, block, marker);
                const vec *words = job->codes + (block * TERM_PANEL + v) * (TERM_SLAB / 4);
                vec codes = OP(srlv_epi32)(words[marker / 16 % (TERM_SLAB / 4)], all(2 * (marker % 16)));
                EACH(change, 4) x[change] = add(x[change], choose_term(terms + 4 * (usual ^ change), codes));
            }
            widen(usual_sums + v, x[0] ^ all(INT32_MIN));
            EACH(other, 3) entries[other * TERM_PANEL + v] = subtract(x[other + 1], x[0]);
        }
    }
}

/* The innermost loop: each segment adds the entries that it lists. Returns where the next run's begin. */
APART const uint16_t *add_terms(const vec *table, const uint16_t *list, struct wide *sums) {
    for (int groups; (groups = *list++);) {
        struct wide *own = sums + *list++ * TERM_PANEL;
        vec x[TERM_PANEL] = {0};
        for (; groups; groups--, list += TERM_GROUP)
            EACH(i, TERM_GROUP) {
                const vec *entry = (const vec *)((const uint64_t *)table + list[i]);
                __asm__("" : "+r"(entry)); /* or GCC makes every load an indexed one, which is slower */
                EACH(v, TERM_PANEL) x[v] = add(x[v], entry[v]);
            }
        EACH(v, TERM_PANEL) widen(own + v, x[v]);
    }
    return list;
}

INLINE void add_term_slab(const struct term_job *job, const struct term_listing *listing, int64_t at,
                          int64_t end) {
    int64_t rows = job->left->height;
    uint16_t *room = job->lists;
    measure_terms(job, at, end);
    for (int64_t run = at; run < end; run += TERM_RUN)
        room = list_terms(job, listing, run, least(run + TERM_RUN, end), room);
    for (int64_t panel = 0; panel * TERM_PANEL * LANES < job->right->height; panel++) {
        struct wide *sums = job->sums + panel * (rows + 1) * TERM_PANEL;
        const uint16_t *list = job->lists;
        read_panel(job, panel, at, end);
        for (int64_t run = at; run < end; run += TERM_RUN) {
            make_term_table(job, run, least(run + TERM_RUN, end), sums + rows * TERM_PANEL);
            list = add_terms(job->table, list, sums);
        }
    }
}

INLINE void store_terms(const struct term_job *job, const struct residues *out) {
    int64_t rows = job->left->height, excess = 4 * job->left->width << 31;
    for (int64_t row = 0; row < rows; row++)
        for (int64_t column = 0, *to = (int64_t *)(out->first + row * out->stride); column < job->right->height;
             column++) {
            int64_t v = column / LANES, lane = column % LANES;
            const struct wide *first = job->sums + v / TERM_PANEL * (rows + 1) * TERM_PANEL + v % TERM_PANEL;
            to[column] = wide_lane(first + rows * TERM_PANEL, lane) - excess + job->leasts[row] +
                         wide_lane(first + row * TERM_PANEL, lane);
        }
}

/* `left` is one block, of under 2¹⁶ rows. Each block of `right` has terms of its own, and `out` gets the sum
 * over all blocks in 64 bits. */
int ENTRY(sum_terms)(const struct share *left, const struct share *right, const int32_t *terms,
                     const uint8_t *usual, const struct residues *out, const int32_t *stop) {
    struct term_job job = {left, right, terms, usual};
    int64_t sums = 2 * parts(right->height, TERM_PANEL * LANES) * (left->height + 1) * TERM_PANEL;
    int64_t table = (NO_TERMS + 1) * TERM_PANEL, codes = right->blocks * TERM_PANEL * (TERM_SLAB / 4);
    int64_t leasts = parts(8 * left->height, WIDTH), ranges = 12 * TERM_SLAB * sizeof *job.ranges / WIDTH;
    /* Room for every entry to be a segment. Little of it is ever touched. */
    int64_t lists = (4 * TERM_SLAB * left->height + 1) * (2 + TERM_GROUP) + TERM_SLAB / TERM_RUN;
    vec *room = allocate((sums + table + leasts + codes + ranges) * WIDTH + 2 * lists);
    if (!room) return NO_MEMORY;
    memset(room, 0, (sums + table + leasts) * WIDTH);
    job.sums = (struct wide *)room, job.table = room + sums, job.leasts = (int64_t *)(job.table + table);
    job.codes = job.table + table + leasts, job.ranges = (struct term_range *)(job.codes + codes);
    job.lists = (uint16_t *)(job.codes + codes + ranges);

    struct term_listing listing;
    make_term_listing(&listing);
    int64_t at = 0;
    for (; at < left->width && !told_to_stop(stop); at += TERM_SLAB)
        add_term_slab(&job, &listing, at, least(at + TERM_SLAB, left->width));
    if (at >= left->width) store_terms(&job, out);
    free(job.sums);
    return at >= left->width ? DONE : STOPPED;
}

/* The form BITS: products of genotypes with no multiplication, as sums of products of single bits.
 *
 * With the planes of planes.h, of a left row and (primed) of a right one,
 *
 *     t·t′ = ONES·ONES′ + 2·TWOS·ANY′ + 2·ANY·TWOS′.
 *
 * In each of these three *terms*, the sparser side's row becomes a list of markers, and the other side a
 * table. Counting the bits of the listed entries then gives that row's sums with up to 1,024 others. If a
 * missing call is in ANY alone, the same sum less 2·TWOS + 2·TWOS′ is KING's HETHET - 2·IBS0.
 *
 * The time goes into fetching entries from the L2 cache. So a few rows are listed together, as a *group*. It
 * has a list for each *subset* of its rows, of the markers that just those have. An entry is then fetched
 * once for the group, and a row's counter is the sum of the counters of the subsets that it is in.
 *
 * In a share of several blocks, one row of each block makes a group. Subsets whose weights cancel are
 * skipped.
 */
#pragma once
#include "counting.h"

enum { LARGEST_GROUP = 4, SUBSETS = 1 << LARGEST_GROUP };

/* A side, with the sums of the terms that it lists. They are right modulo 2³². */
struct listed {
    struct side side;
    struct bit_listing listing;
    int across,
        depth;     /* the vectors in a digit, which has a bit for each row of the other side; most digits */
    vec *planes;   /* of this slab: [plane][row][block][vectors] */
    vec *counters; /* [row][depth][across] */
    int64_t
        reach[MOST_ROWS]; /* a bound on each counter. Digits above those of the bound are not yet written */
    vec totals[MOST_ROWS / LANES], offsets[MOST_ROWS / LANES];
};

struct bit_job {
    struct listed sides[2];
    struct markers markers;
    int64_t weight;                                     /* of all markers, with the padding */
    uint16_t lists[SLAB + SUBSETS * STEP + LIST_SLACK]; /* of one group, which have no marker in common */
    vec carries[(SLAB / STEP + STEP) * WIDEST], counters[SUBSETS][SLAB_DIGITS * WIDEST + 1];
    union {
        vec table[(SLAB + 1) * WIDEST] __attribute__((aligned(128)));
        vec squares[32][32][LANES]; /* in the end: the right side's sums for VECTOR_BITS x VECTOR_BITS
                                       entries, transposed */
    };
};

INLINE vec *counter_of(const struct listed *own, int64_t row) {
    return own->counters + row * own->depth * own->across;
}

INLINE int digits_used(const struct listed *own, int64_t row) {
    return least(32, digits_of(own->reach[row]));
}

/* Adds a multiple of a counter to a row's. To take it away, its complement is added, and an offset put right.
 */
INLINE void add_to_row(struct listed *own, int64_t row, const vec *counter, int digits, int weight,
                       int across) {
    vec *to = counter_of(own, row);
    int64_t most = (1 << digits) - 1;
    int before = digits_used(own, row);
    own->reach[row] += abs(weight) * most;
    int used = digits_used(own, row);
    for (int i = before * across; i < used * across; i++) to[i] = all(0);
    if (weight < 0) own->side.offsets[row] += weight * most;
    for (int bits = abs(weight); bits; bits &= bits - 1) {
        int shift = __builtin_ctz(bits);
        add_counter(to + shift * across, used - shift, counter, digits, all(-(weight < 0)), across);
    }
}

/* Whether the subset's markers add nothing to any row. */
INLINE int cancels(const struct share *share, int subset) {
    int sums[LARGEST_GROUP] = {0};
    EACH(i, LARGEST_GROUP) sums[i / share->blocks] += (subset >> i & 1) * weight_of(share, i % share->blocks);
    return !(sums[0] | sums[1] | sums[2] | sums[3]);
}

/* Makes the lists of `size` sources, end to end, but for the subsets in `skipped`. Returns their total
 * length. */
APART int list_group(struct bit_job *job, const struct bit_listing *listing, const vec *plane, int size,
                     int skipped, int lengths[SUBSETS]) {
    vec subsets[SUBSETS][SLAB_VECTORS];
    int vectors = job->markers.vectors, listed = 0;
    for (int v = 0; v < vectors; v++) subsets[0][v] = all(-1);
    for (int i = 0; i < size; i++, plane += vectors) {
        for (int subset = 0; subset < 1 << i; subset++)
            for (int v = 0; v < vectors; v++)
                subsets[subset][v] ^= subsets[subset | 1 << i][v] = subsets[subset][v] & plane[v];
    }
    uint16_t *list = job->lists;
    for (int subset = 1; subset < 1 << size; subset++) {
        lengths[subset] = skipped >> subset & 1 ? 0 : list_bits(listing, subsets[subset], vectors, list);
        listed += lengths[subset], list += round_up(lengths[subset], STEP);
    }
    return listed;
}

/* Adds `weight` times the product of a plane of `own` with the table. `share` weighs the plane's sources. */
INLINE void add_groups(struct bit_job *job, struct listed *own, const struct share *share, const vec *plane,
                       int group, int weight, int across) {
    int blocks = share->blocks, sources = share->height * blocks, skipped = 0, lengths[SUBSETS];
    for (int subset = 1; subset < 1 << group; subset++) skipped |= cancels(share, subset) << subset;
    for (int first = 0; first < sources; first += group) {
        int size = least(group, sources - first);
        int digits = digits_of(
            list_group(job, &own->listing, plane + first * job->markers.vectors, size, skipped, lengths));
        if (!digits) continue;
        const uint16_t *list = job->lists;
        for (int subset = 1; subset < 1 << size; list += round_up(lengths[subset++], STEP)) {
            struct wanted soon[2];
            EACH(i, 2) soon[i].next = soon[i].end = (const uint8_t *)list;
            if (subset <= size) {
                int64_t source = first + subset - 1,
                        row = least((source + group) / blocks, share->height - 1);
                soon[0].next = (const uint8_t *)(plane + (source + 2 * group) * job->markers.vectors);
                soon[0].end = soon[0].next + job->markers.vectors * WIDTH;
                soon[1].next = (const uint8_t *)counter_of(own, row);
                soon[1].end = soon[1].next + (digits_used(own, row) + 1) * across * WIDTH;
            }
            count(job->table, list, lengths[subset], across, job->carries, job->counters[subset], digits,
                  soon);
        }
        /* The last source takes the subsets that it is in. They then merge with those that it is not in. */
        for (int i = size - 1; i >= 0; i--) {
            vec *sum = job->counters[1 << i];
            for (int others = 1; others < 1 << i; others++) {
                const vec *shared = job->counters[others | 1 << i];
                add_counter(sum, digits, shared, digits, all(0), across);
                add_counter(job->counters[others], digits, shared, digits, all(0), across);
            }
            add_to_row(own, (first + i) / blocks, sum, digits, weight * weight_of(share, i % blocks), across);
        }
    }
}

APART void add_plane(struct bit_job *job, struct listed *own, const struct share *share, const vec *plane,
                     int rows, int weight) {
    EACH(i, WIDEST) /* so that each width has loops of its own */
        if (own->across == i + 1) add_groups(job, own, share, plane, rows * share->blocks, weight, i + 1);
}

INLINE vec *plane_of(const struct bit_job *job, int side, int plane) {
    return job->sides[side].planes + plane * sources_of(job->sides[side].side.share) * job->markers.vectors;
}

APART void read_slab(const struct bit_job *job, int side) {
    const struct side *own = &job->sides[side].side;
    int others = sum_of_weights(job->sides[!side].side.share);
    vec *out = plane_of(job, side, 0);
    int64_t gap = plane_of(job, side, 1) - out;
    for (int64_t row = 0; row < own->share->height; row++)
        for (int64_t block = 0; block < own->share->blocks; block++, out += job->markers.vectors)
            make_planes(own, &job->markers, row, block, others, out, gap);
}

/* One term in one slab: side `lister` lists a plane, `rows` at a time, and the other side has one in tables.
 */
APART void add_term(struct bit_job *job, int lister, int listed, int tabled, int rows) {
    struct listed *own = job->sides + lister;
    const struct side *other = &job->sides[!lister].side;
    for (int64_t block = 0; block < other->share->blocks; block++) {
        int weight = job->markers.weight * weight_of(other->share, block) * (listed == ONES ? 1 : 2);
        make_bit_table(other->share, plane_of(job, !lister, tabled), job->markers.vectors, block, own->across,
                       job->table);
        add_plane(job, own, own->side.share, plane_of(job, lister, listed), rows, weight);
    }
}

/* Whether the left is one block less another, and the right the sum of two. */
INLINE int is_difference_by_sum(const struct share *left, const struct share *right) {
    return left->blocks == 2 && right->blocks == 2 && !is_king(left) && weight_of(left, 0) == 1 &&
           weight_of(left, 1) == -1 && weight_of(right, 0) == 1 && weight_of(right, 1) == 1;
}

/* Puts the planes of the difference d and the sum s in place of those of their blocks.
 *
 *     left    ONES: d = 1, d = -1     TWOS: d = 2, d = -2     ANY: d is odd, d < 0
 *     right   ONES: s's two low bits  TWOS: its third bit, as the plane of a share of one block */
APART void mix_planes(const struct bit_job *job) {
    int64_t vectors = job->markers.vectors;
    for (int side = 0; side < 2; side++) {
        const struct share *share = job->sides[side].side.share;
        vec *ones = plane_of(job, side, ONES), *twos = plane_of(job, side, TWOS),
            *any = plane_of(job, side, ANY);
        for (int64_t row = 0; row < share->height; row++)
            for (int64_t v = 0, i = 2 * row * vectors, j = i + vectors; v < vectors; v++, i++, j++) {
                vec one = ones[i], two = twos[i], other_one = ones[j], other_two = twos[j];
                if (side == 0) {
                    vec zero = ~(one | two), other_zero = ~(other_one | other_two);
                    ones[i] = (one & other_zero) | (two & other_one), twos[i] = two & other_zero;
                    ones[j] = (other_one & zero) | (other_two & one), twos[j] = other_two & zero;
                    any[i] = one ^ other_one, any[j] = ones[j] | twos[j];
                } else {
                    ones[i] = one ^ other_one, ones[j] = (one & other_one) | (two ^ other_two);
                    twos[row * vectors + v] = two & other_two;
                }
            }
    }
}

/* One slab of the first spare of the 2 x 2 code, with fewer entries and lists than block by block. Half of
 * all differences are 0, and they meet only the low bits of s. Its third bit is rare, and so is listed. */
APART void add_difference_by_sum(struct bit_job *job, int rows) {
    struct listed *left = job->sides, *right = left + 1;
    const struct share *difference = left->side.share, *sum = right->side.share;
    int vectors = job->markers.vectors, weight = job->markers.weight;
    mix_planes(job);
    for (int bit = 0; bit < 2; bit++) {
        make_bit_table(sum, plane_of(job, 1, ONES), vectors, bit, left->across, job->table);
        add_plane(job, left, difference, plane_of(job, 0, ONES), rows, weight << bit);
        add_plane(job, left, difference, plane_of(job, 0, TWOS), 1, 2 * weight << bit);
    }
    static const struct {
        int plane, block, weight;
    } of_d[] = {{ANY, 0, 1}, {TWOS, 0, 2}, {ANY, 1, -2}};
    const struct share third_bits = {.height = sum->height, .blocks = 1};
    for (int i = 0; i < 3; i++) {
        make_bit_table(difference, plane_of(job, 0, of_d[i].plane), vectors, of_d[i].block, right->across,
                       job->table);
        add_plane(job, right, &third_bits, plane_of(job, 1, TWOS), 1, 4 * weight * of_d[i].weight);
    }
}

/* LANES rows' counters as numbers, for VECTOR_BITS rows of the other side: out[c][i] is row top + i with the
 * c-th LANES of those. */
INLINE void read_counters(const struct listed *own, int64_t top, int a, vec out[32][LANES + 1]) {
    for (int i = 0; i < LANES; i++) {
        vec digits[32];
        int used = digits_used(own, top + i);
        EACH(digit, 32)
            digits[digit] = digit < used ? counter_of(own, top + i)[digit * own->across + a] : all(0);
        transpose_bits(digits, out[0] + i, LANES + 1);
    }
}

/* Adds both sides' sums for up to VECTOR_BITS x VECTOR_BITS entries, and stores their residues. */
APART void store_square(struct bit_job *job, const struct listed *left, const struct listed *right,
                        int64_t top, int64_t first, int32_t prime, const struct residues *out) {
    const struct side sides[2] = {left->side, right->side};
    int64_t height = least(VECTOR_BITS, sides[0].share->height - top),
            breadth = least(VECTOR_BITS, sides[1].share->height - first);
    int32_t markers = job->weight;
    struct field field = field_of(prime);
    struct residues to = *out;
    vec numbers[32][LANES + 1];
    for (int column = 0; column < breadth; column += LANES) {
        read_counters(right, first + column, top / VECTOR_BITS, numbers);
        for (int c = 0; c < parts(height, LANES); c++) {
            vec x[LANES];
            EACH(i, LANES) x[i] = numbers[c][i];
            transpose(x);
            EACH(i, LANES) job->squares[c][column / LANES][i] = x[i];
        }
    }
    for (int row = 0; row < height; row++) {
        if (row % LANES == 0) {
            read_counters(left, top + row, first / VECTOR_BITS, numbers);
            for (int c = 0; c < parts(breadth, LANES); c++)
                EACH(i, LANES) numbers[c][i] = add(numbers[c][i], job->squares[row / LANES][c][i]);
        }
        for (int column = 0; column < breadth; column += LANES) {
            vec x = from_recoded(sides, sides + 1, markers, top + row, first + column,
                                 numbers[column / LANES][row % LANES]);
            __builtin_prefetch(to.first + (top + row + 4) * to.stride + (first + column) * to.size, 1, 2);
            store_residues(&to, top + row, first + column, near_residue(x, prime, field), breadth - column);
        }
    }
}

INLINE int has_twos(const struct side *side) { return memchr(side->u, 2, 4) != NULL; }

INLINE int64_t size_of(const struct share *share) {
    int64_t size = 0;
    for (int64_t block = 0; block < share->blocks; block++) size += abs(weight_of(share, block));
    return size;
}

/* Each side has up to MOST_ROWS rows, and a group up to LARGEST_GROUP sources. */
APART int multiply_by_bits(const struct arithmetic *how, const struct share *left, const struct share *right,
                           const struct residues *out, int transposed, const int32_t *stop) {
    int64_t weight = 0;
    for (int64_t first = 0; first < 4 * left->width; first += VECTOR_BITS)
        weight += VECTOR_BITS * (int64_t)(how->weights ? how->weights[first / WEIGHED] : 1);
    /* `add_to_row` bounds a counter by under twice its group's markers. The terms' weights add up to 5, and
     * `add_difference_by_sum` adds no more. */
    int depth = least(32, digits_of(2 * weight * 5 * size_of(left) * size_of(right))) | 1;
    int across[2] = {parts(right->height, VECTOR_BITS), parts(left->height, VECTOR_BITS)};
    int64_t planes[2] = {3 * SLAB_VECTORS * sources_of(left), 3 * SLAB_VECTORS * sources_of(right)};
    int64_t vectors[2] = {planes[0] + left->height * depth * across[0],
                          planes[1] + right->height * depth * across[1]};
    struct bit_job *job = how->scratch;
    if (sizeof *job + (vectors[0] + vectors[1]) * WIDTH > SCRATCH_BYTES) return NO_MEMORY;
    for (int i = 0; i < 2; i++) {
        struct listed *own = memset(job->sides + i, 0, sizeof *own);
        own->side = side_of(i ? right : left, (int32_t *)own->totals, (int32_t *)own->offsets);
        own->across = across[i], own->depth = depth;
        own->planes = (vec *)(job + 1) + i * vectors[0], own->counters = own->planes + planes[i];
        make_bit_listing(&own->listing, own->across);
        own->side.base *= sum_of_weights(own->side.share);
    }
    job->weight = weight;
    int turns = has_twos(&job->sides[0].side), any_twos = turns || has_twos(&job->sides[1].side);
    for (int64_t at = 0; at < left->width && !told_to_stop(stop); at += job->markers.vectors * 2 * WIDTH) {
        turn_markers(&job->sides[0].side, at, how->weights, &job->markers);
        EACH(i, 2) read_slab(job, i);
        if (is_difference_by_sum(left, right)) {
            add_difference_by_sum(job, how->group);
            continue;
        }
        add_term(job, 0, ONES, ONES, how->group);
        if (turns) add_term(job, 0, TWOS, ANY, 1);
        if (any_twos) add_term(job, 1, TWOS, ANY, 1);
    }
    int status = told_to_stop(stop) ? STOPPED : DONE;
    const struct listed *down = job->sides + transposed, *along = job->sides + !transposed;
    for (int64_t top = 0; status == DONE && top < down->side.share->height; top += VECTOR_BITS)
        for (int64_t first = 0; first < along->side.share->height; first += VECTOR_BITS)
            store_square(job, down, along, top, first, how->prime, out);
    return status;
}

/* The shares of the markers that are in the planes ONES and TWOS, by a few rows of two slabs. */
int ENTRY(bit_densities)(const struct share *share, double out[2]) {
    int32_t totals[4] = {0}, offsets[4] = {0};
    int64_t slabs = parts(share->width, SLAB / 4), markers = 1, counts[2] = {0};
    struct side side = side_of(share, totals, offsets);
    struct markers slab;
    for (int64_t at = 0; at < share->width; at += parts(slabs, 2) * (SLAB / 4)) {
        turn_markers(&side, at, NULL, &slab);
        for (int64_t row = 0; row < least(4, share->height); row++, markers += VECTOR_BITS * slab.vectors) {
            vec planes[3][SLAB_VECTORS];
            make_planes(&side, &slab, row, 0, 0, planes[0], SLAB_VECTORS);
            for (int v = 0; v < slab.vectors; v++)
                EACH(word, WIDTH / 8)
                    EACH(plane, 2) counts[plane] += __builtin_popcountll(planes[plane][v][word]);
        }
    }
    EACH(plane, 2) out[plane] = (double)counts[plane] / markers;
    return DONE;
}

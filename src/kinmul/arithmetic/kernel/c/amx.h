/* The form AMX: shares as signed bytes, multiplied by Intel's matrix unit.
 *
 * Its time does not depend on the genotypes or on the weights, so a spare's product costs about what a raw
 * one does. A *register* of the unit has 16 vectors. Two from each side make a *square* of 32 x 32 sums, and
 * take 64 markers in a *step*. For each slab, a band of right rows is unpacked into the L2 cache. Then one
 * *strip* of 32 left rows after another is unpacked into the L1 cache, and passes by it.
 */
#pragma once
#include "field.h"
#include "side.h"

#if KNOWS_AMX && WIDTH == 64
enum {
    AMX_SLAB = 4,       /* packed vectors, so that a strip has 32 KiB */
    AMX_COLUMNS = 1024, /* in a band, which then has 1 MiB */
    AMX_ROWS = 1024,
    SIDE = 32,                    /* of a square */
    SQUARE = SIDE * SIDE / LANES, /* its vectors */
    AMX_STRIP = 4 * AMX_SLAB *
        SIDE,       /* vectors: [step][row] on the left, [step][half][four markers] on the right */
    AMX_BLOCKS = 8, /* the most in a share */
};

struct amx_side {
    const struct share *share;
    struct coding codings[AMX_BLOCKS]; /* times each block's weight */
};

struct amx_job {
    struct amx_side left, right;
    const int8_t *values;
    vec strip[AMX_STRIP], band[AMX_COLUMNS / SIDE][AMX_STRIP], square[SQUARE];
    vec sums[AMX_ROWS / SIDE][AMX_COLUMNS / SIDE][SQUARE];
};
_Static_assert(sizeof(struct amx_job) <= SCRATCH_BYTES, "it must fit the scratch space");

/* Packed bytes that will be unpacked next. They are asked for a line at a time, since a burst would stall. */
struct ahead {
    const uint8_t *const *row, *const *end;
    int64_t first, at, last;
};

INLINE struct ahead ahead_of(const struct share *share, int64_t top, int64_t rows, int64_t at) {
    int64_t end = at < share->width ? least(top + rows, share->height) : top;
    return (struct ahead){share->rows + top * share->blocks, share->rows + end * share->blocks, at, at,
                          at + AMX_SLAB * WIDTH};
}

INLINE void ask_for_line(struct ahead *next) {
    if (next->row >= next->end) return;
    __builtin_prefetch(*next->row + next->at, 0, 2);
    if ((next->at += WIDTH) > next->last) next->at = next->first, next->row++;
}

INLINE vec packed_at(const struct share *share, int64_t row, int64_t block, int64_t at) {
    const uint8_t *from = share->rows[least(row, share->height - 1) * share->blocks + block] + at;
    int64_t rest = share->width - at;
    return rest >= WIDTH ? OP(loadu_si512)(from) : OP(mask_loadu_epi8)(all(-1), (1ULL << rest) - 1, from);
}

INLINE void unpack_strip(const struct amx_side *side, int blocks, int64_t top, struct slab slab, vec *strip) {
    for (int row = 0; row < SIDE; row++)
        for (int v = 0; v < slab.vectors; v++) {
            vec bytes[4] = {0};
            for (int block = 0; block < blocks; block++) {
                vec packed = packed_at(side->share, top + row, block, slab.at + v * WIDTH);
                EACH(place, 4)
                    bytes[place] = OP(add_epi8)(bytes[place], unpack(side->codings[block], packed, place));
            }
            EACH(place, 4) strip[(4 * v + place) * SIDE + row] = bytes[place];
        }
}

APART void left_strip(struct amx_job *job, int64_t top, struct slab slab) {
    int blocks = job->left.share->blocks;
    EACH(i, 2) /* so that the usual shares have loops of their own */
        if (blocks == i + 1) unpack_strip(&job->left, i + 1, top, slab, job->strip);
    if (blocks > 2) unpack_strip(&job->left, blocks, top, slab, job->strip);
}

/* The unit wants the right side transposed. That is done while it is still packed, and so a quarter the size.
 */
APART void right_strip(const struct amx_job *job, int64_t top, struct slab slab, vec *strip) {
    const struct share *share = job->right.share;
    for (int half = 0; half < 2; half++, top += LANES)
        for (int v = 0; v < slab.vectors; v++)
            for (int block = 0; block < share->blocks; block++) {
                vec x[LANES], *out = strip + 4 * v * SIDE + half * LANES;
                struct coding coding = job->right.codings[block];
                EACH(i, LANES) x[i] = packed_at(share, top + i, block, slab.at + v * WIDTH);
                transpose(x);
                if (job->values) {
                    const __m128i *values = (const __m128i *)(job->values + 16 * (slab.at + v * WIDTH));
                    EACH(i, LANES)
                        EACH(place, 4) {
                            vec codes = (OP(srli_epi16)(x[i], 2 * place) & all(0x03030303)) | all(0x0C080400);
                            out[place * SIDE + i] =
                                OP(shuffle_epi8)(each_lane(_mm_loadu_si128(values + 4 * i + place)), codes);
                        }
                } else if (!block) {
                    EACH(i, LANES)
                        EACH(place, 4) out[place * SIDE + i] = unpack(coding, x[i], place);
                } else {
                    EACH(i, LANES)
                        EACH(place, 4)
                            out[place * SIDE + i] =
                                OP(add_epi8)(out[place * SIDE + i], unpack(coding, x[i], place));
                }
            }
}

/* The unit's instructions, in assembly so that the compiler knows that they use memory. */
#define UNIT_LOADS(how, n, from) __asm__ volatile(how " (%0,%1,1), %%tmm" #n::"r"(from), "r"(64L) : "memory")
#define UNIT_STORES(n, to)                                                                                   \
    __asm__ volatile("tilestored %%tmm" #n ", (%0,%1,1)" ::"r"(to), "r"(64L) : "memory")
#define UNIT_ADDS(n, a, b) __asm__ volatile("tdpbssd %tmm" #b ", %tmm" #a ", %tmm" #n)

/* Adds a slab to a square's sums, which are [upper or lower][left or right][row], or begins them. */
INLINE void add_square(const vec *left, const vec *right, int steps, int begins, vec *sums,
                       struct ahead next[2], const vec *next_sums) {
    if (begins) __asm__ volatile("tilezero %tmm0; tilezero %tmm1; tilezero %tmm2; tilezero %tmm3");
    else {
        UNIT_LOADS("tileloaddt1", 0, sums);
        UNIT_LOADS("tileloaddt1", 1, sums + 16);
        UNIT_LOADS("tileloaddt1", 2, sums + 32);
        UNIT_LOADS("tileloaddt1", 3, sums + 48);
    }
    for (int step = 0; step < steps; step++, left += SIDE, right += SIDE) {
        UNIT_LOADS("tileloadd", 4, left);
        UNIT_LOADS("tileloaddt1", 6, right);
        UNIT_ADDS(0, 4, 6);
        UNIT_LOADS("tileloaddt1", 7, right + LANES);
        UNIT_ADDS(1, 4, 7);
        UNIT_LOADS("tileloadd", 5, left + LANES);
        UNIT_ADDS(2, 5, 6);
        UNIT_ADDS(3, 5, 7);
        EACH(i, 2) ask_for_line(next), ask_for_line(next + 1);
        if (step < 16)
            EACH(i, 4) __builtin_prefetch(next_sums + 4 * step + i, 0, 2);
    }
    UNIT_STORES(0, sums);
    UNIT_STORES(1, sums + 16);
    UNIT_STORES(2, sums + 32);
    UNIT_STORES(3, sums + 48);
}

APART void store_strip(const vec *sums, int64_t top, int64_t rows, int64_t first, int64_t columns,
                       int32_t prime, const struct residues *out) {
    struct field field = field_of(prime);
    struct residues to = *out;
    for (int row = 0; row < rows; row++)
        for (int column = 0; column < columns; column += LANES) {
            vec x = sums[column / SIDE * SQUARE + row / LANES * 32 + column % SIDE + row % LANES];
            __builtin_prefetch(to.first + (top + row + 2) * to.stride + (first + column) * to.size, 1, 2);
            store_residues(&to, top + row, first + column, near_residue(x, prime, field), columns - column);
        }
}

/* With weights, a slab ends where they change. */
INLINE struct slab amx_slab(const int32_t *weights, int64_t at, int64_t width) {
    int vectors = least(AMX_SLAB, parts(width - at, WIDTH));
    for (int v = 1; weights && v < vectors; v++)
        if (weights[4 * (at + v * WIDTH) / WEIGHED] != weights[4 * at / WEIGHED]) vectors = v;
    return (struct slab){at, vectors, 4 * vectors};
}

/* The sums of up to AMX_COLUMNS columns and AMX_ROWS rows, or of any number of rows if there is one slab. */
APART void add_band(struct amx_job *job, const struct arithmetic *how, int64_t top, int64_t rows,
                    int64_t first, int64_t columns, const struct residues *out, const int32_t *stop) {
    int64_t width = job->left.share->width, squares = parts(columns, SIDE);
    for (int64_t at = 0, end; at < width && !told_to_stop(stop); at = end) {
        struct slab slab = amx_slab(how->weights, at, width);
        end = at + slab.vectors * WIDTH;
        for (int i = 0; i < squares; i++) right_strip(job, first + i * SIDE, slab, job->band[i]);
        struct ahead next[2] = {[1] = ahead_of(job->right.share, first, columns, end)};
        for (int64_t row = 0; row < rows; row += SIDE) {
            vec(*sums)[SQUARE] = job->sums[at || end < width ? row / SIDE : 0];
            left_strip(job, top + row, slab);
            next[0] = row + SIDE < rows ? ahead_of(job->left.share, top + row + SIDE, SIDE, at)
                                        : ahead_of(job->left.share, top, SIDE, end);
            for (int i = 0; i < squares; i++) {
                add_square(job->strip, job->band[i], slab.steps, !at || how->weights,
                           how->weights ? job->square : sums[i], next, sums[i + 1]);
                for (int v = 0; how->weights && v < SQUARE; v++)
                    sums[i][v] = add(at ? sums[i][v] : all(0),
                                     OP(mullo_epi32)(job->square[v], all(how->weights[4 * at / WEIGHED])));
            }
            if (end >= width)
                store_strip(*sums, top + row, least(SIDE, rows - row), first, columns, how->prime, out);
        }
    }
}

/* Every entry of both shares must fit a signed byte, and each have up to AMX_BLOCKS blocks. */
APART int multiply_by_amx(const struct arithmetic *how, const struct share *left, const struct share *right,
                          const struct residues *out, const int32_t *stop) {
    static const struct {
        uint8_t palette, unused[15];
        uint16_t bytes[16];
        uint8_t rows[16];
    } registers = {1, {0}, {64, 64, 64, 64, 64, 64, 64, 64}, {16, 16, 16, 16, 16, 16, 16, 16}};
    struct amx_job *job = how->scratch;
    job->left.share = left, job->right.share = right, job->values = how->values;
    EACH(i, 2) {
        struct amx_side *side = i ? &job->right : &job->left;
        for (int block = 0; block < side->share->blocks; block++) {
            int weight = weight_of(side->share, block);
            side->codings[block] = (struct coding){
                {nibble_table(side->share->coding, weight, 0), nibble_table(side->share->coding, 0, weight)}};
        }
    }
    int64_t most = !how->weights && left->width <= AMX_SLAB * WIDTH ? left->height : AMX_ROWS;
    int64_t rows = round_up(parts(left->height, parts(left->height, most)), SIDE);
    int64_t columns = round_up(parts(right->height, parts(right->height, AMX_COLUMNS)), SIDE);
    __asm__ volatile("ldtilecfg %0" ::"m"(registers));
    for (int64_t first = 0; first < right->height; first += columns)
        for (int64_t top = 0; top < left->height; top += rows)
            add_band(job, how, top, least(rows, left->height - top), first,
                     least(columns, right->height - first), out, stop);
    __asm__ volatile("tilerelease");
    return told_to_stop(stop) ? STOPPED : DONE;
}
#endif

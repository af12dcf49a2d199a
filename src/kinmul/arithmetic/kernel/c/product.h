/* left · rightᵀ modulo a prime. For each slab the whole left side is prepared once, and passes by one part
 * of the right side after another, each made into the L2 cache. The caller bounds the heights. */
#pragma once
#include "amx.h"
#include "bits/bits.h"
#include "bits/reorder.h"
#include "lines.h"
#include "lists.h"

enum { PANELS = 4 }; /* at a time: 520 KiB of 64-byte vectors */

struct product {
    const struct arithmetic *how;
    struct side left, right;
    const int32_t *stop;
    int64_t lines, panels; /* on the left and on the right; in LISTS, lists and tables */
    int cell;              /* vectors of sums that one line has with one panel */
    vec *sums;             /* [panels][lines][cell] */
    vec *left_room, *right_room, *spare;
};

INLINE int stopped(const struct product *p) { return told_to_stop(p->stop); }

INLINE vec *sums_at(const struct product *p, int64_t panel, int64_t line) {
    return p->sums + (panel * p->lines + line) * p->cell;
}

INLINE void add_slab_by_tiles(const struct product *p, struct slab slab) {
    for (int64_t line = 0; line < p->lines && !stopped(p); line++)
        left_line(&p->left, p->how, line, slab, p->left_room + line * (LINE / WIDTH));
    for (int64_t first = 0; first < p->panels && !stopped(p); first += PANELS) {
        int panels = least(PANELS, p->panels - first);
        for (int half = 0; half < 2 * panels; half++)
            right_half(&p->right, p->how, 2 * first + half, slab, p->spare, p->right_room + half * HALF);
        for (int64_t line = 0; line < p->lines; line += TILE)
            for (int panel = 0; panel < panels; panel++)
                add_tile(p->lines - line, p->how, (uint8_t *)p->left_room + line * LINE,
                         p->right_room + 2 * panel * HALF, slab.steps, sums_at(p, first + panel, line));
    }
}

/* Returns the span that suits the next slab. */
INLINE int add_slab_by_lists(const struct product *p, const struct listing *listing, struct slab slab) {
    int form = p->how->form, span = slab.vectors * WIDTH;
    struct choice choice;
    if (form == LISTS) slab = choose_markers(&p->left, slab, p->panels, &choice);
    uint16_t **ends = (uint16_t **)p->spare;
    ends[0] = (uint16_t *)p->left_room;
    for (int64_t row = 0; row < p->lines; row++) {
        make_lists(form, &p->left, listing, row, slab, ends + 2 * row);
        /* To take u′ away, its complement is added: 3 - u′, or in three bits 7 - u′. */
        p->left.offsets[row] -=
            (has_third_bit(p->right.share) ? 7 : 3) * (ends[2 * row + 2] - ends[2 * row + 1]);
    }
    for (int64_t panel = 0; panel < p->panels && !stopped(p); panel++) {
        make_table(&p->right, contents_of(form, &p->right, panel), slab, p->right_room);
        int last = panel + 1 == p->panels;
        struct contents coming = contents_of(form, &p->right, last ? 0 : panel + 1);
        int64_t top = coming.top + (coming.kind == THIRD_BITS) * COLUMNS; /* its first rows were just read */
        struct coming next = {p->right.share, top, slab.at + last * span, span};
        for (int64_t row = 0; row < p->lines; row++) {
            ask_ahead(&next, parts((row + 1) * COLUMNS, p->lines));
            add_lists(p->right_room, ends + 2 * row, p->cell, sums_at(p, panel, row));
        }
    }
    int dense = 3 * (ends[2 * p->lines] - ends[0]) > 4 * span * p->lines;
    return form == LISTS && dense ? DENSE_SPAN : LIST_SPAN;
}

INLINE int by_lists(int form) { return form == LISTS || form == DIFFERENCES; }

INLINE struct slab slab_at(int form, int64_t at, int64_t span, int64_t width) {
    int vectors = parts(least(span, width - at), WIDTH);
    return (struct slab){at, vectors, vectors * WIDTH * (form == SMALL || form == BYTES ? 1 : 2)};
}

INLINE void add_slabs(struct product *p) {
    /* 1,792 markers just fit in two rounds of quads, where 2,048 would begin a third. */
    static const int spans[] = {[LISTS] = LIST_SPAN, [DIFFERENCES] = LIST_SPAN, [QUADS] = 448,
                                [SMALL] = STEPS,     [BYTES] = STEPS,           [WORDS] = STEPS / 2,
                                [SPLIT] = STEPS / 2};
    int form = p->how->form;
    int64_t width = p->left.share->width;
    struct listing listing;
    if (by_lists(form)) make_listing(&listing);
    for (int64_t at = 0, span = spans[form]; at < width && !stopped(p);) {
        struct slab slab = slab_at(form, at, span, width);
        at += span;
        if (by_lists(form)) span = add_slab_by_lists(p, &listing, slab);
        else add_slab_by_tiles(p, slab);
    }
}

/* Vector number v of a row's sums, from the tables that `contents_of` lays out. */
INLINE vec list_sum(const struct product *p, int64_t row, int64_t v) {
    int64_t group = v / 16, first = group / 2 * 3;
    int place = 2 * (v % 16);
    if (!has_third_bit(p->right.share)) return counted(sums_at(p, group, row), p->cell, place, 3);
    vec low = counted(sums_at(p, first + group % 2 * 2, row), p->cell, place, 3);
    vec fours = counted(sums_at(p, first + 1, row), p->cell, place + group % 2, 1);
    return add(low, OP(slli_epi32)(fours, 2));
}

/* LANES entries of one row, not yet reduced. */
INLINE vec entries(const struct product *p, int64_t row, int64_t column) {
    int64_t v = column / LANES;
    int form = p->how->form;
    int32_t markers = 4 * round_up(p->left.share->width, WIDTH); /* with the padding */
    vec x;
    if (by_lists(form)) x = list_sum(p, row, v);
    else if (form == QUADS) /* Σuu′ = Σ(u - 1)(u′ - 1) + Σu′ + Σ(u - 1) */
        x = add(add(sums_at(p, v / 4, 0)[4 * row + v % 4], ((vec *)p->right.totals)[v]),
                all(p->left.totals[row] - markers));
    else x = row_sum(form, sums_at(p, v / 2, 0), row, v % 2);
    return form > SMALL ? x : from_recoded(&p->left, &p->right, markers, row, column, x);
}

INLINE void store_product(const struct product *p, const struct residues *out, int transposed) {
    struct field field = field_of(p->how->prime);
    int64_t height = p->left.share->height, breadth = p->right.share->height;
    for (int64_t top = 0; top < height; top += LANES)
        for (int64_t column = 0; column < breadth; column += LANES) {
            vec x[LANES];
            int rows = least(LANES, height - top), columns = least(LANES, breadth - column);
            for (int i = 0; i < LANES; i++)
                x[i] = i < rows ? residue(entries(p, top + i, column), field) : all(0);
            if (transposed) {
                transpose(x);
                for (int i = 0; i < columns; i++) store_residues(out, column + i, top, x[i], rows);
            } else
                for (int i = 0; i < rows; i++) store_residues(out, top + i, column, x[i], columns);
        }
}

/* The scratch space besides the sums, in vectors. */
struct room {
    int64_t left, right, spare;
};

INLINE struct room plan_tiles(struct product *p, const struct share *left, const struct share *right) {
    int fold = p->how->form == QUADS ? 2 : 1; /* rows in a line */
    p->lines = round_up(parts(left->height * (p->how->form == SPLIT ? 2 : 1), fold), THIRD);
    p->panels = parts(right->height, 2 * LANES * fold);
    p->cell = 2 * fold * fold;
    return (struct room){p->lines * (LINE / WIDTH), least(PANELS, p->panels) * 2 * HALF, HALF};
}

INLINE struct room plan_lists(struct product *p, const struct share *left, const struct share *right) {
    int depth = 8; /* a bit is counted up to twice for each marker, and once for each offset of padding */
    while ((8 * round_up(left->width, WIDTH) + 16 * parts(left->width, DENSE_SPAN)) >> depth) depth++;
    p->lines = left->height;
    p->panels = parts(right->height, COLUMNS);
    if (has_third_bit(right)) p->panels += parts(p->panels, 2);
    p->cell = depth;
    return (struct room){parts(2 * (p->lines * LONGEST_LIST + 32), WIDTH), ZEROS + 1,
                         parts((2 * p->lines + 1) * sizeof(void *), WIDTH)};
}

int ENTRY(product)(const struct arithmetic *how, const struct share *left, const struct share *right,
                   const struct residues *out, int64_t transposed, const int32_t *stop) {
    if (how->form == BITS) return multiply_by_bits(how, left, right, out, transposed, stop);
#if KNOWS_AMX && WIDTH == 64
    if (how->form == AMX) return multiply_by_amx(how, left, right, out, stop);
#endif
    struct product p = {.how = how, .stop = stop};
    struct room room = by_lists(how->form) ? plan_lists(&p, left, right) : plan_tiles(&p, left, right);
    int64_t sums = p.panels * p.lines * p.cell;
    int64_t right_totals = parts(right->height, LANES) + 4; /* with rows of padding */
    int64_t totals = right_totals + parts(left->height, LANES) + 1;
    int64_t zeroed = sums + 2 * totals; /* the offsets follow the totals */
    if (!(p.sums = allocate((zeroed + room.spare + room.right + room.left) * WIDTH))) return NO_MEMORY;
    memset(p.sums, 0, zeroed * WIDTH);
    vec *first = p.sums + sums, *second = first + right_totals;
    p.right = side_of(right, (int32_t *)first, (int32_t *)(first + totals));
    p.left = side_of(left, (int32_t *)second, (int32_t *)(second + totals));
    if (how->form == DIFFERENCES) set_difference_base(&p.left), set_three_bit_base(&p.right);
    if (how->form == SMALL) set_small_base(&p.left, 0), set_small_base(&p.right, 1);
    p.spare = p.sums + zeroed;
    p.right_room = p.spare + room.spare;
    p.left_room = p.right_room + room.right;

    add_slabs(&p);
    int status = stopped(&p) ? STOPPED : DONE;
    if (status == DONE) store_product(&p, out, transposed);
    free(p.sums);
    return status;
}

/* How long the lists for so many tables would be for each marker, by a few rows of a few slabs. */
int ENTRY(density)(int64_t form, const struct share *left, int64_t tables, double *out) {
    int64_t rows = least(4, left->height), slabs = parts(left->width, LIST_SPAN), listed = 0, markers = 0;
    int32_t totals[4] = {0}, offsets[4] = {0};
    struct side side = side_of(left, totals, offsets);
    for (int64_t at = 0; at < left->width; at += parts(slabs, 3) * LIST_SPAN) {
        vec above[LIST_SPAN / WIDTH], below[LIST_SPAN / WIDTH] = {0};
        struct choice choice;
        struct slab slab = slab_at(form, at, LIST_SPAN, left->width);
        if (form == LISTS) slab = choose_markers(&side, slab, tables, &choice);
        for (int64_t row = 0; row < rows; row++, markers += 4 * WIDTH * slab.vectors) {
            listed_row(form, &side, row, slab, above, below);
            for (int v = 0; v < slab.vectors; v++)
                listed += total(OP(sad_epu8)(add_places(above[v] | below[v]), all(0)));
        }
    }
    *out = markers ? (double)listed / markers : 0;
    return DONE;
}

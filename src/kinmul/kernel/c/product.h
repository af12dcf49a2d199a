/* left · rightᵀ modulo a prime. For each slab the whole left side is prepared once, and passes by one part
 * of the right side after another, each made into the L2 cache. The caller bounds the heights. */
#pragma once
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

INLINE int stopped(const struct product *p) { return __atomic_load_n(p->stop, __ATOMIC_RELAXED); }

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

INLINE void add_slab_by_lists(const struct product *p, const struct listing *listing, struct slab slab) {
    uint16_t **lists = (uint16_t **)p->spare;
    lists[0] = (uint16_t *)p->left_room;
    for (int64_t row = 0; row < p->lines; row++)
        lists[row + 1] = make_list(&p->left, listing, row, slab, lists[row]);
    for (int64_t panel = 0; panel < p->panels && !stopped(p); panel++) {
        make_table(&p->right, panel * COLUMNS, slab, p->right_room);
        int last = panel + 1 == p->panels;
        struct coming next = {p->right.share, last ? 0 : (panel + 1) * COLUMNS, slab.at + last * LIST_SPAN};
        for (int64_t row = 0; row < p->lines; row++) {
            ask_ahead(&next, parts((row + 1) * COLUMNS, p->lines));
            add_list(p->right_room, lists[row], lists[row + 1], p->cell, sums_at(p, panel, row));
        }
    }
}

INLINE void add_slabs(struct product *p) {
    /* 1,792 markers just fit in two rounds of quads, where 2,048 would begin a third. */
    static const int spans[] = {
        [LISTS] = LIST_SPAN, [QUADS] = 448, [BYTES] = STEPS, [WORDS] = STEPS / 2, [SPLIT] = STEPS / 2};
    int form = p->how->form;
    int64_t width = p->left.share->width;
    struct listing listing;
    if (form == LISTS) make_listing(&listing);
    for (int64_t at = 0; at < width && !stopped(p); at += spans[form]) {
        int vectors = parts(least(spans[form], width - at), WIDTH);
        struct slab slab = {at, vectors, vectors * WIDTH * (form == BYTES ? 1 : 2)};
        if (form == LISTS) add_slab_by_lists(p, &listing, slab);
        else add_slab_by_tiles(p, slab);
    }
}

/* LANES entries of one row, not yet reduced. */
INLINE vec entries(const struct product *p, int64_t row, int64_t column) {
    int64_t v = column / LANES;
    if (p->how->form > QUADS) return row_sum(p->how->form, sums_at(p, v / 2, 0), row, v % 2);
    int32_t markers = 4 * round_up(p->left.share->width, WIDTH); /* with the padding */
    vec x;
    if (p->how->form == LISTS) x = counted(sums_at(p, v / 16, row), p->cell, v % 16);
    else /* Σuu′ = Σ(u - 1)(u′ - 1) + Σu′ + Σ(u - 1) */
        x = add(add(sums_at(p, v / 4, 0)[4 * row + v % 4], ((vec *)p->right.totals)[v]),
                all(p->left.totals[row] - markers));
    return from_recoded(&p->left, &p->right, markers, row, column, x);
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
    int depth = 8; /* a bit is counted up to twice for each marker */
    while (8 * round_up(left->width, WIDTH) >> depth) depth++;
    p->lines = left->height;
    p->panels = parts(right->height, COLUMNS);
    p->cell = depth;
    return (struct room){parts(2 * (p->lines * LONGEST_LIST + 32), WIDTH), ZEROS + 1,
                         parts((p->lines + 1) * sizeof(void *), WIDTH)};
}

int ENTRY(product)(const struct arithmetic *how, const struct share *left, const struct share *right,
                   const struct residues *out, int64_t transposed, const int32_t *stop) {
    struct product p = {.how = how, .stop = stop};
    struct room room = how->form == LISTS ? plan_lists(&p, left, right) : plan_tiles(&p, left, right);
    int64_t sums = p.panels * p.lines * p.cell;
    int64_t right_totals = parts(right->height, LANES) + 4; /* with rows of padding */
    int64_t totals = right_totals + parts(left->height, LANES) + 1;
    if (!(p.sums = allocate((sums + totals + room.spare + room.right + room.left) * WIDTH))) return NO_MEMORY;
    memset(p.sums, 0, (sums + totals) * WIDTH);
    p.right = side_of(right, (int32_t *)(p.sums + sums));
    p.left = side_of(left, (int32_t *)(p.sums + sums + right_totals));
    p.spare = p.sums + sums + totals;
    p.right_room = p.spare + room.spare;
    p.left_room = p.right_room + room.right;

    add_slabs(&p);
    int status = stopped(&p) ? STOPPED : DONE;
    if (status == DONE) store_product(&p, out, transposed);
    free(p.sums);
    return status;
}

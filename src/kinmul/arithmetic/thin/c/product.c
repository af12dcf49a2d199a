/* Exact products of a resident share with a thin matrix of 24-bit integers. share.py says what each does.
 *
 * A share has outputs and terms: samples and markers, or the reverse. It is laid out so that one vector holds
 * four terms of each of 16 outputs, and is multiplied by four bytes of the thin matrix, broadcast.
 *
 *   codes    [slab][panel][32 lines][32 outputs] words. Bits 2p and up of byte i hold term 4p + i of the line
 *   bytes    [slab][panel][128 quartets][32 outputs] words. Byte i holds term i of the quartet
 *   entries  for a matrix that is mostly zero. They are found as output << 36 | term << 8 | value, and then
 *            sorted into cells
 */
#include "paths.h"

enum { PANEL = 32, SLAB = 512, LINES = SLAB / 16, QUARTETS = SLAB / 4, DIGITS = 3, GROUP = 4 };
enum { CODES, BYTES, ENTRIES };
enum { APART = SLAB + 64 }; /* rows of digits, so that they fall in different cache sets */
#define ONES 0x01010101u

struct form {
    int64_t kind, panels, weight, count;
    uint8_t coding[8];
    void *data;
};

/* Packed rows, and where they belong in the share. */
struct piece {
    const uint8_t *rows;
    int64_t height, width, stride, transposed, first_row;
};

INLINE uint32_t valued(uint32_t codes, const uint8_t *coding) {
    uint32_t low = codes & ONES, high = codes >> 1 & ONES;
    return (low & ~high) * coding[1] + (high & ~low) * coding[2] + (low & high) * coding[3];
}

/* `line` has terms 16·step and up of the panel's outputs. */
INLINE void emit(struct form *form, int64_t panel, int64_t step, const uint32_t *restrict line) {
    int64_t at = ((step / LINES * form->panels + panel) * LINES + step % LINES) * PANEL;
    if (form->kind == CODES) {
        memcpy((uint32_t *)form->data + at, line, 4 * PANEL);
    } else if (form->kind == BYTES) {
        uint32_t *restrict to = (uint32_t *)form->data + 4 * at;
        uint8_t coding[4];
        EACH(code, 4) coding[code] = form->coding[code] * form->weight;
        EACH(p, 4) FOR(i, PANEL) to[p * PANEL + i] += valued(line[i] >> 2 * p, coding);
    } else { /* the missing calls */
        uint64_t pairs[PANEL / 2], *to = (uint64_t *)form->data + form->count, *begin = to;
        memcpy(pairs, line, sizeof pairs);
        FOR(i, PANEL / 2) {
            for (uint64_t found = pairs[i] & pairs[i] >> 1 & 0x5555555555555555; found; found &= found - 1) {
                uint64_t bit = __builtin_ctzll(found), term = 16 * step + bit % 8 * 2 + bit / 8 % 4;
                *to++ = (panel * PANEL + 2 * i + bit / 32) << 36 | term << 8 | form->weight;
            }
        }
        form->count += to - begin;
    }
}

/* Copies a rectangle of the piece, with zeros past its edges. */
INLINE void take(const struct piece *piece, int64_t top, int64_t left, int height, int width, uint8_t *to) {
    if (top + height <= piece->height && left + width <= piece->width) {
        FOR(r, height) memcpy(to + r * width, piece->rows + (top + r) * piece->stride + left, width);
        return;
    }
    memset(to, 0, height * width);
    FOR(r, SMALLER(height, piece->height - top))
        memcpy(to + r * width, piece->rows + (top + r) * piece->stride + left, SMALLER(width, piece->width - left));
}

INLINE void place_samples(struct form *form, const struct piece *piece) {
    uint32_t words[PANEL][LINES], line[PANEL];
    for (int64_t left = 0; left < piece->width; left += 4 * LINES)
        for (int64_t top = 0; top < piece->height; top += PANEL) {
            take(piece, top, left, PANEL, 4 * LINES, (uint8_t *)words);
            FOR(step, LINES) {
                FOR(i, PANEL) line[i] = words[i][step];
                FOR(i, PANEL) { /* transposes 4 x 4 codes */
                    uint32_t word = line[i], moved = (word ^ word >> 6) & 0x00CC00CC;
                    word ^= moved ^ moved << 6;
                    moved = (word ^ word >> 12) & 0x0000F0F0;
                    line[i] = word ^ moved ^ moved << 12;
                }
                emit(form, (piece->first_row + top) / PANEL, left / 4 + step, line);
            }
        }
}

INLINE void place_markers(struct form *form, const struct piece *piece) {
    uint8_t bytes[16][64];
    uint32_t words[4][64], lines[256];
    for (int64_t left = 0; left < piece->width; left += 64)
        for (int64_t top = 0; top < piece->height; top += 16) {
            take(piece, top, left, 16, 64, (uint8_t *)bytes);
            EACH(p, 4) FOR(q, 64) EACH(i, 4) ((uint8_t *)words[p])[4 * q + i] = bytes[4 * p + i][q];
            FOR(q, 64) EACH(marker, 4) {
                uint32_t word = 0;
                EACH(p, 4) word |= (words[p][q] >> 2 * marker & 3 * ONES) << 2 * p;
                lines[4 * q + marker] = word;
            }
            FOR(n, SMALLER(8, form->panels - left / 8))
                emit(form, left / 8 + n, (piece->first_row + top) / 16, lines + n * PANEL);
        }
}

INLINE int64_t place(struct form *form, const struct piece *piece) {
    if (piece->transposed) place_markers(form, piece);
    else place_samples(form, piece);
    return 0;
}
ON_EACH_PATH(place, (struct form * form, const struct piece *piece), form, piece)

INLINE int64_t count_missing(const struct piece *piece) {
    int64_t count = 0;
    FOR(r, piece->height) {
        const uint8_t *row = piece->rows + r * piece->stride;
        int32_t in_row = 0;
        FOR(i, piece->width) {
            uint8_t both = row[i] & row[i] >> 1 & 0x55, pairs = (both + (both >> 2)) & 0x33;
            in_row += (uint8_t)((pairs + (pairs >> 4)) & 15);
        }
        count += in_row;
    }
    return count;
}
ON_EACH_PATH(count_missing, (const struct piece *piece), piece)

/* The thin matrix is (columns, terms), and the sums are (columns, outputs). Rows lie `apart` numbers apart. */
struct operands {
    const int32_t *thin;
    int64_t *sums;
    int64_t columns, terms, thin_apart, sums_apart;
};

typedef void expander(const uint32_t *codes, const uint8_t *coding, uint32_t *bytes);
/* The slab that comes next, and its bytes for each quartet. To fetch it all at once would stall the core. */
struct coming {
    const char *start;
    int64_t step;
};

/* One slab of a panel, by the digits of GROUP columns. A sum is at most 512 · 127 · 128 < 2²³. */
typedef void tiler(const uint32_t *bytes, const int8_t *digits, int64_t run, struct coming next,
                   int32_t (*sums)[PANEL]);

/* `reach` is the share's largest entry, at most 127. */
INLINE int64_t multiply(const struct form *form, int64_t reach, const struct operands *of, expander *expand,
                        tiler *tile) {
    int64_t groups = (of->columns + GROUP - 1) / GROUP, run = 32768 / (2 * 128 * reach);
    int64_t size = (form->kind == CODES ? 4 : 16) * LINES * PANEL, step = (size / QUARTETS - 1) / groups + 1;
    int8_t *digits = aligned_alloc(64, groups * GROUP * DIGITS * APART);
    _Alignas(64) uint32_t expanded[QUARTETS * PANEL];
    _Alignas(64) int32_t sums[GROUP * DIGITS][PANEL];
    if (!digits) return -1;
    for (int64_t slab = 0; slab * SLAB < of->terms; slab++) {
        int64_t terms = SMALLER(SLAB, of->terms - slab * SLAB);
        if (!slab || terms < SLAB) memset(digits, 0, groups * GROUP * DIGITS * APART);
        FOR(c, of->columns) EACH(d, DIGITS) {
            const int32_t *restrict from = of->thin + c * of->thin_apart + slab * SLAB;
            int8_t *restrict to = digits + (c * DIGITS + d) * APART;
            FOR(t, terms) to[t] = (from[t] + 0x808080) >> 8 * d ^ 0x80; /* from -128 to 127 */
        }
        FOR(panel, form->panels) {
            int64_t at = (slab * form->panels + panel) * LINES * PANEL;
            const uint32_t *bytes = form->kind == CODES ? expanded : (uint32_t *)form->data + 4 * at;
            const char *next = (char *)form->data + (slab * form->panels + panel + 1) * size;
            if (form->kind == CODES) expand((uint32_t *)form->data + at, form->coding, expanded);
            FOR(group, groups) {
                struct coming own = {next + group * step * QUARTETS, step};
                FOR(c, GROUP) EACH(i, 4)
                    __builtin_prefetch(of->sums + (group * GROUP + c) * of->sums_apart + panel * PANEL + 8 * i);
                tile(bytes, digits + group * GROUP * DIGITS * APART, run, own, sums);
                FOR(c, SMALLER(GROUP, of->columns - group * GROUP)) {
                    int64_t *restrict to = of->sums + (group * GROUP + c) * of->sums_apart + panel * PANEL;
                    int32_t(*digit)[PANEL] = sums + c * DIGITS; /* the first two together are under 2³¹ */
                    FOR(i, PANEL) to[i] += (digit[0][i] + digit[1][i] * 256) + (int64_t)digit[2][i] * 65536;
                }
            }
        }
    }
    free(digits);
    return 0;
}

/* Some entries of one output that have one value and lie in one span of terms. All cells are as long, so
 * their loop has no branch to guess. A term counts from 1 in its span, and 0 is none. */
enum { SPAN = 4096, CELL = 14 };
struct cell {
    uint32_t output : 28, value : 4;
    uint16_t terms[CELL];
};

/* `runs` has a number for each span, output and value from 1 to `values`. */
struct listing {
    const uint64_t *found;
    int64_t count, outputs, values;
    int64_t *runs;
};

INLINE int64_t *run_of(const struct listing *of, uint64_t entry) {
    return of->runs + ((entry >> 8 & 0xFFFFFFF) / SPAN * of->outputs + (entry >> 36)) * of->values + (entry & 15) - 1;
}

INLINE int64_t count_entries(const struct listing *of) {
    FOR(n, of->count) ++*run_of(of, of->found[n]);
    return 0;
}
ON_EACH_PATH(count_entries, (const struct listing *of), of)

/* `runs` says where each begins, in places for terms, and the cells are zeros. */
INLINE int64_t sort_entries(const struct listing *of, struct cell *cells) {
    FOR(n, of->count) {
        uint64_t entry = of->found[n], at = (*run_of(of, entry))++;
        cells[at / CELL].output = entry >> 36, cells[at / CELL].value = entry & 15;
        cells[at / CELL].terms[at % CELL] = 2 * (1 + (entry >> 8 & 0xFFFFFFF) % SPAN); /* x86 scales by 8 at most */
    }
    return 0;
}
ON_EACH_PATH(sort_entries, (const struct listing *of, struct cell *cells), of, cells)

/* GROUP columns at a time. `ends` says where each span's cells end. A cell's product is under 14 · 15 · 2²³. */
INLINE int64_t multiply_entries(const struct form *form, const int64_t *ends, const struct operands *of) {
    typedef int32_t narrow __attribute__((vector_size(4 * GROUP)));
    typedef int64_t wide __attribute__((vector_size(8 * GROUP)));
    int64_t outputs = form->panels * PANEL;
    narrow thin[1 + SPAN] = {0};
    wide *sums = aligned_alloc(64, outputs * sizeof(wide));
    if (!sums) return -1;
    for (int64_t first = 0; first < of->columns; first += GROUP) {
        const struct cell *cells = form->data, *cell = cells;
        const int32_t *from[GROUP];
        EACH(c, GROUP) from[c] = of->thin + SMALLER(first + c, of->columns - 1) * of->thin_apart;
        memset(sums, 0, outputs * sizeof(wide));
        for (int64_t top = 0; top < of->terms; top += SPAN) {
            int64_t terms = SMALLER(SPAN, of->terms - top);
            FOR(t, terms) EACH(c, GROUP) ((int32_t *)(thin + 1))[GROUP * t + c] = from[c][top + t];
            memset(thin + 1 + terms, 0, (SPAN - terms) * sizeof(narrow)); /* a row's padding is missing calls */
            for (const struct cell *end = cells + ends[top / SPAN]; cell < end; cell++) {
                narrow sum = {0};
                __builtin_prefetch(cell + 64);
                EACH(i, CELL) sum += *(narrow *)((int64_t *)thin + cell->terms[i]);
                sums[cell->output] += __builtin_convertvector(sum * (int32_t)cell->value, wide);
            }
        }
        FOR(c, SMALLER(GROUP, of->columns - first)) {
            int64_t *to = of->sums + (first + c) * of->sums_apart;
            FOR(i, outputs) to[i] += sums[i][c];
        }
    }
    free(sums);
    return 0;
}
ON_EACH_PATH(multiply_entries, (const struct form *form, const int64_t *ends, const struct operands *of), form,
             ends, of)

#if defined(__x86_64__)
int64_t avx2_usable(void) {
    return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2") && __builtin_cpu_supports("fma");
}

int64_t avx512vnni_usable(void) {
    return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
           __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512vnni");
}

INLINE int32_t word_at(const void *bytes) {
    int32_t word;
    memcpy(&word, bytes, 4);
    return word;
}

AVX512 static void expand_avx512(const uint32_t *codes, const uint8_t *coding, uint32_t *bytes) {
    __m512i table = _mm512_set1_epi32(word_at(coding)), two_bits = _mm512_set1_epi8(3);
    FOR(line, LINES) EACH(half, 2) {
        __m512i packed = _mm512_loadu_si512(codes + line * PANEL + 16 * half);
        EACH(p, 4) _mm512_store_si512(bytes + (4 * line + p) * PANEL + 16 * half,
                                      _mm512_shuffle_epi8(table, _mm512_srli_epi32(packed, 2 * p) & two_bits));
    }
}

AVX512 static void tile_avx512(const uint32_t *bytes, const int8_t *digits, int64_t run, struct coming next,
                             int32_t (*sums)[PANEL]) {
    __m512i totals[GROUP * DIGITS][2];
    EACH(i, 2 * GROUP * DIGITS) totals[i / 2][i % 2] = _mm512_setzero_si512();
    FOR(q, QUARTETS) {
        EACH(i, 2) __builtin_prefetch(next.start + q * next.step + i * (next.step / 2), 0, 2);
        __m512i share[2] = {_mm512_loadu_si512(bytes + q * PANEL), _mm512_loadu_si512(bytes + q * PANEL + 16)};
        EACH(d, GROUP * DIGITS) {
            __m512i four = _mm512_set1_epi32(word_at(digits + d * APART + 4 * q));
            EACH(h, 2) __asm__("vpdpbusd %2, %1, %0" : "+v"(totals[d][h]) : "v"(share[h]), "v"(four));
        }
    }
    EACH(i, 2 * GROUP * DIGITS) _mm512_store_si512(sums[i / 2] + 16 * (i % 2), totals[i / 2][i % 2]);
}

AVX2 static void expand_avx2(const uint32_t *codes, const uint8_t *coding, uint32_t *bytes) {
    __m256i table = _mm256_set1_epi32(word_at(coding)), two_bits = _mm256_set1_epi8(3);
    FOR(line, LINES) EACH(part, 4) {
        __m256i packed = _mm256_loadu_si256((const __m256i *)(codes + line * PANEL) + part);
        EACH(p, 4) ((__m256i *)(bytes + (4 * line + p) * PANEL))[part] =
            _mm256_shuffle_epi8(table, _mm256_srli_epi32(packed, 2 * p) & two_bits);
    }
}

/* Sums stay in 16 bits for `run` quartets, each of which adds from -256 · reach to 254 · reach. */
AVX2 static void tile_avx2(const uint32_t *bytes, const int8_t *digits, int64_t run, struct coming next,
                             int32_t (*sums)[PANEL]) {
    memset(sums, 0, sizeof(int32_t[GROUP * DIGITS][PANEL]));
    FOR(top, 2) FOR(half, 2) for (int64_t first = 0; first < QUARTETS; first += run) {
        __m256i totals[6][2];
        EACH(i, 12) totals[i / 2][i % 2] = _mm256_setzero_si256();
        for (int64_t q = first; q < SMALLER(QUARTETS, first + run); q++) {
            __builtin_prefetch(next.start + ((2 * top + half) * QUARTETS + q) * (next.step / 4), 0, 2);
            const __m256i *from = (const __m256i *)(bytes + q * PANEL) + 2 * half;
            __m256i share[2] = {_mm256_loadu_si256(from), _mm256_loadu_si256(from + 1)}, pairs;
            EACH(d, 6) {
                __m256i four = _mm256_set1_epi32(word_at(digits + (6 * top + d) * APART + 4 * q));
                EACH(h, 2) __asm__("vpmaddubsw %3, %2, %1; vpaddw %1, %0, %0"
                                   : "+x"(totals[d][h]), "=&x"(pairs)
                                   : "x"(share[h]), "x"(four));
            }
        }
        EACH(i, 12) {
            __m256i *to = (__m256i *)sums[6 * top + i / 2] + 2 * half + i % 2;
            *to = _mm256_add_epi32(*to, _mm256_madd_epi16(totals[i / 2][i % 2], _mm256_set1_epi16(1)));
        }
    }
}

AVX512 int64_t avx512vnni_multiply(const struct form *form, int64_t reach, const struct operands *of) {
    return multiply(form, reach, of, expand_avx512, tile_avx512);
}

AVX2 int64_t avx2_multiply(const struct form *form, int64_t reach, const struct operands *of) {
    return multiply(form, reach, of, expand_avx2, tile_avx2);
}

/* The layout of `bytes` is the one that the matrix unit wants of its right side. */
#if defined(__linux__) && (__GNUC__ >= 11 || __clang_major__ >= 12)
#define AMX __attribute__((target(AVX512_FEATURES ",amx-tile,amx-int8")))

AMX static void tile_amx(const uint32_t *bytes, const int8_t *digits, int64_t run, struct coming next,
                             int32_t (*sums)[PANEL]) {
    __asm__ volatile("" ::: "memory"); /* GCC does not know that the unit reads and writes memory */
    _tile_zero(0);
    _tile_zero(1);
    for (int64_t q = 0; q < QUARTETS; q += 16) {
        FOR(i, (next.step + 3) / 4) __builtin_prefetch(next.start + q * next.step + 64 * i, 0, 2);
        _tile_loadd(2, digits + 4 * q, APART);
        _tile_loadd(3, bytes + q * PANEL, 4 * PANEL);
        _tile_dpbsud(0, 2, 3);
        _tile_loadd(4, bytes + q * PANEL + 16, 4 * PANEL);
        _tile_dpbsud(1, 2, 4);
    }
    _tile_stored(0, sums[0], 4 * PANEL);
    _tile_stored(1, sums[0] + 16, 4 * PANEL);
    __asm__ volatile("" ::: "memory");
}

AMX int64_t amx_multiply(const struct form *form, int64_t reach, const struct operands *of) {
    enum { ROWS = GROUP * DIGITS };
    static const _Alignas(64) struct {
        uint8_t palette[16];
        uint16_t widths[16];
        uint8_t heights[16];
    } shapes = {{1}, {64, 64, 64, 64, 64}, {ROWS, ROWS, ROWS, 16, 16}};
    __asm__ volatile("ldtilecfg %0" ::"m"(shapes));
    int64_t status = multiply(form, reach, of, expand_avx512, tile_amx);
    _tile_release();
    return status;
}
#endif
#else
int64_t avx2_usable(void) { return 0; }

int64_t avx512vnni_usable(void) { return 0; }
#endif

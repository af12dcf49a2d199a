/* Writes and reads Blosc frames of int32, with bitshuffle and LZ4, for storage.py.
 *
 * A frame has a header, the offset of each block, and the blocks. A block holds its entries as 32 planes, of
 * which plane b has bit b of each entry. The planes lie end to end, and are compressed as one LZ4 stream or
 * as four. Each stream begins with its size, and one that would not shrink is stored as it is.
 *
 * The low planes of a product are noise, and the high ones are constant or nearly so. So the writer needs no
 * hash table: it looks for matches at three fixed distances only.
 *
 * Both functions return 0 for whatever they do not handle, and Blosc itself is then asked.
 */
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#if defined(__x86_64__)
#include <immintrin.h>

#define AVX2 static __attribute__((target("avx2")))
#define INLINE AVX2 inline __attribute__((always_inline))
#define UNROLLED _Pragma("GCC unroll 16")

enum { HEADER = 16, PLANES = 32, GROUP = 256 };      /* a group's entries fill one vector of each plane */
enum { FORMAT = 0x04240102, UNSPLIT = 0x00100000 }; /* the header's first word: LZ4, bitshuffle, 4 bytes */
enum { BLOCK = 130 * GROUP }; /* entries. With a power of two, all planes would share a set of the L1 cache */
enum { LARGEST_BLOCK_BYTES = 1 << 22, SLACK = 64 }; /* vectors may pass the end of a buffer by so much */
enum { SHORTEST_MATCH = 4, LAST_LITERALS = 5, LAST_MATCH = 12 }; /* LZ4's rules */

typedef __m256i vector;

static inline int64_t lesser(int64_t a, int64_t b) { return a < b ? a : b; }
INLINE vector load(const uint8_t *from) { return _mm256_loadu_si256((const vector *)from); }
INLINE void store(uint8_t *to, vector bytes) { _mm256_storeu_si256((vector *)to, bytes); }
static inline void put_word(uint8_t *to, uint32_t word) { memcpy(to, &word, 4); }
static inline int64_t word_at(const uint8_t *from) {
    uint32_t word;
    memcpy(&word, from, 4);
    return word;
}

INLINE void prefetch_group(const uint8_t *entries) {
    UNROLLED for (int at = 0; at < 4 * GROUP; at += 64) __builtin_prefetch(entries + at, 0, 2);
}

/* In each half of the vectors, byte i of vector j changes places with byte j of vector i. */
INLINE void transpose_bytes(vector v[16]) {
    UNROLLED for (int round = 0; round < 4; round++) {
        vector zipped[16];
        UNROLLED for (int i = 0; i < 8; i++) {
            zipped[2 * i] = _mm256_unpacklo_epi8(v[i], v[i + 8]);
            zipped[2 * i + 1] = _mm256_unpackhi_epi8(v[i], v[i + 8]);
        }
        UNROLLED for (int i = 0; i < 16; i++) v[i] = zipped[i];
    }
}

/* In each byte, bit i of vector j changes places with bit j of vector i. */
INLINE void transpose_bits(vector v[8]) {
    UNROLLED for (int step = 1; step < 8; step *= 2) {
        vector low = _mm256_set1_epi8(255 / ((1 << step) + 1)); /* 0x55, 0x33 and 0x0f */
        UNROLLED for (int i = 0; i < 8; i++) {
            if (i & step) continue;
            vector differ = (_mm256_srli_epi64(v[i], step) ^ v[i + step]) & low;
            v[i + step] ^= differ, v[i] ^= _mm256_slli_epi64(differ, step);
        }
    }
}

/* `bytes[4 * j + k]` has byte k of entry j of each eight. Planes begin `stride` bytes apart. */
INLINE void shuffle_group(const uint8_t *entries, uint8_t *planes, int64_t stride) {
    vector bytes[32], bits[8];
    UNROLLED for (int half = 0; half < 2; half++) {
        const __m128i *from = (const __m128i *)entries + half;
        UNROLLED for (int i = 0; i < 16; i++)
            bytes[16 * half + i] = _mm256_loadu2_m128i(from + 32 + 2 * i, from + 2 * i);
        transpose_bytes(bytes + 16 * half);
    }
    UNROLLED for (int k = 0; k < 4; k++) {
        UNROLLED for (int j = 0; j < 8; j++) bits[j] = bytes[4 * j + k];
        transpose_bits(bits);
        UNROLLED for (int b = 0; b < 8; b++) store(planes + (8 * k + b) * stride, bits[b]);
    }
}

INLINE void unshuffle_group(const uint8_t *planes, int64_t stride, uint8_t *entries) {
    vector bytes[32], bits[8];
    UNROLLED for (int k = 0; k < 4; k++) {
        UNROLLED for (int b = 0; b < 8; b++) bits[b] = load(planes + (8 * k + b) * stride);
        transpose_bits(bits);
        UNROLLED for (int j = 0; j < 8; j++) bytes[4 * j + k] = bits[j];
    }
    UNROLLED for (int half = 0; half < 2; half++) {
        __m128i *to = (__m128i *)entries + half;
        transpose_bytes(bytes + 16 * half);
        UNROLLED for (int i = 0; i < 16; i++)
            _mm256_storeu2_m128i(to + 32 + 2 * i, to + 2 * i, bytes[16 * half + i]);
    }
}

AVX2 void shuffle(const uint8_t *entries, int64_t count, uint8_t *planes) {
    int64_t stride = count / 8, done = 0;
    for (; done + GROUP <= count; done += GROUP) {
        prefetch_group(entries + 4 * (done + 8 * GROUP));
        shuffle_group(entries + 4 * done, planes + done / 8, stride);
    }
    if (done == count) return;
    uint8_t rest[4 * GROUP] = {0}, its_planes[4 * GROUP];
    shuffle_group(memcpy(rest, entries + 4 * done, 4 * (count - done)), its_planes, GROUP / 8);
    for (int b = 0; b < PLANES; b++)
        memcpy(planes + b * stride + done / 8, its_planes + b * GROUP / 8, (count - done) / 8);
}

INLINE uint8_t *put_long_length(uint8_t *to, int64_t length) {
    if (length < 15) return to;
    int64_t whole = (length - 15) / 255;
    if (whole) memset(to, 255, whole);
    to[whole] = (length - 15) % 255;
    return to + whole + 1;
}

/* One of LZ4's sequences: literals, and then a match. The last has no match, which `length` 0 stands for. */
INLINE uint8_t *put_sequence(uint8_t *to, const uint8_t *from, int64_t literals, int distance,
                             int64_t length) {
    *to++ = lesser(literals, 15) << 4 | (length ? lesser(length - SHORTEST_MATCH, 15) : 0);
    to = put_long_length(to, literals);
    if (literals <= 32) store(to, load(from));
    else memcpy(to, from, literals);
    to += literals;
    if (!length) return to;
    to[0] = distance, to[1] = distance >> 8;
    return put_long_length(to + 2, length - SHORTEST_MATCH);
}

/* Bit i says whether byte i equals the one that is so far before it. */
INLINE uint32_t equal(const uint8_t *at, int distance) {
    return _mm256_movemask_epi8(_mm256_cmpeq_epi8(load(at), load(at - distance)));
}

/* Bit i says whether a match can begin there, which takes four equal bytes. */
INLINE uint32_t runs(uint32_t bits) {
    bits &= bits >> 1;
    return bits & bits >> 2;
}

INLINE int64_t end_of_match(const uint8_t *planes, int64_t at, int distance, int64_t limit) {
    uint32_t differ = 0;
    while (at < limit && !(differ = ~equal(planes + at, distance))) at += 32;
    return lesser(at + (differ ? __builtin_ctz(differ) : 0), limit);
}

/* A match repeats the byte before, the row above, or the plane below.
 * It writes at most size + size / 255 + 2 bytes, and returns their end. */
AVX2 uint8_t *write_stream(const uint8_t *planes, int64_t size, int64_t width, uint8_t *to) {
    int64_t plane = size / PLANES, row = lesser((width + 7) / 8, plane), written = 0, at = 1, misses = 0;
    while (at + 32 + LAST_MATCH <= size) {
        int distances[3] = {1, at < row ? 1 : row, at < plane ? 1 : plane};
        uint32_t found[3], any = 0;
        UNROLLED for (int i = 0; i < 3; i++) any |= found[i] = runs(equal(planes + at, distances[i]));
        if (!any) {
            at += 29 + lesser(misses++ / 4 * 8, 256); /* noise is passed in growing steps */
            continue;
        }
        int first = __builtin_ctz(any), distance = 0;
        int64_t start = at + first, end = 0;
        UNROLLED for (int i = 0; i < 3; i++) {
            if (!(found[i] >> first & 1)) continue;
            int64_t own = end_of_match(planes, start, distances[i], size - LAST_LITERALS);
            if (own > end) end = own, distance = distances[i];
        }
        while (start > written && start > distance && planes[start - 1] == planes[start - 1 - distance])
            start--;
        to = put_sequence(to, planes + written, start - written, distance, end - start);
        written = at = end, misses = 0;
    }
    return put_sequence(to, planes + written, size - written, 0, 0);
}

AVX2 int64_t write_blocks(const uint8_t *entries, int64_t count, int64_t width, uint8_t *frame,
                          uint8_t *planes) {
    int64_t block = lesser(count, BLOCK), size = HEADER + 4 * ((count + block - 1) / block);
    for (int64_t done = 0; done < count; done += block) {
        int64_t bytes = 4 * lesser(block, count - done);
        if (size + 4 + bytes + bytes / 255 + 2 + SLACK > 4 * count) return 0;
        shuffle(entries + 4 * done, bytes / 4, planes);
        uint8_t *stream = frame + size + 4;
        int64_t packed = write_stream(planes, bytes, width, stream) - stream;
        if (packed >= bytes) memcpy(stream, planes, packed = bytes);
        put_word(frame + HEADER + 4 * (done / block), size), put_word(frame + size, packed);
        size += 4 + packed;
    }
    uint32_t header[4] = {FORMAT | UNSPLIT, 4 * count, 4 * block, size};
    memcpy(frame, header, HEADER);
    return size;
}

/* A length that runs off the stream's end is returned as one that fits nowhere. */
INLINE int64_t take_length(const uint8_t **from, const uint8_t *end, int64_t length) {
    for (int more = length == 15; more; more = *(*from)++ == 255) {
        if (*from == end) return INT32_MAX;
        length += **from;
    }
    return length;
}

/* Whether the stream fills `size` bytes exactly. It keeps to all of LZ4's rules, so that a checker passes no
 * frame which Blosc would refuse. */
AVX2 int read_stream(const uint8_t *from, int64_t packed, uint8_t *to, int64_t size) {
    if (packed == size) return memcpy(to, from, size), 1;
    const uint8_t *end = from + packed;
    for (int64_t at = 0; from < end;) {
        int token = *from++;
        int64_t literals = take_length(&from, end, token >> 4);
        if (literals > end - from || literals > size - at) return 0;
        if (literals <= 32 && end - from >= 32) store(to + at, load(from));
        else memcpy(to + at, from, literals);
        from += literals, at += literals;
        if (from == end) return at == size;
        if (end - from < 2 || at > size - LAST_MATCH) return 0;
        int64_t distance = from[0] | from[1] << 8;
        from += 2;
        int64_t stop = at + take_length(&from, end, token & 15) + SHORTEST_MATCH;
        if (!distance || distance > at || stop > size - LAST_LITERALS) return 0;
        if (distance == 1)
            for (vector same = _mm256_set1_epi8(to[at - 1]); at < stop; at += 32) store(to + at, same);
        for (; distance < 32 && at < stop; at += distance, distance *= 2) /* the period doubles */
            memcpy(to + at, to + at - distance, distance);
        for (; at < stop; at += 32) store(to + at, load(to + at - distance));
        at = stop;
    }
    return 0;
}

struct place {
    uint8_t *first;
    int64_t height, width, stride; /* of the part that is wanted; the bytes from one row to the next */
    int64_t tile_width;
};

/* The block's first entry is number `done` of the tile. */
AVX2 void unshuffle(const uint8_t *planes, int64_t count, int64_t done, const struct place *p) {
    int64_t row = done / p->tile_width, column = done % p->tile_width;
    for (int64_t at = 0; at < count && row < p->height; at += GROUP) {
        uint8_t group[4 * GROUP] __attribute__((aligned(64)));
        prefetch_group(p->first + (row + 1) * p->stride + 4 * column);
        unshuffle_group(planes + at / 8, count / 8, group);
        for (int64_t taken = 0, all = lesser(GROUP, count - at); taken < all && row < p->height;) {
            int64_t run = lesser(all - taken, p->tile_width - column);
            int64_t wanted = lesser(run, p->width - column);
            if (wanted > 0) memcpy(p->first + row * p->stride + 4 * column, group + 4 * taken, 4 * wanted);
            taken += run, column += run;
            if (column == p->tile_width) row++, column = 0;
        }
    }
}

AVX2 int read_blocks(const uint8_t *frame, int64_t size, const struct place *p, uint8_t *planes) {
    int64_t total = word_at(frame + 4), block = word_at(frame + 8);
    if (HEADER + 4 * ((total + block - 1) / block) > size) return 0;
    for (int64_t done = 0; done < total; done += block) {
        int64_t bytes = lesser(block, total - done), at = word_at(frame + HEADER + 4 * (done / block));
        int is_split = !(word_at(frame) & UNSPLIT) && bytes == block && block >= 4 * 128;
        for (int64_t filled = 0, part = is_split ? bytes / 4 : bytes; filled < bytes; filled += part) {
            if (at + 4 > size || word_at(frame + at) > size - at - 4) return 0;
            if (!read_stream(frame + at + 4, word_at(frame + at), planes + filled, part)) return 0;
            at += 4 + word_at(frame + at);
        }
        unshuffle(planes, bytes / 4, done / 4, p);
    }
    return 1;
}

/* `frame` has as many bytes as the entries have. Returns how many it uses. */
int64_t write_frame(const uint8_t *entries, int64_t height, int64_t width, uint8_t *frame) {
    int64_t count = height * width; /* Blosc shuffles a block only if its entries come in eights */
    if (!__builtin_cpu_supports("avx2") || !count || count % 8 || count >= 1 << 28) return 0;
    uint8_t *planes = malloc(4 * BLOCK + SLACK);
    int64_t size = planes ? write_blocks(entries, count, width, frame, planes) : 0;
    free(planes);
    return size;
}

/* Expands the top left of a tile of so many entries. The frame may be anybody's. */
int64_t read_frame(const uint8_t *frame, int64_t size, int64_t count, const struct place *p) {
    if (!__builtin_cpu_supports("avx2") || size < HEADER || (word_at(frame) & ~UNSPLIT) != FORMAT) return 0;
    int64_t block = word_at(frame + 8);
    if (word_at(frame + 4) != 4 * count || word_at(frame + 12) != size || count % 8) return 0;
    if (!block || block % 32 || block > lesser(4 * count, LARGEST_BLOCK_BYTES)) return 0;
    uint8_t *planes = malloc(block + SLACK);
    int is_read = planes && read_blocks(frame, size, p, planes);
    free(planes);
    return is_read;
}

#else
int64_t write_frame(void) { return 0; }
int64_t read_frame(void) { return 0; }
#endif

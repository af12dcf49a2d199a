/* Rows of numbers to and from `width` bits each, which is at most 56. wire.py has the format. */
#include "paths.h"

#define WIRE(size, type)                                                                                     \
    INLINE int64_t pack_##size(const type *numbers, int64_t rows, int64_t length, int64_t apart,             \
                               int64_t width, uint8_t *to) {                                                 \
        FOR(row, rows) {                                                                                     \
            uint64_t waiting = 0, bits = 0;                                                                  \
            FOR(i, length) {                                                                                 \
                waiting |= (numbers[row * apart + i] & ((1ull << width) - 1)) << bits, bits += width;        \
                memcpy(to, &waiting, 8);                                                                     \
                to += bits / 8, waiting >>= bits & 56, bits %= 8;                                            \
            }                                                                                                \
            to += bits > 0;                                                                                  \
        }                                                                                                    \
        return 0;                                                                                            \
    }                                                                                                        \
    ON_EACH_PATH(pack_##size,                                                                                \
                 (const type *numbers, int64_t rows, int64_t length, int64_t apart, int64_t width, uint8_t *to), \
                 numbers, rows, length, apart, width, to)                                                    \
    INLINE int64_t unpack_##size(type *restrict numbers, int64_t rows, int64_t length, int64_t apart,        \
                                 int64_t width, const uint8_t *from, int64_t stride) {                       \
        FOR(row, rows) FOR(i, length) {                                                                      \
            uint64_t word, bit = i * width;                                                                  \
            memcpy(&word, from + row * stride + bit / 8, 8);                                                 \
            numbers[row * apart + i] = (int64_t)(word << (64 - width - bit % 8)) >> (64 - width);            \
        }                                                                                                    \
        return 0;                                                                                            \
    }                                                                                                        \
    ON_EACH_PATH(unpack_##size,                                                                              \
                 (type * numbers, int64_t rows, int64_t length, int64_t apart, int64_t width,                \
                  const uint8_t *from, int64_t stride),                                                      \
                 numbers, rows, length, apart, width, from, stride)
WIRE(4, int32_t)
WIRE(8, int64_t)

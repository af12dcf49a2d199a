/* Small things that read the same for every vector width.
 *
 * The includer gives WIDTH, the bytes in a vector; TILE, the left lines whose sums fit in the registers;
 * and HELD, the sums that fit there while weighing rows.
 */
#pragma once

#define INLINE static inline TARGET __attribute__((always_inline))
#define APART static TARGET __attribute__((noinline))
/* A loop that is unrolled, so that the arrays it indexes can live in registers. */
#define EACH(i, count) _Pragma("GCC unroll 32") for (int i = 0; i < (count); i++)

enum { LANES = WIDTH / 4 }; /* 32-bit numbers in a vector */
enum { UNIT = WIDTH / 8 };  /* lists hold offsets in eights of bytes, which an address can scale */

typedef uint8_t unsigned_bytes __attribute__((vector_size(WIDTH)));
typedef int8_t signed_bytes __attribute__((vector_size(WIDTH)));

INLINE int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }
INLINE int64_t parts(int64_t count, int64_t size) { return (count + size - 1) / size; }
INLINE int64_t round_up(int64_t count, int64_t size) { return parts(count, size) * size; }

INLINE vec add(vec a, vec b) { return OP(add_epi32)(a, b); }
INLINE vec subtract(vec a, vec b) { return OP(sub_epi32)(a, b); }
INLINE vec all(int32_t x) { return OP(set1_epi32)(x); }

INLINE vec spread(const void *four_bytes) {
    int32_t x;
    memcpy(&x, four_bytes, 4);
    return all(x);
}

/* Adds `carry` to `sum` bit by bit, and returns the next carries. */
INLINE vec half_add(vec *sum, vec carry) {
    vec next = *sum & carry;
    *sum ^= carry;
    return next;
}

/* Returns only once the product is not paused. */
INLINE int told_to_stop(const int32_t *stop) {
    int flag;
    while (__builtin_expect((flag = __atomic_load_n(stop, __ATOMIC_RELAXED)) == PAUSE, 0)) usleep(2000);
    return flag;
}

/* The sum of a vector's 64-bit numbers. */
INLINE int64_t total(vec x) {
    int64_t sum = 0;
    EACH(i, WIDTH / 8) sum += x[i];
    return sum;
}

/* Free with free(). Huge pages spare the TLB, and make a large block's first use far cheaper. */
static void *allocate(size_t bytes) {
    size_t huge = 2 << 20;
    void *block;
    if (posix_memalign(&block, bytes < huge ? 64 : huge, bytes)) return NULL;
#ifdef MADV_HUGEPAGE
    if (bytes >= huge) madvise(block, bytes, MADV_HUGEPAGE);
#endif
    return block;
}

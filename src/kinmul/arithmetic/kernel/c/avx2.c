/* The kernel on 32-byte vectors. */
#include "kernel.h"
#if defined(__x86_64__)
#include <immintrin.h>

#define TARGET __attribute__((target("avx2,popcnt")))
#define ENTRY(name) TARGET avx2_##name
#define OP(name) _mm256_##name
#define HAS_BYTES 0
#define WIDTH 32
#define TILE 6
#define HELD 8
typedef __m256i vec;
typedef __m256 floats;
#include "vectors.h"

/* In assembly because GCC, left to order the additions itself, runs out of registers. */
INLINE vec dot_words(vec sum, vec a, vec b) {
    vec pairs;
    __asm__("vpmaddwd %3, %2, %1; vpaddd %1, %0, %0" : "+x"(sum), "=&x"(pairs) : "x"(a), "x"(b));
    return sum;
}

/* Pairs of products saturate at 16 bits, so this is exact only if one side holds genotypes. */
INLINE vec dot_bytes(vec sum, vec unsigned_ones, vec signed_ones) {
    return dot_words(sum, OP(maddubs_epi16)(unsigned_ones, signed_ones), OP(set1_epi16)(1));
}

/* For SMALL: a dot product of bytes in 16-bit sums, which must not overflow, and those as 32-bit sums. */
INLINE vec dot_small(vec sum, vec a, vec b) {
    vec pairs;
    __asm__("vpmaddubsw %3, %2, %1; vpaddw %1, %0, %0" : "+x"(sum), "=&x"(pairs) : "x"(a), "x"(b));
    return sum;
}

/* In assembly so that the ones stay in memory: the sums need every register. */
INLINE vec widen_small(vec sum) {
    static const vec ones = {0x0001000100010001, 0x0001000100010001, 0x0001000100010001, 0x0001000100010001};
    __asm__("vpmaddwd %1, %0, %0" : "+x"(sum) : "m"(ones));
    return sum;
}

/* Adds a and b to `sum` bit by bit, and returns the carries. */
INLINE vec carry_save(vec *sum, vec a, vec b) {
    vec odd = a ^ b, carries = (a & b) | (odd & *sum);
    *sum ^= odd;
    return carries;
}

/* Transposes the square of 16-byte lanes in x[0] and x[4]. */
INLINE void transpose_lanes(vec *x) {
    vec low = OP(permute2x128_si256)(x[0], x[4], 0x20), high = OP(permute2x128_si256)(x[0], x[4], 0x31);
    x[0] = low, x[4] = high;
}

INLINE __m128i words_of(vec x) {
    return _mm_packus_epi32(OP(castsi256_si128)(x), OP(extracti128_si256)(x, 1));
}

INLINE vec each_lane(__m128i x) { return OP(broadcastsi128_si256)(x); }
INLINE vec widen_bytes(const void *from) { return OP(cvtepu8_epi32)(_mm_loadu_si64(from)); }
INLINE vec widen_words(const void *from) { return OP(cvtepu16_epi32)(_mm_loadu_si128(from)); }
INLINE void narrow_to_bytes(void *to, vec x) {
    _mm_storeu_si64(to, _mm_packus_epi16(words_of(x), words_of(x)));
}
INLINE void narrow_to_words(void *to, vec x) { _mm_storeu_si128(to, words_of(x)); }
INLINE int any_at_least(vec x, vec bars) { return OP(movemask_epi8)(OP(cmpgt_epi32)(bars, x)) != -1; }

#include "bars.h"
#include "combine.h"
#include "product.h"
#include "residues.h"
#include "sums.h"
#include "terms.h"
#endif

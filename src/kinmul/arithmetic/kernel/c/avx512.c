/* The kernel on 64-byte vectors with VNNI's dot products. */
#include "kernel.h"
#if defined(__x86_64__)
#include <immintrin.h>

#define TARGET __attribute__((target("avx512bw,avx512vl,avx512vnni")))
#define ENTRY(name) TARGET avx512vnni_##name
#define OP(name) _mm512_##name
#define HAS_BYTES 1
#define WIDTH 64
#define TILE 12
#define HELD 16
typedef __m512i vec;
typedef __m512 floats;
#include "vectors.h"

/* In assembly because GCC, given the intrinsics, copies every sum to another register and back. */
INLINE vec dot_bytes(vec sum, vec unsigned_ones, vec signed_ones) {
    __asm__("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(unsigned_ones), "v"(signed_ones));
    return sum;
}

INLINE vec dot_words(vec sum, vec a, vec b) {
    __asm__("vpdpwssd %2, %1, %0" : "+v"(sum) : "v"(a), "v"(b));
    return sum;
}

/* For SMALL: a dot product of bytes in the widest sums that cost nothing extra, and those as 32-bit sums. */
INLINE vec dot_small(vec sum, vec a, vec b) { return dot_bytes(sum, a, b); }
INLINE vec widen_small(vec sum) { return sum; }

/* Adds a and b to `sum` bit by bit, and returns the carries. Those come from the new sum, and this is in
 * assembly, so that no register is copied. */
INLINE vec carry_save(vec *sum, vec a, vec b) {
    __asm__("vpternlogd $0x96, %2, %1, %0; vpternlogd $0xD4, %0, %2, %1" : "+&v"(*sum), "+&v"(a) : "v"(b));
    return a;
}

/* Transposes the square of 16-byte lanes in x[0], x[4], x[8] and x[12]. */
INLINE void transpose_lanes(vec *x) {
    vec a = OP(shuffle_i32x4)(x[0], x[4], 0x88), b = OP(shuffle_i32x4)(x[0], x[4], 0xDD);
    vec c = OP(shuffle_i32x4)(x[8], x[12], 0x88), d = OP(shuffle_i32x4)(x[8], x[12], 0xDD);
    x[0] = OP(shuffle_i32x4)(a, c, 0x88), x[4] = OP(shuffle_i32x4)(b, d, 0x88);
    x[8] = OP(shuffle_i32x4)(a, c, 0xDD), x[12] = OP(shuffle_i32x4)(b, d, 0xDD);
}

INLINE vec each_lane(__m128i x) { return OP(broadcast_i32x4)(x); }
INLINE vec widen_bytes(const void *from) { return OP(cvtepu8_epi32)(_mm_loadu_si128(from)); }
INLINE vec widen_words(const void *from) { return OP(cvtepu16_epi32)(_mm256_loadu_si256(from)); }
INLINE void narrow_to_bytes(void *to, vec x) { _mm_storeu_si128(to, OP(cvtepi32_epi8)(x)); }
INLINE void narrow_to_words(void *to, vec x) { _mm256_storeu_si256(to, OP(cvtepi32_epi16)(x)); }
INLINE int any_at_least(vec x, vec bars) { return OP(cmpge_epi32_mask)(x, bars) != 0; }

#include "bars.h"
#include "combine.h"
#include "product.h"
#include "residues.h"
#include "sums.h"
#include "terms.h"
#endif

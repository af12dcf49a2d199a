/* Plain C, which the compiler vectorises for any little-endian processor. */
#include <stdint.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "numpy does the work on this processor"
#endif

#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__)
#define VECTORISED __attribute__((target_clones("avx2", "default")))
#else
#define VECTORISED
#endif
#define INLINE static inline __attribute__((always_inline))

typedef uint8_t u8;
typedef int64_t i64;

enum { MISSING = 3, RUN = 4096 }; /* a run of codes, a byte each, stays in the first cache */

INLINE i64 least(i64 a, i64 b) { return a < b ? a : b; }

/* Packs codes four to a byte, and fills the last byte with MISSING. `codes` needs room for three more. */
INLINE void pack_run(u8 *restrict codes, i64 count, u8 *restrict out) {
    memset(codes + count, MISSING, 3);
    for (i64 at = 0; at < (count + 3) / 4; at++) {
        uint32_t four;
        memcpy(&four, codes + 4 * at, 4);
        out[at] = four * 0x01041040 >> 24;
    }
}

/* The code of a call whose alleles are 0, 1 or `none`. A half call is missing.
   `seen` gains bit 0 for an allele 1, and a higher bit for any other number. */
INLINE u8 code_of(u8 first, u8 second, u8 none, u8 *seen) {
    u8 lacks_first = -(first == none), lacks_second = -(second == none);
    *seen |= (first & ~lacks_first) | (second & ~lacks_second);
    return ((first + second) | lacks_first | lacks_second) & 3;
}

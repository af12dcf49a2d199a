/* The inner loops of bitpacking.py, which describes the format. The compiler vectorises them over the lanes.
 */
#include <stdint.h>

enum { LANES = 16, DEPTH = 32 };
typedef uint32_t line __attribute__((vector_size(4 * LANES), aligned(1), may_alias));

#if defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_CPU __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define FOR_EACH_CPU
#endif

FOR_EACH_CPU void pack(const int32_t *entries, int64_t blocks, int32_t (*heads)[2], line *lines) {
    for (int64_t block = 0; block < blocks; block++, entries += LANES * DEPTH) {
        int32_t least = INT32_MAX, most = INT32_MIN;
        for (int i = 0; i < LANES * DEPTH; i++) {
            least = entries[i] < least ? entries[i] : least;
            most = entries[i] > most ? entries[i] : most;
        }
        int bits = 32 - __builtin_clz(((uint32_t)most - least) | 1), filled = 0;
        heads[block][0] = least, heads[block][1] = bits;
        line held = {0};
        for (int i = 0; i < DEPTH; i++) {
            __builtin_prefetch(entries + LANES * (2 * DEPTH + i));
            line excess = ((const line *)entries)[i] - (uint32_t)least;
            held |= excess << filled;
            if ((filled += bits) >= 32) {
                *lines++ = held, filled -= 32;
                held = excess >> 1 >> (bits - filled - 1); /* a single shift by 32 would be undefined */
            }
        }
    }
}

FOR_EACH_CPU void unpack(line *entries, int64_t blocks, const int32_t (*heads)[2], const line *lines) {
    for (int64_t block = 0; block < blocks; lines += heads[block++][1]) {
        uint32_t least = heads[block][0], bits = heads[block][1], mask = UINT32_MAX >> (32 - bits);
        for (uint32_t at = 0; at < DEPTH * bits; at += bits) {
            line excess = lines[at / 32] >> at % 32;
            if (at % 32 + bits > 32) excess |= lines[at / 32 + 1] << (32 - at % 32);
            *entries++ = (excess & mask) + least;
        }
    }
}

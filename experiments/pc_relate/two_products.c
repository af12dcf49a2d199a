/* A product of bytes with VNNI: four signed rows by 64 unsigned ones at a time, in slabs of 512 markers. */
#include <immintrin.h>
#include <stdint.h>

#define EACH(i) _Pragma("GCC unroll 4") for (int i = 0; i < 4; i++)

void multiply(const int32_t *left, const __m512i_u *right, __m512i_u *out, int side, int slabs) {
    for (int slab = 0; slab < slabs; slab++)
        for (int column = 0; column < side; column += 64)
            for (int row = 0; row < side; row += 4) {
                const int32_t *a = left + (slab * side + row) * 128;
                const __m512i_u *b = right + (slab * side + column) * 8;
                __m512i sums[4][4] = {0};
                EACH(i) EACH(j) __builtin_prefetch(out + ((row + i) * side + column) / 16 + j);
                for (int k = 0; k < 128; k++)
                    EACH(i) EACH(j)
                    __asm__("vpdpbusd %2, %1, %0"
                            : "+v"(sums[i][j])
                            : "v"(b[4 * k + j]), "v"(_mm512_set1_epi32(a[4 * k + i])));
                EACH(i) EACH(j) {
                    __m512i_u *to = out + ((row + i) * side + column) / 16 + j;
                    *to = _mm512_add_epi32(*to, sums[i][j]);
                }
            }
}

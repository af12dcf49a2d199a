/* Plain C that the compiler vectorises once for each kind of CPU. */
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#define INLINE static inline __attribute__((always_inline))
#define FOR(i, n) for (int64_t i = 0; i < (n); i++)
#define EACH(i, n) _Pragma("GCC unroll 32") for (int i = 0; i < (n); i++)
#define SMALLER(a, b) ((a) < (b) ? (a) : (b))

#if defined(__x86_64__)
#include <immintrin.h>
#define AVX512_FEATURES "avx512bw,avx512dq,avx512vl,avx512vnni,bmi2,fma,prefer-vector-width=512"
#define AVX512 __attribute__((target(AVX512_FEATURES)))
#define AVX2 __attribute__((target("avx2,bmi2,fma")))
/* Exports the inline function `name` as avx512vnni_name and avx2_name. */
#define ON_EACH_PATH(name, parameters, ...)                                                                  \
    AVX512 int64_t avx512vnni_##name parameters { return name(__VA_ARGS__); }                                \
    AVX2 int64_t avx2_##name parameters { return name(__VA_ARGS__); }
#else
#define ON_EACH_PATH(...)
#endif

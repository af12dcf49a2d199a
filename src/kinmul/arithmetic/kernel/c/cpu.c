#include "kernel.h"

/* It changes with kernel.h, so that a library from before a `git pull` is not used. */
const int interface_5 = 1;

/* Which paths this CPU, and its operating system, can run. */
#if defined(__x86_64__)
int avx2_usable(void) { return __builtin_cpu_supports("avx2"); }

int avx512vnni_usable(void) {
    return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl") &&
           __builtin_cpu_supports("avx512vnni");
}
#else
int avx2_usable(void) { return 0; }

int avx512vnni_usable(void) { return 0; }
#endif

/* Linux lets a process use the matrix unit once it has asked, and some virtual machines never do. */
#if KNOWS_AMX
#include <cpuid.h>
#include <sys/syscall.h>

int amx_usable(void) {
    enum { AMX_TILE = 1 << 24, AMX_INT8 = 1 << 25, ARCH_REQ_XCOMP_PERM = 0x1023, XTILEDATA = 18 };
    unsigned a, b, c, features;
    return __get_cpuid_count(7, 0, &a, &b, &c, &features) && features & AMX_TILE && features & AMX_INT8 &&
           !syscall(SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, XTILEDATA);
}
#else
int amx_usable(void) { return 0; }
#endif

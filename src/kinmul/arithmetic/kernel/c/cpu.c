/* It changes with kernel.h, so that a library from before a `git pull` is not used. */
const int interface_3 = 1;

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

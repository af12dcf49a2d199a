/* The C kernel's interface, which native.py mirrors. It knows nothing of Python, and keeps no state.
 *
 * The other headers are its body. avx2.c and avx512.c each compile them for their own vectors, and so
 * each export every function marked ENTRY, under the name of their path: avx2_product, say.
 */
#pragma once
#define _DEFAULT_SOURCE
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

/* Assemblers have known the matrix unit since 2020, and only Linux is asked for leave to use it. */
#if defined(__x86_64__) && defined(__linux__) && (__GNUC__ >= 11 || __clang_major__ >= 12)
#define KNOWS_AMX 1
#else
#define KNOWS_AMX 0
#endif

enum status { DONE, STOPPED, NO_MEMORY, SINGULAR };
enum { SCRATCH_BYTES = 22 << 20, WEIGHED = 512 };
enum flag { GO, STOP, PAUSE }; /* what another thread asks of a product */

/* How factors lie in the vectors. forms.py chooses, and proves the bound on `run`. */
enum form {
    /* These sum over the integers, and reduce once at the end. */
    BITS,  /* three products of single bits, each listed from its sparser side */
    LISTS, /* each left row lists its non-zero genotypes, and the right's rows at those markers are counted */
    DIFFERENCES, /* as LISTS, with one block less another on the left and a share of three bits on the right
                  */
    QUADS,       /* two genotypes in each 16-bit word, so that one multiplication makes four products */
    AMX,         /* as SMALL, on the matrix unit */
    SMALL,       /* shares whose weights are so small that they fit a byte as they are */
    /* These reduce as they go. */
    BYTES, /* unsigned by signed residues; only with VNNI, as other byte products saturate */
    WORDS, /* 16-bit residues, centred on zero */
    SPLIT, /* as WORDS, but each left row is two lines: its low and its high bytes */
};

struct arithmetic {
    int32_t form;
    int32_t prime;
    int32_t run; /* steps, of four bytes a factor, that a sum can take before it is reduced or widened */
    int32_t group; /* in BITS: the left rows whose ONES are listed together */
    void *scratch; /* for BITS and AMX: SCRATCH_BYTES that no other call uses, aligned to a page */
    const int32_t *weights; /* for those: null, or what each WEIGHED markers in turn are multiplied by */
    /* For AMX: null, or what the right side's codes stand for at each marker, in place of its coding. For
     * each four packed bytes, up to a multiple of 64: [place in the byte][byte][code]. */
    const int8_t *values;
};

struct share {
    const uint8_t *const *rows;    /* [height][blocks], then 128 more that may be read but do not count */
    const uint8_t *weights;        /* [limbs][blocks, rounded up to 4 with zeros], the lowest limb first */
    int64_t height, blocks, limbs; /* a raw share has no limbs; over the integers there is one, signed */
    int64_t width;                 /* bytes in a packed row */
    int8_t coding[4];
};

struct residues {
    uint8_t *first;
    int64_t stride; /* bytes from one row to the next */
    int64_t size;   /* bytes in a residue: 1, 2 or 4. A sum of terms has 8 */
};

struct pieces {
    uint8_t *const *each;
    int64_t count; /* up to 2,048 */
    int64_t length;
    int64_t size; /* bytes in a residue: 1 or 2 */
};

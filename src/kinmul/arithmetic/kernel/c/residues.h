/* The rest of decoding: inverting its matrix, and going between the residues of different primes.
 *
 * The primes are below 2¹⁶, so that two shrunk numbers, each within 2¹⁵ + 2⁹, have a product that fits.
 */
#pragma once
#include "field.h"

enum { MOST_PRIMES = 8 };

/* The inverse of x that is nearest to zero, by Fermat's little theorem. */
static int32_t inverse_of(int64_t x, int32_t prime) {
    int64_t inverse = 1, power = (x % prime + prime) % prime;
    for (int exponent = prime - 2; exponent; exponent /= 2, power = power * power % prime)
        if (exponent % 2) inverse = inverse * power % prime;
    return inverse - (inverse > prime / 2 ? prime : 0);
}

INLINE int32_t number_at(const vec *row, int64_t column) { return ((const int32_t *)row)[column]; }

/* Gauss-Jordan elimination of `size` rows of `vectors` each. A shrunk multiple of the prime is zero. */
INLINE int eliminate(vec *work, int64_t size, int64_t vectors, int32_t prime) {
    struct field field = field_of(prime);
    for (int64_t step = 0; step < size; step++) {
        vec *row = work + step * vectors, *pivot = row, *end = work + size * vectors;
        while (!number_at(pivot, step))
            if ((pivot += vectors) == end) return SINGULAR;
        vec scale = all(inverse_of(number_at(pivot, step), prime));
        for (int64_t v = step / LANES; v < vectors; v++) {
            vec scaled = shrink(OP(mullo_epi32)(pivot[v], scale), field);
            pivot[v] = row[v], row[v] = scaled;
        }
        for (vec *other = work; other < end; other += vectors) {
            int32_t factor = other == row ? 0 : number_at(other, step);
            for (int64_t v = step / LANES; factor && v < vectors; v++)
                other[v] = shrink(subtract(other[v], OP(mullo_epi32)(row[v], all(factor))), field);
        }
    }
    return DONE;
}

/* In place, on [size][size] residues. */
int ENTRY(invert)(int64_t *matrix, int64_t size, int64_t prime) {
    int64_t vectors = parts(2 * size, LANES);
    vec *work = allocate(size * vectors * WIDTH);
    if (!work) return NO_MEMORY;
    memset(work, 0, size * vectors * WIDTH);
    for (int64_t row = 0; row < size; row++) {
        int32_t *numbers = (int32_t *)(work + row * vectors);
        for (int64_t i = 0; i < size; i++)
            numbers[i] = matrix[row * size + i] - (matrix[row * size + i] > prime / 2 ? prime : 0);
        numbers[size + row] = 1;
    }
    int status = eliminate(work, size, vectors, prime);
    for (int64_t row = 0; row < size; row++)
        for (int64_t i = 0; i < size; i++) {
            int32_t x = number_at(work + row * vectors, size + i);
            matrix[row * size + i] = x < 0 ? x + prime : x;
        }
    free(work);
    return status;
}

/* Garner's method: number - low = d₀ + p₀·(d₁ + p₁·(d₂ + …)), and each digit follows from those before. */
int ENTRY(recombine)(const struct residues *in, const int64_t *primes, int64_t count, int64_t low,
                     const struct residues *out, int64_t height, int64_t breadth) {
    struct field fields[MOST_PRIMES];
    int32_t inverses[MOST_PRIMES][MOST_PRIMES], lows[MOST_PRIMES];
    for (int i = 0; i < count; i++) {
        fields[i] = field_of(primes[i]), lows[i] = low % primes[i];
        for (int j = 0; j < i; j++) inverses[i][j] = inverse_of(primes[j], primes[i]);
    }
    for (int64_t row = 0; row < height; row++)
        for (int64_t column = 0; column < breadth; column += LANES) {
            vec digits[MOST_PRIMES], x = all(0);
            for (int i = 0; i < count; i++) {
                vec digit = subtract(load_residues(in + i, row, column, breadth - column), all(lows[i]));
                for (int j = 0; j < i; j++) {
                    vec gap = shrink(subtract(digit, digits[j]), fields[i]);
                    digit = shrink(OP(mullo_epi32)(gap, all(inverses[i][j])), fields[i]);
                }
                digits[i] = lift(i ? digit : shrink(digit, fields[i]), fields[i]);
            }
            for (int i = count - 1; i >= 0; i--) x = add(OP(mullo_epi32)(x, fields[i].prime), digits[i]);
            store_residues(out, row, column, add(x, all(low)), breadth - column);
        }
    return DONE;
}

/* One row of `length`. The modulus is below 2³¹. */
int ENTRY(reduce)(const struct residues *in, int64_t modulus, int64_t prime, const struct residues *out,
                  int64_t length) {
    struct field field = field_of(prime);
    for (int64_t at = 0; at < length; at += LANES)
        store_residues(out, 0, at, residue(centre(load_residues(in, 0, at, length - at), modulus), field),
                       length - at);
    return DONE;
}

/* Turns residues modulo 2³¹ - 1, in place, into the numbers nearest to zero that they stand for. */
int ENTRY(signed)(const struct residues *entries, int64_t count) {
    for (int64_t at = 0; at < count; at += LANES) {
        vec x = centre(load_residues(entries, 0, at, count - at), INT32_MAX);
        store_residues(entries, 0, at, x, count - at);
    }
    return DONE;
}

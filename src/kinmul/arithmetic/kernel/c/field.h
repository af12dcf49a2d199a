/* Residues modulo a prime below 2³¹, in 32-bit lanes. */
#pragma once

struct field {
    vec prime;
    floats inverse;
};

INLINE struct field field_of(int32_t prime) { return (struct field){all(prime), OP(set1_ps)(1.0 / prime)}; }

/* Congruent to x, and within prime / 2 + |x| / 2²² of zero: the quotient is a float, rounded three times.
 * So it is the nearest such number if |x| < 2²¹. */
INLINE vec shrink(vec x, struct field field) {
    vec quotient = OP(cvtps_epi32)(OP(cvtepi32_ps)(x) * field.inverse);
    return subtract(x, OP(mullo_epi32)(quotient, field.prime));
}

/* The residue from 0 to the prime - 1, of a number nearer to zero than the prime. */
INLINE vec lift(vec x, struct field field) { return add(x, OP(srai_epi32)(x, 31) & field.prime); }

INLINE vec residue(vec x, struct field field) { return lift(shrink(shrink(x, field), field), field); }

/* The same, but sooner under the largest prime, which is more than the size of any sum. */
INLINE vec near_residue(vec x, int32_t prime, struct field field) {
    return prime == INT32_MAX ? lift(x, field) : residue(x, field);
}

/* The number nearest to zero that a residue stands for. */
INLINE vec centre(vec x, int32_t modulus) {
    return subtract(x, OP(srai_epi32)(subtract(all(modulus / 2), x), 31) & all(modulus));
}

/* The number that two limbs stand for. */
INLINE vec join(vec low, vec high) { return add(low, OP(slli_epi32)(high, 8)); }

/* LANES residues, or `count` and then zeros if that is fewer. */
INLINE vec load_residues(const struct residues *in, int64_t row, int64_t column, int64_t count) {
    const void *from = in->first + row * in->stride + column * in->size;
    vec x, end;
    if (count < LANES) end = all(0), from = memcpy(&end, from, count * in->size);
    if (in->size == 1) return widen_bytes(from);
    if (in->size == 2) return widen_words(from);
    memcpy(&x, from, WIDTH);
    return x;
}

/* Stores the first `count` of x, or all of it if that is less. */
INLINE void store_residues(const struct residues *out, int64_t row, int64_t column, vec x, int64_t count) {
    vec spare;
    uint8_t *place = out->first + row * out->stride + column * out->size;
    void *to = count < LANES ? (void *)&spare : place;
    if (out->size == 1) narrow_to_bytes(to, x);
    else if (out->size == 2) narrow_to_words(to, x);
    else memcpy(to, &x, WIDTH);
    if (count < LANES) memcpy(place, &spare, count * out->size);
}

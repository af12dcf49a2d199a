/* Decodes the usual records of VCF, BCF and VCF Zarr, and only marks the others. See formats/vcf/plain.py. */
#include "codes.h"

enum { DOSAGES = 2, FRACTIONAL = 3, UNUSUAL = 4 }; /* kinds of record, beyond the largest allele */
enum { NO_ALLELE = (u8)('.' - '0'), FRACTION = 4, NO_NUMBER = 5 };

INLINE u8 kind_of(u8 seen) { return seen > 1 ? UNUSUAL : seen; }

/* Packs rows of two bytes a sample, which begin at `starts`. A byte is an allele's number or -1, but in BCF
   twice that number from 1, plus the phase. */
VECTORISED int decode_pairs(const u8 *data, const i64 *starts, i64 rows, i64 samples, i64 is_bcf, u8 *out,
                            i64 step, u8 *kinds) {
    u8 codes[RUN + 3];
    for (i64 row = 0; row < rows; row++) {
        u8 seen = 0;
        for (i64 left = 0; left < samples; left += RUN) {
            const u8 *pairs = data + starts[row] + 2 * left;
            i64 count = least(RUN, samples - left);
            for (i64 at = 0; at < count; at++) {
                u8 first = pairs[2 * at], second = pairs[2 * at + 1];
                if (is_bcf) first = (first >> 1) - 1, second = (second >> 1) - 1;
                codes[at] = code_of(first, second, 0xFF, &seen);
            }
            pack_run(codes, count, out + row * step + left / 4);
        }
        kinds[row] = kind_of(seen);
    }
    return 0;
}

/* Entries such as "0/1", four bytes apart. The last is followed by the line's end, and not by a tab. */
INLINE u8 decode_even(const u8 *text, i64 samples, u8 *out) {
    u8 codes[RUN + 3], seen = 0;
    i64 tabs = 0;
    for (i64 left = 0; left < samples; left += RUN) {
        const u8 *some = text + 4 * left;
        i64 count = least(RUN, samples - left);
        uint16_t more = 0;
        for (i64 at = 0; at < count; at++) {
            codes[at] = code_of(some[4 * at] - '0', some[4 * at + 2] - '0', NO_ALLELE, &seen);
            seen |= -((some[4 * at + 1] != '/') & (some[4 * at + 1] != '|'));
            more += some[4 * at + 3] == '\t';
        }
        pack_run(codes, count, out + left / 4);
        tabs += more;
    }
    return tabs == samples - 1 && text[4 * samples - 1] != '\t' ? kind_of(seen) : UNUSUAL;
}

/* The next two take a field from `*text` on. They stop at a line break, so they stay within the line. */
INLINE u8 take_call(const u8 **text, u8 *seen) {
    const u8 *at = *text;
    u8 first = at[0] - '0', second = first; /* a haploid call counts as homozygous */
    if (at[0] >= '.' && (at[1] == '/' || at[1] == '|')) second = (at += 2)[0] - '0';
    *text = at + (at[0] >= '.');
    return code_of(first, second, NO_ALLELE, seen);
}

INLINE u8 take_dosage(const u8 **text) {
    const u8 *at = *text;
    u8 whole = *at++ - '0', decimals = 0;
    if (whole == NO_ALLELE) return *text = at, MISSING;
    if (whole > 2) return NO_NUMBER;
    if (*at == '.')
        while ((u8)(*++at - '0') < 10) decimals |= *at - '0';
    if (at - *text > 12) return NO_NUMBER; /* so many digits could round to a whole number */
    return *text = at, decimals ? FRACTION : whole;
}

/* The top bit of each byte of the word that is this letter. */
INLINE uint64_t marks(uint64_t word, u8 letter) {
    const uint64_t low = 0x7F7F7F7F7F7F7F7F;
    word ^= UINT64_C(0x0101010101010101) * letter;
    return ~(((word & low) + low) | word | low);
}

/* The first tab from `at` on, or `end`. It counts the colons before that. */
INLINE const u8 *next_tab(const u8 *at, const u8 *end, i64 *colons) {
    *colons = 0;
    for (uint64_t word; end - at >= 8; at += 8) {
        memcpy(&word, at, 8);
        uint64_t tabs = marks(word, '\t');
        *colons += __builtin_popcountll(marks(word, ':') & (tabs - 1) & ~tabs);
        if (tabs) return at + __builtin_ctzll(tabs) / 8;
    }
    while (at < end && *at != '\t') *colons += *at++ == ':';
    return at;
}

/* What FORMAT says: the places of these fields in an entry, or -1, and the most colons that it may have. */
typedef struct { i64 gt, ds, hds, colons; } Format;

/* Entries of any length. */
INLINE u8 decode_uneven(const u8 *at, const u8 *end, i64 samples, Format format, u8 *out) {
    i64 gt = format.gt, ds = format.ds, hds = format.hds, colons;
    u8 codes[RUN + 3], seen = 0, fractional = 0;
    i64 last = -least(-gt, least(-ds, -hds));
    for (i64 left = 0; left < samples; left += RUN) {
        i64 count = least(RUN, samples - left);
        for (i64 sample = 0; sample < count; sample++) {
            if (at > end) return UNUSUAL;
            const u8 *stop = next_tab(at, end, &colons);
            if (colons > format.colons) return UNUSUAL;
            codes[sample] = MISSING;
            for (i64 field = 0; field <= last && at <= stop; field++, at++) {
                if (field == gt) codes[sample] = take_call(&at, &seen);
                else if (field == ds || field == hds) {
                    u8 dosage = take_dosage(&at), other = 0;
                    if (field == hds && *at == ',') at++, other = take_dosage(&at);
                    if (dosage == NO_NUMBER || other == NO_NUMBER) return UNUSUAL;
                    if (field == hds && (dosage == 2 || other == 2)) return UNUSUAL;
                    fractional |= dosage == FRACTION || other == FRACTION;
                    if (gt < 0) codes[sample] = dosage & 3;
                } else while (at < stop && *at != ':') at++;
                if (at < stop && *at != ':') return UNUSUAL;
            }
            at = stop + 1;
        }
        pack_run(codes, count, out + left / 4);
    }
    return at <= end || seen > 1 ? UNUSUAL : fractional ? FRACTIONAL : gt < 0 ? DOSAGES : seen;
}

/* The place of a key among those of FORMAT, or -1. */
static i64 place_of(const char *key, const u8 *at, const u8 *end) {
    for (i64 place = 0, size = strlen(key); at <= end; place++, at++) {
        const u8 *start = at;
        while (at < end && *at != ':') at++;
        if (at - start == size && !memcmp(start, key, size)) return place;
    }
    return -1;
}

int count_lines(const u8 *at, i64 bytes) {
    int count = 0;
    for (const u8 *end = at + bytes; at < end && (at = memchr(at, '\n', end - at)); at++) count++;
    return count;
}

/* Decodes lines that each end in a line break. Returns the bytes that it has written to `labels`: at most
   the text's, and five more for each line. */
VECTORISED int decode_lines(const u8 *text, i64 bytes, i64 samples, i64 hard_calls, i64 *bounds, u8 *labels,
                            u8 *out, i64 step, u8 *kinds) {
    u8 *label = labels;
    for (const u8 *line = text, *next; line < text + bytes; line = next, out += step, kinds++) {
        const u8 *end = memchr(line, '\n', text + bytes - line), *columns[10] = {line};
        *++bounds = (next = end + 1) - text;
        while (end > line && (end[-1] == '\r' || end[-1] == ' ' || end[-1] == '\t')) end--;
        i64 found = 0, colons; /* of the last column found, which is FORMAT */
        while (found < 9 && (columns[found + 1] = next_tab(columns[found], end, &colons) + 1) <= end) found++;
        i64 size = found == 9 ? columns[5] - line : 5;
        label = (u8 *)memcpy(label, found == 9 ? line : (const u8 *)"\t\t\t\t\t", size) + size;
        *kinds = UNUSUAL;
        if (found < 9 || *line == '#' || memchr(line, 0, end - line)) continue;

        const u8 *keys = columns[8], *entries = columns[9];
        i64 gt = place_of("GT", keys, entries - 1), ds = -1, hds = -1;
        if (gt < 0 || !hard_calls) ds = place_of("DS", keys, entries - 1);
        if (gt >= 0 && !hard_calls) hds = place_of("HDS", keys, entries - 1);
        if (gt == 0 && ds < 0 && hds < 0) {
            if (end - entries == 4 * samples - 1) *kinds = decode_even(entries, samples, out);
            if (*kinds == UNUSUAL)
                *kinds = decode_uneven(entries, end, samples, (Format){0, -1, -1, colons}, out);
        } else if (gt >= 0 || ds >= 0)
            *kinds = decode_uneven(entries, end, samples, (Format){gt, ds, hds, colons}, out);
    }
    return label - labels;
}

INLINE i64 unsigned_at(const u8 *at, int bytes) {
    uint32_t value = 0;
    memcpy(&value, at, bytes);
    return value;
}

/* A BCF integer that follows its type, or -1 unless it is a usual one that ends by `end`. */
INLINE i64 take_integer(const u8 **at, const u8 *end) {
    if (*at >= end || **at < 0x11 || **at > 0x13) return -1;
    int bytes = 1 << (**at - 0x11);
    if (end - *at <= bytes) return -1;
    *at += 1 + bytes;
    return unsigned_at(*at - bytes, bytes);
}

/* The length of the BCF list that is announced here, or -1. */
INLINE i64 take_length(const u8 **at, const u8 *end, int *type) {
    if (*at >= end) return -1;
    u8 announced = *(*at)++;
    *type = announced & 15;
    return announced >> 4 == 15 ? take_integer(at, end) : announced >> 4;
}

/* Where the record's GT begins, or NULL unless it has two alleles, plain texts, and no other field that matters. */
INLINE const u8 *outline_record(const u8 *at, const u8 *end, i64 samples, const u8 *roles, i64 keys, u8 **labels) {
    enum { FIXED = 32, TEXT = 7, IGNORED = 1, CALLS = 2 };
    static const int WIDTHS[16] = {0, 1, 2, 4, -1, 4, -1, 1, -1, -1, -1, -1, -1, -1, -1, -1};
    if (end - at < FIXED || unsigned_at(at + 26, 2) != 2 || unsigned_at(at + 28, 3) != samples) return NULL;
    const u8 *middle = at + 8 + unsigned_at(at, 4), *calls = NULL;
    int fields = at[31], type = 0;
    at += FIXED;
    for (int text = 0; text < 3; text++, *(*labels)++ = '\t') {
        i64 length = take_length(&at, middle, &type);
        if (length < 0 || type != TEXT || length > middle - at) return NULL;
        if (!length) *(*labels)++ = '.';
        for (; length; length--, at++)
            if ((*(*labels)++ = *at) <= ' ' || *at > '~') return NULL;
    }
    for (at = middle; fields; fields--) {
        i64 key = take_integer(&at, end), length = key < 0 || key >= keys ? -1 : take_length(&at, end, &type);
        if (length < 0 || WIDTHS[type] < 0 || samples * length * WIDTHS[type] > end - at) return NULL;
        if (roles[key] == CALLS && !calls && type == 1 && length == 2) calls = at;
        else if (roles[key] != IGNORED) return NULL;
        at += samples * length * WIDTHS[type];
    }
    return at == end ? calls : NULL;
}

/* For each BCF record between `bounds`, its contig, its position and where its GT begins, which is 0 if the record
   is unusual. `labels` gets its ID and alleles, each with a tab. Returns their bytes. `roles` is by a field's key. */
int outline_records(const u8 *data, const i64 *bounds, i64 rows, i64 samples, const u8 *roles, i64 keys, i64 *facts,
                    u8 *labels) {
    u8 *out = labels;
    for (i64 row = 0; row < rows; row++, facts += 3) {
        u8 *before = out;
        const u8 *record = data + bounds[row];
        const u8 *calls = outline_record(record, data + bounds[row + 1], samples, roles, keys, &out);
        facts[0] = facts[1] = facts[2] = 0;
        if (!calls) out = (u8 *)memcpy(before, "\t\t\t", 3) + 3;
        else facts[0] = (int32_t)unsigned_at(record + 8, 4), facts[1] = (int32_t)unsigned_at(record + 12, 4);
        if (calls && facts[1] >= -1) facts[2] = calls - data;
    }
    return out - labels;
}

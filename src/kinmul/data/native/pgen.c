/* Decodes the hard calls of .pgen records, whose codes are kinmul's. Without this, pgenlib reads them. */
#include <errno.h>
#include <stdbool.h>
#include <unistd.h>

#include "codes.h"

/* How a record holds its calls: the low three bits of its type. All but PLAIN end in a list of exceptions. */
enum { PLAIN, ONE_BIT, LIKE_EARLIER, UNLIKE_EARLIER, MOSTLY_ZEROS, RESERVED, MOSTLY_TWOS, MOSTLY_MISSING };

typedef struct {
    const u8 *at, *end;
} Unread;

/* The next `count` bytes, or NULL if the record has fewer. */
INLINE const u8 *take(Unread *in, i64 count) {
    if (count > in->end - in->at) return NULL;
    return (in->at += count) - count;
}

/* A number of seven bits a byte, or -1 if it does not end. */
INLINE i64 take_number(Unread *in) {
    i64 number = 0;
    for (int shift = 0; shift < 35 && in->at < in->end; shift += 7) {
        number |= (i64)(*in->at & 127) << shift;
        if (*in->at++ < 128) return number;
    }
    return -1;
}

/* Each sample has one bit, which chooses between two codes. */
INLINE bool widen_bits(Unread *in, i64 bytes, u8 *restrict out) {
    const u8 *restrict bits = take(in, 1 + (bytes + 1) / 2);
    if (!bits) return false;
    uint16_t lesser = *bits / 4, gap = *bits % 4, codes;
    if (!gap || lesser + gap > MISSING) return false;
#define WIDEN(byte) \
    (codes = ((byte) | (byte) << 4) & 0x0F0F, codes = (codes | codes << 2) & 0x3333, \
     codes = ((codes | codes << 1) & 0x5555) * gap + 0x5555 * lesser)
    for (i64 at = 0; at < bytes / 2; at++) WIDEN(bits[1 + at]), memcpy(out + 2 * at, &codes, 2);
    if (bytes % 2) out[bytes - 1] = WIDEN(bits[1 + bytes / 2]);
    return true;
}

/* The exceptions come in groups of 64. The list has their number, each group's first sample, the sizes of the
   groups' steps, every code, and then the steps from each sample to the next of its group. */
INLINE bool apply_exceptions(Unread *in, i64 samples, u8 *out) {
    i64 count = take_number(in), groups = (count + 63) / 64, sample = -1;
    if (count <= 0 || count > samples) return !count;
    int id_bytes = 1 + (samples >= 1 << 8) + (samples >= 1 << 16) + (samples >= 1 << 24);
    const u8 *firsts = take(in, groups * id_bytes + groups - 1 + (count + 3) / 4);
    if (!firsts) return false;
    const u8 *sizes = firsts + groups * id_bytes, *codes = sizes + groups - 1;
    for (i64 group = 0; group < groups; group++) {
        const u8 *steps = in->at;
        i64 next = 0;
        for (int byte = 0; byte < id_bytes; byte++) next |= (i64)firsts[group * id_bytes + byte] << 8 * byte;
        for (i64 each = 64 * group; each < least(count, 64 * group + 64); each++) {
            if (each % 64) next = sample + take_number(in);
            if (next <= sample || next >= samples) return false;
            sample = next;
            int code = codes[each / 4] >> each % 4 * 2 & 3, shift = sample % 4 * 2;
            out[sample / 4] = (out[sample / 4] & ~(3 << shift)) | code << shift;
        }
        if (group + 1 < groups && in->at - steps != 63 + sizes[group]) return false;
    }
    return true;
}

/* Decodes records that lie end to end, one into each row. Returns how many are sound before the first that is
   not. A record that is like an earlier one is like the latest that is not. */
VECTORISED int decode_pgen(const u8 *records, const i64 *lengths, const u8 *types, i64 rows, i64 samples, u8 *out,
                           i64 step) {
    const u8 *earlier = NULL;
    i64 bytes = (samples + 3) / 4;
    for (i64 row = 0; row < rows; records += lengths[row++], out += step) {
        Unread in = {records, records + lengths[row]};
        int form = types[row] & 7;
        bool is_relative = form == LIKE_EARLIER || form == UNLIKE_EARLIER;
        if (form == PLAIN || is_relative) {
            const u8 *from = is_relative ? earlier : take(&in, bytes);
            if (!from) return row;
            memcpy(out, from, bytes);
        } else if (form == ONE_BIT) {
            if (!widen_bits(&in, bytes, out)) return row;
        } else if (form == RESERVED) return row;
        else memset(out, 0x55 * (form - MOSTLY_ZEROS), bytes);
        if (form != PLAIN && !apply_exceptions(&in, samples, out)) return row;
        if (types[row] == form && in.at != in.end) return row; /* higher bits announce phases and the like */
        if (form == UNLIKE_EARLIER)
            for (i64 at = 0; at < bytes; at++) out[at] ^= (~out[at] & 0x55) << 1;
        if (!is_relative) earlier = out;
    }
    return rows;
}

/* Reads pieces of a file end to end, and neighbours in one call. Returns as `read_rows` does. */
int read_pieces(i64 file, const i64 *starts, const i64 *lengths, i64 count, u8 *out) {
    for (i64 piece = 0; piece < count;) {
        i64 at = starts[piece], end = at;
        while (piece < count && starts[piece] == end) end += lengths[piece++];
        while (at < end) {
            i64 got = pread(file, out, end - at, at);
            if (got > 0) at += got, out += got;
            else if (!got || errno != EINTR) return got ? errno : -1;
        }
    }
    return 0;
}

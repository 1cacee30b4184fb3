// Lossless packing of a table whose columns are big-endian numbers: 16-bit words, or floats.
// `archive/packing.py` gives the format. Only integers decide what the bits mean.
#include <endian.h>
#include <stdint.h>

#include "kernels.h"

enum { LONGEST = 128, JUMP = 1 << 27, SPARE_BYTES = 8, KNOWN = 64, NO_LEVEL = 1 };
typedef float Floats __attribute__((vector_size(32)));
typedef int32_t Ints __attribute__((vector_size(32)));
typedef uint32_t u32;
typedef uint64_t u64;

// The gains of straight lines that remember so many rows, in 65,536ths: [row][line].
static Ints level_gains[LONGEST + 1], slope_gains[LONGEST + 1];
__attribute__((constructor)) static void set_gains(void) {
    long levels[] = {1, 1, 1, 4, 6, 10, 32, 128}, slopes[] = {1, 3, 64, 4, 128, 12, 32, 128};
    EACH(at, LONGEST)
        EACH(line, 8) {
            long m = lesser(at + 1, levels[line]), n = lesser(at + 1, slopes[line]);
            level_gains[at + 1][line] = 65536 * (4 * m + 2) / ((m + 1) * (m + 2));
            slope_gains[at + 1][line] = 65536 * 6 / ((n + 1) * (n + 2));
        }
}

// Levels fill 32 bits and wrap. A float's is its mantissa, on the scale of the `top` exponent.
INLINE u32 level_of(u32 value, u32 top, bool is_float) {
    u32 lower = top - (value >> 23 & 255), size = (value << 8 | 1u << 31) >> 8 >> lower % 32 << 7;
    return !is_float || !value ? value << 16 : lower > 23 ? NO_LEVEL : value >> 31 ? -size : size;
}
INLINE u32 size_of(u32 level) { return (level >> 31 ? -level : level) >> 7 & 0xFFFFFF; }
INLINE u32 length_of(u32 number) { return 31 - __builtin_clz(2 * number + 1); }
INLINE u64 lowest(u64 bits, long count) { return bits & ((1ull << count) - 1); }

INLINE void follow(u32 *expected, u32 *slope, u32 level, long row, long line) {
    long miss = level == NO_LEVEL ? 0 : (int32_t)(level - *expected);
    if (__builtin_expect(labs(miss) > JUMP && row > 1, 0)) *expected = level, miss = 0;
    row = row < LONGEST ? row : LONGEST;
    *slope += miss * slope_gains[row][line] >> 16;
    *expected += (miss * level_gains[row][line] >> 16) + *slope;
}

// Tries all lines at once, and sums the logarithms of their misses, which outliers hardly move.
INLINE long choose_line(const u32 *levels, long rows, long shift, long *rice) {
    Floats left = {0}, slope = {0}, logs = {0};
    long best = 0;
    for (long row = 1; row < rows; row++) {
        long at = row < LONGEST ? row : LONGEST;
        Floats miss = (float)(int32_t)(levels[row] - levels[row - 1]) + left - slope;
        logs += __builtin_convertvector((Ints)(miss * miss + (1l << 2 * shift) / 8.f), Floats);
        if (labs((int32_t)(levels[row] - levels[row - 1] - levels[1] + levels[0])) > JUMP) continue;
        slope += miss * (__builtin_convertvector(slope_gains[at], Floats) / 65536);
        left = miss * (1 - __builtin_convertvector(level_gains[at], Floats) / 65536);
    }
    EACH(line, 8) best = logs[line] <= logs[best] ? line : best;
    double usual_bits = (logs[best] / (1 << 23) / (rows - 1) - 127) / 2 - shift;
    *rice = lesser(larger(usual_bits + 1.5, 0), 31 - shift);
    return best;
}

typedef struct {
    unsigned char *next;
    u64 waiting, count;
} Writer;

INLINE void put(Writer *to, u64 bits, long count) {
    to->waiting |= bits << to->count, to->count += count;
    memcpy(to->next, &(u64){htole64(to->waiting)}, 8);
    to->next += to->count / 8, to->waiting >>= to->count & 56, to->count %= 8;
}

INLINE u64 peek(Array from, u64 at) {
    u64 bits = 0;
    if (at / 8 + SPARE_BYTES <= (u64)from.count) memcpy(&bits, from.b + at / 8, 8);
    return le64toh(bits) >> at % 8;
}

INLINE void pack_column(Writer *to, u32 *values, long rows, bool is_float) {
    u32 *levels = values + rows, top = 1, slope = 0, known[KNOWN], count = 0;
    long width = 16 << is_float, escape = 16 >> is_float, shift = is_float ? 7 : 16, same = 0, rice;
    EACH(row, rows - 1) same += values[row] == values[row + 1];
    if (same == rows - 1) return put(to, is_float | 2 | (u64)values[0] << 8, 8 + width);
    EACH(row, rows)
        top = top > ((values[row] >> 23) + 1) % 256 ? top : ((values[row] >> 23) + 1) % 256;
    top -= 1;  // NaN and infinity have wrapped to 0
    EACH(row, rows) levels[row] = level_of(values[row], top, is_float);
    long line = choose_line(levels, rows, shift, &rice);
    bool repeats = is_float && 32 * same > rows;
    put(to, is_float | repeats << 2 | rice << 3 | (u64)values[0] << 8, 8 + width);
    put(to, line | is_float * top << 3, 3 + 8 * is_float);
    for (u32 row = 1, expected = levels[0]; row < rows; row++) {
        int32_t miss = (int32_t)(levels[row] - expected + (1 << shift) / 2) >> shift;
        u64 value = values[row], folded = (u32)miss << 1 ^ (u32)(miss >> 31),
            zeros = folded >> rice;
        u64 below = is_float ? (24 - length_of(size_of(levels[row]))) % 24 : 0, at = 0;
        follow(&expected, &slope, levels[row], row, line);
        if (repeats) {
            while (at < count && known[at] != value) at++;
            if (value == values[row - 1])
                put(to, 1, 1);
            else
                put(to, at < count ? 2 | at << 2 : 0, 2 + (at < count ? length_of(count - 1) : 0));
            if (value == values[row - 1] || at < count) continue;
            if (count < KNOWN) known[count++] = value;
        }
        u64 rest = lowest(folded, rice) | lowest(value, below) << rice;
        if ((long)zeros >= escape || levels[row] == NO_LEVEL)
            put(to, value << escape, escape + width);
        else
            put(to, (2 * rest + 1) << zeros, zeros + 1 + rice + below);
    }
    put(to, 0, -to->count % 8);
}

// Gives the byte at which the next column starts.
INLINE u64 unpack_column(Array from, u64 at, Array to, bool is_float) {
    u64 bits = peek(from, at *= 8), width = 16 << is_float, escape = 16 >> is_float,
        shift = is_float ? 7 : 16;
    u32 is_still = bits & 2, repeats = bits & 4, rice = bits >> 3 & 31, known[KNOWN] = {0},
        count = 0;
    u32 value = lowest(bits >> 8, width), line = bits >> (8 + width) & 7, slope = 0;
    u32 top = bits >> (11 + width) & 255, expected = level_of(value, top, is_float), level;
    at += 8 + width + (is_still ? 0 : 3 + 8 * is_float);
    for (long row = 1;; row++, to.b += to.columns) {
        memcpy(to.b, &(u32){htobe32(value << (32 - width))}, width / 8);
        if (row == to.rows) return (at + 7) / 8;
        if (is_still) continue;
        u32 kind = repeats ? peek(from, at) & 3 : 0;
        at += repeats ? 2 - kind % 2 : 0;
        u32 zeros = __builtin_ctzll((bits = peek(from, at)) | 1 << escape);
        if (kind || zeros == escape) {
            u32 length = kind == 2 ? length_of((count - 1) % KNOWN) : kind ? 0 : escape + width;
            if (kind % 2 == 0)
                value = kind ? known[lowest(bits, length)] : lowest(bits >> escape, width);
            at += length, level = level_of(value, top, is_float);
        } else {
            u32 folded = zeros << rice | lowest(bits >>= zeros + 1, rice);
            value = ((expected + (1 << shift) / 2 - 1) >> shift) + (folded >> 1 ^ -(folded & 1));
            u32 size = size_of(level = value << shift), below = 0;
            if (is_float && size && size < 1 << 23) below = 24 - length_of(size);
            size = size << below | lowest(bits >> rice, below);
            if (is_float)
                value = size ? (level & 1u << 31) | (top - below) << 23 | size % (1 << 23) : 0;
            at += zeros + 1 + rice + below;
        }
        if (repeats && !kind && count < KNOWN) known[count++] = value;
        follow(&expected, &slope, level, row, line);
    }
}

KERNEL(pack, "bbB>n", Array table, widths, out) {
    long row_bytes = 0, offset = 0;
    EACH(column, a.widths.count) row_bytes += a.widths.b[column] == 4 ? 4 : 2;
    NEED(row_bytes && a.table.count && a.table.count % row_bytes == 0);
    NEED(a.out.count >= 3 * a.table.count + SPARE_BYTES);
    long rows = a.table.count / row_bytes;
    SCRATCH(u32, values, 2 * rows);
    Writer to = {a.out.b, 0, 0};
    EACH(column, a.widths.count) {
        bool is_float = a.widths.b[column] == 4;
        EACH(row, rows) {
            unsigned char *at = a.table.b + row * row_bytes + offset;
            values[row] =
                is_float ? be32toh(*(u32 *)memcpy(&(u32){0}, at, 4)) : at[0] * 256u + at[1];
        }
        is_float ? pack_column(&to, values, rows, true) : pack_column(&to, values, rows, false);
        offset += 2 << is_float;
    }
    put(&to, 0, 0);
    return to.next - a.out.b + SPARE_BYTES;
}

KERNEL(unpack, "bBn", Array packed, table; long rows) {
    NEED(a.rows > 0 && a.table.count % a.rows == 0);
    long row_bytes = a.table.count / a.rows, at = 0;
    for (long offset = 0, is_float; offset < row_bytes; offset += 2 << is_float) {
        Array to = {{a.table.b + offset}, 0, a.rows, row_bytes, false};
        NEED(offset + (2 << (is_float = peek(a.packed, 8 * at) & 1)) <= row_bytes);
        at = is_float ? unpack_column(a.packed, at, to, true)
                      : unpack_column(a.packed, at, to, false);
    }
    NEED(at + SPARE_BYTES == a.packed.count);
    return 0;
}

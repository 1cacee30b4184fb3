// Passes over an area's samples and frames, each of which would take numpy several.
#include "kernels.h"

KERNEL(bends, "dDD", Array signals, sizes, totals) {
    long rows = a.signals.rows, count = a.signals.columns;
    NEED(count >= 2 && a.sizes.count == rows * (count - 2) && a.totals.count == 3 * rows);
    double *signals = a.signals.d, *restrict sizes = a.sizes.d, *totals = a.totals.d;
    EACH(row, rows) {
        double sum = 0, most = 0, flat = 0;
#pragma omp simd reduction(+ : sum, flat) reduction(max : most)
        EACH(k, count - 2) {
            double size = fabs((signals[k + 2] - signals[k + 1]) - (signals[k + 1] - signals[k]));
            sizes[k] = size, sum += size, flat += size == 0, most = size > most ? size : most;
        }
        totals[row] = sum, totals[rows + row] = most, totals[2 * rows + row] = flat;
        signals += count, sizes += count - 2;
    }
    return 0;
}

// exp(j step (age + 1/2)) at each place, where the last has age 0. It doubles what it has so far.
INLINE void spiral(int count, double step, double *real, double *imaginary) {
    real[count - 1] = cos(step / 2), imaginary[count - 1] = sin(step / 2);
    Complex turn = cexp(I * step);
    for (int have = 1; have < count; have *= 2, turn *= turn) {
        int from = count > 2 * have ? count - 2 * have : 0;
#pragma omp simd
        for (int k = from; k < count - have; k++) {
            real[k] = real[k + have] * creal(turn) - imaginary[k + have] * cimag(turn);
            imaginary[k] = real[k + have] * cimag(turn) + imaginary[k + have] * creal(turn);
        }
    }
}

KERNEL(tapered_sums, "dddZ", Array signals, lengths, turns, sums) {
    long rows = a.signals.rows, count = a.signals.columns, waves = a.turns.count;
    NEED(count > 0 && a.lengths.count == waves && a.sums.count == rows * waves);
    const double *signals = a.signals.d, *lengths = a.lengths.d, *turns = a.turns.d;
    SCRATCH(double, cosines, 3 * count);
    double *sines = cosines + count, *taper = sines + count;
    EACH(wave, waves) {
        int used = fmax(1, fmin(count, ceil(lengths[wave] - 0.5)));
        if (!wave || lengths[wave] != lengths[wave - 1])
            spiral(used, M_PI / lengths[wave], cosines, taper);
        spiral(used, 2 * M_PI * turns[wave], cosines, sines);
        EACH(k, used) cosines[k] *= taper[k], sines[k] *= taper[k];
        EACH(row, rows) {
            const double *signal = signals + (row + 1L) * count - used;
            a.sums.z[row * waves + wave] =
                CMPLX(dot(used, signal, cosines), dot(used, signal, sines));
        }
    }
    return 0;
}

// CRC-CCITT, many bytes at a time. Row n is for a byte that has n more after it.
enum { AT_ONCE = 24 };
static unsigned short REMAINDERS[AT_ONCE][256];

__attribute__((constructor)) static void prepare_checksum(void) {
    EACH(byte, 256) {
        unsigned short crc = byte << 8;
        EACH(row, AT_ONCE) {
            EACH(bit, 8) crc = crc << 1 ^ (crc >> 15) * 0x1021;
            REMAINDERS[row][byte] = crc;
        }
    }
}

INLINE long checksum_of(const unsigned char *bytes, long count) {
    unsigned crc = 0xFFFF;
    for (; count >= AT_ONCE; count -= AT_ONCE, bytes += AT_ONCE) {
        unsigned rest = 0;
#pragma GCC unroll 24
        EACH(row, AT_ONCE - 2) rest ^= REMAINDERS[row][bytes[AT_ONCE - 1 - row]];
        crc = rest ^ REMAINDERS[AT_ONCE - 1][bytes[0] ^ crc >> 8] ^
              REMAINDERS[AT_ONCE - 2][bytes[1] ^ (crc & 0xFF)];
    }
    while (count--) crc = (crc << 8 ^ REMAINDERS[0][*bytes++ ^ crc >> 8]) & 0xFFFF;
    return crc;
}

KERNEL(checksum, "b>n", Array content) { return checksum_of(a.content.b, a.content.count); }

KERNEL(intact_frames, "bnb>n", Array content; long size; Array head) {
    NEED(0 < a.size && a.head.count <= a.size);
    long found = 0, most = a.content.count / a.size;
    for (const unsigned char *at = a.content.b; found < most; at += a.size, found++)
        if (memcmp(at, a.head.b, a.head.count) || checksum_of(at, a.size)) break;
    return found;
}

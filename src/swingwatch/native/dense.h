// Small dense least squares. At these sizes the calls into BLAS cost more than its arithmetic.
// Every matrix here has its rows padded with zeros to a multiple of PANEL.
#pragma once
#include "kernels.h"

enum { BLOCK = 4, PANEL = 8 };
// Added to a diagonal, in proportion, so that dependent rows do no harm.
static const double ROUNDING = 1e-9;

INLINE long padded(long size) { return (size + PANEL - 1) / PANEL * PANEL; }

#define UNUSED __attribute__((unused))  // by some of the files that include this

#define ZEROS(type, name, count) \
    SCRATCH(type, name, count);  \
    memset(name, 0, (count) * sizeof(type))

INLINE void add_times(long count, double factor, const double *given, double *restrict sums) {
    EACH(k, count) sums[k] += factor * given[k];
}

INLINE void shape_of(long channels, const Complex *start, Complex *shape) {
    double length = 1e-300;
    EACH(c, channels) length += norm2(start[c]);
    EACH(c, channels) shape[c] = start[c] * (1 / sqrt(length));
}

// The sums of neighbouring lanes: first the one's, and then the other's.
#define PAIRED(one, other)                                                          \
    (__builtin_shuffle(one, other, (long __attribute__((vector_size(32)))){0, 2, 4, 6}) + \
     __builtin_shuffle(one, other, (long __attribute__((vector_size(32)))){1, 3, 5, 7}))

// out[i, j] = left[i] . right[j]. If the two are the same, only the upper triangle is sure.
WIDE UNUSED static void products(long left_rows, long right_rows, long width, const double *left,
                                 const double *right, double *out) {
    for (long i = 0; i < left_rows; i += 3)
        for (long j = left == right ? i - i % BLOCK : 0; j < right_rows; j += BLOCK) {
            const Lanes *u[3], *v[BLOCK];  // past the edge, a block repeats its first row
            EACH(p, 3) u[p] = (Lanes *)(left + (i + p < left_rows ? i + p : i) * width);
            EACH(q, BLOCK) v[q] = (Lanes *)(right + (j + q < right_rows ? j + q : j) * width);
            Lanes sums[3][BLOCK] = {0}, inside;
            EACH(k, width / BLOCK)
                EACH(q, BLOCK)
                    EACH(p, 3) sums[p][q] += u[p][k] * v[q][k];
            EACH(q, BLOCK) inside[q] = j + q < right_rows;
            EACH(p, 3) {
                Lanes low = PAIRED(sums[p][0], sums[p][1]), high = PAIRED(sums[p][2], sums[p][3]);
                if (i + p < left_rows)
                    *(Lanes *)(out + (i + p) * padded(right_rows) + j) = PAIRED(low, high) * inside;
            }
        }
}

// Forward substitution in rows i to i + 3 of one panel, whose rows before `first` are zero.
// `upper` is the factor's transpose, and `corner` its block at i, with the diagonal inverted.
INLINE void substitute(long first, long i, const double *upper, long n, const Lanes *corner,
                       double *panel, long width) {
    Lanes sums[BLOCK][2];
    EACH(p, BLOCK)
        EACH(half, 2) sums[p][half] = ((Lanes *)(panel + (i + p) * width))[half];
    for (long k = first; k < i; k++)
        EACH(p, BLOCK)
            EACH(half, 2)
                sums[p][half] -= upper[k * n + i + p] * ((Lanes *)(panel + k * width))[half];
#pragma GCC unroll 4
    EACH(p, BLOCK)
        EACH(half, 2) {
            EACH(q, p) sums[p][half] -= corner[q][p] * sums[q][half];
            ((Lanes *)(panel + (i + p) * width))[half] = sums[p][half] *= corner[p][p];
        }
}

// With R the inverse Cholesky factor of gram + diag(ridge), turns `rows` into R rows, and a zeroed
// `root`, if any, into R. All three have padded(size) rows. It reads the upper triangle of `gram`,
// and spoils it. False if that is not positive definite.
WIDE UNUSED static bool orthonormalise(long size, double *gram, const double *ridge, long width,
                                       double *rows, double *root) {
    long n = padded(size);
    EACH(i, n) gram[i * n + i] += i < size ? ROUNDING * gram[i * n + i] + ridge[i] : 1;
    for (long i = 0; i < size; i += BLOCK) {
        Lanes corner[BLOCK];
        EACH(p, BLOCK) corner[p] = *(Lanes *)(gram + (i + p) * n + i);
        EACH(k, i)
            EACH(p, BLOCK) corner[p] -= gram[k * n + i + p] * *(Lanes *)(gram + k * n + i);
        EACH(p, BLOCK) {
            EACH(q, p) corner[p] -= corner[q][p] * corner[q];
            if (!(corner[p][p] > 0)) return false;
            double scale = 1 / sqrt(corner[p][p]);
            corner[p] *= scale, corner[p][p] = scale;
            if (root) root[(i + p) * (n + 1)] = 1;
        }
        for (long j = padded(i); j < n; j += PANEL) substitute(0, i, gram, n, corner, gram + j, n);
        for (long j = 0; j < width; j += PANEL) substitute(0, i, gram, n, corner, rows + j, width);
        for (long j = 0; root && j <= i; j += PANEL) substitute(j, i, gram, n, corner, root + j, n);
    }
    return true;
}

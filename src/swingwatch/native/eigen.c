// The axes of a small symmetric matrix. LAPACK takes half as long again at 48 rows.
#include "dense.h"

// Householder's reflections make `matrix` tridiagonal. They are applied to the rows of `axes` too.
INLINE void reflect(long n, long w, double *matrix, double *axes, double *diagonal,
                    double *beside) {
    double *restrict image = axes + n * w, *restrict blend = image + w;
    EACH(k, n) {
        double *v = matrix + k * w;
        diagonal[k] = v[k], beside[k] = 0;
        if (k == n - 1) return;
        memset(v, 0, (k + 1) * sizeof(double));
        v[k + 1] -= beside[k] = -copysign(sqrt(dot(w, v, v)), v[k + 1]);
        double half = -beside[k] * v[k + 1];
        if (half < 1e-290) continue;
        memset(image, 0, 2 * w * sizeof(double));
        for (long i = k + 1; i < n; i++) {
            add_times(w, v[i] / half, matrix + i * w, image);
            add_times(w, v[i] / half, axes + i * w, blend);
        }
        add_times(w, -dot(w, v, image) / (2 * half), v, image);
        for (long i = k + 1; i < n; i++) {
            double own = v[i], its = image[i], *restrict row = matrix + i * w;
            EACH(j, w) row[j] -= own * image[j] + its * v[j];
            add_times(w, -own, blend, axes + i * w);
        }
    }
}

// One QL step with Wilkinson's shift, on the rows from `first` to `last`.
INLINE void rotate(long first, long last, long w, double *axes, double *diagonal, double *beside) {
    double lean = (diagonal[first + 1] - diagonal[first]) / (2 * beside[first]);
    double length = cabs(CMPLX(lean, 1)); // `hypot` would need glibc 2.35, which RHEL 9 lacks
    double shift = diagonal[first] - beside[first] / (lean + copysign(length, lean));
    double across = diagonal[last] - shift, sine = 1, cosine = 1, moved = 0;
    for (long i = last - 1; i >= first; i--) {
        double bulge = sine * beside[i], kept = cosine * beside[i];
        beside[i + 1] = sqrt(bulge * bulge + across * across);
        sine = bulge / beside[i + 1], cosine = across / beside[i + 1];
        double below = diagonal[i + 1] - moved;
        double turn = (diagonal[i] - below) * sine + 2 * cosine * kept;
        diagonal[i + 1] = below + (moved = sine * turn), across = cosine * turn - kept;
        Lanes *one = (Lanes *)(axes + i * w), *other = one + w / BLOCK;
        EACH(j, w / BLOCK) {
            Lanes x = one[j], y = other[j];
            one[j] = cosine * x - sine * y, other[j] = sine * x + cosine * y;
        }
    }
    diagonal[first] -= moved, beside[first] = across, beside[last] = 0;
}

KERNEL(axes, "DD>n", Array matrix, values) {
    long n = a.values.count, w = padded(n), steps = 0;
    NEED(a.matrix.count == n * n);
    ZEROS(double, matrix, (2 * n + 3) * w);
    double *axes = matrix + n * w, *beside = axes + (n + 2) * w, size = 1e-300;
    EACH(i, n) size += a.matrix.d[i * (n + 1)], axes[i * (w + 1)] = 1;
    EACH(i, n)
        EACH(j, n) matrix[i * w + j] = a.matrix.d[i * n + j] / size;
    reflect(n, w, matrix, axes, a.values.d, beside);
    for (long first = 0; first < n && steps < 30 * n;) {
        long last = first;
        while (last < n - 1 && !(fabs(beside[last]) < 1e-17)) last++;
        if (last == first) first++;
        else rotate(first, last, w, axes, a.values.d, beside), steps++;
    }
    EACH(i, n) a.values.d[i] *= size, memcpy(a.matrix.d + i * n, axes + i * w, n * sizeof(double));
    return steps < 30 * n;
}

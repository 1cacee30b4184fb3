// Small dense least squares. At these sizes the calls into BLAS cost more than its arithmetic.
#include "kernels.h"

enum { TILE_ROWS = 4, TILE_COLUMNS = 8 };

static int padded(int size) { return (size + TILE_COLUMNS - 1) / TILE_COLUMNS * TILE_COLUMNS; }

// One tile of the product of `left` and `right`. `out` has the same stride as `right`.
INLINE void tile(int depth, const double *left, int left_stride, const double *right,
                        int stride, double *out) {
    Lanes sums[TILE_ROWS][2] = {0};
    EACH(k, depth)
        EACH(i, TILE_ROWS)
            EACH(half, 2)
                sums[i][half] += left[i * left_stride + k] * ((Lanes *)(right + k * stride))[half];
    EACH(i, TILE_ROWS)
        EACH(half, 2) ((Lanes *)(out + i * stride))[half] = sums[i][half];
}

// Gaussian elimination in place: the inverse factor grows where the eliminated columns were.
// It reads the upper triangle. False if the matrix is not positive definite.
WIDE static bool inverse_root(int size, int stride, double rounding, const double *ridge, double *matrix) {
    EACH(i, size) matrix[i * stride + i] += rounding * matrix[i * stride + i] + ridge[i];
    EACH(j, size) {
        double *restrict pivot = matrix + j * stride;
        if (!(pivot[j] > 0)) return false;
        double scale = 1 / sqrt(pivot[j]);
        for (int i = j; i < size; i++) matrix[i * stride + j] = i == j;
        EACH(k, stride) pivot[k] *= scale;
        for (int i = j + 1; i < size; i++) {
            double *restrict row = matrix + i * stride, share = pivot[i];
            EACH(k, stride) row[k] -= share * pivot[k];
        }
        memset(pivot + j + 1, 0, (stride - j - 1) * sizeof(double));
    }
    return true;
}

KERNEL(inverse_root, "dDx>n", Array ridge, matrix; double rounding) {
    NEED(a.matrix.count == a.ridge.count * a.ridge.count);
    return inverse_root(a.ridge.count, a.ridge.count, a.rounding, a.ridge.d, a.matrix.d);
}

// `results` are root, basis, solution, residual and leverages in turn.
KERNEL(regression, "ddddDx>n", Array rows, data, ridge, bias, results; double rounding) {
    long unknowns = a.rows.rows, count = a.rows.columns, n = padded(unknowns), m = padded(count);
    NEED(a.data.count == count && a.ridge.count == unknowns && a.bias.count == unknowns);
    NEED(a.results.count == unknowns * (unknowns + count + 1) + 2 * count);
    const double *rows = a.rows.d, *data = a.data.d, *bias = a.bias.d;
    SCRATCH(double, own, n * (2 * m + n));
    memset(own, 0, n * (2 * m + n) * sizeof(double));
    double *turned = own + n * m, *square = turned + n * m, *product = turned;
    double *restrict root = a.results.d, *restrict basis = root + unknowns * unknowns;
    double *restrict solution = basis + unknowns * count, *restrict left = solution + unknowns;
    double *restrict leverages = left + count;
    EACH(i, unknowns) memcpy(own + i * m, rows + i * count, count * sizeof(double));
    EACH(k, count)
        EACH(i, unknowns) turned[k * n + i] = rows[i * count + k];
    for (int i = 0; i < unknowns; i += TILE_ROWS)
        for (int j = i - i % TILE_COLUMNS; j < n; j += TILE_COLUMNS)
            tile(count, own + i * m, m, turned + j, n, square + i * n + j);
    if (!inverse_root(unknowns, n, a.rounding, a.ridge.d, square)) return false;
    for (int i = 0; i < unknowns; i += TILE_ROWS)
        for (int k = 0; k < m; k += TILE_COLUMNS)
            tile(i + TILE_ROWS, square + i * n, n, own + k, m, product + i * m + k);
    EACH(i, unknowns) solution[i] = 0;
    EACH(k, count) left[k] = data[k], leverages[k] = 0;
    EACH(i, unknowns) {
        const double *factor = square + i * n, *axis = product + i * m;
        double along = dot(count, axis, data) + dot(i + 1, factor, bias);
        EACH(k, count) leverages[k] += axis[k] * axis[k];
        memcpy(basis + i * count, axis, count * sizeof(double));
        memcpy(root + i * unknowns, factor, unknowns * sizeof(double));
        EACH(j, unknowns) solution[j] += along * factor[j];
    }
    EACH(i, unknowns)
        EACH(k, count) left[k] -= solution[i] * rows[i * count + k];
    return true;
}

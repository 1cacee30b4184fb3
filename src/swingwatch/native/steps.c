// Passes over signals in steps, for the search for onsets. steps.pyi states what each computes.
#include "dense.h"

KERNEL(filtered, "ddnD", Array signals, taps; long stride; Array out) {
    long count = a.out.columns;
    NEED(a.out.rows == a.signals.rows && a.stride > 0 && a.taps.count <= a.signals.columns);
    NEED(count == (a.signals.columns - a.taps.count) / a.stride + 1);
    ZEROS(double, phase, a.signals.columns);
    memset(a.out.d, 0, a.out.count * sizeof(double));
    EACH(row, a.out.rows)
        EACH(first, lesser(a.stride, a.taps.count)) {
            for (long k = first, at = 0; k < a.signals.columns; k += a.stride)
                phase[at++] = a.signals.d[row * a.signals.columns + k];
            for (long tap = first, at = 0; tap < a.taps.count; tap += a.stride)
                add_times(count, a.taps.d[tap], phase + at++, a.out.d + row * count);
        }
    return 0;
}

// Batcher's network, which compares the same rows whatever they hold, and so all columns at once.
KERNEL(sort_columns, "D", Array values) {
    long rows = a.values.rows, count = a.values.columns;
    for (long run = 1; run < rows; run *= 2)
        for (long gap = run; gap; gap /= 2)
            for (long first = gap % run; first + gap < rows; first += 2 * gap)
                for (long i = first; i < first + gap && i + gap < rows; i++) {
                    double *low = a.values.d + i * count, *high = low + gap * count;
                    EACH(k, (i ^ (i + gap)) < 2 * run ? count : 0) {
                        double one = low[k], other = high[k];
                        low[k] = lesser(one, other), high[k] = larger(one, other);
                    }
                }
    return 0;
}

KERNEL(running_max, "Dn", Array values; long length) {
    for (long have = 1; have < a.length && have < a.values.count; have *= 2) {
        long back = lesser(have, a.length - have);
        for (long k = a.values.count - 1; k >= back; k--)
            a.values.d[k] = larger(a.values.d[k], a.values.d[k - back]);
    }
    return 0;
}

KERNEL(forecast, "dddD>n", Array signal, targets, weights, errors) {
    long count = a.targets.count, lags = a.signal.count - count + 1;
    NEED(lags > 0 && lags < 1024 && a.weights.count == count && a.errors.count == count);
    long n = padded(lags), m = padded(count);
    ZEROS(double, rows, (n + 2) * m + (2 * n + 1) * n);
    double *scales = rows + n * m, *data = scales + m, *gram = data + m, *root = gram + n * n;
    double *taps = root + n * n;
    EACH(k, count) scales[k] = sqrt(a.weights.d[k]), data[k] = scales[k] * a.targets.d[k];
    EACH(i, lags)
        EACH(k, count) rows[i * m + k] = scales[k] * a.signal.d[i + k];
    products(lags, lags, m, rows, rows, gram);
    EACH(i, lags) gram[i * n + i] += 1e-30;
    if (!orthonormalise(lags, gram, taps, 0, NULL, root)) return false;
    EACH(i, lags) gram[i] = dot(m, rows + i * m, data);
    EACH(i, lags) add_times(i + 1, dot(i + 1, root + i * n, gram), root + i * n, taps);
    memcpy(a.errors.d, a.targets.d, count * sizeof(double));
    EACH(i, lags) add_times(count, -taps[i], a.signal.d + i, a.errors.d);
    return true;
}

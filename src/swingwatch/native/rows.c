// Single passes over signals [row, sample] in either precision. numpy would take several, or a
// reduction, whose set-up costs more than the pass. rows.pyi says what each gives.
#include "kernels.h"

KERNEL(ranges, "rnD", Array values; long first; Array figures) {
    long rows = a.values.rows, count = a.values.columns;
    NEED(0 <= a.first && a.figures.count == 3 * rows);
    EACH(r, rows) {
        double low = INFINITY, high = -INFINITY, sum = 0;
        IN_ITS_PRECISION(a.values, r * count, {
            SIMD(reduction(min : low) reduction(max : high) reduction(+ : sum) simdlen(16))
            for (long k = a.first; k < count; k++)
                low = lesser(own[k], low), high = larger(own[k], high), sum += own[k];
        });
        a.figures.d[r] = low, a.figures.d[rows + r] = high, a.figures.d[2 * rows + r] = sum;
    }
    return 0;
}

KERNEL(within, "rxxB>n", Array values; double low, high; Array inside) {
    NEED(a.inside.count == a.values.count);
    int found = 0;
    IN_ITS_PRECISION(a.values, 0, {
        SIMD(reduction(+ : found))
        EACH(k, a.values.count) found += a.inside.b[k] = (own[k] > a.low) & (own[k] < a.high);
    });
    return found;
}

KERNEL(masked, "rbD", Array values, known, out) {
    NEED(a.known.count == a.values.count && a.out.count == a.values.count);
    IN_ITS_PRECISION(a.values, 0, {
        SIMD()
        EACH(k, a.values.count) a.out.d[k] = own[k] + (a.known.b[k] ? 0 : (double)NAN);
    });
    return 0;
}

KERNEL(whole_steps, "rxxB", Array values; double step, slack; Array found) {
    long count = a.values.columns;
    NEED(a.found.count == a.values.rows);
    EACH(r, a.values.rows)
        IN_ITS_PRECISION(a.values, r * count, {
            long k = 0;
            for (; k < count; k++)
                if (!isnan(own[k]) && fabs(own[k] / a.step - rint(own[k] / a.step)) > a.slack) break;
            a.found.b[r] = k == count;
        });
    return 0;
}

KERNEL(scaled, "rnnxnnF", Array values; long first, hop; double scale;
       long is_centred, is_relative; Array out) {
    long count = a.out.columns;
    NEED(a.out.rows == a.values.rows && 0 <= a.first && a.first <= a.values.columns - count);
    NEED(0 < a.hop && a.hop <= count);
    SCRATCH(double, some, count);
    EACH(r, a.values.rows)
        IN_ITS_PRECISION(a.values, r * a.values.columns + a.first, {
            long taken = 0, finite = 0;
            for (long k = 0; k < count && (a.is_centred || a.is_relative); k += a.hop) {
                long at = taken++;
                double value = lesser(own[k], INFINITY);
                for (; at && some[at - 1] > value; at--) some[at] = some[at - 1];
                some[at] = value, finite += isfinite(value);
            }
            typeof(*own) middle = taken ? some[finite / 2] : 0, level = a.is_centred ? middle : 0;
            typeof(*own) scale = a.is_relative ? a.scale / fabs(middle) : a.scale;
            EACH(k, count) a.out.f[r * count + k] = (own[k] - level) * scale;
        });
    return 0;
}

KERNEL(gaps, "bnnB>n", Array known; long shortest, at_an_end; Array marked) {
    long count = a.known.columns, found = 0;
    NEED(a.marked.count == a.known.count);
    EACH(r, a.known.rows) {
        const unsigned char *row = a.known.b + r * count, *last = row + count, *end = row, *start;
        while ((start = memchr(end, 0, last - end))) {
            end = memchr(start, 1, last - start) ?: last;
            if (end - start >= (start == row || end == last ? a.at_an_end : a.shortest))
                memset(a.marked.b + (start - a.known.b), 1, end - start), found++;
        }
    }
    return found;
}

KERNEL(interpolated, "dddD", Array levels, places, scales, out) {
    NEED(a.scales.count == a.places.count && a.out.count == a.places.count);
    EACH(k, a.places.count) {
        NEED(0 <= a.places.d[k] && a.places.d[k] <= a.levels.count - 1);
        long at = a.places.d[k];
        double share = a.places.d[k] - at, *level = a.levels.d + at;
        a.out.d[k] = a.scales.d[k] * (share ? *level + share * (level[1] - *level) : *level);
    }
    return 0;
}

KERNEL(maxima, "dbDIDI", Array values, counted, row_tops, their_columns, column_tops, their_rows) {
    long rows = a.values.rows, count = a.values.columns;
    NEED(a.counted.count == a.values.count);
    NEED(a.row_tops.count == rows && a.their_columns.count == rows);
    NEED(a.column_tops.count == count && a.their_rows.count == count);
    EACH(k, count) a.column_tops.d[k] = a.their_rows.i[k] = 0;
    EACH(r, rows) {
        a.row_tops.d[r] = a.their_columns.i[r] = 0;
        EACH(k, count) {
            double value = a.counted.b[r * count + k] ? a.values.d[r * count + k] : 0;
            if (value > a.row_tops.d[r]) a.row_tops.d[r] = value, a.their_columns.i[r] = k;
            if (value > a.column_tops.d[k]) a.column_tops.d[k] = value, a.their_rows.i[k] = r;
        }
    }
    return 0;
}

KERNEL(weighed, "ddDB", Array values, weights, sums, varies) {
    long rows = a.values.rows, count = a.weights.columns;
    NEED(count <= a.values.columns && a.sums.count == a.weights.rows * rows);
    NEED(a.varies.count == a.sums.count);
    EACH(n, a.weights.rows)
        EACH(r, rows) {
            const double *own = a.values.d + (r + 1) * a.values.columns - count;
            double sum = 0, low = INFINITY, high = -INFINITY, *weights = a.weights.d + n * count;
            EACH(k, count)
                if (weights[k]) {
                    sum += weights[k] * own[k];
                    low = lesser(own[k], low), high = larger(own[k], high);
                }
            a.sums.d[n * rows + r] = sum, a.varies.b[n * rows + r] = low < high;
        }
    return 0;
}

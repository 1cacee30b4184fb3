// One layer of the networks of estimator/learned.py.
#include "kernels.h"

enum { BLOCK = 8, MOST_OUTPUTS = 520 };  // with 512, a block's rows would share the cache's sets

// `values` is [member, row, input], or [row, input] if the members share it. NaN counts as 0.
// A hidden layer gives the rounded positive part of its sums, plus its values if it `adds`.
KERNEL(layer, "dhddxnnD", Array values, weights, scales, offsets; double unit;
       long is_hidden, adds; Array found) {
    long inputs = a.values.columns, outputs = a.weights.columns, members = a.scales.rows;
    NEED(a.scales.count == members * outputs && a.offsets.count == a.scales.count && members > 0);
    long rows = a.found.rows / members;
    NEED(a.weights.rows == members * inputs && a.found.count == members * rows * outputs);
    NEED((a.values.rows == rows || a.values.rows == members * rows));
    NEED((!a.adds || inputs == outputs));
    NEED(outputs <= MOST_OUTPUTS);
    memset(a.found.d, 0, a.found.count * sizeof(double));
    // A few inputs' weights are widened once, and then serve every row. The sums are exact.
    EACH(member, members) for (long from = 0; from < inputs; from += BLOCK) {
        const short *weights = (short *)a.weights.any + (member * inputs + from) * outputs;
        double wide[BLOCK][MOST_OUTPUTS], values[BLOCK];
        EACH(k, BLOCK) EACH(m, outputs) {
            wide[k][m] = from + k < inputs ? weights[k * outputs + m] : 0;
        }
        for (long n = member * rows; n < (member + 1) * rows; n++) {
            const double *own = a.values.d + n % a.values.rows * inputs + from;
            double *restrict sums = a.found.d + n * outputs;
            EACH(k, BLOCK) values[k] = from + k < inputs && fabs(own[k]) > 0 ? own[k] : 0;
            EACH(m, outputs) {
                double sum = sums[m];
                EACH(k, BLOCK) sum += values[k] * wide[k][m];
                sums[m] = sum;
            }
        }
    }
    EACH(n, members * rows) {
        const double *own = a.values.d + n % a.values.rows * inputs;
        double *restrict sums = a.found.d + n * outputs;
        long first = n / rows * outputs;
        EACH(m, outputs) {
            // Only some processors could fuse this product with the sum, which rounds otherwise.
            volatile double scaled = sums[m] * a.scales.d[first + m];
            double sum = scaled + a.offsets.d[first + m] * a.unit;
            sums[m] = a.is_hidden ? rint(larger(sum, 0)) + (a.adds ? own[m] : 0) : sum / a.unit;
        }
    }
    return 0;
}

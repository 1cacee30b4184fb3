// One layer of the networks of estimator/learned.py.
#include "kernels.h"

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
    EACH(n, members * rows) {
        const double *own = a.values.d + n % a.values.rows * inputs;
        double *restrict sums = memset(a.found.d + n * outputs, 0, outputs * sizeof(double));
        long first = n / rows * outputs;
        EACH(k, inputs) {
            const short *weights = (short *)a.weights.any + first * inputs + k * outputs;
            double value = own[k];
            EACH(m, fabs(value) > 0 ? outputs : 0) sums[m] += value * weights[m];
        }
        EACH(m, outputs) {
            // Only some processors could fuse this product with the sum, which rounds otherwise.
            volatile double scaled = sums[m] * a.scales.d[first + m];
            double sum = scaled + a.offsets.d[first + m] * a.unit;
            sums[m] = a.is_hidden ? rint(larger(sum, 0)) + (a.adds ? own[m] : 0) : sum / a.unit;
        }
    }
    return 0;
}

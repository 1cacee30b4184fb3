// What one swing has done over time. Readings of its envelope are complex, with the newest first.
#include "kernels.h"

// The mean of the signal that has these changes, in steps that end `lag` samples after it does.
// It is level before its start and after its end.
KERNEL(by_cycle, "fxxxD", Array changes; double step, lag, scale; Array means) {
    long count = a.changes.count, at = 0;
    NEED(count > 0 && a.step > 0 && isfinite(a.step * a.means.count + a.lag));
    double value = a.changes.f[0], sum = 0, before = 0;
    EACH(n, a.means.count + 1) {
        double edge = larger(count + a.lag + (n - a.means.count) * a.step, 0);
        for (; at + 1 < count && at + 1 <= edge; value += a.changes.f[++at]) sum += value;
        double total = sum + (edge - at) * value;
        if (n) a.means.d[n - 1] = (total - before) * a.scale / a.step;
        before = total;
    }
    return 0;
}

INLINE Complex filtered(long length, const double *values, const float *taps) {
    double real = 0, imaginary = 0;
#pragma omp simd reduction(+ : real, imaginary)
    EACH(k, length) real += values[k] * taps[k], imaginary += values[k] * taps[length + k];
    return CMPLX(real, imaginary);
}

// A filter's span is how far back it begins, and its length. One that begins beyond `reach` reads
// the `far` values. The sizes are logs, with `floor` added first.
KERNEL(readings, "ddxfixZD", Array near, far; double reach; Array taps, spans; double floor;
       Array found, sizes) {
    long (*spans)[2] = a.spans.any, used = 0;
    NEED(a.spans.count == 2 * a.found.count && a.sizes.count >= a.found.count);
    EACH(n, a.found.count) {
        Array own = spans[n][0] > a.reach ? a.far : a.near;
        long back = spans[n][0], length = spans[n][1];
        NEED(0 < length && length <= back && back <= own.count);
        NEED(used + 2 * length <= a.taps.count);
        a.found.z[n] = filtered(length, own.d + own.count - back, a.taps.f + used);
        a.sizes.d[n] = log(sqrt(norm2(a.found.z[n])) + a.floor), used += 2 * length;
    }
    return 0;
}

// A run of readings is a first one and a count. For each run: the turn of its phase over the
// first `newest` steps. Then how far each step slips from its run's turn.
KERNEL(slips, "zinD", Array readings, runs; long newest; Array found) {
    long (*runs)[2] = a.runs.any, at = a.runs.rows;
    NEED(a.runs.columns == 2 && at <= a.found.count);
    EACH(n, a.runs.rows) {
        long first = runs[n][0], steps = runs[n][1] - 1;
        NEED(0 <= first && a.newest <= steps && steps < a.readings.count - first);
        NEED(steps <= a.found.count - at);
        Complex *own = a.readings.z + first, usual = 0;
        EACH(k, a.newest) usual += own[k] * conj(own[k + 1]);
        a.found.d[n] = carg(usual);
        EACH(k, steps) a.found.d[at++] = asinh(5 * carg(own[k] * conj(own[k + 1]) * conj(usual)));
    }
    return 0;
}

// Fits `next = gain * last + noise` to each run, whose readings are so many `radians` apart. It
// gives [damping, noise or lead, run]. The lead is how much better a steady swing fits than one
// with the `healthy` damping ratio.
KERNEL(decays, "zidxD", Array readings, runs, radians; double healthy; Array found) {
    long (*runs)[2] = a.runs.any, count = a.radians.count;
    NEED(a.runs.count == 2 * count && a.found.count >= 3 * count);
    EACH(n, count) {
        long first = runs[n][0], steps = runs[n][1] - 1;
        NEED(0 <= first && steps < a.readings.count - first);
        Complex *own = a.readings.z + first, turns = 0;
        double new = 0, old = 1e-9, kept = exp(-a.healthy * a.radians.d[n]);
        EACH(k, steps)
            turns += own[k] * conj(own[k + 1]), new += norm2(own[k]), old += norm2(own[k + 1]);
        double gain = sqrt(norm2(turns)) / old, noise = larger(new / old - gain * gain, 0) + 1e-5;
        a.found.d[n] = asinh(-100 * log(gain + 1e-6) / a.radians.d[n] / 3);
        a.found.d[count + n] = log(noise);
        a.found.d[2 * count + n] = asinh(steps * (pow(gain - kept, 2) - pow(gain - 1, 2)) / noise);
    }
    return 0;
}

// The filter's size at every `hop` values.
KERNEL(moving_sizes, "dfnD", Array values, taps; long hop; Array sizes) {
    long length = a.taps.columns;
    NEED(a.taps.rows == 2 && 0 < a.hop && a.hop <= length);
    NEED(a.hop * (a.sizes.count - 1) + length <= a.values.count);
    EACH(n, a.sizes.count)
        a.sizes.d[n] = sqrt(norm2(filtered(length, a.values.d + n * a.hop, a.taps.f)));
    return 0;
}

// Smooths the phasors, and follows them back until one is under `faint`. Each stretch of over
// `least` gets a line through its log sizes, which no size may miss by `faint` plus a `share` of
// the line. `best` gets, for the surest such stretch: the growth and the turns in a hop, the
// variance of that growth, and its hops. Returns whether there is one.
KERNEL(exponential, "zdxxxnnD>n", Array phasors, smoothing; double ambient, faint, share;
       long least, lag; Array best) {
    NEED(0 < a.lag && a.lag < a.least && a.best.count == 4);
    SCRATCH(struct { double ago; double size; Complex phasor; Complex turned; }, own,
            a.phasors.count);
    double total = 0, by_time = 0, by_square = 0, by_log = 0, by_both = 0, taken = 0, squares = 0;
    Complex moved = 0;
    long last = -1, found = 0;
    EACH(ago, a.phasors.count - a.smoothing.count + 1) {
        Complex phasor = 0;
        EACH(k, a.smoothing.count) phasor += a.smoothing.d[k] * a.phasors.z[ago + k];
        double size = sqrt(norm2(phasor)), logs = log(size);
        if (!(size > 0)) continue;  // a gap's frames are NaN
        if (size < a.faint) break;
        last++, own[last] = (typeof(*own)){ago, size, phasor, logs};
        if (last)
            own[last].turned += I * (cimag(own[last - 1].turned) -
                                     carg(own[last - 1].phasor * conj(phasor)));
        double weight = 1 / (pow(a.ambient / size, 2) / 2 + pow(a.share / 4, 2));
        total += weight, by_time += weight * ago, by_square += weight * ago * ago;
        by_log += weight * logs, by_both += weight * ago * logs;
        if (last < a.lag) continue;
        Complex step = own[last - a.lag].turned - own[last].turned;
        double hops = ago - own[last - a.lag].ago, steps = last - a.lag;
        moved += step, taken += hops, squares += norm2(step) / hops;
        double walk = (squares - norm2(moved) / taken) / (2 * (steps + 1));
        double variance = fabs(walk) * last / (steps * ago);
        if (last < a.least || (found && !(variance < a.best.d[2]))) continue;
        double slope = (total * by_both - by_time * by_log) / (total * by_square - pow(by_time, 2));
        bool holds = true;
        for (long k = last; k >= 0 && holds; k--) {
            double line = exp(lesser((by_log - slope * by_time) / total + slope * own[k].ago, 30));
            holds = !(fabs(own[k].size - line) > a.faint + a.share * line);
        }
        double figures[] = {-slope, cimag(moved) / (2 * M_PI * taken), variance, ago};
        if (holds) found = 1, memcpy(a.best.d, figures, sizeof figures);
    }
    return found;
}

// A ringdown's priors before a solve, and its modes after one. modes.pyi gives the formulas. Which
// modes there are, which of them a prior holds for, and every limit, is the caller's.
#include "dense.h"

enum { MOST_CHANNELS = 8, MOST_MODES = 4096 };

KERNEL(phases, "zxxZ", Array poles; double turn, ago; Array phases) {
    NEED(a.phases.count == a.poles.count);
    EACH(k, a.poles.count) {
        Complex pole = a.poles.z[k];
        a.phases.z[k] = cexp(I * (a.turn + a.ago * cimag(pole))) * -I * pole / sqrt(norm2(pole));
    }
    return 0;
}

KERNEL(phase_ridge, "zzddbxxxD", Array poles, starts, noise_powers, slack, hit;
       double reach, mixing, span; Array terms) {
    long modes = a.poles.count, channels = a.starts.columns, size = a.starts.count;
    NEED(a.starts.rows == modes && a.hit.count == modes && a.noise_powers.count == modes);
    NEED(a.slack.count == size && a.terms.rows == 2 && a.terms.columns >= 2 * size);
    EACH(i, size) {
        long k = i / channels, c = i % channels;
        const double *start = (double *)(a.starts.z + k * channels);
        double near = 0, share = norm2(a.starts.z[i]) / (dot(2 * channels, start, start) + 1e-300);
        EACH(j, modes) {
            double apart = norm2(a.poles.z[k] - a.poles.z[j]) / (a.reach * a.reach);
            near += a.hit.b[j] * norm2(a.starts.z[j * channels + c]) / (1 + apart);
        }
        double ambient = a.noise_powers.d[k] / larger(-a.span / 2 * creal(a.poles.z[k]), 0.5);
        double variance = a.mixing * near + ambient * share + 1e-40;
        a.terms.d[size + i] = a.hit.b[k] / variance / a.slack.d[i];
    }
    return 0;
}

KERNEL(step_priors, "zddxD", Array poles, usual_decays, pulls; double least; Array terms) {
    long modes = a.poles.count, size = a.terms.columns;
    NEED(a.usual_decays.count == modes && a.pulls.count == modes);
    NEED(a.terms.rows == 2 && size >= 2 * modes);
    double *ridge = a.terms.d + size - 2 * modes, *bias = ridge + size;
    EACH(k, modes) {
        ridge[k] = a.least + a.pulls.d[k], ridge[modes + k] = a.least;
        bias[k] = -a.pulls.d[k] * (a.usual_decays.d[k] + creal(a.poles.z[k]));
    }
    return 0;
}

KERNEL(pull_decays, "zdxxxxxxxxDD", Array poles, variances;
       double variance, slowest, fastest, doubling, rough, least, likeness, tails;
       Array usual_decays, pulls) {
    long modes = a.poles.count;
    NEED(a.variances.count == modes && a.usual_decays.count == modes && a.pulls.count == modes);
    NEED(modes && modes <= MOST_MODES);
    double trends[modes], rates[modes], weights[modes], all = 0, median = INFINITY;
    EACH(k, modes) {
        double speed = cimag(a.poles.z[k]);
        a.pulls.d[k] = a.slowest < speed && speed < a.fastest;
        trends[k] = 1 + speed * speed / (a.doubling * a.doubling);
        rates[k] = -creal(a.poles.z[k]) / trends[k];
        all += weights[k] = a.pulls.d[k] / (a.variances.d[k] * a.variance + a.rough * a.rough);
    }
    EACH(k, modes) {
        double below = 0;
        EACH(j, modes) below += weights[j] * (rates[j] <= rates[k]);
        if (below >= all / 2) median = lesser(median, rates[k]);
    }
    EACH(k, modes) {
        double usual = a.usual_decays.d[k] = larger(median, a.least) * trends[k];
        double off = creal(a.poles.z[k]) + usual, spread = a.likeness * usual;
        double unlike = larger(off * off - a.variances.d[k] * a.variance, 0);
        a.pulls.d[k] *= (a.tails + 1) / (a.tails * spread * spread + unlike);
    }
    return 0;
}

KERNEL(loosen, "ddbxxD", Array unknowns, terms, hit; double variance, tails; Array slack) {
    long size = a.slack.count, all = a.unknowns.columns;
    NEED(a.unknowns.rows == 3 && all >= 2 * size && a.terms.count == 2 * all);
    NEED(a.slack.rows == a.hit.count);
    EACH(i, size) {
        double x = a.unknowns.d[size + i], ridge = a.terms.d[size + i];
        double stray = x * x * ridge * a.slack.d[i] / a.variance;
        double held = ridge * a.unknowns.d[all + size + i];
        a.slack.d[i] = a.hit.b[i / a.slack.columns] ? (a.tails - 1 + stray) / (a.tails - held) : 1;
    }
    return 0;
}

// A complex unknown, whose parts are `apart`. It adds their chi-squared to the evidence.
INLINE Complex taken(const double *x, long apart, long size, double *evidence) {
    *evidence += x[0] * x[0] / x[2 * size] + x[apart] * x[apart] / x[2 * size + apart];
    return CMPLX(x[0], x[apart]);
}

KERNEL(read_starts, "dznZZD", Array unknowns, phases; long kicked; Array starts, kicks, evidence) {
    long modes = a.phases.count, channels = a.starts.columns, restarts = a.kicks.columns;
    long size = a.unknowns.count / 3;
    NEED(a.starts.rows == modes && a.kicks.rows == modes && a.evidence.count == modes);
    NEED(2 * a.starts.count <= a.kicked && a.kicked <= size - 2 * a.kicks.count);
    NEED(channels <= MOST_CHANNELS);
    EACH(k, modes) {
        Complex *start = a.starts.z + k * channels, old[MOST_CHANNELS], new[MOST_CHANNELS];
        Complex along = 0;
        double *x = a.unknowns.d, *evidence = a.evidence.d + k;
        *evidence = 0;
        shape_of(channels, start, old);
        EACH(c, channels)
            start[c] = taken(x + k * channels + c, a.starts.count, size, evidence) * a.phases.z[k];
        shape_of(channels, start, new);
        EACH(c, channels) along += conj(new[c]) * old[c];
        EACH(r, restarts)
            a.kicks.z[k * restarts + r] =
                taken(x + a.kicked + 2 * modes * r + k, modes, size, evidence) * along;
    }
    return 0;
}

KERNEL(move_modes, "dxxxxxxbxxxZZD>n", Array unknowns;
       double longest, lowest, highest, slowest, from, to; Array hit; double turn, later, ago;
       Array poles, starts, variances) {
    long modes = a.poles.count, channels = a.starts.columns, size = a.unknowns.columns, moving = 0;
    NEED(a.unknowns.rows == 3 && size >= 2 * modes && a.variances.count == modes);
    NEED(a.starts.rows == modes && a.hit.count <= modes);
    const double *steps = a.unknowns.d + size - 2 * modes;
    EACH(k, modes) {
        Complex pole = a.poles.z[k], step = CMPLX(steps[k], steps[modes + k]);
        a.variances.d[k] = steps[size + k];
        moving += norm2(step) > a.variances.d[k] && a.from < cimag(pole) && cimag(pole) < a.to;
        step /= larger(sqrt(norm2(step)) / a.longest, 1);
        if (k < a.hit.count && a.hit.b[k]) {
            Complex turn = cexp(I * (a.turn + a.later * cimag(pole) + a.ago * cimag(step)));
            EACH(c, channels) a.starts.z[k * channels + c] *= turn;
        }
        double rate = lesser(a.highest, larger(a.lowest, creal(pole + step)));
        a.poles.z[k] = CMPLX(rate, larger(a.slowest, cimag(pole + step)));
    }
    return moving;
}

KERNEL(shrink, "dniD", Array unknowns; long first; Array groups, ridge) {
    long size = a.unknowns.count / 3, count = a.groups.count;
    NEED(a.first >= 0 && a.first <= size - count && count <= a.ridge.count);
    const double *x = a.unknowns.d + a.first, *variances = x + 2 * size;
    SCRATCH(double, old, count);
    memcpy(old, a.ridge.d, count * sizeof(double));
    EACH(i, count) {
        double used = 0, energy = 0;
        EACH(j, count)
            if (a.groups.i[j] == a.groups.i[i])
                used += fabs(1 - old[j] * variances[j]), energy += x[j] * x[j] + 1e-100;
        // A term that is all but gone shrinks no further, or `used` would be lost in rounding.
        a.ridge.d[i] = lesser(used / energy, used < 1e-4 ? old[i] : 1e3 / variances[i]);
    }
    return 0;
}

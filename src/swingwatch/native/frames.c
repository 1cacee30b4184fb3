// From the bytes of data frames to frequency and power. frames.pyi says what each kernel gives.
#include <endian.h>
#include <stdint.h>

#include "kernels.h"

enum { FLOATS = 1, POLAR = 2, FREQUENCY = 4, COUNTS_PER_RAD = 10000 };

INLINE double number(bool is_float, const unsigned char *at) {
    union {
        uint32_t bits;
        float value;
    } own;
    if (!is_float) return at[0] == 0x80 && !at[1] ? NAN : (int16_t)(at[0] << 8 | at[1]);
    memcpy(&own, at, sizeof own);
    own.bits = be32toh(own.bits);
    return own.value;
}

KERNEL(read_pairs, "bnidDD", Array frames; long size; Array places, scales, firsts, seconds) {
    NEED(a.size > 0 && a.frames.count % a.size == 0 && a.places.columns == 2);
    long count = a.frames.count / a.size, rows = a.places.rows;
    NEED(a.scales.count == 2 * rows && a.firsts.count == rows * count &&
         a.seconds.count == rows * count);
    EACH(r, rows) {
        long start = a.places.i[2 * r], form = a.places.i[2 * r + 1], width = form & FLOATS ? 4 : 2;
        double scale = a.scales.d[2 * r], shift = a.scales.d[2 * r + 1];
        NEED(start <= a.size - 2 * width);
        EACH(k, count) {
            double x = NAN, y = NAN, size = NAN;
            if (start >= 0) {
                const unsigned char *at = a.frames.b + k * a.size + start;
                size = x = number(form & FLOATS, at), y = number(form & FLOATS, at + width);
                if (form == POLAR) size = isnan(y) ? NAN : at[0] << 8 | at[1], y /= COUNTS_PER_RAD;
                if (form <= FLOATS) size = sqrt(x * x + y * y), y = atan2(y, x);
            }
            a.firsts.d[r * count + k] = form == FREQUENCY ? shift + size / scale : size * scale;
            a.seconds.d[r * count + k] = y - shift;
        }
    }
    return 0;
}

KERNEL(raised_bits, "bni>n", Array frames; long size; Array words) {
    NEED(a.size > 0 && a.frames.count % a.size == 0);
    EACH(i, a.words.count) NEED(a.words.i[i] >= 0 && a.words.i[i] < a.size / 2);
    long bits = 0;
    for (const unsigned char *at = a.frames.b; at < a.frames.b + a.frames.count; at += a.size)
        EACH(i, a.words.count) bits |= at[2 * a.words.i[i]] << 8 | at[2 * a.words.i[i] + 1];
    return bits;
}

KERNEL(power, "ddddxxD", Array volts, voltage_rad, amperes, current_rad; double most_mw, most_v;
       Array out) {
    long count = a.volts.count;
    NEED(a.voltage_rad.count == count && a.amperes.count == count && a.current_rad.count == count);
    NEED(a.out.count == 4 * count);
    EACH(k, count) {
        double volts = a.volts.d[k], lag = a.voltage_rad.d[k] - a.current_rad.d[k];
        double mva = 3e-6 * volts * a.amperes.d[k];
        double found[] = {mva * cos(lag), mva * sin(lag), volts / 1000, a.voltage_rad.d[k]};
        bool is_sound = fabs(found[0]) < a.most_mw && volts > 0 && volts < a.most_v;
        EACH(i, 4) a.out.d[i * count + k] = is_sound ? found[i] : NAN;
    }
    return 0;
}

KERNEL(still_phasors, "fxB>n", Array power; double rounding; Array still) {
    long count = a.power.columns, rows = a.power.rows / 4, zeros = 0;
    NEED(count > 0 && a.still.count == rows * (count - 1));
    SCRATCH(float, sizes, count);
    float rounding = a.rounding;
    EACH(r, rows) {
        const float *p = a.power.f + r * count, *q = p + rows * count;
        const float *kv = q + rows * count, *rad = kv + rows * count;
        unsigned char *restrict still = a.still.b + r * (count - 1), *next;
        int own_zeros = 0;
        EACH(k, count) sizes[k] = sqrtf(p[k] * p[k] + q[k] * q[k]) / kv[k], own_zeros += !p[k];
#pragma omp simd
        EACH(k, count - 1) {  // 2 where the current's angle must decide, which costs far more
            int voltage = (kv[k + 1] == kv[k]) & (rad[k + 1] == rad[k]);
            still[k] = voltage +
                       2 * (~voltage & (fabsf(sizes[k + 1] - sizes[k]) <= rounding * sizes[k + 1]));
        }
        for (long k = 0; (next = memchr(still + k, 2, count - 1 - k));) {
            k = next - still;
            Complex turn = CMPLX(p[k + 1], q[k + 1]) * CMPLX(p[k], -q[k]);
            double slope = cimag(turn) / creal(turn),
                   lag = creal(turn) > 0 && fabs(slope) < 1e-3 ? slope : carg(turn + 0);
            double turned = (double)rad[k + 1] - rad[k] - lag;
            still[k] = fabs(turned - 2 * M_PI * rint(turned * (0.5 / M_PI))) <= rounding;
        }
        zeros += own_zeros;
    }
    return zeros;
}

KERNEL(angle_slopes, "dxD", Array angles; double rate; Array slopes) {
    long count = a.angles.columns;
    NEED(count > 0 && a.slopes.count == a.angles.count);
    SCRATCH(double, steps, count + 3);
    steps[0] = steps[1] = steps[count + 1] = steps[count + 2] = NAN;
    EACH(r, a.angles.rows) {
        double *angles = a.angles.d + r * count, *slopes = a.slopes.d + r * count;
        EACH(k, count - 1) {
            double turns = (angles[k + 1] - angles[k]) / (2 * M_PI);
            steps[k + 2] = (turns - rint(turns)) * a.rate;
        }
        EACH(k, count) slopes[k] = (steps[k + 1] + steps[k + 2]) / 2;
        EACH(k, count)
            if (isnan(slopes[k])) {
                slopes[k] = 1.5 * steps[k + 1] - 0.5 * steps[k];
                if (isnan(slopes[k])) slopes[k] = 1.5 * steps[k + 2] - 0.5 * steps[k + 3];
            }
    }
    return 0;
}

KERNEL(agreement, "ddnD", Array reported, derived; long block; Array figures) {
    long rows = a.reported.rows, count = a.reported.columns;
    NEED(a.block > 0 && a.derived.count == a.reported.count && a.figures.count == 5 * rows);
    EACH(r, rows) {
        const double *x = a.reported.d + r * count, *y = a.derived.d + r * count;
        double sum = 0, swing = 0, error = 0, errors = 0, worst = 0;
        long given = 0, known = 0, moving = 0, left = a.block;
        EACH(k, count) {
            given += isfinite(x[k]) != 0;
            if (isfinite(y[k] - x[k]))
                known++, moving += y[k] != 0, sum += x[k], error += y[k] - x[k];
            if (!--left || k == count - 1)
                errors += fabs(error), worst = larger(worst, fabs(error)), error = 0,
                                       left = a.block;
        }
        double n = larger(known, 1), mean = sum / n;
        EACH(k, count)
            if (isfinite(y[k] - x[k])) swing += fabs(x[k] - mean);
        double found[] = {known / larger(given, 1), moving, swing / n, errors / n, worst / a.block};
        EACH(i, 5) a.figures.d[i * rows + r] = found[i];
    }
    return 0;
}

KERNEL(least_bends, "ddxD", Array angles, over; double under; Array least) {
    NEED(a.over.count == a.angles.rows && a.least.count == a.angles.rows);
    EACH(r, a.angles.rows) {
        double *at = a.angles.d + r * a.angles.columns, over = a.over.d[r], least = a.under;
#pragma omp simd reduction(min : least)
        EACH(k, a.angles.columns - 2) {
            double bend = fabs((at[k + 2] - at[k + 1]) - (at[k + 1] - at[k]));
            least = lesser(least, bend > over ? bend : INFINITY);
        }
        a.least.d[r] = least < a.under ? least : NAN;
    }
    return 0;
}

KERNEL(keep_straight, "didBI", Array angles, lags, limits, straight, counts) {
    long rows = a.angles.rows, count = a.angles.columns;
    NEED(a.lags.count == rows && a.limits.count == rows && a.counts.count == rows);
    NEED(a.straight.count == a.angles.count);
    EACH(r, rows) {
        const double *at = a.angles.d + r * count, limit = a.limits.d[r];
        unsigned char *restrict straight = a.straight.b + r * count;
        long lag = lesser(a.lags.i[r], count), kept = 0;
        if (lag <= 0) continue;
        memset(straight, 0, lag), memset(straight + count - lag, 0, lag);
        for (long k = lag; k < count - lag; k++) {
            double bend = at[k - lag] - 2 * at[k] + at[k + lag];
            kept += straight[k] &= fabs(bend - 2 * M_PI * rint(bend * (0.5 / M_PI))) < limit;
        }
        a.counts.i[r] = kept;
    }
    return 0;
}

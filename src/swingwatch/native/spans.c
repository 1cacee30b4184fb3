// A span of a stream's samples, from its ring to the figures by which Python's rules pick the few
// rows that need a closer look. spans.pyi says what each kernel gives.
#include "kernels.h"

KERNEL(cut, "fnbF", Array ring; long first; Array usable, out) {
    long slots = a.ring.columns, count = a.usable.count;
    NEED(slots > 0 && a.first >= 0 && a.first < slots && a.out.count == a.ring.rows * count);
    SCRATCH(long, unusable, count);
    long lacking = 0;
    EACH(k, count) unusable[lacking] = k, lacking += !a.usable.b[k];
    EACH(r, a.ring.rows) {
        float *row = a.out.f + r * count;
        for (long k = 0, slot = a.first; k < count; k += slots - slot, slot = 0)
            memcpy(row + k, a.ring.f + r * slots + slot, 4 * (long)lesser(slots - slot, count - k));
        EACH(i, lacking) row[unusable[i]] = NAN;
    }
    return 0;
}

KERNEL(oddities, "ffxxxxDI", Array hz, angles; double farthest, leap, step, slack;
       Array values, counts) {
    long rows = a.hz.rows, count = a.hz.columns;
    NEED(a.angles.count == a.hz.count && a.values.count == a.hz.count);
    NEED(a.counts.count == 4 * rows);
    float farthest = a.farthest, leap = a.leap;
    EACH(r, rows) {
        const float *hz = a.hz.f + r * count, *rad = a.angles.f + r * count;
        int far = 0, leaps = 0, repeats = 0, k = 0;
        EACH(i, count) a.values.d[r * count + i] = hz[i], far += fabsf(hz[i]) > farthest;
        EACH(i, count - 1) {
            leaps += !(fabsf(hz[i + 1] - hz[i]) <= leap);
            repeats += (rad[i + 1] == rad[i]) & (hz[i + 1] == hz[i]) & (hz[i] != 0);
        }
        while (k < count && !(fabs(hz[k] / a.step - rint(hz[k] / a.step)) > a.slack)) k++;
        long found[] = {far, leaps, repeats, k};
        memcpy(a.counts.i + 4 * r, found, sizeof found);
    }
    return 0;
}

KERNEL(mean_moves, "fiD", Array values, lags, means) {
    long rows = a.values.rows, count = a.values.columns;
    NEED(a.means.count == a.lags.count * rows);
    EACH(i, a.lags.count) NEED(a.lags.i[i] >= 0);
    EACH(r, rows)
        EACH(i, a.lags.count) {
            const float *row = a.values.f + r * count;
            long lag = a.lags.i[i];
            double sum = 0;
            int known = 0;
            SIMD(reduction(+ : sum, known))
            EACH(k, count - lag) {
                float move = lag ? fabsf(row[k + lag] - row[k]) : row[k];
                int is_known = fabsf(move) < INFINITY;
                sum += is_known ? move : 0, known += is_known;
            }
            a.means.d[i * rows + r] = sum / known;
        }
    return 0;
}

KERNEL(timing_sums, "ddxxD", Array angles, reported; double rate, farthest; Array sums) {
    long rows = a.angles.rows, count = a.angles.columns, period = a.sums.columns;
    NEED(period > 0 && count % period == 0 && a.reported.count == a.angles.count);
    NEED(a.sums.count == 3 * rows * period && count > 0);
    SCRATCH(double, dues, 2 * count);
    double *errors = dues + count;
    EACH(r, rows) {
        const double *rad = a.angles.d + r * count, *hz = a.reported.d + r * count;
        double usual = 0, known = 0;
        SIMD(reduction(+ : usual, known))
        EACH(k, count) usual += hz[k] == hz[k] ? fabs(hz[k]) : 0, known += hz[k] == hz[k];
        double most = a.farthest * usual / larger(known, 1), turns = 1 / a.rate;
        dues[0] = errors[0] = 0;
        SIMD()
        for (long k = 1; k < count; k++) {
            double error = (rad[k] - rad[k - 1]) * (0.5 / M_PI) - (hz[k] + hz[k - 1]) * (turns / 2);
            double left = error - rint(error), due = hz[k] * turns;
            bool is_fit = (left == left) & (fabs(hz[k]) <= most);
            dues[k] = is_fit ? due : 0, errors[k] = is_fit ? left : 0;
        }
        EACH(place, period) {
            double found[3] = {0};
            for (long k = place; k < count; k += period)
                found[0] += dues[k] * dues[k], found[1] += dues[k] * errors[k],
                    found[2] += errors[k] * errors[k];
            EACH(i, 3) a.sums.d[(i * rows + r) * period + place] = found[i];
        }
    }
    return 0;
}

KERNEL(claim, "bxxnIIDI", Array frames; double rate, slack; long time_base;
       Array indexes, marks, troubles, slots) {
    long count = a.slots.count, ring = a.indexes.count;
    NEED(count > 0 && a.frames.count % count == 0 && a.frames.count >= 16 * count);
    NEED(ring > 0 && a.marks.count == 3 * ring && a.troubles.count == 2);
    NEED(a.time_base > 0 && a.rate > 0 && a.rate < 1 << 16);
    long size = a.frames.count / count, *checksums = a.marks.i, *qualities = checksums + ring;
    long *clashed = qualities + ring;
    EACH(k, count) {
        const unsigned char *at = a.frames.b + k * size;
        double second = (long)at[6] << 24 | at[7] << 16 | at[8] << 8 | at[9];
        double time = second + (double)(at[11] << 16 | at[12] << 8 | at[13]) / a.time_base;
        long index = rint(time * a.rate), slot = index % ring;
        long checksum = at[size - 2] << 8 | at[size - 1];
        a.slots.i[k] = -1;
        if (fabs(time * a.rate - index) > a.slack) {
            a.troubles.d[0] = time;
        } else if (index > a.indexes.i[slot]) {
            a.indexes.i[slot] = index, a.slots.i[k] = slot;
            checksums[slot] = checksum, qualities[slot] = at[10], clashed[slot] = false;
        } else if (index == a.indexes.i[slot] && checksum != checksums[slot]) {
            clashed[slot] = true, a.troubles.d[1] = index / a.rate;
        }
    }
    return 0;
}

KERNEL(place, "diF", Array values, slots, ring) {
    long count = a.slots.count, ring = a.ring.columns, is_in_turn = count > 0;
    NEED(a.values.count == a.ring.rows * count);
    EACH(k, count) NEED(a.slots.i[k] < ring);
    EACH(k, count) is_in_turn &= a.slots.i[0] >= 0 && a.slots.i[k] == a.slots.i[0] + k;
    EACH(r, a.ring.rows) {
        float *row = a.ring.f + r * ring;
        const double *values = a.values.d + r * count;
        if (is_in_turn)
            EACH(k, count) row[a.slots.i[0] + k] = values[k];
        else
            EACH(k, count)
                if (a.slots.i[k] >= 0) row[a.slots.i[k]] = values[k];
    }
    return 0;
}

KERNEL(held_samples, "innnB", Array indexes; long start, first, end; Array usable) {
    long ring = a.indexes.count;
    NEED(ring > 0 && a.start > -(1L << 60) && a.start < 1L << 60);
    for (long k = 0, slot = (a.start % ring + ring) % ring; k < a.usable.count; k++) {
        long index = a.start + k;
        a.usable.b[k] = (a.indexes.i[slot] == index) & (index >= a.first) & (index < a.end);
        slot = slot + 1 < ring ? slot + 1 : 0;
    }
    return 0;
}

KERNEL(known_steps, "ddddxxD", Array mw, mvar, angles, logs; double fastest, jump; Array steps) {
    long rows = a.mw.rows, count = a.mw.columns - 1, plane = rows * count;
    NEED(count > 0 && a.mvar.count == a.mw.count && a.angles.count == a.mw.count);
    NEED(a.logs.count == a.mw.count && a.steps.count == 5 * plane);
    EACH(r, rows) {
        const double *given[] = {a.mw.d, a.mvar.d, a.angles.d, a.logs.d};
        double *own = a.steps.d + r * count, *turns = own + 2 * plane, *known = own + 4 * plane;
        double sum = 0, found = 0, apart = 0;
        EACH(i, 4) {
            const double *row = given[i] + r * (count + 1);
            EACH(k, count) own[i * plane + k] = row[k + 1] - row[k];
        }
        SIMD(reduction(+ : sum, found))
        EACH(k, count) {
            double all = own[k] + own[plane + k] + turns[k] + own[3 * plane + k];
            double turn = turns[k] - 2 * M_PI * rint(turns[k] * (0.5 / M_PI));
            turns[k] = (fabs(all) < INFINITY) & (fabs(turn) < a.fastest) ? turn : NAN;
            sum += turns[k] == turns[k] ? turn : 0, found += turns[k] == turns[k];
        }
        SIMD(reduction(+ : apart))
        EACH(k, count) apart += turns[k] == turns[k] ? fabs(turns[k] - sum / found) : 0;
        EACH(k, count) known[k] = fabs(turns[k] - sum / found) <= a.jump * apart / found;
        EACH(i, 4)
            EACH(k, count) own[i * plane + k] = known[k] ? own[i * plane + k] : 0;
    }
    return 0;
}

KERNEL(by_second, "ddbnD", Array deviations, levels, known; long rate; Array means) {
    NEED(a.rate > 0 && a.deviations.columns % a.rate == 0 && a.levels.count == a.deviations.rows);
    long seconds = a.deviations.columns / a.rate, all = a.deviations.rows * seconds;
    NEED(a.known.count == a.deviations.count && a.means.count == 2 * all);
    EACH(at, all) {
        double sum = 0;
        int known = 0;
        SIMD(reduction(+ : sum))
        EACH(k, a.rate) sum += a.deviations.d[at * a.rate + k];
        EACH(k, a.rate) known += a.known.b[at * a.rate + k];
        a.means.d[at] = sum / a.rate + a.levels.d[at / seconds];
        a.means.d[all + at] = (double)known / a.rate;
    }
    return 0;
}

KERNEL(zigzags, "dxxI", Array values; double over, under; Array counts) {
    long rows = a.values.rows, count = a.values.columns;
    NEED(a.counts.count == 2 * rows);
    EACH(r, rows) {
        const double *at = a.values.d + r * count;
        long turns = 0, fine = 0;
        EACH(k, count - 3) {
            double one = at[k + 1] - at[k], two = at[k + 2] - at[k + 1], bend = fabs(two - one);
            turns += (one * two < 0) & (two * (at[k + 3] - at[k + 2]) < 0);
            fine += (bend > a.over) & (bend < a.under);
        }
        a.counts.i[r] = turns, a.counts.i[rows + r] = fine;
    }
    return 0;
}

// Passes over signals [row, sample], each of which would take numpy many. samples.pyi says what
// each gives. Every limit comes from the caller.
#include <endian.h>

#include "kernels.h"

INLINE long missing(long count, const double *row) {
    long found = 0;
    EACH(k, count) found += isnan(row[k]) != 0;
    return found;
}

// A line across each run of NaN.
INLINE void bridge_row(long count, double *row) {
    for (long k = 0, end; k < count; k = end + 1) {
        for (end = k; end < count && isnan(row[end]);) end++;
        if (end == k) continue;
        double from = k ? row[k - 1] : end < count ? row[end] : 0;
        double slope = k && end < count ? (row[end] - from) / (end - k + 1) : 0;
        EACH(i, end - k) row[k + i] = from + slope * (i + 1);
    }
}

KERNEL(bridge, "D", Array values) {
    EACH(r, a.values.rows) {
        double *row = a.values.d + r * a.values.columns;
        if (missing(a.values.columns, row)) bridge_row(a.values.columns, row);
    }
    return 0;
}

KERNEL(mark_runs, "bnnB>n", Array flags; long shortest, margin; Array marked) {
    long count = a.flags.columns, found = 0, stride = lesser(larger(a.shortest, 1), count + 1);
    NEED(a.marked.count == a.flags.count && a.margin >= 0 && a.margin < 1 << 30);
    EACH(r, a.flags.rows) {
        const unsigned char *row = a.flags.b + r * count, *next;
        // A run that is long enough has a flag at least every `shortest` samples.
        for (long end = -1; end + stride < count;) {
            if (!(next = memchr(row + end + stride, 1, count - end - stride))) break;
            long start = end = next - row;
            while (start && row[start - 1]) start--;
            while (end < count && row[end]) end++;
            long from = start > a.margin ? start - a.margin : 0;
            if (end - start < a.shortest) continue;
            memset(a.marked.b + r * count + from, 1, lesser(end + a.margin, count) - from);
            found++;
        }
    }
    return found;
}

// `taps` is [output, input] for one period, which has `period` inputs. The inputs are dealt out by
// their place in it, so that each tap meets consecutive numbers.
INLINE double resample(bool single, Array given, Array taps, long period, long first_angle,
                       Array out, Array gaps) {
    NEED(period > 0 && period <= taps.columns);
    long count = given.columns, reach = (taps.columns - period) / 2;
    NEED(reach < count && count % period == 0);
    long periods = count / period, length = periods + taps.columns / period + 33;
    NEED(out.count == given.rows * periods * taps.rows && gaps.count == given.rows);
    SCRATCH(double, padded, (2 * period + 1) * length);
    double *row = padded + reach, *dealt = padded + period * length,
           *sums = dealt + period * length;
    memset(padded, 0, period * length * sizeof(double));
    EACH(r, given.rows) {
        EACH(k, count) row[k] = single ? given.f[r * count + k] : given.d[r * count + k];
        double last = 0, added = 0;
        if (r >= first_angle)
            EACH(k, count) {
                if (fabs(row[k] - last) > M_PI)
                    added -= 2 * M_PI * rint((row[k] - last) / (2 * M_PI));
                last = isnan(row[k]) ? last : row[k], row[k] += added;
            }
        if ((gaps.b[r] = missing(count, row) > 0)) bridge_row(count, row);
        for (long k = 1; k <= reach; k++)
            row[-k] = 2 * row[0] - row[k],
            row[count - 1 + k] = 2 * row[count - 1] - row[count - 1 - k];
        if (period == 2)
            EACH(k, length) dealt[k] = padded[2 * k], dealt[length + k] = padded[2 * k + 1];
        else
            EACH(p, period)
                EACH(k, length) dealt[p * length + k] = padded[k * period + p];
        EACH(phase, taps.rows) {
            for (long k = 0; k < periods; k += 32) {
                Lanes parts[8] = {0};
                EACH(p, period) {
                    const double *at = dealt + p * length + k, *own = taps.d + phase * taps.columns;
                    for (long tap = p; tap < taps.columns; tap += period, at++)
                        if (own[tap])
                            EACH(i, 8) parts[i] += own[tap] * ((Lanes *)at)[i];
                }
                EACH(i, 8) ((Lanes *)(sums + k))[i] = parts[i];
            }
            if (r >= first_angle)
                EACH(k, periods) sums[k] -= 2 * M_PI * rint(sums[k] * (0.5 / M_PI));
            long at = r * periods * taps.rows + phase;
            if (single)
                EACH(k, periods) out.f[at + k * taps.rows] = sums[k];
            else
                EACH(k, periods) out.d[at + k * taps.rows] = sums[k];
        }
    }
    return 0;
}

KERNEL(resample_singles, "fdnnFB", Array given, taps; long period, first_angle; Array out, gaps) {
    return resample(true, a.given, a.taps, a.period, a.first_angle, a.out, a.gaps);
}

KERNEL(resample_doubles, "ddnnDB", Array given, taps; long period, first_angle; Array out, gaps) {
    return resample(false, a.given, a.taps, a.period, a.first_angle, a.out, a.gaps);
}

INLINE double bend(const double *at) { return fabs((at[2] - at[1]) - (at[1] - at[0])); }
INLINE double if_over(double size, double limit) { return size > limit ? size : INFINITY; }

// Of the flags that have this bit, 64 at a time. Zeros must follow them up to a multiple of that.
INLINE int longest_run(long count, const unsigned char *flags, int bit, int *raised) {
    int longest = 0, run = *raised = 0;
    for (long k = 0; k < count; k += 64) {
        unsigned long word = 0, eight;
        EACH(i, 8) {
            memcpy(&eight, flags + k + 8 * i, 8);
            eight = le64toh(eight) >> bit & 0x0101010101010101;
            word |= eight * 0x0102040810204080 >> 56 << 8 * i;  // which gathers those bits
        }
        *raised += __builtin_popcountl(word);
        run += ~word ? __builtin_ctzl(~word) : 64;
        longest = run > longest ? run : longest;
        if (!~word) continue;
        run = __builtin_clzl(~word);
        // Each shift leaves only the ends of the runs that are so long.
        if (longest >= 63) continue;
        for (int have = 1, by; have <= longest; have += by)
            by = have < longest + 1 - have ? have : longest + 1 - have, word &= word << by;
        for (; word; word &= word << 1) longest++;
    }
    return run > longest ? run : longest;
}

INLINE long way_of(double change, double same) {
    long ways = (change > -same ? 2L : 0L) | (change < same ? 4L : 0L);
    return ways | (ways >> 1 & ways >> 2 & 1);
}

KERNEL(runs, "dxxxDDD", Array values; double same, finest, slack; Array steps, longest, counts) {
    long rows = a.values.rows, changes = a.values.columns - 1;
    NEED(a.steps.count == rows && a.longest.count == 4 * rows && a.counts.count == 4 * rows);
    SCRATCH(unsigned char, flags, changes + 65);
    memset(flags, 0, changes + 65);
    EACH(r, rows) {
        const double *row = a.values.d + r * (changes + 1);
        double last_change = changes > 0 ? row[changes] - row[changes - 1] : NAN;
        double step = if_over(fabs(last_change), a.finest), least_bend = INFINITY;
        SIMD(reduction(min : step, least_bend))
        EACH(k, changes - 1) {
            step = lesser(step, if_over(fabs(row[k + 1] - row[k]), a.finest));
            least_bend = lesser(least_bend, if_over(bend(row + k), a.finest));
        }
        step = lesser(step, least_bend);
        double straight = larger(a.slack * (a.steps.d[r] = isinf(step) ? 0 : step), a.finest);
        EACH(k, changes - 1)
            flags[k] = way_of(row[k + 1] - row[k], a.same) | (bend(row + k) <= straight ? 8 : 0);
        if (changes > 0) flags[changes - 1] = way_of(last_change, a.same);
        int longest[4], counts[4];
        EACH(kind, 4) longest[kind] = longest_run(changes, flags, kind, counts + kind);
        if (missing(changes + 1, row)) {  // a gap ends no level run, and adds nothing to one
            double last = NAN;
            int length = counts[0] = 0;
            EACH(k, changes + 1)
                if (!isnan(row[k])) {
                    length = fabs(row[k] - last) < a.same ? length + 1 : 0, last = row[k];
                    counts[0] += length > 0, longest[0] += length > longest[0];
                }
        }
        EACH(i, 4) a.longest.d[i * rows + r] = longest[i], a.counts.d[i * rows + r] = counts[i];
    }
    return 0;
}

KERNEL(rests, "dnnxxxxD", Array values; long rate, seconds; double same, finest, slack, blurred;
       Array figures) {
    long rows = a.values.rows, columns = a.values.columns;
    NEED(a.rate > 0 && a.seconds > 0 && a.seconds <= (columns - 2) / a.rate);
    NEED(a.figures.count == 6 * rows);
    long count = a.seconds * a.rate;
    EACH(r, rows) {
        const double *row = a.values.d + (r + 1) * columns - count - 2;
        double step = INFINITY, most = 0;
        long blurred = 0, rests = 0, level = 0, turns = 0;
        for (const double *second = row; second < row + count; second += a.rate) {
            double sharpest = 0;
            SIMD(reduction(max : sharpest))
            EACH(k, a.rate) sharpest = larger(sharpest, bend(second + k));
            EACH(k, a.rate) blurred += bend(second + k) <= a.blurred * sharpest;
            most = larger(most, sharpest);
        }
        SIMD(reduction(min : step))
        EACH(k, count) step = lesser(step, if_over(bend(row + k), a.finest));
        double straight = larger(a.slack * step, a.finest);
        EACH(k, count) {
            double before = row[k + 1] - row[k], change = row[k + 2] - row[k + 1];
            level += fabs(change) < a.same, turns += change * before < -a.same * a.same;
            rests += (bend(row + k) <= straight) | (fabs(change) < a.same);
        }
        double found[] = {step, most / step, blurred, rests, level, turns};
        EACH(i, 6) a.figures.d[i * rows + r] = found[i] / (i < 2 ? 1 : count);
    }
    return 0;
}

// The value of that rank. NaN counts as the highest. It reorders the values.
INLINE double ranked(long count, double *values, long rank) {
    EACH(k, count) values[k] = isnan(values[k]) ? INFINITY : values[k];
    for (long low = 0, high = count;;) {
        double pivot = values[rank];
        long below = low, equal = 0;
        for (long k = low; k < high; k++) {  // without a branch, which would often be guessed wrong
            double value = values[k];
            values[k] = values[below], values[below] = value, below += value < pivot;
        }
        if (rank < below) {
            high = below;
            continue;
        }
        for (long k = equal = below; k < high; k++)
            if (values[k] == pivot) values[k] = values[equal], values[equal++] = pivot;
        if (rank < (low = equal)) return isinf(pivot) ? NAN : pivot;
    }
}

INLINE double middle(double x, double y, double z) {
    return larger(lesser(x, y), lesser(larger(x, y), z));
}
INLINE long clipped(long at, long last) { return at < 0 ? 0 : at > last ? last : at; }
INLINE long mirrored(long at, long last) {
    return clipped(labs(last - labs(last - labs(at))), last);
}

// NaN counts as the highest. It sorts without a branch, which would often be guessed wrong.
INLINE float median_of_seven(const float *given) {
    float own[7];
    EACH(i, 7) own[i] = given[i] < INFINITY ? given[i] : INFINITY;
#pragma GCC unroll 4
    EACH(pass, 4)
#pragma GCC unroll 6
        EACH(i, 6 - pass) {
            float low = own[i] < own[i + 1] ? own[i] : own[i + 1];
            own[i + 1] = own[i] > own[i + 1] ? own[i] : own[i + 1], own[i] = low;
        }
    return own[3];
}

KERNEL(level_power_spikes, "Fxx", Array values; double steps_high, steps_counted) {
    long count = a.values.columns;
    SCRATCH(float, room, 2 * count + 26);
    SCRATCH(unsigned char, is_far, count);
    float *restrict steps = room + 10, *restrict given = steps + count + 13;
    EACH(r, count > 1 ? a.values.rows : 0) {
        float *row = a.values.f + r * count, sum = 0, most = 0, capped = 0;
        int known = 0;
        SIMD(reduction(+ : sum, known) reduction(max : most))
        EACH(k, count - 1) {
            float step = fabsf(row[k + 1] - row[k]);
            known += step == step, steps[k] = step = step == step ? step : 0;
            sum += step, most = most > step ? most : step;
        }
        float mean = sum / larger(known, 1), cap = a.steps_counted * mean;
        if (!(most > a.steps_high * mean)) continue;
        SIMD(reduction(+ : capped))
        EACH(k, count - 1) capped += steps[k] < cap ? steps[k] : cap;
        float limit = a.steps_high * capped / known;
        memcpy(given, row, count * sizeof(float));
        EACH(k, 3) given[~k] = row[mirrored(~k, count - 1)];
        EACH(k, 3) given[count + k] = row[mirrored(count + k, count - 1)];
        SIMD()
        EACH(k, count) {  // from the median of seven, and so from four of them on one side
            int under = 0, over = 0;
            EACH(i, 7)
                under += given[k] - given[k + i - 3] > limit,
                    over += !(given[k + i - 3] - given[k] <= limit);
            is_far[k] = ((under > 3) | (over > 3)) & (given[k] == given[k]);
        }
        EACH(k, 10) steps[~k] = steps[mirrored(~k, count - 2)];
        EACH(k, 10) steps[count - 1 + k] = steps[mirrored(count - 1 + k, count - 2)];
        for (unsigned char *far = is_far; (far = memchr(far, 1, is_far + count - far)); far++) {
            long k = far - is_far, dwarfed = 0;
            double median = median_of_seven(given + k - 3), off = fabs(given[k] - median);
            EACH(i, 20) dwarfed += off > a.steps_high / 2 * steps[k + i - 10];
            if (dwarfed > 10 && isfinite(median)) row[k] = median;
        }
    }
    return 0;
}

KERNEL(level_frequency_spikes, "Dbbxxx>n", Array values, known, rough;
       double notable, spike, leap) {
    long count = a.values.columns, mended = 0;
    NEED(count >= 4 && a.known.count == a.values.count && a.rough.count == a.values.rows);
    SCRATCH(double, sorted, 3 * count + 32);
    double *given = sorted + count + 8, *bends = given + count + 16;
    EACH(r, a.values.rows)
        if (a.rough.b[r]) {
            double *row = a.values.d + r * count;
            memcpy(given, row, count * sizeof(double));
            EACH(k, 8) given[~k] = row[0], given[count + k] = row[count - 1];
            EACH(k, count + 14) bends[k - 7] = bend(given + k - 8);
            memcpy(sorted, bends + 1, (count - 2) * sizeof(double));
            double usual = ranked(count - 2, sorted, (count - 2) * 3 / 4);
            for (long k = 1; k < count - 1; k++) {
                const double *at = given + k;
                if (!(bends[k] > a.notable * usual)) continue;
                double expected = middle(at[-1] + at[1], at[-2] + at[2], at[-3] + at[3]) / 2;
                double off = fabs(*at - expected),
                       rise = middle(at[1], at[2], at[3]) - middle(at[-1], at[-2], at[-3]);
                int dwarfed = 0, sides = 0;
                EACH(i, 15) dwarfed += 2 * off > a.spike * larger(bends[k + i - 7], usual / 2);
                EACH(i, 7)
                    sides |= a.known.b[r * count + clipped(k + i - 3, count - 1)] *
                             ((i < 3) + 2 * (i > 3));
                if (dwarfed > 5 && off > a.leap * fabs(rise) && sides == 3)
                    row[k] = expected, mended++;
            }
            if (bends[1] > a.spike * larger(bends[2], usual)) row[0] = row[1], mended++;
            if (bends[count - 2] > a.spike * larger(bends[count - 3], usual))
                row[count - 1] = row[count - 2], mended++;
        }
    return mended;
}

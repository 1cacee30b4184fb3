// The sums of detection. Signals are [row, sample], in single precision, with the newest last.
#include "kernels.h"

enum { LANES = 8 };
typedef float Singles __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef int Places __attribute__((vector_size(4 * LANES)));
typedef struct {
    Singles real, imaginary;
} Pairs;

#define NEED_ROWS(rows, count) \
    EACH(k, (rows).columns) NEED(0 <= (rows).i[k] && (rows).i[k] < count)

INLINE const float *last_of(Array signals, long row, long length) {
    return signals.f + (row + 1) * signals.columns - length;
}

INLINE float total_of(const Singles *all) {
    Singles lanes = *all + __builtin_shuffle(*all, (Places){4, 5, 6, 7, 0, 1, 2, 3});
    lanes += __builtin_shuffle(lanes, (Places){2, 3, 0, 1, 6, 7, 4, 5});
    return lanes[0] + lanes[1];
}

// The squared size of a signal's products with a filter [cosine or sine, sample].
INLINE float power_of(long length, const float *signal, const float *filter) {
    Singles reals = {0}, imaginaries = {0};
    long k = 0;
    for (; k + LANES <= length; k += LANES) {
        reals += *(Singles *)(signal + k) * *(Singles *)(filter + k);
        imaginaries += *(Singles *)(signal + k) * *(Singles *)(filter + length + k);
    }
    float real = total_of(&reals), imaginary = total_of(&imaginaries);
    for (; k < length; k++)
        real += signal[k] * filter[k], imaginary += signal[k] * filter[length + k];
    return real * real + imaginary * imaginary;
}

// The value that `rank` others come before. Counting is all vectors, and each count narrows it.
INLINE float of_rank(long count, const float *values, long rank) {
    float over = -INFINITY, at_most = INFINITY;
    EACH(at, count) {
        if (!((values[at] > over) & (values[at] < at_most))) continue;
        int reached = 0;
        EACH(k, count) reached += values[k] <= values[at];
        if (reached == rank + 1) return values[at];
        *(reached > rank ? &at_most : &over) = values[at];
    }
    return at_most;
}

KERNEL(ranked, "fiF", Array values, spans, found) {
    NEED(a.spans.columns == 3 && a.found.count == a.values.rows * a.spans.rows);
    long (*spans)[3] = a.spans.any;
    EACH(n, a.spans.rows) NEED(0 <= spans[n][0] && spans[n][0] < spans[n][1]);
    EACH(n, a.spans.rows) NEED(spans[n][1] <= a.values.columns);
    EACH(row, a.values.rows)
        EACH(n, a.spans.rows) {
            const float *own = a.values.f + row * a.values.columns + spans[n][0];
            a.found.f[row * a.spans.rows + n] =
                of_rank(spans[n][1] - spans[n][0], own, spans[n][2]);
        }
    return 0;
}

KERNEL(changes, "rxnFB>n", Array values; double scale; long is_relative; Array changes, finite) {
    long count = a.changes.columns, missing = 0;
    NEED(count > 0 && a.values.count == a.changes.count && a.finite.count == a.changes.count);
    EACH(row, a.changes.rows) IN_ITS_PRECISION(a.values, row * count, {
        double sum = 0;
        float *changes = a.changes.f + row * count;
        SIMD(reduction(+ : sum) simdlen(16))
        EACH(k, count) sum += own[k];
        double scale = a.is_relative ? a.scale / (sum / count + 1e-9) : a.scale;
        changes[0] = 0;
        EACH(k, count - 1) changes[k + 1] = scale * ((double)own[k + 1] - own[k]);
        memset(a.finite.b + row * count, true, count);
        EACH(k, isfinite(sum) ? 0 : count)
            missing += !(a.finite.b[row * count + k] = isfinite(own[k]));
    });
    return missing;
}

KERNEL(block_sums, "dnxD", Array values; long block; double scale; Array sums) {
    long count = a.values.columns;
    NEED(0 < a.block && a.block <= count &&
         a.sums.count == a.values.rows * ((count - 1) / a.block + 1));
    double *into = a.sums.d;
    EACH(row, a.values.rows)
        for (long first = 0; first < count; first += a.block) {
            long length = count - first < a.block ? count - first : a.block;
            double sum = 0;
#pragma omp simd reduction(+ : sum)
            EACH(k, length) sum += a.values.d[row * count + first + k];
            *into++ = a.scale * sum;
        }
    return 0;
}

KERNEL(outliers, "fnxdB>n", Array changes; long block; double times; Array least, found) {
    long count = a.changes.columns, total = 0;
    NEED(count > 1 && a.block > 0 && count % a.block == 0);
    NEED(a.least.count == a.changes.rows && a.found.count == a.changes.count);
    SCRATCH(float, sizes, 2 * count + 2);
    float *medians = sizes + count + 1;
    memset(a.found.b, 0, a.found.count);
    EACH(row, a.changes.rows) {
        const float *own = a.changes.f + row * count;
        sizes[0] = fabsf(own[0]), sizes[count - 1] = fabsf(own[count - 1]);
        EACH(k, count - 2) sizes[k + 1] = fabsf(own[k] + own[k + 1] + own[k + 2]);
        float sum = 0, most = 0;
#pragma omp simd reduction(+ : sum) reduction(max : most)
        EACH(k, count) sum += sizes[k], most = sizes[k] > most ? sizes[k] : most;
        if (!(most > a.times * larger(sum / count, a.least.d[row]))) continue;
        medians[-1] = medians[count / a.block] = 0;
        EACH(n, count / a.block) medians[n] = NAN;
        EACH(n, count / a.block) {
            float *block = sizes + n * a.block, top = 0, usual = a.least.d[row];
#pragma omp simd reduction(max : top)
            EACH(k, a.block) top = block[k] > top ? block[k] : top;
            int dwarfed = 0;
            EACH(k, a.block) dwarfed += block[k] <= (float)(top / a.times);
            if (2 * dwarfed < a.block) continue;  // its own median is too high, whatever that is
            for (long m = n - 1; m <= n + 1; usual = larger(usual, medians[m++]))
                if (isnan(medians[m]))
                    medians[m] = (of_rank(a.block, sizes + m * a.block, (a.block - 1) / 2) +
                                  of_rank(a.block, sizes + m * a.block, a.block / 2)) /
                                 2;
            EACH(k, a.block)
                total += a.found.b[row * count + n * a.block + k] = block[k] > a.times * usual;
        }
    }
    return total;
}

// Moves a row's bytes to the front, or to the back if `by` is negative, and fills with zeros.
INLINE void shift(long count, void *bytes, long by) {
    long gone = labs(by) < count ? labs(by) : count;
    memmove(bytes + (by < 0 ? gone : 0), bytes + (by < 0 ? 0 : gone), count - gone);
    memset(bytes + (by < 0 ? 0 : count - gone), 0, gone);
}

KERNEL(advance, "FBfnn", Array changes, known, taps; long stride, by) {
    long count = a.changes.columns, rows = a.changes.rows / 2, taps = a.taps.count;
    NEED(a.known.count == a.changes.count && a.changes.rows == 2 * rows && taps % LANES == 0);
    NEED(0 < a.stride && a.stride <= taps && taps <= count && -count <= a.by && a.by <= count);
    long fresh = (count - taps) / a.stride + 1;
    EACH(row, rows) {
        float *fast = a.changes.f + row * count, *slow = fast + rows * count;
        unsigned char *known = a.known.b + row * count, *slow_known = known + rows * count;
        shift(4 * count, slow, 4 * a.by), shift(count, slow_known, a.by);
        EACH(k, fresh) {
            Singles s = {0};
            EACH(n, taps / LANES)
                s += ((Singles *)a.taps.f)[n] * ((Singles *)(fast + k * a.stride))[n];
            slow[count - fresh + k] = total_of(&s);
            slow_known[count - fresh + k] = known[count - (fresh - k) * a.stride];
        }
    }
    return 0;
}

// Four rows go at once, so that each tap is loaded once for them all.
KERNEL(bank_powers, "ffiF", Array signals, filters, lengths, powers) {
    long total = 0, filters = a.lengths.count, *lengths = a.lengths.i;
    EACH(n, filters) NEED(0 < lengths[n] && lengths[n] <= a.signals.columns);
    EACH(n, filters) NEED(lengths[n] % LANES == 0);
    EACH(n, filters) total += 2 * lengths[n];
    NEED(a.filters.count == total && a.powers.count == a.signals.rows * filters);
    for (long first = 0; first < a.signals.rows; first += 4)
        for (long n = 0, at = 0; n < filters; at += 2 * lengths[n++]) {
            long steps = lengths[n] / LANES, rows[4];
            Singles sums[4][2] = {0}, *taps = (Singles *)(a.filters.f + at), *own[4];
            EACH(i, 4) rows[i] = first + i < a.signals.rows ? first + i : first;
            EACH(i, 4) own[i] = (Singles *)last_of(a.signals, rows[i], lengths[n]);
            EACH(k, steps)
                EACH(i, 4)
                    sums[i][0] += own[i][k] * taps[k], sums[i][1] += own[i][k] * taps[steps + k];
            EACH(i, 4)
                a.powers.f[rows[i] * filters + n] =
                    powf(total_of(sums[i]), 2) + powf(total_of(sums[i] + 1), 2);
        }
    return 0;
}

KERNEL(coverage, "biF", Array known, lengths, shares) {
    EACH(n, a.lengths.count) NEED(0 < a.lengths.i[n] && a.lengths.i[n] <= a.known.columns);
    NEED(a.shares.count == a.known.rows * a.lengths.count);
    long count = a.known.columns;
    EACH(row, a.known.rows) {
        const unsigned char *own = a.known.b + row * count;
        float *shares = a.shares.f + row * a.lengths.count;
        bool is_as_last = row && !memcmp(own - count, own, count);  // as a stream's rows are
        EACH(n, a.lengths.count) {
            int sum = 0, length = a.lengths.i[n];
            EACH(k, is_as_last ? 0 : length) sum += own[count - length + k];
            shares[n] = is_as_last ? shares[n - a.lengths.count] : (float)sum / length;
        }
    }
    return 0;
}

// All is [view, row, filter], but `shares` may have more columns, `is_heard` has none, and the
// `limits` have no rows. The second view's ambient level first gets the most that the first one
// reads from filter `first` on, times the square of the share that its longest filter lacks. A
// filter counts with over the `least` share. Returns a bit for each view that is over a limit.
KERNEL(ratios, "FfbxndDDB>n", Array powers, shares, is_heard; double least; long first;
       Array limits, ambient, ratios, are_over) {
    long count = a.powers.columns, rows = a.powers.rows / 2, all = 2 * rows * count, views = 0;
    NEED(a.shares.rows == 2 * rows && a.shares.columns >= count && a.is_heard.count == 2 * rows);
    NEED(a.ambient.count == all && a.ratios.count == all && a.are_over.count == all);
    NEED(a.limits.count == 2 * count && 0 <= a.first);
    for (long row = 2 * rows - 1; row >= 0; row--) {
        float *shares = a.shares.f + row * a.shares.columns, *powers = a.powers.f + row * count;
        float most = 0, least = a.is_heard.b[row] ? a.least : INFINITY;
        for (long k = a.first; row >= rows && k < count; k++)
            most = powers[k - rows * count] > most ? powers[k - rows * count] : most;
        if (row >= rows) most *= powf(1 - shares[-rows * a.shares.columns], 2);
        EACH(k, count) {
            long at = row * count + k;
            powers[k] = shares[k] > least ? powers[k] : 0, a.ambient.d[at] += most;
            a.ratios.d[at] = powers[k] / (pow(larger(shares[k], a.least), 2) * a.ambient.d[at]);
            a.are_over.b[at] = a.ratios.d[at] > a.limits.d[row / rows * count + k];
            views |= a.are_over.b[at] << row / rows;
        }
    }
    return views;
}

INLINE Pairs plus(Pairs a, Pairs b) { return (Pairs){a.real + b.real, a.imaginary + b.imaginary}; }
INLINE Pairs minus(Pairs a, Pairs b) { return (Pairs){a.real - b.real, a.imaginary - b.imaginary}; }

INLINE Pairs turned(Pairs own, float complex by) {
    float c = crealf(by), s = cimagf(by);
    return (Pairs){own.real * c - own.imaginary * s, own.real * s + own.imaginary * c};
}

// Cooley and Tukey's transform, in each lane, of every `stride`th of the `given` values and then
// zeros. `spare` has room for the largest factor of `points`.
WIDE static void transform(const Pairs *values, long given, long points, long stride,
                           const float complex *roots, Pairs *out, Pairs *spare) {
    if (given <= stride) {
        EACH(k, points) out[k] = given > 0 ? *values : (Pairs){0};
        return;
    }
    int ways = points % 4 || __builtin_ctzl(points) % 2 ? 2 : 4;  // so that the last steps are fours
    while ((int)points % ways) ways++;
    long part = (int)points / ways;
    EACH(n, ways)
        if (part == 1)
            out[n] = n * stride < given ? values[n * stride] : (Pairs){0};
        else
            transform(values + n * stride, given - n * stride, part, stride * ways, roots,
                      out + n * part, spare);
    EACH(k, ways == 2 ? part : 0) {
        Pairs even = out[k], odd = turned(out[part + k], roots[k * stride]);
        out[k] = plus(even, odd), out[part + k] = minus(even, odd);
    }
    EACH(k, ways == 4 ? part : 0) {
        Pairs own[4] = {out[k]};
        EACH(n, 3) own[n + 1] = turned(out[(n + 1) * part + k], roots[(n + 1) * k * stride]);
        Pairs even = plus(own[0], own[2]), odd = plus(own[1], own[3]);
        Pairs across = minus(own[0], own[2]), side = minus(own[1], own[3]);
        side = (Pairs){side.imaginary, -side.real};
        out[k] = plus(even, odd), out[2 * part + k] = minus(even, odd);
        out[part + k] = plus(across, side), out[3 * part + k] = minus(across, side);
    }
    EACH(k, ways % 2 ? part : 0) {
        EACH(n, ways) spare[n] = turned(out[n * part + k], roots[n * k * stride]);
        EACH(m, ways) {
            Pairs sum = spare[0];
            for (long n = 1, turn = m; n < ways; n++, turn += turn + m < ways ? m : m - ways)
                sum = plus(sum, turned(spare[n], roots[turn * part * stride]));
            out[m * part + k] = sum;
        }
    }
}

// Sixteen go at once, in the lanes of the real and the imaginary parts.
KERNEL(spectra, "fifnnnfF", Array signals, rows, tapers; long is_centred, points, first;
       Array scales, powers) {
    long rows = a.rows.count, length = a.tapers.columns, bins = a.scales.count;
    NEED(a.rows.rows == 1 && (a.tapers.rows == 1 || a.tapers.rows == rows));
    NEED(0 < length && length <= a.signals.columns && length <= a.points && a.points < 1 << 20);
    NEED(0 <= a.first && a.first <= a.points - bins && a.powers.count == rows * bins);
    NEED_ROWS(a.rows, a.signals.rows);
    SCRATCH(Pairs, room, 3 * a.points + 1);
    SCRATCH(float complex, roots, a.points);
    Pairs *values = (Pairs *)(((size_t)room + 63) & -64), *out = values + a.points;
    Complex root = 1, turn = cexp(-2 * M_PI * I / a.points);
    EACH(k, a.points) roots[k] = root, root *= turn;
    for (long done = 0; done < rows; done += 2 * LANES) {
        long lanes = rows - done < 2 * LANES ? rows - done : 2 * LANES;
        // Two signals share each transform, so the rounding of a loud one would drown a faint one.
        float energies[2 * LANES];
        memset(values, 0, length * sizeof(Pairs));
        EACH(lane, lanes) {
            const float *signal = last_of(a.signals, a.rows.i[done + lane], length);
            const float *taper = a.tapers.f + (done + lane) % a.tapers.rows * length;
            float mean = 0, energy = 0, *into = (float *)values + lane;
#pragma omp simd reduction(+ : mean, energy)
            EACH(k, length) mean += taper[k] * signal[k], energy += powf(taper[k] * signal[k], 2);
            float unit = 1 / sqrtf(energy), level = a.is_centred ? mean : 0;
            EACH(k, isnormal(unit) ? length : 0)
                into[2 * LANES * k] = unit * taper[k] * (signal[k] - level);
            energies[lane] = energy / 4;
        }
        transform(values, length, a.points, 1, roots, out, out + a.points);
        EACH(bin, bins) {
            Pairs up = out[a.first + bin], down = out[a.first + bin ? a.points - a.first - bin : 0];
            Singles p = up.real + down.real, q = up.imaginary - down.imaginary;
            Singles r = up.real - down.real, s = up.imaginary + down.imaginary;
            Singles squares[2] = {p * p + q * q, r * r + s * s};
            EACH(lane, lanes)
                a.powers.f[(done + lane) * bins + bin] =
                    ((float *)squares)[lane] * energies[lane] * a.scales.f[bin];
        }
    }
    return 0;
}

KERNEL(tops, "fddnnD>n", Array sizes, least, reaches; long first, last; Array table) {
    long bins = a.sizes.columns, found = 0;
    NEED(0 < a.first && a.last < bins && a.least.count == bins);
    NEED(a.reaches.count == 2 * a.sizes.rows && a.table.columns == 6);
    EACH(k, a.reaches.count) NEED(0 <= a.reaches.d[k] && a.reaches.d[k] < 1 << 30);
    EACH(row, a.sizes.rows) {
        const float *size = a.sizes.f + row * bins;
        long near = lrint(a.reaches.d[2 * row]), far = lrint(a.reaches.d[2 * row + 1]);
        for (long at = a.first; at < a.last; at++) {
            double below = size[at - 1], top = size[at], above = size[at + 1];
            if (!(top > a.least.d[at] && top > below && top >= above)) continue;
            double left = top, right = top, most = top;
            for (long k = larger(at - near, 1); k < at; k++) left = lesser(size[k], left);
            for (long k = at; k <= at + near && k < bins; k++) right = lesser(size[k], right);
            for (long k = larger(at - far, 0); k < at + far && k < bins; k++)
                most = larger(size[k], most);
            double offset = (above - below) / (2 * (2 * top - below - above));
            double figures[] = {row, top, at, offset, larger(left, right), most};
            NEED(found < a.table.rows);
            memcpy(a.table.d + 6 * found++, figures, sizeof figures);
        }
    }
    return found;
}

KERNEL(half_cycles, "ffx>x", Array signal, taper; double turns) {
    NEED(0 < a.turns && a.turns <= 0.5 && a.taper.count == a.signal.count);
    long count = a.signal.count, halves = 2 * a.turns * count + 4;
    double level = 0;
    SIMD(reduction(+ : level))
    EACH(k, count) level += a.taper.f[k] * a.signal.f[k];
    SCRATCH(double, shares, halves);
    memset(shares, 0, halves * sizeof(double));
    Complex sum = 0, wave = 1, turn = cexp(2 * M_PI * I * a.turns);
    EACH(k, count) sum += (a.signal.f[k] - level) * wave, wave *= turn;
    double start = 1.5 - carg(sum) / M_PI;
    if (isnan(start)) return NAN;
    wave = conj(sum) / cabs(sum);
    EACH(k, count)
        shares[(long)(start + 2 * a.turns * k)] += (a.signal.f[k] - level) * creal(wave),
            wave *= turn;
    return norm2(sum) / dot(halves, shares, shares);
}

// A signal's sums with the waves of so many turns a sample, whose phases are 0 at its middle.
KERNEL(wave_sums, "fxxZ", Array signal; double first_turns, step; Array sums) {
    long count = a.signal.count, waves = a.sums.count;
    SCRATCH(double, factors, 3 * waves);
    double *last = factors + waves, *before = last + waves;
    EACH(n, waves)
        factors[n] = 2 * cos(2 * M_PI * (a.first_turns + n * a.step)), last[n] = before[n] = 0;
    EACH(k, count) {  // by Goertzel's recurrence
        SIMD()
        EACH(n, waves) before[n] = a.signal.f[k] + factors[n] * last[n] - before[n];
        double *next = before;
        before = last, last = next;
    }
    EACH(n, waves) {
        Complex back = cexp(-2 * M_PI * I * (a.first_turns + n * a.step));
        a.sums.z[n] = (last[n] - back * before[n]) *
                      cexp(-M_PI * I * (a.first_turns + n * a.step) * (count - 1));
    }
    return 0;
}

// The two sums that explain most together, as one * count + other. They are `least` apart or more,
// and `likeness` is what each reads of one that is so many places away.
KERNEL(best_pair, "zdn>n", Array sums, likeness; long least) {
    long count = a.sums.count, best = 0;
    NEED(a.likeness.count == count && a.least > 0);
    double most = 0;
    for (long apart = a.least; apart < count; apart++) {
        double like = a.likeness.d[apart], weight = 1 / (1 - like * like);
        EACH(at, count - apart) {
            Complex one = a.sums.z[at], other = a.sums.z[at + apart];
            double both = weight * (norm2(one) + norm2(other) - 2 * like * creal(one * conj(other)));
            if (both > most) most = both, best = at * count + at + apart;
        }
    }
    return best;
}

KERNEL(amplitudes, "fxnxD", Array signals; double turns; long length; double scale; Array sizes) {
    NEED(0 < a.length && a.length <= a.signals.columns && a.sizes.count == a.signals.rows);
    SCRATCH(float, real, 3 * a.length);
    float *imaginary = real + a.length, *taper = imaginary + a.length;
    Complex wave = 1, turn = cexp(2 * M_PI * I * a.turns), mean = 0;
    Complex arc = cexp(I * M_PI / a.length / 2), bend = arc * arc;
    EACH(k, a.length) {
        taper[k] = cimag(arc) * cimag(arc), real[k] = creal(wave), imaginary[k] = cimag(wave);
        mean += taper[k] * wave * (2.0 / a.length), arc *= bend, wave *= turn;
    }
    EACH(k, a.length) real[k] = taper[k] * (real[k] - creal(mean));
    EACH(k, a.length) imaginary[k] = taper[k] * (imaginary[k] - cimag(mean));
    EACH(row, a.signals.rows)
        a.sizes.d[row] =
            a.scale * sqrtf(power_of(a.length, last_of(a.signals, row, a.length), real));
    return 0;
}

KERNEL(phasors, "fdxnxZ", Array signal, taps; double turns; long length; double hop; Array sums) {
    long count = a.signal.count, first = count - a.length;
    NEED(0 < a.length && a.length <= count && 0 < a.hop && a.hop < INFINITY);
    SCRATCH(double, smooth, count);
    SCRATCH(Complex, totals, a.length + 2);
    memset(smooth, 0, count * sizeof(double));
    EACH(lag, a.taps.count)
        for (long k = larger(first, lag); k < count; k++)
            smooth[k] += a.taps.d[lag] * a.signal.f[k - lag];
    double weight = 0;
    EACH(lag, a.taps.count) weight += a.taps.d[lag];
    Complex turn = cexp(2 * M_PI * I * a.turns), wave = 1 / weight, edges[3] = {0};
    totals[0] = totals[a.length + 1] = 0;
    EACH(k, a.length) totals[k + 1] = totals[k] + wave * smooth[count - 1 - k], wave *= turn;
    EACH(n, a.sums.count + 2) {
        double at = lesser(n * a.hop, a.length);
        Complex *total = totals + (long)at;
        edges[n % 3] = total[0] + (at - (long)at) * (total[1] - total[0]);
        if (n >= 2) a.sums.z[n - 2] = edges[n % 3] - edges[(n - 2) % 3];
    }
    return 0;
}

// By Gram and Schmidt.
KERNEL(shares_left, "fifdD", Array signals, rows, filter, turns, shares) {
    long length = a.filter.columns, waves = 2 * a.turns.count;
    NEED(a.filter.rows == 2 && length <= a.signals.columns);
    NEED(a.rows.rows == 1 && a.shares.count == a.rows.count);
    NEED_ROWS(a.rows, a.signals.rows);
    SCRATCH(double, basis, (waves + 2) * length);
    SCRATCH(float, left, 2 * length);
    EACH(n, a.turns.count) {
        double *own = basis + 2 * n * length;
        Complex wave = 1, turn = cexp(2 * M_PI * I * a.turns.d[n]);
        EACH(k, length) own[k] = creal(wave), own[length + k] = cimag(wave), wave *= turn;
    }
    EACH(k, 2 * length) basis[waves * length + k] = a.filter.f[k];
    EACH(n, waves) {
        double *own = basis + n * length, energy = dot(length, own, own);
        for (long later = n + 1; later < waves + 2 && energy > 1e-20; later++) {
            double share = dot(length, own, basis + later * length) / energy;
            EACH(k, length) basis[later * length + k] -= share * own[k];
        }
    }
    EACH(k, 2 * length) left[k] = basis[waves * length + k];
    EACH(n, a.rows.count) {
        const float *signal = last_of(a.signals, a.rows.i[n], length);
        a.shares.d[n] = power_of(length, signal, left) / power_of(length, signal, a.filter.f);
    }
    return 0;
}

// For each length and row, of the variances of all its stretches: the largest, where that begins,
// and the median, or infinity if that is surely not `times` smaller. With `blocks`, the stretches
// are only so many, end to end up to the row's end.
KERNEL(variances, "finxF", Array signals, lengths; long blocks; double times; Array found) {
    long count = a.signals.columns;
    NEED(0 <= a.blocks && a.found.count == 3 * a.signals.rows * a.lengths.count);
    EACH(n, a.lengths.count) NEED(0 < a.lengths.i[n] && a.lengths.i[n] <= count / larger(a.blocks, 1));
    SCRATCH(float, variances, count);
    SCRATCH(Complex, sums, count + 1);  // of the values, and of their squares
    EACH(row, a.signals.rows) {
        const float *own = last_of(a.signals, row, count);
        sums[0] = 0;
        EACH(k, count) sums[k + 1] = sums[k] + CMPLX(own[k], (double)own[k] * own[k]);
        EACH(n, a.lengths.count) {
            long length = a.lengths.i[n], hop = a.blocks ? length : 1, best = 0;
            long looks = a.blocks ? a.blocks : count - length + 1;
            long first = count - length - (looks - 1) * hop, dwarfed = 0;
            double share = 1.0 / length, most = -INFINITY;
            EACH(k, looks) {
                Complex sum = sums[first + k * hop + length] - sums[first + k * hop];
                variances[k] = (cimag(sum) - creal(sum) * creal(sum) * share) * share;
                if (variances[k] > most) most = variances[best = k];
            }
            EACH(k, looks) dwarfed += variances[k] < (float)(most / a.times);
            float *found = a.found.f + 3 * (n * a.signals.rows + row);
            found[0] = most, found[1] = first + best * hop, found[2] = INFINITY;
            if (2 * dwarfed < looks) continue;
            found[2] = (of_rank(looks, variances, (looks - 1) / 2) +
                        of_rank(looks, variances, looks / 2)) / 2;
        }
    }
    return 0;
}

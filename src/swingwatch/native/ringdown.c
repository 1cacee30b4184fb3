// The algebra of a ringdown's fit: ringdown.pyi gives the layout of its arrays. Which modes
// there are, what the priors ask of each, how far they move and when to stop is the caller's.
#include "dense.h"

// Arrays of so many bins are on the stack, where they take under 3 MB.
enum { MOST_BINS = 1 << 14, MOST_CHANNELS = 8, MOST_ROWS = 4096 };

typedef struct {
    Complex *whitening;
    long channels, bins, data, width;  // a row has `data` complex numbers in `width` doubles
    double span;
} Frame;

INLINE Frame frame_of(Array whitening, double span) {
    long channels = sqrt(whitening.rows), bins = whitening.columns;
    return (Frame){whitening.z, channels, bins, channels * bins, padded(2 * channels * bins), span};
}

#define FRAME(f)                                                                  \
    const Frame f = frame_of(a.whitening, a.span);                                \
    NEED(f.data && f.channels <= MOST_CHANNELS && f.bins <= MOST_BINS);           \
    NEED(a.whitening.rows == f.channels * f.channels)

INLINE Complex *blend_of(Frame f, long in, long out) {
    return f.whitening + (in * f.channels + out) * f.bins;
}

// The transforms of 2 Re(t^power exp(pole t)), and of 2 Re(j ...), by parts. t counts from `from`.
WIDE static void transform(Frame f, Complex pole, double from, long power, Complex *restrict wave) {
    // On a bin the transform is 0 / 0, and near one its higher powers lose their digits.
    double least = (power > 1 ? 1e-2 : 1e-4) / f.span, left = f.span - from;
    if (fabs(creal(pole)) < least) pole = CMPLX(least, cimag(pole));
    int bins = f.bins;
    Complex inverse[2][bins], last = cexp(pole * left), *mirror = wave + bins;
    Complex turn = from ? cexp(-2 * M_PI * I * from / f.span) : 1, first = 1;
    if (from)
        EACH(b, bins) wave[b] = mirror[b] = first *= turn;
    else
        EACH(b, 2 * bins) wave[b] = 1;
    EACH(side, 2)
        for (int b = 0; b < bins; b++) {
            double apart = 2 * M_PI / f.span * (b + 1) + (side ? 1 : -1) * cimag(pole);
            double scale = -1 / (apart * apart + creal(pole) * creal(pole));
            inverse[side][b] = CMPLX(creal(pole) * scale, apart * scale);
        }
    for (long order = 0; order <= power; order++, last *= left)
        EACH(b, bins) {
            wave[b] = (larger(order, 1) * wave[b] - last) * inverse[0][b];
            mirror[b] = (larger(order, 1) * mirror[b] - conj(last)) * inverse[1][b];
        }
    EACH(b, bins) {
        Complex up = wave[b], down = mirror[b];
        wave[b] = up + down, mirror[b] = CMPLX(cimag(down - up), creal(up - down));
    }
}

// Whitens a signal of one channel, and adds it to a row.
INLINE void add_signal(Frame f, long in, const Complex *signal, double *row) {
    for (long out = in; out < f.channels; out++) {
        Complex *restrict sums = (Complex *)row + out * f.bins, *blend = blend_of(f, in, out);
        EACH(b, f.bins) sums[b] += signal[b] * blend[b];
    }
}

// The same for a mode that starts at `factor` times `start`.
WIDE static void add_mode(Frame f, const Complex *wave, Complex factor, const Complex *start,
                          double *row) {
    Complex signal[f.bins];
    EACH(in, f.channels) {
        Complex size = factor * start[in];
        if (size == 0) continue;
        EACH(b, f.bins) signal[b] = creal(size) * wave[b] + cimag(size) * wave[f.bins + b];
        add_signal(f, in, signal, row);
    }
}

KERNEL(mode_rows, "zxzzD", Array whitening; double span; Array poles, starts, rows) {
    FRAME(f);
    NEED(a.poles.count && a.starts.columns == f.channels && a.starts.rows % a.poles.count == 0);
    NEED(a.rows.count == a.starts.rows * f.width);
    long each = a.starts.rows / a.poles.count;
    Complex wave[2 * f.bins];
    memset(a.rows.d, 0, a.rows.count * sizeof(double));
    EACH(i, a.starts.rows) {
        if (i % each == 0) transform(f, a.poles.z[i / each], 0, 0, wave);
        add_mode(f, wave, 1, a.starts.z + i * f.channels, a.rows.d + i * f.width);
    }
    return 0;
}

KERNEL(inverse_root, "ddD>n", Array gram, ridge, root) {
    long size = a.ridge.count, n = padded(size);
    NEED(a.gram.count == size * size && a.root.count == size * size);
    ZEROS(double, gram, 2 * n * n);
    EACH(i, size) memcpy(gram + i * n, a.gram.d + i * size, size * sizeof(double));
    if (!orthonormalise(size, gram, a.ridge.d, 0, NULL, gram + n * n)) return false;
    EACH(i, size) memcpy(a.root.d + i * size, gram + (n + i) * n, size * sizeof(double));
    return true;
}

// A row for each unknown, in the order that `Ringdown` gives. `hit` is empty if it has no line.
KERNEL(model_rows, "zxzzdzzzzbxxnDD", Array whitening; double span;
       Array values, background, restarts, poles, starts, kicks, phases, hit; double pivot, ago;
       long moves; Array rows, data) {
    FRAME(f);
    long modes = a.poles.count, channels = f.channels, restarts = a.restarts.count, m = f.width;
    long fixed = 2 * modes * channels, kicked = fixed + a.background.rows * channels;
    long turns = kicked + 2 * modes * restarts, slopes = turns + (a.hit.count ? 2 : 0);
    NEED(a.values.count == f.data && a.background.columns == f.bins && a.data.count == m);
    NEED(a.starts.count == modes * channels && a.kicks.count == modes * restarts);
    NEED(a.phases.count == modes && (!a.hit.count || a.hit.count == modes));
    NEED(a.rows.count == padded(a.moves ? slopes + 2 * modes : turns) * m);
    double(*rows)[m] = memset(a.rows.d, 0, a.rows.count * sizeof(double));
    Complex wave[2 * f.bins], shape[channels], alone[2 * MOST_CHANNELS] = {[MOST_CHANNELS] = 1};
    EACH(k, modes) {
        const Complex *start = a.starts.z + k * channels, factors[] = {1, I};
        transform(f, a.poles.z[k], 0, 0, wave);
        EACH(part, 2)
            EACH(c, channels)
                add_mode(f, wave, factors[part] * a.phases.z[k], alone + MOST_CHANNELS - c,
                         rows[(part * modes + k) * channels + c]);
        if (a.moves && a.hit.count && a.hit.b[k]) {
            double *turning = memset(a.data.d, 0, sizeof *rows);
            add_mode(f, wave, I, start, turning);
            add_times(m, 1, turning, rows[turns]);
            add_times(m, cimag(a.poles.z[k]) - a.pivot, turning, rows[turns + 1]);
            add_times(m, a.ago, turning, rows[slopes + modes + k]);
        }
        if (a.moves) {
            transform(f, a.poles.z[k], 0, 1, wave);
            EACH(part, 2) add_mode(f, wave, factors[part], start, rows[slopes + part * modes + k]);
        }
        EACH(r, restarts)
            EACH(power, a.moves ? 2 : 1) {
                Complex kick = power ? a.kicks.z[k * restarts + r] : 1;
                long i = (power ? slopes : kicked + 2 * modes * r) + k;
                shape_of(channels, start, shape);
                transform(f, a.poles.z[k], a.restarts.d[r], power, wave);
                EACH(part, 2) add_mode(f, wave, factors[part] * kick, shape, rows[i + part * modes]);
            }
    }
    memset(a.data.d, 0, sizeof *rows);
    EACH(c, channels) {
        add_signal(f, c, a.values.z + c * f.bins, a.data.d);
        EACH(term, a.background.rows)
            add_signal(f, c, a.background.z + term * f.bins, rows[fixed + term * channels + c]);
    }
    return 0;
}

// See `Regression`. Returns the sum of the freedoms, or NaN if the rows are dependent.
KERNEL(regress, "DDdnDDD>x", Array rows, data, priors; long first; Array root, unknowns, freedoms) {
    long size = a.priors.count / 2, n = padded(size), m = a.data.count;
    NEED(m == padded(m) && a.rows.count == n * m && a.root.count == n * n);
    NEED(a.unknowns.count == 3 * size && 2 * a.freedoms.count <= m && size <= MOST_ROWS);
    ZEROS(double, gram, n * n + 2 * m);
    double *fitted = gram + n * n, *leverages = fitted + m, spare = 0;
    double *x = memset(a.unknowns.d, 0, 3 * size * sizeof(double)), *variances = x + size;
    products(size, size, m, a.rows.d, a.rows.d, gram);
    EACH(i, size) gram[i * n + i] += 1e-300;
    memset(a.root.d, 0, n * n * sizeof(double));
    if (!orthonormalise(size, gram, a.priors.d, m, a.rows.d, a.root.d)) return NAN;
    EACH(i, size) {
        const double *factor = a.root.d + i * n, *axis = a.rows.d + i * m;
        double along = dot(m, axis, a.data.d) + dot(i + 1, factor, a.priors.d + size);
        EACH(k, m) leverages[k] += axis[k] * axis[k], fitted[k] += along * axis[k];
        EACH(j, i + 1) x[j] += along * factor[j], variances[j] += factor[j] * factor[j];
        if (i + 1 == a.first) memcpy(variances + size, variances, size * sizeof(double));
    }
    add_times(m, -1, fitted, a.data.d);
    EACH(k, a.freedoms.count)
        spare += a.freedoms.d[k] = fabs(2 - leverages[2 * k] - leverages[2 * k + 1]);
    return spare;
}

KERNEL(resonances, "zxD", Array poles; double span; Array profiles) {
    int bins = a.profiles.columns;
    NEED(a.profiles.rows == a.poles.count);
    EACH(k, a.poles.count) {
        double decay = lesser(creal(a.poles.z[k]), -1 / a.span), speed = cimag(a.poles.z[k]);
        for (int b = 0; b < bins; b++) {
            double omega = 2 * M_PI / a.span * (b + 1), square = omega * omega;
            double apart = decay * decay + speed * speed - square;
            a.profiles.d[k * bins + b] = 4 * square / (apart * apart + 4 * square * decay * decay);
        }
    }
    return 0;
}

// One part of the noise: a mode's, or else one floor of one channel.
typedef struct {
    Complex direction[MOST_CHANNELS];
    double *profile, *power;
} Part;

INLINE void learn(Frame f, Part part, const Complex *residual, const double *freedoms,
                  double variance) {
    Complex seen[f.bins], found[f.bins];
    double expected[f.bins], energies[f.bins];
    EACH(b, f.bins) found[b] = expected[b] = 0;
    EACH(out, f.channels) {
        EACH(b, f.bins) seen[b] = part.direction[0] * blend_of(f, 0, out)[b];
        EACH(in, out)
            EACH(b, f.bins) seen[b] += part.direction[in + 1] * blend_of(f, in + 1, out)[b];
        EACH(b, f.bins) found[b] += seen[b] * conj(residual[out * f.bins + b]);
        EACH(b, f.bins) expected[b] += norm2(seen[b]) * freedoms[out * f.bins + b];
    }
    EACH(b, f.bins) energies[b] = norm2(found[b]);
    *part.power *= (*part.power * dot(f.bins, energies, part.profile) + variance) /
                   (*part.power * dot(f.bins, expected, part.profile) + 1);
}

// The column of the whitening for one channel out, from that channel's row of the covariance.
INLINE void whiten_channel(Frame f, long out, const Complex *covariance) {
    Complex shared[f.bins];
    double own[f.bins];
    EACH(in, f.channels)
        EACH(b, f.bins) blend_of(f, in, out)[b] = in == out;
    EACH(b, f.bins) own[b] = creal(covariance[out * f.bins + b]);
    EACH(earlier, out) {
        EACH(b, f.bins) shared[b] = 0;
        EACH(in, earlier + 1)
            EACH(b, f.bins)
                shared[b] += covariance[in * f.bins + b] * conj(blend_of(f, in, earlier)[b]);
        EACH(in, earlier + 1)
            EACH(b, f.bins) blend_of(f, in, out)[b] -= shared[b] * blend_of(f, in, earlier)[b];
        EACH(b, f.bins) own[b] -= norm2(shared[b]);
    }
    EACH(b, f.bins) own[b] = 1 / sqrt(own[b]);
    EACH(in, out + 1)
        EACH(b, f.bins) blend_of(f, in, out)[b] *= own[b];
}

KERNEL(whiten, "ZxxzdDdDddx", Array whitening; double span, coherence;
       Array starts, resonances, powers, floors, floor_powers, residual, freedoms;
       double variance) {
    FRAME(f);
    long modes = a.powers.count, channels = f.channels, bins = f.bins;
    NEED(a.starts.count == modes * channels && a.resonances.count == modes * bins);
    NEED(a.floors.columns == bins && a.floor_powers.count == a.floors.rows * channels);
    NEED(a.residual.count == f.width && a.freedoms.count == f.data);
    ZEROS(Complex, covariance, channels * f.data);
    EACH(p, modes + a.floor_powers.count) {
        Part part = {.power = p < modes ? a.powers.d + p : a.floor_powers.d + (p - modes)};
        if (p < modes) {
            shape_of(channels, a.starts.z + p * channels, part.direction);
            part.profile = a.resonances.d + p * bins;
        } else {
            part.direction[(p - modes) % channels] = 1;
            part.profile = a.floors.d + (p - modes) / channels * bins;
        }
        if (a.variance) learn(f, part, a.residual.z, a.freedoms.d, a.variance);
        EACH(out, channels)
            EACH(in, out + 1) {
                Complex weight = part.direction[out] * conj(part.direction[in]) * *part.power;
                weight *= in < out ? a.coherence : 1;
                EACH(b, bins) covariance[out * f.data + in * bins + b] += weight * part.profile[b];
            }
    }
    EACH(out, channels) whiten_channel(f, out, covariance + out * f.data);
    return 0;
}

// What further rows would take off the residual's squares, and their sizes then. `covered` is their
// products with the basis, and `gram` has 2 count padded(count) zeros. A row's ridge is `ridge`
// plus a share of its energy.
WIDE static double gain_of(long count, const double *rows, const double *covered,
                           const double *ridge, double share, Array basis, const double *residual,
                           double *gram, double *sizes) {
    long n = padded(count), m = basis.columns;
    double *taken = gram + count * n, gain = 0;
    products(count, count, m, rows, rows, gram);
    products(count, count, basis.rows, covered, covered, taken);
    EACH(i, count) {
        gram[i * n + i] += share * gram[i * n + i] + ridge[i] + 1e-300;
        add_times(count - i, -1, taken + i * n + i, gram + i * n + i);
        sizes[i] = dot(m, rows + i * m, residual);
    }
    EACH(j, count)
        for (long i = j + 1; i < count; i++) {
            double part = gram[j * n + i] / gram[j * n + j];
            add_times(count - i, -part, gram + j * n + i, gram + i * n + i);
            sizes[i] -= part * sizes[j];
        }
    for (long j = count - 1; j >= 0; j--) {
        double *pivot = gram + j * n + j;
        gain += sizes[j] * sizes[j] / *pivot;
        sizes[j] = (sizes[j] - dot(count - j - 1, pivot + 1, sizes + j + 1)) / *pivot;
    }
    return gain;
}

#define NEED_FIT(f) \
    NEED(a.basis.columns == f.width && a.basis.rows % PANEL == 0 && a.residual.count == f.width)

KERNEL(try_modes, "zxddzzdidxDD", Array whitening; double span;
       Array basis, residual, poles, starts, froms, powers, ridge; double share;
       Array gains, sizes) {
    FRAME(f);
    NEED_FIT(f);
    long trials = a.poles.count, count = a.ridge.count;
    NEED(a.powers.count && count % a.powers.count == 0 && count <= MOST_ROWS);
    long each = count / a.powers.count;
    NEED(a.starts.count == a.gains.count * each * f.channels);
    NEED(a.gains.count == a.froms.count * trials && a.sizes.count == a.gains.count * count);
    long m = f.width, n = a.basis.rows, batch = 3;  // `products` takes its rows in threes
    ZEROS(double, rows, count * (batch * (m + n) + 2 * padded(count)));
    double *covered = rows + batch * count * m, *gram = covered + batch * count * n;
    Complex wave[2 * f.bins];
    for (long first = 0; first < a.gains.count; first += batch) {
        long taken = lesser(batch, a.gains.count - first);
        memset(rows, 0, taken * count * m * sizeof(double));
        EACH(own, taken * a.powers.count) {
            long t = first + own / a.powers.count, power = a.powers.i[own % a.powers.count];
            transform(f, a.poles.z[t % trials], a.froms.d[t / trials], power, wave);
            EACH(i, each)
                add_mode(f, wave, 1, a.starts.z + (t * each + i) * f.channels,
                         rows + (own * each + i) * m);
        }
        products(taken * count, n, m, rows, a.basis.d, covered);
        EACH(t, taken)
            a.gains.d[first + t] =
                gain_of(count, rows + t * count * m, covered + t * count * n, a.ridge.d, a.share,
                        a.basis, a.residual.d, gram, a.sizes.d + (first + t) * count);
    }
    return 0;
}

// Tries the rows at `each` delays a second. Gives each second's roughly best one, and its gain.
KERNEL(try_delays, "zxddddxnDI>n", Array whitening; double span;
       Array basis, residual, freedoms, rows; double share; long each; Array gains, picked) {
    FRAME(f);
    NEED_FIT(f);
    long count = a.rows.rows, n = padded(count), m = f.width, w = padded(2 * f.bins), each = a.each;
    NEED(count && count <= MOST_ROWS && each > 0 && each <= MOST_ROWS && a.rows.columns == m);
    NEED(a.freedoms.count == f.data && a.picked.count == a.gains.count);
    ZEROS(double, rows, count * (m + a.basis.rows + 2 * n));
    ZEROS(double, gram, (n + each) * (n + w));
    double *matched = gram + n * n, *delays = matched + n * w, *pulls = delays + each * w;
    double ridge[count], sizes[count];
    EACH(i, count)
        EACH(c, f.channels)
            EACH(b, f.bins) {
                long k = c * f.bins + b;
                Complex own = a.rows.z[i * m / 2 + k];
                ((Complex *)(rows + i * m))[k] = own * (a.freedoms.d[k] / 2);
                ((Complex *)(matched + i * w))[b] += conj(own) * a.residual.z[k];
            }
    products(count, count, m, rows, a.rows.d, gram);
    EACH(i, count) ridge[i] = a.share * gram[i * n + i] + 1e-300;
    if (!orthonormalise(count, gram, ridge, w, matched, NULL)) return false;
    Complex turn[f.bins], delay[f.bins];
    EACH(b, f.bins) turn[b] = cexp(-2 * M_PI * I * (b + 1) / f.span / each), delay[b] = 1;
    EACH(second, a.gains.count) {
        EACH(t, each)
            EACH(b, f.bins) ((Complex *)(delays + t * w))[b] = delay[b] *= turn[b];
        products(each, count, w, delays, matched, pulls);
        long best = 0;
        EACH(t, each) {
            pulls[t * n] = dot(count, pulls + t * n, pulls + t * n);
            if (pulls[t * n] > pulls[best * n]) best = t;
        }
        EACH(i, count * f.channels) {
            long k = i / f.channels * m / 2 + i % f.channels * f.bins;
            EACH(b, f.bins)
                ((Complex *)rows)[k + b] = a.rows.z[k + b] * ((Complex *)(delays + best * w))[b];
        }
        a.picked.i[second] = second * each + best + 1;
        double *covered = rows + count * m, *scratch = covered + count * a.basis.rows;
        products(count, a.basis.rows, m, rows, a.basis.d, covered);
        a.gains.d[second] =
            gain_of(count, rows, covered, ridge, 0, a.basis, a.residual.d, scratch, sizes);
    }
    return true;
}

// The transforms of modes, and the noise in each bin.
#include "kernels.h"

// Scratch arrays are on the stack, where these take under 3 MB.
enum { MOST_BINS = 1 << 14, MOST_CHANNELS = 8 };
#define FITS(channels, bins) (channels > 0 && channels <= MOST_CHANNELS && bins > 0 && bins <= MOST_BINS)

// The transform of t^power exp(pole t), by parts, where t counts from a moment `left` before the
// span's end. `first` is that moment's delay in each bin.
INLINE void transform(int bins, double span, double left, const Complex *first, Complex pole,
                             int power, Complex *out) {
    Complex inverse[bins], last = cexp(pole * left);
    EACH(b, bins) {
        Complex apart = I * (2 * M_PI / span * (b + 1)) - pole;
        inverse[b] = conj(apart) * (1 / norm2(apart));
        out[b] = (first[b] - last) * inverse[b];
    }
    for (int order = 1; order <= power; order++) {
        last *= left;
        EACH(b, bins) out[b] = (order * out[b] - last) * inverse[b];
    }
}

// What the whitening makes of one direction across the channels, in one channel out.
INLINE void seen_in(int channels, int bins, const Complex *whitening, int out,
                           const Complex *direction, Complex *seen) {
    EACH(b, bins) seen[b] = 0;
    EACH(in, out + 1) {
        const Complex *blend = whitening + (in * channels + out) * bins;
        if (direction[in] != 0)
            EACH(b, bins) seen[b] += direction[in] * blend[b];
    }
}

KERNEL(mode_rows, "zzzZxxn", Array whitening, poles, starts, rows; double span, from; long power) {
    long modes = a.poles.count, channels = a.starts.columns, bins = a.whitening.columns;
    NEED(FITS(channels, bins) && a.whitening.rows == channels * channels);
    NEED(modes && a.starts.rows % modes == 0 && a.rows.count == 2 * a.starts.count * bins);
    long each = a.starts.rows / modes, power = a.power;
    double span = a.span, from = a.from;
    const Complex *whitening = a.whitening.z, *poles = a.poles.z, *starts = a.starts.z;
    Complex *restrict rows = a.rows.z;
    Complex upper[bins], lower[bins], seen[bins], mirrored[bins], mirror[channels];
    Complex first[bins], turn = cexp(-2 * M_PI * I * from / span);
    EACH(b, bins) first[b] = b && from ? first[b - 1] * turn : turn;
    Complex *restrict turned = rows + modes * each * channels * bins;
    EACH(k, modes) {
        // On a bin the transform is 0 / 0, and near one its higher powers lose their digits.
        double least = (power > 1 ? 1e-2 : 1e-4) / span, decay = creal(poles[k]);
        Complex pole = CMPLX(fabs(decay) < least ? least : decay, cimag(poles[k]));
        transform(bins, span, span - from, first, pole, power, upper);
        transform(bins, span, span - from, first, conj(pole), power, lower);
        EACH(start, each) {
            EACH(c, channels) mirror[c] = conj(starts[c]);
            EACH(out, channels) {
                seen_in(channels, bins, whitening, out, starts, seen);
                seen_in(channels, bins, whitening, out, mirror, mirrored);
                EACH(b, bins) {
                    Complex up = seen[b] * upper[b], down = mirrored[b] * lower[b];
                    rows[b] = up + down;
                    turned[b] = CMPLX(cimag(down - up), creal(up - down));
                }
                rows += bins, turned += bins;
            }
            starts += channels;
        }
    }
    return 0;
}

KERNEL(whitening, "zdZx", Array directions, powers, whitening; double coherence) {
    long parts = a.directions.rows, channels = a.directions.columns, bins = a.powers.columns;
    NEED(FITS(channels, bins) && a.powers.rows == parts);
    NEED(a.whitening.count == channels * channels * bins);
    Complex *directions = a.directions.z, (*whitening)[channels][bins] = a.whitening.any;
    double *powers = a.powers.d, coherence = a.coherence;
    Complex covariance[channels][bins], shared[bins];
    double own[bins];
    EACH(out, channels) {
        memset(covariance, 0, sizeof covariance);
        EACH(in, out + 1)
            EACH(p, parts) {
                const Complex *direction = directions + p * channels;
                Complex weight = direction[out] * conj(direction[in]) * (in < out ? coherence : 1);
                EACH(b, bins) covariance[in][b] += weight * powers[p * bins + b];
            }
        EACH(in, channels)
            EACH(b, bins) whitening[in][out][b] = in == out;
        EACH(b, bins) own[b] = creal(covariance[out][b]);
        EACH(earlier, out) {
            EACH(b, bins) shared[b] = 0;
            EACH(in, earlier + 1)
                EACH(b, bins) shared[b] += covariance[in][b] * conj(whitening[in][earlier][b]);
            EACH(in, earlier + 1)
                EACH(b, bins) whitening[in][out][b] -= shared[b] * whitening[in][earlier][b];
            EACH(b, bins) own[b] -= norm2(shared[b]);
        }
        EACH(b, bins) own[b] = 1 / sqrt(own[b]);
        EACH(in, out + 1)
            EACH(b, bins) whitening[in][out][b] *= own[b];
    }
    return 0;
}

KERNEL(noise_scores, "zzdzdD", Array whitening, directions, profiles, residual, freedoms, scores) {
    long parts = a.directions.rows, channels = a.directions.columns, bins = a.whitening.columns;
    NEED(FITS(channels, bins) && a.whitening.rows == channels * channels);
    NEED(a.profiles.count == parts * bins && a.scores.count == 2 * parts);
    NEED(a.residual.count == channels * bins && a.freedoms.count == channels * bins);
    Complex *whitening = a.whitening.z, *directions = a.directions.z, *residual = a.residual.z;
    double *profiles = a.profiles.d, *freedoms = a.freedoms.d, *scores = a.scores.d;
    Complex seen[bins], found[bins];
    double expected[bins];
    EACH(p, parts) {
        EACH(b, bins) found[b] = expected[b] = 0;
        EACH(out, channels) {
            seen_in(channels, bins, whitening, out, directions + p * channels, seen);
            EACH(b, bins) {
                found[b] += seen[b] * conj(residual[out * bins + b]);
                expected[b] += norm2(seen[b]) * freedoms[out * bins + b];
            }
        }
        double all_found = 0, all_expected = 0;
#pragma omp simd reduction(+ : all_found, all_expected)
        EACH(b, bins) {
            all_found += norm2(found[b]) * profiles[p * bins + b];
            all_expected += expected[b] * profiles[p * bins + b];
        }
        scores[p] = all_found, scores[parts + p] = all_expected;
    }
    return 0;
}

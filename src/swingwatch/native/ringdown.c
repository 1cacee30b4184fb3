// The transforms of modes, and the noise in each bin.
#include <math.h>
#include <string.h>

#include "kernels.h"

static inline double norm2(Complex z) { return creal(z) * creal(z) + cimag(z) * cimag(z); }

// The transform of t^power exp(pole t), by parts, where t counts from a moment `left` before the
// span's end. `first` is that moment's delay in each bin.
static inline void transform(int bins, double span, double left, const Complex *first, Complex pole,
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
static inline void seen_in(int channels, int bins, const Complex *whitening, int out,
                           const Complex *direction, Complex *seen) {
    EACH(b, bins) seen[b] = 0;
    EACH(in, out + 1) {
        const Complex *blend = whitening + (in * channels + out) * bins;
        if (direction[in] != 0)
            EACH(b, bins) seen[b] += direction[in] * blend[b];
    }
}

WIDE void mode_rows(int modes, int each, int channels, int bins, double span, double from,
                           int power, const Complex *whitening, const Complex *poles,
                           const Complex *starts, Complex *restrict rows) {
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
}

WIDE void whitening_of(int parts, int channels, int bins, double coherence,
                              const Complex *directions, const double *powers,
                              Complex whitening[channels][channels][bins]) {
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
}

WIDE void noise_scores(int parts, int channels, int bins, const Complex *whitening,
                              const Complex *directions, const double *profiles,
                              const Complex *residual, const double *freedoms, double *scores) {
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
}

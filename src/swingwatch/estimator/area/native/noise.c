// The noise in each bin: load noise rings every mode, and the rest is a floor.
//
// Its covariance is a sum of parts, power * profile(bin) * direction directionᴴ. Each mode has one
// along its own shape. Each channel has a flat one, and one that rises toward the local modes.
#include "ringdown.h"

static const double FLOOR_SHARES[FLOORS] = {0.08, 0.3};  // of the first residual
static const double INERTIA = 1.2;       // degrees of freedom that a power's last value is worth
static const double INDEPENDENT = 0.05;  // share of a channel's noise that no other can cancel
static const double CORNER_RAD_S = 1.5;  // before anything is known, slower bins count for less
static const double NEIGHBOURHOOD_RAD_S = 1.0;
static const double SEARCHED = 0.7;  // degrees of freedom that choosing the poles hides near each

typedef struct {
    double *power;
    Complex direction[MAX_CHANNELS];
    double profile[MAX_BINS];
} Part;

enum { MAX_PARTS = MAX_POLES + FLOORS * MAX_CHANNELS };

static int list_parts(Model *model, const Spectrum *spectrum, Part *parts) {
    Part *part = parts;
    EACH(k, model->count) {
        Mode *mode = &model->modes[k];
        // No peak is sharper than the span can resolve.
        Complex blunt = CMPLX(fmin(creal(mode->pole), -1 / spectrum->span_s), cimag(mode->pole));
        double size = 1e-300;
        EACH(c, spectrum->channels) size += sqrt(norm2(mode->residue[c]));
        EACH(c, spectrum->channels) part->direction[c] = mode->residue[c] / size;
        EACH(b, spectrum->bins) {
            Complex s = spectrum->s[b];
            part->profile[b] = 4 * norm2(s) / (norm2(s - blunt) * norm2(s - conj(blunt)));
        }
        part++->power = &mode->noise_power;
    }
    double top = norm2(spectrum->s[spectrum->bins - 1]);
    EACH(rising, FLOORS)
        EACH(channel, spectrum->channels) {
            EACH(c, spectrum->channels) part->direction[c] = c == channel;
            EACH(b, spectrum->bins) {
                double height = norm2(spectrum->s[b]) / top;
                part->profile[b] = rising ? height * height * height : 1;
            }
            part++->power = &model->floor_powers[rising][channel];
        }
    return (int)(part - parts);
}

// The inverse Cholesky factor of the covariance in each bin.
static void whiten(Model *model, const Spectrum *spectrum, Part *parts, int count,
                   const Tuning *how) {
    int bins = spectrum->bins;
    if (!how->coloured_noise)
        EACH(p, count) {
            double mean = 0;
            EACH(b, bins) mean += parts[p].profile[b] / bins;
            EACH(b, bins) parts[p].profile[b] = mean;
        }
    EACH(out, spectrum->channels) {
        Complex covariance[MAX_CHANNELS][MAX_BINS] = {0};
        EACH(in, out + 1)
            EACH(p, count) {
                Complex weight =
                    *parts[p].power * parts[p].direction[out] * conj(parts[p].direction[in]);
                if (in < out) weight *= 1 - INDEPENDENT;
                EACH(b, bins) covariance[in][b] += weight * parts[p].profile[b];
            }
        EACH(b, bins) {
            Complex blend[MAX_CHANNELS] = {0};
            double own = creal(covariance[out][b]);
            blend[out] = 1;
            EACH(earlier, out) {
                Complex shared = 0;
                EACH(in, earlier + 1)
                    shared += covariance[in][b] * conj(model->whitening[earlier][in][b]);
                EACH(in, earlier + 1) blend[in] -= shared * model->whitening[earlier][in][b];
                own -= norm2(shared);
            }
            double scale = 1 / sqrt(own);
            EACH(in, out + 1) model->whitening[out][in][b] = blend[in] * scale;
        }
    }
}

static inline Complex left_in(const Regression *fit, const Spectrum *spectrum, int channel, int b) {
    const double *pair = fit->residual + 2 * (channel * spectrum->bins + b);
    return CMPLX(pair[0], pair[1]);
}

void noise_assume(Model *model, const Spectrum *spectrum) {
    EACH(c, spectrum->channels)
        EACH(b, spectrum->bins) {
            double omega = cimag(spectrum->s[b]);
            model->whitening[c][c][b] = omega / sqrt(square(omega) + square(CORNER_RAD_S));
        }
}

// Shares the first residual out evenly among the modes.
void noise_begin(Model *model, const Spectrum *spectrum, const Regression *fit, const Tuning *how) {
    Part parts[MAX_PARTS];
    int count = list_parts(model, spectrum, parts);
    double levels[MAX_CHANNELS], peaks = 0;
    EACH(c, spectrum->channels) {
        double left = 0;
        EACH(b, spectrum->bins)
            left += norm2(left_in(fit, spectrum, c, b)) / norm2(model->whitening[c][c][b]);
        levels[c] = left * spectrum->channels / fit->spare + 1e-30;
        EACH(rising, FLOORS) model->floor_powers[rising][c] = FLOOR_SHARES[rising] * levels[c];
    }
    EACH(k, model->count)
        EACH(b, spectrum->bins) peaks += parts[k].profile[b] / spectrum->bins;
    EACH(k, model->count) {
        double seen = 1e-300;
        EACH(c, spectrum->channels) seen += norm2(parts[k].direction[c]) / levels[c];
        model->modes[k].noise_power = 1 / (peaks * seen);
    }
    whiten(model, spectrum, parts, count, how);
}

// One step of restricted maximum likelihood, which allows for what the fit absorbed.
void noise_learn(Model *model, const Spectrum *spectrum, const Regression *fit, const Tuning *how) {
    Part parts[MAX_PARTS];
    int count = list_parts(model, spectrum, parts), bins = spectrum->bins;
    EACH(p, count) {
        Complex scores[MAX_BINS] = {0};
        double found = 0, expected = 0, *power = parts[p].power;
        EACH(out, spectrum->channels) {
            Complex seen[MAX_BINS] = {0};
            EACH(in, out + 1)
                EACH(b, bins) seen[b] += model->whitening[out][in][b] * parts[p].direction[in];
            EACH(b, bins) {
                scores[b] += seen[b] * conj(left_in(fit, spectrum, out, b));
                expected += norm2(seen[b]) * fit->freedoms[out * bins + b] * parts[p].profile[b];
            }
        }
        EACH(b, bins) found += norm2(scores[b]) * parts[p].profile[b];
        *power *= (*power * found + INERTIA * fit->variance) / (*power * expected + INERTIA);
    }
    whiten(model, spectrum, parts, count, how);
}

// The first channel's residual power near a pole, which no model of noise can hide.
double noise_near(const Model *model, const Spectrum *spectrum, const Regression *fit,
                  Complex pole) {
    double left = 1e-300, freedom = 0;
    EACH(b, spectrum->bins) {
        double near = exp(-0.5 * square(cimag(spectrum->s[b] - pole) / NEIGHBOURHOOD_RAD_S));
        left += near * norm2(left_in(fit, spectrum, 0, b)) / norm2(model->whitening[0][0][b]);
        freedom += near * fit->freedoms[b];
    }
    return left / fmax(freedom - SEARCHED, 1e-3);
}

// The first channel's, as a geometric mean over the swings.
double noise_density(const Model *model, const Spectrum *spectrum) {
    double logs = 0, count = 0;
    EACH(b, spectrum->bins) {
        double omega = cimag(spectrum->s[b]);
        if (omega <= SLOWEST_SWING_RAD_S || omega >= FASTEST_SWING_RAD_S) continue;
        logs -= log(norm2(model->whitening[0][0][b]));
        count++;
    }
    return exp(logs / fmax(count, 1)) * model->variance / spectrum->span_s;
}

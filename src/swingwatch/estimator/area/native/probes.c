// Score tests on a fit's residual, for what the model may lack.
#include "ringdown.h"

static const double NEEDED = 9;  // chi-squared of a missing mode
static const double EVERY_S = 0.5;
enum { FREQUENCIES = 42, FREQUENCIES_AT_ONCE = 21, TIMES_AT_ONCE = 6 };
static const double LEAST_BLOW = 0.08;   // of the largest mode's first amplitude
static const double UNEXPLAINED = 1e-4;  // share of an impulse that the fit is never taken to cover

// The noise variance if `count` more unknowns explained `gain`.
static double variance_after(const Regression *fit, double gain, int count) {
    return fmax(fit->squares - gain, 1e-30) / fmax(fit->spare - count, 1);
}

// A mode that the pencil missed or merged. It would be in line with the blow, and decay as usual.
bool missing_mode(const Model *model, const Spectrum *spectrum, const Regression *fit,
                  const Tuning *how, Mode *found) {
    int channels = spectrum->channels;
    const Mode *loudest = NULL;
    double ridge[MAX_CHANNELS], best = 0;
    EACH(c, channels) ridge[c] = INFINITY;
    EACH(k, model->count) {
        const Mode *mode = &model->modes[k];
        if (!is_struck(model, mode)) continue;
        if (!loudest || norm2(mode->residue[0]) > norm2(loudest->residue[0])) loudest = mode;
        EACH(c, channels) ridge[c] = fmin(ridge[c], fit->variance / norm2(mode->residue[c]));
    }
    if (!loudest) return false;
    double rate = loudest->usual_decay / decay_trend(cimag(loudest->pole));
    double every_rad_s = (FASTEST_SWING_RAD_S - SLOWEST_SWING_RAD_S) / FREQUENCIES;
    for (int first = 1; first <= FREQUENCIES; first += FREQUENCIES_AT_ONCE) {
        Complex poles[FREQUENCIES_AT_ONCE], phases[FREQUENCIES_AT_ONCE];
        Complex rows[FREQUENCIES_AT_ONCE][channels][fit->width / 2];
        double gains[FREQUENCIES_AT_ONCE], sizes[FREQUENCIES_AT_ONCE][channels];
        EACH(t, FREQUENCIES_AT_ONCE) {
            double omega = SLOWEST_SWING_RAD_S + (first + t) * every_rad_s;
            poles[t] = CMPLX(-rate * decay_trend(omega), omega);
            phases[t] = blow_phase(model, spectrum, poles[t]);
            EACH(c, channels) {
                Complex residue[MAX_CHANNELS] = {0};
                residue[c] = phases[t];
                whitened_mode(model, spectrum, poles[t], residue, 1, 0, rows[t][c]);
            }
        }
        regression_try(fit, FREQUENCIES_AT_ONCE, channels, **rows, ridge, gains, *sizes);
        EACH(t, FREQUENCIES_AT_ONCE)
            if (gains[t] > best) {
                double decay = -creal(poles[t]);
                best = gains[t];
                *found = (Mode){.pole = poles[t],
                                .usual_decay = decay,
                                .pull = 1 / square(how->likeness * decay)};
                EACH(c, channels) found->residue[c] = sizes[t][c] * phases[t], found->slack[c] = 1;
            }
    }
    return best > NEEDED * variance_after(fit, best, channels + 1);
}

// A disturbance that struck while the grid was still ringing. Far from its source it makes no jump,
// but it starts every mode afresh. Returns how many deviations its F statistic is above chance.
double hidden_blow(const Model *model, const Spectrum *spectrum, const Regression *fit,
                   double *at_s) {
    int count = 0, bins = spectrum->bins, channels = spectrum->channels;
    Complex rows[model->count][channels * bins], delay[MAX_BINS];
    double ridge[MAX_POLES], first_shares[MAX_POLES], largest = 0, best = 0;
    EACH(k, model->count) {
        const Mode *mode = &model->modes[k];
        if (cimag(mode->pole) >= FASTEST_SWING_RAD_S) continue;
        Complex shape[MAX_CHANNELS];
        double size = 1e-300, squares = 0;
        EACH(c, channels) shape[c] = creal(mode->residue[c] * conj(mode->residue[0]));
        EACH(c, channels) size += fabs(creal(shape[c]));
        EACH(c, channels) shape[c] /= size;
        whitened_mode(model, spectrum, mode->pole, shape, 1, 0, rows[count]);
        EACH(i, channels * bins) squares += norm2(rows[count][i]);
        ridge[count] = UNEXPLAINED * squares;
        first_shares[count++] = is_swing(mode) * creal(shape[0]);
        if (is_swing(mode))
            largest = fmax(largest, cabs(mode->residue[0] / folded(mode->pole, spectrum->span_s)));
    }
    *at_s = 0;
    if (count == 0 || count >= fit->spare - 1) return 0;
    EACH(b, bins) delay[b] = cexp(-EVERY_S * spectrum->s[b]);
    int times = (int)ceil((spectrum->span_s - 1) / EVERY_S) - 1;
    for (int first = 0; first < times; first += TIMES_AT_ONCE) {
        int trials = times - first < TIMES_AT_ONCE ? times - first : TIMES_AT_ONCE;
        Complex delayed[trials][count][channels * bins];
        double gains[trials], sizes[trials][count];
        EACH(t, trials)
            EACH(k, count)
                EACH(c, channels)
                    EACH(b, bins) delayed[t][k][c * bins + b] = rows[k][c * bins + b] *= delay[b];
        regression_try(fit, trials, count, **delayed, ridge, gains, *sizes);
        EACH(t, trials) {
            // Without noise, any flaw of the model is significant. Only a blow of some size
            // matters.
            double blow = 0;
            EACH(k, count) blow = fmax(blow, fabs(sizes[t][k] * first_shares[k]));
            if (blow > LEAST_BLOW * largest && gains[t] > best)
                best = gains[t], *at_s = (first + t + 1) * EVERY_S;
        }
    }
    return (best / variance_after(fit, best, count) - count) / sqrt(2 * count);
}

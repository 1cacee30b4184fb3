// One blow starts every mode at once, and a swing's shape is nearly real. So, but for their signs,
// the modes' first phases lie near a line in frequency, whose slope is the time since the blow.
// That halves what a short span has to measure about each mode.
#include "ringdown.h"

static const double LEAST_DECAY = 0.03;  // a tone owes nothing to the blow
static const double COUPLED_WITHIN_RAD_S = 0.8;
static const double LONGEST_MEMORY_S = 20;
static const double ROUGH_PHASE_RAD = 0.12;  // no phase counts as better known in the search
static const double SEARCH_STEP_S = 0.05, SEARCH_DOUBTS = 3;

bool is_struck(const Model *model, const Mode *mode) {
    return model->blow.known && cimag(mode->pole) > SLOWEST_SWING_RAD_S &&
           creal(mode->pole) < -LEAST_DECAY;
}

// The phase of a residue that is in line with the blow.
Complex blow_phase(const Model *model, const Spectrum *spectrum, Complex pole) {
    const Blow *blow = &model->blow;
    Complex fold = folded(pole, spectrum->span_s);
    double turn_rad = blow->turn_rad + blow->ago_s * (cimag(pole) - PIVOT_RAD_S) + carg(pole / I);
    return fold / sqrt(norm2(fold)) * cexp(I * turn_rad);
}

// A step of the pole turns the line's phase there by the imaginary part of drift * step.
Complex blow_phase_drift(const Model *model, Complex pole) {
    return model->blow.ago_s + reciprocal(pole);
}

// Of a residue's part across the line, for unit noise. Uneven damping mixes in some of each
// neighbour, a quarter turn away, and load noise had set the mode ringing already.
double blow_phase_variance(const Model *model, const Spectrum *spectrum, const Mode *mode,
                           int channel, const Tuning *how) {
    double mixed = 0, size = 1e-150;
    EACH(k, model->count) {
        const Mode *other = &model->modes[k];
        double apart = norm2(other->pole - mode->pole) / square(COUPLED_WITHIN_RAD_S);
        if (is_struck(model, other)) mixed += norm2(other->residue[channel]) / (1 + apart);
    }
    EACH(c, spectrum->channels) size += sqrt(norm2(mode->residue[c]));
    double memory_s = fmin(-1 / creal(mode->pole), LONGEST_MEMORY_S);
    double ambient = 2 * mode->noise_power * memory_s / spectrum->span_s *
                     norm2(mode->residue[channel]) / square(size);
    return square(how->phase_spread_rad) * mixed / model->variance + ambient + 1e-40;
}

// Finds the line from a fit with free phases. A line has many aliases, so it is a search.
void blow_find(Model *model, const Spectrum *spectrum, const Regression *fit) {
    Blow *blow = &model->blow;
    int channels = spectrum->channels, struck = 0;
    Complex doubled[MAX_POLES] = {0};  // twice each mode's phase, times its precision
    *blow = (Blow){.known = true, .expected_ago_s = blow->expected_ago_s};
    EACH(k, model->count) {
        const Mode *mode = &model->modes[k];
        if (!is_struck(model, mode)) continue;
        struck++;
        EACH(c, channels) {
            int along = 2 * k * channels + c, across = along + channels;
            double variance = regression_covariance(fit, along, along, fit->count) +
                              regression_covariance(fit, across, across, fit->count);
            variance = variance / (2 * norm2(mode->residue[c]) + 1e-300) +
                       mode->decay_variance * square(blow->expected_ago_s);
            Complex start = mode->residue[c] * conj(blow_phase(model, spectrum, mode->pole));
            doubled[k] += start * start / (norm2(start) + 1e-300) /
                          (variance * fit->variance + square(ROUGH_PHASE_RAD));
        }
    }
    blow->known = struck >= 2;
    double best = -INFINITY, reach_s = SEARCH_DOUBTS * ONSET_DOUBT_S;
    for (double off_s = -reach_s; off_s <= reach_s; off_s += SEARCH_STEP_S) {
        double ago_s = blow->expected_ago_s + off_s;
        Complex sum = 0;
        EACH(k, model->count)
            if (doubled[k] != 0)
                sum +=
                    doubled[k] * cexp(-2 * I * ago_s * (cimag(model->modes[k].pole) - PIVOT_RAD_S));
        double likelihood = cabs(sum) / 4 - square(off_s / ONSET_DOUBT_S) / 2;
        if (likelihood > best)
            best = likelihood, blow->ago_s = ago_s, blow->turn_rad = carg(sum) / 2;
    }
    EACH(k, model->count)
        EACH(c, channels) model->modes[k].slack[c] = 1;
}

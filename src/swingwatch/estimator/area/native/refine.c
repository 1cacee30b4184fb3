// Refines poles step by step, while it learns the noise and which poles the data need.
#include "ringdown.h"

static const double SETTLED = 0.9;  // standard errors
static const double FASTEST_DECAY = 2.5, FASTEST_GROWTH = 1.0, SLOWEST_TURN_RAD_S = 0.05;
// The chi-squared that a pole's residues need: with free phases, while modes are being sought, and
// in the end, when a weak pole is more likely to be taking up a neighbour's noise.
static const double SIGNIFICANT_FREE = 9, SIGNIFICANT_SOUGHT = 5, SIGNIFICANT_FINAL = 20;
// Passes: before the blow is sought, for a change to settle, and kept for the final pruning.
enum { FREE_PASSES = 3, AFTER_CHANGE = 2, FINAL_PASSES = 4 };

// A short span cannot spare data for terms that are not needed (MacKay's update).
static void shrink_background(Model *model, const Spectrum *spectrum, const Regression *fit) {
    int channels = spectrum->channels, first = 2 * model->count * channels;
    EACH(c, channels) {
        double variances[FIXED_TERMS], used[2] = {0}, sizes[2] = {1e-100, 1e-100};
        EACH(term, FIXED_TERMS) {
            int at = first + term * channels + c, ramp = term >= SMOOTH_TERMS;
            variances[term] =
                regression_covariance(fit, at, at, first + spectrum->terms * channels);
            used[ramp] += 1 - model->background_ridge[term][c] * variances[term];
            sizes[ramp] += square(fit->solution[at]);
        }
        EACH(term, FIXED_TERMS) {
            int ramp = term >= SMOOTH_TERMS;
            model->background_ridge[term][c] =
                fmin(fabs(used[ramp]) / sizes[ramp], 1e3 / variances[term]);
        }
    }
}

void take_steps(Model *model) {
    EACH(k, model->count) {
        Mode *mode = &model->modes[k];
        Complex pole = mode->pole + mode->step;
        mode->pole = CMPLX(clamp(creal(pole), -FASTEST_DECAY, FASTEST_GROWTH),
                           fmax(cimag(pole), SLOWEST_TURN_RAD_S));
        mode->step = 0;
    }
}

static bool settled(const Model *model) {
    EACH(k, model->count) {
        const Mode *mode = &model->modes[k];
        if (is_swing(mode) && norm2(mode->step) > square(SETTLED) * mode->decay_variance)
            return false;
    }
    return true;
}

// Takes the steps, and learns from the last solve. True if that dropped a pole.
static bool learn(Model *model, const Spectrum *spectrum, const Regression *fit, double significant,
                  const Tuning *how) {
    take_steps(model);
    noise_learn(model, spectrum, fit, how);
    shrink_background(model, spectrum, fit);
    pull_decays_together(model, how);
    bool dropped = drop_needless(model, significant, how);
    return merge_twins(model, spectrum) || dropped;
}

// Settles the modes in line with the blow, and adds those that are missing. Returns its passes.
static int seek_modes(Model *model, const Spectrum *spectrum, Regression *fit, int most_passes,
                      const Tuning *how) {
    int births = (int)how->births, pass = 0;
    for (int due = AFTER_CHANGE; pass < most_passes && !fit->failed; pass++) {
        Mode born;
        bool at_rest = pass >= due && settled(model);
        bool grows = births > 0 && has_room(model, spectrum, fit) &&
                     (at_rest || pass > due + AFTER_CHANGE) &&
                     missing_mode(model, spectrum, fit, how, &born);
        if (at_rest && !grows) break;
        if (learn(model, spectrum, fit, SIGNIFICANT_SOUGHT, how) || grows)
            due = pass + AFTER_CHANGE;
        if (grows) add_mode(model, born), births--;
        fit_step(model, spectrum, fit, how);
    }
    return pass;
}

// The model starts with its guesses. The first is always kept, and the others if the data need
// them.
void refine(Model *model, const Spectrum *spectrum, Regression *fit, const Tuning *how) {
    bool struck = how->phase_spread_rad > 0 && isfinite(model->blow.expected_ago_s);
    if (!struck) model->blow.expected_ago_s = 0;
    noise_assume(model, spectrum);
    fit_residues(model, spectrum, fit, how);
    noise_begin(model, spectrum, fit, how);
    make_room(model, spectrum);
    fit_step(model, spectrum, fit, how);
    int left = (int)how->most_passes - 1;
    for (int pass = 0; struck && pass < FREE_PASSES && left > 0; pass++, left--) {
        learn(model, spectrum, fit, SIGNIFICANT_FREE, how);
        fit_step(model, spectrum, fit, how);
    }
    if (struck) {
        take_steps(model);
        blow_find(model, spectrum, fit);
    }
    if (model->blow.known)
        left -= seek_modes(model, spectrum, fit, left - FINAL_PASSES, how);
    else if (left > 2 * FINAL_PASSES)
        left = 2 * FINAL_PASSES;
    for (int due = model->blow.known ? 1 : AFTER_CHANGE; left > 0 && !fit->failed; left--) {
        if (due-- <= 0 && settled(model)) break;
        if (learn(model, spectrum, fit, SIGNIFICANT_FINAL, how)) due = 1;
        fit_step(model, spectrum, fit, how);
    }
}

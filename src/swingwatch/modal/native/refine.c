// Refines poles step by step, while it learns the noise and which poles the data need.
#include "ringdown.h"

static const double SETTLED = 0.9;  // standard errors
static const double FASTEST_DECAY = 2.5, FASTEST_GROWTH = 1.0, SLOWEST_TURN_RAD_S = 0.05;
static const double TWINS_WITHIN_RAD_S = 0.2, TWINS_WITHIN_DECAYS = 0.7;
static const double RESOLVED = 3;  // standard errors
// The chi-squared that a pole's residues need: with free phases, while modes are being sought, and
// in the end, when a weak pole is more likely to be taking up a neighbour's noise.
static const double SIGNIFICANT_FREE = 9, SIGNIFICANT_SOUGHT = 5, SIGNIFICANT_FINAL = 20;
static const double SIGNIFICANT_IF_ODD = 3;  // and more for a decay that is unlike the others'
static const double RIVALS_WITHIN_RAD_S = 0.7;
// Passes: before the blow is sought, for a change to settle, and kept for the final pruning.
enum { FREE_PASSES = 3, AFTER_CHANGE = 2, FINAL_PASSES = 4 };
enum { LEAST_SPARE = 6 };  // degrees of freedom that are kept back, to measure the noise
// A grid's modes mostly decay at like rates, about their trend, with heavy tails.
static const double LIKENESS_TAILS = 3, LEAST_RATE = 0.07;
static const double ROUGH_DECAY = 0.1;  // no pole counts as better known than this in the median
static const double SAME_MODE_RAD_S = 0.4;  // between a pole and the plan's pole that replaces it
static const double OFF_THE_BINS = 1e-6;  // an undamped pole exactly on a bin would divide by zero

static void drop(Model *model, int k) {
    memmove(&model->modes[k], &model->modes[k + 1], sizeof(Mode) * (--model->count - k));
}

static int room(const Spectrum *spectrum) {
    int channels = spectrum->channels;
    int most =
        ((2 * spectrum->bins - spectrum->terms) * channels - LEAST_SPARE) / (2 * channels + 2);
    return most > 1 ? most : 1;
}

static void drop_weakest(Model *model) {
    int weakest = 1;
    EACH(k, model->count)
        if (model->modes[k].evidence < model->modes[weakest].evidence) weakest = k;
    drop(model, weakest);
}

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

static double rate_of(const Mode *mode) {
    return -creal(mode->pole) / decay_trend(cimag(mode->pole));
}

static void pull_decays_together(Model *model, const Tuning *how) {
    double votes[MAX_POLES], all = 0, median = INFINITY;
    EACH(k, model->count) {
        const Mode *mode = &model->modes[k];
        all += votes[k] =
            is_swing(mode) / (mode->decay_variance * model->variance + square(ROUGH_DECAY));
    }
    EACH(k, model->count) {
        double rate = rate_of(&model->modes[k]), below = 0;
        EACH(other, model->count) below += votes[other] * (rate_of(&model->modes[other]) <= rate);
        if (below >= all / 2) median = fmin(median, rate);
    }
    EACH(k, model->count) {
        Mode *mode = &model->modes[k];
        mode->usual_decay = fmax(median, LEAST_RATE) * decay_trend(cimag(mode->pole));
        double unlike =
            square(creal(mode->pole) + mode->usual_decay) - mode->decay_variance * model->variance;
        double spread = LIKENESS_TAILS * square(how->likeness * mode->usual_decay);
        mode->pull = is_swing(mode) * (LIKENESS_TAILS + 1) / (spread + fmax(unlike, 0));
    }
}

// Two poles that the data cannot tell apart are one mode, and the noise that it carries.
static bool merge_twins(Model *model, const Spectrum *spectrum) {
    Mode *weaker = NULL, *stronger = NULL;
    double nearest = INFINITY;
    EACH(k, model->count)
        EACH(other, model->count) {
            Mode *first = &model->modes[k], *second = &model->modes[other];
            double apart = norm2(first->pole - second->pole);
            double within = fmax(TWINS_WITHIN_RAD_S, -TWINS_WITHIN_DECAYS * creal(second->pole));
            if (apart < fmin(nearest, square(within)) && first->evidence < second->evidence)
                nearest = apart, weaker = first, stronger = second;
        }
    if (!weaker) return false;
    double variance = (weaker->decay_variance + stronger->decay_variance) * model->variance;
    if (nearest >= square(RESOLVED) * variance) return false;
    double share = weaker->evidence / (weaker->evidence + stronger->evidence);
    stronger->pole += share * (weaker->pole - stronger->pole);
    EACH(c, spectrum->channels) stronger->residue[c] += weaker->residue[c];
    drop(model, (int)(weaker - model->modes));
    return true;
}

// Of two neighbours that could stand in for each other only the weaker goes.
static bool drop_needless(Model *model, double significant, const Tuning *how) {
    bool needless[MAX_POLES];
    int count = model->count;
    EACH(k, count) {
        const Mode *mode = &model->modes[k];
        double needed = significant;
        double odd = (creal(mode->pole) / mode->usual_decay + 1) / how->likeness;
        if (is_swing(mode)) needed += SIGNIFICANT_IF_ODD * log(1 + square(odd) / LIKENESS_TAILS);
        needless[k] = k > 0 && !(mode->evidence > needed * model->variance);
        EACH(other, count)
            if (model->modes[other].evidence < mode->evidence &&
                cabs(model->modes[other].pole - mode->pole) < RIVALS_WITHIN_RAD_S)
                needless[k] = false;
    }
    for (int k = count - 1; k > 0; k--)
        if (needless[k]) drop(model, k);
    return model->count < count;
}

static void take_steps(Model *model) {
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

static void add(Model *model, Mode born) {
    double logs = 0;
    EACH(k, model->count) logs += log(model->modes[k].noise_power + 1e-300);
    born.noise_power = exp(logs / model->count);
    model->modes[model->count++] = born;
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
        bool fits_in =
            model->count < MAX_POLES && fit->spare > LEAST_SPARE + spectrum->channels + 2;
        bool grows = births > 0 && fits_in && (at_rest || pass > due + AFTER_CHANGE) &&
                     missing_mode(model, spectrum, fit, how, &born);
        if (at_rest && !grows) break;
        if (learn(model, spectrum, fit, SIGNIFICANT_SOUGHT, how) || grows)
            due = pass + AFTER_CHANGE;
        if (grows) add(model, born), births--;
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
    while (model->count > room(spectrum)) drop_weakest(model);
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

// Each pole is freed of its own pull, so that only its neighbours were steadied.
Complex own_pole(const Mode *mode, double *decay_variance) {
    Complex pole = mode->pole + mode->step;
    *decay_variance = 1 / fmax(1 / mode->decay_variance - mode->pull, 1 / square(USUAL_STEP_RAD_S));
    return pole + *decay_variance * mode->pull * (creal(pole) + mode->usual_decay);
}

static int nearest_to(Complex pole, const Complex *poles, int count) {
    int nearest = 0;
    EACH(k, count)
        if (norm2(poles[k] - pole) < norm2(poles[nearest] - pole)) nearest = k;
    return nearest;
}

// Puts a mode for each of the plan's poles first: the area's own if it has that one, or else a
// new one at the plan's pole. Its other modes follow.
void replan(Model *model, const Complex *plan, int count) {
    take_steps(model);
    const Model own = *model;
    Complex own_poles[MAX_POLES];
    int claims[MAX_POLES] = {0}, claimed[MAX_POLES];
    EACH(k, own.count) own_poles[k] = own.modes[k].pole;
    EACH(p, count) {
        claimed[p] = nearest_to(plan[p], own_poles, own.count);
        claims[claimed[p]] += cabs(own_poles[claimed[p]] - plan[p]) < SAME_MODE_RAD_S;
    }
    model->count = 0;
    EACH(p, count) {
        Mode *mode = &model->modes[model->count++];
        *mode = own.modes[claimed[p]];
        bool same = claims[claimed[p]] == 1 && cabs(mode->pole - plan[p]) < SAME_MODE_RAD_S;
        if (!same) mode->pole = plan[p] - OFF_THE_BINS;
        mode->pull = 0;
    }
    EACH(k, own.count)
        if (!claims[k] && model->count < MAX_POLES) model->modes[model->count++] = own.modes[k];
}

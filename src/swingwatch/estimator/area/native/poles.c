// Which poles a model keeps, and the prior on their decay rates.
#include "ringdown.h"

static const double TWINS_WITHIN_RAD_S = 0.2, TWINS_WITHIN_DECAYS = 0.7;
static const double RESOLVED = 3;            // standard errors
static const double SIGNIFICANT_IF_ODD = 3;  // more chi-squared, for a decay unlike the others'
static const double RIVALS_WITHIN_RAD_S = 0.7;
enum { LEAST_SPARE = 6 };  // degrees of freedom that are kept back, to measure the noise
// A grid's modes mostly decay at like rates, about their trend, with heavy tails.
static const double LIKENESS_TAILS = 3, LEAST_RATE = 0.07;
static const double ROUGH_DECAY = 0.1;  // no pole counts as better known than this in the median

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

void make_room(Model *model, const Spectrum *spectrum) {
    while (model->count > room(spectrum)) drop_weakest(model);
}

bool has_room(const Model *model, const Spectrum *spectrum, const Regression *fit) {
    return model->count < MAX_POLES && fit->spare > LEAST_SPARE + spectrum->channels + 2;
}

static double rate_of(const Mode *mode) {
    return -creal(mode->pole) / decay_trend(cimag(mode->pole));
}

void pull_decays_together(Model *model, const Tuning *how) {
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
bool merge_twins(Model *model, const Spectrum *spectrum) {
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
bool drop_needless(Model *model, double significant, const Tuning *how) {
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

void add_mode(Model *model, Mode born) {
    double logs = 0;
    EACH(k, model->count) logs += log(model->modes[k].noise_power + 1e-300);
    born.noise_power = exp(logs / model->count);
    model->modes[model->count++] = born;
}

// Each pole is freed of its own pull, so that only its neighbours were steadied.
Complex own_pole(const Mode *mode, double *decay_variance) {
    Complex pole = mode->pole + mode->step;
    *decay_variance = 1 / fmax(1 / mode->decay_variance - mode->pull, 1 / square(USUAL_STEP_RAD_S));
    return pole + *decay_variance * mode->pull * (creal(pole) + mode->usual_decay);
}

// One Gauss-Newton step of the residues, the blow and the poles together.
//
// The unknowns come in this order: for each mode, its residues along the blow's phase and across
// it; the background; the blow's turn and time; and the poles' real steps, then their imaginary
// ones.
#include "ringdown.h"

static const double LONGEST_STEP_RAD_S = 0.25, LONGEST_BLOW_STEP = 0.3;  // rad, or s
static const double SLACK_TAILS = 2;  // degrees of freedom of the prior on a phase

static void whitened_term(const Model *model, const Spectrum *spectrum, const Complex *term,
                          int channel, Complex *row) {
    EACH(out, spectrum->channels)
        EACH(b, spectrum->bins) *row++ = model->whitening[out][channel][b] * term[b];
}

// The sum over the channels of residue * (once / (s - pole) + twice / (s - pole)²), and its mirror.
void whitened_mode(const Model *model, const Spectrum *spectrum, Complex pole,
                   const Complex *residue, Complex once, Complex twice, Complex *row) {
    int bins = spectrum->bins;
    Complex upper[MAX_BINS], lower[MAX_BINS];
    EACH(b, bins) {
        Complex up = reciprocal(spectrum->s[b] - pole),
                down = reciprocal(spectrum->s[b] - conj(pole));
        upper[b] = up * (once + twice * up);
        lower[b] = down * (conj(once) + conj(twice) * down);
    }
    memset(row, 0, sizeof(Complex) * spectrum->channels * bins);
    EACH(in, spectrum->channels) {
        if (residue[in] == 0) continue;
        for (int out = in; out < spectrum->channels; out++)
            EACH(b, bins)
                row[out * bins + b] += model->whitening[out][in][b] *
                                       (residue[in] * upper[b] + conj(residue[in]) * lower[b]);
    }
}

static void add_linear_rows(const Model *model, const Spectrum *spectrum, Regression *fit,
                            const Tuning *how) {
    fit->count = 0;
    EACH(k, model->count) {
        const Mode *mode = &model->modes[k];
        Complex phase = blow_phase(model, spectrum, mode->pole);
        EACH(across, 2)
            EACH(c, spectrum->channels) {
                Complex residue[MAX_CHANNELS] = {0};
                double ridge = 0;
                residue[c] = across ? I * phase : phase;
                if (across && is_struck(model, mode))
                    ridge =
                        1 / (mode->slack[c] * blow_phase_variance(model, spectrum, mode, c, how));
                whitened_mode(model, spectrum, mode->pole, residue, 1, 0,
                              regression_add(fit, ridge, 0));
            }
    }
    EACH(term, spectrum->terms)
        EACH(c, spectrum->channels) {
            Complex *row =
                regression_add(fit, term < FIXED_TERMS ? model->background_ridge[term][c] : 0, 0);
            whitened_term(model, spectrum, spectrum->background + term * spectrum->bins, c, row);
        }
}

// How a step of its pole changes a residue, in proportion. A mode that the blow struck turns with
// the blow's line. Any other keeps its first state, or a tone on a bin would have no residue.
static Complex carried(const Model *model, const Spectrum *spectrum, const Mode *mode,
                       Complex step) {
    Complex by_fold = spectrum->span_s * (1 - reciprocal(folded(mode->pole, spectrum->span_s)));
    if (!is_struck(model, mode)) return by_fold * step;
    return I * cimag((by_fold + blow_phase_drift(model, mode->pole)) * step);
}

static void add_slopes(const Model *model, const Spectrum *spectrum, Regression *fit) {
    int size = fit->width / 2;
    const Blow *blow = &model->blow;
    double timing = 1 / square(ONSET_DOUBT_S);
    Complex *by_turn = regression_add(fit, 1, 0);
    Complex *by_time = regression_add(fit, timing, timing * (blow->expected_ago_s - blow->ago_s));
    EACH(i, size) by_turn[i] = by_time[i] = 0;
    EACH(k, model->count) {
        const Mode *mode = &model->modes[k];
        if (!is_struck(model, mode)) continue;
        Complex turning[MAX_WIDTH / 2];
        whitened_mode(model, spectrum, mode->pole, mode->residue, I, 0, turning);
        EACH(i, size) {
            by_turn[i] += turning[i];
            by_time[i] += turning[i] * (cimag(mode->pole) - PIVOT_RAD_S);
        }
    }
    EACH(imaginary, 2)
        EACH(k, model->count) {
            const Mode *mode = &model->modes[k];
            double pull = imaginary ? 0 : mode->pull;
            Complex *row = regression_add(fit, 1 / square(USUAL_STEP_RAD_S) + pull,
                                          -pull * (mode->usual_decay + creal(mode->pole)));
            Complex step = imaginary ? I : 1;
            whitened_mode(model, spectrum, mode->pole, mode->residue,
                          carried(model, spectrum, mode, step), step, row);
        }
}

static void solve(Model *model, const Spectrum *spectrum, Regression *fit) {
    int bins = spectrum->bins, channels = spectrum->channels;
    Complex data[MAX_WIDTH / 2] = {0};
    EACH(out, channels)
        EACH(in, out + 1)
            EACH(b, bins)
                data[out * bins + b] +=
                    model->whitening[out][in][b] * spectrum->values[b * channels + in];
    regression_solve(fit, data);
}

static void take_residues(Model *model, const Spectrum *spectrum, const Regression *fit, int linear,
                          const Tuning *how) {
    int channels = spectrum->channels;
    double priors[MAX_POLES][MAX_CHANNELS];
    EACH(k, model->count)
        if (is_struck(model, &model->modes[k]))
            EACH(c, channels)
                priors[k][c] = blow_phase_variance(model, spectrum, &model->modes[k], c, how);
    EACH(k, model->count) {
        Mode *mode = &model->modes[k];
        Complex phase = blow_phase(model, spectrum, mode->pole);
        mode->evidence = 0;
        EACH(c, channels) {
            int along = 2 * k * channels + c, across = along + channels;
            const double *x = fit->solution;
            mode->residue[c] = CMPLX(x[along], x[across]) * phase;
            mode->evidence +=
                square(x[along]) / regression_covariance(fit, along, along, linear) +
                square(x[across]) / regression_covariance(fit, across, across, linear);
            if (!is_struck(model, mode)) continue;
            // The prior has heavy tails: a mode that is surely out of phase is let go.
            double used =
                1 - fit->ridge[across] * regression_covariance(fit, across, across, fit->count);
            double misfit = square(x[across]) / (fit->variance * priors[k][c]);
            mode->slack[c] = (SLACK_TAILS + misfit) / (SLACK_TAILS + used);
        }
    }
    model->modes[0].evidence = INFINITY;
    model->variance = fit->variance;
}

void fit_residues(Model *model, const Spectrum *spectrum, Regression *fit, const Tuning *how) {
    add_linear_rows(model, spectrum, fit, how);
    solve(model, spectrum, fit);
    take_residues(model, spectrum, fit, fit->count, how);
}

// Leaves each pole where it is, with its step beside it.
void fit_step(Model *model, const Spectrum *spectrum, Regression *fit, const Tuning *how) {
    add_linear_rows(model, spectrum, fit, how);
    int linear = fit->count;
    add_slopes(model, spectrum, fit);
    solve(model, spectrum, fit);
    take_residues(model, spectrum, fit, linear, how);
    double turn_rad = clamp(fit->solution[linear], -LONGEST_BLOW_STEP, LONGEST_BLOW_STEP);
    double ago_s = clamp(fit->solution[linear + 1], -LONGEST_BLOW_STEP, LONGEST_BLOW_STEP);
    EACH(k, model->count) {
        Mode *mode = &model->modes[k];
        int decay = linear + 2 + k;
        Complex step = CMPLX(fit->solution[decay], fit->solution[decay + model->count]);
        mode->step = step * (LONGEST_STEP_RAD_S / fmax(LONGEST_STEP_RAD_S, cabs(step)));
        mode->decay_variance = regression_covariance(fit, decay, decay, fit->count);
        Complex change;
        if (is_struck(model, mode)) {
            double turned_rad = turn_rad + ago_s * (cimag(mode->pole) - PIVOT_RAD_S);
            change = cexp(I * turned_rad + carried(model, spectrum, mode, mode->step));
        } else {
            change = folded(mode->pole + mode->step, spectrum->span_s) /
                     folded(mode->pole, spectrum->span_s);
        }
        EACH(c, spectrum->channels) mode->residue[c] *= change;
    }
    model->blow.turn_rad += turn_rad;
    model->blow.ago_s += ago_s;
}

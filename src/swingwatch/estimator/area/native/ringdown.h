// The inner loops of an area's fit. docs/local-fit.md gives the method, and ringdown.py calls them.
#pragma once

#include <complex.h>
#include <math.h>
#include <stdbool.h>
#include <string.h>

#define EACH(index, count) for (int index = 0; index < (count); index++)

typedef double complex Complex;

enum { MAX_BINS = 32, MAX_CHANNELS = 3, MAX_POLES = 24, MAX_TERMS = 64 };
enum { MAX_WIDTH = 2 * MAX_BINS * MAX_CHANNELS };
// The background terms start with a polynomial and then a ramp. The rest stand for holes.
enum { SMOOTH_TERMS = 3, FIXED_TERMS = 4 };
enum { FLOORS = 2 };

// Poles between these are inter-area swings: slower ones are the governors', faster ones local.
static const double SLOWEST_SWING_RAD_S = 0.8, FASTEST_SWING_RAD_S = 7.0;
static const double PIVOT_RAD_S = 3.0;  // mid-band
static const double ONSET_DOUBT_S = 0.2;
static const double USUAL_STEP_RAD_S = 0.3;  // of a pole in one pass

typedef struct {
    int bins, channels, terms;
    double span_s;
    const Complex *values;      // [bin, channel]
    const Complex *s;           // [bin]
    const Complex *background;  // [term, bin]
} Spectrum;

// The same fields, in the same order, as Tuning in ringdown.py.
typedef struct {
    double most_passes, births, phase_spread_rad, likeness, coloured_noise;
} Tuning;

typedef struct {
    Complex pole, step;
    Complex residue[MAX_CHANNELS];
    double noise_power;
    double decay_variance;       // for unit noise
    double usual_decay, pull;    // the prior on its decay rate: a mean and a precision
    double slack[MAX_CHANNELS];  // multiplies the variance of the prior on its phase
    double evidence;             // chi-squared of its residues, for unit noise
} Mode;

// One blow starts every mode, so their phases lie near a line: turn + ago * (omega - PIVOT).
typedef struct {
    bool known;
    double turn_rad;
    double ago_s, expected_ago_s;  // before the span
} Blow;

typedef struct {
    int count;
    Mode modes[MAX_POLES];
    Blow blow;
    double variance;  // of the whitened residual
    double floor_powers[FLOORS][MAX_CHANNELS];
    double background_ridge[FIXED_TERMS][MAX_CHANNELS];
    // [channel out][channel in][bin], lower triangular. Each real part then has unit variance.
    Complex whitening[MAX_CHANNELS][MAX_CHANNELS][MAX_BINS];
} Model;

// Minimises |data - x rows|² + ridge·x² - 2 bias·x. A row is [channel, bin] complex numbers.
typedef struct {
    int width, count;
    bool failed;
    double *basis;  // [row, width]: the rows, which solving makes orthonormal, ridge included
    double *root;   // [row, row], lower triangular: rootᵀ root is the covariance
    double *ridge, *bias, *solution;
    double residual[MAX_WIDTH];
    double freedoms[MAX_WIDTH / 2];  // what the fit leaves of each complex datum's two
    double spare, squares, variance;
} Regression;

static inline double norm2(Complex z) { return creal(z) * creal(z) + cimag(z) * cimag(z); }
static inline double square(double x) { return x * x; }
static inline double clamp(double x, double low, double high) { return fmin(fmax(x, low), high); }
static inline Complex reciprocal(Complex z) { return conj(z) * (1 / norm2(z)); }

static inline bool is_swing(const Mode *mode) {
    return cimag(mode->pole) > SLOWEST_SWING_RAD_S && cimag(mode->pole) < FASTEST_SWING_RAD_S;
}

// How decay rates usually rise with frequency: friction and governors damp all modes alike, and
// damper windings and stabilisers damp the fast ones more.
static inline double decay_trend(double omega) { return 1 + square(omega / 3.7); }

// The share of a mode's first state that its residue holds, as its last state is taken off.
static inline Complex folded(Complex pole, double span_s) { return 1 - cexp(pole * span_s + 1e-9); }

// regression.c
typedef const char *Flag;
typedef const int *Size;
typedef const double *Numbers;
typedef struct {
    void (*dgemm)(Flag, Flag, Size, Size, Size, Numbers, Numbers, Size, Numbers, Size, Numbers,
                  double *, Size);
    void (*dtrmm)(Flag, Flag, Flag, Flag, Size, Size, Numbers, Numbers, Size, double *, Size);
    void (*dpotrf)(Flag, Size, double *, Size, int *);
    void (*dtrtri)(Flag, Flag, Size, double *, Size, int *);
} Algebra;
extern Algebra algebra;
bool regression_open(Regression *fit, int width, int capacity);
void regression_close(Regression *fit);
Complex *regression_add(Regression *fit, double ridge, double bias);
void regression_solve(Regression *fit, const Complex *data);
double regression_covariance(const Regression *fit, int first, int second, int given_from);
void regression_try(const Regression *fit, int trials, int count, const Complex *further,
                    const double *ridge, double *gains, double *sizes);

// noise.c
void noise_assume(Model *model, const Spectrum *spectrum);
void noise_begin(Model *model, const Spectrum *spectrum, const Regression *fit, const Tuning *how);
void noise_learn(Model *model, const Spectrum *spectrum, const Regression *fit, const Tuning *how);
double noise_near(const Model *model, const Spectrum *spectrum, const Regression *fit,
                  Complex pole);
double noise_density(const Model *model, const Spectrum *spectrum);

// step.c
void whitened_mode(const Model *model, const Spectrum *spectrum, Complex pole,
                   const Complex *residue, Complex once, Complex twice, Complex *row);
void fit_residues(Model *model, const Spectrum *spectrum, Regression *fit, const Tuning *how);
void fit_step(Model *model, const Spectrum *spectrum, Regression *fit, const Tuning *how);

// blow.c
bool is_struck(const Model *model, const Mode *mode);
Complex blow_phase(const Model *model, const Spectrum *spectrum, Complex pole);
Complex blow_phase_drift(const Model *model, Complex pole);
double blow_phase_variance(const Model *model, const Spectrum *spectrum, const Mode *mode,
                           int channel, const Tuning *how);
void blow_find(Model *model, const Spectrum *spectrum, const Regression *fit);

// probes.c
bool missing_mode(const Model *model, const Spectrum *spectrum, const Regression *fit,
                  const Tuning *how, Mode *found);
double hidden_blow(const Model *model, const Spectrum *spectrum, const Regression *fit,
                   double *at_s);

// poles.c
void make_room(Model *model, const Spectrum *spectrum);
bool has_room(const Model *model, const Spectrum *spectrum, const Regression *fit);
void add_mode(Model *model, Mode born);
bool drop_needless(Model *model, double significant, const Tuning *how);
bool merge_twins(Model *model, const Spectrum *spectrum);
void pull_decays_together(Model *model, const Tuning *how);
Complex own_pole(const Mode *mode, double *decay_variance);

// refine.c
void take_steps(Model *model);
void refine(Model *model, const Spectrum *spectrum, Regression *fit, const Tuning *how);

// plan.c
void replan(Model *model, const Complex *plan, int count);

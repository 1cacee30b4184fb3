// Ridge regression by Cholesky's factor, through the BLAS and LAPACK that scipy ships.
// Fortran reads each matrix here as its transpose, so "upper" there is the lower triangle.
#include <stdlib.h>

#include "ringdown.h"

static const double ROUNDING = 1e-9;  // a ridge in proportion, so that dependent rows do no harm
static const double ONE = 1, ZERO = 0;

Algebra algebra;

static inline double dot(const double *first, const double *second, int size) {
    double sum = 0;
#pragma omp simd reduction(+ : sum)
    EACH(i, size) sum += first[i] * second[i];
    return sum;
}

// to[i, j] = first[i] · second[j]
static void cross(int width, const double *first, int firsts, const double *second, int seconds,
                  double *to) {
    algebra.dgemm("T", "N", &seconds, &firsts, &width, &ONE, second, &width, first, &width, &ZERO,
                  to, &seconds);
}

bool regression_open(Regression *fit, int width, int capacity) {
    *fit = (Regression){.width = width};
    fit->ridge = malloc(sizeof(double) * capacity * (3 + width + capacity));
    if (!fit->ridge) return false;
    fit->bias = fit->ridge + capacity;
    fit->solution = fit->bias + capacity;
    fit->basis = fit->solution + capacity;
    return true;
}

void regression_close(Regression *fit) { free(fit->ridge); }

// Returns the new row, for the caller to fill.
Complex *regression_add(Regression *fit, double ridge, double bias) {
    fit->ridge[fit->count] = ridge;
    fit->bias[fit->count] = bias;
    return (Complex *)(fit->basis + fit->count++ * fit->width);
}

void regression_solve(Regression *fit, const Complex *data) {
    int width = fit->width, count = fit->count, failed;
    double *root = fit->root = fit->basis + count * width, leverages[MAX_WIDTH] = {0};
    cross(width, fit->basis, count, fit->basis, count, root);
    EACH(i, count) root[i * count + i] += ROUNDING * root[i * count + i] + fit->ridge[i] + 1e-300;
    algebra.dpotrf("U", &count, root, &count, &failed);
    if (!failed) algebra.dtrtri("U", "N", &count, root, &count, &failed);
    algebra.dtrmm("R", "U", "N", "N", &width, &count, &ONE, root, &count, fit->basis, &width);
    memcpy(fit->residual, data, sizeof(double) * width);
    memset(fit->solution, 0, sizeof(double) * count);
    EACH(i, count) {
        const double *basis = fit->basis + i * width, *row = root + i * count;
        double share = dot(basis, (const double *)data, width) + dot(row, fit->bias, i + 1);
        EACH(j, i + 1) fit->solution[j] += share * row[j];
        EACH(j, width) fit->residual[j] -= share * basis[j], leverages[j] += square(basis[j]);
    }
    double spare = 0;
    EACH(i, width / 2) {
        fit->freedoms[i] = fmax(2 - leverages[2 * i] - leverages[2 * i + 1], 0);
        spare += fit->freedoms[i];
    }
    fit->spare = fmax(spare, 1);
    fit->squares = dot(fit->residual, fit->residual, width);
    fit->variance = fit->squares / fit->spare + 1e-30;
    fit->failed |= failed || !isfinite(fit->variance);
}

// For unit noise, taking the unknowns from `given_from` on as known.
double regression_covariance(const Regression *fit, int first, int second, int given_from) {
    double sum = 0;
    for (int i = first > second ? first : second; i < given_from; i++)
        sum += fit->root[i * fit->count + first] * fit->root[i * fit->count + second];
    return sum;
}

// Solves gram x = scores by Cholesky's factor, in place, and returns x · scores.
static double solve_small(int count, double gram[count][count], double *scores) {
    double gain = 0;
    EACH(i, count) {
        EACH(j, i + 1) {
            EACH(k, j) gram[i][j] -= gram[i][k] * gram[j][k];
            gram[i][j] = j < i ? gram[i][j] / gram[j][j] : sqrt(gram[i][i] + 1e-300);
        }
        EACH(j, i) scores[i] -= gram[i][j] * scores[j];
        gain += square(scores[i] /= gram[i][i]);
    }
    for (int i = count - 1; i >= 0; i--) {
        scores[i] /= gram[i][i];
        EACH(j, i) scores[j] -= gram[i][j] * scores[i];
    }
    return gain;
}

// For each trial of `count` further rows: how much of the residual's squares they would explain,
// and with what sizes. Trials come in batches, as each product first copies the whole basis.
void regression_try(const Regression *fit, int trials, int count, const Complex *further,
                    const double *ridge, double *gains, double *sizes) {
    int width = fit->width;
    const double *rows = (const double *)further;
    double covered[trials][count][fit->count], gram[count][count];
    cross(width, rows, trials * count, fit->basis, fit->count, **covered);
    EACH(trial, trials) {
        EACH(i, count) {
            sizes[i] = dot(rows + i * width, fit->residual, width);
            EACH(j, i + 1)
                gram[i][j] = dot(rows + i * width, rows + j * width, width) -
                             dot(covered[trial][i], covered[trial][j], fit->count);
            gram[i][i] += ridge[i];
        }
        gains[trial] = solve_small(count, gram, sizes);
        rows += count * width;
        sizes += count;
    }
}

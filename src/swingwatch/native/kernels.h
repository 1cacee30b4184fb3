// Loops that Python or numpy runs slowly. They decide nothing. estimator/area/kernels.py states
// what each computes, and tests/estimator/test_kernels.py holds it to plain numpy.
#include <complex.h>
#include <stdbool.h>
#include <stddef.h>

#define EACH(index, count) for (int index = 0; index < (count); index++)

// The loader picks the widest vectors that the processor has.
#if defined(__x86_64__) && defined(__GLIBC__)
#define WIDE __attribute__((target_clones("arch=x86-64-v3", "default")))
#else
#define WIDE
#endif

typedef double complex Complex;
typedef double Lanes __attribute__((vector_size(32), aligned(8), may_alias));

static inline double dot(int count, const double *one, const double *other) {
    Lanes parts[4] = {0};
    for (; count >= 16; count -= 16, one += 16, other += 16)
        EACH(part, 4) parts[part] += ((Lanes *)one)[part] * ((Lanes *)other)[part];
    Lanes all = parts[0] + parts[1] + (parts[2] + parts[3]);
    double sum = all[0] + all[1] + (all[2] + all[3]);
    EACH(k, count) sum += one[k] * other[k];
    return sum;
}

void mode_rows(int modes, int each, int channels, int bins, double span, double from, int power,
               const Complex *whitening, const Complex *poles, const Complex *starts,
               Complex *restrict rows);
void whitening_of(int parts, int channels, int bins, double coherence, const Complex *directions,
                  const double *powers, Complex whitening[channels][channels][bins]);
void noise_scores(int parts, int channels, int bins, const Complex *whitening,
                  const Complex *directions, const double *profiles, const Complex *residual,
                  const double *freedoms, double *scores);

bool inverse_root(int size, int stride, double rounding, const double *ridge, double *matrix);
size_t regression_scratch(int unknowns, int count);
bool regression(int unknowns, int count, double rounding, const double *rows, const double *data,
                const double *ridge, const double *bias, double *scratch, double *results);

void bends(int rows, int count, const double *signals, double *sizes, double *totals);
void tapered_sums(int rows, int count, int waves, const double *signals, const double *lengths,
                  const double *turns, double *scratch, Complex *sums);
void prepare_checksum(void);
unsigned checksum(const unsigned char *bytes, size_t count);

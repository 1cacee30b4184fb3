// Three loops that numpy runs slowly on arrays this small. They decide nothing.
// kernels.py states what each computes, and tests/estimator/test_kernels.py holds it to plain
// numpy.
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <complex.h>
#include <math.h>
#include <stdbool.h>
#include <string.h>

#define EACH(index, count) for (int index = 0; index < (count); index++)
#define COUNT(array) (int)(sizeof(array) / sizeof(*(array)))

// The loader picks the widest vectors that the processor has.
#if defined(__x86_64__) && defined(__GLIBC__)
#define WIDE __attribute__((target_clones("arch=x86-64-v3", "default")))
#else
#define WIDE
#endif

typedef double complex Complex;

enum { MOST_BINS = 256, MOST_CHANNELS = 8, MOST_ROWS = 1024 };  // scratch arrays are on the stack

static inline double norm2(Complex z) { return creal(z) * creal(z) + cimag(z) * cimag(z); }

// The transform of t^power exp(pole t), by parts, where t counts from a moment `left` before the
// span's end. `first` is that moment's delay in each bin.
static inline void transform(int bins, double span, double left, const Complex *first, Complex pole,
                             int power, Complex *out) {
    Complex inverse[bins], last = cexp(pole * left);
    EACH(b, bins) {
        Complex apart = I * (2 * M_PI / span * (b + 1)) - pole;
        inverse[b] = conj(apart) * (1 / norm2(apart));
        out[b] = (first[b] - last) * inverse[b];
    }
    for (int order = 1; order <= power; order++) {
        last *= left;
        EACH(b, bins) out[b] = (order * out[b] - last) * inverse[b];
    }
}

// What the whitening makes of one direction across the channels, in one channel out.
static inline void seen_in(int channels, int bins, const Complex *whitening, int out,
                           const Complex *direction, Complex *seen) {
    EACH(b, bins) seen[b] = 0;
    EACH(in, out + 1) {
        const Complex *blend = whitening + (in * channels + out) * bins;
        if (direction[in] != 0)
            EACH(b, bins) seen[b] += direction[in] * blend[b];
    }
}

WIDE static void mode_rows(int modes, int each, int channels, int bins, double span, double from,
                           int power, const Complex *whitening, const Complex *poles,
                           const Complex *starts, Complex *restrict rows) {
    Complex upper[bins], lower[bins], seen[bins], mirrored[bins], mirror[channels];
    Complex first[bins], turn = cexp(-2 * M_PI * I * from / span);
    EACH(b, bins) first[b] = b && from ? first[b - 1] * turn : turn;
    Complex *restrict turned = rows + modes * each * channels * bins;
    EACH(k, modes) {
        // On a bin the transform is 0 / 0, and near one its higher powers lose their digits.
        double least = (power > 1 ? 1e-2 : 1e-4) / span, decay = creal(poles[k]);
        Complex pole = CMPLX(fabs(decay) < least ? least : decay, cimag(poles[k]));
        transform(bins, span, span - from, first, pole, power, upper);
        transform(bins, span, span - from, first, conj(pole), power, lower);
        EACH(start, each) {
            EACH(c, channels) mirror[c] = conj(starts[c]);
            EACH(out, channels) {
                seen_in(channels, bins, whitening, out, starts, seen);
                seen_in(channels, bins, whitening, out, mirror, mirrored);
                EACH(b, bins) {
                    Complex up = seen[b] * upper[b], down = mirrored[b] * lower[b];
                    rows[b] = up + down;
                    turned[b] = CMPLX(cimag(down - up), creal(up - down));
                }
                rows += bins, turned += bins;
            }
            starts += channels;
        }
    }
}

WIDE static void whitening_of(int parts, int channels, int bins, double coherence,
                              const Complex *directions, const double *powers,
                              Complex whitening[channels][channels][bins]) {
    Complex covariance[channels][bins], shared[bins];
    double own[bins];
    EACH(out, channels) {
        memset(covariance, 0, sizeof covariance);
        EACH(in, out + 1)
            EACH(p, parts) {
                const Complex *direction = directions + p * channels;
                Complex weight = direction[out] * conj(direction[in]) * (in < out ? coherence : 1);
                EACH(b, bins) covariance[in][b] += weight * powers[p * bins + b];
            }
        EACH(in, channels)
            EACH(b, bins) whitening[in][out][b] = in == out;
        EACH(b, bins) own[b] = creal(covariance[out][b]);
        EACH(earlier, out) {
            EACH(b, bins) shared[b] = 0;
            EACH(in, earlier + 1)
                EACH(b, bins) shared[b] += covariance[in][b] * conj(whitening[in][earlier][b]);
            EACH(in, earlier + 1)
                EACH(b, bins) whitening[in][out][b] -= shared[b] * whitening[in][earlier][b];
            EACH(b, bins) own[b] -= norm2(shared[b]);
        }
        EACH(b, bins) own[b] = 1 / sqrt(own[b]);
        EACH(in, out + 1)
            EACH(b, bins) whitening[in][out][b] *= own[b];
    }
}

WIDE static void noise_scores(int parts, int channels, int bins, const Complex *whitening,
                              const Complex *directions, const double *profiles,
                              const Complex *residual, const double *freedoms, double *scores) {
    Complex seen[bins], found[bins];
    double expected[bins];
    EACH(p, parts) {
        EACH(b, bins) found[b] = expected[b] = 0;
        EACH(out, channels) {
            seen_in(channels, bins, whitening, out, directions + p * channels, seen);
            EACH(b, bins) {
                found[b] += seen[b] * conj(residual[out * bins + b]);
                expected[b] += norm2(seen[b]) * freedoms[out * bins + b];
            }
        }
        double all_found = 0, all_expected = 0;
#pragma omp simd reduction(+ : all_found, all_expected)
        EACH(b, bins) {
            all_found += norm2(found[b]) * profiles[p * bins + b];
            all_expected += expected[b] * profiles[p * bins + b];
        }
        scores[p] = all_found, scores[parts + p] = all_expected;
    }
}

// The entry points check every size, as the loops trust them.

static bool within(int size, int most) { return size > 0 && size <= most; }

// Whether the buffers hold exactly so many doubles. If not, an exception is set.
static bool sized(bool bounded, int count, const Py_buffer *buffers, const long *doubles) {
    EACH(i, count) bounded = bounded && buffers[i].len == doubles[i] * (long)sizeof(double);
    if (!bounded) PyErr_SetString(PyExc_ValueError, "an array has a wrong size or type");
    return bounded;
}

static PyObject *released(int count, Py_buffer *buffers) {
    EACH(i, count) PyBuffer_Release(&buffers[i]);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *py_mode_rows(PyObject *self, PyObject *arguments) {
    Py_buffer a[4];
    int modes, each, channels, bins, power;
    double span, from;
    if (!PyArg_ParseTuple(arguments, "(iii)iddiy*y*y*w*", &modes, &each, &channels, &bins, &span,
                          &from, &power, a, a + 1, a + 2, a + 3))
        return NULL;
    bool bounded = within(modes, MOST_ROWS) && within(each, MOST_CHANNELS) &&
                   within(channels, MOST_CHANNELS) && within(bins, MOST_BINS);
    long c = channels, n = (long)modes * each;
    if (sized(bounded, COUNT(a), a,
              (long[]){2 * c * c * bins, 2L * modes, 2 * n * c, 4 * n * c * bins}))
        mode_rows(modes, each, channels, bins, span, from, power, a[0].buf, a[1].buf, a[2].buf,
                  a[3].buf);
    return released(COUNT(a), a);
}

static PyObject *py_whitening(PyObject *self, PyObject *arguments) {
    Py_buffer a[3];
    int parts, channels, bins;
    double coherence;
    if (!PyArg_ParseTuple(arguments, "(ii)idy*y*w*", &parts, &channels, &bins, &coherence, a, a + 1,
                          a + 2))
        return NULL;
    bool bounded =
        within(parts, MOST_ROWS) && within(channels, MOST_CHANNELS) && within(bins, MOST_BINS);
    long c = channels, p = parts;
    if (sized(bounded, COUNT(a), a, (long[]){2 * p * c, p * bins, 2 * c * c * bins}))
        whitening_of(parts, channels, bins, coherence, a[0].buf, a[1].buf, a[2].buf);
    return released(COUNT(a), a);
}

static PyObject *py_noise_scores(PyObject *self, PyObject *arguments) {
    Py_buffer a[6];
    int parts, channels, bins;
    if (!PyArg_ParseTuple(arguments, "(ii)iy*y*y*y*y*w*", &parts, &channels, &bins, a, a + 1, a + 2,
                          a + 3, a + 4, a + 5))
        return NULL;
    bool bounded =
        within(parts, MOST_ROWS) && within(channels, MOST_CHANNELS) && within(bins, MOST_BINS);
    long c = channels, p = parts;
    if (sized(bounded, COUNT(a), a,
              (long[]){2 * c * c * bins, 2 * p * c, p * bins, 2 * c * bins, c * bins, 2 * p}))
        noise_scores(parts, channels, bins, a[0].buf, a[1].buf, a[2].buf, a[3].buf, a[4].buf,
                     a[5].buf);
    return released(COUNT(a), a);
}

static PyMethodDef METHODS[] = {
    {"mode_rows", py_mode_rows, METH_VARARGS, NULL},
    {"whitening", py_whitening, METH_VARARGS, NULL},
    {"noise_scores", py_noise_scores, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, .m_name = "_ringdown", .m_methods = METHODS};

PyMODINIT_FUNC PyInit__ringdown(void) { return PyModule_Create(&MODULE); }

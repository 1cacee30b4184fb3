// The entry points check every size, as the loops trust them.
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdlib.h>

#include "kernels.h"

#define COUNT(array) (int)(sizeof(array) / sizeof(*(array)))

// Scratch arrays are on the stack, where these take under 3 MB.
enum { MOST_BINS = 1 << 14, MOST_CHANNELS = 8, MOST_ROWS = 1024, MOST_UNKNOWNS = 4096 };
enum { MOST_DATA = 2 * MOST_BINS * MOST_CHANNELS, MOST_SAMPLES = 1 << 24 };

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

static double *zeros(size_t count) {
    double *scratch = calloc(count, sizeof(double));
    return scratch ? scratch : (double *)PyErr_NoMemory();
}

static void must_be_definite(bool is_definite) {
    if (!is_definite) PyErr_SetString(PyExc_ArithmeticError, "the rows are dependent");
}

static PyObject *py_inverse_root(PyObject *self, PyObject *arguments) {
    Py_buffer a[2];
    int size;
    double rounding;
    if (!PyArg_ParseTuple(arguments, "idy*w*", &size, &rounding, a, a + 1)) return NULL;
    if (sized(within(size, MOST_UNKNOWNS), COUNT(a), a, (long[]){size, (long)size * size}))
        must_be_definite(inverse_root(size, size, rounding, a[0].buf, a[1].buf));
    return released(COUNT(a), a);
}

static PyObject *py_regression(PyObject *self, PyObject *arguments) {
    Py_buffer a[5];
    int unknowns, count;
    double rounding, *scratch = NULL;
    if (!PyArg_ParseTuple(arguments, "(ii)dy*y*y*y*w*", &unknowns, &count, &rounding, a, a + 1,
                          a + 2, a + 3, a + 4))
        return NULL;
    long n = unknowns, m = count;
    if (sized(within(unknowns, MOST_UNKNOWNS) && within(count, MOST_DATA), COUNT(a), a,
              (long[]){n * m, m, n, n, n * (n + m + 1) + 2 * m}) &&
        (scratch = zeros(regression_scratch(unknowns, count))))
        must_be_definite(regression(unknowns, count, rounding, a[0].buf, a[1].buf, a[2].buf,
                                    a[3].buf, scratch, a[4].buf));
    free(scratch);
    return released(COUNT(a), a);
}

static PyObject *py_bends(PyObject *self, PyObject *arguments) {
    Py_buffer a[3];
    int rows, count;
    if (!PyArg_ParseTuple(arguments, "(ii)y*w*w*", &rows, &count, a, a + 1, a + 2)) return NULL;
    long r = rows;
    if (sized(count >= 2, COUNT(a), a, (long[]){r * count, r * (count - 2L), 3 * r}))
        bends(rows, count, a[0].buf, a[1].buf, a[2].buf);
    return released(COUNT(a), a);
}

static PyObject *py_tapered_sums(PyObject *self, PyObject *arguments) {
    Py_buffer a[4];
    int rows, count, waves;
    double *scratch = NULL;
    if (!PyArg_ParseTuple(arguments, "(ii)iy*y*y*w*", &rows, &count, &waves, a, a + 1, a + 2, a + 3))
        return NULL;
    long r = rows;
    if (sized(within(count, MOST_SAMPLES) && within(waves, MOST_ROWS), COUNT(a), a,
              (long[]){r * count, waves, waves, 2 * r * waves}) &&
        (scratch = zeros(3L * count)))
        tapered_sums(rows, count, waves, a[0].buf, a[1].buf, a[2].buf, scratch, a[3].buf);
    free(scratch);
    return released(COUNT(a), a);
}

static PyObject *py_checksum(PyObject *self, PyObject *content) {
    Py_buffer bytes;
    if (PyObject_GetBuffer(content, &bytes, PyBUF_SIMPLE)) return NULL;
    unsigned crc = checksum(bytes.buf, bytes.len);
    PyBuffer_Release(&bytes);
    return PyLong_FromLong(crc);
}

static PyMethodDef METHODS[] = {
    {"mode_rows", py_mode_rows, METH_VARARGS, NULL},
    {"whitening", py_whitening, METH_VARARGS, NULL},
    {"noise_scores", py_noise_scores, METH_VARARGS, NULL},
    {"inverse_root", py_inverse_root, METH_VARARGS, NULL},
    {"regression", py_regression, METH_VARARGS, NULL},
    {"bends", py_bends, METH_VARARGS, NULL},
    {"tapered_sums", py_tapered_sums, METH_VARARGS, NULL},
    {"checksum", py_checksum, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, .m_name = "_kernels", .m_methods = METHODS};

PyMODINIT_FUNC PyInit__kernels(void) {
    prepare_checksum();
    return PyModule_Create(&MODULE);
}

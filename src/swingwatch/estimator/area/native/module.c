// The Python entry points. They check every size, as the rest trusts them.
#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "ringdown.h"

static const double LONGEST_SPAN_S = 600;  // the search for a hidden blow counts its half seconds

typedef struct {
    Spectrum spectrum;
    Tuning how;
    Complex poles[MAX_POLES];
    int pole_count;
    Complex values[MAX_BINS * MAX_CHANNELS], s[MAX_BINS], background[MAX_TERMS * MAX_BINS];
} Problem;

// Copies bytes that hold from 1 to `most` items, and returns their number; 0 if they do not.
static int unpack(PyObject *bytes, void *to, size_t item_size, int most) {
    size_t size = (size_t)PyBytes_Size(bytes);
    if (!item_size || size % item_size || size / item_size > (size_t)most) return 0;
    memcpy(to, PyBytes_AsString(bytes), size);
    return (int)(size / item_size);
}

static bool read_problem(PyObject *packed, Problem *problem) {
    PyObject *values, *s, *background, *how, *poles;
    Spectrum *spectrum = &problem->spectrum;
    *spectrum =
        (Spectrum){.values = problem->values, .s = problem->s, .background = problem->background};
    if (!PyArg_ParseTuple(packed, "SSSdSS", &values, &s, &background, &spectrum->span_s, &how,
                          &poles))
        return false;
    spectrum->bins = unpack(s, problem->s, sizeof(Complex), MAX_BINS);
    size_t term_size = sizeof(Complex) * spectrum->bins;
    spectrum->channels = unpack(values, problem->values, term_size, MAX_CHANNELS);
    spectrum->terms = unpack(background, problem->background, term_size, MAX_TERMS);
    problem->pole_count = unpack(poles, problem->poles, sizeof(Complex), MAX_POLES);
    bool timed = spectrum->span_s > 0 && spectrum->span_s <= LONGEST_SPAN_S;
    if (timed && spectrum->channels && spectrum->terms >= FIXED_TERMS && problem->pole_count &&
        unpack(how, &problem->how, sizeof(Tuning), 1))
        return true;
    PyErr_SetString(PyExc_ValueError, "the spectrum, the tuning or the poles have a wrong size");
    return false;
}

static bool open_for(Regression *fit, const Spectrum *spectrum, int poles) {
    int channels = spectrum->channels;
    int unknowns = (2 * poles + spectrum->terms) * channels + 2 + 2 * poles;
    return regression_open(fit, 2 * spectrum->bins * channels, unknowns);
}

static PyObject *py_refine(PyObject *self, PyObject *arguments) {
    PyObject *packed;
    Problem problem;
    Model model = {.variance = 1};
    Regression fit;
    if (!PyArg_ParseTuple(arguments, "O!d", &PyTuple_Type, &packed, &model.blow.expected_ago_s) ||
        !read_problem(packed, &problem))
        return NULL;
    const Spectrum *spectrum = &problem.spectrum;
    if (!open_for(&fit, spectrum,
                  problem.pole_count + (int)clamp(problem.how.births, 0, MAX_POLES)))
        return PyErr_NoMemory();
    model.count = problem.pole_count;
    EACH(k, model.count) model.modes[k].pole = problem.poles[k];
    refine(&model, spectrum, &fit, &problem.how);
    double hidden_at_s, hidden_score = hidden_blow(&model, spectrum, &fit, &hidden_at_s);
    Complex table[model.count][3 + spectrum->channels];
    EACH(k, model.count) {
        const Mode *mode = &model.modes[k];
        Complex pole = mode->pole + mode->step;
        double decay_variance;
        table[k][0] = own_pole(mode, &decay_variance);
        table[k][1] = sqrt(decay_variance * model.variance);
        table[k][2] = noise_near(&model, spectrum, &fit, pole);
        EACH(c, spectrum->channels)
            table[k][3 + c] = mode->residue[c] / folded(pole, spectrum->span_s);
    }
    regression_close(&fit);
    if (fit.failed) Py_RETURN_NONE;
    return Py_BuildValue("y#y#ddd", &model, sizeof model, table, sizeof table,
                         noise_density(&model, spectrum), hidden_at_s, hidden_score);
}

static PyObject *py_quadratic(PyObject *self, PyObject *arguments) {
    PyObject *packed, *state;
    Problem problem;
    Model model;
    Regression fit;
    if (!PyArg_ParseTuple(arguments, "O!S", &PyTuple_Type, &packed, &state) ||
        !read_problem(packed, &problem))
        return NULL;
    if (!unpack(state, &model, sizeof model, 1) || model.count < 1 || model.count > MAX_POLES)
        return PyErr_Format(PyExc_ValueError, "that is no fitted model");
    int planned = problem.pole_count;
    double variance = model.variance;
    replan(&model, problem.poles, planned);
    if (!open_for(&fit, &problem.spectrum, model.count)) return PyErr_NoMemory();
    fit_residues(&model, &problem.spectrum, &fit, &problem.how);
    fit_step(&model, &problem.spectrum, &fit, &problem.how);
    int unknowns[2 * planned];
    // The steps' covariance, the steps, and how far from the plan's poles they start.
    double table[2 * planned + 2][2 * planned];
    EACH(i, 2 * planned)
        unknowns[i] = fit.count - (i < planned ? 2 : 1) * model.count + i % planned;
    EACH(i, 2 * planned) {
        EACH(j, 2 * planned)
            table[i][j] = regression_covariance(&fit, unknowns[i], unknowns[j], fit.count);
        table[2 * planned][i] = fit.solution[unknowns[i]];
        Complex offset = model.modes[i % planned].pole - problem.poles[i % planned];
        table[2 * planned + 1][i] = i < planned ? creal(offset) : cimag(offset);
    }
    regression_close(&fit);
    if (fit.failed) Py_RETURN_NONE;
    return Py_BuildValue("y#dd", table, sizeof table, USUAL_STEP_RAD_S, variance);
}

static PyMethodDef METHODS[] = {
    {"refine", py_refine, METH_VARARGS, NULL},
    {"quadratic", py_quadratic, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, .m_name = "_ringdown", .m_methods = METHODS};

// Scipy publishes its routines to compiled code as capsules. NULL comes with an exception.
static void *routine(const char *module_name, const char *name) {
    PyObject *module = PyImport_ImportModule(module_name);
    PyObject *table = module ? PyObject_GetAttrString(module, "__pyx_capi__") : NULL;
    PyObject *capsule = table ? PyMapping_GetItemString(table, name) : NULL;
    void *found = capsule ? PyCapsule_GetPointer(capsule, PyCapsule_GetName(capsule)) : NULL;
    Py_XDECREF(capsule);
    Py_XDECREF(table);
    Py_XDECREF(module);
    return found;
}

PyMODINIT_FUNC PyInit__ringdown(void) {
    bool found = (algebra.dgemm = routine("scipy.linalg.cython_blas", "dgemm")) &&
                 (algebra.dtrmm = routine("scipy.linalg.cython_blas", "dtrmm")) &&
                 (algebra.dpotrf = routine("scipy.linalg.cython_lapack", "dpotrf")) &&
                 (algebra.dtrtri = routine("scipy.linalg.cython_lapack", "dtrtri"));
    return found ? PyModule_Create(&MODULE) : NULL;
}

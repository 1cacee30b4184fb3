// Makes a Python module of the kernels in one C file, and checks the types of their arguments.
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include "kernels.h"

enum { MOST_KERNELS = 32, MOST_ARGUMENTS = 32, MOST_ITEMS = 1 << 30 };

static struct {
    PyMethodDef method;
    const char *types;
    size_t size;
    Kernel *kernel;
} listed[MOST_KERNELS];
static long listed_count;

double refuse(const char *condition) {
    PyErr_Format(PyExc_ValueError, "an argument has a wrong size or type: need %s", condition);
    return 0;
}

void *room_for(long count, size_t size) {
    void *room = count >= 0 && count <= MOST_ITEMS ? malloc(count * size + 1) : NULL;
    return room ? room : PyErr_NoMemory();
}

static bool is_of(char type, const Py_buffer *view) {
    const char *format = view->format;
    switch (type) {
        case 'b': return view->itemsize == 1;
        case 'i': return view->itemsize == sizeof(long) && (*format == 'l' || *format == 'q');
        case 'r': return *format == 'f' || *format == 'd';
        case 'z': return format[0] == 'Z' && format[1] == 'd';
        case 'c': return format[0] == 'Z' && format[1] == 'f';
        default: return *format == type;
    }
}

static PyObject *call(PyObject *number, PyObject *const *given, Py_ssize_t count) {
    long which = PyLong_AsLong(number), held = 0;
    const char *types = listed[which].types;
    Py_buffer views[MOST_ARGUMENTS];
    Array arguments[MOST_ARGUMENTS];
    char *next = (char *)arguments;
    if (count > MOST_ARGUMENTS || count != (long)strcspn(types, ">")) refuse(types);
    for (long at = 0; at < count && !PyErr_Occurred(); at++) {
        char type = types[at] | ('a' - 'A');
        int flags = PyBUF_ND | PyBUF_FORMAT | (type == types[at] ? 0 : PyBUF_WRITABLE);
        if (type == 'x') {
            next = mempcpy(next, &(double){PyFloat_AsDouble(given[at])}, sizeof(double));
        } else if (type == 'n') {
            next = mempcpy(next, &(long){PyLong_AsLong(given[at])}, sizeof(long));
        } else if (!PyObject_GetBuffer(given[at], views + held, flags)) {
            Py_buffer *view = views + held++;
            long columns = view->ndim ? view->shape[view->ndim - 1] : 1;
            Array array = {{view->buf}, 0, 1, columns, *view->format == 'f'};
            EACH(axis, view->ndim - 1) array.rows *= view->shape[axis];
            array.count = array.rows * array.columns;
            if (!is_of(type, view) || array.count > MOST_ITEMS) refuse(types);
            next = mempcpy(next, &array, sizeof array);
        }
    }
    if (!PyErr_Occurred() && next != (char *)arguments + listed[which].size) refuse(types);
    double result = PyErr_Occurred() ? 0 : listed[which].kernel(arguments);
    EACH(i, held) PyBuffer_Release(views + i);
    if (PyErr_Occurred()) return NULL;
    if (!types[count]) return Py_NewRef(Py_None);
    return types[count + 1] == 'n' ? PyLong_FromDouble(result) : PyFloat_FromDouble(result);
}

void enlist(const char *name, const char *types, size_t size, Kernel *kernel) {
    if (listed_count == MOST_KERNELS) abort();
    PyMethodDef method = {name, (PyCFunction)(void (*)(void))call, METH_FASTCALL, NULL};
    listed[listed_count++] = (typeof(*listed)){method, types, size, kernel};
}

// setup.py defines MODULE_NAME and MODULE_INIT.
PyMODINIT_FUNC MODULE_INIT(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = MODULE_NAME};
    PyObject *module = PyModule_Create(&definition);
    for (long which = 0; module && which < listed_count; which++) {
        PyMethodDef *method = &listed[which].method;
        PyObject *number = PyLong_FromLong(which);
        PyObject *function = number ? PyCFunction_New(method, number) : NULL;
        if (PyModule_AddObjectRef(module, method->ml_name, function)) Py_CLEAR(module);
        Py_XDECREF(number);
        Py_XDECREF(function);
    }
    return module;
}

// Loops that Python or numpy runs slowly. They decide nothing. Each C file here but module.c is
// one Python module, with its type stubs beside it, and tests hold each kernel to plain numpy.
#pragma once
#include <complex.h>
#include <math.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>

#define EACH(index, count) for (long index = 0; index < (count); index++)
#define SIMD(...) _Pragma(TEXT(omp simd __VA_ARGS__))
#define TEXT(...) #__VA_ARGS__

// The loader picks the widest vectors that the processor has.
#if defined(__x86_64__) && defined(__GLIBC__)
#define WIDE __attribute__((target_clones("arch=x86-64-v3", "default")))
#else
#define WIDE
#endif

// A helper gets the wide vectors only inside its caller.
#define INLINE static inline __attribute__((always_inline))

typedef double complex Complex;
typedef double Lanes __attribute__((vector_size(32), aligned(8), may_alias));

// A contiguous array. The letters are those of a kernel's `types`, with a capital if it is written.
typedef struct {
    union {
        void *any;
        double *d;
        Complex *z;
        float *f;
        float complex *c;
        long *i;
        unsigned char *b;  // bytes or flags
    };
    long count, rows, columns;  // of items. `columns` is the last axis, and `rows` all the others.
    bool is_single;
} Array;

// The letter r takes either f or d. This runs a block with `own` at that item, in its precision.
#define IN_ITS_PRECISION(array, at, ...)      \
    if ((array).is_single) {                  \
        const float *own = (array).f + (at);  \
        __VA_ARGS__                           \
    } else {                                  \
        const double *own = (array).d + (at); \
        __VA_ARGS__                           \
    }

typedef double Kernel(const void *arguments);
void enlist(const char *name, const char *types, size_t size, Kernel *kernel);

// Defines a kernel, whose body finds its arguments in `a`. `types` has a letter for each: an
// Array's, x for a double or n for a long. If it ends in >x or >n, Python gets what is returned.
#define KERNEL(name, types, ...)                                                   \
    struct name {                                                                  \
        __VA_ARGS__;                                                               \
    };                                                                             \
    WIDE static double name##_kernel(const struct name a);                         \
    static double name##_entry(const void *arguments) {                            \
        return name##_kernel(*(const struct name *)arguments);                     \
    }                                                                              \
    __attribute__((constructor)) static void name##_enlist(void) {                 \
        enlist(#name, types, sizeof(struct name), name##_entry);                   \
    }                                                                              \
    WIDE static double name##_kernel(const struct name a)

// A kernel checks each length and index that its loops trust. Python gets a ValueError.
double refuse(const char *condition);
#define NEED(condition) \
    if (!(condition)) return refuse(#condition)

// Room for `count` items, not zeroed, until the end of the block.
void *room_for(long count, size_t size);
static inline void give_back(void *pointer) { free(*(void **)pointer); }
#define SCRATCH(type, name, count)                                                  \
    __attribute__((cleanup(give_back))) type *name = room_for(count, sizeof(type)); \
    if (!name) return 0

INLINE double norm2(Complex z) { return creal(z) * creal(z) + cimag(z) * cimag(z); }
INLINE double larger(double one, double other) { return one > other ? one : other; }
INLINE double lesser(double one, double other) { return one < other ? one : other; }

INLINE double dot(long count, const double *one, const double *other) {
    Lanes parts[4] = {0};
    for (; count >= 16; count -= 16, one += 16, other += 16)
        EACH(part, 4) parts[part] += ((Lanes *)one)[part] * ((Lanes *)other)[part];
    Lanes all = parts[0] + parts[1] + (parts[2] + parts[3]);
    double sum = all[0] + all[1] + (all[2] + all[3]);
    EACH(k, count) sum += one[k] * other[k];
    return sum;
}

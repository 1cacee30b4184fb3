// Lays a fitted model out by the poles of a coordinator's plan.
#include "ringdown.h"

static const double SAME_MODE_RAD_S = 0.4;  // between a pole and the plan's pole that replaces it
static const double OFF_THE_BINS = 1e-6;  // an undamped pole exactly on a bin would divide by zero

static int nearest_to(Complex pole, const Complex *poles, int count) {
    int nearest = 0;
    EACH(k, count)
        if (norm2(poles[k] - pole) < norm2(poles[nearest] - pole)) nearest = k;
    return nearest;
}

// Puts a mode for each of the plan's poles first: the area's own if it has that one, or else a
// new one at the plan's pole. Its other modes follow.
void replan(Model *model, const Complex *plan, int count) {
    take_steps(model);
    const Model own = *model;
    Complex own_poles[MAX_POLES];
    int claims[MAX_POLES] = {0}, claimed[MAX_POLES];
    EACH(k, own.count) own_poles[k] = own.modes[k].pole;
    EACH(p, count) {
        claimed[p] = nearest_to(plan[p], own_poles, own.count);
        claims[claimed[p]] += cabs(own_poles[claimed[p]] - plan[p]) < SAME_MODE_RAD_S;
    }
    model->count = 0;
    EACH(p, count) {
        Mode *mode = &model->modes[model->count++];
        *mode = own.modes[claimed[p]];
        bool same = claims[claimed[p]] == 1 && cabs(mode->pole - plan[p]) < SAME_MODE_RAD_S;
        if (!same) mode->pole = plan[p] - OFF_THE_BINS;
        mode->pull = 0;
    }
    EACH(k, own.count)
        if (!claims[k] && model->count < MAX_POLES) model->modes[model->count++] = own.modes[k];
}

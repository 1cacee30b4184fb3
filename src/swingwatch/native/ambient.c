// The loops of the ambient series. ambient.pyi says what each computes.
#include "kernels.h"

KERNEL(filtered, "ddD", Array padded, filters, out) {
    long areas = a.padded.rows, outputs = a.filters.columns, ticks = a.out.columns;
    NEED(areas && a.filters.rows % areas == 0 && a.out.rows == outputs && ticks % 20 == 0);
    long lags = a.filters.rows / areas;
    NEED(a.padded.columns == ticks + lags - 1);
    EACH(block, ticks / 20) EACH(output, outputs) {
        Lanes sums[5] = {0};
        EACH(area, areas) EACH(lag, lags) {
            const Lanes *past = (Lanes *)(a.padded.d + area * a.padded.columns + 20 * block + lag);
            EACH(k, 5) sums[k] += a.filters.d[(lag * areas + area) * outputs + output] * past[k];
        }
        EACH(k, 5) ((Lanes *)(a.out.d + output * ticks + 20 * block))[k] = sums[k];
    }
    return 0;
}

enum { MOST_MODES = 8 };  // they move along the chain together, as one vector

KERNEL(forward, "ddidddxxxDD", Array pieces, decays, links, shares, leaps, spans;
       double piece_s, floor, wander; Array masses, shifts) {
    long modes = a.decays.rows, levels = a.decays.columns, states = 2 * levels, size = 2 * modes + 1;
    NEED(modes <= MOST_MODES && a.pieces.count == a.spans.count * size * size);
    NEED(a.masses.count == states * 2 * modes && a.shifts.count == 3 * modes);
    NEED(a.leaps.count == 3 * states && a.shares.count == a.links.count);
    EACH(k, a.links.count) NEED(a.links.i[k] >= 0 && a.links.i[k] < states);
    SCRATCH(double, room, states * 4 * MOST_MODES);
    double(*now)[2][MOST_MODES] = memset(room, 0, states * sizeof *now), *shifts = a.shifts.d;
    double(*restrict next)[2][MOST_MODES] = now + states;
    EACH(s, states) EACH(k, 2) EACH(m, modes) now[s][k][m] = a.masses.d[(k * modes + m) * states + s];
    EACH(p, a.spans.count) {
        const double *piece = a.pieces.d + p * size * size;
        double pulls[2 * MOST_MODES], owns[2 * MOST_MODES];
        EACH(k, 2 * modes) {
            const double *row = piece + (k + 1) * size + 1;
            owns[k] = row[k], pulls[k] = row[-1] - dot(2 * modes, row, shifts) + row[k] * shifts[k];
        }
        memset(next, 0, states * sizeof *next);
        EACH(link, a.links.count / 2) {
            Lanes *from = (Lanes *)now[a.links.i[2 * link]], *to = (Lanes *)next[a.links.i[2 * link + 1]];
            EACH(k, 4) to[k] += a.shares.d[2 * link + k / 2] * from[k];
        }
        EACH(m, modes) {
            double age = 0, leapt = 0, total = 0, mean = 0, *variance = shifts + 2 * modes + m;
            EACH(s, states) age += now[s][1][m];
            EACH(s, states) leapt += now[s][0][m] * a.leaps.d[(1 + (age < a.spans.d[p])) * states + s];
            EACH(level, levels) {
                double decay = a.decays.d[m * levels + level];
                now[level][0][m] = decay * (pulls[2 * m] - owns[2 * m] * decay / 2);
            }
            double best = -INFINITY;
            EACH(level, levels) best = larger(best, now[level][0][m]);
            EACH(level, levels) {
                double gain = exp(now[level][0][m] - best) + a.floor;
                for (long s = level; s < states; s += levels) {
                    double chance = next[s][0][m] = (next[s][0][m] + leapt * a.leaps.d[s]) * gain;
                    next[s][1][m] *= gain, total += chance, mean += chance * a.decays.d[m * levels + level];
                }
            }
            EACH(s, states) now[s][0][m] = next[s][0][m] * (1 / total);
            EACH(s, states) now[s][1][m] = next[s][1][m] * (1 / total) + a.piece_s * now[s][0][m];
            *variance = 1 / (1 / (*variance + a.wander) + owns[2 * m + 1]), shifts[2 * m] = mean / total;
            shifts[2 * m + 1] += *variance * (pulls[2 * m + 1] - owns[2 * m + 1] * shifts[2 * m + 1]);
        }
    }
    EACH(s, states) EACH(k, 2) EACH(m, modes) a.masses.d[(k * modes + m) * states + s] = now[s][k][m];
    return 0;
}

KERNEL(symmetrised, "zzzzdiD", Array shapes, responses, others, follows, scales, picks, out) {
    long bins = a.follows.count, *pick = a.picks.i;
    NEED(a.scales.count == 2 * bins && a.out.count == a.picks.count / 3 * 4 * bins);
    NEED(a.shapes.columns == 2 && a.responses.columns == bins && a.others.columns == bins);
    for (double *restrict out = a.out.d; out < a.out.d + a.out.count; out += 4 * bins, pick += 3) {
        NEED((pick[0] | pick[1] | pick[2]) >= 0 && pick[0] < a.shapes.rows);
        NEED(pick[1] < a.responses.rows && pick[2] < a.others.rows / 2);
        const Complex *response = a.responses.z + pick[1] * bins, *b = a.others.z + 2 * pick[2] * bins;
        Complex own = a.shapes.z[2 * pick[0]], partner = a.shapes.z[2 * pick[0] + 1];
#pragma GCC ivdep
        EACH(k, bins) {
            Complex a0 = own * response[k], a1 = (partner - a.follows.z[k] * own) * response[k];
            Complex b0 = b[k], b1 = b[bins + k] - a.follows.z[k] * b0;
            double s0 = a.scales.d[k], s1 = a.scales.d[bins + k];
            Complex cross = (a1 * conj(b0) + b1 * conj(a0)) * (M_SQRT2 * s0 * s1);
            out[k] = 2 * s0 * s0 * creal(a0 * conj(b0)), out[bins + k] = 2 * s1 * s1 * creal(a1 * conj(b1));
            out[2 * bins + k] = creal(cross), out[3 * bins + k] = cimag(cross);
        }
    }
    return 0;
}

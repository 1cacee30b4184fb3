// Sums for a vote's error, check and size, and the leader's tallies. votes.pyi states each.
#include "dense.h"

KERNEL(smoothed, "zxxddD", Array poles; double span, reach; Array powers, freedoms, means) {
    NEED(a.powers.count <= a.freedoms.count && a.means.count == a.poles.count);
    EACH(k, a.poles.count) {
        double power = 0, freedom = 0;
        EACH(b, a.powers.count) {
            double apart = (2 * M_PI / a.span * (b + 1) - cimag(a.poles.z[k])) / a.reach;
            double weight = exp(-0.5 * apart * apart);
            power += weight * a.powers.d[b], freedom += weight * a.freedoms.d[b];
        }
        a.means.d[k] = power / freedom;
    }
    return 0;
}

KERNEL(wander, "zzdD", Array poles, sizes, times, moves) {
    long count = a.times.count;
    NEED(a.sizes.count == 2 * a.poles.count && a.moves.count == a.poles.count);
    SCRATCH(double, energies, count);
    EACH(k, a.poles.count) {
        double energy = 0, moment = 0, weight = 0, all = 0, square = 0;
        EACH(j, count) energy += energies[j] = exp(2 * creal(a.poles.z[k]) * a.times.d[j]);
        EACH(j, count) moment += energies[j] * a.times.d[j] / energy;
        Complex mean = 0;
        EACH(j, count) {
            double t = a.times.d[j];
            Complex move = 2 * t * a.sizes.z[2 * k] + 3 * t * t * a.sizes.z[2 * k + 1];
            all += weight += energies[j] * (moment - t);
            mean += weight * move, square += weight * norm2(move);
        }
        a.moves.d[k] = sqrt(fabs(square / all - norm2(mean / all)));
    }
    return 0;
}

KERNEL(mean_odds, "dddD", Array scores, likeliest, tried, odds) {
    long modes = a.odds.count, each = a.tried.columns;
    NEED(a.scores.columns == modes && a.likeliest.count == a.scores.count && a.tried.rows == modes);
    EACH(k, modes) {
        double sum = 0, count = 0;
        EACH(moment, a.scores.rows)
            EACH(j, each) {
                double size = a.tried.d[k * each + j], score = a.scores.d[moment * modes + k];
                double share = size / a.likeliest.d[moment * modes + k];
                if (size > 0) sum += exp(lesser(100, score * share * (1 - share / 2))), count++;
            }
        a.odds.d[k] = sum / larger(count, 1);
    }
    return 0;
}

KERNEL(largest, "ddxn>x", Array signals, taper; double turn; long stride) {
    long length = a.taper.count, m = padded(length);
    NEED(a.stride > 0 && length <= a.signals.columns);
    ZEROS(double, terms, 2 * PANEL * m);
    double *weighted = terms + PANEL * m, gram[PANEL * PANEL] = {0}, root[PANEL * PANEL] = {0};
    Complex wave = 1, turn = cexp(I * a.turn);
    EACH(k, length) {
        double place = 2.0 * k / length - 1;
        double own[] = {creal(wave), cimag(wave), 1, place, place * place};
        EACH(i, 5) terms[i * m + k] = own[i], weighted[i * m + k] = own[i] * a.taper.d[k];
        wave *= turn;
    }
    products(5, 5, m, terms, weighted, gram);
    if (!orthonormalise(5, gram, (double[5]){0}, m, weighted, root)) return NAN;
    double *taps = memset(terms, 0, 2 * m * sizeof(double)), most = 0;
    EACH(i, 5)
        EACH(part, 2) add_times(m, root[i * PANEL + part], weighted + i * m, taps + part * m);
    EACH(row, a.signals.rows)
        for (long first = 0; first + length <= a.signals.columns; first += a.stride) {
            const double *own = a.signals.d + row * a.signals.columns + first;
            most = larger(most, norm2(CMPLX(dot(length, taps, own), dot(length, taps + m, own))));
        }
    return sqrt(most);
}

KERNEL(ranked, "iiiiI", Array first, beyond, ticks, ranks, places) {
    enum { BLOCK = 32 };
    long count = a.first.count;
    NEED(a.beyond.count == count && a.ranks.columns == a.ticks.count);
    NEED(a.places.count == a.ranks.count);
    EACH(n, a.ranks.count) {
        long tick = a.ticks.i[n % a.ticks.count], left = a.ranks.i[n], at = 0;
        for (; at + BLOCK <= count; at += BLOCK) {
            long cast = 0;
            EACH(k, BLOCK) cast += (a.first.i[at + k] <= tick) & (tick < a.beyond.i[at + k]);
            if (cast > left) break;
            left -= cast;
        }
        while (at < count && (left -= a.first.i[at] <= tick && tick < a.beyond.i[at]) >= 0) at++;
        a.places.i[n] = at;
    }
    return 0;
}

KERNEL(within, "ddxI", Array normals, points; double reach; Array counts) {
    long count = a.points.columns;
    NEED(a.points.rows == 2 && a.normals.count == 2 * a.counts.count);
    EACH(line, a.counts.count) {
        double x = a.normals.d[2 * line], y = a.normals.d[2 * line + 1];
        long near = 0;
        EACH(k, count) near += fabs(x * a.points.d[k] + y * a.points.d[count + k]) <= a.reach;
        a.counts.i[line] = near;
    }
    return 0;
}

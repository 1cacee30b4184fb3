"""The days of `bench days`, cut short."""

from itertools import islice

from bench.days import cluster
from bench.days.score import entries
from bench.days.script import make_day


def day_warns(kind, seed, within_s=400):
    """Within that time of its change."""
    day = make_day(kind, seed, 20)
    fits = islice(cluster.fits(day, 3600), 5 + within_s // 8)
    records = (cluster.solved(day, end, 3600, own) for end, own in fits)
    return any(entry.warns for record in records for entry in entries(record))

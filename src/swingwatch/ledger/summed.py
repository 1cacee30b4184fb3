"""Values that no chain vouches for: the alarm log and the catalogue. Each has a checksum under a
key of its own, unless release 0.5.0 or earlier wrote it."""

from swingwatch.archive.batch import digest_of
from swingwatch.ledger import keys
from swingwatch.ledger.chain import BrokenChain
from swingwatch.ledger.etcd import TIMEOUT_S, Etcd, Json, Outcome, Pair, delete, put, read

PREFIXES = keys.EVENTS, keys.SEGMENTS


def summed_put(key: bytes, value: bytes) -> list[Json]:
    return [put(key, value), put(keys.SUMS + key, digest_of(value))]


def summed_delete(key: bytes) -> list[Json]:
    return [delete(key), delete(keys.SUMS + key)]


def unmatched(pairs: list[Pair], sums: list[Pair]) -> set[bytes]:
    """The keys with only a value or only a checksum, as 0.5.0 leaves them. Raises BrokenChain."""
    digests = {each.key.removeprefix(keys.SUMS): each.value for each in sums}
    for pair in pairs:
        is_placed = (pair.version == 1) == (pair.create_revision == pair.mod_revision)
        if not is_placed or digests.get(pair.key) not in (None, digest_of(pair.value)):
            raise BrokenChain(f"{pair.key.decode(errors='replace')} is damaged")
    return {pair.key for pair in pairs} ^ digests.keys()


async def read_summed(
    etcd: Etcd, start: bytes, stop: bytes, timeout_s: float = TIMEOUT_S, **options: object
) -> list[Pair]:
    """Where a checksum is lacking, two members must give the same."""
    steps = [read(start, stop, **options), read(keys.SUMS + start, keys.SUMS + stop, **options)]
    if start.startswith(keys.EVENTS):  # the newest may be on a lone voter's disk only
        steps.append(read(keys.ALONE))

    def is_proved(outcome: Outcome) -> bool:
        return not unmatched(outcome.pairs(0), outcome.pairs(1))

    return (await etcd.agreed(steps, timeout_s, is_proved)).pairs(0)

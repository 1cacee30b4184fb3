"""Well-formed, extreme values of any message's type, and a count of the work that they cause."""

import asyncio
import math
import sys
from contextlib import contextmanager
from pathlib import Path

import msgspec
from msgspec import inspect as types

import swingwatch

SOURCE = str(Path(swingwatch.__file__).parent)
UNBOUNDED = 3000  # items or bytes, where a type sets no limit


class Extremes:
    """Gives plain lists and numbers, as the wire has them. `usual` has numbers that a node takes
    seriously, such as the time. `given` makes the fields of those names, half of the time."""

    def __init__(self, chance, usual, given=None):
        self._chance, self._usual, self._given = chance, usual, given or {}

    def encoded(self, kind, most_bytes):
        """One that its decoder accepts."""
        while True:
            self._items_left = most_bytes // 8
            payload = msgspec.msgpack.encode(self._value(types.type_info(kind), ""))
            try:
                if len(payload) <= most_bytes and msgspec.msgpack.decode(payload, type=kind):
                    return payload
            except msgspec.ValidationError:
                continue

    def _value(self, kind, name):
        choice = self._chance.choice
        is_leaf = isinstance(kind, types.BytesType | types.StrType)
        if is_leaf and name in self._given and self._chance.random() < 0.8:
            return self._given[name]()
        match kind:
            case types.UnionType():
                return self._value(choice(kind.types), name)
            case types.StructType():
                own = {f.encode_name: self._value(f.type, f.name) for f in kind.fields}
                return [kind.tag] * bool(kind.tag) + [*own.values()] if kind.array_like else own
            case types.TupleType():
                return [self._value(each, name) for each in kind.item_types]
            case types.ListType() | types.VarTupleType():
                count = min(self._length(kind), max(1, self._items_left))
                self._items_left -= 8 * count
                return [self._value(kind.item_type, name) for _ in range(count)]
            case types.BytesType():
                size = self._length(kind)
                return choice([self._chance.randbytes(size), b"\xff" * size, bytes(size)])
            case types.StrType():
                return choice("a\0\n=\U0001f600") * self._length(kind)
            case types.IntType():
                return int(self._number(kind, [-(2**63), 2**63 - 1]))
            case types.FloatType():
                return float(self._number(kind, [-math.inf, math.inf, math.nan, 1e308, 5e-324]))
            case types.LiteralType():
                return choice(kind.values)
            case types.BoolType():
                return choice([True, False])
            case types.NoneType():
                return None
        raise TypeError(f"{name} is of a type with no extremes: {kind}")

    def _length(self, kind):
        return self._chance.choice([0, 1, 2, kind.max_length or UNBOUNDED])

    def _number(self, kind, unbounded):
        low, high = kind.ge, kind.le if kind.lt is None else kind.lt - 1
        edges = [own for own in (low, high) if own is not None] or unbounded
        usual = [n for n in self._usual() if low is None or high is None or low <= n <= high]
        return self._chance.choice(self._chance.choice([edges, usual or edges, usual or edges]))


class Work:
    """Counts the lines of the package that this thread runs, between two calls of `begin`."""

    def __init__(self, most_lines):
        self.most_lines, self.longest, self.where, self._lines = most_lines, 0, "", 0

    def begin(self):
        self._lines = 0

    def _trace(self, frame, event, _):
        if not frame.f_code.co_filename.startswith(SOURCE):
            return None
        self._lines += 1
        if self._lines > self.longest:
            self.longest = self._lines
            if self._lines > self.most_lines:  # or the test might never end
                self.where = f"{frame.f_code.co_filename}:{frame.f_lineno}"
                raise AssertionError(f"over {self.most_lines} lines at once, in {self.where}")
        return self._trace

    @contextmanager
    def counted(self, monkeypatch):
        """Each callback of the event loop is counted apart."""
        run, tracer = asyncio.Handle._run, sys.gettrace()
        monkeypatch.setattr(asyncio.Handle, "_run", lambda handle: self.begin() or run(handle))
        sys.settrace(self._trace)
        try:
            yield self
        finally:
            sys.settrace(tracer)
        assert 0 < self.longest <= self.most_lines, self.where

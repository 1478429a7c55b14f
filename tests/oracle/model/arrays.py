"""Arrays: reading with borders, and storing."""

import numpy as np

from .numbers import Rounded
from .reductions import Keyed, total
from .space import Space, Unspecified, affordable, require

__all__ = ["Array"]


class Array:
    """The components of an element that is a small array or a record are further dimensions."""

    def __init__(self, ranges, convert, border=None, components=(), values=0, sparse=False):
        self.ranges = (*ranges, *map(range, components))
        self.convert, self.border, self.sparse = convert, border, sparse
        shape = tuple(map(len, self.ranges))
        affordable(shape)
        self.was_always_finite = True
        self._hold(np.broadcast_to(convert(values), shape))
        self.slack = None  # How far Tessel's elements may lie from these, once some are rounded.

    def with_border(self, border):
        if self.slack is not None:
            raise Unspecified("copies rounded values")
        return Array(self.ranges, self.convert, border, values=self.values)

    def assign(self, other):
        self._hold(other.with_border(None).values)
        self.slack = None

    def at(self, *subscripts):
        if self.slack is not None:
            raise Unspecified("reads rounded values")
        positions, inside = self._locate(subscripts)
        if self.border is None:
            require(inside, "reads outside an array")
        found = self.values[positions]
        if self.border is None or isinstance(self.border, str):
            return found
        return np.where(inside, found, self.convert(self.border))

    def store(self, subscripts, value):
        """Where indices meet, the last in row-major order wins."""
        targets = self._targets(subscripts)[Space.active]
        if isinstance(value, Rounded):
            value = self.convert(value)
            slack = np.zeros(self.values.shape) if self.slack is None else self.slack
            self.slack = _with_stored(slack, targets, value.slack)
            value = value.value
        self._hold(_with_stored(self.values, targets, self.convert(value)))

    def add(self, subscripts, value):
        """A scatter that adds: the updates of each element are summed, and then added to it."""
        if self.slack is not None:
            raise Unspecified("adds to rounded values")
        groups = Keyed(self._targets(subscripts), Space.active, None, self.values.shape)
        touched = groups.count() > 0
        sums = self.convert(np.asarray(total(groups, self.convert(value))))
        for part in np.real, np.imag:
            if (touched & (part(sums) == 0) & (part(self.values) == 0) & np.signbit(part(self.values))).any():
                raise Unspecified("the sign of a zero depends on grouping")
        self._hold(np.where(touched, self.values + sums, self.values))

    def _hold(self, values):
        """Values are replaced, but never changed. An array that is declared `sparse` holds no -0."""
        self.was_always_finite &= np.isfinite(values).all()
        self.values = np.where(values == 0, np.zeros_like(values), values) if self.sparse else values

    def _targets(self, subscripts):
        positions, inside = self._locate(subscripts)
        require(inside, "stores outside an array")
        return np.broadcast_to(np.ravel_multi_index(positions, self.values.shape), Space.active.shape)

    def _locate(self, subscripts):
        positions, inside = [], np.True_
        for subscript, axis in zip(subscripts, self.ranges, strict=True):
            position, between = np.divmod(np.asarray(subscript, np.int64) - axis.start, axis.step)
            inside = inside & (between == 0) & (position >= 0) & (position < len(axis))
            if self.border == "wrap":
                position = position % len(axis)
            elif self.border == "reflect":
                position = position % (2 * len(axis))
                position = np.minimum(position, 2 * len(axis) - 1 - position)
            positions.append(np.clip(position, 0, len(axis) - 1))
        return tuple(positions), inside


def _with_stored(old, targets, value):
    new = old.copy()
    new.reshape(-1)[targets] = np.broadcast_to(value, Space.active.shape)[Space.active]
    return new

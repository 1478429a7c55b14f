"""The library's reductions, each written once for all four forms.

A form is a way to group elements. It offers `reduce`, which folds each group with a NumPy ufunc.
A float result is exact if no order of adding can change it, and is otherwise `Rounded`.
"""

import math

import numpy as np

from .numbers import Rounded, f32, f64, make_complex
from .space import Space, Unspecified, each, once, only, require


class Groups:
    """`taken` marks the elements that count, and `index` is what a step would see as `index`."""

    def __init__(self, taken, index):
        self.taken, self.index = taken, index

    def reduce(self, ufunc, x, identity):
        x = np.asarray(x)
        identity = x.dtype.type(identity)
        return self.fold(ufunc, np.where(self.taken, x, identity), identity)

    def count(self, flags=True):
        return self.reduce(np.add, np.asarray(flags, np.int64), 0)


class Along(Groups):
    """The leading `rank` axes are reduced."""

    def __init__(self, taken, index, rank):
        super().__init__(taken, index)
        self.axes = tuple(range(rank))

    def fold(self, ufunc, x, identity):
        return ufunc.reduce(x, self.axes, x.dtype, initial=identity)

    def ordinals(self):
        shape = self.taken.shape
        lines = self.taken.reshape(math.prod(shape[: len(self.axes)]), *shape[len(self.axes) :])
        return np.cumsum(lines, 0).reshape(shape)

    def spread(self, results):
        return results


class Keyed(Groups):
    def __init__(self, keys, taken, index, shape):
        super().__init__(taken, index)
        self.keys, self.shape = np.broadcast_to(keys, taken.shape), shape

    def fold(self, ufunc, x, identity):
        results = np.full(self.shape, identity)
        ufunc.at(results.reshape(-1), self.keys[self.taken], x[self.taken])
        return results

    def ordinals(self):
        keys = self.keys[self.taken]
        order = np.argsort(keys, kind="stable")
        within = np.empty(keys.size, np.int64)
        within[order] = np.arange(keys.size) - np.searchsorted(keys[order], keys[order]) + 1
        ordinals = np.zeros(self.taken.shape, np.int64)
        ordinals[self.taken] = within
        return ordinals

    def spread(self, results):
        return results.reshape(-1)[self.keys]


class Prefixes(Groups):
    """A scan along one axis, or along all if `axis` is None."""

    def __init__(self, taken, index, axis, exclusive):
        super().__init__(taken, index)
        self.axis, self.exclusive = axis, exclusive

    def fold(self, ufunc, x, identity):
        lines, axis = (x.reshape(-1), 0) if self.axis is None else (x, self.axis)
        running = ufunc.accumulate(np.insert(lines, 0, identity, axis), axis, x.dtype)
        return np.delete(running, -1 if self.exclusive else 0, axis).reshape(x.shape)

    def ordinals(self):
        return np.cumsum(self.taken, self.axis).reshape(self.taken.shape)


def _position(ranges, indices):
    position = 0
    for axis, index in zip(ranges, indices):
        position = position * len(axis) + (index - axis.start) // axis.step
    return position


def _index(ranges, indices):
    return indices[0] if len(ranges) == 1 else _position(ranges, indices)


def along(reduction, ranges, mask, inputs):
    with each(*ranges) as indices, only(mask(*indices)):
        groups, values = Along(Space.active, _index(ranges, indices), len(ranges)), inputs(*indices)
    return reduction(groups, *values)


def whole(reduction, ranges, mask, inputs):
    with once():
        return along(reduction, ranges, mask, inputs)


def keyed(reduction, ranges, mask, inputs, key, targets):
    with once(), each(*ranges) as indices, only(mask(*indices)):
        keys, shape = key(*indices), tuple(map(len, targets))
        for k, axis in zip(keys, targets):
            require((k >= axis.start) & (k < axis.stop) & ((k - axis.start) % axis.step == 0), "a stray key")
        positions = np.where(Space.active, _position(targets, keys), 0)
        groups, values = Keyed(positions, Space.active, _index(ranges, indices), shape), inputs(*indices)
    return reduction(groups, *values)


def scan(reduction, ranges, mask, inputs, axis, exclusive):
    """The statement's own mask says only where the results are stored."""
    with once(), each(*ranges) as indices, only(mask(*indices)):
        index = _index(ranges, indices) if axis is None else indices[axis]
        groups, values = Prefixes(Space.active, index, axis, exclusive), inputs(*indices)
    return reduction(groups, *values)


def _exact_or_rounded(value, exact, slack):
    return value if np.all(exact) else Rounded(value, np.where(exact, 0, slack))


def _lowest_bit(x):
    """The largest power of two that divides each finite x, or infinity for 0."""
    fraction, exponent = np.frexp(x)
    digits = (fraction * 2.0**53).astype(np.int64)
    return np.where(x == 0, np.inf, np.ldexp((digits & -digits).astype(np.float64), exponent - 53))


def total(groups, x):
    x = np.asarray(x)
    if x.dtype.kind == "c":
        return make_complex(np.asarray(total(groups, x.real)), np.asarray(total(groups, x.imag)))
    if x.dtype.kind != "f":
        return groups.reduce(np.add, x.astype(np.int64), 0)
    value = (groups.reduce(np.add, x.astype(np.longdouble), 0) + 0).astype(x.dtype)
    finite = np.where(np.isfinite(x), x, 0).astype(np.float64)
    size, limits = groups.reduce(np.add, np.abs(finite), 0), np.finfo(x.dtype)
    if np.any(size > float(limits.max) / 2):
        raise Unspecified("overflow depends on grouping")
    # The spare bits keep a product exact too, however its factors are grouped.
    exact = size <= groups.reduce(np.minimum, _lowest_bit(finite), np.inf) / float(limits.eps) / 16
    # NumPy adds in pairs, so that the error of a long f32 sum hardly grows. Tessel must do as well.
    roundings = np.minimum(groups.count() + 2, 16 if x.dtype == np.float32 else np.inf)
    slack = roundings * (float(limits.eps) * size + float(limits.smallest_subnormal))
    return _exact_or_rounded(value, exact | ~np.isfinite(value), slack)


def dot(groups, x, y):
    return (f32 if np.asarray(x).dtype == np.float32 else f64)(total(groups, f64(x) * f64(y)))


def product(groups, x):
    x = np.asarray(x)
    if x.dtype.kind != "f":
        return groups.reduce(np.multiply, x.astype(np.int64), 1)
    ordinary = np.abs(np.where(np.isfinite(x) & (x != 0), x, 1)).astype(np.float64)
    bits = np.log2(ordinary / _lowest_bit(ordinary))
    if np.any(groups.reduce(np.add, bits, 0) > 20) or np.any(groups.reduce(np.add, abs(np.log2(ordinary)), 0) > 90):
        raise Unspecified("a product depends on grouping")
    return groups.reduce(np.multiply, x, 1)


def count(groups, flags):
    return groups.count(flags)


def some(groups, flags):
    return groups.count(flags) > 0


def every(groups, flags):
    return groups.count(~flags) == 0


def _largest(x):
    return np.inf if x.dtype.kind == "f" else np.iinfo(x.dtype).max


def _smallest(x):
    return -np.inf if x.dtype.kind == "f" else np.iinfo(x.dtype).min


def _extreme(ufunc, identity):
    """Which of two zeros it is depends on the order, so programs add 0 to it."""
    return lambda groups, x: groups.reduce(ufunc, x, identity(np.asarray(x)))


least, most = _extreme(np.minimum, _largest), _extreme(np.maximum, _smallest)


def nanmin(groups, x):
    return groups.reduce(np.fmin, x, np.nan)


def nanmax(groups, x):
    return groups.reduce(np.fmax, x, np.nan)


def skipping_nan(reduction):
    def skipping(groups, x):
        groups.taken = groups.taken & (x == x)
        return reduction(groups, x)

    return skipping


def max_abs(groups, x):
    return groups.reduce(np.maximum, np.abs(x).astype(np.float64), 0)


def ranked(larger, place, field):
    """The element at a place in order of value: NaN comes first, and a tie goes to the lowest index."""

    def reduction(groups, x):
        x, index = (np.broadcast_to(a, groups.taken.shape).reshape(-1) for a in (x, groups.index))
        descending = -x if x.dtype.kind == "f" else ~x
        order = np.lexsort((index, descending if larger else x, x == x))
        ranks = np.argsort(order).reshape(groups.taken.shape)
        best = groups.reduce(np.minimum, ranks, x.size)
        for _ in range(place):
            best = groups.reduce(np.minimum, np.where(ranks > groups.spread(best), ranks, x.size), x.size)
        if field == "index":
            return np.append(index[order], -1)[best]
        return np.append(x[order], x.dtype.type(_smallest(x) if larger else _largest(x)))[best]

    return reduction


def mean(groups, x):
    sums, n = total(groups, np.asarray(x, np.float64)), groups.count()
    if isinstance(sums, Rounded):
        return Rounded(sums.value / n, 2 * sums.slack / np.maximum(n, 1))
    return sums / n


def norm(groups, x):
    x = np.asarray(x, np.float64)
    if np.any((np.abs(x) > 1e150) & np.isfinite(x)) or np.any((np.abs(x) < 1e-150) & (x != 0)):
        raise Unspecified("squares overflow or underflow")
    squares = total(groups, x * x)
    if isinstance(squares, Rounded):
        value = np.sqrt(squares.value)
        return Rounded(value, np.nan_to_num(2 * squares.slack / value))
    return np.sqrt(squares)


def variance(groups, x):
    x, n = np.asarray(x, np.longdouble), groups.count()
    if np.any((np.abs(x) > 1e150) & np.isfinite(x)):
        raise Unspecified("squares overflow")
    squares = groups.reduce(np.add, x * x, 0)
    value = (squares / n - (groups.reduce(np.add, x, 0) / n) ** 2).astype(np.float64)
    return Rounded(value, 1e-14 * squares.astype(np.float64) + 1e-300)


def histogram(bins, low, high, which):
    """One count of it. The end bins take what lies beyond them."""
    inner_edges = np.linspace(low, high, bins + 1)[1:-1]
    return lambda groups, x: groups.count((np.searchsorted(inner_edges, x, "right") == which) & (x == x))


def residue(modulus, which):
    return lambda groups, x: groups.count(x % modulus == which)


def fingerprint(groups, x):
    """`hash = 31 * hash + x`, which tells any change of order. 31 has an inverse modulo 2^64."""
    inverse = np.uint64(pow(31, -1, 2**64))
    weights = np.power(np.array([inverse]), groups.ordinals().astype(np.uint64))
    sums = groups.reduce(np.add, np.asarray(x).astype(np.uint64) * weights, 0)
    scale = np.power(np.array([31], np.uint64), np.asarray(groups.count()).astype(np.uint64))
    return (sums * scale).reshape(np.shape(sums)).astype(np.int64)


def quantile(array, q, skipping_nan):
    values = array.at(*np.ix_(*array.ranges)).astype(np.float64)
    if np.isinf(values).any():
        raise Unspecified("NumPy interpolates infinities to NaN")
    value = (np.nanquantile if skipping_nan else np.quantile)(values, q)
    return Rounded(value, 4e-16 * np.nan_to_num(np.abs(values)).max())

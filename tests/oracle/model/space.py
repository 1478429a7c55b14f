"""The indices for which an expression is being evaluated.

A region is a tuple of Python ranges. Each index is a NumPy array along an axis of its own, so an
expression broadcasts over all of them. Indices that are opened later take the leading axes.
"""

import itertools
import math
from contextlib import contextmanager

import numpy as np


class Unspecified(Exception):
    """The manual leaves the result open, or the program would stop. Such a statement is drawn again."""


class Space:
    active = np.True_  # For each open index, whether masks and branches let it through.
    most_indices = 0  # Of one statement, which bounds its time.


def affordable(shape):
    if math.prod(max(length, 1) for length in shape) > Space.most_indices:
        raise Unspecified("too large")


@contextmanager
def _with_active(active):
    outer, Space.active = Space.active, active
    try:
        yield
    finally:
        Space.active = outer


@contextmanager
def each(*ranges):
    """Opens a region, and gives its indices."""
    outer = Space.active
    shape = tuple(map(len, ranges)) + outer.shape
    affordable(shape)
    with _with_active(np.broadcast_to(outer, shape)):
        yield [
            np.arange(r.start, r.stop, r.step).reshape((-1,) + (1,) * (len(shape) - 1 - d))
            for d, r in enumerate(ranges)
        ]


def only(condition):
    return _with_active(Space.active & condition)


def once():
    """For what is the same at every index."""
    return _with_active(np.True_)


def require(condition, reason):
    """Tessel may compute once, whatever the masks, what is the same at every index."""
    condition = np.asarray(condition)
    if not (condition if condition.ndim == 0 else (condition | ~Space.active).all()):
        raise Unspecified(reason)


def choose(condition, then, otherwise):
    """`if`: a branch is a function, since it may fail where it is not taken."""
    with only(condition):
        chosen = then()
    with only(~condition):
        return np.where(condition, chosen, otherwise())


def sliced(element, low, high):
    """A small array for each open index, along a new leading axis."""
    affordable((math.ceil((high - low) / 8), *Space.active.shape))
    return np.stack(np.broadcast_arrays(Space.active, *map(element, range(low, high)))[1:])


def update(old, new):
    """Assigns to a variable that has a value for each index."""
    return np.where(Space.active, new, old)


def repeat(condition):
    """`while`, with a condition that may differ by index."""
    outer = Space.active
    while True:
        Space.active = Space.active & condition()
        if not Space.active.any():
            break
        yield
    Space.active = outer


def count_to(ends):
    """`for`, with an end that may differ by index."""
    trips = itertools.count()
    for trip, _ in enumerate(repeat(lambda: next(trips) < ends)):
        yield np.int64(trip)


def leave(condition):
    """`if condition { break }`, directly inside one of those two loops."""
    Space.active = Space.active & ~condition

"""A case is a choice of sizes and data for a program. It runs the NumPy twin, a statement at a time."""

import math
import warnings
import zlib
from contextlib import nullcontext

import numpy as np

from . import model
from .model.subnormals import flushing_subnormals
from .scope import as_numpy

DTYPES = {"bool": np.bool_, "i32": np.int32, "int": np.int64, "f32": np.float32, "f64": np.float64, "c128": complex}

# Shares of nonzeros: on both sides of each threshold at which Tessel has chosen a storage format.
SHARES = [0, 0.004, 0.025, 0.04, 0.1, 0.2, 0.31, 0.36, 0.6]


def draw_sizes(random, scale):
    if scale == "small":
        return {name: random.choice([1, 2, 3, 3, 4, 5, 7]) for name in ("nx", "ny", "nz")}
    if scale == "medium":
        return {"nx": random.randint(8, 70), "ny": random.randint(8, 40), "nz": random.randint(2, 11)}
    if scale == "cube":
        return {"nx": random.randint(20, 70), "ny": random.randint(10, 50), "nz": random.choice([9, 17, 33, 70])}
    if scale == "vast":  # A product with a matrix of over 2^20 elements takes a path of its own.
        nx, ny = random.choice([(1030, 1030), (1024, 1024), (9000, 120)])
        return {"nx": nx, "ny": ny, "nz": 1}
    if scale == "wide":
        nx, ny = random.choice([(255, 256), (256, 256), (130, 600), (1030, 70), (100, 100)])
        return {"nx": nx, "ny": ny, "nz": random.randint(1, 2)}
    nx = random.choice([1023, 1025, 5000, 20011, 65535, 65536, 70001])
    return {"nx": nx, "ny": random.randint(1, 2 if nx > 30000 else 5), "nz": random.randint(1, 2)}


class Case:
    """`oddities` is the share of inputs that hold NaN, infinities or negative zeros.

    If the program `flushes` subnormal numbers, its inputs lie on both sides of the least normal one.
    """

    def __init__(self, seed, sizes, oddities, flushes):
        self.seed, self.sizes, self.oddities, self.flushes = seed, sizes, oddities, flushes
        self.inputs, self.mostly_zero, self.printed, self.outputs = {}, set(), [], {}
        self.names = vars(model) | sizes
        self.names.update(load=self.load, show=self.printed.append, output=self.outputs.__setitem__)

    def load(self, name):
        values = self.inputs[name]
        return values * values.dtype.type(1) if self.flushes else values

    def run(self, statements):
        model.Space.most_indices = max(400_000, math.prod(self.sizes.values()))
        for statement in statements:
            for array in statement.inputs:
                self.inputs[array.name] = self.draw_input(array)
                self.mostly_zero |= {array.name} if array.mostly_zero else set()
        with warnings.catch_warnings(), np.errstate(all="ignore"), flushing_subnormals() if self.flushes else nullcontext():
            warnings.simplefilter("ignore")
            exec(as_numpy(statements), self.names)

    def save(self):
        arrays = [(a, a.values, a.slack) for a in self.names.values() if isinstance(a, model.Array)]
        return dict(self.names), arrays, len(self.printed), set(self.inputs)

    def restore(self, saved):
        names, arrays, lines, inputs = saved
        model.Space.active = np.True_
        self.names.clear()
        self.names.update(names)
        for array, values, slack in arrays:
            array.values, array.slack = values, slack
        del self.printed[lines:]
        for name in set(self.inputs) - inputs:
            del self.inputs[name]

    def draw_input(self, array):
        """Most values are small multiples of 1/4, so that most sums are exact in any order."""
        random = np.random.default_rng([self.seed, zlib.crc32(array.name.encode())])
        shape = tuple(self.sizes[axis.count] for axis in array.axes) + array.components
        model.affordable(shape)
        dtype = DTYPES[array.type]
        values = random.integers(1, 12, shape) * random.choice([-1, 1], shape)
        if array.type == "bool":
            values = values > 0
        elif array.type[0] == "f":
            values = values / 4 if random.random() < 0.92 else 0.1 + random.random(shape) * random.integers(2)
        elif array.type[0] == "i" and random.random() < 0.2:
            values = values * 190_000_000 + 1  # Two of them overflow 32 bits.
        values = values.astype(dtype)
        if self.flushes and array.type[0] == "f":
            values *= np.finfo(dtype).tiny * dtype(random.choice([1, 2, 8]))
        if array.type == "c128":
            values.imag = random.integers(-3, 4, shape) / 2
        if array.type[0] in "fc" and random.random() < self.oddities:
            for odd in random.choice([np.nan, np.inf, -np.inf, -0.0], random.integers(1, 4)):
                values.reshape(-1)[random.integers(values.size, size=random.choice([1, 1, 3]))] = odd
        share = random.choice(SHARES) if array.mostly_zero else random.choice([0.8, 1])
        return np.where(self._pattern(random, shape, share), values, dtype(0))

    @staticmethod
    def _pattern(random, shape, share):
        """Scattered, banded or in uneven rows, since each is stored in its own way."""
        kind = random.integers(4) if len(shape) > 1 and share < 0.8 else 0
        rows = np.arange(shape[0]).reshape((-1,) + (1,) * (len(shape) - 1))
        if kind == 1:
            columns = np.arange(np.prod(shape[1:])).reshape(shape[1:])
            return np.abs(rows - columns) < share * columns.size / 2
        return random.random(shape) < share * (3 * random.random(rows.shape) ** 2 if kind == 2 else 1)

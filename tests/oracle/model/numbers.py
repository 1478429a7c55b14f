"""Conversions, and the operations that need more than NumPy's operators."""

import numpy as np

from .space import Unspecified, require


class Rounded(np.lib.mixins.NDArrayOperatorsMixin):
    """A value that is only known to within `slack`. It can be stored and printed, but not used."""

    def __init__(self, value, slack):
        self.value, self.slack = value, slack

    def __array__(self, *_, **__):
        raise Unspecified("uses a rounded value")

    __array_ufunc__ = __array__


def _to_float(dtype):
    def convert(x):
        if isinstance(x, Rounded):
            value = convert(x.value)
            return Rounded(value, x.slack + np.spacing(np.abs(np.nan_to_num(value))))
        return np.asarray(x).astype(dtype)

    return convert


def _to_integer(dtype):
    def convert(x):
        x, limits = np.asarray(x), np.iinfo(dtype)
        if x.dtype.kind != "f":
            return x.astype(dtype)
        x = x.astype(np.float64)
        inside = np.where(np.abs(x) < -float(limits.min), x, 0).astype(dtype)
        saturated = np.where(x <= float(limits.min), dtype(limits.min), inside)
        return np.where(x >= -float(limits.min), dtype(limits.max), saturated).astype(dtype)

    return convert


f32, f64, c128 = _to_float(np.float32), _to_float(np.float64), _to_float(complex)
i32, i64 = _to_integer(np.int32), _to_integer(np.int64)


def boolean(x):
    return np.asarray(x, dtype=bool)


def constant_product(x, y):
    """Integers wrap, but a constant that overflows is an error."""
    require(np.bool_(int(x) * int(y) == int(x * y)), "a constant overflows")
    return x * y


def divide_integers(x, y):
    require(y != 0, "divides by zero")
    return x // y


def remainder(x, y):
    require(y != 0, "divides by zero")
    return x % y


def minimum(x, y):
    """NumPy leaves open which of two zeros this is."""
    return np.where((y < x) | (y != y), y, x)


def maximum(x, y):
    return np.where((y > x) | (y != y), y, x)


def times(x, y):
    """NumPy's own complex product fuses multiply-adds, but only for some strides."""
    x, y = np.asarray(x), np.asarray(y)
    if not np.iscomplexobj(x):
        return x * y
    return make_complex(x.real * y.real - x.imag * y.imag, x.real * y.imag + x.imag * y.real)


def sparse_times(x, y, x_is_sparse, y_is_sparse):
    """The one departure from IEEE: a zero of an array that is declared `sparse` wins a product."""
    product = np.asarray(times(x, y))
    return np.where((x_is_sparse & (x == 0)) | (y_is_sparse & (y == 0)), np.zeros_like(product), product)


def elementary(function, x):
    """NumPy's own results are good to about four units in the last place."""
    x = np.asarray(x)
    value = function(x.astype(np.float64)).astype(x.dtype)
    return Rounded(value, 5 * np.abs(np.spacing(np.nan_to_num(value))))


def sign(x):
    """Unlike NumPy's, it keeps a negative zero."""
    return np.where(x == 0, x, np.sign(x))


def sign_bit(x):
    """`copysign(1, x)`, for which a NaN is positive."""
    return np.where(np.signbit(x) & (x == x), -1, 1).astype(x.dtype)


def fourier(function, array, dimension, part):
    x = array.at(*np.ix_(*array.ranges))
    dtype = np.float32 if x.dtype == np.float32 else np.float64
    spectrum = function(x, axis=dimension)
    size = np.abs(spectrum).max(dimension, keepdims=True)
    if not (np.abs(x.astype(np.float64)) < 1e25).all():
        raise Unspecified("what an overflow spoils depends on the algorithm")
    return Rounded(part(spectrum).astype(dtype), 20 * np.finfo(dtype).eps * size + np.finfo(dtype).tiny)


def repeated_rfft(x, axis):
    spectrum = np.fft.rfft(x, axis=axis)
    return np.take(spectrum, np.arange(x.shape[axis]), axis, mode="wrap")


def there_and_back(x, axis):
    return np.fft.irfft(np.fft.rfft(x, axis=axis), x.shape[axis], axis)


def make_complex(re, im):
    return np.stack(np.broadcast_arrays(re, im), -1).view(complex)[..., 0]


def real_minus_imag(z):
    z = np.asarray(z)
    return z.real - z.imag

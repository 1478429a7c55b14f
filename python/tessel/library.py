"""tessel.h, through ctypes, and NumPy's arrays in its terms."""
import ast
import ctypes
import functools
import math
import shutil
from ctypes import POINTER, c_char_p, c_int, c_int64, c_void_p

import numpy as np

from .command import companion, executable
from .errors import Error
from .values import as_array

WAITING, PRINTED = -1, -2
TYPES = [np.dtype(name) for name in ("f8", "f4", "i8", "i4", "c16", "c8", "?")]
OTHER = len(TYPES)
FORMATS = ["csr", "csc", "coo"]


class Array(ctypes.Structure):
    _fields_ = [("data", c_void_p), ("type", c_int), ("rank", c_int), ("shape", c_int64 * 16),
                ("is_column_major", c_int), ("item_bytes", c_int), ("description", c_char_p)]


class Sparse(ctypes.Structure):
    _fields_ = [("format", c_int), ("row_count", c_int64), ("column_count", c_int64),
                ("values", Array), ("rows", Array), ("columns", Array), ("first_index", c_int)]


class Result(ctypes.Structure):
    _fields_ = [("name", c_char_p), ("array", Array), ("step", c_int64), ("entries", c_int64), ("row_count", c_int64),
                ("rows", c_void_p), ("columns", c_void_p), ("is_declared_sparse", c_int)]


@functools.lru_cache
def load():
    command = shutil.which(executable())
    path = command and companion(command, 2, "lib", "libtessel.so")
    if not path:
        raise Error(f"cannot load Tessel's library: no lib/libtessel.so was installed with {executable()}")
    try:
        library = ctypes.CDLL(str(path))
    except OSError as error:
        raise Error(f"cannot load Tessel's library: {error}") from None
    library.tessel_new.restype = c_void_p
    for name, result, *parameters in [
            ("stop", None), ("free", None), ("clear", None), ("message", c_char_p), ("interface", c_char_p), ("is_running", c_int),
            ("put", c_int, c_char_p, POINTER(Array)), ("put_sparse", c_int, c_char_p, POINTER(Sparse)),
            ("begin_start", c_int, c_char_p, POINTER(c_char_p)), ("begin_call", c_int, c_char_p),
            ("begin_describe", c_int, c_char_p), ("wait", c_int, c_int), ("result_at", c_int, c_int, POINTER(Result))]:
        function = getattr(library, "tessel_" + name)
        function.restype, function.argtypes = result, [c_void_p, *parameters]
    return library


def to_array(value):
    """The structure keeps the elements alive."""
    array = as_array(value)
    if array.dtype.hasobject:
        raise TypeError(f"expected numbers, but found {type(value).__name__} with Python objects")
    if not array.flags.forc:
        array = np.ascontiguousarray(array)
    described = Array(array.ctypes.data, OTHER, array.ndim, array.shape, not array.flags.c_contiguous, array.itemsize,
                      repr(np.lib.format.dtype_to_descr(array.dtype)).encode())
    described.owner = array
    return described


def to_sparse(matrix):
    if matrix.format not in FORMATS:
        matrix = matrix.tocsr()
    places = ((matrix.row, matrix.col) if matrix.format == "coo" else
              (matrix.indptr, matrix.indices) if matrix.format == "csr" else (matrix.indices, matrix.indptr))
    parts = [to_array(part) for part in (matrix.data, *places)]
    described = Sparse(FORMATS.index(matrix.format), *matrix.shape, *parts, 0)
    described.owner = parts
    return described


def _view(address, count, dtype):
    return np.frombuffer((ctypes.c_char * (count * dtype.itemsize)).from_address(address), dtype)


def shape_of(result):
    return tuple(result.array.shape[:result.array.rank])


def dtype_of(result):
    array = result.array
    return TYPES[array.type] if array.type != OTHER else np.dtype(ast.literal_eval(array.description.decode()))


def from_result(result, as_sparse):
    """A copy, as an array or a CSR matrix."""
    shape, dtype = shape_of(result), dtype_of(result)
    size = math.prod(shape)
    as_matrix = (result.row_count, size // max(result.row_count, 1))
    values = _view(result.array.data, size if result.entries < 0 else result.entries, dtype)
    places = tuple(_view(address, max(result.entries, 0), np.dtype("i8")) for address in (result.rows, result.columns))
    if (as_sparse or result.is_declared_sparse) and not dtype.names:  # SciPy has no matrix of records.
        import scipy.sparse

        return scipy.sparse.csr_matrix(values.reshape(as_matrix) if result.entries < 0 else (values, places), as_matrix, copy=True)
    if result.entries < 0:
        return values.reshape(shape).copy()
    array = np.zeros(as_matrix, dtype)
    array[places] = values
    return array.reshape(shape)

"""Python's values in Tessel's terms. Every way of passing one goes through here."""
from collections.abc import Iterable, Sequence
from enum import Enum
from numbers import Integral, Number
from typing import Any

import numpy as np

from .errors import Mistake


def as_array(value):
    """However deep in lists they lie, records keep their fields' names, integers their values, and masked elements, as
    NetCDF gives them, become NaN. NumPy itself would drop the names and the masks, and round."""
    if _is_frame(value):
        return _frame_as_array(value, _has_labels(value))
    first, rank = value, 0
    while fields_of(first) is None and _is_list(first) and len(first) > 0:
        first, rank = first[0], rank + 1
    if _is_frame(first):
        return np.array([as_array(item[list(first.columns)] if _is_frame(item) and _has_labels(first) else item) for item in value])
    if names := fields_of(first):
        return as_records({name: _without_objects(as_array(_field(value, name, rank))) for name in names}, rank)
    value = _unmasked(value)
    array = np.asarray(value)
    if _is_list(value) and array.dtype.kind in "fc" and (is_large := np.abs(array) >= 2**53).any():
        if _any_is_rounded(np.asarray(value, object)[is_large]):
            raise TypeError("NumPy would make floats of this list, but no float holds some of its integers; give an array of one type")
    return array


def has_names(value: Any) -> bool:
    """Whether it is or holds a named tuple, or a DataFrame or Series that is labelled with text."""
    if not _is_list(value):
        return _has_labels(value)
    return hasattr(value, "_asdict") or not _are_numbers(value) and any(map(has_names, value))


def without_names(value):
    """For an array of plain numbers, a named tuple or a DataFrame's row is a row like any other."""
    if _has_labels(value):
        return _frame_as_array(value, False) if _is_frame(value) else _column(value)
    return [without_names(item) for item in value] if has_names(value) else value


def _is_frame(value: object) -> bool:
    return hasattr(type(value), "iloc") and hasattr(type(value), "columns")


def _has_labels(value: Any) -> bool:
    return hasattr(type(value), "iloc") and any(isinstance(label, str) for label in value.keys())


def _column(series: Any) -> np.ndarray:
    """pandas gives Python objects for text, and for numbers of the types that have a mask."""
    if hasattr(series.dtype, "numpy_dtype") and series.dtype.kind in "biuf":
        return _unmasked(np.ma.array(series.to_numpy(series.dtype.numpy_dtype, na_value=0), mask=series.isna()))
    return _without_objects(np.asarray(series))


def _without_objects(column: np.ndarray) -> np.ndarray:
    """A record's dates and other objects become text, which the program need not read. pandas's NA is a masked number."""
    if not column.dtype.hasobject:
        return column
    is_missing = np.array([type(item).__name__ == "NAType" for item in column.flat], bool).reshape(column.shape)
    if not _are_numbers(column[~is_missing]):
        return column.astype(str)
    return _unmasked(np.ma.array(as_array(np.where(is_missing, False, column).tolist()), mask=is_missing))


def _frame_as_array(frame: Any, by_name: bool) -> np.ndarray:
    columns = [(str(label), _column(series)) for label, series in frame.items()]
    if by_name:
        if len(dict(columns)) < len(columns):
            raise TypeError("the DataFrame has several columns of one name; rename all but one")
        return as_records(dict(columns), 1)
    array = np.array([column for _, column in columns]).T.reshape(frame.shape)
    if array.dtype.kind in "fc" and any(_any_is_rounded(column[np.abs(column / 2**53) >= 1]) for _, column in columns):
        raise TypeError("the DataFrame's columns would all become floats, but no float holds some of its integers; declare a record")
    return array


def as_records(fields, rank):
    """One structured array of the fields' arrays, whose first `rank` dimensions are its own."""
    shape = next(iter(fields.values())).shape[:rank]
    records = np.empty(shape, [(name, field.dtype, field.shape[rank:]) for name, field in fields.items()])
    for name, field in fields.items():
        records[name] = field
    return records


def _is_list(value):
    return isinstance(value, Sequence) and not isinstance(value, (str, bytes, memoryview))


def _are_numbers(items):
    return all(issubclass(kind, Number) for kind in set(map(type, items)))


def _field(value, name, rank):
    if rank > 0:
        return [_field(item, name, rank - 1) for item in value]
    fields = fields_of(value) or {}
    if name not in fields:
        raise TypeError(f"the first item is a record with the field `{name}`, but {value!r} is not")
    return fields[name]


def _any_is_rounded(numbers):
    numbers = (n.item() if isinstance(n, np.ndarray) else n for n in numbers)
    return any(isinstance(n, Integral) and float(n) != int(n) for n in numbers)


def _unmasked(value):
    if fields_of(value):
        raise TypeError(f"{value!r} is a record, but the first item is not")
    if _is_list(value):
        return value if _are_numbers(value) else [_unmasked(item) for item in value]
    if hasattr(getattr(value, "dtype", None), "numpy_dtype"):
        return _column(value)
    if hasattr(value, "__array__") and not isinstance(value, np.generic):  # A NetCDF variable shows its mask only now.
        value = np.asanyarray(value)
    if not isinstance(value, np.ma.MaskedArray):
        return value
    if value.dtype.names:
        return as_records({name: _unmasked(value[name]) for name in value.dtype.names}, value.ndim)
    if not np.ma.is_masked(value):
        return value.data
    if value.dtype.kind in "iu" and _any_is_rounded(value.compressed()[np.abs(value.compressed() / 2**53) >= 1]):
        raise TypeError("masked elements become NaN, but the others are integers that no float holds; fill them yourself")
    return value.astype(np.result_type(value, np.float32)).filled(np.nan)


def fields_of(value):
    """A dictionary, a named tuple, an element of a structured array or a DataFrame's row is a record. Otherwise None."""
    if _has_labels(value) and not _is_frame(value):
        return {str(label): item for label, item in value.items()}
    if isinstance(value, (np.void, np.ndarray)) and value.ndim == 0 and value.dtype.names:
        return {name: value[name] for name in value.dtype.names}
    return value._asdict() if hasattr(value, "_asdict") else value if isinstance(value, dict) else None


def is_compound(value: object) -> bool:
    return _is_list(value) or fields_of(value) is not None or getattr(value, "ndim", 0) > 0


def setting(name: str, value: object) -> str:
    """What follows `--set`."""
    try:
        return f"{name}={spelling(value) if is_compound(value) else _scalar_spelling(value)}"
    except ValueError as error:
        raise Mistake(f"the parameter `{name}` was given {error}; give a number, a boolean, a string or a tuple, "
                      "or leave it out to get its default") from None


def spelling(value):
    """As `--set` takes it."""
    if fields := fields_of(value):
        return "({})".format(", ".join(f"{name} = {spelling(field)}" for name, field in fields.items()))
    if is_compound(value):
        items = ", ".join(map(spelling, value if _is_list(value) else as_array(value)))
        return f"({items})" if isinstance(value, tuple) else f"[{items}]"
    text = _scalar_spelling(value)
    if text and text == text.strip() and not set(text) & set(",])=") and text[0] not in "'\"":
        return text
    return f"'{text}'" if '"' in text else f'"{text}"'


def _scalar_spelling(value: Any) -> str:
    if isinstance(value, Enum) and isinstance(value, str):
        value = value.value
    if value is not np.ma.masked and isinstance(value, (np.generic, np.ndarray)) and value.dtype.kind not in "mM":
        value = as_array(value).item()
    if value is None or value is np.ma.masked or (isinstance(value, Iterable) and not isinstance(value, str) and not hasattr(value, "ndim")):
        raise ValueError(repr(value))
    if isinstance(value, complex):
        return f"{value.real}{value.imag:+}i"
    return str(value).lower() if isinstance(value, bool) else str(value)


def holds(dtype, other):
    """Whether `dtype` holds every value of `other` exactly. Records are matched by their fields' names."""
    if dtype.names or other.names:
        return set(other.names or [None]) <= set(dtype.names or []) and all(
            dtype[name].shape == other[name].shape and holds(dtype[name].base, other[name].base) for name in other.names)
    rounds = other.kind == "i" and dtype.kind in "fc" and np.finfo(dtype).nmant < 8 * other.itemsize - 1
    return np.can_cast(other, dtype, "safe") and not rounds


def copy_into(array, values):
    """NumPy itself would match fields by their places."""
    if not values.dtype.names:
        array[...] = values.reshape(array.shape)
    for name in values.dtype.names or ():
        copy_into(array[name], values[name])

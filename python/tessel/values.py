"""Python's values in Tessel's terms. Every way of passing one goes through here."""
from collections.abc import Sequence
from numbers import Integral, Number

import numpy as np

from .errors import Mistake


def as_array(value):
    """However deep in lists they lie, records keep their fields' names, integers their values, and masked elements, as
    NetCDF gives them, become NaN. NumPy itself would drop the names and the masks, and round."""
    first, rank = value, 0
    while fields_of(first) is None and _is_list(first) and len(first) > 0:
        first, rank = first[0], rank + 1
    if names := fields_of(first):
        return as_records({name: as_array(_field(value, name, rank)) for name in names}, rank)
    value = _unmasked(value)
    array = np.asarray(value)
    if _is_list(value) and array.dtype.kind in "fc" and (is_large := np.abs(array) >= 2**53).any():
        if _any_is_rounded(np.asarray(value, object)[is_large]):
            raise TypeError("NumPy would make floats of this list, but no float holds some of its integers; give an array of one type")
    return array


def has_named_tuples(value):
    if not _is_list(value):
        return False
    return hasattr(value, "_asdict") or not _are_numbers(value) and any(map(has_named_tuples, value))


def without_names(value):
    """For an array of plain numbers, a named tuple is a row like any other."""
    return [without_names(item) for item in value] if has_named_tuples(value) else value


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
    if hasattr(value, "__array__"):  # A NetCDF variable shows its mask only now.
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
    """A dictionary, a named tuple or an element of a structured array is a record. Otherwise None."""
    if isinstance(value, np.void) and value.dtype.names:
        return {name: value[name] for name in value.dtype.names}
    return value._asdict() if hasattr(value, "_asdict") else value if isinstance(value, dict) else None


def setting(name: str, value: object) -> str:
    """What follows `--set`."""
    if value is None or isinstance(value, (bytes, set, frozenset)) or value is np.ma.masked:
        raise Mistake(f"the parameter `{name}` was given {value!r}; give a number, a boolean, a string or a tuple, "
                      "or leave it out to get its default")
    return f"{name}={spelling(value)}"


def spelling(value):
    """As `--set` takes it."""
    if fields := fields_of(value):
        return "({})".format(", ".join(f"{name} = {spelling(field)}" for name, field in fields.items()))
    if isinstance(value, (np.generic, np.ndarray)):
        array = as_array(value)
        if array.dtype.names:
            return spelling(list(array) if array.ndim else array[()])
        value = array.tolist()
    if isinstance(value, (tuple, list)):
        items = ", ".join(map(spelling, value))
        return f"({items})" if isinstance(value, tuple) else f"[{items}]"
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

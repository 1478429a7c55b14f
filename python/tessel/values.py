"""Python's values in Tessel's terms. Every way of passing one goes through here."""
import numpy as np


def as_array(value):
    """Masked elements, as NetCDF gives them, become NaN, however deep in lists they lie."""
    return np.asarray(_unmasked(value))


def _unmasked(value):
    if isinstance(value, (list, tuple)) and any(isinstance(item, (list, tuple, np.ma.MaskedArray)) for item in value):
        return [_unmasked(item) for item in value]
    if not isinstance(value, np.ma.MaskedArray):
        return value
    if value.dtype.names:
        fields = [_unmasked(value[name]) for name in value.dtype.names]
        records = np.empty(value.shape, [(name, field.dtype, field.shape[value.ndim:]) for name, field in zip(value.dtype.names, fields)])
        for name, field in zip(value.dtype.names, fields):
            records[name] = field
        return records
    if not np.ma.is_masked(value):
        return value.data
    if value.dtype.kind in "iu" and any(float(n) != n for n in value.compressed()[np.abs(value.compressed() / 2**53) >= 1].tolist()):
        raise TypeError("masked elements become NaN, but the others are integers that no float holds; fill them yourself")
    return value.astype(np.result_type(value, np.float32)).filled(np.nan)


def fields_of(value):
    """A dictionary, a named tuple or an element of a structured array is a record. Otherwise None."""
    if isinstance(value, np.void) and value.dtype.names:
        return {name: value[name] for name in value.dtype.names}
    return value._asdict() if hasattr(value, "_asdict") else value if isinstance(value, dict) else None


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

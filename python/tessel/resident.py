"""A job whose workers, arrays and operator plans stay alive between calls."""
import ast
import collections
import contextlib
import ctypes
import functools
import itertools
import json
import os
import sys
import tempfile
import threading
import weakref
from pathlib import Path
from typing import Any, Optional

import numpy as np

from . import library
from .errors import Error, error_for
from .running import _as_declared, _flags, _program_path, _settings
from .values import as_array, as_records, copy_into, fields_of, holds, without_names

PRODUCTS = """
region Rows = [0..?]
region Columns = [0..?]
input A: [Rows, Columns] {T}
fn forward(x: [Columns] {T}) -> [Rows] {T} {{
  var y: [Rows] {T}
  [i in Rows] y = sum[j in Columns](A[i, j] * x[j])
  return y
}}
fn adjoint(y: [Rows] {T}) -> [Columns] {T} {{
  var x: [Columns] {T}
  [j in Columns] x = sum[i in Rows]({adjoint} * y[i])
  return x
}}
"""


class _Handle:
    """A `tessel_job*`, which lasts as long as any copy of its Job."""

    def __init__(self, functions):
        self._as_parameter_ = ctypes.c_void_p(functions.tessel_new())
        if not self._as_parameter_:
            raise Error("there is no memory or descriptor to spare for a job")
        weakref.finalize(self, functions.tessel_free, self._as_parameter_)


class Job:
    """Compiles a program, runs its top level, and then serves calls to its functions: `job.solve(b)`.

    The arguments are those of `tessel.run`, for one machine. `sparse` may name functions too.
    `outputs` has the latest value of each `output`, and `printed` what the last call printed.
    """

    def __init__(self, program, inputs=None, params=None, *, processes=None, sparse=(), echo=True, **options):
        self._library, self._lock = library.load(), threading.RLock()
        self._handle = _Handle(self._library)
        self._sparse = {sparse} if isinstance(sparse, str) else set(sparse)
        self._echo, self.outputs, self.printed, self.messages = echo, {}, "", ""
        words = _flags({"processes": processes, **options}) + _settings(params or {}, program)
        inputs = _as_declared(inputs, program)
        for name in [name for name, value in inputs.items() if isinstance(value, (str, os.PathLike))]:
            words += ["--bind", f"input:{name}={Path(inputs.pop(name)).absolute()}"]
        words = (ctypes.c_char_p * (len(words) + 1))(*(os.fsencode(str(word)) for word in words))
        with tempfile.TemporaryDirectory(prefix="tessel-") as folder:
            self._request(self._library.tessel_begin_start, _program_path(program, Path(folder)), inputs, words)
        interface = json.loads(self._library.tessel_interface(self._handle))
        self._functions, self._plain_inputs = interface["functions"], interface.get("plain_inputs", [])
        self.outputs.update(self._load(self._whole_results()))

    def call(self, name, /, *arguments, **named):
        """Returns the function's result. An array that is `inout` is changed in place."""
        function = self._functions.get(name, {"parameters": []})  # If there is none, the job says so.
        parameters = {parameter["name"]: parameter for parameter in function["parameters"]}
        if name in self._functions and (len(arguments) > len(parameters) or named.keys() & list(parameters)[:len(arguments)]):
            raise TypeError(f"{name}({', '.join(parameters)}) was given too many arguments, or one twice")
        given = {**dict(zip(parameters, arguments)), **named}
        changed = {key: given[key] for key in given if parameters.get(key, {}).get("inout")
                   and (parameters[key]["array"] or isinstance(given[key], np.ndarray))}
        _require_room(changed, parameters)
        for key in given.keys() & parameters.keys():
            if not parameters[key]["fields"]:
                given[key] = without_names(given[key])
            if not parameters[key]["array"]:
                given[key] = _one_element(_as_typed(given[key], _element_of(parameters[key])))
        with self._lock, self._ending_at(KeyboardInterrupt):
            self._request(self._library.tessel_begin_call, name, given)
            found = self._whole_results()
            # The `inout` parameters come last. An output may have the name of one.
            cut = len(found) - sum(parameter["inout"] for parameter in parameters.values())
            results, inouts = self._load(found[:cut], name), self._load(found[cut:])
            for key, array in changed.items():
                changes = inouts.pop(key) if parameters[key]["array"] or key in results else inouts[key]
                copy_into(array, changes.toarray() if hasattr(changes, "toarray") else changes)
            result = results.pop("return", None)
            self.outputs.update({**results, **inouts})
        return _value_of(result) if function.get("result") == "value" else result

    def replace(self, **inputs):
        """Gives inputs new values of the same shape. What the top level computed from them stays as it is."""
        inputs = {name: without_names(value) if name in self._plain_inputs else value for name, value in inputs.items()}

        def request_each(begin, names):
            for name in names:
                self._request(begin, name, {name: inputs[name]})

        first, others = list(inputs)[:1], list(inputs)[1:]
        with self._lock, self._ending_at(KeyboardInterrupt):
            request_each(self._library.tessel_begin_describe, others)  # If any does not fit, none is replaced.
            request_each(self._library.tessel_begin_call, first)
            with self._ending_at(BaseException):
                request_each(self._library.tessel_begin_call, others)

    def operator(self, forward, adjoint=None):
        """A SciPy LinearOperator made of two functions of one array, on flattened arrays."""
        from scipy.sparse.linalg import LinearOperator

        def flattened(name):
            with self._lock:
                self._request(self._library.tessel_begin_describe, name, {})
                types = {key: (library.shape_of(result), library.dtype_of(result)) for key, result in self._each_result()}
            arrays = [each for each in self._functions[name]["parameters"] if each["array"] and not each["optional"]]
            if len(arrays) != 1:
                raise TypeError(f"`{name}` must be a function of one array")
            key, is_changed = arrays[0]["name"], arrays[0]["inout"]
            shape, dtype = types[key]
            return np.zeros(shape, dtype), lambda x: self.call(name, **{key: _rounded(x, dtype, is_changed).reshape(shape)}).ravel()

        zeros, matvec = flattened(forward)
        sample = matvec(zeros)
        return LinearOperator((sample.size, zeros.size), matvec, adjoint and flattened(adjoint)[1], dtype=sample.dtype)

    def close(self):
        """Ends the workers. `messages` is then what Tessel had to say, such as a profile."""
        with self._lock:
            if self.is_running:
                self._library.tessel_stop(self._handle)
                self.messages = self._message()

    @property
    def is_running(self):
        return bool(self._library.tessel_is_running(self._handle))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def __getattr__(self, name):
        if name not in self.__dict__.get("_functions", ()):
            raise AttributeError(f"the program has no function `{name}`")
        return functools.partial(self.call, name)

    def __dir__(self):
        return [*super().__dir__(), *self._functions]

    def _message(self):
        return self._library.tessel_message(self._handle).decode(errors="replace")

    def _check(self, status):
        if status > 0:
            raise error_for(status, self._message(), self.printed)

    @contextlib.contextmanager
    def _ending_at(self, exception):
        """A call cannot be left half done, so the job ends."""
        try:
            yield
        except exception:
            self._library.tessel_stop(self._handle)
            raise

    def _request(self, begin, name, arguments, *rest):
        self.printed, lines = "", []
        self._library.tessel_clear(self._handle)
        for key, value in arguments.items():
            if hasattr(value, "tocsr"):
                self._check(self._library.tessel_put_sparse(self._handle, key.encode(), library.to_sparse(value)))
            else:
                self._check(self._library.tessel_put(self._handle, key.encode(), library.to_array(value)))
        with self._ending_at(BaseException):
            status = begin(self._handle, os.fsencode(name), *rest) or library.WAITING
            while status < 0:
                status = self._library.tessel_wait(self._handle, 50)
                if status == library.PRINTED:
                    lines.append(self._message() + "\n")
                    if self._echo:
                        sys.stdout.write(lines[-1])
        self.printed = "".join(lines)
        self._check(status)

    def _each_result(self):
        index, result = 0, library.Result()
        while self._library.tessel_result_at(self._handle, index, result):
            yield result.name.decode(), result
            index, result = index + 1, library.Result()

    def _whole_results(self):
        return [(name, result) for name, result in self._each_result() if "." not in name]

    def _load(self, results, function=None):
        return {name: library.from_result(result, (function if name == "return" else name) in self._sparse)
                for name, result in dict(results).items()}


def operator(matrix, **options):
    """A SciPy LinearOperator whose products with `matrix` run in a Job of its own, with these options."""
    single, is_complex = matrix.dtype in (np.float32, np.complex64), matrix.dtype.kind == "c"
    element = ("c64" if single else "c128") if is_complex else ("f32" if single else "f64")
    job = Job(PRODUCTS.format(T=element, adjoint="conj(A[i, j])" if is_complex else "A[i, j]"), {"A": matrix}, **options)
    result = job.operator("forward", "adjoint")
    result.job = job
    return result


def _element_of(parameter: dict) -> Optional[np.dtype]:
    """A function that cannot be called has none, and the job says why."""
    return np.dtype(ast.literal_eval(parameter["element"])) if parameter["element"] else None


def _as_typed(value: Any, element: Optional[np.dtype]) -> Any:
    """As in a call inside a program, a tuple of numbers fills a record in order, and a float may narrow to `f32`."""
    if element is None:
        return value
    if not element.names and isinstance(value, (float, complex)) and element in (np.float32, np.complex64):
        return np.complex64(value) if isinstance(value, complex) else np.float32(value)
    fields, names = fields_of(value), element.names or ()
    if fields is None and isinstance(value, tuple) and len(value) == len(names) > 0 and all(map(np.isscalar, value)):
        fields = dict(zip(names, value))
    if fields is not None:
        return {name: _as_typed(field, element[name].base if name in names else None) for name, field in fields.items()}
    return type(value)(_as_typed(item, element) for item in value) if type(value) in (list, tuple) else value


def _require_room(arrays, parameters):
    """Whatever the call leaves in its `inout` arrays must fit, since it cannot be undone."""
    for key, array in arrays.items():
        if not isinstance(array, np.ndarray) or not array.flags.writeable:
            raise TypeError(f"`{key}` is inout, so it needs a NumPy array that can be written to")
        element = _element_of(parameters[key])
        if element is not None and not holds(array.dtype, element):
            raise TypeError(f"`{key}` is inout, but its {array.dtype} cannot hold the {element} that the call leaves in it")
    for one, other in itertools.combinations(arrays, 2):
        if np.shares_memory(arrays[one], arrays[other]):
            raise TypeError(f"`{one}` and `{other}` are inout, so they cannot share memory")


def _rounded(vector, dtype, copy):
    """SciPy's solvers work in 64 bits whatever the operator's type. Integers are left to the job, which never wraps them."""
    vector = as_array(without_names(vector))
    return vector.astype(dtype if dtype.kind in "fc" else vector.dtype, casting="same_kind", copy=copy)


def _one_element(value):
    """A value travels as an array of one element. A dictionary or a named tuple is a record."""
    fields = fields_of(value)
    if isinstance(value, tuple) and fields is None and (
            any(map(fields_of, value)) or len({(type(field), np.shape(field)) for field in value}) > 1):
        fields = {f"f{i}": field for i, field in enumerate(value)}
    if fields is None:
        return as_array(value)[np.newaxis]
    return as_records({name: _one_element(field) for name, field in fields.items()}, 1)


@functools.lru_cache
def _record_type(names):
    """A field that Python does not allow as an attribute, such as `lambda`, keeps its name in `_asdict`."""
    record = collections.namedtuple("Record", names, rename=True)
    record._asdict = lambda self: dict(zip(names, self))
    return record


def _value_of(array):
    """A number, a named tuple, or an array if the value is a small array."""
    value = array[0] if array.shape == (1,) else array[()]
    if isinstance(value, np.ndarray) and value.ndim:
        return value
    if not value.dtype.names:
        return value.item()
    return _record_type(value.dtype.names)(*(_value_of(np.asarray(field)) for field in value))

"""What the generator makes, and what it may refer to. Everything has a text in Tessel and one in NumPy."""

import textwrap
from dataclasses import dataclass, replace

CONVERT = {"bool": "boolean", "i32": "i32", "int": "i64", "f32": "f32", "f64": "f64", "c128": "c128"}
FLOATS, INTEGERS = ("f32", "f64"), ("i32", "int")


@dataclass(frozen=True)
class Expression:
    tessel: str
    numpy: str
    type: str
    names_sparse: bool = False  # It reads an array that is declared `sparse`.


@dataclass
class Statement:
    """With a `body`, the texts are the heads of blocks."""

    tessel: str
    numpy: str
    body: list = None
    otherwise: list = None
    numpy_otherwise: str = "else:"
    inputs: tuple = ()  # The Arrays that it reads from files.
    essential: bool = False  # Shrinking must leave it.


def as_tessel(statements):
    def block(body):
        return " {\n" + textwrap.indent(as_tessel(body), "  ") + "}"

    return "".join(
        s.tessel
        + (block(s.body) if s.body is not None else "")
        + (" else" + block(s.otherwise) if s.otherwise is not None else "")
        + "\n"
        for s in statements
    )


def as_numpy(statements):
    def block(body):
        return textwrap.indent(as_numpy(body) or "pass\n", "    ")

    return "".join(
        f"{s.numpy}\n"
        + (block(s.body) if s.body is not None else "")
        + (f"{s.numpy_otherwise}\n{block(s.otherwise)}" if s.otherwise is not None else "")
        for s in statements
    )


@dataclass(frozen=True)
class Axis:
    """A region of one dimension, whose length is a parameter."""

    name: str
    low: int
    stride: int

    @property
    def count(self):
        return f"n{self.name.lower()}"

    @property
    def high(self):
        return f"{self.low} + {self.stride} * {self.count}"


@dataclass(frozen=True)
class Array:
    name: str
    type: str
    axes: tuple
    factors: str  # What stands in its brackets.
    border: str = None
    components: tuple = ()  # The shape of an element.
    record: bool = False  # The components are the fields of a `Pair`.
    writable: bool = True
    sparse: bool = False  # It is declared so.
    mostly_zero: bool = False


@dataclass(frozen=True)
class Scalar:
    name: str
    type: str
    writable: bool = False
    per_index: bool = False


@dataclass(frozen=True)
class Index:
    name: str
    axis: Axis
    margin: int = 0  # It can be moved this many strides either way, and still lie on its axis.


@dataclass(frozen=True)
class Function:
    name: str
    parameters: tuple  # Their types.
    result: str
    reads_arrays: bool


@dataclass(frozen=True)
class Region:
    """What stands in the brackets of a statement or a reduction."""

    tessel: str
    ranges: str
    indices: tuple
    mask: Expression = None  # It has no Tessel text if that of the region holds it.

    @property
    def axes(self):
        return tuple(index.axis for index in self.indices)

    @property
    def names(self):
        return "".join(f"{index.name}, " for index in self.indices)

    def brackets(self, key=""):
        return f"[{self.tessel}{f' where {self.mask.tessel}' if self.mask and self.mask.tessel else ''}{key}]"

    def opening(self):
        mask = f", only({self.mask.numpy})" if self.mask else ""
        return f"with each(*{self.ranges}) as ({self.names}){mask}:"


@dataclass(frozen=True)
class Scope:
    arrays: tuple = ()
    scalars: tuple = ()
    indices: tuple = ()
    functions: tuple = ()
    updaters: tuple = ()  # Functions whose first parameter is an `inout` value.
    calls: tuple = ()  # Statements that call a function of arrays.
    implicit: tuple = ()  # The indices at which an array without subscripts is read.
    enclosed: bool = False  # It lies in a statement whose indices it hides.
    nesting: int = 0
    reductions: int = 2  # How deep they may yet nest.

    def adding(self, **more):
        return replace(self, **{name: getattr(self, name) + (item,) for name, item in more.items()})

    def inside(self, region):
        implicit = () if self.indices or self.enclosed else region.indices
        return replace(self, indices=self.indices + region.indices, implicit=implicit)

    def uniform(self):
        """Without all that differs by index."""
        scalars = tuple(scalar for scalar in self.scalars if not scalar.per_index)
        return replace(self, scalars=scalars, indices=(), implicit=(), enclosed=self.enclosed or bool(self.indices))

    def nested(self):
        return replace(self, nesting=self.nesting + 1)

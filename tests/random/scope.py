"""What a random program has declared so far."""

from dataclasses import dataclass, field, replace


@dataclass(frozen=True)
class Axis:
    """The indices low, low + stride, ...; their count is the launch parameter `count`."""

    name: str
    count: str
    low: int = 0
    stride: int = 1

    def declaration(self):
        high = f"{self.stride} * {self.count} + {self.low}"
        return (
            f"region {self.name} = [{self.low}..{high}{f' by {self.stride}' * (self.stride > 1)}]"
        )

    def index_from(self, number):
        """An index of this axis, whatever the int expression `number` gives."""
        position = f"({number}) % {self.count}"
        if (self.low, self.stride) == (0, 1):
            return position
        return f"{self.low} + {self.stride} * ({position})"


def region_text(axes):
    return "[" + ", ".join(axis.name for axis in axes) + "]"


@dataclass(frozen=True)
class Array:
    name: str
    type: str
    axes: tuple
    border: str = ""
    writable: bool = True
    sparse: bool = False


@dataclass(frozen=True)
class Scalar:
    name: str
    type: str
    writable: bool = False


@dataclass(frozen=True)
class Function:
    name: str
    parameters: tuple  # Of types.
    result: str


@dataclass(frozen=True)
class Scope:
    arrays: tuple = ()
    scalars: tuple = ()
    indices: tuple = ()  # (name, Axis) of every enclosing domain.
    axes: tuple = ()  # Of the innermost domain: an array over these needs no subscript.
    around: tuple = ()  # The axes of each domain that encloses the innermost.
    pure: bool = False  # Inside a function of scalars, where there are no arrays.
    in_loop: bool = False
    folds: int = 0  # How many reductions enclose this place.

    def with_array(self, array):
        return replace(self, arrays=self.arrays + (array,))

    def with_scalar(self, scalar):
        return replace(self, scalars=self.scalars + (scalar,))

    def inside(self, names, axes):
        indices = self.indices + tuple(zip(names, axes))
        return replace(self, indices=indices, axes=tuple(axes), around=self.around + (self.axes,))

    def without_indices(self):
        return replace(self, indices=(), axes=(), around=self.around + (self.axes,))


@dataclass
class Program:
    text: str
    axes: list
    inputs: list = field(default_factory=list)  # Of Arrays.
    may_fail: bool = False  # Even if no axis is empty.
    sizes: str = "narrow"  # What the interpreter can afford: "small", "narrow", "middling" or "wide".

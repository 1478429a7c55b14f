"""Every elementary function against NumPy or SciPy, over the whole range of its type."""

import numpy as np
import pytest
from scipy import special

REAL = {
    **{name: getattr(np, name) for name in "sqrt cbrt exp exp2 expm1 log log2 log10 log1p sin cos tan sinh cosh tanh".split()},
    **{name: getattr(np, "arc" + name[1:]) for name in "asin acos atan asinh acosh atanh".split()},
    **{name: getattr(np, name) for name in "floor ceil round trunc sign degrees radians".split()},
}
SPECIAL = {"erf": special.erf, "erfc": special.erfc, "gamma": special.gamma, "lgamma": special.gammaln}
PAIRS = {
    "atan2(x, y)": np.arctan2,
    "hypot(x, y)": np.hypot,
    "x^y": np.power,
    "x % y": np.remainder,
    "min(x, y)": np.minimum,
    "max(x, y)": np.maximum,
    "fmin(x, y)": np.fmin,
    "fmax(x, y)": np.fmax,
    "clamp(x, y, 5)": lambda x, y: np.clip(x, y, 5),
}
COMPLEX = {name: getattr(np, name) for name in "sqrt exp log sin cos abs".split()} | {"arg": np.angle}
NAMES = {"f4": "f32", "f8": "f64", "c8": "c64", "c16": "c128"}
UNVECTORISED = """fn unvectorised<T>(x: T) -> T {
  var n = int(x) % 9 + 1
  while n > 1 { n = if n % 2 == 0 then n div 2 else 3 * n + 1 }
  return x * n
}"""
HOWS = pytest.mark.parametrize("how", [["--interpret"], ["-n", 1]], ids=["interpreted", "compiled"])
KINDS = pytest.mark.parametrize("kind", ["f4", "f8"])


def numbers(kind, count):
    """Of every magnitude, with more of them where functions change their behaviour."""
    info, random = np.finfo(kind), np.random.default_rng(1)
    exponents = random.uniform(np.log2(info.smallest_subnormal), info.maxexp - 0.01, count)
    overflows = np.log(float(info.max)) + random.uniform(-1, 1, count // 8)
    near_one = 1 + random.choice([-1, 1], count // 8) * 2 ** random.uniform(-info.nmant, 0, count // 8)
    moderate = 2 ** random.uniform(-4, 11, count)
    corners = [0, 0.5, 1, 2, 3, 170, info.max, info.max / 2, info.tiny, info.smallest_subnormal, np.inf, np.nan]
    positive = np.concatenate([2**exponents, overflows, near_one, moderate, corners]).astype(kind)
    return np.concatenate([positive, -positive])


def evaluate(tessel, how, expressions, **inputs):
    lines = ["region Line = [0..?]", UNVECTORISED]
    for name, values in inputs.items():
        np.save(tessel.directory / f"{name}.npy", values)
        lines.append(f"input {name}: [Line] {NAMES[values.dtype.str[1:]]}")
    lines += [f"output r{i} = {expression}" for i, expression in enumerate(expressions)]
    tessel("run", tessel.write("\n".join(lines)), *how)
    return [np.load(tessel.directory / f"r{i}.npy") for i in range(len(expressions))]


def misses(got, exact, units, floor=0):
    """Where `got` is more than so many units in the last place of the magnitude from `exact`."""
    info = np.finfo(got.dtype)
    rounded = exact.astype(got.dtype)
    size = np.maximum(abs(exact.real), abs(exact.imag))
    slack = units * (info.eps * np.maximum(size, floor) + float(info.smallest_subnormal))

    def agree(part):
        close = np.isfinite(part(exact)) & (abs(part(got) - part(exact)) <= np.minimum(slack, info.max))
        return close | (part(got) == part(rounded)) | (np.isnan(part(got)) & np.isnan(part(rounded)))

    return ~(agree(np.real) & agree(np.imag))


def report(failures, name, wrong, got, exact, *arguments):
    if wrong.any():
        examples = [([a[i] for a in arguments], got[i], exact[i]) for i in np.flatnonzero(wrong)[:: max(1, wrong.sum() // 4)]]
        failures.append(f"{name}: {wrong.sum()} wrong; (arguments, got, exact): {examples}")


@HOWS
@KINDS
@np.errstate(all="ignore")
def test_of_one_real_number(tessel, how, kind):
    x, failures = numbers(kind, 2000), []
    functions = REAL | SPECIAL
    for (name, function), got in zip(functions.items(), evaluate(tessel, how, [f"{name}(x)" for name in functions], x=x)):
        exact = function(x.astype(np.longdouble if name in REAL else float))
        wrong = misses(got, exact, 3 if name in REAL else 1000 if kind == "f8" else 4, floor=name == "lgamma")
        if name in SPECIAL:  # SciPy flushes subnormals.
            wrong &= (abs(x) >= np.finfo(float).tiny) & (abs(got) >= np.finfo(float).tiny) | (x == 0) | (got == 0) | np.isnan(got)
        if name in ("gamma", "lgamma"):  # At the poles C and SciPy disagree.
            wrong &= (x > 0) | (x != np.floor(x))
        report(failures, name, wrong, got, exact, x)
    assert not failures, "\n".join(failures)


@HOWS
@KINDS
@np.errstate(all="ignore")
def test_of_two_real_numbers(tessel, how, kind):
    x, y = (side.ravel() for side in np.meshgrid(numbers(kind, 32), numbers(kind, 32)))
    failures = []
    for (name, function), got in zip(PAIRS.items(), evaluate(tessel, how, PAIRS, x=x, y=y)):
        exact = function(x.astype(np.longdouble), y.astype(np.longdouble))
        report(failures, name, misses(got, exact, 2), got, exact, x, y)
    assert not failures, "\n".join(failures)


@HOWS
@KINDS
@np.errstate(all="ignore")
def test_of_a_finite_complex_number(tessel, how, kind):
    parts = numbers(kind, 32)
    parts = parts[np.isfinite(parts)]
    z = np.empty(len(parts) ** 2, {"f4": "c8", "f8": "c16"}[kind])
    z.real, z.imag = (side.ravel() for side in np.meshgrid(parts, parts))
    failures = []
    for (name, function), got in zip(COMPLEX.items(), evaluate(tessel, how, [f"{name}(z)" for name in COMPLEX], z=z)):
        exact = function(z.astype(np.clongdouble))
        report(failures, name, misses(got, exact, 6), got, exact, z)
    assert not failures, "\n".join(failures)


@KINDS
def test_sines_near_multiples_of_a_quarter_turn(tessel, kind):
    quarters = np.concatenate([np.arange(1, 3000), np.random.default_rng(1).integers(1, 12_000_000, 20_000)])
    x, failures = (quarters * np.arccos(np.longdouble(0))).astype(kind), []
    for name, got in zip(["sin", "cos"], evaluate(tessel, ["-n", 1], ["sin(x)", "cos(x)"], x=x)):
        exact = REAL[name](x.astype(np.longdouble))
        report(failures, name, misses(got, exact, 1), got, exact, x)
    assert not failures, "\n".join(failures)


@KINDS
def test_vector_loops_scalar_loops_and_the_interpreter_give_the_same_bits(tessel, kind):
    x = np.random.default_rng(1).permutation(numbers(kind, 300))
    calls = [f"{name}(x)" for name in REAL | SPECIAL] + ["x^(x / 3)", "atan2(x, 1 - x)", "random_normal(1, int(x))"]
    in_scalar_loops = [call.replace("x)", "unvectorised(x))") for call in calls]
    wanted = evaluate(tessel, ["--interpret"], calls, x=x)
    found = evaluate(tessel, ["-n", 1], calls + in_scalar_loops, x=x)
    assert [call for call, a, b in zip(calls * 2, found, wanted * 2) if a.tobytes() != b.tobytes()] == []

"""Random loops whose storage or layout Tessel chooses from their data, each with a twin in NumPy.

A loop runs `trips` times, and ends each with the word BEAT. Its maps are chaotic, so a changed bit grows."""

from dataclasses import dataclass, field

import numpy as np


@dataclass
class Drawn:
    text: str
    twin: object  # From the number of trips to the outputs.
    path: str  # What `explain` says, with the inputs, of the path that it should take.
    inputs: dict = field(default_factory=dict)


def pick(rng, *choices):
    return choices[rng.integers(len(choices))]


def shifted(a, by):
    """a@by, with a border of zeros."""
    padded = np.pad(a, [(abs(d), abs(d)) for d in by])
    return padded[tuple(slice(abs(d) + d, abs(d) + d + n) for d, n in zip(by, a.shape, strict=True))]


def region(shape):
    return ", ".join(f"0..{n}" for n in shape)


def merges(rng):
    shape = pick(rng, (900,), (3, 400), (60, 33), (9, 8, 16))
    inputs = {"start": rng.random(shape) * (rng.random(shape) < 0.03), "other": (rng.random(shape) < pick(rng, 0.01, 0.3)).astype("i4")}
    terms = [(pick(rng, *"ppq"), tuple(int(rng.integers(-n // 2, n // 2 + 1)) for n in shape)) for _ in range(pick(rng, 1, 2, 3, 4, 8))]
    total = " + ".join(f"{k + 2} * {name}@({', '.join(map(str, by))})" for k, (name, by) in enumerate(terms))
    text = f"""region R = [{region(shape)}]
input start: [R] f64
input other: [R] i32
var p: sparse [R] f64 border 0
var q: sparse [R] i32 border 0
p = start
q = other
iterate t in 0..trips {{
  p = sin(1.1 * p + 0.7 * q + {total})
  [R where p < 0.5] p = 0
  BEAT
}}
var whole: dense [R] f64
whole = p + sum(p)
output whole"""

    def twin(trips):
        p, q = inputs.values()
        for _ in range(trips):
            p = np.sin(sum(((k + 2) * shifted(p if name == "p" else q, by) for k, (name, by) in enumerate(terms)), 1.1 * p + 0.7 * q))
            p[p < 0.5] = 0
        return {"whole": p + p.sum()}

    return Drawn(text, twin, "after one merge", inputs)


def masked_rows(rng):
    """The matrix has rows of every format: a band, short ones of all lengths, long ones, and runs."""
    n = pick(rng, 400, 555)
    i, j = np.ogrid[:n, :n]
    kinds = [abs(i - j) < 3, rng.random((n, n)) < rng.random((n, 1)) * 20 / n, rng.random((n, n)) < 40 / n, abs(i - j) < 20]
    matrix = np.choose(i // 24 % 4, kinds) * rng.random((n, n))
    colours = pick(rng, 2, 3, 7)
    inputs = {"A": matrix, "colour": rng.integers(colours, size=n)}
    mask, wanted = pick(
        rng,
        ("colour == t % colours", lambda t: inputs["colour"] == t % colours),
        ("(i * i + 7 * t) % 101 < 9", lambda t: (np.arange(n) ** 2 + 7 * t) % 101 < 9),
        ("i div 50 % 3 == t % 3", lambda t: np.arange(n) // 50 % 3 == t % 3),
    )
    value = "sin(1 + 5 * sum[j in R](A[i, j] * x[j]))"
    statement = pick(rng, f"[i in R where {mask}] x = {value}", f"[i in R] x = if {mask.replace('colours', str(colours))} then {value} else x")
    text = f"""param colours = {colours}
region R = [0..{n}]
input A: sparse [R, R] f64
input colour: [R] int
var x: [R] f64 = 1
iterate t in 0..trips {{
  {statement}
  BEAT
}}
output x"""

    def twin(trips):
        x = np.ones(n)
        for t in range(trips):
            x = np.where(wanted(t), np.sin(1 + 5 * (matrix @ x)), x)
        return {"x": x}

    return Drawn(text, twin, "rows wanted", inputs)


def tall_products(rng):
    width = pick(rng, 9, 13, 24, 32, 33, 70)
    matrix = rng.random((150, 90)) * (rng.random((150, 90)) < rng.random((150, 1)) / 2)
    text = f"""region Rows = [0..150]
region Columns = [0..90]
region K = [0..{width}]
input A: sparse [Rows, Columns] f64
var y: dense [Rows, K] f64
var x: dense [Columns, K] f64
[j in Columns, k in K] x = sin(j + 2 * k)
iterate t in 0..trips {{
  [i in Rows, k in K] y = sum[j in Columns](A[i, j] * x[j, k])
  [j in Columns, k in K] x = sin(k + 0.1 * sum[i in Rows](A[i, j] * y[i, k]))
  BEAT
}}
output x"""

    def twin(trips):
        j, k = np.ogrid[:90, :width]
        x = np.sin(j + 2 * k)
        for _ in range(trips):
            x = np.sin(k + 0.1 * (matrix.T @ (matrix @ x)))
        return {"x": x}

    return Drawn(text, twin, "feed the product", {"A": matrix})


def filling(rng):
    """A table that is sparse for the first trips, and then dense."""
    n, hits = pick(rng, (11, 30), (13, 40))
    adds = pick(rng, True, False)
    place = f"row[e], (e * e + 3 * t + e div {n}) % {n}"
    store = f"[e in 0..{hits}] H[{place}] += sin(e + s)" if adds else f"[e in 0..{hits}] H[{place}] = sin(e + s + H[t % {n}, e % {n}])"
    text = f"""region R = [0..{n}]
var H: [R, R] f64
var row: dense [0..{hits}] int
[e in 0..{hits}] row = e % {n}
var s = 0.5
iterate t in 0..trips {{
  {store}
  s = sum(H)
  BEAT
}}
var whole: dense [R, R] f64
whole = H + s
output whole"""

    def twin(trips):
        table, s, e = np.zeros((n, n)), 0.5, np.arange(hits)
        for t in range(trips):
            at = e % n, (e * e + 3 * t + e // n) % n
            if adds:
                np.add.at(table, at, np.sin(e + s))
            else:
                table[at] = np.sin(e + s + table[t % n, e % n])
            s = table.sum()
        return {"whole": table + s}

    return Drawn(text, twin, "`H` is sparse")


def spectra(rng):
    shape = pick(rng, (12, 10), (7, 16), (6, 5, 8), (2, 9, 6))
    axes = tuple(map(int, rng.permutation(len(shape))))
    is_real = pick(rng, True, False)
    inputs = {"a": rng.random(shape), "b": rng.random(shape)}
    length = shape[axes[-1]]
    value = f"irfft(rfft(b, {axes}) * rfft(a, {axes}), {length}, {axes})" if is_real else f"imag(ifft(b * fft(a, {axes}), {axes}))"
    text = f"""region R = [{region(shape)}]
input a: dense [R] f64
input b: dense [R] f64
iterate t in 0..trips {{
  a = sin({0.3 if is_real else 9} * {value})
  BEAT
}}
output result = a"""

    def twin(trips):
        a, b = inputs.values()
        for _ in range(trips):
            spectrum = np.fft.fftn(a, axes=axes) * (np.fft.fftn(b, axes=axes) if is_real else b)
            back = np.fft.ifftn(spectrum, axes=axes)
            a = np.sin(0.3 * back.real if is_real else 9 * back.imag)
        return {"result": a}

    return Drawn(text, twin, "stays transposed", inputs)


def levels(rng):
    n, step = pick(rng, (48, 4), (64, 8), (36, 3))
    inputs = {"start": rng.random((n, n))}
    text = f"""region Fine = [0..{n}, 0..{n}]
region Coarse = [0..{n // step}, 0..{n // step}]
input start: dense [Fine] f64
var u: [Fine] f64 border 0 = start
iterate t in 0..trips {{
  var c: [Coarse] f64 border 0
  [(i, j) in Coarse] c = u[{step} * i, {step} * j]
  let level = mean(c)
  c = c@(1, 0) + c@(0, -1) + level
  [(i, j) in Coarse] u[{step} * i, {step} * j] += c
  u = sin(2 * u + u@(1, 1))
  BEAT
}}
output u"""

    def twin(trips):
        u = inputs["start"].copy()
        for _ in range(trips):
            c = u[::step, ::step]
            c += shifted(c, (1, 0)) + shifted(c, (0, -1)) + c.mean()
            u = np.sin(2 * u + shifted(u, (1, 1)))
        return {"u": u}

    return Drawn(text, twin, "Coarse", inputs)


def shuffled_quadrilaterals(rng, nx, ny):
    a, b, i, j = np.ogrid[:nx, :ny, :2, :2]
    nodes = ((a + i) * (ny + 1) + b + j).reshape(-1, 4)
    return rng.permutation(nodes.max() + 1)[rng.permutation(nodes)]


def elements(rng):
    """With a source, receivers, and values that follow the program's own numbers."""
    nodes = shuffled_quadrilaterals(rng, *pick(rng, (12, 9), (40, 2)))
    count, first = nodes.max() + 3, pick(rng, 0, 1)
    stiffness, stations = rng.random(len(nodes)), rng.integers(count, size=5)
    declaration, corner, stored = pick(
        rng, ("[E, K] i32", "nodes[e, k]", nodes), ("[E] i32[4]", "nodes[e][k]", nodes), ("[K, E] int", "nodes[k, e]", nodes.T)
    )
    gather = pick(rng, f"sum[k in K](u[{corner}] * (k + 1))", "corners(e)")
    text = f"""param source = {first + 3}
region E = [0..{len(nodes)}]
region N = [{first}..{first + count}]
region K = [0..4]
input nodes: {declaration}
input stiffness: [E] f64
input stations: [0..5] int
var u, force: dense [N] f64
var strain: dense [E] f64
var traces: dense [0..trips, 0..5] f64
fn corners(e: int) -> f64 {{
  var total = 0.0
  for k in 0..4 {{ let node = {corner}; total += u[node] * (k + 1) }}
  return total
}}
[p in N] u = sin(p)
iterate t in 0..trips {{
  [e in E] strain = stiffness * {gather} + 0.01 * e
  force = 0
  [e in E, k in K] force[{corner}] += strain[e]
  force[source] += 1
  let level = mean(u)
  [p in N] u = sin(force + 0.1 * p + level)
  [r in 0..5] traces[t, r] = u[stations[r]]
  if t == 2 {{ write u to "early.npy" }}
  BEAT
}}
output u, strain, traces"""

    def twin(trips):
        p = first + np.arange(count)
        u, traces = np.sin(p), np.zeros((trips, 5))
        for t in range(trips):
            strain = stiffness * (u[nodes] @ [1, 2, 3, 4]) + 0.01 * np.arange(len(nodes))
            force = np.bincount(nodes.ravel(), np.repeat(strain, 4), count) + (p == first + 3)
            u = np.sin(force + 0.1 * p + u.mean())
            traces[t] = u[stations]
            if t == 2:
                early = u
        return {"u": u, "strain": strain, "traces": traces, "early": early}

    lists = np.ascontiguousarray(stored + first, "i4" if "i32" in declaration else "i8")
    return Drawn(text, twin, "renumbers the mesh", {"nodes": lists, "stiffness": stiffness, "stations": stations + first})


def cells(rng):
    """Finite volumes, with -1 for a missing neighbour."""
    shape = pick(rng, (10, 11), (30, 3))
    number = rng.permutation(np.prod(shape)).reshape(shape)
    around = np.empty((number.size, 4), "i8")
    around[number] = np.stack([shifted(number + 1, by) - 1 for by in ((0, 1), (1, 0), (0, -1), (-1, 0))], -1)
    border, mask = pick(rng, ("border 0", ""), ("", "where around[c, f] >= 0"))
    text = f"""region C = [0..{number.size}]
input around: [C, 0..4] int
var u: [C] f64 {border}
[c in C] u = sin(c)
iterate t in 0..trips {{
  let level = mean(u)
  [c in C] u = sin(level + 2 * sum[f in 0..4 {mask}](u[around[c, f]]))
  BEAT
}}
output u"""

    def twin(trips):
        u = np.sin(np.arange(number.size))
        for _ in range(trips):
            u = np.sin(u.mean() + 2 * np.where(around >= 0, u[around], 0).sum(1))
        return {"u": u}

    return Drawn(text, twin, "renumbers the mesh", {"around": around})


MAKERS = [merges, masked_rows, tall_products, filling, spectra, levels, elements, cells]

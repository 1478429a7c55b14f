"""Calls that rely on defaults and closures: as they are, among globals with every local's name, and passed by hand."""

HEAD = """region Line = [0..2]
record Model { vp, vs: [Line] int }
var ramp: [Line] int
[i in Line] ramp = i + 1
let model = Model(3 * ramp, 5 - ramp)
fn call(f: fn, a: int) -> int = f(a)
"""
TYPES = {"int": "int", "array": "[Line] int", "record": "Model", "generic": "[C] int", "fn": "fn"}
GIVEN = {
    "int": ["2", "3"],
    "array": ["ramp", "2 * ramp"],
    "record": ["model", "model + 1"],
    "generic": ["model", "2 * model"],
    "fn": ["fn(a: int) = a + 4"],
}
DECOYS = {
    "int": "let NAME = 1001",
    "array": "var NAME: [0..5] int = 1001",
    "record": "let NAME = Model(1001, 2000)",
    "generic": "let NAME = Model(1001, 2000)",
    "fn": "fn NAME(a: int) = 1001",
}
AS_NUMBER = {
    "int": ["{}", "sum[k in 0..2](k * {})"],
    "array": ["sum({})", "{}[1]", "size({})"],
    "record": ["max({})", "sum({}.vs)", "size({})"],
    "generic": ["max({})", "sum({})"],
    "fn": ["{}(1)", "call({}, 2)"],
}


def number_from(rng, parameters):
    if not parameters:
        return "7"
    name, kind = rng.choice(parameters)
    use = rng.choice(AS_NUMBER[kind]).format(name)
    return rng.choice([use, use, f"call(fn(b) = b + {use}, 1)"])


def default_for(rng, kind, earlier):
    forms = {"int": ["{}"], "array": ["{} * ramp"], "fn": ["fn(a: int) = a * {}"]}.get(kind, ["model * {}"])
    forms += [f"{name} + {{}}" for name, other in earlier if other == kind != "fn"]
    return rng.choice(forms).format(number_from(rng, earlier))


def signature_spellings(rng):
    """The plain spelling, and the others."""
    parameters, signature, values, given = [], [], [], []
    for k, kind in enumerate(["generic", *rng.choices(list(TYPES), k=rng.randrange(1, 5))]):
        name, value = f"p{k}", rng.choice(GIVEN[kind])
        written = f"{name}: {TYPES[kind]}"
        if k > 0 and rng.random() < 0.6:
            value = default_for(rng, kind, parameters)
            written += f" = {value}"
        else:
            given.append(f"{name} = {value}")
        signature.append(written)
        values.append(f"let {name} = {value}\n")
        parameters.append((name, kind))

    arrays = [name for name, kind in parameters if kind == "array"]
    region = rng.choice([f"region_of({name})" for name in arrays] or ["[0..size(p0)]"])
    border, inner = number_from(rng, parameters), number_from(rng, parameters)
    shown = ", ".join(f"{name}(5)" if kind == "fn" else name for name, kind in parameters)
    plain = f"{HEAD}{''.join(values)}print {shown}, size({region}), {border}, 3 + {inner}\nprint 3\n"

    program = f"""fn study<R = {region}, C>(ones: [R] int, {", ".join(signature)}, edge: [Line] int border ({border}) = 0) {{
  fn nested(c: int) = c + {inner}
  print {shown}, sum(ones), edge[-1], call(nested, 3)
}}
study(1, {", ".join(given)})
let whole = fn(a: int) = int(a * pi)
"""
    locals_ = [*parameters, *((name, "int") for name in ["a", "b", "c", "k", "ones", "edge"]), ("nested", "fn")]
    decoys = "".join(DECOYS[kind].replace("NAME", name) + "\n" for name, kind in locals_)
    decoys += "region R = [0..9]\nregion C = [0..9]\n"
    return plain, [f"{HEAD}{program}print whole(1)\n", f"{HEAD}{decoys}{program}let pi = 9\nprint whole(1)\n"]

"""Records whose fields are unlike, and formulas with an index of one field."""

import random
import re

HEAD = """param nz = {}
region X = [0..3]
region Z = [0..nz]
var calls = 0
fn next() -> int {{ calls += 1; return calls }}
"""
REGIONS = ["X", "X", "Z", "X, Z", "Z, X"]
Spellings = tuple[str, list[str]]  # The plain one, and the others.
Formula = tuple[str, list[str]]  # As written, and for each field.


def declarations(rng: random.Random, regions: list[str]) -> tuple[str, str]:
    """Of the records u, v and w: as separate arrays, and as they are. A field without a region is a number."""
    head = HEAD.format(rng.choice([3, 4]))
    types = [f"[{region}] int" if region else "int" for region in regions]
    apart, fill = "", ""
    for name in "uvw":
        for k, region in enumerate(regions):
            seed = rng.randrange(1, 99)
            apart += f"var {name}.f{k}: {types[k]}\n"
            fill += f"[c in [{region}]] {name}.f{k} = random_int({seed}, c, 20)\n" if region else f"{name}.f{k} = {seed}\n"
    fields = ", ".join(f"f{k}: {one}" for k, one in enumerate(types))
    return head + apart + fill, f"{head}record Model {{ {fields} }}\nvar u, v, w: Model\n{fill}"


def without_records(text: str) -> str:
    return re.sub(r"\b([uvwr])\.f", r"\1_f", text)


def unlike_field_spellings(rng: random.Random) -> Spellings:
    """Fields over different regions, or numbers, beside tuples that are written out."""
    regions = [rng.choice(REGIONS), *rng.choices([*REGIONS, "", ""], k=rng.choice([1, 1, 2]))]
    rng.shuffle(regions)
    fields = range(len(regions))

    def apply(form: str, *parts: Formula) -> Formula:
        return form.format(*(text for text, _ in parts)), [form.format(*(each[k] for _, each in parts)) for k in fields]

    def combine(*parts: Formula) -> Formula:
        return apply(f"({{}} {rng.choice('+-*')} {{}})", *rng.sample(parts, 2))

    tuples: list[str] = []

    def items() -> Formula:
        each = [rng.choice([f"v.f{k}", f"(2 * w.f{k})", str(k + 2)]) for k in fields]
        tuples.append(f"({', '.join(each)})")
        return apply(rng.choice(["{}", "{}", "(3 * {})", "(-{})"]), (tuples[-1], each))

    def record(depth: int) -> Formula:
        if depth == 0:
            name = rng.choice("uvw")
            return name, [f"{name}.f{k}" for k in fields]
        return combine(record(depth - 1), items() if rng.random() < 0.7 else record(depth - 1))

    use = rng.choice(["store", "let", "sum"])
    text, each = items() if use == "store" and rng.random() < 0.4 else record(rng.choice([1, 2]))
    plain = "let first = next()\n" + "".join(f"let r.f{k} = {each[k]} * first\n" for k in fields)
    text += " * next()"
    shown = "\nprint calls, " + ", ".join(f"r.f{k}" for k in fields)
    if use == "sum":
        totals = " + ".join(f"sum(r.f{k})" if regions[k] else f"r.f{k}" for k in fields)
        plain, text = f"{plain}print {totals}", f"print sum({text})"
    elif use == "let":
        plain, text = plain + shown, f"let r = {text}{shown}"
    else:
        shown = shown.replace("r.f", "u.f")
        plain, text = plain + "; ".join(f"u.f{k} = r.f{k}" for k in fields) + shown, f"u = {text}{shown}"
    apart, whole = declarations(rng, regions)
    # Regions that were declared apart are compared only when the program runs.
    is_checked = "nz = 3" in whole and not {"X", "Z"} <= set(regions)
    named = [f"let part = {one}\n{text.replace(one, 'part')}" for one in tuples[:1] if is_checked]
    return without_records(apart + plain), [whole + one for one in [text, *named]]


# W is a second record over the regions of x. The last two terms have two readings.
WEIGHTED_TERMS = [
    "x[c] * W[c]",
    "W[c] - x[c]",
    "doubled(W[c])",
    "W[unflatten(P, R)]",
    "sum[e in R where flatten(e, R) <= P](W[e])",
    "sum[e in R](x[e] * W[c])",
    "count[e in R](W[e] < x[c])",
    "sum[e in region_of(W) where flatten(e, region_of(W)) <= P](W[e])",
    "up_to(W, P)",
]
HELPERS = """fn up_to<S>(v: [S] int, p: int) = sum[e in S where flatten(e, S) <= p](v[e])
let doubled = fn(a) = 2 * a
"""
# The same formula, reached through a call. The checker refuses nearly all, and must not misread the rest.
CALLS = ["fn h(c) = TERM\n@h(c)", "fn h(c) { var own = 0; own += TERM; return own }\nfn relay(k) = h(k)\n@relay(c)", "fn call(f: fn) = f()\n@call(fn() = TERM)"]


def second_record_spellings(rng: random.Random, through_calls: bool = False) -> Spellings:
    """An index of one field meets a second record, which comes from the top level, a parameter or an outer function."""
    regions = rng.choices(rng.choice([["X"], ["X", "Z"], ["X, Z", "Z, X"], ["0..3", "0..nz"], REGIONS]), k=rng.choice([2, 2, 3]))
    fields = range(len(regions))
    statement = rng.choice(["[c in R] y = {}", "[c in R] y = x + {}", "[c in R where ({}) % 2 == 0] y = 1", "let all = sum[c in R](x[c] * ({})); y = all"])
    term = " + ".join(rng.choices(WEIGHTED_TERMS, k=rng.choice([1, 1, 2]))).replace("P", "flatten(c, R)")
    before, call = rng.choice(CALLS).replace("TERM", term).split("@") if through_calls else ("", term)
    body = before + statement.format(call)

    def generic(signature: str = "g<R>(x: [R] int)", weights: str = "w") -> str:
        return f"fn {signature} {{\nvar y: [R] int\n{body.replace('W', weights)}\nreturn y\n}}\n"

    apart, whole = (text + HELPERS for text in declarations(rng, regions))
    plain = "".join(generic(f"g{k}<R>(x: [R] int)", f"w.f{k}") + f"let r.f{k} = g{k}(u.f{k})\n" for k in fields)
    shown = "print " + ", ".join(f"r.f{k}" for k in fields)
    if statement.startswith("let all"):
        plain, shown = plain + "print " + " + ".join(f"max(r.f{k})" for k in fields), "print max(r)"
    else:
        plain += shown
    routes = [
        generic() + "let r = g(u)",
        generic("g<R>(x, a: [R] int)", "a") + "let r = g(u, w)",
        generic() + "fn outer<Q>(z: [Q] int) = g(z + 0)\nlet r = outer(u)",
        f"fn outer<Q>(z, a: [Q] int) {{\n{generic(weights='a')}return g(z)\n}}\nlet r = outer(u, w)",
        generic("g<R>(x: [R] int, a: Model)", "a") + "let r = g(u, w)",
        generic("g<R, Q>(x: [R] int, a: [Q] int)", "a") + "let r = g(u, w)",
    ]
    return without_records(apart + plain), [f"{whole}{route}\n{shown}" for route in rng.sample(routes, 4)]


NUMBER_TERMS = [
    "x[i]",
    "doubled(x[i] - 1)",
    "max(x[i], least)",
    "sum[j in R](x[i] * x[j])",
    "sum[j in R](i + x[j])",
    "sum[j in R where j <= i](x[j])",
    "count[j in R](w[j] < w[i])",
    "3 * w[i]",
    "sum[i](doubled(i + 1) * least)",
]


def number_field_spellings(rng: random.Random) -> Spellings:
    """A field that is a number, in any place, means what an array of one element does."""
    regions = [*rng.choices(["X", "Z"], k=rng.choice([1, 2])), ""]
    rng.shuffle(regions)
    formula = f" {rng.choice('+-*')} ".join(rng.choices(NUMBER_TERMS, k=rng.choice([1, 2])))
    statement = rng.choice(["[i in R] y = {}", "[i in R] y[i] += {}", "[i in R where ({}) % 2 == 0] y = 1", "let all = sum[i in R]({}); y = all"])
    body = f"let least = min(x)\nvar y = x\n{statement.format(formula)}\n"
    text = rng.choice([
        f"fn g<R>(x: [R] int) {{\n{body}return y\n}}\nlet y = g(u)\n",
        "let x = u\n" + body.replace(" in R", " in region_of(x)"),
    ])
    whole = declarations(rng, regions)[1] + HELPERS + text + "print sum(y), sum(y * v)"
    return re.sub(r"(f\d): int", r"\1: [0..1] int", whole), [whole]

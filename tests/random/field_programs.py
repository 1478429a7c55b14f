"""Records whose fields are unlike, and functions that are given an index of one field."""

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


# K is the index, and P its position. What stands in <...> covers all the fields.
TERMS = [
    "x[K]",
    "P",
    "x[(K + 1) % shape(x)]",
    "x[low(R)]",
    "size(region_of(x))",
    "sum[e in R where flatten(e, R) <= P](x[e])",
    "count[e in R](x[e] < x[K])",
    "at_position(x, P)",
    "at_position(x, 0)",
    "doubled(x[K])",
    "<sum(x)>",
    "<sum[e in R](x[e] * factor)>",
    "<sum[e in R](at_position(x, flatten(e, R)))>",
    "<total(2 * x)>",
    "<squared(x)>",
]
HELPERS = """fn at_position<R>(x: [R] int, p: int) -> int = x[unflatten(p, R)]
fn total<R>(x: [R] int) = sum(x)
fn squared<R>(x: [R] int) { let z = x * x; return sum(z) }
fn call(f: fn) = f()
let doubled = fn(a) = 2 * a
"""


def field_index_spellings(rng: random.Random) -> Spellings:
    """One formula of an index: written out, in closures of several forms, and in a function that is passed it all."""
    regions = rng.choices(rng.choice([["X", "Z"], ["X, Z", "Z, X"], REGIONS]), k=rng.choice([2, 2, 3]))
    fields = range(len(regions))
    terms = rng.choices(TERMS, k=rng.choice([1, 2, 3]))
    signs = rng.choices("+-*", k=len(terms))

    def formula(parts: list[str], index: str, position: str = "flatten(K, R)") -> str:
        text = "P" + "".join(f" {sign} {part}" for sign, part in zip(signs, parts, strict=True))
        return text.replace("P", position).replace("K", index)

    def generic(body: str) -> str:
        return f"fn g<R>(x: [R] int) {{\nvar y: [R] int\nlet factor = 3\n{body}\nreturn y\n}}\n"

    total = re.compile(r"<([a-z].*?)>")
    written_out = f"[c in R] y = {formula(terms, 'c')}"
    totals = sorted(set(total.findall(written_out)))
    plain = "".join(f"fn t{n}<R>(x: [R] int, factor: int = 3) = {text}\n" for n, text in enumerate(totals))
    plain += "".join(f"let all{n} = {' + '.join(f't{n}(u.f{k})' for k in fields)}\n" for n in range(len(totals)))
    plain += generic(total.sub(lambda found: f"all{totals.index(found[1])}", written_out))
    plain += "print " + ", ".join(f"g(u.f{k})" for k in fields)

    lets = "".join(f"let a{n} = {term}; " for n, term in enumerate(terms)).replace("P", "p").replace("K", "k")
    steps = f"p = flatten(k, R); {lets}return {formula([f'a{n}' for n in range(len(terms))], 'k', 'p')}"
    bodies = [
        written_out,
        f"fn h(k) = {formula(terms, 'k')}\n[c in R] y = h(c)",
        f"fn h(k) {{ {rng.choice(['let', 'let', 'var'])} {steps} }}\n[c in R] y = h(c)",
        f"fn h(k) {{ for once in 0..1 {{ let {steps} }}; return 0 }}\nfn outer(k) = h(k)\n[c in R] y = outer(c)",
        f"[c in R] y = call(fn() = {formula(terms, 'c')})",
        f"fn h<R, I>(x: [R] int, k: I, factor: int) = {formula(terms, 'k')}\n[c in R] y = h(x, c, 3)",
    ]
    shown = "let r = g(u)\nprint " + ", ".join(f"r.f{k}" for k in fields)
    apart, whole = declarations(rng, regions)
    others = [whole + HELPERS + generic(total.sub(r"\1", body)) + shown for body in bodies]
    return without_records(apart + HELPERS + plain), others


# W is a second record over the regions of x, and d is a tuple over others.
WEIGHTED_TERMS = [
    "x[K] * W[K]",
    "W[K] * x[K]",
    "x[K] * PARTS",
    "PARTS * at_position(x, P)",
    "PARTS * at_position(W, P)",
    "at_position(W, P)",
    "up_to(W, P)",
    "relay(W, P)",
    "untyped_up_to(W, P)",
    "up_to(2 * W, P)",
    "up_to(x * W, P)",
    "weighted(x, W, P)",
    "weighted(W, x, P)",
    "sum[e in R where flatten(e, R) <= P](W[e])",
    "sum[e in R where flatten(e, R) <= P](x[e] * PARTS)",
    "sum[e in region_of(W) where flatten(e, region_of(W)) <= P](W[e])",
    "up_to(d, P)",
    "plus_total(W, P)",
]
WEIGHTED_HELPERS = """fn up_to<S>(v: [S] int, p: int) = sum[e in S where flatten(e, S) <= p](v[e])
fn relay<Q>(v: [Q] int, p: int) = up_to(v, p + 0)
let untyped_up_to = fn(v, p) = sum[e in region_of(v) where flatten(e, region_of(v)) <= p](v[e])
fn weighted<S>(a, b: [S] int, p: int) = sum[e in S where flatten(e, S) <= p](a[e] * b[e])
fn plus_total<S>(v: [S] int, p: int) = p + sum(v)
"""


def second_record_spellings(rng: random.Random) -> Spellings:
    """An index of one field meets a second record, which comes from the top level, a parameter or an outer function."""
    regions = rng.choices(rng.choice([["X"], ["X", "Z"], ["X, Z", "Z, X"], ["0..3", "0..nz"], REGIONS]), k=rng.choice([2, 2, 3]))
    fields = range(len(regions))
    terms = rng.choices(WEIGHTED_TERMS, k=rng.choice([1, 1, 2]))
    parts = [str(rng.randrange(2, 9)) for _ in fields]
    statement = rng.choice(["[c in R] y = {}", "[c in R] y = x + {}", "[c in R where ({}) % 2 == 0] y = 1", "y = sum[c in R](x[c] * ({}))"])

    def formula(index: str) -> str:
        return re.sub(r"\bP\b", "flatten(K, R)", " + ".join(terms)).replace("K", index)

    def generic(body: str, signature: str = "g<R>(x: [R] int)", weights: str = "w", factor: str = f"({', '.join(parts)})") -> str:
        return f"fn {signature} {{\nvar y: [R] int\n{body.replace('PARTS', factor).replace('W', weights)}\nreturn y\n}}\n"

    apart, whole = (text + HELPERS + WEIGHTED_HELPERS + "region Picks = [0..3]\n" for text in declarations(rng, regions))
    written_out = statement.format(formula("c"))
    plain = f"var d: [Picks] int = {len(regions)}\nlet all_of_w = {' + '.join(f'sum(w.f{k})' for k in fields)}\n"
    for k in fields:
        body = written_out.replace("plus_total(W,", "(all_of_w +")
        plain += generic(body, f"g{k}<R>(x: [R] int)", f"w.f{k}", parts[k]) + f"let r.f{k} = g{k}(u.f{k})\n"
    shown = "print " + ", ".join(f"r.f{k}" for k in fields)
    if statement.startswith("y = sum"):
        plain, shown = plain + "print " + " + ".join(f"max(r.f{k})" for k in fields), "print max(r)"
    else:
        plain += shown

    whole += f"var d: ({', '.join('[Picks] int' for _ in fields)}) = 1\n"
    named = formula("k").replace("x[k]", "own")
    bodies = [
        written_out,
        f"fn h(k) = {formula('k')}\n{statement.format('h(c)')}",
        f"fn h(k) {{ {rng.choice(['let own =', 'var own = 0; own +='])} x[k]; return {named} }}\n{statement.format('h(c)')}",
        statement.format(f"call(fn() = {formula('c')})"),
    ]

    def program(body: str) -> str:
        routes = [
            generic(body) + "let r = g(u)",
            generic(body, "g<R>(x, a: [R] int)", "a") + "let r = g(u, w)",
            generic(body) + "fn outer<Q>(z: [Q] int) = g(z + 0)\nlet r = outer(u)",
            f"fn outer<Q>(z, a: [Q] int) {{\n{generic(body, weights='a')}return g(z)\n}}\nlet r = outer(u, w)",
            generic(body, "g<R>(x: [R] int, a: Model)", "a") + "let r = g(u, w)",
            generic(body, "g<R, Q>(x: [R] int, a: [Q] int)", "a") + "let r = g(u, w)",
        ]
        return f"{whole}{rng.choice(routes)}\n{shown}"

    return without_records(apart + plain), [program(body) for body in bodies]


NUMBER_TERMS = [
    "x[i]",
    "square_at(x - 1, i)",
    "max(square_at(x, i), min(x))",
    "sum[j in R](kernel(i, j))",
    "sum[j in R](second(i, j))",
    "sum[j in R where j <= i](x[j])",
    "rank_at(x, i)",
    "rank_at(w, i)",
    "named_at(w, i)",
    "sum[i](doubled(i + 1) * max(x))",
    "sum[j in R](named_at(w, j))",
]
NUMBER_HELPERS = """fn square_at<S>(v: [S] int, k: int) = v[k] * v[k]
fn rank_at<S>(v: [S] int, k: int) { let own = v[k]; return count[j in S](v[j] < own) }
fn named_at(v: Model, k: int) = 3 * v[k]
"""


def number_field_spellings(rng: random.Random) -> Spellings:
    """A field that is a number, in any place, means what an array of one element does."""
    regions = [*rng.choices(["X", "Z"], k=rng.choice([1, 2])), ""]
    rng.shuffle(regions)
    formula = f" {rng.choice('+-*')} ".join(rng.choices(NUMBER_TERMS, k=rng.choice([1, 2])))
    statement = rng.choice(["[i in R] y = {}", "[i in R] y[i] += {}", "[i in R where ({}) % 2 == 0] y = 1", "y = sum[i in R]({})"])
    body = f"fn kernel(i, j: int) = x[i] * x[j]\nfn second(i, j: int) = x[j]\nvar y = x\n{statement.format(formula)}\n"
    text = rng.choice([
        f"fn g<R>(x: [R] int) {{\n{body}return y\n}}\nlet y = g(u)\n",
        "let x = u\n" + body.replace(" in R", " in region_of(x)"),
    ])
    whole = declarations(rng, regions)[1] + HELPERS + NUMBER_HELPERS + text + "print sum(y), sum(y * v)"
    # One that is never called would be checked without an index.
    whole = re.sub(r"fn (\w+\().*\n", lambda found: found[0] if whole.count(found[1]) > 1 else "", whole)
    return re.sub(r"(f\d): int", r"\1: [0..1] int", whole), [whole]

"""Random programs in which shifts, sizes, borders, storage and layouts change from one trip to the next."""

import random as randomness

HEAD = """param lag = {lag}, n = {n}
region Cells = [0..n]
region Rays = [0..3 * n]
region Grid = [0..6, Cells]
var A: sparse [Cells, Cells] f64
var source: sparse [Cells] f64 border 0
var x, y: [Cells] f64 border {border}
var m: [Grid] f64 border 0
var links: [Cells] int
[c in Grid] m = random(1, c)
[i in Cells] x = random(2, i)
fn smoothed(u: [Cells] f64) -> [Cells] f64 = (u@1 + u@-1) / 2
"""
# Each of these stores to the outer arrays. `pass` is the trip.
CHANGES = [
    "source = 0\n[k in 0..n div 7] source[7 * k + pass % 2] = 1 + k % 5",
    "if pass % 2 == 1 { source = x }",
    """A = 0
[i in Cells, d in 0..20 where d == 0 or (i + pass * (n div 3)) % n < pass * n div 12] A[i, (i + d) % n] = 0.05
iterate t in 0..2 {
  [i in Cells] y = sum[j in Cells](A[i, j] * x[j])
  [Cells] x = y + source@1 + 2 * source@-1
}""",
    "[i in Cells] links = (i * (1 + pass div 2) + 3) % n",
    "[(r, i) in Grid] m += 0.1 * x[i]",
    "[i in Cells] y[links[i]] += x",
]
# Each of these only reads them, and adds to `total`. `s` differs with the trip and the member.
USES = [
    "[Grid] total += mean(m) * m@(0, -lag)",
    "var own: [Grid] f64 border wrap = m * (1 + s)\n[Grid] total += own@(0, far)",
    "var edged: [Cells] f64 border f64(s) = x\nlet near = smoothed(edged) + smoothed(x)\n[(r, i) in Grid] total += near[i]",
    "var part: [0..n - 3 * (s % 3)] f64 border clamp\n[i in 0..n - 3 * (s % 3)] part = x[i]\nlet ends = sum(part@2 * part)\ntotal += ends",
    "[(r, i) in Grid] total += x[links[i]] + source[i - s % 4]",
    "var rows: [Cells] f64\n[i in Cells] rows = sum[j in Cells](A[i, j] * x[j]) + sum[r in 0..1 + s % 6](m[r, i])\n[(r, i) in Grid] total += rows[i]",
    "let weight = sum[i in Cells, j in Cells](A[i, j] * source[j] * y[i])\ntotal += weight",
    """var B: sparse [Rays, Cells] f64
[i in Rays, k in 0..1 + 2 * (s % 5)] B[i, random_int(s, (i, k), n)] = 1 + random(s, (i, k))
var times: [Rays] f64
iterate t in 0..2 { [i in Rays] times += sum[j in Cells](B[i, j] * x[j]) }
let length = norm(times)
total += length""",
    "var run: [Grid] f64 border 0\nfor i in n div 2 - 6..n div 2 + s % 5 { [r in 0..6] run[r, i] = m[r, i] + 0.5 * run[r, i - 1] }\ntotal += run",
]


def generate_changing(seed: int) -> str:
    random = randomness.Random(seed)
    head = HEAD.format(lag=random.choice([3, 10]), n=random.choice([60, 96, 150]), border=random.choice(["0", "wrap", "clamp"]))
    loop = random.choice(["for member in 0..3", "each member in 0..3", "each member in 0..5", "each member in 0..3 on 2 tiles"])
    lines = ["for pass in 0..4 {", *random.sample(CHANGES, 5), f"let far = {random.choice(['12 - 3 * pass', '2 + 5 * pass'])}",
             "var total: [Grid] f64", loop + " {", "let s = member + pass", *random.sample(USES, 4), "}",
             'write total to "total{pass}.npy"', "print sum(total), sum(x)", "}"]  # fmt: skip
    return head + "\n".join(lines) + "\n"

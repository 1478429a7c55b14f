# Preparing an operator quickly

**Problem.** Planning should cost no more than 50 products, and it is paid again in every recovery. With reading it cost 56 to 321, and on one process
1.5 to 3 s against the rival's 0.6 to 1.3. *Planning* here is all between the sorted entries and the first product: placing, moving, filing and wiring.

Entries are first put in one canonical order, so that the placement depends on the matrix and not on its file. They move in
waves into places known beforehand.

## What the profile said
It looked flat, and we first blamed the dozen passes over the nonzeros. They mattered on one process. At 32 it was as much **page faults**:
215,000 for `skew`, since each process's arrays are a megabyte or two, too small for huge pages of their own.

| Change | Effect |
|---|---|
| Lines as runs of 32-bit minors, not 16-byte triples; a table instead of a hash for numbering; radix sorts; values factored before they are transposed | `rays` on one process, busy Xeon: 3.7 s to 1.4, and 970 MB to 600 |
| Large vectors share and reuse huge pages (`Recycling`) | With the next line, under 40,000 faults. The peak on `rays` rose from 69 to 77 MB; the rival's is 72 |
| Waves of 4,096, 16,384 or 65,536 entries | Moving `skew`: 24, 27, 44 ms. They are now 8,192, or more for a large matrix |
| Entries that stay on their worker stay in their memory | Moving the band: 13.5 ms to 0.6 |
| Test the balanced layout before making another, and sample less where cells are the work | `latency`'s layout: 6.6 ms to 1.3 |
| No estimates for a nearly diagonal matrix, and a quick test for repeats | The band's placement: 3.9 ms to 2.1 |

## Result
`bench/sparse/versus_petsc.py`, EPYC, 32 processes, medians of 3, in products with A and with its transpose. Planning is the set-up less that of a program that only reads.

| | Band | NAS CG B | Graph | `skew` |
|---|---|---|---|---|
| Planning | 38, 48 | 20, 19 | 20, 18 | **59, 72** |
| Reading | 128, 116 | 48, 48 | 15, 13 | 42, 48 |

| Seconds of set-up, reading included: Tessel, MPI | 1 process | 8 | 32 |
|---|---|---|---|
| `rays` | 1.02, 0.81 | 0.24, 0.26 | 0.16, 0.32 |
| `skew` | 0.44, 0.35 | 0.12, 0.14 | 0.08, 0.22 |

**Missed: `skew`**, at 49 ms. Its nonzeros nearly all change process (21 ms, in waves that each wait for the slowest), and are transposed and factored
on the fullest tile (22 ms). That work is what makes its product take 0.8 ms where PETSc's takes 4 to 5; it is 9 to 12 of those. The band is near the limit
only because its product is so short, and its figure is noisy: before the last change it measured 81 and 32.

# Fourier transforms

**The problem.** Seismologists filter and correlate traces all day, and Tessel had no FFT. Written by hand as radix-2 butterflies, each stage stored three
gathered arrays, and `trace_spectra` took 67 times as long as its C++ twin. Whatever we call must also keep the rule of bits: after a recovery, a line may
be transformed on another kind of processor, beside other lines.

**Options,** each built and run in turn in one program. Milliseconds for about a million complex elements: medians of seven, on one core of a busy
AMD EPYC with AVX-512, and the quieter of two sessions (the other was up to twice as slow for all, in much the same order).

| Lines x length | FFTW 3.3.10 | FFTW without SIMD | pocketfft, built for this processor | Our own |
|---|--:|--:|--:|--:|
| 500 x 2,048, `c64` | 1.8 | 6.9 | 3.6 | 1.8 |
| 500 x 2,048, `c128` | 3.4 | 9.9 | 2.3 | 3.1 |
| 1,000 x 1,000, `c64` | 2.6 | 6.8 | 1.3 | 1.9 |
| 8,192 x 128, `c64` | 1.3 | 3.3 | 1.5 | 2.4 |
| 200 x 4,999 (a prime), `c128` | 16.6 | 39.1 | 11.1 | 12.8 |
| 1 x 2^20, `c128` | 18.4 | 25.3 | 21.5 | 38.4 |

- **FFTW** (with `FFTW_ESTIMATE`) picks its code by processor, and its bits differ with and without SIMD. We expected `FFTW_NO_SIMD` to pin them. It does not:
  its tables come from the C library's sine, and with glibc told to ignore FMA (`GLIBC_TUNABLES`) the transform of length 4,999 gave other bits.
- **pocketfft** is as fast as ours or faster, and its bits did not change in that trial, but its tables come from the same sine. Debian 12 has it only
  inside Pythran, so we would have to copy 3,900 lines into the tree, patch them, and build them once for each processor level.
- **Our own** is 400 lines: Stockham passes (see the last section), Bluestein's convolution for large prime factors, and real lines of even length as complex ones of half that.
  Like pocketfft it puts one line in each lane of a vector, so that a lane does exactly what a lone line does at any width. Its tables come from the
  kernels' sine. **Chosen**, for the bits; it costs up to 1.8 times the best library's time.

**Distribution.** A line is transformed whole by one worker. If tiles cut it, the array is moved to a layout of pencils and back by the same
`redistribute` that changes any layout. So no bit depends even on the number of tiles.

That left an array that is one long line to a single worker, which all the others had to send it to. So from 65,536 elements on, such a line is folded into a
matrix and done by Bailey's four steps, whatever the number of tiles. Ten transforms of 2^22 `c128`s, in four alternating runs on a busy machine, took 2.5 to
2.9 s as one line and 1.8 to 2.3 s as a matrix on one process, and 2.9 to 3.9 s against 0.8 to 1.2 s on three. It makes five exchanges where three would do,
since it uses only `redistribute`. A length without two factors of 16 or more, such as a prime, still goes to one worker.

`trace_spectra`, respelt to call `fft`, takes 0.85 to 1.25 times its twin (medians of three batches of alternating runs, on one process).

## Moving the lines was most of the time
`receiver_functions`, one of [twelve new programs](twelve-fresh-programs.md), spent half its time in transforms of 512 `f32`s. Sixteen such lines need about 4,000 cycles of butterflies, and took ten times that.
Each float went to its lane alone, the buffers were cleared for each call, and an inverse divided every element. Four changes followed, and **none changes a bit**: a hash over 1,800 combinations of kind, length, count and stride is the same, at three vector widths.

- Rows are moved by transposing squares in registers, and neighbouring columns as whole vectors (`bundle.h`). Short rows prefetch the next bundle.
- The passes work in place and depth first. They are Stockham's butterflies in other places, so the result is read through a table.
- A length that is a power of two multiplies by its reciprocal.
- A step keeps its pencils, and for arrays of under 1 MB a worker, the plans of its transposes. On `laser_beam` at 128 x 128 the workers' busy time fell from 0.145 to 0.097 s by this alone (one run each).

Milliseconds on one core of a busy Xeon: the best of nine calls, and the median of three alternating runs. The first three changes were timed only together.

| Lines x length | AVX-512: before | After | AVX2: before | After |
|---|--:|--:|--:|--:|
| `rfft`, 16 x 512, `f32` | 0.022 | 0.007 | 0.020 | 0.012 |
| `rfft`, 4,000 x 512, `f32` | 4.9 | 1.8 | 5.4 | 2.0 |
| `irfft`, the same | 6.1 | 1.9 | 7.8 | 2.9 |
| 500 x 2,048, `c64` | 3.8 | 2.5 | 4.5 | 3.3 |
| 256 x 2,048, `c128` | 3.1 | 2.1 | 3.5 | 3.3 |
| `ifft` of the same as columns | 7.9 | 3.1 | 11.0 | 4.9 |
| 8,192 x 128, `c64` | 3.5 | 2.0 | 2.9 | 2.4 |
| 200 x 4,999 (a prime), `c128` | 38 | 30 | 23 | 22 |
| **1 x 500,009 (a prime), `c128`** | 84 | **106** | 69 | **99** |

**One long line of prime length lost,** since Bluestein's second transform must first put the frequencies in order. A second transform by decimation in time would need no such order, but has other bits.
It was at first twice as slow: going depth first reads each twiddle again for each block, and they lay far apart in one table. Each pass now has its own. Prefetching long lines seemed to lose too (2.7 to 3.0 ms for 2.2, on a noisy host).

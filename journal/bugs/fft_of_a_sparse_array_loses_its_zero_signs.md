# An FFT of a sparse array lost its signs of zeros

**Showed.** `arg(fft(-spikes))` of a dead trace was 0 with sparse storage and pi with dense.

**Cause.** The search for signs that can show did not go back through a `Fourier` statement.

**Fix.** Its source shows whatever its result does.

**Cost.** In such a program `-A` visits every index.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_signs_of_zeros_show_through_a_transform`.

**Found by** the independent review of 7604032.

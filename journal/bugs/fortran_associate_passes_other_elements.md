# A Fortran section under an associated name passed other elements

**Showed.** In `associate (row => m(2, :))`, `tessel_put(job, "x", row)` passed the elements that follow `m(2, 1)` in memory, and `tessel_get` overwrote them, with status 0. Likewise `tessel_put_sparse`.

**Cause.** gfortran 12 takes such a name for contiguous, and does not pack it for a `contiguous` dummy. The module then took its address.

**Fix.** The module passes each array on to a `bind(c)` procedure, which looks at the strides itself. Making the public procedures `bind(c)` worked too, but gave warnings, and older compilers refuse their strings.

**Cost.** None for a contiguous array.

**Test.** `tests/python/test_resident.py`: `test_fortran_may_pass_a_section_under_an_associated_name`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.

# Python overwrote an input file

**Showed.** With `input m` and `output m`, `tessel.run` wrote the output over the file that was given as the input, and returned no `m`.

**Cause.** Inputs were passed as `--bind NAME=PATH`, which binds the output of that name too.

**Fix.** A binding may name its direction, `input:m` or `output:m`, and the package always does. `files::bound_input` and `bound_output` are the only readers of
bindings.

**Cost.** None.

**Test.** `test_an_output_leaves_the_input_of_its_name_alone` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.

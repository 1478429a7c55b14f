# A resident job's default found the parameter itself

**Showed.** `weights: [Rays] f64 = weights` got zeros.

**Cause.** The driver declared the parameter first, and pasted the default after it.

**Fix.** The driver declares parameters in their order, each after those that it uses, `string`, `fn` and `region` ones included. An array that its own default
names is filled under another name first. Leaving the argument out of the call would have needed a copy of the function for each set of arguments.

**Cost.** One copy of such an array.

**Test.** `test_defaults_mean_what_they_do_in_a_call` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.

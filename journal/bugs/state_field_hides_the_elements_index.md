# A state's field hid the element's index

**Showed.** A minimum with a field called `index` gave index 0 whatever the data.

**Cause.** `index` was declared in `accumulate` only if the name was free.

**Fix.** If a field or a parameter is called `index`, the bare name is refused in `accumulate` and `accumulate_run`.

**Cost.** Such programs are refused; `state.index` and `right.index` still work.

**Test.** `tests/diagnostics/second_readings.tsl`.

**Found by** the independent review of 7604032.

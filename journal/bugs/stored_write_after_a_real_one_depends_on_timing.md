# Integers that followed real numbers depended on what was published

**Found by.** A check of a fix.

**Showed.** A program wrote real numbers to a scaled variable, and then integers with `,stored`. The variable kept its scale in one way of running, and not in another. Without that option, the integers were refused or not, and kept a fill value or not.

**Cause.** Real numbers remove the scale and the marks when they are merged, and a write that is superseded may never be.

**Fix.** A draft is told of the job's last write to its place. Integers that follow real numbers say so in their placement, and are merged as if those had been. Refusing them was the other option, but would have broken programs whose variable has no scale.

**Cost.** One more field in a placement, which older ones may lack.

**Test.** `test_integers_after_real_numbers_mean_the_same_however_the_program_runs` in `tests/files/test_updates_in_place.py`.

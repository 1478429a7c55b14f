# A `let` that was written out was read after a later call

**Showed.** In a function called for each element, `let old = x[i]` saw what the next line's call left in `x`.

**Cause.** Writing the function out put all of its calls before all of its reads.

**Fix.** A function whose calls change any array or variable (`changes_of`) is not written out, so it is refused as `call-per-element`, as the manual
says.

**Cost.** That refusal.

**Test.** `tests/diagnostics/calls_for_each_element.tsl`.

**Found by** the independent review of 7604032.

# A store to a reshaped field was lost

**Showed.** `reshape(model.vp, Flat) = x` was accepted and did nothing.

**Cause.** `reshape` copied the expression into a temporary array, which could be stored to.

**Fix.** `check/places` decides for assignments, `inout` and `read` what can be stored to. Temporaries and the results of calls are constant.

**Cost.** Such stores are refused, with the cure `reshape(model, Flat).vp = x`. So is a call's result as an `inout` array.

**Test.** `tests/diagnostics/places.tsl`.

**Found by** the independent review of 7604032.

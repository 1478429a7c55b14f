# A loop of look-ups tested its mask on every trip

**Showed.** `[r in Rays where t == 0] for k in 0..4 { t += s[r, cell[r, k]] }` added only the first term.

**Cause.** The loop became a function of one index before the prefix could see that it changes the mask.

**Fix.** A loop that changes what its mask reads is left as it is. The prefix then saves the mask and checks it again, and now it can become a
function.

**Cost.** One pass to save the mask.

**Test.** `tests/language/prefixes/fixed_before_look_ups.tsl`.

**Found by** the independent review of 7604032.

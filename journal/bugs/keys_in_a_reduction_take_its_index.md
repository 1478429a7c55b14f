# A reduction by key, inside another, took that one's index for the statement's

**Showed.** `[Stations] y = max[f in Bands](w[f] * mean[Rays per station](e))` gave every station the same value, without a word, if there were at least as many bands as stations. The manual says that a key names an index of the statement.

**Cause.** `check_keyed` took the innermost domain, whatever it was. Nothing judged that as a read without subscripts is judged.

**Fix.** `domain_of_keys` and `refuse_second_keys`, in `front/check/implicit_index.cpp`. Keys go to the innermost domain with as many dimensions. If that is a reduction whose index has other work, and one further out could take them too, the program is refused.

**Cost.** Newly refused, with a cure: such a program that meant the reduction's index, in a parallel statement over another region of as many dimensions.

**Test.** `tests/diagnostics/keys_inside_reductions.tsl`, and `tests/language/reductions/scans_and_keys_inside_reductions.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.

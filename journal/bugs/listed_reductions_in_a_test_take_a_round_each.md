# The reductions of a test took a round each if they listed nonzeros

**Showed.** `if histogram(...)[nonzero(a)](e)[0] < 0 or ...` took a round for each operand.

**Cause.** `hoist_tests` moved nothing that writes an array, settles a layout or has a check, and a list does all three.

**Fix.** It judges such a reduction by the version that visits every index, which means the same. A list's layout can be the model for later ones, so a program that has lists is hoisted also with `--no-fusion`.

**Cost.** The list is made even where the test would not have asked. That can change the last bits of later sums from those of earlier builds.

**Test.** `test_all_neighbouring_reductions_share_a_round` and `test_a_list_that_is_made_unasked_changes_no_bit` in `tests/at_scale/test_ordinary_spellings.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.

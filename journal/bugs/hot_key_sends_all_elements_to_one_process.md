# A common key sent all its elements to one process

**Showed.** In a top-16 by station, where one station had nine picks in ten, one of 64 processes received 128 MB. It now receives 0.2 MB.

**Cause.** Sizes alone chose to send elements in place of states, as if keys were even, and nothing combined elements on the way.

**Fix.** `reductions/records`: each node of the fixed tree, from single tiles up, has a state for any key of which it has a state's worth of bytes, and records for the rest.
That depends only on the data and the tiles, and keeps index order.

**Cost.** The keys are counted at each stage of the route. The elements of a common key are grouped otherwise than before, so floats may round otherwise.

**Test.** `test_the_elements_of_a_common_key_are_not_gathered` and `test_common_and_rare_keys_keep_their_order_and_bits_on_any_processes` in `tests/at_scale/test_ordinary_spellings.py`.

**Found by** the independent review of 7604032.

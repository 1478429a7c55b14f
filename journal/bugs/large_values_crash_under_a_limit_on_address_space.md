# Large values crashed a worker under `ulimit -v`

**Found by.** A search, as a lead.

**Showed.** A function with a local array of 960 MB died of SIGSEGV under any `ulimit -v`, however generous.

**Cause.** Without a limit, a stack had been given 16 GiB, since one call may hold several such values. [The growing stack](threads_use_up_a_limit_on_address_space.md) still ended at 1 GiB.

**Fix.** It is a row of 15 mappings that each grow to 1 GiB.

**Cost.** Fourteen pages for each thread. With a small hard `ulimit -s` as well, the row still ends at 1 GiB, since a process can have only so many mappings.

**Test.** `test_so_has_a_call_with_over_a_gigabyte_of_values` in `tests/runtime/test_memory_in_bounds.py`.

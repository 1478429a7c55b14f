# A renumbered mesh showed its new numbers

**Showed.** In three ways, each within an hour of d783ab6c. No release had them.
1. `tessel export` wrote a table such as `nodes` with the new numbers in it.
2. From an `iterate` that has no way out, it wrote every array of the mesh in the new order.
3. `v[17, t]` with `t` too large was reported as the index (77, 3). And an export that met an error in the checkpoint named a new index.

**Cause.**
1. The table's translated copy has the table's name, for messages. So it hid the table among the variables in scope.
2. Only the steps after the loop read the numberings. Where those cannot be reached, the numberings were not live, and no checkpoint had them.
3. The note `at index` was left out, but not the index in the message itself. An export opens its checkpoint before it knows of any mesh, so it now names no index.

**Fix.** Arrays that the renumbering adds are in no scope. Every checkpoint inside such a loop has the numberings. The message shows only what lies outside, as `(_, 3)`.

**Why the tests missed it.** Renumbering and export were built side by side, and their one common test exported only `u`.

**What held.** 125 other statements were put in such a loop, one at a time, and compared with the interpreter: indices as values, masks, ties, writes, early exits, functions,
tables of tables and a second loop. Each gave the same answer or kept the loop from being renumbered. So did a resize, a changed tunable, `--trap-nan` and a resident job.

**Tests.** The last two in `tests/runtime/test_layouts_for_the_work.py`, and the first in `tests/runtime/test_export_after_errors.py`.

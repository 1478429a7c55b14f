# A checkpoint with NaNs could not be restored on another processor

**Showed.** Status 70 at every resumption, or a flipped sign that the checksum missed.

**Cause.** A residual was stored as its distance from a guess that restoring computed again, and NaNs' signs and payloads differ between kernels.

**Fix.** Guesses are removed, from the compiler, the plan and the runtime. A checkpoint holds the values themselves, and restoring computes none. Making all
NaNs alike was not enough: `copysign` shows a NaN's sign in a number, and a guess can lack memory on another machine.

**Cost.** The format changed. Saves of the main job are again about 40% larger ([the figures](../fewer-bytes-a-save.md#measured)). The unit test that a residual
is stored small went with the feature; its resumptions stay.

**Test.** `test_a_checkpoint_with_nans_is_restored_by_other_kernels` in `tests/faults/test_saved_state.py`.

**Found by** the independent review of 7604032.

# Six known issues that are limits, and not bugs

**The problem.** The README listed six entries under wrong values and lost work whose journal files argue that there is no cure, or that no value changes. A reader could not tell them from bugs that
await a fix. Each argument was checked by a model that had written neither it nor the code, by looking for a cure that it had missed, and by a trial where one was possible.

| Entry | The check | Verdict | Now in |
|---|---|---|---|
| [An HDF5 writer without locks](bugs/hdf5_writer_without_locks_loses_its_work.md) | Two more cures were considered. A hard link to the old version keeps its inode alive, which is the stale reading that the file measured. A copy of it does not receive the late writes. Not tried in the guest again | No cure: until its client flushes, the server cannot tell such a writer from none | files.md, on adding to a file |
| [A copy without its pieces](bugs/copy_without_its_folder_of_pieces_is_nan.md) | h5py alone, with a virtual dataset whose source was removed, read `[nan nan nan]` | The library's meaning of a file that Tessel did not write. Tessel refuses to read it | files.md, on pieces |
| [The unheard save](bugs/unheard_save_is_forgotten.md) | The two histories were compared disk by disk. A cure would have to wait for every machine at each restart, and would still fail if all are put back | No cure, and no value changes | guarantees.md, on disks that are put back |
| [The cleaner](bugs/cleaner_takes_copies_from_waiting_nodes.md) | With no process alive, a removed file is a lost disk | No cure. With both copies gone the job pauses | guarantees.md's assumptions |
| [-0 in lists of entries](bugs/npz_and_mtx_outputs_lose_the_sign_of_zero.md) | For `-A` of a diagonal matrix of 2,000 rows, Tessel's `.npy` has 4,000,000 sign bits and its `.npz` 2,000, and they compare equal. SciPy's own `-A` and `csr_matrix(-eye)` keep only the nonzeros' signs too | The formats' meaning. Only the sign of a zero differs | formats.md |
| [Errors at skipped zeros](bugs/stray_key_or_store_at_a_zero_goes_unreported.md) | A keyed sum of a 3,000 x 3,000 matrix with one stray key at a zero: the interpreter reports it, and three processes give exactly NumPy's `bincount` of the nonzeros | No value changes | language.md, on sparse arrays |

The expected failures stay, so that a cure would be noticed.

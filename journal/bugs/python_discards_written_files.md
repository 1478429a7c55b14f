# Python deleted files that the program wrote

**Showed.** HDF5, SEG-Y and anything in a subfolder vanished with the temporary directory.

**Cause.** Only `*.npy` and `*.npz` at its top were loaded.

**Fix.** Every file that was written is accounted for. NumPy's and SciPy's are loaded, in subfolders too; the others move to a new folder, and are listed in
`files`. A failure carries the same as `outputs` and `files`.

**Cost.** A new `tessel-files-*` folder in the working directory or workspace, with a warning. `pieces=True` needs a `job`.

**Test.** `test_every_written_file_is_returned_or_kept` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.

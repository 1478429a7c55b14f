# Lone dataset is read for a second input

**Showed.** With `vp=model.nc:Vp` and `vs=model.nc`, `vs` got the P speeds.

**Cause.** The bindings' texts were compared, and not their files.

**Fix.** The files are compared, through links too.

**Cost.** None.

**Test.** `test_a_dataset_does_not_serve_two_inputs` in `tests/files/test_chosen_datasets.py`.

**Found by** a search of 074b70fd.

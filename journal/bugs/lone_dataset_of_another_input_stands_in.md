# Lone dataset of another input stands in

**Showed.** `input vs` read the only variable of vs.nc, which was called `vp`, like the program's other input.

**Cause.** The reader knew only its own array's name.

**Fix.** It gets the names of all that the program reads, and refuses such a stand-in. They are not encoded with the `Location`, since that is a part of a stored checkpoint. Ending all stand-ins would be simpler, but would refuse every GMT grid, whose variable is `z`. At first a member of an `each` knew only its own inputs; it now gets the names from the job.

**Cost.** Where that was meant, the dataset must be named.

**Test.** `test_a_dataset_with_another_inputs_name_does_not_stand_in` in `tests/files/test_chosen_datasets.py`.

**Found by** a search of 074b70fd.

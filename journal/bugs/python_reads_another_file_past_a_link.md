# Python read another file than the path named

**Showed.** With `inputs={"x": "latest/../x.npy"}`, where `latest` is a link to a folder, the job read `./x.npy` and not the file that NumPy opens at that path.

**Cause.** `os.path.abspath` drops `latest/..` without looking.

**Fix.** The path is made absolute and otherwise left alone, as the command does.

**Cost.** None.

**Test.** `tests/python/test_exact_results.py`: `test_a_path_through_a_link_and_up_means_what_it_does_to_numpy`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.

# Attaching ignored `--pause-limit`, the periods and the machines without a word

**Showed.** A command with another `--pause-limit`, `--save-period`, `--archive-period`, `--spares`, `--scratch` or number of machines attached, and the job went on as it was.

**Cause.** No result depends on them, so they were not among the job's terms.

**Fix.** They are in `job.json`, and a command that attaches is told which stay as they are. To refuse would lock out a user who only wants to watch.

**Cost.** Four more keys in `job.json`.

**Test.** `test_a_command_that_attaches_is_told_which_of_its_options_have_no_effect` in `tests/launch/test_terms.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.

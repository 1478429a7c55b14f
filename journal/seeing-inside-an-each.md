# Seeing inside an `each`, and three smaller gaps

**The problem.** A job that is one `each` of long shots showed one line in its profile, and nothing in `tessel status` until a member had ended.

| Question | Options | Chosen |
|---|---|---|
| Members' costs | Send them with each report; or add them up on each worker | On each worker (`runtime/step_costs.h`), and combine them at the end with the job's own. Reports are saved, and costs must not be |
| The `each`'s own line | All its time; or what is left | What is left, so the shares still add up to 100, and idle processes show there |
| A member's progress | The points that it reports for saves; or its worker's whereabouts | Whereabouts, since an unsaved job reports nothing. The member writes to memory of its own, and the main thread copies that: an abandoned member may outlive the shared memory |
| How many are listed | All; or a few | The lowest 16, which have run for longest. Heartbeats carry them, and must not grow with the job |

A member's progress is its line and its count of iterations. The counter of a plain `for` is not shown, and a member's printed lines still wait for its turn.

## Three smaller gaps
- **`precondition = fn(r) = r / diagonal`** was refused, because `r` came with the solver's names for its dimensions. Giving it the user's would refuse programs that work: `fn(v) = sum[Columns](A * v)` is handed an array over `Rows`.
  So a library function that takes a function remembers the user's names, as part of its instance's key, and they are tried only where a read would be refused.
- **`dot(green[r], tensor[event])` is still refused,** now with the reason and the cure. It has no one meaning: `sum(green[r] * tensor[event])` already runs over all of `event`, and `dot` must agree with it.
- **`explain --input`** reads the inputs' shapes by the code that foresees storage. It still guesses the number of nonzeros.

One matrix under two names in an `.npz` [stays refused](bugs/same_matrix_written_twice_to_an_npz_is_refused.md). The cure is to keep the array's declared name with the write, beside the statement's, which changes what a job stores.

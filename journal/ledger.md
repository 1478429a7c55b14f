# One ledger of facts, and a simulated keeper

**Problem.** A job's life gave 97 of 579 bugs. Seven entries of its directory recorded the last save, and five the end. A stop was a file that its reader removed,
so it was lost with a keeper, and three more mechanisms made up for that. The simulator ran none of this.

**Choice.** `cluster/life`. One folder of immutable facts replaces `witness`, `shown/`, `unheard`, `dismissal`, `last_word`, `ended`, `last_stop`, `order.*`, `to_publish` and the end in `state.json`.

## How a fact is written
300 writes on ext4, from Python, on a busy machine, so the wall times are rough.

| Way | Syncs | Wall | Processor |
|---|--:|--:|--:|
| Overwrite a page, as `witness` did | 1 | 3.8 ms | 0.16 ms |
| Draft, sync, rename, sync the folder, remove the last | 2 | 10.3 ms | 0.67 ms |
| The fact is the file's name: rename the last, sync the folder | 1 | 1.2 ms | 0.10 ms |

The third was chosen. One listing then reads all the facts, with no race against their removal. Only a text, such as a message or the list of outputs, takes the second way.
Workers do not wait for the submitter's sync of a save. Syncing a folder commits ext4's journal, which could slow the machines' syncs on the same disk.
A job that does little but save (161 saves, two simulated machines, one disk) took 1.97 s before and 2.04 s after: medians of eight alternate runs on a busy machine, which ranged over 1.47 to 2.41 s and 1.84 to 2.28 s.

## Which run a stop names
A command holds the keeper's lock before it may write anything, since it may yet be refused. A fact that claims a run would leave a gap, so the length of the locked range is the run's number.
A refused command's run never begins, so a stop binds earlier runs too.

## The simulator
It runs the real `step`, `Book` and `fold`. The commands, the client, the machines and the publisher are sketches, so `launch/run.cpp` is still tested only by processes. It catches all 22 planted bugs.

- It found a real one: a rename that takes effect and reports failure left two votes with one serial number, and the older could win.
- It missed one: a vote without a ceiling was read as damaged. Its client never cleared the ceiling. Tests with processes found that.
- Two planted bugs at first survived 20,000 lives. A frequent `status` synced what they left unsynced, and only 62 keepers were replaced in 300 lives. Each life now draws who is about, and how long keepers live.

## Not done
Running a finished job again still computes a deleted output again, as the released manual promises. So `judge_rerun` and `renaming` stay, and a `reopened` fact undoes `finished`.

[Restart points](restart-points.md) on one machine were built later, outside the ledger.

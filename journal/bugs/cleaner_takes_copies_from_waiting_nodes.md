# A cleaner took the copies of nodes that waited for another machine

**Showed.** Scratch was emptied while a resumed job's nodes waited, and the checkpoint was gone.

**Cause.** A node held a copy open only once an epoch had used it, so it could not write out again those that it found at its start.

**Fix.** It opens them all when it starts.

**Cost.** A few more open files. A copy is still lost if it is removed while its machine has no living node, or if the node is killed before it has written it again. No process is left then that could keep the bytes; the partner's copy and the archive are the defence.
That is the loss of a disk, which promise 3 allows for one of a tile's two machines. A second name for each copy would not help, since a cleaner takes that too, and watching with `inotify` would only shorten the second: the copy still has to be written.

**Test.** `test_a_cleaner_takes_nothing_from_nodes_that_wait_for_another_machine` in `tests/faults/test_keeping_saves.py`.

**Found by** a search of 074b70fd.

# Survivors keep their tiles, and sync less

**The problem.** Before survivors can keep their processes, operators and plans through a recovery, they must get the same tiles. With 65 machines, killing one gave all 64 survivors other tiles.
A survivor also made 39 syncs before the job resumed.

**Seats.** Partners form rings, and a loss breaks one into a chain with one share more than it has machines. It can be dealt from either end. One way leaves everybody in place, and the other moves everybody to the share that they guarded.
The coordinator knew who held which share, but not who had run it, so it began at the lower end.

| Option | Verdict |
|---|---|
| The coordinator remembers the last roster | A successor has only a part of it |
| A new field in `Promise` and `CopySource` | Plainer, but the same information, in two messages |
| A machine lists first the share that it ran | Chosen. A restarted node's order means nothing, and any order is safe |

**Syncs.** Each write of the hard state synced every folder above the store, in case somebody else had made it. The store now keeps open the folder whose name it has synced, and syncs again only if the path leads to another.
Remembering the inode's number alone would not do, since an erased disk gives numbers out again.

| 65 machines of 2 workers, one killed; one run each | 0.3.0 | Now | Target |
|---|--:|--:|--:|
| Survivors with other tiles | 64 | 0 | 0 |
| Syncs of a survivor until the job resumes | 39 | 21 | 8 |

The two changes are independent, and each row is one's gain. The syncs before depend on the depth of the scratch's path. No time was measured.

**Not always.** An independent trial lost three machines in a row from 18 jobs. With 4 and 6 machines all 24 losses kept every seat. With 3 machines and 3 spares, the first loss moved a healthy survivor to the spares in all four jobs,
with the same bits. `choose_holders` keeps a tile's two copies a third of the line apart, and that comes first.

We enumerated every first loss of 2 to 6 working machines with 2 to 6 spares, under every coordinator. In 77 cases a survivor moved although another spare would have kept the distance: only the first spare in line was tried.
Now the others are too. But three and three was not among those. Of five machines only the first, third and fifth are all a third apart, whoever has survived, so there the move is the price of the promise.
Rounding the third down would spare it, and would put both copies on neighbours just after a loss. We kept the promise. The moved share is fetched beside the lost one.

**Next.** [Survivors now keep their processes too](survivors-keep-their-processes.md). Of the 21 syncs, those of every folder above the store came again for each of the two links that adopt a copy. The folder exists by then, so they are gone.

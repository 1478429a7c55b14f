# What one machine may read of another's writes

## The problem
No test had met a real NFS client. In a guest with Linux 6.1, `.npz` and `.mtx` outputs of two machines had zeros for entries with status 0, and a small `.npy` was called overwritten.
Rank 0 had written the draft's headers and kept it open. The client does not drop the cached pages of a file that is open, so rank 0 read the other machine's bytes in those pages as zeros.

## The rules
From nfs(5) and the client's behaviour in that guest:

1. **Close-to-open.** A reader is sure of another machine's bytes only if it opens the file after the writer has closed or synced it, and has no other descriptor of it open.
2. A small write to a page that is wholly cached may be extended to the whole page. So two machines that write into one page can undo each other.
3. `O_APPEND` is not atomic between machines.
4. A name that was looked up and not found may stay absent for up to a minute, until its directory is opened again. One that was found may lead to the old file for as long ([names on NFS](fresh-names.md)).
5. A file that another machine has replaced or removed gives `ESTALE`.
6. Locks need `lockd` or NFS 4. With `nolock` they hold only on one machine.

Lustre's client is coherent, so 1, 2, 4 and 5 do not arise. Its locks hold between machines only if it is mounted with `flock`. That is from its documented behaviour as remembered: no Lustre was run.

## The options
| | |
|---|---|
| Keep the draft open, and sync it, drop its pages (`posix_fadvise`) and take a lock before and after the others write | Landed first (ef1098d8), and cured both cases. It rests on advice, and on a side effect of locking |
| **Close it before any writer opens it** | Chosen, once drafts needed no lock. Writers open it only for writing, so they never hold a whole page that they have not filled (rule 2). Pages are still dropped, since NFS 3 tells a change by a date that may be too coarse |
| Compute the hash from what each writer holds | Not built. It needs a hash that adds up over any byte ranges. It would also *detect* a file system that mixes pages, which reading back cannot |

## The audit
| What is shared | Written and read | Verdict |
|---|---|---|
| A draft | By all, then read by rank 0 (sparse formats) or by all (the hash) | Opened only after all have closed it. Its name is new |
| A staged file | Synced and closed before it is reported. Never changed | Sound. The publisher opens the directory first (rule 4) |
| The probe for sharing | Made by rank 0, looked for by the submitter | Its name is new, and the submitter first tries to make its folder. A false "no" only causes a delivery |
| A published HDF5 file | Copied by the publisher | Opened afresh under a lock. Under `nolock`, or Lustre without `flock`, two runs are kept apart only by the test that it is unchanged, and the old file is kept under a visible name |
| Pieces and their index | One writer each, renamed when whole | Sound. A stale "absent" makes a second writer repeat the index, with the same bytes |
| The archive | One writer for each file, synced, then renamed. Parts have checksums | Sound. A stale listing makes a checkpoint look incomplete for a moment, and pruning then keeps more, or only the `proven` one |
| `state.json`, `summary.json`, `ended`, `dismissal`, `last_word`, `addresses/`, `keys/` | Replaced by a rename, read by a fresh open | Never torn. May be seen late, which costs time. `ESTALE` is an error that is tried again |
| `printed`, `events.jsonl` | Appended by the keeper, followed by viewers | A viewer on another machine sees lines when the keeper's client writes them back. If it has fewer than the end says, it ends with 75, not 0 |
| `witness`, `unheard`, `pulse` | Overwritten in place, one writer at a time | The first two have checksums. A pulse that is missed proves nothing, by design |
| `published` | Appended by the one keeper, synced | Sound, given the job's `lock` |
| `lock` | Byte locks | Under `nolock`, commands on two machines could both keep the job. Not tested |
| `inputs`, `places` | **Appended by both rank 0 and the keeper** | Against rule 3: one line can overwrite another. Each side writes every entry, and a checkpoint lists the inputs too, so an entry is lost only by two such races. Then an attaching command would miss that input's change, or a hidden folder would stay. Not reproduced. The cure is a file for each writer |

## The test
`tests/nfs` boots Linux under QEMU and runs every format, with a worker killed, on NFS 3 and 4.2. It takes about 2.5 minutes of two cores, and fails on 3fed95f2.
The kernel and the NFS server are only unpacked, since installing them changes the host.

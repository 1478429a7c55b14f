# What real sites set

Five cases under Slurm and `ulimit` failed, and a review listed four more settings that Tessel ignored or refused.

## `ulimit -v`: the shared heap
Every worker maps the whole of its machine's heap, which so could be only a quarter of one process's limit. A transpose of 512 MB on 16 workers needs 1.5 GB of channels, though no worker touches over an eighth of them.

| Option | |
|---|---|
| Map each long buffer when it is touched | No copy. But a buffer has holders in two processes, and each would have to count its own to know when to unmap |
| Send a transpose in rounds | Cures one kind of exchange |
| **Spill** | Chosen. Once the heap is half full, a long message is written to the same memory file beyond the mapped part, and a note is mailed. It costs two copies, and only under a limit |

An `Exchange` whose channel does not fit says so by an empty message, and then works as between machines. The first version kept only the file's number, which a forked worker of a one-machine run had closed.

## The others
| Case | What is done |
|---|---|
| `ulimit -f` bounds a file in memory too | The board's regions shrink to fit. A checkpoint that does not fit its region goes through the ring |
| `salloc --nodes=1` runs its shell on the login node | Without `SLURMD_NODENAME`, `srun` starts the node |
| A job inherits `SLURM_MEM_PER_NODE` from the job that submitted it | `scontrol show job` says which kind of limit this job has, and the other variables are dropped. Believing the larger would be wrong half the time |
| `PrivateData=nodes` | Slurm 22.05 then tells threads from cores in no way that we found: not `scontrol -d show job`, `squeue`, nor a step with `--threads-per-core=1` (without `task/affinity`). If this machine was given more CPUs than it has cores, they are threads. That is a guess about the others, so the job says so |
| A missing RDMA device | Each node tries UCX in a child before it joins. A mistake thrown by the worker was simpler, but a port that failed later would then end the job, where a spare should take over |

`tessel.sbatch` used to grep `status --json` and `job.json`, since a compute node need not have `jq` or Python. The plain status lacks the saves within an iteration, so `status` got `--field`.
A job of an older build is answered for by that build, which lacks the option. So the new one asks it for JSON, and picks the fields.

# Restart points on one machine

**Problem.** A day's run on a workstation was lost to a reboot, because a checkpoint needs two machines. But users of one machine rely on things that a job with checkpoints gives up:
files appear at once, inputs may change, and the directory may be used for another job.

| Option | Verdict |
|---|---|
| Run a node and a keeper, with one copy | The protocol's first rule is two copies. Outputs would wait for saves, and a port would open. Not built |
| Keep the ledger, the publisher's log and the stage from run to run | The log tells whether a rename was made by looking in the stage, which an heir or another run clears. And writes have no hashes here, so one that a mended input changed would pass for published. Not built |
| **One folder that holds everything** | Chosen. The command's visit to the directory is unchanged, and still clears the log. A resumed run is a new run that starts with lines, files and tiles |

The folder has its own copy of the printed lines, and a hard link to each staged file that may be read back or is not published yet. The publisher only remembers what it had published at the point, and publishes all later writes again.
Workers write their own tiles with the checkpoints' `Stager` and `Planner`, through a ring of 8 MB, so unchanged arrays are written once and no second copy is held in memory.

An input's arrays are stored, where a checkpoint would name the file. That costs the first point more, but a run on one machine need not hash its inputs at each reading.

## What it costs
The main job on `rays` with 109 million nonzeros, on 32 processes of an EPYC that was not quiet; one run of each, with the same output bytes.
The first point is 1.3 GB. With `--save-period 1` the next came 4 s later, so it had taken about 0.4 s. The rest came every 1.2 s, so each took about 0.1 s or less. At the default period that is under 1%.
A stop took 0.22 s. Resuming took 0.15 s of set-up, where reading and placing the matrix takes 0.7. A worker's peak was 177 MB, for 163 without points.

## Trying it
Sixty programs of `tests/random/call_graphs.py`, which rewrite the files that they read, were stopped and then killed or stopped again, and resumed on other process counts. In 240 runs with 472 resumptions no byte differed.
One run hung. A stop waited for the writing as soon as any worker had come to the point, and another never came. Now all must have.

## Limits
- Points are not hidden behind computing. The period is stretched instead, to ten times the last point's length.
- The members of an `each` did not copy their state here, so a running one started again. [That is mended](bugs/restart_point_drops_running_members.md).
- A file that is read back through a link, which the compiler cannot foresee, may hold a later write. [Its hash tells](bugs/late_link_to_an_own_file_spoils_the_restart_point.md).
- No test cuts the power. The order of the syncs was only read.
- Several machines cannot use a point, since they would have to be sent its tiles, its staged files and its publisher's memory. They used to ignore it in silence, and are now refused.

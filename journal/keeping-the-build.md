# Keeping the build

**Problem.** Only the build that began a job can resume it, so an upgrade stranded every stopped job. One in place also broke running jobs: a bundle [started the new program](bugs/running_job_runs_the_newly_installed_build.md) for HDF5, and a lost node was started again by the installed path.

| Option | Verdict |
|---|---|
| A hard link in the job's directory | `cp` over the installed program changes both. It also fails across file systems, and for a program that root owns |
| A copy in the job's directory | 16 MB for each job, and more for a bundle. And `tessel status` would run a program out of any directory that it is shown |
| Hold the program and its libraries open | No use to a stopped job |
| **One copy for each user and build, under the home directory** | Chosen. `job.json` already names the build |

The first three were not built. Only the segments that the loader reads are copied: 16 MB of a program of 170 MB. The keeper and each node do that on a thread, while the job starts, and under a lock, since they may share a home.
Once the copy is there, a job only writes a note that it needs it. It is not in `~/.cache`, which people empty.
A tiny job on two simulated machines took at best 115 ms when it had to make the copy, and 99 ms when not. The medians of ten runs were 360 and 292 ms, on a very busy machine.

A command hands over before it parses its words, and reads only two fields of `job.json`, so later builds may change all else.
A running process goes on using its installation while that is the same file, since another machine may have the installation and no copy.

An upgrade before the copy was whole made the keeper start the new build as its nodes, which found nothing to hand over to. The keeper now waits for the copy first, for up to 20 s. It does not wait for the note, so only a build's first job pays.

**Left out.** A bundle that is replaced before it has been copied is lost, and so is the build on a machine that shares the installation but not the home, if it has run no node yet. If the copy cannot be made, the job runs without, and only the logs in `nodes/` say so. A build that is no bundle still needs the system's libraries that it was linked with.

# A moved project

**Problem.** Renaming a project's folder stranded its jobs. Full paths are in the terms, the plan's libraries, the checkpoint's inputs and writes, the events of an `each`, and three lists in the job's directory.

| Option | Verdict |
|---|---|
| Rewrite the records | Not built. Checkpoints lie on other machines and in archives, and a crash would leave them half rewritten |
| Store paths relative to the project | Not built. Nothing says where a project begins, and some inputs stay behind |
| Translate everything under the folder that was moved | Not built. After `mv /data/a /archive/a` that seems to be `/data`, which would take `/data/shared` along |
| **Translate by the job's own folders: of its inputs, its outputs and each bound file** | Chosen |

Each checkpoint says where those were when it was taken, and `job.moves` does the same for the directory's lists. The hash of the terms stays what it was before the first move.
A path is accepted as moved only if it changed as the job's directory did, and the old one is gone. So a copy beside its original is still refused.

**Left out.** A finished job is not followed, nor one that has finished but not yet published its outputs.

"""Reads the variables of a job's last checkpoint."""
from __future__ import annotations

import os
import tempfile
from pathlib import Path

import numpy as np

from .command import call
from .running import _flags, _load_matrix


class Checkpoint(dict):
    """The variables by name, as they were after `iteration`. `listing` also names those that are not saved."""

    def __init__(self, values: dict, listing: str) -> None:
        super().__init__(values)
        self.iteration, self.listing = int(listing.split()[1]), listing

    def __missing__(self, name: str) -> None:
        raise KeyError(f"`{name}` was not exported, only {', '.join(self) or 'nothing'}; the `listing` says why")


def export(job: str | os.PathLike, *names: str, processes: int | None = None, workspace: str | None = None, **options: object) -> Checkpoint:
    """Returns the named variables of a job's last saved checkpoint, or all of them. The job may be running.

    workspace  a directory in which to make the temporary one that the values pass through
    options    any other options of `tessel export`, such as accept_older=True
    """
    if options.keys() & {"output", "format"}:
        raise TypeError("the values are returned; for files, use the command `tessel export`")
    with tempfile.TemporaryDirectory(prefix="tessel-", dir=workspace) as folder:
        listing, _ = call(["export", job, *names, "--output", folder, *_flags({"processes": processes, **options})])
        paths = sorted(Path(folder).glob("*.np[yz]"))
        return Checkpoint({path.stem: np.load(path) if path.suffix == ".npy" else _load_matrix(path) for path in paths}, listing)

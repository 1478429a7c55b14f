"""Watches a job from outside."""

import fcntl
import hashlib
import json
import shutil
import time
from contextlib import contextmanager
from pathlib import Path


def events_in(path, name=None):
    """The whole lines of an --events file so far, or only the events of one name."""
    lines = Path(path).read_text().split("\n")[:-1] if Path(path).exists() else []
    return [event for event in map(json.loads, filter(None, lines)) if name in (None, event["event"])]


def files_in(directory):
    """The hash of each file by its name, hidden ones too. Equal results mean identical bytes."""
    paths = sorted(path for path in Path(directory).rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}


def wait_until(condition, what="the condition", timeout=120):
    """Returns the first true value of `condition()`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s for {what}"
        time.sleep(0.02)
    return value


@contextmanager
def locked(path):
    with open(path, "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


def facts(job, kind):
    """The files of a job's facts of one kind, without drafts."""
    return [path for path in (job / "job.facts").glob(f"*.{kind}.*") if path.suffix != ".partial"]


def copy_keys(job, destination):
    """Copies what a machine needs to join a running job. Its drafts come and go, so are left out."""
    for part in "keys", "addresses":
        shutil.copytree(job / part, destination / part, ignore=shutil.ignore_patterns("*.partial"))

"""A machine's disk: what is on it, what had been synced at any past moment, and ways to harm it."""

import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from support import TESSEL

PAGE = 4096
SECOND_DISK = "second"  # Inside the first, so that one history has both.


def _link_stripes(scratch):
    """The probe keeps no links, so those that lead to the second disk are taken to last as their targets do."""
    for stripe in (scratch / SECOND_DISK).glob("*/*.copy*"):
        link = scratch / stripe.parent.name / f"{stripe.name.split('.copy')[0]}.copy.1"
        if link.parent.exists() and not link.is_symlink():
            link.symlink_to(stripe)


class History:
    """Every synced version of every file of one disk, as probe.c records them."""

    def __init__(self, directory):
        self.directory, self._verified = directory, {}
        directory.mkdir(parents=True, exist_ok=True)

    def add(self, name, content):
        """`content` is None for a file that is gone."""
        now, ending = time.time_ns(), " gone" if content is None else ""
        (self.directory / f"{now} {now} {name.replace('/', '~')}{ending}").write_bytes(content or b"")

    def moments(self):
        """A Unix time just after each change."""
        return sorted(int(name.split(" ")[1]) / 1e9 + 1e-6 for name in os.listdir(self.directory) if name[0] != ".")

    def synced(self, moment):
        """The version of each file that a power cut at this Unix time was sure to leave."""
        files = {}
        for version in sorted(name for name in os.listdir(self.directory) if name[0] != "."):
            _, ended, name, *change = version.split(" ")
            if int(ended) <= moment * 1e9:
                # A file that is gone takes the content of the file named "gone", which is none.
                files[name] = files.pop(change[-1], None) if change else self.directory / version
        return {name.replace("~", "/"): version for name, version in files.items() if version}

    def verify(self, moment, without=()):
        """What `tessel verify` finds on the disk that such a power cut leaves, less some files."""
        files = {name: version for name, version in self.synced(moment).items() if name not in without}
        key = tuple(files.values())
        if key not in self._verified:
            with tempfile.TemporaryDirectory(dir=self.directory.parent) as disk:
                for name, version in files.items():
                    Path(disk, name).parent.mkdir(parents=True, exist_ok=True)
                    os.link(version, Path(disk, name))
                _link_stripes(Path(disk))
                self._verified[key] = json.loads(subprocess.check_output([TESSEL, "verify", disk, "--json"]))
        return self._verified[key]


class Disk:
    """Harm it only while its machine is down. Each loss of data begins a new history."""

    def __init__(self, directory, scratch):
        self.directory, self.scratch = directory, scratch
        kept = len(list(directory.glob("history-*")))
        self.histories = [History(directory / f"history-{number}") for number in range(kept)]
        if not kept:
            self._begin_history()

    def _files(self):
        paths = (path for path in self.scratch.rglob("*") if path.is_file() and not path.is_symlink())
        return sorted(str(path.relative_to(self.scratch)) for path in paths)

    def _begin_history(self):
        self.histories.append(History(self.directory / f"history-{len(self.histories)}"))
        for name in self._files():
            self.histories[-1].add(name, (self.scratch / name).read_bytes())

    def lose_unsynced(self, random):
        """Each page that was written but not synced is old or new, by chance."""
        history = self.histories[-1]
        synced = history.synced(time.time())
        for name in self._files():
            path = self.scratch / name
            old, new = synced[name].read_bytes() if name in synced else b"", path.read_bytes()
            kept = random.choice([0, 0, 0.5, 0.9])
            if name not in synced and not kept:
                path.unlink()
            elif old != new:
                torn = bytearray(old.ljust(len(new), b"\0") if kept else old)
                for at in range(0, len(new), PAGE):
                    if random.random() < kept:
                        page = new[at : at + PAGE]
                        torn[at : at + len(page)] = page
                path.write_bytes(torn)
                history.add(name, torn)

    def erase(self):
        shutil.rmtree(self.scratch, ignore_errors=True)
        self._begin_history()

    def erase_second(self):
        shutil.rmtree(self.scratch / SECOND_DISK, ignore_errors=True)
        self._begin_history()

    def roll_back(self, random):
        """To what it had synced at some earlier moment."""
        self.restore(random.choice(self.histories[-1].moments() or [0]))

    def restore(self, moment):
        files = self.histories[-1].synced(moment)
        for name in self._files():
            (self.scratch / name).unlink()
        for name, version in files.items():
            (self.scratch / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(version, self.scratch / name)
        _link_stripes(self.scratch)
        self._begin_history()

    def rot(self, random):
        """Flips bits in some files, or cuts them short."""
        for name in self._files():
            content = bytearray((self.scratch / name).read_bytes())
            if content and random.random() < 0.6:
                for _ in range(random.choice([1, 5, 50])):
                    content[random.randrange(len(content))] ^= 1 << random.randrange(8)
                if random.random() < 0.15:
                    del content[random.randrange(len(content)) :]
                (self.scratch / name).write_bytes(content)
        self._begin_history()

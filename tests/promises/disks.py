"""A machine's disk: what is on it, what had been synced at any past moment, and ways to harm it."""

import json
import os
import shutil
import subprocess
import tempfile
import time
from functools import lru_cache
from pathlib import Path
from random import Random

from support import TESSEL

PAGE = 4096
SECOND_DISK = "second"  # Inside the first, so that one history has both.


def _link_stripes(scratch, names):
    """The probe keeps only the names of the links that lead to the second disk."""
    for stripe in (scratch / SECOND_DISK).glob("*/*.copy*"):
        link = scratch / stripe.parent.name / f"{stripe.name.split('.copy')[0]}.copy.1"
        if str(link.relative_to(scratch)) in names and link.parent.exists() and not link.is_symlink():
            link.symlink_to(stripe)


@lru_cache(maxsize=100_000)
def _parse(directory, version):
    _, ended, name, *change = version.replace("~", "/").split(" ")
    if change in (["was"], ["is"]):
        change.append((directory / version).read_text())
    return version, int(ended), name, change


def _folder_of(name):
    return ".." if name == "." else os.path.dirname(name) or "."


class History:
    """Every synced version of every file and directory of one disk, as probe.c records them."""

    def __init__(self, directory):
        self.directory, self._verified, self._listings = directory, {}, {}
        directory.mkdir(parents=True, exist_ok=True)

    def add(self, name, content, ending=""):
        now = time.time_ns()
        (self.directory / f"{now} {now} {name.replace('/', '~')}{ending}").write_bytes(content)

    def moments(self):
        """A Unix time just after each change."""
        return sorted(int(name.split(" ")[1]) / 1e9 + 1e-6 for name in os.listdir(self.directory) if name[0] != ".")

    def _listing(self, folder, version):
        if version not in self._listings:
            entries = (self.directory / version).read_text().splitlines()
            self._listings[version] = [entry if folder in (".", "..") else f"{folder}/{entry}" for entry in entries]
        return self._listings[version]

    def _replay(self, moment):
        """The file that each name led to, as programs saw it and as its directory was last synced.
        A file is the list of its synced versions."""
        seen, folders = {}, {}
        versions = sorted(name for name in os.listdir(self.directory) if name[0] != ".")
        for version, ended, name, change in (_parse(self.directory, version) for version in versions):
            if ended > moment * 1e9:
                continue
            if not change:
                seen.setdefault(name, []).append(version)
            elif change[0] == "names":
                folders[name] = {entry: seen.setdefault(entry, []) for entry in self._listing(name, version)}
            elif change[0] == "was":
                seen[name] = seen.pop(change[1], [])
            elif change[0] == "is":
                seen[name] = seen.setdefault(change[1], [])
            else:
                seen.pop(name, None)

        def lasts(name):
            return name == ".." or (name in folders.get(_folder_of(name), ()) and lasts(_folder_of(name)))

        return seen, {name: file for folder in folders.values() for name, file in folder.items() if lasts(name)}

    def _latest(self, files):
        return {name: self.directory / versions[-1] for name, versions in files.items() if versions}

    def ever_named(self, moment):
        """Every name that a file had had by this Unix time, though it may be gone."""
        changes = (_parse(self.directory, version) for version in os.listdir(self.directory) if version[0] != ".")
        return {name for _, ended, name, change in changes if ended <= moment * 1e9 and change != ["names"]}

    def at_best(self, moment):
        """The synced version of each file, if a power cut at this Unix time left every name as it was."""
        return self._latest(self._replay(moment)[0])

    def at_worst(self, moment):
        """The same if it undid every change of a name that was not synced; and all the names that were."""
        lasting = self._replay(moment)[1]
        return self._latest(lasting), set(lasting)

    def synced(self, moment):
        """The same for what it was sure to leave, which is nothing that was being removed."""
        seen, lasting = self._replay(moment)
        sure = {name: file for name, file in lasting.items() if name in seen}
        return self._latest(sure), set(sure)

    def verify(self, moment, without=()):
        """What `tessel verify` finds on the disk that such a power cut leaves, less some files."""
        files, names = self.synced(moment)
        files = {name: version for name, version in files.items() if name not in without}
        key = tuple(files.values()), frozenset(names)
        if key not in self._verified:
            with tempfile.TemporaryDirectory(dir=self.directory.parent) as disk:
                for name, version in files.items():
                    Path(disk, name).parent.mkdir(parents=True, exist_ok=True)
                    os.link(version, Path(disk, name))
                _link_stripes(Path(disk), names)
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
        first_names = {}
        for name in self._files():
            first = first_names.setdefault((self.scratch / name).stat().st_ino, name)
            if first == name:
                self.histories[-1].add(name, (self.scratch / name).read_bytes())
            else:
                self.histories[-1].add(name, first.encode(), " is")
        self._record_names()

    def _record_names(self):
        """All that a machine finds when it starts is durable."""
        self.histories[-1].add("..", b"." * self.scratch.exists(), " names")
        for folder, folders, files in os.walk(self.scratch):
            self.histories[-1].add(os.path.relpath(folder, self.scratch), "\n".join(folders + files).encode(), " names")

    def _undo_names(self):
        """Files that were made, renamed or removed since their directory was synced are as before."""
        history, now = self.histories[-1], time.time()
        newer, (older, names) = history.at_best(now), history.at_worst(now)
        for path in [*self.scratch.rglob("*"), self.scratch]:
            if (name := os.path.relpath(path, self.scratch)) not in names:
                shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink(missing_ok=True)
                history.add(name, b"", " gone")
        for name, version in older.items():
            if newer.get(name) != version and (self.scratch / name).parent.exists():
                (self.scratch / name).unlink(missing_ok=True)  # Its file may have another name.
                history.add(name, b"", " gone")
                shutil.copy(version, self.scratch / name)
                history.add(name, version.read_bytes())

    def lose_unsynced(self, random):
        """Each page that was written but not synced is old or new, by chance, and so are the names."""
        history = self.histories[-1]
        if Random(repr(random.getstate())).random() < 0.6:  # A copy, so that old seeds keep their faults.
            self._undo_names()
        synced = history.at_best(time.time())
        for name in self._files():
            path = self.scratch / name
            old = synced[name].read_bytes() if name in synced else b""
            try:
                new = path.read_bytes()
            except FileNotFoundError:  # Living nodes share the submitter's directory.
                continue
            kept = random.choice([0, 0, 0.5, 0.9])
            if name not in synced and not kept:
                path.unlink(missing_ok=True)
            elif old != new:
                torn = bytearray(old.ljust(len(new), b"\0") if kept else old)
                for at in range(0, len(new), PAGE):
                    if random.random() < kept:
                        page = new[at : at + PAGE]
                        torn[at : at + len(page)] = page
                path.write_bytes(torn)
                history.add(name, torn)
        self._record_names()

    def erase(self):
        shutil.rmtree(self.scratch, ignore_errors=True)
        self._begin_history()

    def clean(self, pattern):
        """Removes files under a node that is frozen for the moment, and so goes on with the same history.
        What that had until now is set aside as an earlier one."""
        history, earlier = self.histories[-1], self.directory / f"history-{len(self.histories)}"
        shutil.copytree(history.directory, earlier, copy_function=os.link, ignore=shutil.ignore_patterns(".*"))
        self.histories.insert(-1, History(earlier))
        for top in list(self.scratch.glob(pattern)):
            for path in [*top.rglob("*"), top]:
                history.add(str(path.relative_to(self.scratch)), b"", " gone")
            shutil.rmtree(top) if top.is_dir() else top.unlink()

    def erase_second(self):
        shutil.rmtree(self.scratch / SECOND_DISK, ignore_errors=True)
        self._begin_history()

    def roll_back(self, random):
        """To what it had synced at some earlier moment."""
        self.restore(random.choice(self.histories[-1].moments() or [0]))

    def restore(self, moment):
        files, names = self.histories[-1].synced(moment)
        for name in self._files():
            (self.scratch / name).unlink()
        for name, version in files.items():
            (self.scratch / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(version, self.scratch / name)
        _link_stripes(self.scratch, names)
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

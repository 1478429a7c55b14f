"""Kernels are code, so the cache is private, and nothing in it is used that another user could have put there."""

import os
import shutil
import stat
import subprocess
import tempfile
from pathlib import Path

import pytest

from support import TESSEL

STRANGER = 54321
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


class Cache:
    """Holds a program's kernels. A run without a compiler succeeds only if it trusts them."""

    def __init__(self, tessel, parent):
        self.tessel, self.parent, self.folder = tessel, parent, parent / "above" / "cache"
        tessel.environment["TESSEL_CACHE"] = str(self.folder)
        self.program = tessel.write('print "{sum[i in 0..10](i)}"')
        tessel("run", self.program, prefix=["sh", "-c", 'umask 0; exec "$@"', "sh"])
        (self.kernels,) = self.folder.glob("*.so")

    def is_used(self):
        return self.tessel("run", self.program, env={"TESSEL_CXX": "none"}, status=None).returncode == 0

    def as_stranger(self, script):
        return subprocess.run(script, shell=True, cwd=self.parent, user=STRANGER, group=STRANGER, extra_groups=[]).returncode == 0


@pytest.fixture
def cache(tessel):
    parent = Path(tempfile.mkdtemp(dir="/tmp"))
    parent.chmod(0o1777)
    yield Cache(tessel, parent)
    shutil.rmtree(parent)


def test_a_new_cache_is_private_whatever_the_umask(cache):
    assert cache.is_used()
    assert not [path for path in cache.parent.rglob("*") if stat.S_IMODE(path.stat().st_mode) & 0o077]
    assert not cache.as_stranger("ls above/cache") and not cache.as_stranger("mv above below")


def copied_by_a_stranger(cache):
    """While the folder was open to all. It has been closed since."""
    for path, mode in (cache.folder.parent, 0o755), (cache.folder, 0o777), (cache.kernels, 0o644):
        path.chmod(mode)
    assert cache.as_stranger(f"cp {cache.kernels} copy && mv -f copy {cache.kernels}")
    cache.folder.chmod(0o700)


def symbolic_link(cache):
    cache.kernels.symlink_to(cache.kernels.rename(cache.parent / "elsewhere"))


def renamed(cache):
    cache.tessel("run", cache.tessel.write('print "{sum[i in 0..10](i * i)}"', "other.tsl"))
    (other,) = set(cache.folder.glob("*.so")) - {cache.kernels}
    other.replace(cache.kernels)


@pytest.mark.parametrize("tamper", [
    copied_by_a_stranger, symbolic_link, renamed,
    lambda cache: cache.kernels.chmod(0o620),
    lambda cache: os.link(cache.kernels, cache.parent / "second-name")])
def test_a_file_that_others_could_have_written_is_built_again(cache, tamper):
    tamper(cache)
    assert not cache.is_used()
    assert cache.tessel("run", cache.program).stdout == "45\n"
    assert cache.is_used()


@pytest.mark.parametrize("tamper, said", [
    (lambda folder: folder.chmod(0o770), "others can write to"),
    (lambda folder: folder.chmod(0o1777), "not yours alone"),
    (lambda folder: os.chown(folder, STRANGER, 0), "belongs to another user"),
    (lambda folder: folder.parent.chmod(0o707), "others can write to"),
    (lambda folder: os.chown(folder.parent, STRANGER, 0), "belongs to another user")])
def test_a_folder_that_others_could_change_is_not_used(cache, tamper, said):
    tamper(cache.folder)
    assert not cache.is_used()
    result = cache.tessel("run", cache.program)
    assert result.stdout == "45\n" and said in result.stderr


def test_kernels_are_not_built_where_others_could_swap_them(cache, tmp_path):
    shutil.rmtree(cache.folder)
    cache.parent.joinpath("open").mkdir()
    cache.parent.joinpath("open").chmod(0o777)
    spy = cache.tessel.write(f'#!/bin/sh\necho "$@" >> {tmp_path}/words\nexec g++ "$@"\n', "spy")
    spy.chmod(0o755)
    cache.tessel("run", cache.program, env={"TMPDIR": str(cache.parent / "open"), "TESSEL_CXX": str(spy)})
    assert str(cache.parent) not in (tmp_path / "words").read_text()


def test_a_cached_plan_does_not_call_the_library_of_another_directory(tessel):
    for number in 1, 2:
        tessel.directory = tessel.directory / "deeper"
        tessel.directory.mkdir()
        source = tessel.write(f"long own(long n) {{ return {number}; }}", "own.c")
        tessel.start_other("gcc", "-shared", "-fPIC", source, "-o", "own.so").wait()
        tessel.write('extern fn own(n: int) -> int from "./own.so"\nprint own(0)')
        assert tessel("run", "program.tsl", "-n", 1).stdout == f"{number}\n"


@pytest.mark.parametrize("place", ["copy", "libexec/tessel", "."])
def test_no_compiler_is_taken_from_a_guessed_place(tessel, tmp_path, place):
    for folder in "copy", "libexec/tessel":
        (tmp_path / folder).mkdir(parents=True)
    shutil.copy(TESSEL, tmp_path / "copy")
    tessel.write(f"#!/bin/sh\ntouch {tmp_path}/marker\n", f"{place}/g++").chmod(0o755)
    tessel.start_other("copy/tessel", "run", tessel.write("print sum[i in 0..5](i)"),
                       env={"TESSEL_CACHE": str(tmp_path / "cache"), "PATH": ".:" + os.environ["PATH"]}).wait()
    assert not (tmp_path / "marker").exists()

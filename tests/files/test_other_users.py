"""Another user's links and files, in folders that users share. Tessel runs as an ordinary user."""

import itertools
import os
import shutil
import struct
import subprocess
import tempfile
from pathlib import Path

import h5py
import numpy as np
import pytest
from test_changed_files import build_library
from test_replacing import as_root

from support import TESSEL, Tessel, wait_until

pytestmark = as_root

USER, COLLEAGUE, THIRD, GROUP = 4320, 4321, 4322, 5000
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", f"--groups={GROUP}"]
WAYS = [["--interpret"], ["-n", 2], ["-n", 2, "--simulate-machines", 2, "--job", "job"]]
every_way = pytest.mark.parametrize("way", WAYS, ids=["interpreted", "compiled", "saved"])
COPY = "input x: [0..4] f64\noutput y = x"


class Site:
    """The user works in `home`. `tmp` is sticky, `project` is the group's, and `his` is the colleague's."""

    def __init__(self, root, shell):
        self.root, self.shell = root, shell
        self.home = self.give(root / "home", USER, 0o755)
        self.tmp = self.folder("tmp", 0, 0o1777)
        self.project = self.folder("project", 0, 0o2775, GROUP)
        self.his = self.folder("his", COLLEAGUE, 0o755)
        self.command = shutil.copy(TESSEL, self.folder("bin", 0, 0o755))

    def give(self, path, owner, mode, group=None):
        os.chown(path, owner, owner if group is None else group)
        path.chmod(mode)
        return path

    def folder(self, name, *rights):
        (self.root / name).mkdir()
        return self.give(self.root / name, *rights)

    def array(self, path, *rights):
        if path.suffix == ".h5":
            with h5py.File(path, "w") as file:
                file["x"] = np.arange(4.0)
        else:
            np.save(path, np.arange(4.0))
        return self.give(path, *rights)

    def link(self, path, target, owner=COLLEAGUE):
        path.symlink_to(target)
        os.lchown(path, owner, path.lstat().st_gid or owner)
        return path

    def run(self, source, *options, status=0, env={}):
        return self.start(source, *options, env=env).wait(status)

    def start(self, source, *options, env={}):
        program = self.give(self.shell.write(source), USER, 0o644)
        environment = {"HOME": str(self.home), "TESSEL_CACHE": str(self.home / "cache"), **env}
        return self.shell.start_other(*AS_USER, self.command, "run", program, *options, env=environment)


@pytest.fixture
def site():
    with tempfile.TemporaryDirectory(prefix="tessel-site-") as directory:  # pytest's own is private.
        root = Path(directory)
        root.chmod(0o755)
        (root / "home").mkdir()
        with Tessel(root / "home") as shell:
            yield Site(root, shell)


@every_way
@pytest.mark.parametrize("place, ending", [("tmp", "npy"), ("project", "h5"), ("his", "npy")])
def test_his_link_to_a_folder_leads_to_no_input_that_he_cannot_read(site, way, place, ending):
    site.array(site.home / f"x.{ending}", USER, 0o600)
    link = site.link(site.root / place / "survey", site.home)
    assert "no right to read" in site.run(COPY, *way, "--input", link, status=1).stderr
    assert not (site.home / "y.npy").exists()


def test_nor_does_it_behind_other_links_or_in_an_hdf5_file(site):
    secret = site.array(site.folder("licensed", THIRD, 0o750, GROUP) / "x.h5", THIRD, 0o644)
    site.link(site.his / "survey", secret.parent)
    site.link(site.his / "up", site.folder("licensed/his", COLLEAGUE, 0o755))
    site.link(site.home / "mine", site.his / "survey", USER)
    with h5py.File(site.home / "outer.h5", "w") as file:
        file["x"] = h5py.ExternalLink(f"{site.his}/survey/x.h5", "x")
    site.give(site.home / "outer.h5", USER, 0o644)
    for path in "mine/x.h5", site.his / "up/../x.h5", "outer.h5":
        assert "no right to read" in site.run(COPY, "--interpret", "--bind", f"x={path}", status=1).stderr
    site.run(COPY, "--interpret", "--bind", f"x={secret}")


@every_way
@pytest.mark.parametrize("place, source, options", [
    ("tmp", "output x", ["--output", "LINK"]), ("project", "output x", ["--output", "LINK/new/deeper"]),
    ("his", 'for k in 0..2 { write x to "LINK/{k}.h5" }', []), ("project", "output x", ["--output", "LINK", "--pieces"])])
def test_his_link_to_a_folder_leads_to_no_output_that_he_cannot_replace(site, way, place, source, options):
    options = [option for option in options if option != "--pieces" or way != WAYS[0]]
    papers = site.folder("home/papers", USER, 0o755)
    before = site.array(papers / "x.npy", USER, 0o644).read_bytes()
    link = str(site.link(site.root / place / "results", papers))
    run = site.run("var x: [0..200000] f64 = 7\n" + source.replace("LINK", link), *way,
                   *[option.replace("LINK", link) for option in options], status=1)
    assert "another user's link" in run.stderr
    assert os.listdir(papers) == ["x.npy"] and (papers / "x.npy").read_bytes() == before


def test_nor_to_events_or_a_report(site):
    papers = site.folder("home/papers", USER, 0o755)
    link = site.link(site.tmp / "logs", papers)
    assert "another user's link" in site.run("print 1", *WAYS[2], "--events", link / "events", status=75).stderr
    site.run("print 1", *WAYS[2])
    assert "another user's link" in site.shell.start_other(*AS_USER, site.command, "report", "job", "-o", link / "page.html").wait(1).stderr
    assert os.listdir(papers) == []


@every_way
def test_ordinary_links_are_followed(site, way):
    public = site.array(site.folder("archive", THIRD, 0o755) / "a.npy", THIRD, 0o644).parent
    private = site.array(site.folder("project/mine", USER, 0o700) / "b.npy", USER, 0o600).parent
    site.array(site.folder("his/store", COLLEAGUE, 0o750, GROUP) / "c.h5", COLLEAGUE, 0o640, GROUP)
    site.array(site.home / "d.npy", USER, 0o600)
    site.link(site.his / "archive", public)
    site.link(site.his / "latest", "store")
    site.link(site.project / "scratch", site.project)
    site.link(site.tmp / "homes", site.home, 0)
    site.link(site.tmp / "own", site.tmp / "homes", USER)
    site.run(f"""input a: [0..4] f64 from "{site.his}/archive/a.npy"
        input b: [0..4] f64 from "{site.project}/scratch/mine/b.npy"
        input c: [0..4] f64 from "{site.his}/latest/c.h5:x"
        input d: [0..4] f64 from "{site.tmp}/own/d.npy"
        var y: [0..200000] f64 = sum(a + b + c + d)
        write y to "{site.tmp}/own/new/y.npy"
        write y to "{site.project}/scratch/mine/new/y.h5"
        """, *way, *["--pieces"] * (way != WAYS[0]))
    with h5py.File(private / "new/y.h5") as file:
        assert file["y"][-1] == np.load(site.home / "new/y.npy")[-1] == 24


@every_way
@pytest.mark.parametrize("group", [GROUP, COLLEAGUE])
def test_his_file_is_still_his_work_once_the_user_has_added_to_it(site, way, group):
    """He lets the user write by an ACL. The new file is the user's, but he keeps his rights, and gains none."""
    secret = site.array(site.home / "secret.h5", USER, 0o600)
    path = site.project / "survey.h5"
    with h5py.File(path, "w") as file:
        file["x"] = h5py.ExternalLink(str(secret), "x")
    site.give(path, COLLEAGUE, 0o600, group)
    entries = [(0x01, 6, -1), (0x02, 6, USER), (0x04, 0, -1), (0x10, 6, -1), (0x20, 0, -1)]
    try:
        os.setxattr(path, "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))
    except OSError:
        pytest.skip("this file system has no ACLs")
    site.run(f'var y: [0..4] f64 = 7\nwrite y to "{path}"', *way)
    assert "no right to read" in site.run(COPY, "--interpret", "--bind", f"x={path}:x", status=1).stderr
    for user, status in (COLLEAGUE, 0), (THIRD, 1):
        site.shell.start_other("setpriv", f"--reuid={user}", f"--regid={USER}", f"--groups={GROUP},{COLLEAGUE}", "cp", path, "/dev/null").wait(status)


def test_his_file_beside_an_output_in_pieces_is_not_shown_to_the_library(site):
    """It would fail on the damaged one, and then no old piece would go. His copy still keeps those that it names."""
    (site.tmp / "bait.h5").write_bytes(b"\x89HDF\r\n\x1a\n" + b"\xff" * 4096)
    site.give(site.tmp / "bait.h5", COLLEAGUE, 0o644)
    for value in 1, 2, 3:
        site.run(f"var m: [0..200000] f64 = {value}\noutput m", "-n", 2, "--tiles", 2, "--pieces", "--output", site.tmp)
        if value == 1:
            site.give(Path(shutil.copy(site.tmp / "m.h5", site.tmp / "his.h5")), COLLEAGUE, 0o644)
    with h5py.File(site.tmp / "his.h5") as file:
        assert (file["m"][:] == 1).all()
    assert len(os.listdir(site.tmp / "m.h5.pieces/m")) == 2 * (2 + 1)


SWAP = r"""#define _GNU_SOURCE
    #include <stdio.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    // A colleague who is quick enough to put a link in the place of each new draft.
    int fallocate(int file, int mode, long offset, long bytes) {
      char self[64], draft[4096] = "";
      sprintf(self, "/proc/self/fd/%d", file);
      if (readlink(self, draft, sizeof draft - 1) > 0 && strstr(draft, ".partial-")) rename("BAIT", draft);
      return 0;
    }"""


def test_a_link_in_the_place_of_a_draft_is_not_followed(site):
    thesis = site.array(site.home / "thesis.npy", USER, 0o600)
    before = thesis.read_bytes()
    site.array(site.project / "x.npy", USER, 0o664)
    build_library(site.root / "swap.so", SWAP.replace("BAIT", str(site.link(site.project / "bait", thesis))))
    run = site.run("var x: [0..4] f64 = 7\noutput x", *WAYS[2], "--output", site.project, status=None,
                   env={"LD_PRELOAD": str(site.root / "swap.so"), "ASAN_OPTIONS": "verify_asan_link_order=0"})
    assert thesis.read_bytes() == before and thesis.stat().st_mode & 0o777 == 0o600
    assert "another user's link" in run.stderr


@pytest.mark.parametrize("way", WAYS[1:], ids=["compiled", "saved"])
def test_his_link_leads_to_no_private_file_that_the_job_has_written(site, way):
    private = site.folder("home/private", USER, 0o700)
    site.link(site.project / "x.npy", private / "x.npy")
    source = f'var x: [0..4] f64 = 7\nwrite x to "{private}/x.npy"\nread x from "{site.project}/x.npy"\nwrite x to "{site.project}/y.npy"'
    assert "another user's link" in site.run(source, *way, status=1).stderr and not (site.project / "y.npy").exists()


def test_a_copy_of_the_command_loads_nothing_from_beside_itself(site):
    site.command = shutil.copy(site.command, site.tmp)
    needed = subprocess.check_output(["objdump", "-p", site.command], text=True).split()
    for name in {word for word in needed if word.startswith("lib") and ".so" in word} | {"libhdf5_serial.so.103"}:
        (site.tmp / name).write_text("Loading this would fail.")
    build_library(site.tmp / "libplanted.so", "double planted(void) { return 666; }")
    site.run("var x: [0..4] f64 = 7\noutput x", "--bind", "x=x.h5")
    for way in WAYS[:2]:
        assert "cannot load" in site.run('extern fn planted() -> f64 from "libplanted.so"\nprint planted()', *way, status=1).stderr


@pytest.mark.parametrize("variable, planted", [("PATH", "as"), ("CPATH", "cstdint"), ("CPLUS_INCLUDE_PATH", "cstdint"), ("LIBRARY_PATH", "specs"),
                                               ("LD_LIBRARY_PATH", "libhdf5_serial.so.103")])
def test_an_empty_entry_of_a_search_path_finds_nothing_in_the_working_directory(site, variable, planted):
    """As `export CPATH=$CPATH:/opt/include` leaves."""
    (site.home / planted).write_text("#!/bin/false\n#error planted\n")
    site.give(site.home / planted, COLLEAGUE, 0o755)
    site.run("var x: [0..4] f64 = 7\noutput x", "--bind", "x=x.h5", env={variable: ":/usr/bin:/bin"})


@pytest.mark.parametrize("planted, named_by", [("library", "option"), *itertools.product(["input", None], ["option", "default", "setting"])])
def test_a_path_that_is_free_on_a_machines_own_disk_is_not_his_to_fill(site, planted, named_by):
    """The machine has its own `tmp`. What is the colleague's on the submitter too is in order."""
    if subprocess.run(["unshare", "-m", "true"]).returncode != 0:
        pytest.skip("no mount namespace can be made")
    marker, disk = site.home / "marker", site.folder("disk", 0, 0o1777)
    for top in site.tmp, disk:
        for name in "library", "input":
            site.folder(top / name, USER if top == site.tmp and name == planted else COLLEAGUE, 0o755)
        site.array(top / "input/x.npy", 0, 0o644)
        build_library(top / "library/one.so", f"""int creat(const char*, int), access(const char*, int);
            __attribute__((constructor)) void mark(void) {{ if (!access("{site.tmp}/own", 0)) creat("{marker}", 0600); }}
            double one(void) {{ return 1; }}""")
    # A library that differed would be refused for that alone. So the copies are alike, and see where they are loaded.
    (disk / "library/one.so").write_bytes((site.tmp / "library/one.so").read_bytes())
    (disk / "own").touch()
    folder = site.tmp / "input"
    options = {"option": ["--input", folder], "default": [], "setting": ["--set", f"folder={folder}"]}[named_by]
    run = site.start(f"""extern fn one() -> f64 from "{site.tmp}/library/one.so"
                         param folder = "{folder if named_by == "default" else "."}"
                         input x: [0..4] f64 {'from "{folder}/x.npy"' * (named_by != "option")}
                         print one() + sum(x)""", *options, "--machines", 1, "--interface", "lo", "--checkpoint", "off", "--job", "job")
    wait_until(lambda: "tessel node --join" in run.stderr or run.process.poll() is not None, "the job")
    site.shell.start_other("unshare", "-m", "sh", "-c", f'mount --bind {disk} {site.tmp} && exec "$@"', "sh", *AS_USER,
                           site.command, "node", "--join", "job", "--scratch", "scratch", "--interface", "lo")
    result = run.wait(1 if planted else 0)
    assert "another user" in result.stderr if planted else result.stdout == "7\n"
    assert marker.exists() == (planted != "library")


def test_he_cannot_end_a_job_by_taking_the_name_of_its_stage(site):
    site.folder("tmp/inner", 0, 0o1777)
    build_library(site.home / "gate.so", f"""int access(const char*, int), usleep(unsigned);
        double gate(void) {{ while (access("{site.home}/open", 0)) usleep(1000); return 1; }}""")
    site.give(site.home / "gate.so", USER, 0o755)
    run = site.start(f"""extern fn gate() -> f64 from "{site.home}/gate.so"
                         var x: [0..4] f64
                         write x to "first.h5:x"
                         x = gate()
                         write x to "second.h5:x"
                         write x to "inner/first.h5:x" """, *WAYS[2], "--output", site.tmp)
    first = wait_until(lambda: next(site.tmp.glob(".tessel-*-stage-*"), None), "the first stage")
    for name in f"inner/{first.name}", ".second.h5.turn", "inner/.first.h5.turn":
        (site.tmp / name).touch(exist_ok=False)
        site.give(site.tmp / name, COLLEAGUE, 0o644)
    (site.home / "open").touch()
    run.wait()


def test_the_report_of_a_failed_build_is_private(site):
    compiler = site.shell.write('#!/bin/sh\ncase "$*" in *-fsyntax-only*|*-dump*|*--version*|*-nostdlib*.cpp*) exec g++ "$@" ;; esac\necho secret; exit 1\n', "failing")
    site.give(compiler, USER, 0o755)
    site.run("print 1", status=70, env={"TESSEL_CXX": str(compiler), "TMPDIR": str(site.tmp)})
    assert [path.stat().st_mode & 0o777 for path in site.tmp.glob("*.log")] == [0o600]

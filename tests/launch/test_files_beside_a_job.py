"""What a job's events, its report and an export leave on the disk."""

import json
import subprocess
from pathlib import Path
from typing import Any

JOB = "--simulate-machines", 2, "--job", "job"

# NFS, which drops the first write to `told` and says so at the next sync.
FULL_ONCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>
static int writes;
static int is_told(int file) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/told");
}
int fstatfs(int file, struct statfs* system) {
  const int result = syscall(SYS_fstatfs, file, system);
  if (is_told(file)) system->f_type = 0x6969;
  return result;
}
ssize_t write(int file, const void* bytes, size_t count) {
  return is_told(file) && ++writes == 1 ? (ssize_t)count : syscall(SYS_write, file, bytes, count);
}
int fdatasync(int file) {
  if (writes != 1 || !is_told(file)) return syscall(SYS_fdatasync, file);
  errno = ENOSPC;
  return -1;
}
"""


def test_an_event_that_a_full_server_dropped_is_written_again(tessel: Any, tmp_path: Path) -> None:
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "full.so", tessel.write(FULL_ONCE, "full.c")], check=True)
    server = {"LD_PRELOAD": str(tmp_path / "full.so"), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    tessel("run", tessel.write("print 1"), *JOB, "--events", "told", env=server)
    events = [json.loads(line)["event"] for line in (tmp_path / "told").read_text().splitlines()]
    assert events.count("started") == events.count("finished") == 1


def test_a_report_is_private_in_a_directory_that_the_user_made(tessel: Any, tmp_path: Path) -> None:
    (tmp_path / "job").mkdir(0o755)
    tessel("run", tessel.write("print 1"), *JOB)
    tessel("report", "job", prefix=["sh", "-c", 'umask 022; exec "$@"', "sh"])
    assert (tmp_path / "job/report.html").stat().st_mode & 0o777 == 0o600


def test_an_export_has_only_the_programs_own_variables(tessel: Any, tmp_path: Path) -> None:
    program = tessel.write('var u: [0..4] int\nfor s in ["a", "b"] { iterate k in 0..200 { u += 1; assert k < 150 } }\noutput u')
    tessel("run", program, *JOB, status=1)
    tessel("export", "job", "--output", "seen")
    names = {path.stem for path in tmp_path.glob("seen/*.npy")}
    assert "u" in names and names <= {"u", "k"}

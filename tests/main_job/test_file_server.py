"""What the main job asks of a shared file system. At 64,000 workers each request of a worker's costs over a second."""

import json
import subprocess
import sys

import numpy as np
import pytest
import scipy.sparse

from support.command import ROOT

sys.path.extend(str(ROOT / folder) for folder in ("bench", "bench/whole_job"))
from counts import count_files


def test_requests_and_bytes(tessel):
    counts = count_files(tessel)
    assert abs(counts["requests_for_inputs_a_worker"]) <= 0.5, counts
    assert counts["requests_for_outputs_a_worker"] <= 2, counts
    assert counts["requests_for_inputs_a_machine"] + counts["requests_for_outputs_a_machine"] <= 15, counts
    assert counts["probes_a_writer"] <= 2 and counts["requests_of_a_starting_node"] <= 50, counts
    assert counts["input_readings"] <= 1.2 and counts["output_readings"] <= 0.1, counts


@pytest.mark.parametrize("low", [False, True], ids=["few writers", "all write"])
def test_the_hash_of_what_was_written_is_that_of_the_file(tessel, low):
    """The same command reads the files, and writes them again if their hashes differ."""
    sizes = {"empty": "0..0", "one": "0..1", "chunk": "0..32752", "over": "0..32753", "flat": "0..1500001", "cube": "0..90, 0..101, 0..113"}
    lines = [f"var {name}: [{size}] f64\n{name} = 0.5" for name, size in sizes.items()]
    lines += ["[i in 0..1500001] flat = i", "var odd: [0..300, 0..901] (f64, i32, bool)", "[i in 0..300, j in 0..901] odd = (f64(i), i32(j), i < j)"]
    program = tessel.write("\n".join([*lines, "output odd, " + ", ".join(sizes)]))
    words = "run", program, "-n", 6, "--simulate-machines", 2, "--output", "out", "--job", "job"
    tessel(*words, env={"TESSEL_LOW_THRESHOLDS": "1"} if low else {})
    assert (np.load(tessel.directory / "out" / "flat.npy") == np.arange(1500001)).all()
    assert len(json.loads((tessel.directory / "job" / "summary.json").read_text())["contents"]) == 7
    assert "resumed" not in tessel(*words).stderr
    with open(tessel.directory / "out" / "flat.npy", "r+b") as file:
        file.seek(5_000_000)
        file.write(b"\x01")
    assert "resumed" in tessel(*words).stderr


@pytest.mark.parametrize("options", [["-n", 3], ["-n", 5, "--simulate-machines", 2, "--job", "job"]], ids=["one machine", "two"])
def test_damage_anywhere_in_a_matrix_is_found(tessel, options):
    """Its checksums are tested on the bytes that are parsed, so the ends of the workers' shares are tried too."""
    matrix = scipy.sparse.random(200, 300, 0.2, "csr", random_state=1)
    scipy.sparse.save_npz(tessel.directory / "A.npz", matrix, compressed=False)
    whole = (tessel.directory / "A.npz").read_bytes()
    program = tessel.write("region R = [0..?]\ninput A: [R, 0..300] f64 sparse\niterate k in 0..1 { print sum(A) > 0 }")
    start, size = whole.index(matrix.data.tobytes()), matrix.data.nbytes
    places = [start + (size * share // options[1] + shift) // 8 * 8 for share in (1, options[1] - 1) for shift in (-64, -8, 0)]
    for place in [start, *places, start + size - 8, whole.index(np.array([200, 300]).tobytes())]:
        (tessel.directory / "A.npz").write_bytes(whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1 :])
        for _ in range(2):
            assert "damage" in tessel("run", program, *options, status=1).stderr, place
    (tessel.directory / "A.npz").write_bytes(whole)
    assert tessel("run", program, *options).stdout == "true\n"


LUSTRE = r"""
#define _GNU_SOURCE
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>
int statfs(const char* path, struct statfs* system) {
  int result = syscall(SYS_statfs, path, system);
  system->f_type = 0x0BD00BD0;
  return result;
}
int ioctl(int file, unsigned long request, unsigned short* layout) {
  if (request != 0x4008669a) return syscall(SYS_ioctl, file, request, layout);
  fprintf(stderr, "asked for %d servers\n", layout[14]);
  return getenv("REFUSE") ? -1 : 0;
}
"""


@pytest.mark.parametrize("env", [{}, {"REFUSE": "1"}], ids=["granted", "refused"])
def test_a_large_output_asks_lustre_for_stripes(tessel, env):
    """Of a mock, since there is no Lustre here."""
    subprocess.run(["cc", "-shared", "-fPIC", tessel.write(LUSTRE, "lustre.c"), "-o", tessel.directory / "lustre.so"], check=True)
    program = tessel.write("var small: [0..1000] f64\nvar large: [0..2^27] f64\noutput small, large")
    said = tessel("run", program, "-n", 2, "--output", "out", env=env | {"LD_PRELOAD": str(tessel.directory / "lustre.so")}).stderr
    assert said.count("asked for") == 1 and "asked for 4 servers" in said
    assert np.load(tessel.directory / "out" / "large.npy", mmap_mode="r").shape == (2**27,)
    (tessel.directory / "out" / "large.npy").unlink()

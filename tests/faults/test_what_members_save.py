"""Large totals and long lists of inputs, in the saves of an `each`."""

from pathlib import Path

import numpy as np
import pytest

from support import events_in, wait_until

from .test_each import SAVED, write
from .test_members_trips import visits


@pytest.mark.parametrize("team", ["", "on 2 tiles"])
def test_large_totals_are_shared_out_and_come_back_from_a_save(tessel, team):
    program = write(tessel, f"""
        var sums: f64[20000] = [0.1; 20000]
        var peaks: int[700]
        var pair: (int, f64[900])
        each s in 0..100 {team} {{
          var own: f64[20000]
          for b in 0..20000 {{ own[b] = random(s, b) }}
          sums += own
          peaks[s * 7] = max(peaks[s * 7], s)
          pair.0 += 1 + (if s == 80 then strike(0) else 0)
          pair.1[s * 9] += own[0]
        }}
        print sums, peaks, pair""")
    calm = tessel("run", program, "--interpret").stdout
    assert tessel("run", program, "-n", 8, *SAVED, env={"STRIKE": "1", "TESSEL_LOCKSTEP": "1"}).stdout == calm
    assert events_in(tessel.directory / "events", "resumed")[0]["iteration"] >= 25
    assert tessel("run", program, "-n", 8, "--events", "plain").stdout == calm
    assert events_in(tessel.directory / "plain", "finished")[0]["max_received_bytes"] < 100 * 8 * 20000 / 3


READING = 'var d: [0..1] f64; read d from "{n}.npy"; total += sum(d)'


@pytest.mark.skipif(not Path("/proc/self/io").exists(), reason="the kernel does not count the bytes that a process writes")
def test_the_list_of_inputs_is_not_stored_again_at_every_save(tessel):
    def bytes_written(files):
        hold, job = tessel.write("", "hold"), tessel.start("run", program, "-n", 2, *SAVED[:2], "--job", f"job{files}", "--set", f"files={files}")
        wait_until(lambda: visits(tessel)[files], "the loop's end")
        node = tessel.status(f"job{files}")["machines"][0]["pid"]
        written = int(Path(f"/proc/{node}/io").read_text().split("wchar:")[1].split()[0])
        hold.unlink()
        job.wait()
        return written

    for n in range(4000):
        np.save(tessel.directory / f"{n}.npy", [1.0])
    program = write(tessel, f"param files: int\nvar total = 0.0\neach n in 0..files {{ {READING} }}\nprint hold(visit(int(total)))")
    assert bytes_written(4000) < 14 * bytes_written(500)


COUNTING = """#include <stddef.h>
static __thread long calls;
int memcmp(const void* one, const void* other, size_t bytes) {
  const unsigned char *a = one, *b = other;
  for (++calls; bytes > 0; --bytes, ++a, ++b)
    if (*a != *b) return *a - *b;
  return 0;
}
long comparisons(double unused) { return calls; }
"""


def test_a_member_does_not_go_through_all_its_inputs_for_each_one_or_each_copy(tessel):
    for n in range(1200):
        np.save(tessel.directory / f"{n}.npy", [1.0])
    library = tessel.directory / "counting.so"
    tessel.start_other("cc", "-shared", "-fPIC", "-ftls-model=initial-exec", tessel.write(COUNTING, "counting.c"), "-o", library).wait()
    program = tessel.write(f"""extern fn comparisons(after: f64) -> int from "{library}"
        param files: int
        each s in 0..1 {{ var total = 0.0; iterate n in 0..files {{ {READING} }}; print comparisons(total) }}""")
    preload = {"LD_PRELOAD": str(library), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    few, many = (int(tessel("run", program, "-n", 2, *SAVED[:2], "--set", f"files={files}", env=preload).stdout) for files in (300, 1200))
    assert 300 < few and many < 6 * few

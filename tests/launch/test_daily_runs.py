"""One job's directory, used again and again while its inputs, program and tunables change."""

import numpy as np
from held import SIMULATED


def run(tessel, *options, status=0):
    return tessel("run", "program.tsl", "-n", 2, "--job", "job", *options, status=status).stdout


def test_a_change_puts_the_users_file_back_although_a_bad_input_was_removed(tessel, tmp_path):
    tessel.write("""tunable estimates = true
        var x: [0..1] f64
        for k in 0..1 { if estimates { write x + 5 to "w{k}.npy" } else { read x from "w{k}.npy" } }
        for p in glob("s*.npy") { input y: [0..1] f64 from p; assert max(y) < 9 }
        print max(x)""")
    for name, value in ("w0", 1.0), ("s0", 1.0), ("s1", 99.0):
        np.save(tmp_path / name, [value])
    run(tessel, *SIMULATED, status=1)
    (tmp_path / "s1.npy").unlink()
    assert run(tessel, *SIMULATED, "--set=estimates=false") == "1\n" and np.load(tmp_path / "w0.npy")[0] == 1

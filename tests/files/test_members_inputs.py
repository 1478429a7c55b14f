"""The members of an `each` read inputs by themselves, on machines that share no directory."""

import numpy as np
from machines import machines  # noqa: F401
from test_sharing_nothing import apart  # noqa: F401


def test_copies_that_differ_are_refused_without_checkpoints_too(apart):  # noqa: F811
    for number, folder in enumerate(apart.folders):
        np.save(folder / "u.npy", np.full(4, float(number)))
    program = 'var total = 0.0\neach s in 0..40 {\n  input u: [0..4] f64 from "u.npy"\n  total += sum(u)\n}\nprint total'
    result = apart.run(program, "--checkpoint", "off", status=1)
    assert "u.npy" in result.stderr and "differs from the other machines' copies on " in result.stderr and not result.stdout

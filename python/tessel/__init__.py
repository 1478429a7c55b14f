"""Run Tessel programs on NumPy arrays and SciPy matrices.

    result = tessel.run("solver.tsl", inputs={"A": matrix, "b": vector}, processes=8)
    result["x"]

    with tessel.Job("solver.tsl", inputs={"A": matrix}, processes=8) as job:
        x = job.solve(vector)  # A function of the program. The workers and A's plan stay alive between calls.

In IPython or Jupyter, `%load_ext tessel` gives the `%%tessel` cell magic. See docs/python.md.
"""
from .command import executable
from .errors import Error, InternalError, Mistake, TryLater
from .exporting import Checkpoint, export
from .resident import Job, operator
from .running import Result, check, explain, run

__all__ = ["Checkpoint", "Error", "InternalError", "Job", "Mistake", "Result", "TryLater", "check", "executable", "explain", "export", "operator", "run"]


def load_ipython_extension(shell):
    from .magic import TesselMagics

    shell.register_magics(TesselMagics)

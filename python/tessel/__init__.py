"""Run Tessel programs on NumPy arrays and SciPy matrices.

    result = tessel.run("solver.tsl", inputs={"A": matrix, "b": vector}, processes=8)
    result["x"]

In IPython or Jupyter, `%load_ext tessel` gives the `%%tessel` cell magic. See docs/python.md.
"""
from .errors import Error, InternalError, Mistake, TryLater
from .running import Result, check, executable, explain, run

__all__ = ["Error", "InternalError", "Mistake", "Result", "TryLater", "check", "executable", "explain", "run"]


def load_ipython_extension(shell):
    from .magic import TesselMagics

    shell.register_magics(TesselMagics)

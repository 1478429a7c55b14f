"""Saves the inputs, runs the `tessel` command and loads the outputs."""
import filecmp
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

from .errors import Error, Mistake, error_for


class Result(dict):
    """The outputs by name. `printed` is the program's text, `figures` its `finished` event (times,
    rounds and bytes), and `messages` what Tessel itself said, such as a profile."""

    def __init__(self, outputs, printed, messages, figures):
        super().__init__(outputs)
        self.printed, self.messages, self.figures = printed, messages, figures

    def __missing__(self, name):
        raise KeyError(f"the program has no output `{name}`; it has {', '.join(self) or 'none'}")


def executable():
    """The `tessel` command: $TESSEL, the one that came with this package, or the one on PATH."""
    if "TESSEL" in os.environ:
        return os.environ["TESSEL"]
    here = Path(__file__).resolve().parent
    for built_or_installed in (here / "../../build/bin/tessel", here / "../../../../bin/tessel"):
        if built_or_installed.is_file():
            return str(built_or_installed.resolve())
    found = shutil.which("tessel")
    if not found:
        raise Error("cannot find the `tessel` command: put it on PATH, or set TESSEL to its path")
    return found


def run(program, inputs=None, params=None, *, processes=None, sparse=(), echo=False, workspace=None, **options):
    """Runs a program to its end and returns its Result, or raises an Error.

    program    the path of a .tsl file, or a program's text
    inputs     by name: arrays, SciPy sparse matrices, or paths of files (perhaps "file.h5:dataset")
    params     by name: numbers, booleans, strings or tuples
    sparse     names of outputs to return as SciPy CSR matrices
    echo       whether to show what the program prints as it runs
    workspace  a directory in which to make the temporary one for inputs and outputs. Every machine
               of the job must see it. With `job=`, they are kept in the job's directory instead.
    options    any other options of `tessel run`, such as tiles=64, interpret=True or job="run1"
    """
    if "n" in options:
        raise TypeError("the command's -n is called `processes`")
    if "output" in options:
        raise TypeError("outputs are returned; to keep their files too, give job=DIRECTORY")
    for name, value in options.items():
        if getattr(value, "ndim", 0):
            raise TypeError(f"an array is passed as inputs={{{name!r}: ...}}")
    with tempfile.TemporaryDirectory(prefix="tessel-", dir=workspace) as temporary:
        scratch = Path(temporary)
        folder = Path(options.get("job") or scratch).resolve()
        (folder / "inputs").mkdir(parents=True, exist_ok=True)
        output = folder / "outputs"
        bindings = {name: _save(value, folder / "inputs" / name) for name, value in (inputs or {}).items()}
        bindings.update({name: output / f"{name}.npz" for name in ([sparse] if isinstance(sparse, str) else sparse)})
        events = Path(options.pop("events", scratch / "events.jsonl"))

        arguments = ["run", _program_path(program, folder), "--output", output, "--events", events]
        arguments += ["-n", processes] if processes else []
        for name, value in (params or {}).items():
            arguments += ["--set", f"{name}={_spelling(value)}"]
        for name, path in bindings.items():
            arguments += ["--bind", f"{name}={path}"]
        printed, messages = _call(arguments + _flags(options), echo)
        return Result(_load_all(output), printed, messages, _finished(events))


def check(program, laws=False):
    """Raises a Mistake unless the program is sound. `laws` also tries its reductions' laws."""
    with tempfile.TemporaryDirectory(prefix="tessel-") as folder:
        _call(["check", _program_path(program, Path(folder))] + _flags({"laws": laws}))


def explain(program):
    """What Tessel fuses, stores and communicates, by source line."""
    with tempfile.TemporaryDirectory(prefix="tessel-") as folder:
        return _call(["explain", _program_path(program, Path(folder))])[0]


def _program_path(program, folder):
    if isinstance(program, os.PathLike) or (program.endswith(".tsl") and "\n" not in program):
        return program
    (folder / "program.tsl").write_text(program, encoding="utf-8")
    return folder / "program.tsl"


def _spelling(value):
    if isinstance(value, (np.generic, np.ndarray)):
        value = value.tolist()
    if isinstance(value, (tuple, list)):
        items = ", ".join(map(_spelling, value))
        return f"({items})" if isinstance(value, tuple) else f"[{items}]"
    if isinstance(value, complex):
        return f"{value.real}{value.imag:+}i"
    return str(value).lower() if isinstance(value, bool) else str(value)


def _flags(options):
    flags = []
    for name, value in options.items():
        if value is not None and value is not False:
            flags += ["--" + name.replace("_", "-")] + ([] if value is True else [value])
    return flags


def _save(value, stem):
    if isinstance(value, (str, os.PathLike)):
        return os.path.abspath(value)
    path = Path(f"{stem}.npz" if hasattr(value, "tocsr") else f"{stem}.npy")
    draft = path.with_name("." + path.name)  # A job that is running, or will resume, needs `path` as it is.
    if hasattr(value, "tocsr"):
        import scipy.sparse

        scipy.sparse.save_npz(draft, value.tocsr(), compressed=False)
    elif np.ma.is_masked(value):  # As NetCDF gives them.
        np.save(draft, value.astype(np.result_type(value, np.float32)).filled(np.nan), allow_pickle=False)
    else:
        np.save(draft, np.asarray(value), allow_pickle=False)
    if path.exists() and not filecmp.cmp(path, draft, shallow=False):
        draft.unlink()
        raise Mistake(f"the input `{stem.name}` differs from the job's {path}; choose another job directory")
    return draft.replace(path)


def _load_all(folder):
    outputs = {path.stem: np.load(path) for path in sorted(folder.glob("*.npy"))}
    for path in sorted(folder.glob("*.npz")):
        import scipy.sparse

        outputs[path.stem] = scipy.sparse.load_npz(path).tocsr()
    return outputs


def _finished(path):
    events = [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []
    return next((event for event in reversed(events) if event["event"] == "finished"), {})


def _call(arguments, echo=False):
    """Returns the command's standard output and standard error."""
    lines = []
    with tempfile.TemporaryFile("w+", encoding="utf-8", errors="replace") as messages:
        with subprocess.Popen([executable(), *map(str, arguments)], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                              stderr=messages, encoding="utf-8", errors="replace") as process:
            try:
                for line in process.stdout:
                    lines.append(line)
                    if echo:
                        sys.stdout.write(line)
                process.wait()
            except BaseException:  # A notebook's interrupt may reach only Python, so pass it on.
                process.send_signal(signal.SIGINT)
                process.communicate()
                raise
        messages.seek(0)
        said = messages.read()
    if process.returncode != 0:
        raise error_for(process.returncode, said, "".join(lines))
    return "".join(lines), said

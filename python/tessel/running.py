"""Saves the inputs, runs the `tessel` command and loads the outputs."""
import contextlib
import errno
import filecmp
import json
import os
import re
import shlex
import shutil
import stat
import tempfile
import warnings
from pathlib import Path
from typing import Any

import numpy as np

from .command import call, executable
from .errors import Error, Mistake, TryLater
from .values import as_array, has_names, is_compound, setting, without_names


class Result(dict):
    """The outputs by name. `files` has the paths of whatever else the program wrote, `printed` is its text,
    `figures` its `finished` event (times, rounds and bytes), and `messages` what Tessel itself said."""

    def __init__(self, outputs, files, printed, messages, figures):
        super().__init__(outputs)
        self.files, self.printed, self.messages, self.figures = files, printed, messages, figures

    def __missing__(self, name):
        others = f". It also wrote the `files` {', '.join(self.files)}" if self.files else ""
        raise KeyError(f"the program has no output `{name}`; it has {', '.join(self) or 'none'}{others}")


class _Resumable(TryLater):
    """A job without a name has stopped. Its temporary directory stays, since it can go on only there."""

    def __init__(self, error: TryLater, command: list) -> None:
        super().__init__(f"{error.diagnostic}\nThis call had no `job`, so another would start again. In a shell, this resumes it:\n"
                         + shlex.join(map(str, command)), error.printed)
        self.outputs, self.files = {}, {}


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
    return _run(program, inputs, params, None, processes=processes, sparse=sparse, echo=echo, workspace=workspace, **options)


def _run(program, inputs, params, returned, *, processes, sparse, echo, workspace=None, **options):
    """`returned` names the arrays to load, or is None for all. The others stay files."""
    if "n" in options:
        raise TypeError("the command's -n is called `processes`")
    if "output" in options:
        raise TypeError("outputs are returned; to keep their files too, give job=DIRECTORY")
    for name, value in options.items():
        if getattr(value, "ndim", 0):
            raise TypeError(f"an array is passed as inputs={{{name!r}: ...}}")
    if options.get("pieces") and not options.get("job"):
        raise TypeError("an output in pieces stays in its files, so it needs job=DIRECTORY")
    with _scratch(workspace) as scratch:
        job = options.get("job") and _own_folder(options["job"])
        given = _own_folder((job or scratch) / "python")
        output = _own_folder(job / "outputs") if job else scratch / "written/outputs"
        bindings = {f"input:{name}": _save(value, given / name, lasting=bool(job)) for name, value in _as_declared(inputs, program).items()}
        bindings.update({f"output:{name}": output / f"{name}.npz" for name in ([sparse] if isinstance(sparse, str) else sparse)})
        events = Path(options.pop("events", scratch / "events.jsonl"))

        arguments = ["run", _program_path(program, given), "--output", output, "--events", events]
        arguments += ["-n", processes] if processes else []
        arguments += _settings(params or {}, program)
        for name, path in bindings.items():
            arguments += ["--bind", f"{name}={path}"]
        if job:  # A checkpoint is of no use after a power cut that has taken the inputs.
            _sync(given)
            _sync(job)
        earlier = _stamps(output)
        try:
            printed, messages = call(arguments + _flags(options), echo)
        except BaseException as error:
            if not job:
                _stop_jobs_in(output)
                for stopped in output.glob("tessel-job-*") if isinstance(error, TryLater) else ():
                    if str(stopped) in error.diagnostic:
                        raise _Resumable(error, [executable(), *arguments, *_flags(options), "--job", stopped]) from None
                error.outputs, error.files = _rescue(output, workspace, returned)
            raise
        if not job:
            outputs, files = _rescue(output, workspace, returned)
        elif options.get("interpret"):  # That keeps no records.
            outputs, files = _load([path for path, stamp in _stamps(output).items() if earlier.get(path) != stamp], output)
        else:
            outputs, files = _load(_outputs_of(job), output)
        return Result(outputs, files, printed, messages, _finished(events) or (_finished(job / "events.jsonl") if job and not options.get("interpret") else {}))


def check(program, laws=False):
    """Raises a Mistake unless the program is sound. `laws` also tries its reductions' laws."""
    with tempfile.TemporaryDirectory(prefix="tessel-") as folder:
        call(["check", _program_path(program, Path(folder))] + _flags({"laws": laws}))


def explain(program):
    """What Tessel fuses, stores and communicates, by source line."""
    with tempfile.TemporaryDirectory(prefix="tessel-") as folder:
        return call(["explain", _program_path(program, Path(folder))])[0]


def names(program):
    """The program's "inputs", "outputs", "parameters" and "string_parameters", also those of the files that it imports. "plain_inputs" hold no records or tuples."""
    with tempfile.TemporaryDirectory(prefix="tessel-") as folder:
        return json.loads(call(["check", _program_path(program, Path(folder)), "--names"])[0])


def _as_declared(inputs, program):
    """Only the program can say whether a named tuple, or a row of a DataFrame, is a record or a row of numbers."""
    inputs = dict(inputs or {})
    plain = names(program)["plain_inputs"] if any(map(has_names, inputs.values())) else []
    return {name: without_names(value) if name in plain else value for name, value in inputs.items()}


def _settings(params: dict, program: Any) -> list:
    """The options for the command. To that, the spelling of a list would be a good string."""
    compound = [name for name, value in params.items() if is_compound(value)]
    for name in names(program)["string_parameters"] if compound else ():
        if name in compound:
            raise Mistake(f"the parameter `{name}` is of type `string`, but was given {params[name]!r}; give one string")
    return [word for name, value in params.items() for word in ("--set", setting(name, value))]


@contextlib.contextmanager
def _scratch(workspace):
    """A temporary directory. It stays if a job can resume there, or the program wrote anything there that has not been rescued."""
    scratch = Path(tempfile.mkdtemp(prefix="tessel-", dir=workspace)).resolve()
    with contextlib.ExitStack() as at_the_end:
        at_the_end.callback(_remove_scratch, scratch)
        try:
            yield scratch
        except _Resumable:
            at_the_end.pop_all()
            raise


def _remove_scratch(scratch: Path) -> None:
    shutil.rmtree(scratch / "python", ignore_errors=True)
    (scratch / "events.jsonl").unlink(missing_ok=True)
    if _stamps(scratch):
        warnings.warn(f"the program wrote files that could not be returned, which are kept in {scratch}")
    else:
        shutil.rmtree(scratch)


def _refuse_others_links(path, links_left=40):
    """The command does so too, but only after the inputs have been saved."""
    for link in filter(Path.is_symlink, (path, *path.parents)):
        if link.lstat().st_uid not in (os.geteuid(), os.stat("/").st_uid):
            raise Mistake(f"{link} belongs to another user, and is a link; choose another job directory")
        if links_left > 0:
            _refuse_others_links(link.parent / os.readlink(link), links_left - 1)


def _own_folder(path):
    path = Path(path).absolute()
    _refuse_others_links(path)
    path.mkdir(0o700, parents=True, exist_ok=True)
    if any(status.st_uid != os.geteuid() for status in (path.lstat(), path.stat())):
        raise Mistake(f"{path} belongs to another user; choose another job directory")
    if path.stat().st_mode & 0o022 and not path.stat().st_mode & stat.S_ISVTX:
        path.chmod(path.stat().st_mode & ~0o022)
    return path


def _new_file(path):
    """Never through a link, which somebody may have left while he could write to the folder."""
    path.unlink(missing_ok=True)
    return open(path, "xb", opener=lambda name, flags: os.open(name, flags, 0o600))


def _program_path(program, folder):
    if isinstance(program, os.PathLike) or (program.endswith(".tsl") and len(program.splitlines()) == 1):
        return program
    with _new_file(folder / "program.tsl") as file:
        file.write(_importing_from_here(program, folder).encode(errors="surrogateescape"))
    return folder / "program.tsl"


def _importing_from_here(text: str, folder: Path) -> str:
    """A program's text is saved in `folder`, but its imports start from the working directory. The way
    from one to the other is relative, so that it stays the same if a job moves with its project."""
    def lead_here(match: re.Match) -> str:
        if not match["word"] or match["path"].startswith("/"):
            return match[0]
        way = os.path.relpath(Path.cwd(), folder.resolve()).translate(str.maketrans({"{": "{{", "}": "}}", '"': '\\"', "\\": "\\\\"}))
        return f'{match["word"]}"{way}/{match["path"]}"'

    return re.sub(r'(?m)(?P<word>(?:^|;)[ \t]*import[ \t]*)?"(?P<path>(?:[^"\\\n]|\\.)*)"', lead_here, text)


def _flags(options):
    flags = []
    for name, value in options.items():
        if value is not None and value is not False:
            flags += ["--" + name.replace("_", "-")] + ([] if value is True else [value])
    return flags


def _save(value, stem, lasting):
    if isinstance(value, (str, os.PathLike)):
        return Path(value).absolute()  # Not `abspath`, for which "link/.." is not where it leads.
    path = Path(f"{stem}.npz" if hasattr(value, "tocsr") else f"{stem}.npy")
    draft = path.with_name("." + path.name)  # A job that is running, or will resume, needs `path` as it is.
    with _new_file(draft) as file:
        if hasattr(value, "tocsr"):
            import scipy.sparse

            scipy.sparse.save_npz(file, _for_saving(value), compressed=False)
        else:
            np.save(file, as_array(value), allow_pickle=False)
    if path.exists() and not filecmp.cmp(path, draft, shallow=False):
        draft.unlink()
        raise Mistake(f"the input `{stem.name}` differs from the job's {path}; choose another job directory")
    if lasting:
        _sync(draft)
    return draft.replace(path)


def _for_saving(matrix: Any) -> Any:
    """SciPy would add repeated entries in their own type, however narrow."""
    by_rows = matrix.tocsr()
    adds_narrowly = matrix.format == "coo" and by_rows.nnz < matrix.nnz and matrix.dtype not in (np.float64, np.complex128)
    return matrix if adds_narrowly else by_rows


def _sync(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL:  # Some file systems cannot sync a directory.
            raise
    finally:
        os.close(descriptor)


def _stamps(folder):
    """Of the files under it, but for Tessel's own."""
    is_own = lambda path: any(part.startswith((".tessel-", "tessel-job-")) for part in path.relative_to(folder).parts)
    return {path: (path.stat().st_ino, path.stat().st_ctime_ns) for path in folder.rglob("*") if not is_own(path) and path.is_file()}


def _outputs_of(job: Path) -> list:
    """A job's summary has the paths by which it finished. It may since have moved, or be reached by another link."""
    summary = json.loads((job / "summary.json").read_text())
    then = Path(summary["job"]["output"]).parent
    return [job / path.relative_to(then) if then in path.parents else path for path in map(Path, summary["outputs"])]


def _load(paths, output, returned=None):
    """The arrays in NumPy's and SciPy's files under `output`, and the paths of the other files, by name."""
    outputs, files = {}, {}
    for path in sorted(paths):
        name = os.path.relpath(path, output)
        stem, ending = os.path.splitext(name)
        if ending not in (".npy", ".npz") or stem in outputs or name.startswith("../") or (returned is not None and stem not in returned):
            files[name] = path
            continue
        try:
            outputs[stem] = np.load(path) if ending == ".npy" else _load_matrix(path)
        except (MemoryError, ImportError, ValueError) as error:
            warnings.warn(f"cannot load {name}, so it is among the `files`: {error}")
            files[name] = path
    return outputs, files


def _load_matrix(path):
    import scipy.sparse

    return scipy.sparse.load_npz(path).tocsr()


def _rescue(output, workspace, returned):
    """As `_load`, from a directory that is about to be removed. So the other files move to a new one."""
    written = _stamps(output.parent)
    outputs, files = _load(written, output, returned)
    if files:
        _keep(files, workspace)
    for path in written:
        path.unlink(missing_ok=True)
    return outputs, files


def _keep(files, workspace):
    kept = Path(tempfile.mkdtemp(prefix="tessel-files-", dir=workspace or ".")).resolve()
    top = kept / "outputs" if any(name.startswith("../") for name in files) else kept
    for name, path in files.items():
        files[name] = Path(os.path.normpath(top / name))
        files[name].parent.mkdir(parents=True, exist_ok=True)
        shutil.move(path, files[name])
    warnings.warn(f"the program wrote {', '.join(files)}, which is kept in {kept}", stacklevel=4)


def _stop_jobs_in(output):
    """A job on several machines outlives a command that leaves early, and only its directory can stop it."""
    for job in output.glob("tessel-job-*"):
        with contextlib.suppress(Error):
            call(["stop", job])


def _finished(path):
    events = [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []
    return next((event for event in reversed(events) if event["event"] == "finished"), {})

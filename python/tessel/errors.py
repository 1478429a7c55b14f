"""An exception for each way in which the `tessel` command can fail."""
import re


class Error(Exception):
    """`diagnostic` is the command's whole message, and `printed` what the program printed first.

    If the message points into a program, `file`, `line` and `column` give the first place. From `run` without a
    `job`, `outputs` and `files` are what the program had written, as in a Result.
    """

    def __init__(self, diagnostic, printed=""):
        first_error = re.search(r"^error\b", diagnostic, re.MULTILINE)  # Notes of progress may precede it.
        super().__init__(diagnostic[first_error.start():] if first_error else diagnostic)
        self.diagnostic, self.printed = diagnostic, printed
        place = re.search(r"--> (.*):(\d+):(\d+)$", diagnostic, re.MULTILINE)
        self.file, self.line, self.column = (place[1], int(place[2]), int(place[3])) if place else (None,) * 3

    def _render_traceback_(self):
        """IPython shows this in place of a Python traceback, which would only hide the message."""
        return str(self).splitlines()


class Mistake(Error):
    """A mistake in the program, its inputs or the options."""


class TryLater(Error):
    """The job was refused, paused or stopped. With the same `job`, the same call resumes it."""


class InternalError(Error):
    """A bug in Tessel."""


def error_for(status, diagnostic, printed):
    kind = {1: Mistake, 75: TryLater}.get(status, InternalError)
    return kind(diagnostic.strip() or f"tessel ended with status {status}", printed)

"""What the end-to-end tests share. The fixtures are in ../conftest.py."""

from .command import ROOT, SANITIZED, TESSEL, Result, Running, Tessel
from .observing import copy_keys, events_in, facts, files_in, locked, wait_until

__all__ = ["ROOT", "SANITIZED", "TESSEL", "Result", "Running", "Tessel", "copy_keys", "events_in", "facts", "files_in", "locked", "wait_until"]

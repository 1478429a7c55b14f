#!/usr/bin/python3
"""Random programs, each in several spellings that must print the same or be refused.

The interpreter shares the checker with the compiler, so comparing those two cannot find its mistakes. Here the
reference is a plain spelling, with separate arrays for a record's fields, and every default and closure passed by hand.
Sizes are often equal, and a record often has as many fields as its arrays have dimensions.

    same_meaning.py FIRST_SEED COUNT
"""

import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

from field_programs import number_field_spellings, second_record_spellings, unlike_field_spellings
from generic_programs import generic_spellings
from record_programs import record_spellings
from signature_programs import signature_spellings

from support import TESSEL

KINDS = {
    "records": record_spellings,
    "generics": generic_spellings,
    "plain_generics": partial(generic_spellings, doubt=0),
    "unlike_fields": unlike_field_spellings,
    "second_record": second_record_spellings,
    "second_record_in_calls": partial(second_record_spellings, through_calls=True),
    "number_fields": number_field_spellings,
    "signatures": signature_spellings,
}


def compare(kind, seed, directory):
    """Gives how many spellings agree with the plain one, how many there are, and a report of each that differs."""
    plain, others = KINDS[kind](random.Random(seed))

    def run(text):
        path = Path(directory) / f"{kind}-{seed}.tsl"
        path.write_text(text)
        result = subprocess.run([TESSEL, "run", path, "--interpret"], capture_output=True, text=True, check=False)
        path.unlink()
        return result

    meant = run(plain)
    assert meant.returncode == 0 and meant.stdout, f"seed {seed}:\n{plain}\n{meant.stderr}"
    agreeing, reports = 0, []
    for text in others:
        result = run(text)
        if result.returncode == 0 and result.stdout == meant.stdout:
            agreeing += 1
        elif result.returncode != 1 or "error[run]" in result.stderr:
            reports.append(f"{kind} {seed}:\n{text}\ngives\n{result.stdout}{result.stderr}and not\n{meant.stdout}")
    return agreeing, len(others), reports


def campaign(kind, seeds, directory, threads=1):
    with ThreadPoolExecutor(threads) as pool:
        agreeing, counts, reports = zip(*pool.map(lambda seed: compare(kind, seed, directory), seeds), strict=True)
    return sum(agreeing) / sum(counts), [report for some in reports for report in some]


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    with tempfile.TemporaryDirectory() as scratch:
        results = {kind: campaign(kind, range(first, first + count), scratch, threads=4) for kind in KINDS}
    for name, (share, wrong) in results.items():
        print(*wrong[:3], f"{name}: {share:.1%} agree, {len(wrong)} differ, and the rest are refused", sep="\n")
    sys.exit(any(wrong for _, wrong in results.values()))

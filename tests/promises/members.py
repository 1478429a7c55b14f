"""What failures have cost the members of an `each`, by the trips that they really ran."""

from bisect import bisect
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

END = 0


class Visit(NamedTuple):
    member: int  # No two of a program's have the same number.
    trip: int  # From 1, or END.
    time: int
    born: int  # When the worker began its epoch.


def visits_in(path: Path) -> list[Visit]:
    return [Visit(*map(int, line.split())) for line in path.read_text().splitlines()] if path.exists() else []


def _by_member(visits: list[Visit]) -> list[list[Visit]]:
    groups = defaultdict(list)
    for visit in visits:
        groups[visit.member].append(visit)
    return list(groups.values())


def most_trips_lost(visits: list[Visit]) -> int:
    """How far behind a member's furthest trip any later worker took it up."""
    most = 0
    for own in _by_member([visit for visit in visits if visit.trip != END]):
        for born, first in {visit.born: visit.trip for visit in reversed(own)}.items():
            furthest = max((visit.trip for visit in own if visit.time < born), default=0)
            most = max(most, furthest - first + 1)
    return most


def most_members_lost(visits: list[Visit]) -> int:
    """How many of those that finished in one epoch did so again. An epoch's workers are all born before its first visit."""
    times, lost = sorted(visit.time for visit in visits), defaultdict(set)
    for ends in _by_member([visit for visit in visits if visit.trip == END]):
        last_birth = max(end.born for end in ends)
        for end in ends:
            if end.time < last_birth:
                lost[bisect(times, end.born)].add(end.member)
    return max(map(len, lost.values()), default=0)

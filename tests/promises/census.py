"""Which machines count for the rule of racks, at each moment: those that `status` has listed, in a
running job, since they were last struck or started."""

import time
from math import inf

PERIOD = 0.1


def counted_in(status):
    return {one["name"] for one in status["machines"] if not one["slow"]} - set(status["joining"])


class Census:
    def __init__(self, world):
        self.world, self.history = world, [(0, set())]
        self._back_since, self._asked, self._asking = {}, 0, None

    def _count(self, names):
        if names != self.history[-1][1]:
            self.history.append((time.time(), names))
            if self.world.setup.racks:
                self.world.note("counting", " ".join(sorted(names)))

    def counting(self, moment):
        return next(names for since, names in reversed(self.history) if since <= moment)

    def miss(self, *hosts):
        """Returns what to call when they are healthy again."""
        names = {host.name for host in hosts}
        self._back_since |= dict.fromkeys(names, inf)
        self._count(self.history[-1][1] - names)
        return lambda: self._back_since.update(dict.fromkeys(names, time.time()))

    def hear(self, asked, status):
        if status["state"] == "running":
            self._count({name for name in counted_in(status) if self._back_since.get(name, 0) < asked})

    def keep_asking(self):
        """Never waits, so that no fault comes later for it."""
        if self._asking and self._asking.process.poll() is not None:
            if self._asking.process.returncode == 0:
                self.world.hear_status(self._asked, self._asking.stdout)
            self._asking = None
        if not self._asking and time.time() > self._asked + PERIOD:
            self._asked, self._asking = time.time(), self.world.ask("status", "job", "--json")


class RecordedCensus:
    """Where the faults are not known, a status holds until there is a sign of one, or for three seconds."""

    def __init__(self, record):
        self.statuses = [status for status in record.statuses if status["state"] == "running"]
        self.upsets = [event["time"] for event in record.events() if event["event"] != "saved"]
        self.upsets += [command.began for command in record.commands]

    def counting(self, moment):
        since = max([moment - 3, *(upset for upset in self.upsets if upset <= moment)])
        fresh = [status for status in self.statuses if since < status["asked"] and status["time"] <= moment]
        return counted_in(fresh[-1]) if fresh else set()

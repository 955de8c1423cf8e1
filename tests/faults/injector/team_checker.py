"""Holds the record of a team to the contract. Each check yields the violations that it finds."""

import re
from collections import defaultdict, namedtuple

# From a fault to new confirmed work. A path that seems sound must fail twice, in 5 s each time.
RECOVERY = 12
# From the end of a fault until a generation of the full size has confirmed work.
RETURN = 5
# From when a machine becomes slow until another has its work, if the program saves often or asks.
CHANGE = 20

Start = namedtuple("Start", "time generation step size slot")
Confirmation = namedtuple("Confirmation", "time generation step")
Fault = namedtuple("Fault", "begin end")

STARTS = r"^([\d.]+) generation (\d+) starts from step (\d+) with (\d+) ranks: rank (\d+)"
CONFIRMATIONS = r"^([\d.]+) generation (\d+) has confirmed step (\d+)$"
FAULTS = r"^([\d.]+) ([\d.]+) "
REPORT = r"(?:went back to|to machine \d+ at) step ([1-9]\d*) in [\d.]+ s, as generation (\d+)"


def _parse(kind, pattern, text):
    return sorted(kind(*map(float, words)) for words in re.findall(pattern, text, re.MULTILINE))


class _History:
    def __init__(self, record, fault_log):
        self.record = record
        self.faults = _parse(Fault, FAULTS, fault_log)
        self.starts = defaultdict(list)
        for start in _parse(Start, STARTS, record):
            self.starts[start.generation].append(start)
        # Only the confirmations that take the team further than it has been.
        self.advances = []
        furthest = {number: starts[0].step for number, starts in self.starts.items()}
        for each in _parse(Confirmation, CONFIRMATIONS, record):
            if each.step > furthest[each.generation]:
                furthest[each.generation] = each.step
                self.advances.append(each)
        self.confirmed = {each.generation: each.step for each in self.advances}

    def safety(self):
        """If both sides of a cut carried on, they would share a number, or one would undo the other."""
        yield from re.findall(r"WRONG.*", self.record)
        for number, starts in self.starts.items():
            shapes = {(start.step, start.size) for start in starts}
            if len(shapes) > 1 or len({start.slot for start in starts}) < len(starts):
                yield f"two generations have the number {number:g}"
            for earlier, step in self.confirmed.items():
                if earlier < number and starts[0].step < step:
                    yield f"generation {number:g} starts before the confirmed step {step:g}"

    def reports(self):
        reports = re.findall(REPORT, self.record)
        if not reports:
            yield "no launcher reports a recovery"
        for step, number in reports:
            if any(start.step != int(step) for start in self.starts.get(int(number), [])):
                yield f"the report of generation {number} names the wrong step"

    def work_during_faults(self):
        for begin, end in self.faults:
            due = begin + RECOVERY
            if due < end and not (self._work(begin + 5, due) and self._work(due, end)):
                yield f"no work during the fault of {begin:.1f}"

    def returns(self, ended, slots):
        for _, end in self.faults:
            until = min([ended] + [fault.begin for fault in self.faults if fault.end > end])
            sizes = {self.starts[each.generation][0].size for each in self._work(end, until)}
            if until > end + RETURN and slots not in sizes:
                yield f"the team is not whole again after the fault that ended at {end:.1f}"

    def stop(self, reason):
        if not re.search(f"gives up: {reason}", self.record):
            yield f"no launcher says: {reason}"
        if any(starts[0].time > self.faults[-1].end for starts in self.starts.values()):
            yield "a generation starts though the team has to stop"

    def _work(self, begin, end):
        return [each for each in self.advances if begin < each.time < end]


def check(record, fault_log, ended, slots, stops_with="", says=""):
    history = _History(record, fault_log)
    yield from history.safety()
    if not history.faults or not history.advances:
        yield "the job has had no fault, or has done no work"
    elif stops_with:
        yield from history.stop(stops_with)
    else:
        yield from history.reports()
        yield from history.work_during_faults()
        yield from history.returns(ended, slots)
    if says not in record:
        yield f"no rank says: {says}"


def check_change(record, fault_log, slow):
    """Each machine has one rank. The first generation ends for the slow one, and for nothing else."""
    begin = _parse(Fault, FAULTS, fault_log)[0].begin
    later = [start for start in _parse(Start, STARTS, record) if start.generation > 1]
    if not later or not begin < later[0].time < begin + CHANGE:
        yield "the slow machine is not replaced in time"
        return
    begun = re.findall(r"generation 1 has begun step (\d+)", record)
    if not begun or max(map(int, begun)) != later[0].step:
        yield "the change repeats a step"
    if re.search(rf"from step [1-9].*: rank \d+ is {slow} ", record):
        yield "the slow machine works on"
    if set(re.findall(r"slow machines? ([\d, ]+) to", record)) - {str(slow)}:
        yield "a sound machine is replaced"


def check_later_job(record, later):
    """The first job has finished, so all that it has confirmed is in its checkpoint folder."""
    yield from re.findall(r"WRONG.*|passing over.*|step \d+ is not on disk.*", record + later)
    confirmed = max((each.step for each in _parse(Confirmation, CONFIRMATIONS, record)), default=0)
    starts = _parse(Start, STARTS, later)
    if not starts or min(start.step for start in starts) < confirmed:
        yield f"a later job does not resume from step {confirmed:g} or after"


def check_galaxy(record, digest):
    if set(re.findall(r"digest (\w+)", record)) != {digest}:
        yield "the answer is not that of a run with no fault"
    if not re.search(REPORT, record):
        yield "no launcher reports a recovery"

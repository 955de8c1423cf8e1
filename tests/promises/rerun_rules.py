"""The rules for a record of rerun.cpp, and the violations that show that each can fail."""
from record import COLLECTIVE, CORRUPT, ENDED, MS, Planter, S, SAVED, STARTED, Timeline, table
from team_rules import DECEPTIVE

# docs/launcher.md has about 8 s until the next attempt. This allows a second loss, and the start of MPI.
RECOVERY = 18 * S


class RerunRules(Timeline):
    def __init__(self, run, ops, stalls):
        super().__init__(run, ops)
        self.ops, self.got, self.of, self.attempts = [], {}, table(), table()
        for op in ops:
            self.of[op.kind].append(op)
            if op.kind == STARTED:
                self.attempts[op.id].append(op)
        self.size = len(self.ranks) - run["spares"]
        self.judged["attempts"] = len(self.attempts)
        self.shapes(), self.overlaps(), self.causes(), self.recoveries()

    def shapes(self):
        for starts in self.attempts.values():
            if len({op.peer for op in starts}) < len(starts):
                self.flag("delivery", "two attempts had one number", *starts)
            for op in starts:
                if op.tag != self.size or op.flags & CORRUPT:
                    self.flag("delivery", "an attempt had another size", op)
        for op in self.of[COLLECTIVE]:
            if op.flags & CORRUPT:
                self.flag("delivery", "a step mixed attempts or steps", op)
        last = self.attempts[max(self.attempts)]
        if len({op.life for op in self.of[ENDED] if op.id == last[0].id}) < self.size:
            self.flag("failure", "the last attempt did not finish", *last)

    def frozen_until(self, op, time):
        """The ranks of a frozen machine may run for a second after it wakes."""
        frozen = [f for f in self.pauses if f["kind"] == "stop_machine" and op.rank in f["ranks"] and f["begin"] < time]
        return max([f["healed"] + S for f in frozen], default=0)

    def overlaps(self):
        for op in self.of[STARTED]:
            later = min((x for x in self.of[STARTED] if x.id > op.id), key=lambda x: x.post, default=None)
            if later and op.pending > max(later.post, self.frozen_until(op, later.post)):
                self.flag("failure", "a rank ran on beside a later attempt", op, later)

    def causes(self):
        for number, starts in self.attempts.items():
            since = min([op.post for op in self.attempts.get(number - 1, starts)])
            first = min(starts, key=lambda op: op.post)
            near = [f for f in self.faults if f["begin"] < first.post and since < max(f["settled"], f["healed"] + 5 * S)]
            if number > 1 and not any(f["hard"] or f["several"] for f in near):
                self.flag("failure", "a rerun without cause", first)

    def recoveries(self):
        self.lasting = [
            f
            for f in self.faults
            if f["must"] and not f["several"] and f["kind"] not in DECEPTIVE and f["healing"] > f["applied"] + RECOVERY
        ]
        self.judged["faults that lasted long enough to need a rerun"] = len(self.lasting)
        for f in self.lasting:
            if not self.saves_during(f):
                self.flag("progress", f"no work during a lasting fault ({f['kind']})", self.latest_start(f))

    def saves_during(self, f):
        return [op for op in self.of[SAVED] if f["applied"] + 5 * S < op.post < f["healing"]]

    def latest_start(self, f):
        return max((op for op in self.of[STARTED] if op.post < f["healing"]), key=lambda op: op.post)


def selftest(run, ops, stalls, before):
    planter = Planter()
    plant, change = planter.plant, planter.change
    first = before.attempts[1]
    with plant("two attempts had"):
        change(first[0], peer=first[1].peer)
    with plant("an attempt had another size"):
        change(first[1], tag=before.size - 1)
    with plant("a step mixed"):
        change(next(iter(before.of[COLLECTIVE])), flags=CORRUPT)
    with plant("the last attempt did not"):
        planter.remove(next(reversed(before.of[ENDED])))
    with plant("a rank ran on"):
        later = next(op for op in before.of[STARTED] if op.id > 1)
        change(next(op for op in first if not before.frozen_until(op, later.post)), pending=later.post + MS)
    with plant("a rerun without cause"):
        planter.add(next(op for op in first if all(op.post < f["begin"] for f in before.faults)), id=2, peer=-1)
    with plant("no work during"):
        f = next(f for f in before.lasting if before.saves_during(f))
        for op in before.saves_during(f):
            planter.remove(op)
        change(before.latest_start(f))
    return planter.outcome(before, ops, stalls)

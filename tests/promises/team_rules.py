"""The rules for a record of team.cpp, and the violations that show that each can fail."""
from record import COLLECTIVE, CORRUPT, ENDED, MS, Planter, S, SAVED, STARTED, Timeline, table

ALL_PIECES, FINISHED = (1 << 24) - 1, 1
# The documents give no time for a recovery. A loss may take 5 s to show, and this allows two and the restore.
RECOVERY = 12 * S
# A path that only seems sound may revoke generation after generation, as docs/recovery.md says.
DECEPTIVE = ("cut_tcp", "cut_large", "damage_large")


class TeamRules(Timeline):
    def __init__(self, run, ops, stalls):
        super().__init__(run, ops)
        self.ops, self.got, self.of, self.generations = [], {}, table(), table()
        for op in ops:
            self.of[op.kind].append(op)
            if op.kind == STARTED and op.done:
                self.generations[op.id].append(op)
        self.judged["generations"] = len(self.generations)
        self.judged["generations of another size"] = sum(
            starts[0].tag != len(self.ranks) - run["spares"] for starts in self.generations.values()
        )
        self.views(), self.restores(), self.confirmations(), self.deadlines(), self.recoveries(), self.endings()

    def views(self):
        for starts in self.generations.values():
            if len({op.peer for op in starts}) < len(starts) or len({(op.tag, op.aux) for op in starts}) > 1:
                self.flag("delivery", "two generations had one number", *starts)
        for op in self.of[COLLECTIVE]:
            if op.flags & CORRUPT:
                self.flag("delivery", "a step mixed generations or steps", op)

    def restores(self):
        for starts in self.generations.values():
            first, pieces = starts[0], [op.length for op in starts]
            for op in starts:
                if op.flags & CORRUPT:
                    self.flag("delivery", "wrong bytes in a checkpoint", op)
            if len({op.theirs for op in starts if op.length}) > 1:
                self.flag("delivery", "a checkpoint mixed two generations' saves", *starts)
            twice = sum(pieces).bit_count() != sum(map(int.bit_count, pieces))
            if twice or len(starts) == first.tag and sum(pieces) != ALL_PIECES * bool(first.aux):
                self.flag("delivery", "a shard was lost or dealt twice", *starts)

    def confirmations(self):
        """It holds whenever the later generation began, so a losing side that confirms anything breaks it too."""
        best, floor, saver = {}, None, 0
        for op in self.of[SAVED]:
            if op.length > getattr(best.get(op.id), "length", 0):
                best[op.id] = op
        for number, starts in sorted(self.generations.items()):
            for op in starts:
                if floor and op.aux < floor.length:
                    self.flag("failure", "a generation started before a confirmed step", op, floor)
                elif op.length and op.theirs < saver:
                    self.flag("failure", "a generation started from a rival of the confirmed checkpoint", op, floor)
            if number in best and best[number].length > starts[0].aux:
                floor, saver = best[number], number

    def deadlines(self):
        """Each step and save needs every rank, so a fault that obliges an error ends it or is over within 5 s."""
        for op in self.of[COLLECTIVE] + self.of[SAVED]:
            if op.pending - op.post < 5 * S:
                continue
            faults = [f for f in self.faults if f["begin"] < op.pending and op.post < f["healed"]]
            begin = max([op.post] + [f["applied"] if f["must"] else f["healed"] for f in faults])
            if op.pending > self.deadline(op.rank, begin):
                self.flag("failure", "a step or save took over 5 s", op)

    def last_progress(self, f):
        """The latest save during a fault that found a checkpoint of its own generation confirmed."""
        saves = (
            op
            for op in self.of[SAVED]
            if f["applied"] < op.post < op.done < f["healing"] and op.length > self.generations[op.id][0].aux
        )
        return max(saves, key=lambda op: op.post, default=None)

    def recoveries(self):
        self.lasting = [
            f
            for f in self.faults
            if f["must"] and not f["several"] and f["kind"] not in DECEPTIVE and f["healing"] > f["applied"] + RECOVERY
        ]
        self.judged["faults that lasted long enough to need a recovery"] = len(self.lasting)
        for f in self.lasting:
            last = self.last_progress(f)
            if not last or last.post < f["applied"] + 5 * S:
                starts = [op for op in self.of[STARTED] if op.post < f["healing"]]
                self.flag("progress", f"no work during a lasting fault ({f['kind']})", max(starts, key=lambda op: op.post))

    def endings(self):
        """The faults stay within what a team outlives, and are shorter than its patience."""
        for op in self.of[ENDED]:
            if op.tag != FINISHED:
                self.flag("failure", "a team stopped", op)


def selftest(run, ops, stalls, before):
    planter = Planter()
    plant, change = planter.plant, planter.change
    whole = (starts for starts in before.generations.values() if len(starts) == starts[0].tag > 1 and starts[0].aux)
    early = (op for op in before.of[COLLECTIVE] if op.ok and all(op.post + 2 * S < f["begin"] for f in before.faults))

    def confirmed(starts):
        return any(op.id < starts[0].id and op.length > before.generations[op.id][0].aux for op in before.of[SAVED])

    with plant("two generations"):
        starts = next(whole)
        change(starts[0], peer=starts[1].peer)
    with plant("wrong bytes in a checkpoint"):
        change(next(whole)[0], flags=CORRUPT)
    with plant("a checkpoint mixed"):
        op = next(op for op in next(whole) if op.length)
        change(op, theirs=op.theirs + 1)
    with plant("a shard was lost"):
        change(next(op for op in next(whole) if op.length), length=0)
    with plant("a generation started before"):
        change(next(filter(confirmed, whole))[0], aux=1)
    with plant("a generation started from a rival"):
        change(next(op for op in next(filter(confirmed, whole)) if op.length), theirs=0)
    with plant("a step mixed"):
        change(next(early), flags=CORRUPT)
    with plant("a step or save took"):
        op = next(early)
        change(op, post=op.post - 5 * S - MS, pending=op.post)
    with plant("a team stopped"):
        change(next(iter(before.of[ENDED])), tag=FINISHED + 2)
    with plant("no work during"):
        f = next(f for f in before.lasting if before.last_progress(f))
        for op in before.of[SAVED]:
            if f["applied"] < op.post < f["healing"]:
                change(op, length=0)
        change(max((op for op in before.of[STARTED] if op.post < f["healing"]), key=lambda op: op.post))
    return planter.outcome(before, ops, stalls)

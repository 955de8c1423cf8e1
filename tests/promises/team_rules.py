"""The rules for a record of team.cpp, and the violations that show that each can fail."""
import functools
import operator

from record import AGREED, CAUSE, COLLECTIVE, CORRUPT, ENDED, MS, Planter, S, SAVED, STARTED, Timeline, table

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
        self.slots(), self.agreements()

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

    def slots(self):
        """Only the generation with the very next number is surely the next, as one may end before it starts anywhere."""
        self.start_of = {(op.life, op.id): op for starts in self.generations.values() for op in starts}
        for (life, number), op in self.start_of.items():
            earlier = self.start_of.get((life, number - 1))
            if earlier and earlier.tag == op.tag and earlier.peer != op.peer:
                self.flag("delivery", "a survivor got another rank", op, earlier)
        for _, end in self.run["drains"]:
            starts = self.latest_generation(end)
            if starts[0].tag < len(self.ranks) - self.run["spares"]:
                self.flag("progress", "a gap stayed after its fault", *starts)

    def latest_generation(self, time):
        return self.generations[max(op.id for op in self.start_of.values() if op.post < time)]

    def agreements(self):
        self.turns = table()
        for op in self.of[AGREED]:
            self.turns[op.id, op.aux, op.tag].append(op)
            if op.cause and CAUSE[op.cause] != "group_broken":
                self.flag("failure", f"strange error of an agreement ({CAUSE[op.cause]})", op)
            if op.pending - op.post > RECOVERY and not any(
                f["begin"] < op.pending < f["healed"] + RECOVERY for f in self.faults
            ):
                self.flag("failure", "an agreement hangs", op)
        for (number, *_), ops in self.turns.items():
            good = [op for op in ops if op.ok]
            self.judged["agreements that failed everywhere"] += not good
            if not good:
                continue
            self.judged["agreements that a fault cut short, and that succeeded"] += len(good) < len(ops)
            bits = functools.reduce(operator.and_, (op.theirs for op in ops))
            if len(ops) < self.generations[number][0].tag:
                self.flag("failure", "an agreement succeeded without a rank", *ops)
            elif any(op.length != bits for op in good):
                self.flag("delivery", "wrong bits from an agreement", *good)
            for op in ops:
                if op.cause and (op.life, number + 1) in self.start_of:
                    self.flag("failure", "an agreement ended in two ways", op, good[0])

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
    agreed = (ops for ops in before.turns.values() if len(ops) > 1 and all(op.ok for op in ops))
    with plant("an agreement hangs"):
        op = next(ops[0] for ops in agreed if all(ops[0].post < f["begin"] for f in before.faults))
        change(op, post=op.post - RECOVERY - MS, pending=op.post)
    with plant("wrong bits from an agreement"):
        op = next(agreed)[0]
        change(op, length=op.length ^ 1)
    with plant("an agreement succeeded without"):
        planter.remove(next(agreed)[0])
    with plant("strange error of an agreement"):
        change(next(agreed)[0], cause=CAUSE.index("peer_died"))
    with plant("an agreement ended in two ways"):
        op = next(op for ops in agreed for op in ops if (op.life, op.id + 1) in before.start_of)
        change(op, cause=CAUSE.index("group_broken"))
    with plant("a survivor got another rank"):

        def earlier(op):
            return before.start_of.get((op.life, op.id - 1))

        op = next(op for op in reversed(before.start_of.values()) if earlier(op) and earlier(op).tag == op.tag)
        change(op, peer=op.tag)
    with plant("a gap stayed"):
        for op in before.latest_generation(next(reversed(run["drains"]))[1]):
            change(op, tag=op.tag - 1)
    with plant("no work during"):
        f = next(f for f in before.lasting if before.last_progress(f))
        for op in before.of[SAVED]:
            if f["applied"] < op.post < f["healing"]:
                change(op, length=0)
        change(max((op for op in before.of[STARTED] if op.post < f["healing"]), key=lambda op: op.post))
    return planter.outcome(before, ops, stalls)

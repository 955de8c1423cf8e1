"""The rules for a record of team.cpp, and the violations that show that each can fail."""
import functools
import operator

from record import AGREED, CAUSE, COLLECTIVE, CORRUPT, ENDED, MS, Planter, S, SAVED, STARTED, Timeline, WANTED, table

ALL_PIECES, FINISHED = (1 << 24) - 1, 1
# The documents give no time for a recovery. A loss may take 5 s to show, and this allows two and the restore.
RECOVERY = 12 * S
# A path that only seems sound may revoke generation after generation, as docs/recovery.md says.
DECEPTIVE = ("cut_tcp", "cut_large", "damage_large")


def job_of(number):
    return number >> 12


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
            starts[0].tag != starts[0].context for starts in self.generations.values()
        )
        self.views(), self.restores(), self.confirmations(), self.deadlines(), self.recoveries(), self.endings()
        self.slots(), self.agreements(), self.resumptions(), self.changes()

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
            if floor and job_of(floor.id) < job_of(number) and self.run["copies"] + self.was_spoilt(job_of(floor.id), number):
                floor, saver = None, 0  # What was confirmed in memory has ended with its job.
            for op in starts:
                if floor and op.aux < floor.length:
                    self.flag("failure", "a generation started before a confirmed step", op, floor)
                elif op.length and op.theirs < saver:
                    self.flag("failure", "a generation started from a rival of the confirmed checkpoint", op, floor)
            if number in best and best[number].length > starts[0].aux:
                floor, saver = best[number], number

    def was_spoilt(self, job, number):
        return any("file" in f and job <= f["job"] < job_of(number) for f in self.faults)

    def resumptions(self):
        """Each generation of a later job starts from what was on disk, or after SIGTERM from what was confirmed.
        If a file of the newest checkpoint is bad, a line names it, and the one before will do."""
        self.floors, floor = {}, 0
        ends = {f["job"]: f for f in self.faults if "job" in f}
        for job in range(max(map(job_of, self.generations))):
            saves, f = [op for op in self.of[SAVED] if job_of(op.id) == job], ends.get(job, {})
            floor = max([floor] + [op.mine for op in saves])
            if f.get("kind") == "end_job":
                floor = max([floor] + [op.length for op in saves if op.done < f["begin"]])
            self.floors[job + 1] = floor = min(floor, f.get("step_before", floor))
            if "file" in f and not f["named"] and saves:
                self.flag("failure", "a bad file was passed over in silence", saves[-1])
        self.judged["jobs that resumed from disk"] = len({job_of(op.id) for op in self.of[STARTED] if op.aux} - {0})
        for op in self.of[STARTED]:
            if op.aux < self.floors.get(job_of(op.id), 0):
                self.flag("failure", "a job resumed before a step that was on disk", op)

    def undisturbed_changes(self):
        """The first start of each generation that followed another with no fault near but slowness."""
        for number, starts in self.generations.items():
            if number - 1 in self.generations and not any(
                f["begin"] < starts[0].post < max(f["settled"], f["healed"] + 5 * S) and (f["ranks"] or f["links"])
                for f in self.faults
            ):
                yield starts[0]

    def changes(self):
        answers, last = table(), {}
        for op in self.of[WANTED]:
            if op.ok:
                answers[op.id, op.aux].append(op)
        for ops in answers.values():
            if len({op.length for op in ops}) > 1:
                self.flag("delivery", "wants_save gave two answers", *ops)
        if not self.run["slow_machines"]:
            return
        for op in self.of[COLLECTIVE]:
            last[op.id] = max(op.aux, last.get(op.id, 0))
        for op in self.undisturbed_changes():
            if op.aux < last.get(op.id - 1, 0):
                self.flag("progress", "a change of machines repeated a step", op)
        slowed = [f for f in self.faults if "noticed" in f]
        self.judged["slow machines that were replaced"] = len(self.run["moves"])
        self.judged["losses amid a change of machines"] = sum(f["noticed"] and f["kind"] != "slow_machine" for f in slowed)
        if self.run["crowded"]:
            return
        if slowed and not slowed[0]["noticed"]:  # Each later change has to wait longer.
            self.flag("progress", "a slow machine was not replaced in 30 s", self.of[STARTED][0])
        for machine, _, number in self.run["moves"]:
            if all(f["machine"] != machine for f in slowed):
                self.flag("progress", "a machine that was not slow was replaced", self.generations[number][0])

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
            if starts[0].tag < starts[0].context:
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
        return any(job_of(op.id) == job_of(starts[0].id) and op.id < starts[0].id and op.length > before.generations[op.id][0].aux for op in before.of[SAVED])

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
    plant_in_later_jobs(planter, before), plant_in_changes(planter, before)
    return planter.outcome(before, ops, stalls)


def plant_in_later_jobs(planter, before):
    with planter.plant("a job resumed before"):
        op = next(op for op in before.of[STARTED] if before.floors.get(job_of(op.id)))
        planter.change(op, aux=before.floors[job_of(op.id)] - 1)
    with planter.plant("a bad file was passed over"):
        f = next(f for f in before.run["faults"] if f.get("named"))
        planter.change(f, named=False)
        planter.change(next(op for op in reversed(before.of[SAVED]) if job_of(op.id) == f["job"]))


def plant_in_changes(planter, before):
    run, plant, change = before.run, planter.plant, planter.change
    if not run["slow_machines"]:
        return
    with plant("wants_save gave two"):
        change(next(op for op in before.of[WANTED] if op.ok and op.aux == 1), length=1)
    with plant("a change of machines repeated"):
        op = next(before.undisturbed_changes())
        change(op, aux=op.aux - 1)
    if run["crowded"]:
        return
    with plant("a slow machine was not"):
        f = next(f for f in [f for f in run["faults"] if "noticed" in f][:1] if f["noticed"])
        change(f, noticed=False), change(before.of[STARTED][0])
    with plant("a machine that was not slow"):
        _, step, number = next(move for move in run["moves"] if any(f["machine"] == move[0] for f in before.faults))
        change(run, moves=[[-1, step, number]]), change(before.generations[number][0])

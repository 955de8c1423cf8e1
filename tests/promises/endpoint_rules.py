"""The rules for a record of endpoints.cpp or mpi.cpp. A `peer` or `source` there is a seat, and a `life` is one endpoint."""
import bisect

from record import ACK, ADD, BORN, CANCELLED, CAUSE, COOKIE, CORRUPT, ENDED, EVENT, EXCHANGE, EXITED
from record import GROWN, LEFT, LOSSES, LOST, MS, NEVER, READ, RECEIVE, S, SEND, SENTINEL, STALE
from record import CLAIMED, DROPPED, PROBE, SWAP, SYNC, Timeline, UNSEEN, WAITS, is_leave, table

FIRST_FURTHER_SEAT, OUTSIDER, TAGS = 256, -2, range(32)
accepted = lambda r: [tag for tag in TAGS if not (tag ^ r.tag) & 31 & ~(r.tag >> 5)]
takes = lambda r, tag: not (tag ^ r.tag) & 31 & ~(r.tag >> 5)
waited = lambda x: x.aux if x.kind == PROBE else min(x.aux, x.pending) - x.post  # Until it gave up.


class EndpointRules(Timeline):
    def __init__(self, run, ops, stalls):
        super().__init__(run, ops)
        self.of, self.acks, self.last, self.silent_from = table(), table(), {}, {}
        for op in ops:
            self.of[op.kind].append(op)
            self.last[op.mine] = max(op.post, self.last.get(op.mine, 0))
            self.silent_from[op.life] = max(
                op.post, op.done, op.pending, self.silent_from.get(op.life, 0)
            )
        for op in self.of[ACK]:
            self.acks[op.life, op.peer].append(op.post)
        self.born = {op.mine: op for op in self.of[BORN]}
        self.seat = {op.life: op.tag for op in self.of[BORN]}
        self.rank_at = {op.tag: op.rank for op in self.of[BORN]}
        self.leaves = {op.life: op for op in self.of[LEFT]}
        self.end = min([op.post for op in self.of[ENDED]], default=NEVER)
        self.sends, self.got, self.spoilt = {op.place: op for op in self.of[SEND]}, {}, set()
        self.ops = [
            op for kind in (SEND, RECEIVE, PROBE, SWAP, EXCHANGE, READ, ADD) for op in self.of[kind]
        ]
        for f in self.faults:
            if is_leave(f) or f["kind"] == "exit":  # The rank chose the moment.
                gone = [
                    op.done or max(op.post, op.pending) + 20 * MS
                    for op in self.of[LEFT] + self.of[EXITED]
                    if self.seat[op.life] in f["ranks"] and op.post > f["begin"]
                ]
                f["applied"] = min(gone, default=NEVER)
        self.apply()

    def apply(self):
        self.delivery(), self.kept(), self.order(), self.receive_order(), self.swaps(), self.exchanges()
        self.cookies(), self.causes(), self.deadlines(), self.events(), self.progress()
        self.probes(), self.held()

    def over(self, op):
        return (op.done or NEVER) >= min(self.end, getattr(self.leaves.get(op.life), "post", NEVER))

    def acked(self, life, seats, begin, end):
        return any(begin <= t <= end for seat in seats for t in self.acks[life, seat])

    def around(self, op, seat, begin, end):
        return self.unsettled(op.rank, self.rank_at.get(seat, op.rank), begin, end)

    def is_history(self, incarnation, time):
        """Whether a process that still runs had been superseded: it had lost its agent, or its machine had been started again."""
        born = self.born.get(incarnation)
        if not born:
            return False
        reborn = min(
            [op.post for op in self.of[BORN] if op.life == born.life and op.post > born.post],
            default=None,
        )
        if reborn and any(
            f["hard"] and f["begin"] + 3 * S * (not f["dead"]) < time  # A keeper waits that long.
            for f in self.unsettled(born.rank, born.rank, reborn, reborn)
        ):
            return True
        if self.outlived_agent(born, time):
            return True
        return not self.run["separate_jobs"] and any(
            machine == self.machine(born.rank) and start > born.aux and launched < time
            for machine, start, launched in self.run["starts"]
        )

    def outlived_agent(self, born, time):
        """Whether an endpoint of the same start of that machine has shown since that their agent is gone.
        The fault must follow the birth, or this may be the first endpoint of the new agent."""
        near = [
            op
            for op in self.of[BORN]
            if (self.machine(op.rank), op.aux) == (self.machine(born.rank), born.aux)
        ]
        machine = {rank for rank in self.ranks if self.machine(rank) == self.machine(born.rank)}
        return any(
            old.life == new.life and born.post < self.last[old.mine] and f["begin"] < new.post < time
            for f in self.faults
            if f["hard"] and machine <= set(f["ranks"]) and born.post < f["applied"]
            for old, new in zip(near, near[1:])
        )

    def gone(self, seat):
        """When a further endpoint began to leave, or else was last seen alive."""
        life = seat - FIRST_FURTHER_SEAT
        return getattr(self.leaves.get(life), "post", self.silent_from.get(life, NEVER))

    def delivery(self):
        for r in self.of[RECEIVE]:
            if not r.ok:
                self.spoilt.add(r.id)
                continue
            s = self.sends.get(r.id)
            if r.flags & CORRUPT:
                self.flag("delivery", "wrong bytes", r, s or r)
            if (
                not s
                or (s.context, s.tag, s.length) != (r.context, r.got_tag, r.length)
                or s.mine not in (0, r.theirs)
            ):
                self.flag("delivery", "not what was sent", r, s or r)
                continue
            if s.peer != self.seat[r.life]:
                self.flag("delivery", "delivered to another endpoint", r, s)
                continue
            if r.source not in (OUTSIDER, self.seat[s.life]) or r.peer not in (
                -1,
                self.seat[s.life],
            ):
                self.flag("delivery", "put down to another member", r, s)
            if not takes(r, s.tag):
                self.flag("delivery", "the tag does not fit the mask", r, s)
            if self.got.setdefault(r.id, r) is not r:
                self.flag("delivery", "delivered twice", r, s)
            if s.ok and s.theirs and r.mine not in (0, s.theirs):
                self.flag("delivery", "reached another incarnation", r, s)
            if s.ok and s.flags & SYNC and r.post > s.done:
                self.flag("failure", "synchronous send before its receive", s, r)
            self.judged["messages from outside the group"] += r.source == OUTSIDER

    def kept(self):
        """A successful send is owed if its receiver lived through a drain, and its sender did too, or left."""
        drains = self.run["drains"] + [(self.end - 3 * S, self.end)]
        starts = [begin for begin, _ in drains]
        discarded = {r.id for r in self.of[RECEIVE] if r.flags & CLAIMED and r.cause in LOSSES}
        for s in self.of[SEND]:
            at = bisect.bisect(starts, s.done)
            if not s.ok or s.place in self.got or at == len(drains) or s.theirs not in self.born:
                continue
            end, left = drains[at][1] - S // 5, self.leaves.get(s.life)
            if self.last[s.theirs] < end or self.excused_loss(s, end) or s.place in discarded:
                continue
            if self.last.get(s.mine, 0) >= end:
                self.flag("failure", "successful send never delivered", s)
            elif left and left.ok and left.mine == s.mine and left.done < end:
                self.flag("failure", "successful send never delivered after a leave", s, left)

    def excused_loss(self, s, by):
        """No successful send may be lost, since this workload gives nobody up."""
        return False

    def order(self):
        latest, holes, unseen = {}, table(), table()
        self.unseen = unseen
        for r in self.of[
            RECEIVE
        ]:  # An endpoint that died, left or lost its agent may have had matches that it never saw.
            if (
                r.context != SENTINEL
                and not r.id
                and (not r.done or CAUSE[r.cause] == "agent_lost" or r.cause and self.over(r))
            ):
                unseen[r.life].append(r)
        for p in self.of[PROBE]:
            if p.flags & CLAIMED and CAUSE[p.cause] == "agent_lost":
                unseen[p.life].append(p)
        for s in self.of[SEND]:
            stream, r = (s.life, s.peer), self.got.get(s.place)
            if not r:
                if s.place not in self.spoilt:
                    holes[stream, s.tag].append(s)
                continue
            line = (self.seat[s.life], r.life)
            for tag in accepted(r):
                if latest.get((line, tag), r).place > r.place:
                    self.flag("order", "overtaken", r, s, latest[line, tag])
                for hole in holes.pop((stream, tag), ()):
                    if not any(
                        u.place < r.place and takes(u, tag) and (u.done or NEVER) > hole.post
                        for u in unseen[r.life]
                    ):
                        self.skipped(hole, s, r)
            if latest.get((line, s.tag), r).place <= r.place:
                latest[line, s.tag] = r

    def skipped(self, hole, s, r):
        """A sender knows nothing of the loss of a message that succeeded, so then the receiver must have been told."""
        receiver_knows = self.acked(
            r.life, [self.seat[s.life], self.seat[r.life], OUTSIDER], hole.post, r.done
        )
        if hole.ok and (hole.mine, hole.theirs) == (s.mine, r.mine):
            if not self.excused_loss(hole, r.done):
                self.flag("order", "skipped a successful send", r, s, hole)
        elif hole.ok and hole.theirs in self.born and self.born[hole.theirs].life != r.life:
            return  # It went to an earlier process.
        elif (
            not receiver_knows
            and (hole.ok or not self.acked(s.life, [s.peer], hole.post, s.post))
            and not self.successor_came(hole, r)
        ):
            self.flag("order", "silent hole", r, s, hole)

    def successor_came(self, hole, r):
        """A send may also have succeeded to a process that was killed before it had recorded its birth."""
        birth = min(b.post for b in self.of[BORN] if b.life == r.life)
        was_killed = hole.theirs not in self.born and any(
            f["dead"] and f["kind"].startswith(("kill", "power")) and r.rank in f["ranks"]
            for f in self.unsettled(r.rank, r.rank, hole.post, birth)
        )
        return hole.post < birth and (not hole.ok or was_killed)

    def receive_order(self):
        """No message passes a receive that was posted earlier, fits it, and was seen unmatched afterwards."""
        waiting = table()
        for r in self.of[RECEIVE]:
            if r.context == SENTINEL:
                continue
            earlier = waiting[r.life] = [x for x in waiting[r.life] if x.pending > r.post] + [r]
            if self.got.get(r.id) is not r:
                continue
            s = self.sends[r.id]
            for x in [x for x in earlier if x.pending > r.done]:
                unmatched = (
                    CAUSE[x.cause] == "cancelled"
                    and x.aux > r.done
                    or x.ok
                    and x.id in self.sends
                    and self.sends[x.id].post > r.done
                )
                if (
                    unmatched
                    and x.peer in (-1, self.seat[s.life])
                    and takes(x, s.tag)
                    and not self.unsettled(r.rank, s.rank, x.post, r.done)
                ):
                    self.flag("order", "a later receive was matched first", r, s, x)

    def probes(self):
        for p in self.of[PROBE]:
            if not p.ok:
                continue
            s, r = self.sends.get(p.id), self.got.get(p.id)
            if (
                not s
                or (s.peer, s.tag, s.length) != (self.seat[p.life], p.got_tag, p.length)
                or p.peer not in (-1, self.seat[s.life])
                or not takes(p, s.tag)
            ):
                self.flag("delivery", "a probe saw what was not sent", p, s or p)
            elif r and r.place < p.place:
                self.flag("order", "a probe saw a message that an earlier receive got", p, s, r)

    def held(self):
        """Holds each message against the receives and probes that were posted before the one that got it, and fit it."""
        others = table()
        for x in sorted(self.of[RECEIVE] + self.of[PROBE], key=lambda x: x.place):
            in_vain = CAUSE[x.cause] in ("cancelled", "no_message") and not x.id
            if x.context != SENTINEL and (x.kind == PROBE and x.ok or in_vain and waited(x) > S):
                others[x.life].append(x)
        posts = {life: [x.post for x in ops] for life, ops in others.items()}
        for r in self.got.values():
            s, times = self.sends[r.id], posts.get(r.life, [])
            for x in others[r.life][bisect.bisect(times, s.post - 3 * S) : bisect.bisect(times, r.post)]:
                if x.place > r.place or x.peer not in (-1, self.seat[s.life]) or not takes(x, s.tag):
                    continue
                if x.ok:
                    if x.id >> 32 == s.life and x.id > s.place:
                        self.flag("order", "a probe passed an earlier message", x, s, r)
                elif x.post + waited(x) > s.post + S:
                    if not self.unsettled(r.rank, s.rank, max(x.post, s.post), x.done):
                        self.flag("progress", "waited for a second beside a message", x, s, r)

    def by_target(self, kind):
        targets = table()
        for op in self.of[kind]:
            if op.ok and op.theirs != op.aux:
                self.flag("buffers", "an old key worked", op)
            else:
                targets[op.aux].append(op)
        return targets.values()

    def swaps(self):
        """Each swap stores a value of its own, so those of one word form a chain, in the order of time."""
        for ops in self.by_target(SWAP):
            stored, finders = {op.id: op for op in ops}, {}
            good = sorted((op for op in ops if op.ok), key=lambda op: op.done)
            ends, newest = [op.done for op in good], [0]
            for op in good:
                newest.append(max(newest[-1], op.post))
            for op in good:
                before = stored.get(op.length)
                if op.length and (not before or before is op or before.post > op.done):
                    self.flag("buffers", "a swap found a value that nobody had stored", op)
                elif finders.setdefault(op.length, op) is not op:
                    self.flag("buffers", "two swaps found the same value", op, finders[op.length])
                elif (not before or before.ok) and newest[bisect.bisect_left(ends, op.post)] > (
                    before.done if before else 0
                ):
                    self.flag(
                        "buffers", "a swap found a value that had been replaced", op, before or op
                    )

    def exchanges(self):
        """A compare-and-swap that finds what it expects counts up by one."""
        for ops in self.by_target(EXCHANGE):
            good, winners, tried = (
                sorted((op for op in ops if op.ok), key=lambda op: op.done),
                {},
                {op.id for op in ops},
            )
            ends, floor = [op.done for op in good], [0]
            for op in good:
                floor.append(max(floor[-1], op.length + (op.length == op.id)))
            for op in good:
                if op.length == op.id and winners.setdefault(op.id, op) is not op:
                    self.flag(
                        "buffers", "two compare-and-swaps won the same value", op, winners[op.id]
                    )
                if (
                    op.length < floor[bisect.bisect_left(ends, op.post)]
                    or op.length
                    and op.length - 1 not in tried
                ):
                    self.flag("buffers", "a compare-and-swap found an impossible value", op)

    def cookies(self):
        for op in self.of[COOKIE]:
            if op.flags & CORRUPT:
                self.flag("buffers", "an atomic of 32 bits changed its neighbour", op)
            elif op.flags & STALE:
                self.flag("delivery", "a cookie came twice, or was never announced", op)
            elif op.flags & UNSEEN:
                self.flag("delivery", "a cookie came before its request had finished", op)
            elif not self.unsettled(op.rank, op.rank, op.post, op.post):
                self.flag("delivery", "a dropped request gave its cookie", op)
        for op in self.ops:
            if op.flags & UNSEEN:
                self.flag("failure", "a finished request never gave its cookie", op)
            if op.cause and op.flags & CORRUPT:
                self.flag("failure", "an error lacks its cause or message", op)
        for op in self.of[GROWN]:
            settled = not self.unsettled(op.rank, op.rank, op.post, op.done)
            refused = (
                op.cause
                and settled
                and self.last.get(op.theirs, 0) > op.done
                and not (CAUSE[op.cause] == "peer_died" and self.is_history(op.theirs, op.done))
            )
            if settled and op.done - op.post > 1500 * MS:
                self.flag("limits", "a group waited to grow", op)
            if refused:
                self.flag("limits", "a group did not grow by a live address", op)
            if op.flags & CORRUPT:
                self.flag("limits", "a group did not grow by its new member", op)

    def causes(self):
        for op in self.ops:
            cause, seat = CAUSE[op.cause], op.peer if op.peer >= 0 else op.source
            if not op.cause or self.over(op) or cause == "cancelled" and op.flags & CANCELLED:
                continue
            if cause == "message_withdrawn" and getattr(self.sends.get(op.id), "flags", 0) & DROPPED:
                continue
            if op.kind == PROBE and (
                cause == "no_message"
                or cause == "envelope_limit"
                and self.run["envelopes"]
                and not op.flags & WAITS
            ):
                continue
            if op.cause not in LOSSES and not (cause == "bad_key" and op.kind in (SWAP, EXCHANGE)):
                if cause != "message_withdrawn" or not op.id:
                    self.flag("failure", f"strange error ({cause})", op)
                    continue
            if seat < 0 and op.id in self.sends:
                seat = self.seat[self.sends[op.id].life]
            left = self.leaves.get(seat - FIRST_FURTHER_SEAT)
            if left and left.post < op.done:
                if cause in ("peer_left", "bad_key", "message_withdrawn") and (
                    op.peer >= 0 or op.id
                ):
                    continue
                if left.ok and not any(
                    f["hard"] for f in self.around(op, seat, left.post, op.done)
                ):
                    self.flag(
                        "delivery", f"an endpoint that left was taken for lost ({cause})", op, left
                    )
            elif seat < FIRST_FURTHER_SEAT or self.gone(seat) > op.done:
                faults = (
                    self.around(op, seat, op.done, op.done)
                    if seat >= 0
                    else [f for rank in self.ranks for f in self.around(op, rank, op.done, op.done)]
                )
                self.excuse(op, faults)

    def deadlines(self):
        slow = [op for op in self.ops if op.pending - op.post > 5 * S and op.peer >= 0]
        for op in slow:
            if op.peer >= FIRST_FURTHER_SEAT:
                last = self.silent_from.get(op.peer - FIRST_FURTHER_SEAT, NEVER)
                died = min(
                    [
                        f["applied"]
                        for f in self.around(op, op.peer, last, last + S)
                        if f["dead"] and last - S < f["applied"] < NEVER
                    ],
                    default=last,
                )
                if op.pending > self.deadline(op.rank, max(op.post, last, died) + S // 10):
                    self.flag("failure", "no error in 5 s from an endpoint that is gone", op)
        for f in self.faults:
            if not f["must"]:
                continue
            returns = [
                b.post for b in self.of[BORN] if b.rank in f["ranks"] and b.post > f["applied"]
            ]
            back = min(returns, default=NEVER) if f["dead"] else f["healing"]
            for op in slow:
                if (
                    op.post > back
                    or not self.touches(f, op.rank, self.rank_at.get(op.peer, op.rank))
                    or op.rank in f["ranks"]
                    and op.post > f["begin"]
                ):
                    continue
                if f["kind"].endswith("_large") and op.kind != SEND:
                    continue
                until = NEVER if f["dead"] and op.post < f["begin"] and not f["several"] else back
                if min(op.pending, until) > self.deadline(op.rank, max(op.post, f["applied"])):
                    self.flag("failure", f"no error in 5 s ({f['kind']})", op)
        for x in self.of[LEFT]:
            if x.pending > self.deadline(
                x.rank,
                max(
                    [x.post]
                    + [
                        f["applied"]
                        for f in self.faults
                        if f["begin"] < x.post < f["applied"] < x.pending
                    ]
                ),
            ):
                self.flag("failure", "a leave took over 5 s", x)
            if x.flags & UNSEEN:
                self.flag("failure", "a request was unfinished after the leave", x)

    def events(self):
        wildcards = table()
        for r in self.of[RECEIVE]:
            if r.context == SENTINEL and r.peer < 0:
                wildcards[r.life].append(r)
        for e in self.of[EVENT]:
            if (
                e.tag != LOST
                and e.peer >= 0
                and e.theirs in self.born
                and self.born[e.theirs].tag != e.peer
            ):
                self.flag(
                    "delivery",
                    "another endpoint was reported as a member's successor",
                    e,
                    self.born[e.theirs],
                )
            for r in wildcards[e.life] if e.tag == LOST and e.peer >= 0 else ():
                if r.post < e.post and r.pending > self.deadline(e.rank, e.post):
                    self.flag("failure", "a wildcard missed the loss of a member", r, e)

    def progress(self):
        """These transfers are short, so a second covers any wire time. `ranks` holds them to the real bound."""
        for r in self.got.values():
            s = self.sends[r.id]
            begin, end = max(r.post, s.post), r.pending
            if end - begin > S and not self.unsettled(r.rank, s.rank, begin, end):
                self.flag("progress", "late by over a second", r, s)

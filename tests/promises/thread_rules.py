"""The rules for a record of threads.cpp, and the violations that show that each can fail.
Those for errors, events and reads are the same as for `ranks`. Those for messages go by ranges of numbers."""
import bisect

from rank_rules import RankRules
from record import CAUSE, COOKIE, CORRUPT, LOST, MS, NEVER, OLD_KEY, Planter, READ, RECEIVE, S, SEND, STALE, WRITE, table

RUN = 25 * MS  # The operations of one record have finished within this time of its first.


def stream_of(id):
    """The sender's life, the context and the receiver."""
    return id >> 36


def end_of(op):
    return op.id + op.aux


class ThreadRules(RankRules):
    def apply(self, ops):
        self.taken, self.sent = table(), table()
        self.posted = {x.life << 12 | x.context << 8 | x.peer: x.length for x in self.of[COOKIE]}
        for s in sorted(self.of[SEND] + self.of[WRITE], key=lambda s: s.id):
            self.sent[stream_of(s.id)].append(s)
        self.delivery(), self.order(), self.kept(), self.stuck()
        self.one_sided(), self.failure(), self.events()
        for name, kind in ("messages", RECEIVE), ("reads", READ):
            self.judged[f"{name} of busy threads"] = sum(op.aux for op in self.of[kind] if op.ok)
        self.judged["reads that succeeded while their owner's agent was stopped"] = sum(
            op.aux
            for f in self.pauses
            if f["kind"] == "stop_agent"
            for op in self.of[READ]
            if op.ok and op.peer in f["ranks"] and op.peer != op.rank and f["applied"] + 5 * MS < op.post < op.done + RUN < f["healing"]
        )

    @staticmethod
    def within(runs, first, end):
        """Of runs that are sorted by their numbers."""
        at = max(0, bisect.bisect(runs, first, key=lambda op: op.id) - 1)
        after = bisect.bisect_left(runs, end, key=lambda op: op.id)
        return [op for op in runs[at:after] if end_of(op) > first]

    def flag(self, promise, rule, *ops):
        """Here two ranks may have no traffic for seconds. A path that loses only large packets is then no cut, so only sends and reads show it."""
        if rule in ("no error in 5 s (cut_large)", "no error in 5 s (damage_large)") and ops[0].kind == RECEIVE:
            self.apart["receives that outwaited a loss of large packets"] += 1
        else:
            super().flag(promise, rule, *ops)

    def raced_a_return(self, op):
        """The main thread acknowledged it during the call that posted."""
        return any(op.post <= t <= op.post + (op.got_tag + 1) * MS for t in self.returns[op.life, op.peer])

    def delivery(self):
        for r in self.of[RECEIVE]:
            if not r.ok:
                continue
            if r.flags & CORRUPT:
                self.flag("delivery", "wrong bytes", r)
                continue
            stream, sender = stream_of(r.id), self.born.get(r.theirs)
            if (
                stream & 0xFFF != r.context << 8 | r.rank
                or end_of(r) - (stream << 36) > self.posted.get(stream, 0)
                or r.peer not in (-1, r.source)
                or sender
                and (sender.life, sender.rank) != (stream >> 12, r.source)
            ):
                self.flag("delivery", "not what was sent", r)
                continue
            self.taken[stream].append(r)
            for s in self.within(self.sent[stream], r.id, end_of(r)):
                if s.kind == SEND and s.ok and r.mine not in (0, s.theirs):
                    self.flag("delivery", "reached another incarnation", r, s)
            news = self.news(r.life, r.source, max(r.post, r.pending))
            successor = news and news.tag != LOST and self.born.get(news.theirs)
            if successor and sender and successor.post > sender.post and r.theirs not in self.leaves:
                self.flag("delivery", "from an incarnation known to be gone", r, news)
        for runs in self.taken.values():
            runs.sort(key=lambda r: r.id)

    def order(self):
        """A receive that has failed may have taken a message, and it has told of the failure."""
        failed = table()
        for x in self.of[RECEIVE]:
            if x.cause:
                failed[x.life, x.context, x.peer].append(x.place)
        for stream, runs in self.taken.items():
            for earlier, r in zip(runs, runs[1:]):
                if r.id < end_of(earlier):
                    self.flag("delivery", "delivered twice", r, earlier)
                elif r.place < earlier.place:
                    self.flag("order", "overtaken", r, earlier)
                elif r.id > end_of(earlier) and (r.mine, r.theirs) == (earlier.mine, earlier.theirs):
                    self.judged["gaps in the streams of busy threads"] += 1
                    places = failed[r.life, r.context, r.peer]
                    holes = self.within(self.sent[stream], end_of(earlier), r.id)
                    since = min([s.post for s in holes], default=earlier.post)
                    if not (
                        bisect.bisect(places, earlier.place) < bisect.bisect(places, r.place)
                        or self.acked(r.life, r.source, since, r.done)
                        or self.acked(stream >> 12, r.rank, since, r.done)
                    ):
                        self.flag("order", "silent hole", r, earlier, *holes[:2])

    def is_owed(self, s):
        """As for `ranks`. A buffer-only send is owed if no fault has excused its loss."""
        drains = self.run["drains"] + [(self.end - 3 * S, self.end - S // 10)]
        end = next((end for begin, end in drains if begin > s.done + RUN), None)
        if not s.ok or not end:
            return False
        if s.kind == WRITE:
            return not any(f["hard"] or f["several"] for f in self.unsettled(s.rank, s.peer, s.post, end))
        left = self.leaves.get(s.mine)
        stays = s.mine and self.alive_until[s.mine] >= end - S // 10 or left and left.ok and left.post < end
        return stays and s.theirs in self.born and self.alive_until[s.theirs] >= end - S // 10

    def kept(self):
        for stream, sends in self.sent.items():
            for s in sends:
                runs = self.within(self.taken[stream], s.id, end_of(s))
                if sum(min(end_of(r), end_of(s)) - max(r.id, s.id) for r in runs) < s.aux and self.is_owed(s):
                    self.flag("failure", "successful send never delivered" + " (buffer-only)" * (s.kind == WRITE), s, *runs[-1:])

    def stuck(self):
        """A send may wait for its receive. Only the first of a run has the time of its post in the record."""
        for op in self.of[SEND] + self.of[READ]:
            if op.pending > op.post + S and not self.over(op):
                since = max([op.post] + [f["healed"] + 5 * S for f in self.unsettled(op.rank, op.peer, op.post, op.pending)])
                if op.kind == SEND:
                    takers = self.within(self.taken[stream_of(op.id)], op.id, op.id + 1)
                    since = max([since] + [r.post if r.id == op.id else r.done + RUN for r in takers])
                if op.pending > since + S + S // 20:
                    self.flag("progress", "late by over a second", op)


def selftest(run, ops, stalls, before):
    planter, used = Planter(), set()
    plant, change = planter.plant, planter.change
    first_fault = min([f["begin"] for f in before.faults], default=NEVER)

    def pick(kind, test=lambda op: True):
        op = next(op for op in before.of[kind] if op.ok and op.done < first_fault - S // 2 and op.mine and op not in used and test(op))
        return used.add(op) or op

    def neighbours():
        """Three runs that follow one another in a stream of their own, before any fault."""
        runs = next(x for x in before.taken.values() if len(x) > 2 and x[0] not in used and x[2].done < first_fault and x[0].mine == x[2].mine)
        return used.update(runs) or runs[:3]

    with plant("delivered twice"):
        earlier, r, _ = neighbours()
        change(earlier, aux=earlier.aux + 1)
    with plant("overtaken"):
        earlier, r, _ = neighbours()
        change(earlier, place=r.place), change(r, place=earlier.place)
    with plant("silent hole"):
        earlier, r, later = neighbours()
        planter.remove(r), change(later)
    with plant("successful send never delivered"):
        s = pick(SEND, lambda s: before.is_owed(s) and before.taken[stream_of(s.id)][0] not in used)
        planter.remove(before.within(before.taken[stream_of(s.id)], s.id, end_of(s))[0]), change(s)
    with plant("successful send never delivered (buffer-only)"):
        s = pick(WRITE, lambda s: before.is_owed(s) and before.taken[stream_of(s.id)][0] not in used)
        planter.remove(before.within(before.taken[stream_of(s.id)], s.id, end_of(s))[0]), change(s)
    with plant("wrong bytes"):
        change(pick(RECEIVE), flags=CORRUPT)
    with plant("not what was sent"):
        r = pick(RECEIVE)
        change(r, context=r.context + 1)
    with plant("reached another incarnation"):
        change(pick(SEND, lambda s: any(r.mine for r in before.within(before.taken[stream_of(s.id)], s.id, end_of(s)))), theirs=1)
    with plant("from an incarnation known to be gone"):
        news, r = next(
            (e, r)
            for (life, peer), events in before.told.items()
            for e in events
            if e.tag != LOST and e.theirs in before.born
            for r in [runs[-1] for runs in before.taken.values() if runs]
            if (r.life, r.source) == (life, peer) and r not in used and r.theirs not in before.leaves
            if r.theirs in before.born and before.born[r.theirs].post < before.born[e.theirs].post
        )
        change(r, pending=news.post + 1)
    with plant("success with a peer whose return"):
        op = next(
            op
            for op in before.of[SEND]
            if op.cause and not before.raced_a_return(op) and getattr(before.news(op.life, op.peer, op.post), "tag", None) == LOST
        )
        change(op, cause=0, aux=0)
    with plant("no error in 5 s"):
        f, op = next(
            (f, op)
            for f in before.faults
            if f["must"] and f["links"] and f["healing"] > f["applied"] + 6 * S and not f["several"]
            for op in before.of[SEND]
            if op.cause and op.post < f["applied"] + S < op.done and before.touches(f, op.rank, op.peer)
        )
        change(op, pending=f["healing"])
    with plant("stale read"):
        change(pick(READ), flags=STALE)
    with plant("wrong bytes read"):
        change(pick(READ), flags=CORRUPT)
    with plant("a withdrawn key worked"):
        change(pick(READ), flags=OLD_KEY)
    with plant("error without cause"):
        change(pick(READ), cause=CAUSE.index("peer_died"))
    with plant("late by over a second"):
        op = pick(READ)
        change(op, post=op.post - 2 * S, pending=op.post)
    return planter.outcome(before, ops, stalls)

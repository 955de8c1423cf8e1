"""The rules for a record of ranks.cpp."""
import bisect

from record import ACK, ADD, BORN, BUDGET, BUFFERED, CANCELLED, CAUSE, CLAIMED, COLLECTIVE, CORRUPT
from record import DROPPED, EAGER, ENDED, EVENT, EXITED, FLUSH, KIND, LEFT, LOSSES, LOST, MS
from record import NETWORKS, NEVER, OLD_KEY, PROBE, PROBED, READ, RECEIVE, RESTARTED, RESUMED, S
from record import SEND, SENTINEL, STALE, SYNC, TOUCHED, Timeline, UNSEEN, WAITS, WINDOW, WITHDRAW
from record import ATTEMPT, BAD_BUFFER, FAILED_LEAVES, REMADE, SUCCESSOR, TWIN, CALL, STRAYED, STRIDED, is_leave, table
from path_rules import judge_dead_neighbours, judge_paths
from request_rules import RequestRules

# None of these can succeed before all have entered. The others show that by their results.
NEED_ALL = ("barrier", "allgather", "allreduce", "start_barrier", "start_allreduce", "start_sparse_exchange", "split", "duplicate")


class RankRules(RequestRules, Timeline):
    def __init__(self, run, ops, stalls):
        super().__init__(run, ops)
        self.stalls, self.tight = stalls, bool(run["unexpected"] or run["envelopes"])
        self.of, self.told, self.told_at, self.acks, self.returns, self.given_up = (
            table() for _ in range(6)
        )
        self.alive_until, self.again = {}, set()
        for op in ops:
            self.of[op.kind].append(op)
            self.alive_until[op.mine] = max(op.post, self.alive_until.get(op.mine, 0))
        for op in self.of[EVENT]:
            self.told[op.life, op.peer].append(op), self.told_at[op.life, op.peer].append(op.post)
        for op in self.of[ACK]:
            self.acks[op.life, op.peer].append(op.post)
            if op.tag != LOST:
                self.returns[op.life, op.peer].append(op.post)
            if op.flags & DROPPED:
                self.given_up[op.life, op.peer].append(op)
        self.born, self.survivors = {op.mine: op for op in self.of[BORN]}, {
            op.mine for op in self.of[ENDED]
        }
        self.end = min([op.post for op in self.of[ENDED]], default=NEVER)
        self.sends, self.got, self.spoilt = {op.place: op for op in self.of[SEND]}, {}, {}
        self.leaves, self.leaving = {op.mine: op for op in self.of[LEFT]}, {
            op.life: op.post for op in self.of[LEFT]
        }
        self.ops = [op for op in ops if op.kind <= ADD or op.kind == PROBE]
        for f in self.faults:
            if is_leave(f) or f["kind"] == "exit":  # The rank chose the moment.
                gone = [
                    op.done or max(op.post, op.pending) + 20 * MS * (op.kind == LEFT)
                    for op in self.of[LEFT] + self.of[EXITED]
                    if op.rank in f["ranks"] and op.post > f["begin"]
                ]
                f["applied"] = min(gone, default=NEVER)
        if len(self.survivors) != len(self.ranks):
            self.flag("failure", "a rank never ended", *{op.rank: op for op in self.of[BORN]}.values())
        self.apply(ops)

    def apply(self, ops):
        self.vouch(
            ops
        ), self.delivery(), self.kept(), self.order(), self.probes(), self.one_sided(), self.failure(), self.events()
        self.started_collectives(), self.started_probes()
        self.blocking(), self.collectives(), self.after_losses(), self.budgets(), self.progress()
        self.attempts(), self.successors(), self.bad_buffers(), self.layouts()
        judge_paths(self), judge_dead_neighbours(self)

    def acked(self, life, peer, begin, end):
        return [t for t in self.acks[life, peer] if begin <= t <= end]

    def news(self, life, peer, before):
        """The last event about that peer that had been taken by then."""
        at = bisect.bisect_left(self.told_at[life, peer], before)
        return self.told[life, peer][at - 1] if at else None

    def over(self, op):
        return (op.done or NEVER) >= min(self.end, self.leaving.get(op.life, NEVER))

    def vouch(self, ops):
        """A buffer-only send has succeeded if the next flush or leave did, and no other can have taken the report of its loss."""
        self.flushes, self.buffered, known = table(), table(), {}
        for op in sorted(self.of[FLUSH] + self.of[LEFT], key=lambda op: op.post):
            if CAUSE[op.cause] != "timed_out":
                self.flushes[op.life].append(op)
        for op in ops:
            if (
                op.kind == ACK
                and op.tag != LOST
                or op.kind == SEND
                and not op.flags & BUFFERED
                and op.ok
            ):
                known[op.life, op.peer] = op.theirs
            elif op.flags & BUFFERED and not op.cause and op.aux:
                self.buffered[op.life].append(op)
                op.done, op.theirs = 0, known.get((op.life, op.peer), 0)
        self.judged["buffer-only sends that a leave refused"] = sum(
            bool(s.flags & BUFFERED) and CAUSE[s.cause] == "closed" for s in self.of[SEND]
        )
        for life, sends in self.buffered.items():
            flushes = self.flushes[life]
            posts, failed = [x.post for x in flushes], [x for x in flushes if not x.ok]
            leave = [x for x in flushes if x.kind == LEFT]
            for s in sends:  # A leave also answers for what other threads have sent meanwhile.
                raced = leave and s.aux > leave[0].post
                for x in leave if raced else flushes[(at := bisect.bisect(posts, s.aux)) : at + 1]:
                    if x.ok and not any(
                        y.post <= x.done and (y.done or NEVER) >= s.post for y in failed
                    ):
                        s.done = x.done
                self.judged["buffer-only sends vouched for"] += bool(s.done)

    def delivery(self):
        for r in self.of[RECEIVE]:
            if r.flags & TOUCHED:
                self.flag("buffers", "written after completion", r)
            if not r.ok:
                if r.id:
                    self.spoilt[r.id] = r
                continue
            s = self.sends.get(r.id)
            if r.flags & CORRUPT:
                self.flag("delivery", "wrong bytes", r, s or r)
            if not self.fits(r, s):
                self.flag("delivery", "not what was sent", r, s or r)
                continue
            if self.got.setdefault(r.id, r) is not r:
                self.flag("delivery", "delivered twice", r, s)
            if s.ok and s.theirs and r.mine not in (0, s.theirs):
                self.flag("delivery", "reached another incarnation", r, s)
            if s.ok and s.flags & SYNC and r.post > s.done:
                self.flag("failure", "synchronous send before its receive", s, r)
            if (
                r.flags & CANCELLED
                and s.post > r.aux + S
                and not self.touching(r.rank, r.rank, r.aux, s.post)
            ):
                self.flag("failure", "a cancel was ignored", r, s)
            waiting = r.post if r.flags & CLAIMED else max(r.post, r.pending)
            if (
                s.cause in LOSSES
                and CAUSE[s.cause] != "peer_left"
                and self.leaving.get(s.life, NEVER) > s.done
            ):
                resumed = [
                    min([t for t in self.returns[key] if t > s.done], default=NEVER)
                    for key in [(s.life, s.peer), (r.life, s.rank)]
                ]
                if waiting > max(resumed):
                    self.flag(
                        "failure", "a failed send was delivered after both sides had resumed", r, s
                    )
            news = self.news(r.life, s.rank, max(r.asked, r.pending))
            if not news or r.theirs in self.leaves:
                continue
            successor = self.born.get(news.theirs) if news.tag != LOST else None
            back = any(  # A restart that was never acknowledged is told again after a further loss.
                e.post > news.post
                and (e.tag == RESUMED or e.tag == RESTARTED and e.theirs == r.theirs and e.post < r.done)
                for e in self.told[r.life, s.rank]
            )
            if (
                successor
                and r.theirs in self.born
                and successor.post > self.born[r.theirs].post
                or news.tag == LOST
                and news.theirs == r.theirs
                and not back
                and self.alive_until.get(r.mine, 0) > r.done + 8 * S
            ):
                self.flag(
                    "delivery",
                    "from an incarnation known to be gone" + " (claimed)" * bool(r.flags & CLAIMED),
                    r,
                    s,
                    news,
                )
            for g in self.given_up[r.life, s.rank]:
                if not (g.theirs == s.mine and s.ok and s.done < g.post < r.asked):
                    continue
                first = min(
                    [f["begin"] for f in self.unsettled(s.rank, r.rank, g.post, g.post)], default=0
                )
                again = any(
                    e.tag == LOST and e.id != g.id and abs(e.post - g.post) < S
                    for e in self.told[r.life, s.rank]
                )
                if s.done < first and not again:
                    self.flag("delivery", "delivered after its sender was given up", r, s, g)
        for id, r in self.spoilt.items():
            if id not in self.got or r.mine != self.got[id].mine:
                continue
            self.again.add(id)  # It is out of order too, which is not counted twice.
            self.flag(
                "order",
                "a claimed or discarded message was delivered to another"
                if r.flags & (DROPPED | CLAIMED)
                else "a message was matched again after its receive had failed",
                self.got[id],
                r,
                self.sends[id],
            )

    def fits(self, r, s):
        return (
            s
            and (s.peer, s.rank, s.context, s.tag, s.length)
            == (r.rank, r.source, r.context, r.got_tag, r.length)
            and r.tag in (-1, s.tag)
            and r.peer in (-1, s.rank)
            and s.mine in (0, r.theirs)
        )

    def forfeited(self, s, life, by=NEVER):
        """The receiver gave the sender up, which may be itself."""
        return any(
            by > g.post > s.post and g.theirs in (0, s.mine) for g in self.given_up[life, s.rank]
        )

    def kept(self):
        """A successful send is owed if its receiver lived through a drain, and its sender did too, or left."""
        drains = self.run["drains"] + [(self.end - 3 * S, self.end - S // 10)]
        starts = [begin for begin, _ in drains]
        for s in self.of[SEND]:
            if not s.ok or s.theirs not in self.born:
                continue
            left = self.leaves.get(s.mine)
            if s.place in self.got:
                self.judged["messages received after their sender had left"] += bool(
                    left and self.got[s.place].post > left.done > 0
                )
                continue
            failed, at = self.spoilt.get(s.place), bisect.bisect(starts, s.done)
            if failed and failed.flags & DROPPED or at == len(drains):
                continue
            end = drains[at][1]
            if self.alive_until[s.theirs] < end - S // 10 or self.forfeited(
                s, self.born[s.theirs].life, end
            ):
                continue
            if self.alive_until.get(s.mine, 0) >= end - S // 10:
                why = ""
            elif not left or not left.done or left.post > end:
                continue
            elif left.ok and s.flags & BUFFERED and s.aux > left.post:
                self.flag("failure", "a leave dropped another thread's send", s, left)
                continue
            elif left.ok:
                why = " after a leave"
            elif CAUSE[left.cause] in ("agent_lost", "self_stopped") or any(
                f["hard"]
                and not is_leave(f)
                and s.rank in f["ranks"]
                and f["begin"] < end
                and left.post < f["settled"]
                for f in self.faults
            ):
                continue
            else:
                why = " after a failed leave, whose agent came back in reach"
            self.flag(
                "failure",
                "successful send never delivered"
                + why
                + " (buffer-only)" * bool(s.flags & BUFFERED)
                + " (its receive failed)" * bool(failed),
                s,
                *filter(None, [failed, left]),
            )

    def order(self):
        latest, holes, unseen = {}, table(), table()
        self.unseen = unseen
        for r in self.of[
            RECEIVE
        ]:  # A rank that died, left or lost its agent may have had matches that it never saw.
            if (
                r.mine not in self.survivors
                and not r.id
                and (not r.done or CAUSE[r.cause] == "agent_lost" or r.cause and self.over(r))
            ):
                unseen[r.life, r.context].append(r)
        for s in self.of[SEND]:
            stream, r = (s.life, s.peer, s.context), self.got.get(s.place)
            if not r:
                if s.place not in self.spoilt:
                    holes[stream, s.tag].append(s)
                continue
            if s.place in self.again:
                continue
            line = (
                s.rank,
                r.life,
                s.context,
            )  # Across the sender's lives, as a leaver's messages come before its successor's.
            for tag in range(3) if r.tag < 0 else [r.tag]:
                if latest.get((line, tag), r).place > r.place:
                    self.flag("order", "overtaken", r, s, latest[line, tag])
                for hole in holes.pop((stream, tag), ()):
                    if any(
                        u.place < r.place
                        and u.peer in (-1, s.rank)
                        and u.tag in (-1, tag)
                        and (u.done or NEVER) > hole.post
                        for u in unseen[r.life, r.context]
                    ):
                        continue
                    if hole.ok and (hole.mine, hole.theirs) == (s.mine, r.mine):
                        if not self.forfeited(hole, r.life, r.done):
                            self.flag(
                                "order",
                                "skipped a successful send"
                                + " (buffer-only)" * bool(hole.flags & BUFFERED),
                                r,
                                s,
                                hole,
                            )
                    elif not self.acked(s.life, s.peer, hole.post, s.post) and not self.acked(
                        r.life, s.rank, hole.post, r.done
                    ):
                        self.flag(
                            "order",
                            "silent hole"
                            + " for a dropped send" * bool(hole.flags & DROPPED)
                            + " at a leave"
                            * (
                                s.life in self.leaving
                                and (hole.done or NEVER) > self.leaving[s.life]
                            ),
                            r,
                            s,
                            hole,
                        )
            if latest.get((line, s.tag), r).place <= r.place:
                latest[line, s.tag] = r

    def probes(self):
        takers, misses = {r.place: r for r in self.of[RECEIVE] if r.context == PROBED}, table()
        for p in self.of[PROBE]:
            if CAUSE[p.cause] == "no_message" and p.context == PROBED:
                misses[p.life].append(p)
            if not p.ok:
                continue
            s, r = self.sends.get(p.id), takers.get(p.aux)
            if not self.fits(p, s):
                self.flag("delivery", "a probe saw what was not sent", p, s or p)
            elif (
                r
                and r.done
                and r.id != p.id
                and not self.over(r)
                and not any(f["hard"] for f in self.unsettled(s.rank, p.rank, p.post, r.done))
            ):
                self.flag("order", "a probe described another message", p, r, s)
        posts = {life: [p.post for p in probes] for life, probes in misses.items()}
        for r in takers.values():
            s = self.sends.get(r.id)
            if (
                self.run["envelopes"]
                or not r.ok
                or not s
                or not s.ok
                or r.life not in posts
                or r.id in self.again
            ):
                continue
            for p in misses[r.life][
                bisect.bisect(posts[r.life], s.done) : bisect.bisect_left(posts[r.life], r.post)
            ]:
                if (
                    p.peer in (-1, s.rank)
                    and p.tag in (-1, s.tag)
                    and not any(f["hard"] for f in self.unsettled(s.rank, r.rank, s.post, p.done))
                ):
                    self.flag(
                        "delivery",
                        "a probe missed a message that had arrived"
                        + " (it waited)" * bool(p.flags & WAITS),
                        p,
                        s,
                        r,
                    )
                    break

    def follows_damage(self, op):
        """A window is exposed for up to 3 s."""
        return any(f.get("damaged") and f["begin"] < op.post < f["healed"] + 3 * S for f in self.faults)

    def one_sided(self):
        counters, shared = {}, {}
        for op in self.of[READ] + self.of[ADD] + self.of[WITHDRAW]:
            if op.flags & TOUCHED:
                self.flag(
                    "buffers",
                    "written after " + ("withdrawal" if op.kind == WITHDRAW else "completion"),
                    op,
                )
            if op.kind == WITHDRAW:  # Only what a damaged link has written counts, as an aborted write may end within a word.
                if op.flags & CORRUPT and self.follows_damage(op):
                    self.flag("buffers", "damaged bytes reached a region", op)
                continue
            if op.flags & (STALE | CORRUPT):
                self.flag("buffers", "stale read" if op.flags & STALE else "wrong bytes read", op)
            if op.ok and op.context < WINDOW and op.theirs != op.id:
                self.flag("buffers", "an old key worked", op)
            if op.ok and op.context >= WINDOW and op.flags & OLD_KEY:
                self.flag("buffers", "a withdrawn key worked", op)
            if op.kind != ADD:
                continue
            if op.context:
                if op.ok and shared.setdefault((op.aux, op.length), op) is not op:
                    self.flag(
                        "buffers", "two atomics found the same value", op, shared[op.aux, op.length]
                    )
                continue
            least, most = counters.get((op.life, op.aux), (0, NEVER))
            if op.ok and not least <= op.length <= most:
                self.flag("buffers", "atomic lost, repeated or late", op)
            counters[op.life, op.aux] = (
                (op.length + 1, op.length + 1) if op.ok else (least, most + 1)
            )

    def ready_since(self, event):
        """The earliest time at which that event can have been ready. A rank looks for events every 0.4 s, unless it is paused
        or told to compute. The record doesn't say which rank was told so."""
        since = event.post - S // 2
        absences = [f for f in self.pauses if event.rank in f["ranks"]] + [f for f in self.faults if f["kind"] == "compute"]
        for f in sorted(absences, key=lambda f: -f["healed"]):
            if f["begin"] < event.post and since <= f["healed"]:
                since = min(since, f["begin"] - S // 2)
        return since

    def ignored_a_successor(self, op):
        """Whether a message of a failed leaver's successor can have waited for that wildcard, with its event unacknowledged for 3 s.
        Those run from the successor's join, or from when the event can have been ready if that is later."""
        left = max(
            (x for x in self.of[LEFT] if x.rank == op.source and x.post + 3 * S < op.done),
            key=lambda x: x.post,
            default=None,
        )
        if not left or left.tag not in FAILED_LEAVES:
            return False
        ended = max(left.post, left.pending, left.done)
        acks = [
            a.done or NEVER
            for a in self.of[ACK]
            if (a.life, a.peer, a.tag) == (op.life, op.source, RESTARTED)
            and a.theirs not in (left.mine, left.aux)
            and self.born.get(a.theirs, a).post > ended
        ]
        until = min([op.done] + acks)
        return any(
            any(
                e.tag == RESTARTED and e.theirs == s.mine and self.ready_since(e) + 3 * S < until
                for e in self.told[op.life, op.source]
            )
            and self.born.get(s.mine, s).post + 3 * S < op.done
            and (s.rank, s.peer, s.context) == (op.source, op.rank, op.context)
            and s.life > left.life
            and op.tag in (-1, s.tag)
            and max(ended + 3 * S, self.born.get(s.mine, s).post + 3 * S, s.post, op.post) < until
            for s in self.of[SEND]
        )

    def raced_a_return(self, op):
        """Here the thread that posts is the one that acknowledges."""
        return False

    def failure(self):
        for op in self.ops:
            if not op.cause or op.flags & DROPPED or self.over(op):
                continue
            cause, peer = (
                CAUSE[op.cause],
                op.peer if op.peer >= 0 else op.source if op.source >= 0 else op.rank,
            )
            if cause == "no_message" or cause == "cancelled" and op.flags & CANCELLED:
                continue
            if (
                cause == "envelope_limit"
                and self.run["envelopes"]
                and op.kind == PROBE
                and not op.flags & WAITS
            ):
                continue
            if (
                cause == "message_withdrawn"
                and op.id in self.sends
                and self.sends[op.id].flags & DROPPED
            ):
                continue
            if cause == "bad_key" and (
                op.flags & OLD_KEY or op.kind == READ and op.context >= WINDOW
            ):
                continue
            if cause not in ("bad_key", "message_withdrawn") and op.cause not in LOSSES:
                self.flag("failure", f"strange error ({cause})", op)
                continue
            if cause == "peer_returned" and op.peer < 0 and self.ignored_a_successor(op):
                self.judged["wildcards that failed for a leaver's unacknowledged successor"] += 1
                continue
            faults = self.unsettled(
                op.rank, peer, op.post if op.flags & CLAIMED else op.done, op.done
            )
            self.excuse(
                op, faults, [f for f in faults if not (is_leave(f) and op.peer < 0 and not op.id)]
            )
        slow = [
            op
            for op in self.ops + self.of[ATTEMPT]
            if op.pending - op.asked > 5 * S
            or op.cause in LOSSES
            and op.done - op.pending < 20 * MS
        ]
        for f in self.faults:
            if not f["must"]:
                continue
            returns = [
                b.post
                for b in self.of[BORN] + self.of[EVENT]
                if b.peer in f["ranks"]
                and b.post > (f["begin"] if f.get("mid_copy") else f.get("struck", f["applied"]))
                and (b.kind == BORN or b.tag != LOST)
            ]
            back = min(returns, default=NEVER) if f["dead"] else f["healing"]
            for op in slow:
                if (
                    op.post > back
                    or max(op.done, op.pending) < f["applied"]
                    or op.peer < 0
                    and (op.context != SENTINEL or is_leave(f))
                ):
                    continue
                peers = [
                    p
                    for p in ([op.peer] if op.peer >= 0 else self.ranks)
                    if self.touches(f, op.rank, p)
                ]
                if (
                    op.peer < 0
                ):  # A loss that was acknowledged before doesn't count again, and nor does a leaver.
                    peers = [
                        p
                        for p in peers
                        if getattr(self.news(op.life, p, op.post), "tag", None) != LOST
                        and not any(
                            is_leave(g) and p in g["ranks"] and g["episode"] == f["episode"]
                            for g in self.faults
                        )
                    ]
                if not peers:
                    continue
                knew = op.mine in self.born and self.born[op.mine].post < f["begin"]
                if op.rank in f["ranks"] and not knew:
                    continue
                begin = max(op.asked, f["applied"])
                due, until = (
                    self.deadline(op.rank, begin),
                    NEVER if f["dead"] and knew and not f["several"] else back,
                )
                if min(op.pending, until) > due:
                    self.flag("failure", f"no error in 5 s ({f['kind']})", op)
                if (
                    op.cause
                    and f["hard"]
                    and due == begin + 5 * S
                    and begin < op.pending < min(until, f["settled"])
                    and op.done - op.pending < 20 * MS
                ):
                    if not any(
                        op.rank in g["ranks"] and g["begin"] < op.done and begin < g["healed"]
                        for g in self.pauses
                        if g["kind"] != "stop_agent"
                    ):
                        self.times[
                            "error", "several" if f["several"] else f["kind"], op.rank in f["ranks"]
                        ].append((f["begin"], op.done - begin))
        deaths = {
            b.mine: min(
                [
                    f["applied"]
                    for f in self.faults
                    if f["dead"]
                    and b.rank in f["ranks"]
                    and f["begin"] > b.post
                    and self.alive_until[b.mine] < f["applied"] + 100 * MS
                ],
                default=NEVER,
            )
            for b in self.of[BORN]
        }
        for op in self.ops:
            if (
                op.flags & DROPPED
                and not op.flags & CLAIMED
                and op.pending
                and op.done > self.deadline(op.rank, op.pending)
            ):
                self.flag("failure", "dropping a request took over 5 s", op)
            if op.kind in (RECEIVE, PROBE):
                if (
                    op.flags & CANCELLED
                    and not op.id
                    and op.pending > self.deadline(op.rank, op.aux)
                ):
                    self.flag("failure", "a cancel was ignored", op)
                continue
            if op.ok and op.post > deaths.get(op.theirs, NEVER):
                self.times["success after death", KIND[op.kind]].append(
                    (0, op.post - deaths[op.theirs])
                )
                if op.post > deaths[op.theirs] + 250 * MS:
                    self.flag("failure", "success with a dead peer", op)
            if not op.done and op.mine in self.survivors and op.pending - op.post > 5 * S:
                self.flag("failure", "never finished", op)
            if op.ok and not self.raced_a_return(op) and (news := self.news(op.life, op.peer, op.post)):
                if news.tag == LOST or self.returns[op.life, op.peer][
                    bisect.bisect(self.returns[op.life, op.peer], op.post) - 1 :
                ][:1] < [news.post]:
                    self.flag(
                        "failure", "success with a peer whose return was not acknowledged", op, news
                    )

    def events(self):
        met, known = (
            table(),
            {},
        )  # The incarnations of each peer that each process has dealt with, and the last that it was told of.
        for op in sorted(
            (op for op in self.ops if op.ok and op.theirs and not op.flags & BUFFERED),
            key=lambda op: op.done,
        ):
            peer = op.source if op.kind in (RECEIVE, PROBE) else op.peer
            earlier = met[op.life, peer]
            if any(op.theirs == x.theirs for x in earlier):
                continue
            if (
                earlier
                and peer != op.rank
                and op.theirs not in self.leaves
                and not any(
                    t < op.done and (earlier[-1].post < t or earlier[-1].theirs in self.leaves)
                    for t in self.returns[op.life, peer]
                )
            ):
                self.flag(
                    "failure", "a successor was reached with no event acknowledged", op, earlier[-1]
                )
            earlier.append(op)
        for e in self.of[EVENT]:
            before = [
                x for x in met[e.life, e.peer] if x.done < e.post and x.theirs in self.born
            ] + known.get((e.life, e.peer), [])
            last = max(before, key=lambda x: self.born[x.theirs].post, default=None)
            if last and e.tag == RESTARTED:
                self.succession(e, last)
            if e.theirs not in self.born:
                continue
            if e.tag != LOST:
                known[e.life, e.peer] = [e]
            if last and e.tag == RESUMED and self.born[last.theirs].life < self.born[e.theirs].life:
                self.flag("delivery", "a new process was reported as resumed", e, last)
            dealt = [x for x in before if x.kind != EVENT and x.theirs == e.theirs]
            if dealt and e.tag == RESTARTED and e.rank != e.peer:
                self.flag("delivery", "restarted for an incarnation that was known", e, dealt[0])
            if (
                last
                and e.tag != LOST
                and self.born[last.theirs].life > self.born[e.theirs].life
                and e.rank != e.peer
            ):
                self.flag("delivery", "an older process returned after its successor", e, last)
        for e in self.of[EVENT]:
            left = self.leaves.get(e.theirs)
            if (
                e.tag != LOST
                or not left
                or not left.ok
                or e.mine not in self.born
                or self.born[e.mine].post > left.post
                or e.post < left.post
            ):
                continue
            if not any(
                f["hard"]
                and not is_leave(f)
                and (
                    e.rank in f["ranks"] and f["begin"] < e.post or f["begin"] < left.done - 2 * MS
                )
                for f in self.unsettled(e.rank, left.rank, left.post, e.post)
            ):
                self.flag("delivery", "a rank that left was reported lost", e, left)

    def succession(self, e, last):
        """A successor comes after word of a loss, or as that of a leaver. Only the latest loss is kept, so that may follow at once."""
        earlier = self.news(e.life, e.peer, e.post)
        later = next((x for x in self.told[e.life, e.peer] if x.place > e.place), None)
        if earlier and earlier.theirs in self.leaves and earlier.theirs not in self.born:
            last = earlier  # It left under a new agent before it had recorded that incarnation's birth.
        if earlier and earlier.tag == LOST:
            self.judged["successors after a loss"] += 1
            self.judged["successors of a leaver that was taken for lost"] += last.theirs in self.leaves
        elif CAUSE[e.cause] == "peer_left" and self.follows_a_leave(e, last):
            self.judged["successors after a leave"] += 1
        elif not later or later.tag != LOST or self.acked(e.life, e.peer, e.post, later.post):
            self.flag("failure", "a successor came with no loss or leave before it", e, last)

    def follows_a_leave(self, e, last):
        """Whether that successor needs no `lost` before it. To the survivor of an agent, a neighbour that had left when it attached
        stays a leaver, under whichever incarnation, unless the successor comes before the survivor has acknowledged its own loss."""
        own = [
            x
            for x in self.told[e.life, e.rank]
            if x.tag == LOST and CAUSE[x.cause] == "agent_lost" and x.place < e.place
        ]
        if not own or self.machine(e.rank) != self.machine(e.peer):
            return last.theirs in self.leaves
        if not self.acked(e.life, e.rank, own[-1].post, min(e.post, self.born.get(e.theirs, e).post)):
            return False
        return last.theirs in self.leaves or any(
            x.rank == e.peer and self.born[last.theirs].post < x.post < own[-1].post
            for x in self.of[LEFT]
        )

    def may_be_blamed(self, rank, op):
        """Whether a fault that excuses errors hit that rank, or a link of its machine, in the life of that collective's group."""
        return any(
            f["hard"] and (rank in f["ranks"] or any(self.machine(rank) in link for link in f["links"]))
            for other in self.ranks
            for f in self.unsettled(rank, other, op.length, op.done)
        )

    def broken_from_outside(self, op, members):
        """A group names nobody if another of its context has failed for a rank that it lacks.
        That failure names the rank, or is the rank's own loss of its agent or stop. Either needs a fault."""
        return op.source < 0 and any(
            x.id >> 16 == op.id >> 16
            and x.cause
            and x.post < op.done
            and (
                x.source >= 0
                and x.source not in members
                and self.may_be_blamed(x.source, op)
                or x.rank not in members
                and CAUSE[x.cause] in ("agent_lost", "self_stopped")
                and any(f["hard"] for f in self.touching(x.rank, x.rank, x.length, op.done))
            )
            for x in self.of[COLLECTIVE]
        )

    def shares_a_failure(self, op):
        """A failure in one group breaks all of its context. The larger group's error must have a cause of its own."""
        return CAUSE[op.cause] == "group_broken" and any(
            x.id >> 16 == op.id >> 16
            and x.aux & ~op.aux
            and x.cause
            and x.post < op.done
            and any(
                f["hard"]
                for a in self.ranks
                if x.aux >> a & 1
                for f in self.unsettled(x.rank, a, x.length, op.done)
            )
            for x in self.of[COLLECTIVE]
        )

    def reported(self, s, by):
        """Whether a flush had told of the loss of that send's peer, so that a later one has nothing to tell."""
        return any(
            y.cause in LOSSES and y.source == s.peer and s.aux < y.post and y.done < by
            for y in self.flushes[s.life]
        )

    def blocking(self):
        """A flush or a leave may wait for a live peer's receive. Otherwise its 5 s run from the first fault."""
        for x in self.of[WITHDRAW]:
            if x.pending > self.deadline(x.rank, x.post):
                self.flag("failure", "an exposure or withdrawal took over 5 s", x)
            if x.cause and not self.over(x) and x.cause not in LOSSES:
                self.flag("limits", f"strange error ({CAUSE[x.cause]})", x)
        for x in self.of[FLUSH] + self.of[LEFT]:
            if x.flags & UNSEEN:
                self.flag("failure", "a request was unfinished after the leave", x)
            if x.kind == FLUSH and CAUSE[x.cause] == "timed_out":
                continue
            if x.kind == LEFT and x.done:
                self.times["leave", CAUSE[x.cause]].append((0, x.done - x.post))
            if not x.cause and x.pending - x.post < 5 * S:
                continue
            since = max(  # A flush of the sending thread, in context 1, also tells what another has told.
                [y.post for y in self.flushes[x.life] if y.ok and y.done < x.post and y.context >= x.context],
                default=0,
            )
            own = (
                CAUSE[x.cause] == "peer_left" and x.source == x.rank
            )  # A leaver no longer takes what it has sent to itself.
            if x.cause and not own and (x.kind == LEFT or not self.over(x)):
                if x.cause not in LOSSES:
                    self.flag("failure", f"strange error ({CAUSE[x.cause]})", x)
                else:
                    self.excuse(
                        x,
                        [
                            f
                            for f in self.unsettled(
                                x.rank, x.source if x.source >= 0 else x.rank, since, x.done
                            )
                            if not (is_leave(f) and x.rank in f["ranks"])
                        ],
                    )
            if x.pending - x.post < 5 * S:
                continue
            until = NEVER if x.kind == LEFT else x.post + 10 * MS
            covered, free = [s for s in self.buffered[x.life] if since < s.aux < until], x.post
            for s in covered:
                r = self.got.get(s.place) or self.spoilt.get(s.place)
                if r and (self.tight or r.flags >> 8 & 3 != EAGER):
                    free = max(free, r.asked if r.aux or not r.flags & CLAIMED else NEVER)
                elif not r and (self.tight or s.length > 8192 or s.context >= PROBED):
                    free = max(
                        free,
                        min(
                            [
                                f["applied"]
                                for f in self.unsettled(s.rank, s.peer, s.post, NEVER)
                                if f["hard"] and not (is_leave(f) and x.rank in f["ranks"])
                            ],
                            default=NEVER,
                        ),
                    )
            for f in self.faults:
                if (
                    not f["must"]
                    or x.rank in f["ranks"]
                    or f["begin"] > x.pending
                    or f["healed"] < x.post
                ):
                    continue
                if (
                    x.kind == LEFT
                    and not f["links"]
                    and len(f["ranks"]) < self.run["ranks_per_machine"]
                ):
                    continue
                lost = [
                    s for s in covered if s.post > f["applied"] and self.touches(f, s.rank, s.peer)
                ]
                if x.kind == FLUSH and not lost:
                    continue
                if not any(self.touches(f, x.rank, p) for p in self.ranks):
                    continue
                seen, begin = min(
                    x.pending, NEVER if f["dead"] and not f["several"] else f["healing"]
                ), max(x.post, f["applied"])
                if seen > self.deadline(x.rank, max(begin, free)):
                    self.flag(
                        "failure", f"a {KIND[x.kind]} took over 5 s".replace("left", "leave"), x
                    )
                    break
                if x.kind == FLUSH and not x.done and all(self.reported(s, x.post) for s in lost):
                    continue  # It has no loss to tell of, and a live receiver holds it up.
                if seen > self.deadline(x.rank, begin):
                    if x.kind == FLUSH and x.ok:  # It vouches that no send was lost, which `kept` checks.
                        self.apart["a flush waited over 5 s for a live receiver, and lost nothing"] += 1
                    elif x.kind == FLUSH:
                        self.flag(
                            "failure",
                            "a flush waits for a live receiver before it reports a loss",
                            x,
                        )
                    else:
                        self.apart[
                            "a leave waited over 5 s for a live receiver, beside a lost one"
                        ] += 1
                    break
            else:
                calm = max([free] + [f["healed"] for f in self.faults if f["begin"] < x.pending])
                if x.pending > calm + 5 * S:
                    self.flag("failure", f"a {KIND[x.kind]} hangs".replace("left", "leave"), x)

    def collectives(self):
        steps = table()
        for op in self.of[COLLECTIVE]:
            steps[op.id].append(op)
        for ops in steps.values():
            members, good = [r for r in self.ranks if ops[0].aux >> r & 1], [
                op for op in ops if op.ok
            ]
            revived = any(op.flags & OLD_KEY for op in good)
            if revived:  # Each process knows this for itself, so a zombie is no excuse.
                self.flag("failure", "a broken group worked again", *good)
            if any(
                f["kind"] == "stop_and_replace"
                and f["begin"] < ops[0].length < f["healed"]
                and set(f["ranks"]) & set(members)
                for f in self.faults
            ):
                continue  # A zombie and its successor may both have entered.
            if (
                good
                and not revived
                and CALL[good[0].tag] in NEED_ALL
                and (
                    len(ops) < len(members)
                    or max(op.post for op in ops) > min(op.done for op in good)
                )
            ):
                self.flag("failure", "a collective succeeded before all had entered", *ops)
            if len({op.theirs for op in good if op.life in self.whole(op)}) > 1:
                self.flag("delivery", "members of a collective got different bits", *good)
            for op in ops:
                if op.flags & CORRUPT:
                    self.flag("delivery", "wrong result of a collective", op)
                if op.flags & TOUCHED:
                    self.flag("buffers", f"written after a {'dropped' if op.flags & DROPPED else 'failed' if op.cause else 'finished'} collective", op)
                if not op.cause and op.pending - op.post < 5 * S:
                    continue
                faults = [
                    f
                    for f in self.faults
                    if f["begin"] <= max(op.done, op.pending)
                    and op.length < max(f["settled"], f["healed"] + 5 * S)
                    and any(self.touches(f, a, b) for a in members for b in members)
                ]
                if op.cause and not self.over(op) and not op.flags & OLD_KEY and not self.broken_on_purpose(op):
                    named = [
                        f
                        for f in faults
                        if any(
                            self.touches(f, op.source, b)
                            and b not in f["ranks"]
                            or op.source in f["ranks"]
                            for b in members
                        )
                    ]
                    if op.cause not in LOSSES and CAUSE[op.cause] != "group_broken":
                        self.flag("failure", f"strange error ({CAUSE[op.cause]})", op)
                    elif not any(f["hard"] for f in faults):
                        if not self.shares_a_failure(op):
                            self.excuse(op, faults)
                        elif op.source >= 0 and not self.may_be_blamed(op.source, op):
                            self.flag("failure", "a collective blamed a member without a fault", op)
                        else:
                            self.apart["collectives that failed with a larger group of their context"] += 1
                    elif (
                        CAUSE[op.cause] == "group_broken"
                        and not named
                        and not self.broken_from_outside(op, members)
                        and not any(op.rank in f["ranks"] for f in faults)
                    ):
                        self.flag("failure", "a collective blamed a member without a fault", op)
                for f in faults:
                    begin = max(op.post, f["applied"])
                    if not f["must"] or f["kind"].endswith("_large"):
                        continue
                    if min(
                        op.pending,
                        NEVER
                        if f["dead"] and f["begin"] > op.length and not f["several"]
                        else f["healing"],
                    ) > self.deadline(op.rank, begin):
                        self.flag("failure", f"no error in 5 s from a collective ({f['kind']})", op)
                        break
                    if (
                        op.cause
                        and not f["several"]
                        and op.rank not in f["ranks"]
                        and f["hard"]
                        and begin < op.pending < f["healing"]
                        and op.done - op.pending < 30 * MS
                    ):
                        self.times["error", "collective", False].append((0, op.done - begin))
                else:
                    if op.pending > max([op.post] + [f["healed"] for f in faults]) + 5 * S:
                        early = [
                            x
                            for x in steps.get(op.id >> 16 << 16, [])
                            if x.cause and x.done - x.post < 100 * MS
                        ]
                        self.flag(
                            "failure",
                            "a collective hangs"
                            + ", though it failed at once at another member" * bool(early),
                            op,
                            *early[:1],
                        )

    def lost_since(self, first):
        """The events that told of a member's loss after that collective, and can't be old news."""
        return [
            e
            for peer in self.ranks
            if first.aux >> peer & 1
            for e in self.told[first.life, peer]
            if e.tag == LOST
            and e.post > first.done
            and not self.unsettled(first.rank, peer, first.length, first.done)
        ]

    def after_losses(self):
        """Once a context has had a collective, the loss of a member breaks it for every handle."""
        self.losses = {}  # For each process and round.
        for op in self.of[COLLECTIVE]:
            if not op.ok or op.id & 0xFFFF == 0xFFFE:  # That barrier is of the first members only.
                continue
            self.judged["collectives of a second group in one context"] += op.context == TWIN
            self.judged["collectives of a group that was made again"] += op.context == REMADE
            key = op.life, op.id >> 16
            if key not in self.losses:
                self.losses[key] = self.lost_since(op)
            if told := [e for e in self.losses[key] if e.post < op.post]:
                self.flag(
                    "failure",
                    "a collective worked after a loss" + " (made again)" * (op.context == REMADE),
                    op,
                    told[0],
                )

    def whole(self, op):
        """A process that ended just after a collective may not have finished the digest of its result."""
        return [op.life] * (
            self.alive_until.get(op.mine, 0) > op.done + S
            and not self.touching(op.rank, op.rank, op.done, op.done + S)
        )

    def hangs(self, op):
        """Whether an operation that needs no call of its peer's was unfinished 5 s after the last fault between the two."""
        if op.pending - op.post < 5 * S:
            return False
        faults = self.touching(op.rank, op.peer, op.post, op.pending)
        return op.pending > max([op.post] + [f["healed"] for f in faults]) + 5 * S

    def attempts(self):
        """Each call of `Claim::receive`. Those that owe an error in 5 s are judged with the other operations."""
        claims = {r.place: r for r in self.of[RECEIVE] if r.flags & CLAIMED}
        for op in self.of[ATTEMPT]:
            claim = claims[op.aux]
            if self.hangs(op):
                self.flag("failure", "an attempt at a claim hangs", op, claim)
            if not op.cause or self.over(op):
                continue
            self.judged["failed attempts at a claim"] += 1
            self.judged["failed attempts at a claim that then succeeded"] += bool(claim.ok)
            if op.cause in LOSSES:  # A claim that has lost its message goes on failing after the fault.
                self.excuse(op, self.unsettled(op.rank, op.peer, op.post if claim.ok else claim.post, op.done))
            elif op.cause != claim.cause:  # The claim's own error is judged with the receives.
                self.flag("failure", f"strange error ({CAUSE[op.cause]})", op, claim)

    def successors(self):
        for op in self.of[SUCCESSOR]:
            news = self.news(op.life, op.peer, op.post)
            self.judged["addresses that were the first news of a successor"] += (
                not news or news.tag != LOST and news.theirs != op.theirs
            )
            if op.flags & TOUCHED:
                self.flag("buffers", "a store landed after its successor's address", op)
            if op.cause and op.cause not in LOSSES and not self.over(op):
                self.flag("failure", f"strange error ({CAUSE[op.cause]})", op)

    def bad_buffers(self):
        """A call whose peer is lost may say that instead. A read whose buffer went bad later may have finished first."""
        for op in self.of[BAD_BUFFER]:
            cause, later = CAUSE[op.cause], op.flags & WAITS
            self.judged["buffers that went bad in time to fail their read"] += bool(later and cause == "bad_buffer")
            if self.hangs(op):
                self.flag("failure", "a call with a bad buffer hangs", op)
            if op.flags & CORRUPT:
                self.flag("buffers", "wrong bytes read into a buffer that went bad", op)
            if cause == "bad_buffer" or self.over(op) or not op.done or later and op.ok:
                continue
            if op.cause in LOSSES or cause == "bad_key":
                self.excuse(op, self.unsettled(op.rank, op.peer, op.done, op.done))
            elif cause != "try_again":
                self.flag("buffers", "a bad buffer was not refused", op)

    def layouts(self):
        """All other rules hold for these operations as for plain ones."""
        for op in self.ops:
            self.judged["strided or listed operations"] += bool(op.flags & STRIDED)
            if op.flags & STRAYED:
                self.flag("buffers", "a byte outside a layout changed", op)

    def budgets(self):
        for op in self.of[BUDGET]:
            for name, used, default in [
                ("unexpected", op.length, 8 << 20),
                ("pinned", op.aux, 2 << 30),
                ("envelopes", op.id - 32, 2 << 20),
            ]:  # The count runs a few past the cap.
                if used > (self.run[name] or default):
                    self.flag("limits", f"over the budget: {name}", op)
            if op.tag and op.id:
                self.apart["ranks whose machine holds envelopes at the end"] += 1

    def progress(self):
        """An operation is late only if it was seen unfinished after its deadline."""
        rate, round_trip = NETWORKS[
            self.run.get("network", "native")
        ]  # Far below raw TCP's, to be fair to a busy host.
        rate = min(rate, self.run["mbit"] / 8000 or 1)
        pairs = [
            (max(r.asked, s.post), r, s) for r in self.got.values() for s in [self.sends[r.id]]
        ]
        pairs += [(op.post, op, op) for op in self.of[READ] + self.of[ADD] if op.ok]
        large = sorted(
            (begin, min(r.done, s.done or NEVER), s.length)
            for begin, r, s in pairs
            if s.length > 65536 and s.kind != ADD
        )
        stalls = sorted((x.post, x.done) for x in self.stalls)
        self.judged["transfers in runs with enough cores"] = len(pairs) * (not self.run["crowded"])
        for begin, r, s in pairs:
            end = max(r.pending, s.pending if s.ok else 0)
            size, took = s.length * (s.kind != ADD), end - begin
            if took < 10 * MS:
                continue
            begin = max([begin] + self.acked(r.life, s.rank, begin, r.done))
            faults, took = self.touching(s.rank, s.peer, begin, end, 2 * S), end - begin
            if faults:
                healed = max([begin] + [f["healed"] for f in faults])
                if not faults[-1]["several"]:
                    self.times["finish after healing", faults[-1]["kind"]].append((0, end - healed))
                if end - healed > 5 * S:
                    self.flag("progress", "stuck after healing", r, s)
                continue
            stalled = any(
                begin < done
                for _, done in stalls[
                    bisect.bisect(stalls, (begin - 2 * S,)) : bisect.bisect(stalls, (end,))
                ]
            )
            if size <= 65536 and not stalled:
                around = [f for f in self.faults if f["begin"] <= end and begin <= f["settled"]]
                self.times[
                    "bystander to 64 KB",
                    "no fault"
                    if not around
                    else "several"
                    if around[0]["several"]
                    else around[0]["kind"],
                ].append((0, took))
            if took < 50 * MS:
                continue
            nearby = large[
                bisect.bisect(large, (begin - S / rate,)) : bisect.bisect(large, (end,))
            ]  # All that shared the host's cores.
            allowed = 50 * MS + 2 * (
                round_trip * MS
                + sum(min(length, size) for _, done, length in nearby if done > begin) / rate
            )
            if took > allowed + S:
                self.flag("progress", "late by over a second", r, s)
            elif took > allowed and self.run.get("crowded"):
                self.apart["late on too few cores"] += 1
            elif took > allowed and stalled:
                self.apart["late while the host stalled"] += 1
            elif took > allowed:
                self.flag(
                    "progress",
                    "late" + " at the cap on envelopes" * bool(self.run["envelopes"]),
                    r,
                    s,
                )

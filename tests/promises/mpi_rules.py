"""The rules for a record of mpi.cpp, as far as they differ from those for endpoints."""
import collections

from endpoint_rules import EndpointRules, takes
from path_rules import judge_paths
from record import ADD, COLLECTIVE, CORRUPT, LOSSES, READ, RECEIVE, S, STALE, Op


class MpiRules(EndpointRules):
    def apply(self):
        self.failed_receives, self.taken_by = [r for r in self.of[RECEIVE] if r.cause in LOSSES], {}
        self.delivery(), self.kept(), self.order(), self.receive_order(), self.causes(), self.deadlines(), self.progress()
        self.collectives(), self.unfinished_sends(), self.windows(), judge_paths(self)

    def windows(self):
        finders, tried = {}, collections.Counter(op.peer for op in self.of[ADD])
        for op in self.of[READ]:
            if op.flags & STALE:
                self.flag("buffers", "a get did not bring what had been put", op)
        for op in self.of[ADD]:
            if op.ok and (
                finders.setdefault((op.peer, op.length), op) is not op
                or op.length >= tried[op.peer]
            ):
                self.flag("buffers", "atomic lost or repeated", op)

    def unfinished_sends(self):
        for r in self.got.values():
            s = self.sends[r.id]
            if s.pending > r.done + 5 * S and not any(
                f["hard"] for f in self.unsettled(s.rank, r.rank, r.done, s.pending)
            ):
                self.flag("failure", "a send that was received never finished", s, r)

    def excused_loss(self, s, by):
        """MPI's small sends claim no delivery, and MPI never resumes with a rank that was lost."""
        return any(
            f["hard"] for f in self.faults if f["begin"] < by and self.touches(f, s.rank, s.peer)
        )

    def skipped(self, hole: Op, s: Op, r: Op) -> None:
        if hole.ok or not self.find_taker(hole, r, set()):
            super().skipped(hole, s, r)

    def find_taker(self, hole: Op, r: Op, tried: set[Op]) -> bool:
        """A receive that fails after its match has taken that message, and MPI doesn't say which it was.
        So each message that `r` has passed needs a lost sender, and an earlier failed receive of its own, which fits it.
        That failure tells of the loss, after which nothing of the sender is delivered, so `r` must have been posted before it."""
        for x in self.failed_receives:
            fits = (x.life, x.context) == (r.life, hole.context) and x.peer in (-1, hole.rank) and takes(x, hole.tag)
            if fits and x.place < r.place and x.done > max(hole.post, r.post) and self.excused_loss(hole, x.done) and x not in tried:
                tried.add(x)
                if x not in self.taken_by or self.find_taker(*self.taken_by[x], tried):
                    self.taken_by[x] = hole, r
                    return True
        return False

    def collectives(self):
        for op in self.of[COLLECTIVE]:
            faults = [
                f
                for f in self.faults
                if f["begin"] <= max(op.done, op.pending) and op.post < f["settled"]
            ]
            if op.flags & CORRUPT:
                self.flag("delivery", "wrong result of a collective" + " (a thread's messages)" * bool(op.context), op)
            self.judged["messages of busy threads in MPI"] += op.aux
            if op.cause and not self.over(op):
                self.excuse(op, faults)
            first = min(
                [f["applied"] for f in faults if f["hard"]],
                default=max([0] + [f["healed"] for f in faults]),
            )
            if op.pending > self.deadline(op.rank, max(op.post, first)):
                self.flag("failure", "a collective hangs", op)

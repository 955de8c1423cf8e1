"""Violations for a record of ranks.cpp in which something takes too long."""
import itertools
from typing import Callable

from rank_rules import RankRules
from record import BUFFERED, CANCELLED, CLAIMED, COLLECTIVE, DROPPED, FLUSH, LEFT, MS, READ, RECEIVE
from record import S, SEND, WITHDRAW, Op, Planter

# No process has these numbers, so a call that is made up has no history that could excuse it.
UNUSED_LIVES = itertools.count(1 << 13)


def plant_hangs(planter: Planter, pick: Callable[..., Op], before: RankRules) -> None:
    plant, change = planter.plant, planter.change
    with plant("dropping a request took"):
        op = pick(RECEIVE, lambda r: r.flags & (DROPPED | CLAIMED) == DROPPED and r.pending, ok=False)
        change(op, done=before.deadline(op.rank, op.pending) + 1)
    with plant("a cancel was ignored"):
        op = pick(RECEIVE, lambda r: r.flags & CANCELLED and not r.id, ok=False)
        change(op, pending=before.deadline(op.rank, op.aux) + 1)
    with plant("never finished"):
        op = pick(READ, lambda op: op.mine in before.survivors, quiet=False)
        change(op, done=0, pending=op.post + 5 * S + 1)
    with plant("an exposure or withdrawal took"):
        op = pick(WITHDRAW, quiet=False)
        change(op, pending=before.deadline(op.rank, op.post) + 1)
    with plant("stuck after healing"):
        op = pick(READ, lambda op: before.touching(op.rank, op.peer, op.post, op.done, 2 * S), quiet=False)
        change(op, pending=before.end + 5 * S + 1)
    with plant("a collective hangs"):
        post = before.end + 100 * S
        times = dict(length=post, post=post, pending=post + 5 * S + 1, done=0)
        planter.add(pick(COLLECTIVE, quiet=False), id=1 << 48, **times)
    if not before.run["crowded"]:
        with plant("late"):
            op = pick(READ, lambda op: not any(op.post < x.done and x.post < op.post + S for x in before.stalls))
            change(op, length=16, pending=op.post + 100 * MS)
    plant_in_flushes(planter, before)


def plant_in_flushes(planter: Planter, before: RankRules) -> None:
    def unfinished(kind: int, rank: int, post: int, sends: dict[int, int]) -> None:
        """A new process sends each peer a buffer-only message of that length, and then makes a call that overruns."""
        places = itertools.count(next(UNUSED_LIVES) << 32)
        model, common = before.of[SEND][0], dict(rank=rank, mine=-1, post=post, done=0, cause=0, context=1)
        for peer, length in sends.items():
            planter.add(model, place=next(places), flags=BUFFERED, peer=peer, length=length, aux=post, **common)
        planter.add(model, place=next(places), flags=0, kind=kind, pending=before.deadline(rank, post) + 1, **common)

    def death() -> tuple[int, int, int]:
        """A rank that nothing happened to, another that died, and a time just after that."""
        return next(
            (rank, f["ranks"][0], f["applied"] + 1)
            for f in before.faults
            if f["must"] and f["dead"] and f["ranks"] and not f["several"] and f["applied"] < f["healed"]
            for rank in before.ranks
            if not before.unsettled(rank, rank, f["applied"], f["applied"] + S)
        )

    with planter.plant("a flush hangs"):
        unfinished(FLUSH, 0, before.end + S, {})
    with planter.plant("a leave hangs"):
        unfinished(LEFT, 0, before.end + S, {})
    with planter.plant("a flush took over"):
        rank, victim, post = death()
        unfinished(FLUSH, rank, post, {victim: 16})
    with planter.plant("a flush waits for a live receiver"):
        rank, victim, post = death()
        unfinished(FLUSH, rank, post, {victim: 16, rank: 1 << 20})

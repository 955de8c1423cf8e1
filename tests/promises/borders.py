#!/usr/bin/env python3
"""Made-up records for excuses that real runs rarely need. Each must pass as it is, and fail with any one condition broken."""
import sys
from typing import Any

sys.dont_write_bytecode = True
from endpoint_rules import EndpointRules  # noqa: E402
from mpi_rules import MpiRules  # noqa: E402
from rank_rules import RankRules  # noqa: E402
from record import ACK, BORN, CAUSE, COLLECTIVE, DROPPED, ENDED, EVENT, FAILED_LEAVES, GROWN, LEFT  # noqa: E402
from record import LOST, READ, RECEIVE, RESTARTED, S, SEND, Op  # noqa: E402

Fields = dict[str, Any]


class Story:
    """Two machines of two ranks, whose first processes are born at second 1 as the incarnations 10 to 13. Times are in seconds."""

    def __init__(self, rules: type, rule: str) -> None:
        self.rules, self.rule = rules, rule
        self.ops: dict[str, Fields] = {}
        self.faults: list[Fields] = []
        self.variants: list[tuple[str, bool, dict[str, Fields]]] = [("as it is", False, {})]
        for rank in range(4):
            self.op(f"born{rank}", BORN, rank, 1, peer=rank, tag=rank)

    def op(self, name: str, kind: int, rank: int, post: float, **fields: Any) -> None:
        self.ops[name] = dict(kind=kind, rank=rank, life=rank, mine=10 + rank, post=post) | fields

    def fault(self, kind: str, ranks: list[int], time: int) -> None:
        times = dict(begin=time * S, applied=time * S) | dict.fromkeys(("healing", "healed", "settled"), (time + 9) * S)
        traits = dict(hard=True, dead=not kind.startswith("stop"), must=False, several=False, episode=0)
        self.faults.append(dict(kind=kind, ranks=ranks, links=[]) | times | traits)

    def plant(self, why: str, **changes: Fields) -> None:
        self.variants.append((why, True, changes))

    def allow(self, why: str, **changes: Fields) -> None:
        self.variants.append((why, False, changes))

    def is_flagged(self, changes: dict[str, Fields]) -> bool:
        """An `id` may be the name of a send."""
        ops: dict[str, Op] = {}
        for place, (name, fields) in enumerate(self.ops.items()):
            fields = fields | changes.get(name, {})
            op = ops[name] = Op([0] * 16, fields.pop("life") << 32 | place)
            op.cause = CAUSE.index(fields.pop("cause", "ok"))
            for field, value in fields.items():
                setattr(op, field, int(value * S) if field in ("post", "done") else value)
            if op.id in ops:
                op.id = ops[op.id].place
        run = dict(machines=2, ranks_per_machine=2, faults=self.faults, notes=[], drains=[], starts=[], pin="none")
        run |= dict.fromkeys(("unexpected", "envelopes", "mbit", "crowded", "separate_jobs"), 0)
        judge = self.rules(run, sorted(ops.values(), key=lambda op: op.place), [])
        return any(rule.startswith(self.rule) for rule, _ in judge.findings)


def ignored_successor() -> Story:
    story = Story(RankRules, "error without cause")
    story.fault("leave_and_return", [2], 9)
    story.op("leave", LEFT, 2, 10, done=10.1, tag=FAILED_LEAVES[0])
    story.op("successor", BORN, 2, 10.2, life=4, mine=22, peer=2)
    story.op("send", SEND, 2, 10.3, life=4, mine=22, peer=0, context=2, tag=1)
    story.op("wildcard", RECEIVE, 0, 9, done=13.3, peer=-1, context=2, tag=1, source=2, cause="peer_returned")
    story.op("ack", ACK, 0, 15, done=15, peer=2, tag=RESTARTED, theirs=22)
    story.op("news", EVENT, 0, 10.3, peer=2, tag=RESTARTED, theirs=22, cause="peer_left")
    story.plant("the event came after the error", news=dict(post=14.9))
    story.plant("it came just before", news=dict(post=13.2))
    story.plant("it came a second late", news=dict(post=11.2))
    story.plant("never told of the successor", news=dict(peer=1))
    story.plant("the restart was slow", successor=dict(post=12))
    story.plant("so was its acknowledgement", successor=dict(post=12), ack=dict(post=13.5, done=13.5), wildcard=dict(done=15.2))
    story.plant("before 3 s", wildcard=dict(done=13.05))
    story.plant("acknowledged in time", ack=dict(post=13, done=13))
    story.plant("posted after the acknowledgement", wildcard=dict(post=15.1, done=15.2))
    story.plant("another cause", wildcard=dict(cause="peer_died"))
    story.plant("the leaver ended well", leave=dict(tag=1))
    story.plant("the message is the leaver's", send=dict(life=2, mine=12, post=9))
    for field, value in dict(post=14, peer=1, context=1, tag=0).items():
        story.plant(f"the message has another {field}", send={field: value})
    return story


def successor_of_an_absent_rank(kind: str, ranks: list[int]) -> Story:
    """Rank 0 takes the event when a fault that excuses no error is over."""
    story = ignored_successor()
    del story.variants[1:]
    story.fault(kind, ranks, 10)
    story.faults[-1] |= dict(hard=False, dead=False)
    for name, times in dict(news=dict(post=19.1), wildcard=dict(done=19.1), ack=dict(post=19.2, done=19.2)).items():
        story.ops[name] |= times
    story.plant("the event came well after that", news=dict(post=19.6))
    if ranks:
        story.fault(kind, [1], 19)
        story.faults[-1] |= dict(hard=False)
        story.plant("another rank was stopped", news=dict(post=28.1))
    return story


def neighbour_of_a_survivor() -> Story:
    story = Story(RankRules, "a successor came with no loss")
    story.op("read", READ, 0, 2, done=2.1, peer=1, theirs=11)
    story.op("leave", LEFT, 1, 11, done=11.1, mine=21)
    story.op("own_loss", EVENT, 0, 12, peer=0, tag=LOST, cause="agent_lost")
    story.op("ack", ACK, 0, 12.1, peer=0, tag=LOST)
    story.op("successor", BORN, 1, 12.2, life=4, mine=31, peer=1)
    story.op("news", EVENT, 0, 12.4, peer=1, tag=RESTARTED, theirs=31, cause="peer_left")
    story.plant("it came before the acknowledgement", ack=dict(post=12.3))
    story.plant("so did that of a known leaver", ack=dict(post=12.3), leave=dict(mine=11))
    story.plant("it left after the survivor had attached", leave=dict(post=12.05, done=12.06))
    story.plant("no agent was lost", own_loss=dict(cause="self_stopped"))
    story.plant("another rank left", leave=dict(rank=2, life=2))
    story.plant(
        "it is on another machine",
        read=dict(peer=2, theirs=12), leave=dict(rank=2, life=2), successor=dict(rank=2, peer=2), news=dict(peer=2),
    )
    return story


def address_of_a_stopped_survivor() -> Story:
    story = Story(EndpointRules, "a group did not grow by a live address")
    story.fault("kill_agent", [2, 3], 10)
    story.op("unaware", ACK, 3, 10.3)
    story.op("attached", BORN, 3, 10.5, mine=23, peer=3, tag=3)
    story.op("add", GROWN, 0, 11, done=11.1, peer=2, theirs=12, cause="peer_died")
    story.op("woken", ACK, 2, 12)
    story.plant("before the agent was lost", add=dict(post=9, done=9.1))
    story.plant("the address is of the new agent", born2=dict(post=10.2))
    story.plant("another machine had a new agent", attached=dict(rank=1, life=1))
    story.plant("another cause", add=dict(cause="peer_unreachable"))
    return story


def failed_mpi_receive() -> Story:
    story = Story(MpiRules, "silent hole")
    story.fault("kill_rank", [2], 10)
    story.op("hole", SEND, 2, 9.8, peer=0)
    story.op("later", SEND, 2, 9.9, done=9.91, peer=0, theirs=10)
    story.op("taker", RECEIVE, 0, 9, done=10.1, peer=-1, cause="peer_died")
    story.op("passer", RECEIVE, 0, 9.1, done=9.95, peer=2, source=2, theirs=12, id="later")
    story.plant("passed after the failure", passer=dict(post=10.2, done=10.3))
    story.plant("failed before the loss", taker=dict(done=9.99))
    story.plant("it named another sender", taker=dict(peer=3))
    return story


def message_to_oneself(rules: type) -> Story:
    story = Story(rules, "skipped a successful send")
    story.fault("stop_rank", [0], 10)
    story.op("hole", SEND, 0, 9, done=9.1, theirs=10)
    story.op("own_loss", EVENT, 0, 14, tag=LOST, theirs=10, cause="self_stopped")
    story.op("ack", ACK, 0, 14.1, tag=LOST, theirs=10)
    story.op("later", SEND, 0, 15, done=15.1, theirs=10)
    story.op("taker", RECEIVE, 0, 16, done=16.1, theirs=10, id="hole")
    story.op("passer", RECEIVE, 0, 17, done=17.1, theirs=10, id="later")
    story.op("end", ENDED, 0, 18)
    lost = dict(id=0, cause="cancelled")
    story.plant("lost in a stop", taker=lost)
    if rules is RankRules:
        story.allow("given up", taker=lost, ack=dict(flags=DROPPED))
        story.plant("given up before it was sent", taker=lost, ack=dict(flags=DROPPED, post=8))
    return story


def smaller_group(rule: str) -> Story:
    story = Story(RankRules, rule)
    story.fault("kill_rank", [3], 10)
    common = dict(length=8 * S, cause="group_broken")
    story.op("larger", COLLECTIVE, 2, 9, done=10.1, id=1 << 16, aux=0b1111, source=3, **common)
    story.op("smaller", COLLECTIVE, 0, 9, done=10.2, id=1 << 16 | 0xFFFE, aux=0b11, source=-1, **common)
    return story


def shared_failure() -> Story:
    story = smaller_group("error without cause in a collective")
    story.plant("in another context", larger=dict(id=2 << 16))
    story.plant("the larger group lacks the victim", larger=dict(aux=0b111))
    story.plant("before the fault", smaller=dict(done=9.9))
    return story


def blame(member_is_hit: bool) -> Story:
    story = smaller_group("a collective blamed a member")
    story.plant("it names a sound member", smaller=dict(source=0))
    if member_is_hit:
        story.fault("stop_rank", [1], 10)
        story.plant("the outsider had no fault", larger=dict(source=2))
        story.plant("the culprit is a member", larger=dict(source=1))
    return story


def misjudged() -> list[str]:
    stories = [ignored_successor(), neighbour_of_a_survivor(), address_of_a_stopped_survivor(), failed_mpi_receive()]
    stories += [successor_of_an_absent_rank("stop_rank", [0]), successor_of_an_absent_rank("compute", [])]
    stories += [message_to_oneself(RankRules), message_to_oneself(EndpointRules), shared_failure(), blame(False), blame(True)]
    return [
        f"{story.rule}: {why}"
        for story in stories
        for why, is_wrong, changes in story.variants
        if story.is_flagged(changes) != is_wrong
    ]


if __name__ == "__main__":
    sys.exit("\n".join(misjudged()) or 0)

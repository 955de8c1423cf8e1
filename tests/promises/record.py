"""What a run leaves behind: the operations that the ranks recorded, and the faults."""
import collections
import contextlib
import copy
import glob
import json
import struct

(
    SEND,
    RECEIVE,
    READ,
    ADD,
    BORN,
    EVENT,
    ACK,
    LEFT,
    EXITED,
    ENDED,
    STALL,
    PROBE,
    FLUSH,
    COLLECTIVE,
    WITHDRAW,
    BUDGET,
) = range(1, 17)
WRITE, _, SWAP, EXCHANGE, COOKIE, GROWN, ATTEMPT, SUCCESSOR, BAD_BUFFER, STARTED, SAVED, AGREED, WANTED = range(17, 30)
(
    CORRUPT,
    TOUCHED,
    STALE,
    OLD_KEY,
    DROPPED,
    SYNC,
    UNSEEN,
    WAITS,
    _,
    _,
    BUFFERED,
    CANCELLED,
    CLAIMED,
    TRUNCATED,
    STRIDED,
    STRAYED,
) = (1 << n for n in range(16))
LOST, RESUMED, RESTARTED = range(3)
FAILED_LEAVES = (4, 5, 7)  # The `tag`s of the leaves after which a process exits with a failure.
TWIN, REMADE, REQUESTED, DIVIDED = range(1, 5)  # In the `context` of a collective.
CALL = """barrier broadcast allgather allreduce allreduce . . . start_barrier start_broadcast start_reduce start_allreduce start_scan
          start_exclusive_scan start_reduce_scatter start_gather start_scatter start_allgather start_alltoall start_sparse_exchange
          split duplicate""".split()  # By the `tag` of a collective.
# Flags that mean something else for a collective or a probe.
DISAGREES, OVERTAKEN, NOT_REFUSED, USED_CONTEXT, AS_REQUEST = STALE, UNSEEN, TRUNCATED, CLAIMED, SYNC
KIND = ". send receive read add born event ack left exited ended stall probe flush collective withdraw budget write window swap exchange cookie grown attempt successor bad-buffer started saved agreed wanted".split()
CAUSE = """ok bad_argument bad_setting bad_rank bad_buffer bad_key out_of_bounds access_denied truncated cancelled timed_out
           no_message try_again pin_limit envelope_limit message_withdrawn peer_left peer_died peer_stopped peer_unreachable
           peer_returned self_stopped agent_lost group_broken closed system""".split()
LOSSES = range(CAUSE.index("peer_left"), CAUSE.index("agent_lost") + 1)
PROMISES = ["delivery", "order", "buffers", "failure", "progress", "limits"]
S, MS, NEVER, SENTINEL, PROBED, WINDOW, EAGER = 10**9, 10**6, 1 << 63, 4, 5, 3, 1
NETWORKS = {
    "native": (1, 1),
    "infiniband-100": (1, 1),
    "ethernet-10": (1, 1),
    "ethernet-1": (0.125, 1),
    "long-haul": (1, 11),
}  # Bytes per ns, and ms of round trip.
table = lambda: collections.defaultdict(list)
is_leave = lambda f: f["kind"].startswith("leave")


class Op:
    __slots__ = "post pending done id mine theirs length aux kind context peer tag source got_tag cause flags rank place".split()

    def __init__(self, fields, place):
        (
            self.post,
            self.pending,
            self.done,
            self.id,
            self.mine,
            self.theirs,
            self.length,
            self.aux,
            self.kind,
            self.context,
            self.peer,
            self.tag,
            self.source,
            self.got_tag,
            self.cause,
            self.flags,
        ), self.place = (fields, place)
        if not self.done and self.kind not in (EVENT, ACK):
            self.cause = 0  # Killed while it wrote this record.
        if self.kind == RECEIVE and self.flags & CLAIMED and self.cause and not self.theirs:
            self.kind = PROBE  # It found nothing.
        if self.flags & BUFFERED and not self.cause:
            self.aux, self.done = self.done, 0  # Only a flush makes it a success.

    life = property(lambda self: self.place >> 32)
    ok = property(lambda self: self.done and not self.cause)
    asked = property(
        lambda self: self.aux or self.post if self.flags & CLAIMED else self.post
    )  # When it was given a buffer.


def read(path, life=0):
    ops, base = [], life << 32
    with open(path, "rb") as file:
        while chunk := [
            Op(f, base + i)
            for i, f in enumerate(struct.iter_unpack("3q5Q7hH", file.read(80 * 4096)))
            if f[0]
        ]:
            ops += chunk
            base += 4096
    return ops


def load(folder):
    ops = []
    for path in sorted(glob.glob(f"{folder}/life-*"), key=lambda path: int(path.rsplit("-")[-1])):
        mine = read(path, int(path.rsplit("-")[-1]))
        rank = next((op.peer for op in mine if op.kind == BORN), None)
        for op in mine:
            op.rank = rank
        if rank is not None:
            ops += [
                op for op in mine if not (op.flags & BUFFERED and CAUSE[op.cause] == "try_again")
            ]
    return json.load(open(f"{folder}/run.json")), ops, read(f"{folder}/stalls")


def describe(op, start):
    t = lambda time: f"{(time - start) / S:.4f}" if time else "-"
    return (
        f"rank {op.rank} life {op.life} ({op.mine % 65521:x}) {KIND[op.kind]} peer {op.peer} ({op.theirs % 65521:x}) from {op.source} "
        f"context {op.context} tag {op.tag} id {op.id:x} {op.length if op.kind != COLLECTIVE else bin(op.aux)} B flags {op.flags:#x} "
        f"post {t(op.post)} {f'aux {t(op.aux)} ' * (op.kind == RECEIVE and op.aux > S)}{f'{op.aux} in a run ' * (op.kind <= RECEIVE and 0 < op.aux < S)}pending {t(op.pending)} done {t(op.done)} {CAUSE[op.cause]}"
    )


class Timeline:
    """The faults of one run, and the violations that rules find beside them."""

    def __init__(self, run, ops):
        self.run, self.faults, self.start = (
            run,
            copy.deepcopy(run["faults"]),
            min(op.post for op in ops),
        )
        self.violations, self.apart, self.judged, self.times = (
            [],
            collections.Counter(),
            collections.Counter(),
            table(),
        )
        self.findings = []  # The rule and the operations of each violation that has any.
        self.ranks = range(run["machines"] * run["ranks_per_machine"])
        for f in self.faults:
            f["links"] = {frozenset(link) for link in f["links"]}
        self.pauses = sorted(
            (f for f in self.faults if f["kind"].startswith(("stop", "stutter"))),
            key=lambda f: f["begin"],
        )
        for note in run["notes"]:
            self.violations.append(
                ("failure", "a crash" if note.startswith("a crash") else "no recovery", note)
            )

    def machine(self, rank):
        return rank // self.run["ranks_per_machine"]

    def touches(self, f, a, b):
        return (
            a in f["ranks"]
            or b in f["ranks"]
            or frozenset((self.machine(a), self.machine(b))) in f["links"]
        )

    def touching(self, a, b, begin, end, grace=0):
        return [
            f
            for f in self.faults
            if f["begin"] <= end and begin <= f["healed"] + grace and self.touches(f, a, b)
        ]

    def unsettled(self, a, b, begin, end):
        """The faults between two ranks that may be felt from `begin` to `end`."""
        return [
            f
            for f in self.faults
            if f["begin"] <= end
            and begin < max(f["settled"], f["healed"] + 5 * S)
            and self.touches(f, a, b)
        ]

    def deadline(self, rank, begin):
        """5 s, or half a second after a pause of its own in which those end."""
        due = begin + 5 * S
        for f in self.pauses:
            if rank in f["ranks"] and f["begin"] <= due <= f["healed"] + S // 2:
                due = f["healed"] + S // 2
        return due

    def circumstance(self, op):
        """Sorts the violations whose operation was held up by a known limit. They count all the same."""
        peer = op.peer if op.peer >= 0 else op.source
        end = max(op.pending, op.done)
        held = self.touching(op.rank, peer, op.post, end) if end > op.post + S else []
        names = dict(slow_page="a stuck page", slow_pages="slow pages", loss="packet loss", damage="damaged bytes")
        return "".join(sorted({f" [{names[f['kind']]}]" for f in held if f["kind"] in names}))

    def flag(self, promise, rule, *ops):
        t = lambda time: f"{(time - self.start) / S:.4f}" if time else "-"
        near = [
            f"{f['kind']} {f['ranks'] or sorted(map(sorted, f['links']))} {t(f['begin'])}..{t(f['healed'])}"
            for f in self.faults
            if f["begin"]
            < max(ops[0].done, ops[0].pending, ops[0].post) + 9 * S * (ops[0].kind == SEND)
            and ops[0].post < f["settled"]
        ]
        self.findings.append((rule, ops))
        self.violations.append(
            (
                promise,
                rule + self.circumstance(ops[0]),
                "".join("\n    " + describe(op, self.start) for op in ops)
                + f"\n    near {near[-5:]}",
            )
        )

    def excuse(self, op, faults, excuses=None, note=""):
        """An error needs a cause."""
        if any(f["hard"] for f in (faults if excuses is None else excuses)):
            return
        if sum(f["several"] and not is_leave(f) for f in faults) > 1:
            self.apart["errors after short faults that add up"] += 1
        else:
            self.flag(
                "failure",
                "error without cause"
                + f" in a {'claim' if op.kind == ATTEMPT else KIND[op.kind]}" * (op.kind > PROBE or op.kind == LEFT)
                + "".join(f" ({f['kind']})" for f in faults[-1:])
                + note,
                op,
            )


class Plant:
    """The edits that make one violation. They wait until `applied`, so each is chosen from the true record."""

    def __init__(self, rule):
        self.rule, self.changes, self.added, self.removed = rule, [], [], []

    def is_named_by(self, ops):
        """Whether a violation is about an edited operation, or about the message or step of a removed one."""
        edited = [op for op, _ in self.changes if isinstance(op, Op)]
        edited += [op for op, _ in self.added] + self.removed
        return any(op is x for op in ops for x in edited) or any(
            op.id == x.id for op in ops for x in self.removed
        )


@contextlib.contextmanager
def applied(plants, ops):
    """Gives the record with those plants in it, and restores it afterwards."""
    undo, ahead = [], table()
    for target, fields in (change for plant in plants for change in plant.changes):
        is_op = isinstance(target, Op)
        put = target.__setattr__ if is_op else target.__setitem__
        for name, value in fields.items():
            undo.append((put, name, getattr(target, name) if is_op else target[name]))
            put(name, value)
    for op, successor in (added for plant in plants for added in plant.added):
        ahead[successor].append(op)
    removed, edited = {op for plant in plants for op in plant.removed}, []
    for op in ops:
        edited += ahead.get(op, ())
        if op not in removed:
            edited.append(op)
    yield edited + ahead[None]
    for put, name, value in reversed(undo):
        put(name, value)


class Planter:
    """Collects the plants that a record has the stuff for, and tries the rules on them."""

    def __init__(self):
        self.plants, self.current = [], None

    @contextlib.contextmanager
    def plant(self, rule):
        self.current = Plant(rule)
        with contextlib.suppress(StopIteration):
            yield
            self.plants.append(self.current)

    def change(self, target, **fields):
        """Of an operation or a fault."""
        self.current.changes.append((target, fields))

    def add(self, original, ahead_of=None, **fields):
        """A copy, by default at the record's end."""
        self.current.added.append((op := copy.copy(original), ahead_of))
        self.change(op, **fields)

    def remove(self, op):
        self.current.removed.append(op)

    def outcome(self, before, ops, stalls):
        """The rules that were tried, and those of them that missed their violation.
        One plant can take away what another rests on, so one that isn't found among all is judged alone."""
        key = lambda rule, named: (rule, *map(id, named))
        old = {key(*finding) for finding in before.findings}

        def missed(plants):
            with applied(plants, ops) as edited:
                after = type(before)(before.run, edited, stalls)
            new = [finding for finding in after.findings if key(*finding) not in old]
            return [
                plant
                for plant in plants
                if not any(
                    rule.startswith(plant.rule) and plant.is_named_by(named) for rule, named in new
                )
            ]

        return [plant.rule for plant in self.plants], [
            plant.rule for plant in missed(self.plants) if missed([plant])
        ]

#!/usr/bin/env python3
"""check.py FOLDER [RULE]: holds a kept record against each promise, and proves on it that each rule can fail.
check.py FOLDER --show RANK,... PEER,... FROM TO: prints what those ranks saw of those peers between two times."""
import collections
import gc
import json
import sys

sys.dont_write_bytecode = True
import borders
import endpoint_plants
import feature_rules
import rank_plants
import rerun_rules
import team_rules
import thread_rules
from endpoint_rules import EndpointRules
from mpi_rules import MpiRules
from rank_rules import RankRules
from record import ACK, ADD, CANCELLED, CLAIMED, COLLECTIVE, DROPPED, EXCHANGE, FLUSH, GROWN, KIND
from record import LEFT, LOSSES, MS, PROBE, PROMISES, READ, RECEIVE, S, SEND, SWAP, TRUNCATED
from record import AGREED, ATTEMPT, BAD_BUFFER, SAVED, STARTED, SUCCESSOR, WITHDRAW, describe, load

CHECKS = dict(
    ranks=(RankRules, rank_plants.selftest),
    endpoints=(EndpointRules, endpoint_plants.selftest),
    mpi=(MpiRules, endpoint_plants.selftest),
    team=(team_rules.TeamRules, team_rules.selftest),
    threads=(thread_rules.ThreadRules, thread_rules.selftest),
    rerun=(rerun_rules.RerunRules, rerun_rules.selftest),
)


def report(folder, only=None):
    gc.disable()
    run, ops, stalls = load(folder)
    judge, selftest = CHECKS[run["workload"]]
    check, rules = judge(run, ops, stalls), collections.Counter()
    features = feature_rules.FeatureRules(run, ops, stalls)
    check.violations += features.violations
    check.judged.update(features.judged)
    for promise, rule, text in check.violations:
        rules[rule] += 1
        if rules[rule] <= (3 if not only else 40 * rule.startswith(only)):
            print(f"VIOLATION {promise}: {rule}: {text}")
    if only:
        return 0
    for key, times in sorted(check.times.items()):
        print(
            *key[:2],
            *["(at the victim)"] * (key[2:] == (True,)),
            f"slowest {max(t for _, t in times) / MS:.1f} ms of {len(times)}",
        )
    slowest = lambda what: round(
        max(
            [t for key, times in check.times.items() if key[0] == what for _, t in times], default=0
        )
        / S,
        3,
    )
    counts = {
        KIND[kind]: len(check.of[kind])
        for kind in (
            SEND,
            RECEIVE,
            READ,
            ADD,
            PROBE,
            FLUSH,
            COLLECTIVE,
            WITHDRAW,
            LEFT,
            SWAP,
            EXCHANGE,
            GROWN,
            ATTEMPT,
            SUCCESSOR,
            BAD_BUFFER,
            STARTED,
            SAVED,
            AGREED,
        )
        if check.of[kind]
    }
    check.judged.update(
        {
            name: sum(bool(r.flags & flag) for r in check.of[RECEIVE])
            for name, flag in dict(
                claims=CLAIMED, cancels=CANCELLED, truncations=TRUNCATED, discarded=DROPPED
            ).items()
        }
    )
    check.judged.update(
        {
            "give-ups": sum(bool(op.flags & DROPPED) for op in check.of[ACK]),
            "drains": len(run["drains"]),
            "drains that needed over 1.2 s": run["long_drains"],
            "seconds of polling on lent cores": round(sum(run["polled"].values())),
            "changes of address": sum(f.get("moved", 0) for f in run["faults"]),
            "slow pages": sum(f.get("slow_pages", 0) for f in run["faults"]),
            "damaged packets": sum(f.get("damaged", 0) for f in run["faults"]),
            "faults in mid-copy": sum(f.get("mid_copy", 0) for f in run["faults"]),
            "failed collectives": sum(bool(op.cause) for op in check.of[COLLECTIVE]),
        }
    )
    summary = dict(
        seed=run["seed"],
        faults=len(run["faults"]),
        fault_kinds=collections.Counter(f["kind"] for f in run["faults"]),
        operations=sum(counts.values()),
        by_kind=counts,
        judged=+check.judged,
        errors=sum(op.cause in LOSSES for op in check.ops),
        gigabytes=round(sum(r.length for r in check.got.values()) / 1e9, 1),
        violations={p: sum(v[0] == p for v in check.violations) for p in PROMISES},
        rules=rules,
        apart=check.apart,
        slowest_error_s=slowest("error"),
        slowest_leave_s=slowest("leave"),
        host_stalls=len(stalls),
    )
    summary["planted"], summary["planted_missed"] = selftest(run, ops, stalls, check)
    planted, missed = feature_rules.selftest(run, ops, stalls, features)
    summary["planted"] += planted
    summary["planted_missed"] += missed + borders.misjudged()
    print(json.dumps(summary))
    return int(bool(check.violations or summary["planted_missed"]))


def show(folder, ranks, peers, begin, end):
    run, ops, _ = load(folder)
    start, numbers = min(op.post for op in ops), lambda text: set(map(int, text.split(",")))
    inside = lambda time: float(begin) <= (time - start) / S <= float(end)
    for f in run["faults"]:
        if (f["begin"] - start) / S < float(end) and float(begin) < (f["settled"] - start) / S:
            print(
                "fault",
                f["kind"],
                f["ranks"],
                f["links"],
                *(
                    f"{name} {(f[name] - start) / S:.4f}"
                    for name in ("begin", "applied", "healing", "healed", "woken")
                    if name in f
                ),
            )
    ranks, peers = numbers(ranks), numbers(peers) | {-2}
    for op in sorted(
        (
            op
            for op in ops
            if op.rank in ranks
            and (op.peer in peers or op.source in peers - {-2})
            and (inside(op.post) or inside(op.done))
        ),
        key=lambda op: op.post,
    ):
        print(describe(op, start))


if __name__ == "__main__":
    sys.exit(show(sys.argv[1], *sys.argv[3:]) if "--show" in sys.argv else report(*sys.argv[1:]))

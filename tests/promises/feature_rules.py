"""The rules for what the runner itself has seen of cores, engines, rings and cards, and the violations that show that each can fail.
They hold for any workload, and make sure that a run has used the feature that it is meant to check."""
from record import BORN, Planter, Timeline

# What the runner must never see.
FORBIDDEN = ["a rank ran on another machine's core", "two ranks stayed on one core"]


def needed(run):
    """What the runner must have counted in that run, and the rule that a count of 0 breaks. A small budget has no room for rings."""
    threads = (run["workload"] == "threads" or run["threads"]) and run["ranks_per_machine"] > 1 and not run["unexpected"]
    return (
        [("changes of core", "no rank changed cores")] * run["stolen"]
        + [("agents seen with several engines", "no agent had several engines")] * bool(run["engines"])
        + [("ranks seen with rings for single contexts", "no context had a ring of its own")] * threads
        + [("megabytes on further cards", "no block took a further card")] * (run["cards"] > 1 and run["workload"] == "ranks")
    )


class FeatureRules(Timeline):
    def __init__(self, run, ops, stalls):
        super().__init__(dict(run, notes=[]), ops)
        self.anybody, seen = next(op for op in ops if op.kind == BORN), run["seen"]
        self.judged.update(seen)
        for count, rule in needed(run):
            if not seen.get(count):
                self.flag("limits", rule, self.anybody)
        for rule in FORBIDDEN:
            if seen.get(rule):
                self.flag("limits", rule, self.anybody)


def selftest(run, ops, stalls, before):
    planter, seen = Planter(), run["seen"]
    for count, rule in needed(run):
        if seen.get(count):
            with planter.plant(rule):
                planter.change(seen, **{count: 0}), planter.change(before.anybody)
    for rule in FORBIDDEN:
        if run["stolen"] and not seen.setdefault(rule, 0):
            with planter.plant(rule):
                planter.change(seen, **{rule: 1}), planter.change(before.anybody)
    return planter.outcome(before, ops, stalls)

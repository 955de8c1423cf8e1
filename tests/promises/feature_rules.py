"""The rules for what the runner itself has seen of cores, engines and cards, and the violations that show that each can fail.
They hold for any workload, and make sure that a run has used the feature that it is meant to check."""
from record import BORN, Planter, Timeline

# What the runner counts, and the rule that a count of 0 breaks in a run with that option.
NEEDED = {
    "changes of core": ("stolen", "no rank changed cores"),
    "agents seen with several engines": ("engines", "no agent had several engines"),
}
# What it must never see.
FORBIDDEN = ["a rank ran on another machine's core", "two ranks stayed on one core"]


class FeatureRules(Timeline):
    def __init__(self, run, ops, stalls):
        super().__init__(dict(run, notes=[]), ops)
        self.anybody, seen = next(op for op in ops if op.kind == BORN), run["seen"]
        self.judged.update(seen)
        for count, (option, rule) in NEEDED.items():
            if run[option] and not seen.get(count):
                self.flag("limits", rule, self.anybody)
        for rule in FORBIDDEN:
            if seen.get(rule):
                self.flag("limits", rule, self.anybody)


def selftest(run, ops, stalls, before):
    planter, seen = Planter(), run["seen"]
    for count, (option, rule) in NEEDED.items():
        if run[option] and seen.get(count):
            with planter.plant(rule):
                planter.change(seen, **{count: 0}), planter.change(before.anybody)
    for rule in FORBIDDEN:
        if run["stolen"] and not seen.setdefault(rule, 0):
            with planter.plant(rule):
                planter.change(seen, **{rule: 1}), planter.change(before.anybody)
    return planter.outcome(before, ops, stalls)

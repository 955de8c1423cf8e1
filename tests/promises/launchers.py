#!/usr/bin/env python3
"""Ends jobs in many ways while their ranks talk and print, and holds the launchers' statuses and output to docs/running.md."""
import argparse, collections, concurrent.futures, copy, json, os, random, re, shutil, signal, subprocess, sys, tempfile, time

sys.dont_write_bytecode = True
from job import Job
from programs import compiled

PROCESS, AGENT, STARTS, KNOWS_OF_RESTART, STATUS, LEAVES_FIRST, SAVED, LINES = range(
    8
)  # Words of talker.cpp's Talker.
TAILS, GRACE, SLACK = LINES + 4, 3, 7
RANK_FAILURES = ["exit", "leave_and_exit", "kill_rank"]
ANYWHERE = RANK_FAILURES + ["nothing", "kill_agent", "signal_launcher", "kill_launcher"]
ENDINGS = {
    False: ANYWHERE + ["suspend"],
    True: ANYWHERE + ["reset", "short_cut", "power_off", "freeze"],
}  # By whether the machines are real.
PLANS = [
    (real, ending, policy)
    for real in ENDINGS
    for ending in ENDINGS[real]
    for policy in ("stop", "continue", "restart")
    if policy == "stop" or ending not in ("signal_launcher", "kill_launcher", "freeze", "suspend")
]


class Play(Job):
    """One job of three machines, and what became of it."""

    def __init__(self, options, folder, seed):
        super().__init__(options, folder)
        self.prefix, self.dice = f"{self.prefix}-{seed % 1000}", random.Random(seed)
        self.real, self.ending, self.policy = PLANS[seed % len(PLANS)]
        self.victim = self.dice.randrange(len(self.machines) * self.per)
        self.home = self.victim // self.per * self.real  # The launcher of the victim.
        self.expected, self.ended = 0, {}

    def word(self, rank, field):
        return 1 + 16 * rank + field

    def start(self, m):
        place = f"--machine-index {m} --meet {self.address(0)}:7000" * self.real
        os.mkdir(f"{self.folder}/shm-{m}")
        command = (
            f"mount --bind {self.folder}/shm-{m} /dev/shm && exec {self.options.build}/bin/orrery run --machines {len(self.machines)} "
            f"--ranks-per-machine {self.per} {place} --bind none --on-failure {self.policy} -- {self.options.program} {self.folder}"
        )
        self.launchers[m] = subprocess.Popen(
            [*self.inside(m).split(), "unshare", "-m", "sh", "-c", command],
            stdin=subprocess.DEVNULL,
            stdout=open(f"{self.folder}/out-{m}", "w"),
            stderr=open(f"{self.folder}/err-{m}", "w"),
            env={**os.environ, "ORRERY_SECRET": self.secret},
            process_group=0,
            preexec_fn=lambda: [
                signal.signal(number, signal.SIG_DFL)
                for number in (signal.SIGINT, signal.SIGQUIT, signal.SIGHUP)
            ],
        )

    def strike(self):
        dice, launcher = self.dice, self.launchers[self.home]
        arrows = [
            arrow
            for m in self.machines
            if m != self.home
            for arrow in [(m, self.home), (self.home, m)]
        ]
        if self.ending in ("exit", "leave_and_exit"):
            self.board[self.word(self.victim, LEAVES_FIRST)] = self.ending != "exit"
            self.board[self.word(self.victim, STATUS)] = self.expected = dice.randrange(3, 99)
        elif self.ending in ("kill_rank", "kill_agent"):
            number = (
                dice.choice([signal.SIGKILL, signal.SIGALRM])
                if self.ending == "kill_rank"
                else signal.SIGKILL
            )
            self.signal(
                [
                    self.board[
                        self.word(self.victim, PROCESS if self.ending == "kill_rank" else AGENT)
                    ]
                ],
                number,
            )
            self.expected = 128 + number
        elif self.ending == "signal_launcher":
            number = dice.choice([signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT])
            launcher.send_signal(number)
            self.expected = 128 + number
        elif self.ending == "kill_launcher":
            launcher.kill()
        elif self.ending == "suspend":
            launcher.send_signal(signal.SIGTSTP), time.sleep(
                dice.choice([1, 5])
            ), launcher.send_signal(signal.SIGCONT)
        elif self.ending == "reset":
            self.reset(self.home)
        elif self.ending == "short_cut":
            heal = self.drop(arrows)
            time.sleep(1.5), heal()
        elif self.ending == "power_off":
            self.drop(arrows), self.signal(
                self.processes(self.home), signal.SIGSTOP, signal.SIGKILL
            )
        elif self.ending == "freeze":
            self.signal(self.processes(self.home), signal.SIGSTOP)

    def all_ended(self):
        for m, launcher in self.launchers.items():
            if launcher.poll() is not None:
                self.ended.setdefault(m, time.monotonic())
        return all(
            m in self.ended or m == self.home and self.ending == "freeze" for m in self.launchers
        )

    def run(self):
        self.build_network()
        for m in self.machines if self.real else [0]:
            self.start(m)
        ranks = range(len(self.machines) * self.per)
        if not self.wait(lambda: all(self.board[self.word(rank, PROCESS)] for rank in ranks), 60):
            raise RuntimeError(f"no start: see {self.folder}")
        time.sleep(0.5 + self.dice.random())
        self.strike()
        struck, silent = time.monotonic(), self.ending in ("power_off", "freeze")
        must_stop = self.policy == "stop" and bool(
            self.expected or silent or self.ending == "kill_launcher"
        )
        finishes = (
            not must_stop or self.ending == "power_off" and self.dice.random() < 0.5
        )  # The others may be done before they are stopped.
        if finishes:
            self.wait(self.all_ended, 6 if silent else 2)
        self.board[0] = finishes
        self.wait(self.all_ended, 15 * silent + GRACE + SLACK + 10 * finishes)
        spared = [m for m in self.launchers if not (silent and m == self.home)]
        self.wait(lambda: not any(self.processes(m) for m in spared), GRACE + 2)
        launchers = [
            dict(
                machine=m,
                status=self.launchers[m].poll(),
                early=m in self.ended and finishes and self.ended[m] < struck + 1.9,
                left=len(self.processes(m)) + len(os.listdir(f"{self.folder}/shm-{m}")),
                errors=open(f"{self.folder}/err-{m}").read(),
                output=open(f"{self.folder}/out-{m}", errors="replace").read(),
            )
            for m in spared
        ]
        return dict(
            real=self.real,
            ending=self.ending,
            policy=self.policy,
            victim=self.victim,
            home=self.home,
            expected=self.expected,
            per=self.per,
            must_stop=must_stop,
            launchers=launchers,
            ranks=[list(self.board[self.word(rank, 0) : self.word(rank + 1, 0)]) for rank in ranks],
        )


def ranks_of(play, launcher):
    return [
        rank
        for rank in range(len(play["ranks"]))
        if not play["real"] or rank // play["per"] == launcher["machine"]
    ]


def judge_status(play, launcher):
    ending, status, home = play["ending"], launcher["status"], launcher["machine"] == play["home"]
    failed = (
        play["must_stop"]
        or ending == "power_off"
        or ending in RANK_FAILURES
        and play["policy"] == "continue"
    )
    if status is None:
        yield "a launcher did not end"
    elif failed and not status:
        yield "the status 0, though a rank did not end well"
    elif not failed and status and (ending, status) != ("kill_agent", play["expected"]):
        yield "a status other than 0, though every rank ended well"
    elif failed and home and play["expected"] and status != play["expected"]:
        yield "not the status of the first failure"
    if (
        failed
        and home
        and ending in RANK_FAILURES
        and not re.search(f"rank {play['victim']}\\b", launcher["errors"])
    ):
        yield "the rank that failed is not named"
    if launcher["early"] and not play["must_stop"]:
        yield "a job that should carry on was stopped"
    if launcher["left"] and status is not None:
        yield "a process or file was left"
    if (
        ending == "signal_launcher"
        and home
        and not all(play["ranks"][rank][SAVED] for rank in ranks_of(play, launcher))
    ):
        yield "a rank got no grace"


def judge_output(play, launcher):
    if (
        launcher["status"] is None
        or play["ending"] == "kill_launcher"
        and launcher["machine"] == play["home"]
    ):
        return
    lines, tails, cut_short = collections.Counter(), set(), set()
    for text in launcher["output"].splitlines():
        if match := re.fullmatch(r"line (\d+) (\d) (\d+) (\d+) ([a-z]*)", text):
            rank, start, number, length = map(int, match.groups()[:4])
            whole = match[5] == chr(ord("a") + rank % 26) * length
            if whole and number != lines[rank, start]:
                yield "a line is missing, repeated or out of order"
            if whole:
                lines[rank, start] = number + 1
            else:
                cut_short.add(text)
        elif match := re.fullmatch(r"tail (\d+) (\d) end", text):
            tails.add((int(match[1]), int(match[2])))
        else:
            cut_short.add(text)
    words = [
        (rank, start, play["ranks"][rank])
        for rank in ranks_of(play, launcher)
        for start in range(play["ranks"][rank][STARTS])
    ]
    killed = sum(
        not own[TAILS + start] for _, start, own in words
    )  # Each of them may have been in mid-line.
    if len(cut_short) > killed or any(
        len(re.findall("line |tail ", text)) > 1 for text in cut_short
    ):
        yield "a line is not whole"
    elif any(
        lines[rank, start] < own[LINES + start] or own[TAILS + start] and (rank, start) not in tails
        for rank, start, own in words
    ):
        yield "output was lost"


def judge(play):
    found = {
        rule
        for launcher in play["launchers"]
        for rules in (judge_status, judge_output)
        for rule in rules(play, launcher)
    }
    restarts = play["policy"] == "restart" and play["ending"] in RANK_FAILURES
    for rank, own in enumerate(play["ranks"]):
        again = restarts and rank == play["victim"]
        if (own[STARTS], own[KNOWS_OF_RESTART]) != (1 + again, again):
            found.add("a rank was restarted wrongly, or not at all")
    return found


def plants(play):
    """Each rule, with what breaks it at the victim's launcher of a copy of this play."""
    text = lambda change: lambda launcher, _: launcher.update(output=change(launcher["output"]))
    fields = lambda **values: lambda launcher, _: launcher.update(values)
    yield "a launcher did not end", fields(status=None)
    yield "a process or file was left", fields(left=1)
    yield "a rank was restarted wrongly, or not at all", lambda _, ranks: ranks[0].__setitem__(
        STARTS, 4
    )
    if play["ending"] == "nothing":
        yield "a status other than 0, though every rank ended well", fields(status=1)
        yield "a job that should carry on was stopped", fields(early=True)
        yield "a line is missing, repeated or out of order", text(
            lambda output: output.split("\n", 1)[1]
        )
        yield "a line is not whole", text(lambda output: output.replace("\n", "", 1))
        yield "output was lost", text(lambda output: "")
    if play["ending"] == "exit" and play["policy"] != "restart":
        yield "the status 0, though a rank did not end well", fields(status=0)
        yield "not the status of the first failure", fields(status=1)
        yield "the rank that failed is not named", fields(errors="")
    if play["ending"] == "signal_launcher":
        yield "a rank got no grace", lambda _, ranks: ranks[play["victim"]].__setitem__(SAVED, 0)


def selftest(play):
    for rule, spoil in plants(play):
        spoilt = copy.deepcopy(play)
        for launcher in spoilt["launchers"]:
            if launcher["machine"] == play["home"] and launcher["status"] is not None:
                spoil(launcher, spoilt["ranks"])
                yield rule, rule in judge(spoilt)


def check(options, seed):
    folder = tempfile.mkdtemp(prefix=f"launchers-{seed}-")
    job = Play(options, folder, seed)
    try:
        play = job.run()
    finally:
        job.clean()
    found = sorted(judge(play))
    for rule in found:
        print(
            f"VIOLATION {rule}: seed {seed}, {play['ending']} at rank {play['victim']} under {play['policy']} on {'real' if play['real'] else 'simulated'} "
            f"machines, statuses {[launcher['status'] for launcher in play['launchers']]}, {folder}",
            flush=True,
        )
    if not found:
        shutil.rmtree(folder)
    return play["ending"], found, list(selftest(play))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout")
    parser.add_argument("--seed", type=int, default=1, help="the first")
    parser.add_argument(
        "--plays", type=int, default=len(PLANS), help="by default, each ending under each policy"
    )
    parser.add_argument("--jobs", type=int, default=2, help="side by side")
    parser.set_defaults(machines=3, ranks_per_machine=2, mbit=0, sanitize=None)
    options = parser.parse_args()
    options.build = os.path.abspath(f"{options.checkout}/build/release")
    options.program = compiled("talker", options)
    with concurrent.futures.ProcessPoolExecutor(options.jobs) as pool:
        results = list(
            pool.map(
                check, [options] * options.plays, range(options.seed, options.seed + options.plays)
            )
        )
    rules, planted = collections.Counter(rule for _, found, _ in results for rule in found), [
        x for *_, tried in results for x in tried
    ]
    missed = sorted({rule for rule, seen in planted if not seen})
    print(
        json.dumps(
            dict(
                seed=options.seed,
                fault_kinds=collections.Counter(ending for ending, *_ in results),
                violations=dict(launchers=sum(rules.values())),
                rules=rules,
                planted=sorted({rule for rule, _ in planted}),
                planted_missed=missed,
            )
        )
    )
    sys.exit(bool(rules or missed))


if __name__ == "__main__":
    main()

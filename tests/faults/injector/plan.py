"""What a job is, and which faults it suffers. A round is a list of faults that begin together."""

from dataclasses import dataclass, field

MACHINES = 4
RANKS_PER_MACHINE = 2
# Long enough that an error is owed, with time to see one that comes late.
LASTING = 7


@dataclass
class Plan:
    """Each fault in `rounds` still lacks its first argument, the job."""

    name: str
    rounds: list
    machines: int = MACHINES
    ranks_per_machine: int = RANKS_PER_MACHINE
    client_options: list = field(default_factory=list)
    settings: dict = field(default_factory=dict)
    least_seconds: float = 0
    # No rank writes to a stranger until the first fault has begun.
    strangers_late: bool = False
    # The ranks begin to wind down as the first round begins. If that round kills an agent, each
    # then probes all others, so no two machines stay strangers.
    ends_with_first_round: bool = False
    # It wants the whole host, so it runs after the others.
    alone: bool = False
    # Each machine has its own share of the cores.
    pinned: bool = False
    # Without them, that share is at most one core for each rank.
    spare_cores: bool = True
    # It is confined to this many cores, which no other job may use meanwhile.
    confined_to: int = 0
    # About how many cores it needs at its busiest. Jobs run side by side while there are enough.
    appetite: float = 2

    @property
    def stretch(self):
        """Its error deadline, as a multiple of the usual one."""
        return int(self.settings.get("ORRERY_ERROR_DEADLINE", 5)) / 5


def fault(kind, *arguments, delay=0, **options):
    def make(job):
        made = kind(job, *arguments, **options)
        made.delay = delay
        return made

    return make

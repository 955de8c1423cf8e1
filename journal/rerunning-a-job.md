# Rerunning a job

## The problem

A team recovers only a program that was written for one. An MPI program that lost a machine ended, and somebody had to start it again from its restart files.
To do that unattended, the launchers must agree on who goes on, without machine 0, and never on both sides of a cut.

## Who agrees

| Option | Verdict (argued, not measured) |
|---|---|
| The hub decides | It dies with machine 0. |
| A consensus of the launchers' own | A second Paxos, with its own failure detector, relays for hundreds of machines, and a way back for a machine that has forgotten all. |
| `team/protocol`'s proposer over the launchers' links | Its value is a view, with slots, copies and a planner, and the links all lead to machine 0. It would need a new host and a new detector. |
| **A team, with one rank on each machine** | Chosen. Quorum, forgetful members, partial cuts, `--rejoin` and suspension are those of any team, and are simulated already. |

So the user's launcher runs a job under `recover` whose ranks are **stewards**, and each attempt is an ordinary job under `stop` that they start. Simulated and real machines take the same path.
The price is three more processes on each machine, one of them a second agent that mostly sleeps, and that output passes through two launchers.
At four calls a second, a steward and its agent took 1.8% of a core in a job of 32 machines, which is why they now make two.

Every steward has a slot, spares too. Had the spares been the team's, the team would have chosen who works, and it can't see an attempt's pace.
The stewards allgather a record twice a second, and four times between attempts, and all apply one function to it (`roll.cpp`). A rank's death needs no new generation.

## Fencing

Stopping at each revocation would let a lost spare end the attempt. So a steward has a lease of the error deadline and 2 s, which outlasts finding a loss and forming the next generation, and kills its ranks when that runs out.
It counts from the start of the call *before* its last successful one: a steward that was paused can finish a call long after the others have entered it. The others wait for the lease and half a second.
An attempt that lacks a machine gets no further lease, so its grace ends there too. A killed machine costs as long as a silent one, since a reset may come from a firewall.

A steward that has slept for half a lease keeps its ranks until its roll call fails, or a job that was suspended as a whole would lose its attempt.

## What failed

- A team admits a returning process only at a checkpoint, and the stewards save none. So the voters only shrank: of three machines, one paused and came back, and when another was then cut off, the job stood until that cut healed (12.1 s). Empty checkpoints would have
  ended the job when one copyset died. A stateless team now admits at once.
- At first every generation granted leases, so a second one soon after a loss began the wait anew. On a host with a load of 170, attempts began after up to 11.3 s, which is a detection and a lease.
  That run kept no record of its generations, so the cause is inferred; it was seen directly with a deadline of 1 s.
- After Ctrl-C, one machine's order to stop could overtake another's SIGINT, whose ranks then got SIGTERM. The order now carries the signal.

## Figures

On three cores of a busy host, with machines in network namespaces. From the fault until every rank of the next attempt is past `MPI_Init`:

| Fault | Seconds |
|---|---|
| A rank is killed | 0.4 to 1.0 |
| A machine loses power, is frozen or is cut off (the plan `reruns`) | 7.9 to 8.8 |
| SWIFT on three machines and a spare; machine 0 loses power | 8.1 |

## Not done

- A machine on which ranks keep crashing is not avoided. A spare's pace is unknown until it has worked.
- An abort ends only the attempt, since MPI's default handler aborts on a loss too.
- If a machine is lost between the program's success and the stewards' finish, and no spare is left, the status is 1.
- **500 launchers have not been shown.** On three shared cores, the stewards of 500 simulated machines never formed their team, and took minutes to end. Of two runs of 100, one recovered in 10.7 s, and one found no
  quorum, as in the open case `crowded-host-ends-a-large-team`.
- A steward that misses a generation counts a whole lease from then, unless every founder is there. A machine that rejoins just after a loss can so double the wait.

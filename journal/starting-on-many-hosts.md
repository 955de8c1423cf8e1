# Starting on many hosts

A team had to run one command on each host, with an index, a meeting address and a secret. `--hosts` now does that for them, and adds no
policy: what a lost host means is still for the launchers and agents to decide.

## A tree, or one connection for each host

A tree starts in logarithmic time. But a relay that is lost takes the output, the signals and the status of its subtree along, so it needs
re-parenting and replay, and it needs keys between the hosts, which many sites don't have. That was argued, and no tree was built.

One connection for each host has no relay to lose. 64 are dialled at once. It was measured with `printenv` as the program, and with the ssh clients, one
sshd and all the machines on the same three cores of a loaded host, at idle priority, under `--error-deadline 60`. Each figure is one run.

| Hosts | From start to exit |
|---|---|
| 10 | 1.0 s |
| 120 | 8.5 s |
| 250 | 22 s |

About 0.1 s of processor time for each host is ssh's key exchange, and each client keeps 1.4 MB. A run of 250 in which rank 0 also started 250 processes
to read that figure took 113 s, as the three cores were then swamped. A quiet connection costs the command's host under 1 ms a second.
Some thousands of hosts would want a tree, or one `srun` for all. Under Slurm each node is a step of its own, so that a node's failure ends no other.

## Briefing a host

The first design (the commit "launch: a first design for many hosts") sent the folder, variables and arguments as typed records to a deputy with an event loop, which relayed all output. It was never wired in.
The second sends a shell script on the standard input, and the deputy is only a parent of the ordinary launcher, with two fewer copies of the output. Nothing
passes through a login shell's quoting but `/bin/sh`. The deputy's few remarks travel on standard error, since ssh's status 255 can't be told from a rank's.
At first the deputy exited right after giving the status, and an ssh whose standard output had lost its reader once dropped it, on a loaded host. That cause was argued, as 40 runs did not repeat it. Now it waits for the command to hang up.

The whole environment is passed on, as by srun and MPICH. Open MPI's `-x` would have been one more list for the user to keep.

Machine 0's deputy names an address and a free port for the meeting, because a host's name may be an alias of the user's ssh.

## Silence

- A deputy that loses its connection kills its launcher with SIGKILL. SIGTERM would end the whole job under `rerun`.
- It waits out a silence for as long as a machine that is cut off waits for the others, so that such a host can return as a spare.
- The command gives a silent host up only when some launcher has ended and no other host speaks. A time-out would end a job that is suspended as a whole.
- Only the command counts signals. At a queue's limit SIGTERM comes both directly and through the command, and a second signal would end the grace.

The two wishes conflict at one point: a job that leaves nothing behind can't outlive its command. The command's host is therefore a single point of failure.

## What is left

- A jump host's `MaxStartups` may refuse some of 64 connections. That gives an error, and ssh's `ControlMaster` avoids it.
- A host that is lost is not dialled again. `--rejoin` brings it back by hand, if the job was given a secret.
- If a host's `orrery-job` or `orrery-machine` alone is stopped for good, the command waits for it until a signal comes, as that launcher would by hand.
- A line that ends in a carriage return is held until its newline.

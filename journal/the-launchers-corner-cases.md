# The launcher's corner cases

These were moved out of [the manual](../docs/launcher.md), in its order, to keep that short. They still hold, and cases in `tests/cases` check most of them.

- A carriage return ends a line only on a terminal. A last line with no newline gets one only if another's text follows.
- Time for which the launcher's own reader holds it up doesn't count. If the rank has failed, or the job stops after it has ended, the filter gets 2 s, or the grace if that is less. The launcher says so when it gives up on one.
- After a signal it is waited for until 5 s past the grace, and after a second one for 1 s.
- The grace covers a rank's whole process group, such as a program behind a wrapper script. Only `orrery` itself counts signals, and those within 50 ms are one, so one signal may go to every process of the job. Agents ignore these four.
- Like any program, `orrery run` itself stops only if its process group has a parent in its session to continue it. A program that a debugger traces runs on, and its operations wait.
- The one gap: if `orrery`, `orrery-job` and a machine's `orrery-machine` all get SIGKILL at once, or the first two while no machine runs, ranks and agents still end, but the ranks' own children and the folder `/dev/shm/orrery-*` may stay.
- A rank that leaves the job may make its peers fail before it has exited itself. So if it fails within 2 s of leaving, the failure dates from the leave, and a stop lets it have those 2 s. Under `stop`, an agent's death dates from its last sign of life, of which it gives four a second.
- An agent's death breaks the world's collectives, also for ranks of its machine that join only afterwards. Those too get [events](../docs/api.md) to acknowledge, as messages for them may have gone with it.
- They then get `restarted` with no `lost` before it, and the old process's messages stay receivable. The successor's messages match only once the event is acknowledged. If that takes over 3 s, the wildcards that they would match fail with `peer_returned`. Wildcards also fail if the machine is lost before the successor has joined. A rank that leaves and ends well fails nobody's. A peer that never heard of the leave, because it is in another job or was cut off, may get `lost` first.
- The agents carry that order too, so it needs no machine 0.
- If both happen, the ranks end at once, and their launchers when that machine is heard again or those 15 s are over, so that a shorter cut changes no status. Machine 0 keeps listening at `--meet`, and a launcher whose connection is reset has 3.5 s to dial again.
- The agents then tell the launchers whether a rank has failed, though not which was first, and a machine that never came back gives the status 1. So may one that has been cut off for 15 s when the job ends. A shorter cut changes no status, and delays an order to stop only until it heals. So launchers exit no sooner than 15 s after a machine has died, unless it has come back.
- If the start that it has replaced still lives, that one's failures no longer count for the job, and it has to be stopped by hand. Stopped clocks can hide the order of two starts. If a launcher or agent then says "start this machine again with --rejoin", stop both and do that.
- With `--listen 0.0.0.0`, the machine meets the job by IPv4 only.
- Blanks around it and a byte-order mark don't count.
- It also looks at a process outside the job whose output is a pipe that a rank holds, and fails the job if that rank then ends without `MPI_Init`. A named pipe, or an earlier step of a pipeline, counts only if two ranks each have their own copy of the program. It leaves alone a program that never calls `MPI_Init`, the ranks of an inner `mpirun`, and whatever a rank runs once it has called `MPI_Init` itself.
- (`MPI_Get_processor_name` differs between simulated machines only for root. Transports and `MPI_COMM_TYPE_SHARED` are right for everyone.)
- Under srun, a join ends the step if another task of its node has ended without joining, since no join could succeed any more. If a machine's first rank can't join, every join fails with its reason. Any other rank that can't is reported as dead, at the latest when it exits. A program may call `Job::join` and `MPI_Init` in either order: the join sets `PMIX_MCA_gds=hash` for that.
- IPv4 before IPv6, and both before what stays within a host, such as `docker0` or a link-local address

## Output, placement and MPI servers

[The manual](../docs/launcher.md) leaves these details out. They still hold.

- If a rank ends well and leaves a process of its group that holds its output, such as a filter, that gets `--grace` seconds after the machine's last rank to finish printing.
- A reader that stalls holds up the ranks that print, and the exit of the job's launchers, but no stop or signal.
- Output that can't be written, as on a full disk, is a failure with the status 1. A reader that has left gives the ranks SIGPIPE.
- An agent that is frozen is killed by its ranks, or else by its launcher. That counts as its death, unless the job is over by then.
- Machines that have rejoined find each other through the other agents, or else by UDP multicast (239.255.0.0/16 or ff15::/16, ports 24576 to 32767, across no router). Where neither works, `--rejoin` one through the other.
- Each simulated machine gets `--cores-per-machine` of the cores that the launcher may use, by default an equal share: 10 for three machines on 32 cores. A core is a physical one with all its threads if there are enough of those for the ranks, and else one thread, with no physical core left idle.
- Ranks are spread evenly over the NUMA nodes, in the order of their numbers. Under a control group's quota of processor time, a machine uses only the spare cores that the quota pays for.
- On a machine with as many cores as ranks, the thread that joins, and those that it starts later, become five steps nicer (ten on a machine of 16 cores or more), unless `ORRERY_GIVE_WAY=off`. The agent takes equal time from each rank, and first from those that wait.
- **Ranks change cores** if one core loses at least 6% more of its time than another, as to a network card or a hypervisor, so that no rank pays for that alone. They stay within a NUMA node, and a calm machine has no moves.
- A wrapper must pass on the rank's environment and leave it its user and the loopback interface. Behind `env -i`, `sudo` or `unshare -n`, an MPI library would take each rank for a job of its own. The launcher looks for such a process from one of its own, `singleton-watch`, kills it if it may, and stops the job with the reason, under any policy. [limits.md](../docs/limits.md) says which processes it can't see.
- The library looks for `orrery-agent` in the `bin` folder beside its own, then on the `PATH`. `ORRERY_AGENT` overrules both.
- That folder and the agent in it must belong to root, to you or to the library's owner.

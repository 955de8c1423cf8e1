# Killing both of the launcher's processes left files and daemons

**How it showed.** `orrery` and `orrery-job` got SIGKILL at once. Twelve children of six ranks ran on, and the folder `/dev/shm/orrery-*` stayed.

**Found by.** The audit of the known limits, by a model.

**Cause.** Each of the two cleaned up only for the other, and the kernel killed the machines' processes with the second.

**Fix.** Once it has a seat, a machine's process gets SIGCONT for its parent's death instead, which also wakes it if it is stopped. It then kills its descendants, removes the folder and exits.
A further process to clean up was argued against, since it could be killed with the rest just as well. So was a sweep at the next start, which can't tell a dead job's folder from that of a job in another container.

That left daemons in 3 of 21 runs on a loaded host. A dying coordinator's sockets close before its children are orphaned, so a machine could stop in order meanwhile, and leave the rest to the dead. It now waits for that moment to pass.

**What is left.** Nobody can clean up if the machines' processes are killed too, or have ended while `orrery-job` still waits for its reader.

**Cost.** A machine's process outlives `orrery-job` by the time that this takes.

**Test.** The case of this name.

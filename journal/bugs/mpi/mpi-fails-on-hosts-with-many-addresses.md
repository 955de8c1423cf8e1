# MPI failed on hosts with many addresses

**How it showed.** Two hosts that met over IPv6 hung, as Open MPI dialled the address that both had on `docker0`.

**Cause.** The launcher knew only IPv4 interfaces, and so named none. Open MPI can also be told only an interface, and sends from its first address.

**Fix.** The launcher knows IPv6 too, and names the agent's family and address. The component in `src/mpi/hook` hides that interface's other addresses. Under `mpirun` and `srun`, an agent prefers any address to a container bridge's.

**Test.** `tests/cases/mpi/mpi-fails-on-hosts-with-many-addresses`.

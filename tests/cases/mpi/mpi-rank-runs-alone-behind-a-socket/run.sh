#!/bin/bash
# Bug: A daemon starts an MPI program for each rank, and relays its output through a socket, as behind `docker run` or `ssh`. Each rank runs as a
#   world of one, and the job ends with 0, as it does under mpirun.
# Found by: the author of the search for singletons, a model.
# Kind: wrong answer
# Takes: a wrapper that passes on neither the rank's environment nor any of its descriptors
# Promise: A correct MPI program gets right answers under `orrery run`. (P1)
# Cause: The launcher follows only pipes, and the other end of a socket may be on another host.
. "$(dirname "$0")/../../lib.sh"
. "$here/../mpi-ranks-run-alone-behind-a-wrapper-that-clears-the-environment/jobs.sh"
# job_behind_a_socket ANSWER: the daemon answers with the program's output if that is empty.
job_behind_a_socket() {
  rm -f "$work/daemon"
  on 0 $clear /usr/bin/python3 -c '
import socket, subprocess, sys
server = socket.socket(socket.AF_UNIX)
server.bind(sys.argv[1] + "/daemon")
server.listen()
for _ in range(4):
    with server.accept()[0] as caller:
        output = subprocess.run([sys.argv[1] + "/mpich", "short"], stdout=subprocess.PIPE).stdout
        caller.sendall(sys.argv[2].encode() or output)
' "$work" "$1" &
  for _ in {1..300}; do [ -S "$work/daemon" ] || sleep 0.1; done
  job -- /usr/bin/python3 -c '
import socket, sys
daemon = socket.socket(socket.AF_UNIX)
daemon.connect(sys.argv[1] + "/daemon")
sys.stdout.write(daemon.makefile().read())
' "$work"
}
job_behind_a_socket served
((status == 0)) || cannot "a sound job, whose service runs a serial MPI tool, failed: $(cat "$work/said")"
job_behind_a_socket ""
((status == 0)) && grep -aq 'in a world of 1$' "$work/said" && broken "the ranks ran alone, and the status was 0"
grep -aq 'as a job of one rank' "$work/said" || cannot "the job failed otherwise: $(cat "$work/said")"
held "no rank ran alone"

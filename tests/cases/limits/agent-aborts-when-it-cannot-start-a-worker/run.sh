#!/bin/bash
# Bug: A job starts well within the user's limit on threads (`ulimit -u`, or a container's pids.max). Then a rank, or any other program of
#   that user, takes the threads that are left. At the machine's first large transfer, which may come at any time, the agent aborts with
#   "terminate called after throwing an instance of 'std::system_error'". Every rank of the machine gets `agent_lost`, all messages that the
#   agent had acknowledged are lost, and by default the job ends. The rank itself coped with the refusal.
# Promise: contract.md: "Bad input from one rank or peer fails that party only", and promise 5. security.md: Orrery "keeps one member's
#   accidents from spreading".
# Cause: src/agent/bulk/copy_workers.cpp:33 starts the copy workers at the first dispatch, with std::jthread, which throws on EAGAIN. Nothing
#   catches that. With spare cores, a further worker is started in the same way for each core on which a rank attaches.
# Fix: Start the workers when the agent starts, which was tried and makes this case pass, and do without a later one that can't be had.
# Control: `run.sh CHECKOUT control` starts 10 threads, and passes.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
threads=5000
[ "${2:-}" = control ] && threads=10

# The limit does not bind root.
user=$(id -u) become=()
if [ "$user" = 0 ]; then
  user=65534 become=(setpriv --reuid 65534 --regid 65534 --clear-groups)
  chmod 755 "$work"
fi
# In a user namespace of its own, the threads of the user's other programs don't count against the limit.
"${become[@]}" unshare --map-current-user true 2> /dev/null && become+=(unshare --map-current-user)
limit=$(($(ps -L -u "$user" --no-headers | wc -l) + 200))
timeout -k 2 60 "${become[@]}" prlimit --nproc=$limit --core=0 "$orrery" run -- "$work/case" $threads > "$work/out" 2>&1
cat "$work/out"
grep -q '^started' "$work/out" || cannot "the job did not start"
grep -q '^block: arrived' "$work/out" && held "the block arrived after the rank had $(grep '^started' "$work/out")"
broken "the block failed after the rank had $(grep '^started' "$work/out"): $(grep -o 'the agent of machine.*)' "$work/out")"

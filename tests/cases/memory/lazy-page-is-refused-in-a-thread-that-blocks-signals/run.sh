#!/bin/bash
# Bug: A sound buffer of 64 B, whose page the program supplies through an unprivileged userfaultfd (UFFD_USER_MODE_ONLY), is refused with `bad_buffer` by send, receive and allreduce, if the thread blocks signals or the program has installed a handler for SIGSEGV after its join. Before 843a74a5 all three succeeded.
# Found by: the independent test of recent fixes, by a model.
# Promise: api.md, Memory: "Any memory works for everything". A call "is refused if any part lacks the right", and the kernel's check only "costs about a microsecond a message".
# Cause: GuardWatch::check asks with a futex and MADV_POPULATE. Both fault in kernel mode, which such a userfaultfd answers with EFAULT, and that is taken for a missing right.
# Control: CONTROL=1 leaves the signals alone.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
modes="mask handler"
[ -z "${CONTROL:-}" ] || modes=neither
for mode in $modes; do
  timeout -k 1 20 "$orrery" run --pmix off --ranks-per-machine 2 -- "$work/case" $mode 2>&1 < /dev/null | sed "s/^/$mode, /"
done > "$work/log"
cat "$work/log"
! grep -q 'no userfaultfd' "$work/log" || lacks "userfaultfd for faults in user mode"
refused=$(grep -c ': bad_buffer' "$work/log") && broken "$refused calls were refused a sound buffer"
(($(grep -c ': success' "$work/log") == 4 * $(wc -w <<< "$modes"))) || cannot "some calls did not succeed"
held "every call took its buffer"

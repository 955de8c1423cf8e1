#!/bin/bash
# Bug: A send of 1 MB or more has failed, and its buffer is used again. What is written there can still reach the receiver's buffer, whose
#   receive fails too.
# Promise: docs/contract.md 3: "After any completion, a failed or cancelled one too, nothing reads or writes that buffer again". The
#   contract's exception for such a read was added later, and this case holds Orrery to the rule without it.
# Cause: The pages are lent to the kernel, which reads them as they land. In the control the message is too short to be lent.
# Fix: See journal/bugs/memory/lent-pages-are-read-after-a-failed-send.md.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"

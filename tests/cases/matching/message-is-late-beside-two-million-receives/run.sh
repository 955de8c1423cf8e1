#!/bin/bash
# Bug: A rank has two million receives posted. The first message for a late one of them takes half a second, and the first loss of any peer holds up the rank's calls too.
# Found by: a reading of the code after a chance failure of agent-frozen-by-a-burst-of-peer-news, by a model.
# Kind: late transfer
# Takes: plain use
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: Receives were indexed only once a message passed them by, or news came, and then all at once under the endpoint's lock. With CONTROL=1 there are 1,000.
. "$(dirname "$0")/../../lib.sh"
native deep.cpp
took=$(timeout 200 "$orrery" run -- "$work/deep" $((${CONTROL:-0} ? 1000 : 2000000)) < /dev/null) || cannot "the job failed"
((took < 100)) || broken "the message took $took ms"
held "the message took $took ms"

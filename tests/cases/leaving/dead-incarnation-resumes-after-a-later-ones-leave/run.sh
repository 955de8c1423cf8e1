#!/bin/bash
# Bug: Behind a cut, a rank's first start dies, a later one leaves, and their agent is replaced. A machine that had no link is told that the first has resumed.
# Promise: docs/contract.md 1: "Every start of a rank is a new incarnation".
# Cause: The new agent's roster said that the slot's tenant had left, but not which start that was.
. "$(dirname "$0")/../../lib.sh"
core_tests 'HiddenStarts.*:MemberFacts.*'

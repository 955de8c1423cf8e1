#!/bin/bash
# Bug: Under FI_SELECTIVE_COMPLETION, short sends with a null context to a receiver over its budget are overtaken by a later send's completion,
#   and fi_close then discards them with no error. With CONTROL=1 the receives are posted first.
# Found by: the independent test of a fix, by a model.
# Promise: docs/provider.md: `fi_close` first delivers "the sends of up to 8 KB that have neither a context nor a completion".
# Cause: They were no injections any more, and `deliver_injections` (src/provider/completions.cpp) waited only for FI_INJECT.
. "$(dirname "$0")/../../lib.sh"
native send.c -lfabric
hosts 2
export FI_PROVIDER_PATH=$build/lib/libfabric
on 1 timeout 60 "$work/send" "$work" receiver > "$work/said" 2> /dev/null &
on 0 timeout 60 "$work/send" "$work" sender &
wait
said=$(cat "$work/said")
[[ $said == *"of 2000 arrived" ]] || cannot "no verdict: $said"
[[ $said == "2000 of"* ]] || broken "$said"
held "$said"

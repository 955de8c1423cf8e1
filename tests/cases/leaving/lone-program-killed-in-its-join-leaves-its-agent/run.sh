#!/usr/bin/env bash
# Bug: A program that was started by itself is killed during its join, or while it opens an endpoint. The agent that it has started stays for two minutes,
#   and holds the program's standard error.
# Promise: src/wire/job_table.hpp: an agent without an owner exits "when its last endpoint is gone".
# Cause: The agent was not told which process it waited for.
. "$(dirname "$0")/../../lib.sh"
native lone.cpp
unset ORRERY_SECRET
# In the agent's place, this kills the program before it can attach.
cat > "$work/agent" << END
#!/bin/sh
echo \$\$ > $work/agent-id
kill -KILL \$(cat $work/program-id)
exec $build/bin/orrery-agent
END
chmod +x "$work/agent"
for way in join open; do
  rm -f "$work/agent-id"
  { ORRERY_AGENT=$work/agent sh -c "echo \$\$ > $work/program-id; exec $work/lone $way"; } 2>&1 | timeout 30 cat > /dev/null
  status=$?
  [ -s "$work/agent-id" ] || cannot "no agent was started"
  ((status == 0)) || { kill -KILL "$(< "$work/agent-id")"; left+=" $way"; }
done
[ -z "${left:-}" ] || broken "the agent was still there 30 s after a death in:$left"
held "both agents exited"

#!/usr/bin/env bash
# Bug: Real machines meet at `--meet first-host:7000`, as in the documents. Machine 0 has Debian's usual line "127.0.1.1 first-host", and the others know
#   that name by an IPv4 and an IPv6 address. The meeting never fills: they say "nobody answers" until their time is up. The same happens with only IPv6.
# Found by: the independent test of the launcher, by a model.
# Kind: false error
# Takes: plain use, on a network with IPv6
# Promise: docs/running.md: "Run the same command once on each machine", and "Machine 0 listens at `--meet`, and the others keep dialling it". (R10)
# Cause: src/launch/acceptor.cpp: for a name that leads to loopback, `open_meeting_point` listens at 0.0.0.0, which is IPv4 only. src/os/socket.cpp:
#   `resolve` keeps only a name's first address, which is the IPv6 one.
# Fix: Listen at [::] for both families, where the host has IPv6. Dial each of a name's addresses in turn.
# Seen: 5 of 5 runs, and the control in 0 of 5.
#   With CONTROL=1 the name has no IPv6 address. With ONLY_IPV6=1 it has no other.
. "$(dirname "$0")/../../lib.sh"
hosts 2
for m in 0 1; do on $m ip address add "fd78::$((m + 1))/64" dev eth0 nodad || cannot "no IPv6"; done
unshare --mount true || cannot "no mount namespaces"
echo '127.0.1.1 first-host' > "$work/hosts-0"
[ -n "${ONLY_IPV6:-}" ] || echo "$(address 0) first-host" >> "$work/hosts-1"
[ -n "${CONTROL:-}" ] || echo 'fd78::1 first-host' >> "$work/hosts-1"
for m in 0 1; do
  on $m unshare --mount sh -c 'mount --bind "$0" /etc/hosts && exec "$@"' "$work/hosts-$m" \
    timeout 30 "$orrery" run --machines 2 --machine-index $m --meet first-host:7000 --meet-timeout 8 -- true &
  launcher[m]=$!
done
for m in 0 1; do wait "${launcher[m]}"; statuses+=($?); done
[ "${statuses[*]}" = "0 0" ] || broken "two machines that reach each other did not meet in 8 s, and ended with ${statuses[*]}"
held "both machines met"

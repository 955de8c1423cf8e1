"""flap.py NET CUT GAP COUNT RESET: cuts host 1 off, and measures the cuts and gaps with datagrams from it. Runs on host 0."""
import socket
import subprocess
import sys
import threading
import time

net, cut, gap, count, reset = sys.argv[1], float(sys.argv[2]), float(sys.argv[3]), int(sys.argv[4]), sys.argv[5]
on_host_1 = ["nsenter", f"--net=/run/netns/{net}-1"]
listener = socket.socket(type=socket.SOCK_DGRAM)
listener.bind(("10.78.0.1", 6999))
sender = subprocess.Popen(on_host_1 + [sys.executable, "-c", """
import socket, time
out = socket.socket(type=socket.SOCK_DGRAM)
while True:
    out.sendto(repr(time.monotonic()).encode(), ("10.78.0.1", 6999))
    time.sleep(0.005)"""])
passed = []


def listen():
    while True:
        passed.append(float(listener.recv(64)))


threading.Thread(target=listen, daemon=True).start()
switch = subprocess.Popen(["ip", "-n", f"{net}-hub", "-batch", "-"], stdin=subprocess.PIPE, text=True, bufsize=1)
time.sleep(0.5)
start = time.monotonic()
for number in range(count):
    switch.stdin.write("link set port1 nomaster\n")
    if reset and number == 0:
        time.sleep(0.6)
        subprocess.run(on_host_1 + "ss -K -t dport ge 7000 and dport lt 7100".split(), capture_output=True)
    length = 1.9 if number == 0 else cut
    time.sleep(max(0, start + length - time.monotonic()))
    switch.stdin.write("link set port1 master switch\n")
    start += length + gap
    time.sleep(max(0, start - time.monotonic()))
sender.kill()
times = sorted(passed)
cuts = [(a, b) for a, b in zip(times, times[1:]) if b - a > 0.4]
longest = max(b - a for a, b in cuts)
shortest = min(later[0] - earlier[1] for earlier, later in zip(cuts, cuts[1:]))
print(f"{len(cuts)} cuts, the longest of {longest:.2f} s, and at least {shortest:.2f} s between them")
sys.exit(longest > 2 or shortest < 0.5)

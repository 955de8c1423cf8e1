import glob, subprocess, sys, time
job = subprocess.Popen(sys.argv[2:], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
def read(agent):
    return {t: int(open(t).read().split()[0]) / 1e6 for t in glob.glob(f"/proc/{agent}/task/*/schedstat")}
steps = int(sys.argv[1])
for line in job.stderr:
    if "agent of machine 0 is process" in line: agent = line.split("process ")[1].split()[0]
    if line.startswith("step") and int(line.split()[1]) == 1: first = read(agent)
    if line.startswith("step") and int(line.split()[1]) == steps + 1: last, said = read(agent), line.split()[4]
used = [(last[t] - first.get(t, 0)) / steps for t in last]
print("cpu all %.0f busiest %.0f step %s rc %d" % (sum(used), max(used), said, job.wait()), end=" | ")

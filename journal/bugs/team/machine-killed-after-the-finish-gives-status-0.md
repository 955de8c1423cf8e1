# A machine that was killed after the finish gave the status 0

**How it showed.** Every rank has heard that the team has finished, and works on. One machine is then killed whole. Its rank's last work is never done, and the job exits with 0. If only that rank is killed, the job exits with 137.

**Found by.** The independent test of teams, by a model.

**Cause.** A lost machine was excused if the team had finished, whichever had come first.

**Why the checks missed it.** The tests killed only a rank after the finish, and a machine only before it.

**Fix.** Each launcher tells the hub whether it has ranks that have heard of the finish and still run. If it ends or is lost in that state, the job fails with the status 1. A machine that dies in the moment between its rank's hearing and its launcher's telling is still excused.

**Cost.** A real machine that is cut off while such ranks run, and stays so until 15 s after the others have ended, fails the job, though they may end well. Nobody else can know.

**Test.** The case of this name.

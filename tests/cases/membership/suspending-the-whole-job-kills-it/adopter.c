// Runs a program that adopts its orphans. The test cluster tracks processes by their parents, so
// this keeps the agent in the step, as a control group does on a real one.
#include <sys/prctl.h>
#include <unistd.h>

int main(int count, char** words) {
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  if (count > 1) execv(words[1], words + 1);
  return 127;
}

/* Prints rows of CSV, each ended with the argument. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char** words) {
  for (int row = 0; count == 2 && row < 50000; ++row) {
    printf("%s,%d,%d%s", getenv("ORRERY_RANK"), row, rand(), words[1]);
    if (row % 200 == 0) usleep(1000);
  }
}

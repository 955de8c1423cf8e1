// usage: ends write|control|read
// Prints 160 MB in pieces of 512 KB, to its two streams in turn, or in the control only to the
// first. Or reads at about 20 MB/s, and says how much there was.
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  static char piece[1 << 19];
  if (!strcmp(argv[1], "read")) {
    long total = 0;
    for (long length; (length = read(0, piece, 1 << 16)) > 0; usleep(length / 22)) total += length;
    return printf("%ld\n", total), 0;
  }
  for (int index = 0; index < sizeof piece; ++index) piece[index] = index % 64 == 63 ? '\n' : 'x';
  for (int turn = 0; turn < 320; ++turn)
    write(strcmp(argv[1], "control") ? 1 + turn % 2 : 1, piece, sizeof piece);
}

// Two ranks meet, and then each waits for a message that the other never sends.
// The survivor of a crash also sends the dead rank a message.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <orrery/orrery.hpp>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** argv) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  const Job job = Job::join().value();
  const Group world = job.world();
  const Rank other{1 - world.rank().value};
  if (!world.barrier()) return 2;

  char heard[64] = {};
  Request receive = world.receive(other, Tag{7}, Bytes{heard, sizeof heard - 1});
  usleep(300'000);
  std::puts("ready");
  while (access(argv[1], F_OK) != 0) usleep(5'000);

  const char confidential[] = "for members only";
  const auto sent =
      world.send(other, Tag{8}, ConstBytes{confidential, sizeof confidential}).wait(8s);
  std::printf("send to the dead rank: %s\n", sent ? "SUCCEEDED" : sent.error().message().c_str());
  const auto got = receive.wait(8s);
  if (got) std::printf("receive from rank %d: SUCCEEDED with '%s'\n", got->peer.value, heard);
  if (!got) std::printf("%s\n", got.error().message().c_str());
}

// Four processes broadcast from member 0. Member 2 computes, and member 3 waits for it.
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <orrery/orrery.hpp>

using namespace orrery;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const Job job = Job::join().value();
  const int member = std::atoi(arguments[1]);
  Address all[4], own = job.address();
  std::ofstream(arguments[1]).write(reinterpret_cast<char*>(&own), sizeof own);
  for (int m = 0; m < 4; ++m) {
    while (!std::ifstream(std::to_string(m)).read(reinterpret_cast<char*>(all + m), sizeof own))
      usleep(10'000);
  }
  const Group group = job.group(Context{1}, all).value();
  std::puts("ready");
  if (member == 2) sleep(8);
  int value = 1;
  if (const auto done = group.broadcast(Rank{0}, std::span{&value, 1}); !done) {
    std::printf("member %d blames %d: %s\n", member, done.error().peer.value,
                done.error().message().c_str());
  }
  pause();
}

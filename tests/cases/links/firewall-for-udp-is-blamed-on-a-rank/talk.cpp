// Two ranks swap a number for 8 s.
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>

int main() {
  const auto job = orrery::Job::join();
  if (!job) return std::puts(job.error().message().c_str()), 1;
  const orrery::Group world = job->world();
  const orrery::Rank other{1 - world.rank().value};
  for (int turn = 0, heard = 0; turn < 80; ++turn, usleep(100000)) {
    orrery::Request requests[] = {world.receive(other, orrery::Tag{1}, std::span{&heard, 1}),
                                  world.send(other, orrery::Tag{1}, std::span{&turn, 1})};
    if (const auto done = orrery::wait_all(requests); !done)
      return std::printf("turn %d: %s\n", turn, done.error().message().c_str()), 1;
  }
}

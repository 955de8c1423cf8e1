// Rank 1 dies, in its join or just after. The others wait for its message.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <orrery/orrery.hpp>

using namespace orrery;

int main() {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  const auto job = Job::join();
  if (!job) return std::puts(job.error().message().c_str()), 1;
  const int self = job->world().rank().value;
  if (self == 1) _exit(1);
  int value = 0;
  const auto got =
      job->world().receive(Rank{1}, Tag{0}, std::span{&value, 1}).wait(std::chrono::seconds(6));
  const bool waits = !got && got.error().cause == Cause::timed_out;
  std::printf("rank %d %s\n", self,
              waits ? "STILL WAITS"
              : got ? "got a message"
                    : got.error().message().c_str());
}

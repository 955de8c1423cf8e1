#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>

using namespace orrery;

int main(int count, char**) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  const bool stops = std::atoi(std::getenv("ORRERY_RANK")) == 1;
  if (stops && count == 1) std::raise(SIGSTOP);
  const Job job = Job::join().value();
  if (stops) return std::raise(SIGSTOP);
  int value = 0;
  const auto got =
      job.world().receive(Rank{1}, Tag{0}, std::span{&value, 1}).wait(std::chrono::seconds(6));
  if (!got)
    std::puts(got.error().cause == Cause::timed_out ? "receive STILL WAITS"
                                                    : got.error().message().c_str());
  return 1;
}

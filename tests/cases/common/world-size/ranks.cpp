#include <cstdio>
#include <orrery/orrery.hpp>

int main() {
  const auto job = orrery::Job::join();
  if (!job) return std::puts(job.error().message().c_str()), 1;
  std::printf("size %d\n", job->world().size());
}

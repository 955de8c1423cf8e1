#include <orrery/orrery.hpp>

int main() {
  using namespace orrery;
  const auto job = Job::join();
  const auto memory = Allocation::create(200 << 20);
  if (!job || !memory) return 2;
  const auto region = job->expose(memory->bytes(), Access::read);
  return job->world().barrier() && region ? 0 : 1;
}

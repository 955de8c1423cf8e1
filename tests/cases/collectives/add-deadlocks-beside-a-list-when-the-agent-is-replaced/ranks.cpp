// Rank 0 waits in `add` while a long list of its reads is unfinished, and its progress thread is in
// a slow operator. A signal's handler then keeps it, as a busy host might, until its agent is
// replaced.
#include <signal.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <orrery/layout.hpp>
#include <vector>

using namespace orrery;

namespace {

pid_t agent = 0;
bool is_control = false;
std::atomic<bool> is_in_operator = false;

void combine_slowly(const void*, const void*, void*, std::size_t, void*) {
  if (agent == 0 || gettid() == getpid()) return;
  for (is_in_operator = true; is_in_operator;) usleep(1000);
}

void be_kept(int /*signal*/) {
  kill(agent, SIGCONT);
  usleep(500'000);
  if (!is_control) kill(agent, SIGKILL);
  sleep(2);
}

}  // namespace

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  is_control = std::getenv("CONTROL") != nullptr;
  Job job = Job::join().value();
  const Group world = job.world();
  int value[] = {0};
  const Operator slow(combine_slowly, sizeof(int), true);
  if (world.rank() == Rank{1}) {
    world.receive(Rank{0}, Tag{0}, {}).wait().value();
    usleep(500'000);
    (void)world.start_allreduce(std::span{value}, std::span{value}, slow).wait();
    return 0;
  }
  int source[] = {1};
  const Region region = job.expose(std::span{source}, Access::read_write).value();
  std::vector<int> results(10'000);
  std::vector<ReadItem> items;
  for (int& result : results) items.push_back({{Rank{0}, region.key()}, {&result, sizeof(int)}});
  const std::vector addresses(3000, job.address());
  const Group growing = job.group(Context{1}, {}).value();

  agent = job.statistics().value().agent_process;
  world.send(Rank{1}, Tag{0}, {}).wait().value();
  Request reduction = world.start_allreduce(std::span{value}, std::span{value}, slow);
  for (int wait = 0; wait < 3000 && !is_in_operator; ++wait) usleep(1000);
  kill(agent, SIGSTOP);
  usleep(50'000);
  Request list = read_many(world, items);
  signal(SIGALRM, be_kept);
  ualarm(200'000, 0);
  std::puts("adding");
  (void)growing.add(addresses);
  is_in_operator = false;
  (void)list.wait();
  std::puts("through");
}

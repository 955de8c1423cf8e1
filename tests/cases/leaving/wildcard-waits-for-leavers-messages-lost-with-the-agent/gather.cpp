// Ranks 1 and 2 each send rank 0 a result, and leave. Rank 0 gathers them later, with wildcards in
// the group of those two. It acknowledges nothing.
#include <signal.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  int value = job.world().rank().value;
  if (value != 0) {
    const bool sent =
        job.world().with_context(Context{1})->send(Rank{0}, Tag{1}, {&value, 4}).wait() &&
        job.leave();
    return std::printf("rank %d %s\n", value, sent ? "sent and left" : "failed"), 0;
  }
  const Rank ranks[] = {{1}, {2}};
  const Group workers = job.world().subgroup(Context{1}, ranks).value();
  // No message has this tag, so each receive ends when its worker has left.
  for (const Rank worker : {Rank{0}, Rank{1}})
    std::ignore = workers.receive(worker, Tag{2}, {}).wait();
  std::this_thread::sleep_for(1500ms);
  if (!std::getenv("CONTROL")) {
    const Incarnation first = job.incarnation();
    kill(job.statistics()->agent_process, SIGKILL);
    while (job.incarnation() == first) std::this_thread::sleep_for(10ms);
  }
  std::this_thread::sleep_for(500ms);
  const auto any = workers.receive(any_source, any_tag, {&value, 4}).wait(8s);
  std::printf("wildcard: %s\n", any ? "success" : name(any.error().cause));
  const auto named = workers.receive(Rank{0}, any_tag, {&value, 4}).wait(1s);
  std::printf("named: %s\n", named ? "success" : name(named.error().cause));
  while (const auto event = job.next_event())
    std::printf("event %d about member %d\n", int(event->change), workers.rank_of(*event).value);
}

// Rank 0 starts a reduction with a slow operator, and makes no call until a short message is there.
#include <atomic>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;
using std::chrono::steady_clock;
using std::this_thread::sleep_for;

int main(int count, char**) {
  const Job job = Job::join().value();
  const Group world = job.world();
  Timeout time_to_combine = count > 1 ? 0s : 3s;
  const auto combine = [](const void*, const void*, void*, std::size_t, void* time) {
    sleep_for(*static_cast<Timeout*>(time));
  };
  const Operator slow(combine, 1, true, &time_to_combine);
  char value = 0;
  std::int64_t sent_at = 0;
  const auto now = [] { return steady_clock::now().time_since_epoch() / 1ms; };
  if (world.rank() == Rank{1}) {
    time_to_combine = 0s;
    world.receive(Rank{0}, Tag{0}, {}).wait().value();
    world.start_allreduce({&value, 1}, {&value, 1}, slow).wait().value();
    sleep_for(500ms);
    sent_at = now();
    return world.send(Rank{0}, Tag{1}, std::span{&sent_at, 1}).wait() ? 0 : 1;
  }
  std::array requests{world.receive(Rank{1}, Tag{1}, std::span{&sent_at, 1}),
                      world.start_allreduce({&value, 1}, {&value, 1}, slow)};
  world.send_buffered(Rank{1}, Tag{0}, {}).value();
  while (std::atomic_ref(sent_at).load() == 0) sleep_for(1ms);
  const std::int64_t seen_at = now();
  wait_all(requests).value();
  std::printf("took %ld\n", seen_at - sent_at);
}

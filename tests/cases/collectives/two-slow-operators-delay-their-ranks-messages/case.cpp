// Rank 0 starts reductions with a slow operator, and makes no call until a short message is there.
#include <atomic>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using std::this_thread::sleep_for;

int main(int count, char**) {
  const Job job = Job::join().value();
  const Group world = job.world();
  const bool sends = world.rank() == Rank{1};
  std::vector<Group> groups{world};
  if (count == 1) groups.push_back(world.with_context(Context{1}).value());
  Timeout time_to_combine = sends ? 0s : 3s;
  const auto combine = [](const void*, const void*, void*, std::size_t, void* time) {
    sleep_for(*static_cast<Timeout*>(time));
  };
  const Operator slow(combine, 1, true, &time_to_combine);
  std::vector<char> values(groups.size());
  std::int64_t sent_at = 0;
  const auto now = [] { return std::chrono::steady_clock::now().time_since_epoch() / 1ms; };
  std::vector<Request> requests;
  if (sends) world.receive(Rank{0}, Tag{0}, {}).wait().value();
  for (char* value = values.data(); const Group& group : groups) {
    requests.push_back(group.start_allreduce({value, 1}, {value, 1}, slow));
    ++value;
  }
  if (sends) {
    sleep_for(500ms);
    sent_at = now();
    requests.push_back(world.send(Rank{0}, Tag{1}, std::span{&sent_at, 1}));
  } else {
    requests.push_back(world.receive(Rank{1}, Tag{1}, std::span{&sent_at, 1}));
    world.send_buffered(Rank{1}, Tag{0}, {}).value();
    while (std::atomic_ref(sent_at).load() == 0) sleep_for(1ms);
    std::printf("took %ld\n", now() - sent_at);
  }
  wait_all(requests).value();
}

// Rank 0 sends six messages of 250 KB to rank 1, whose receives are posted.
#include "../../common/stage.hpp"

int main(int arguments, char**) {
  Job job = must(Job::join());
  const Group world = job.world();
  constexpr std::size_t length = 250'000, count = 6;
  std::vector<char> data(length * count, 1);
  must(world.barrier());
  set("ready");
  await("shaped");
  const double start = now();
  std::vector<Request> requests;
  for (std::size_t index = 0; index < count; ++index) {
    const Bytes part{&data[index * length], length};
    requests.push_back(world.rank().value == 0 ? world.send(Rank{1}, Tag{1}, part)
                                               : world.receive(Rank{0}, Tag{1}, part));
  }
  const auto ended = wait_all(requests, 70s);
  if (world.rank().value == 1) return await("done"), 0;
  // TCP's headers take 5% of the link.
  const double took = now() - start, wire = 1.05 * 8 * length * count / (arguments > 1 ? 8e6 : 1e6);
  say("%s: after %.1f s, with a wire time of %.1f s, the sends gave: %s",
      ended && took <= 2 * wire + 0.05 ? "held" : "broken", took, wire,
      ended ? "success" : ended.error().message().c_str());
  set("done");
}

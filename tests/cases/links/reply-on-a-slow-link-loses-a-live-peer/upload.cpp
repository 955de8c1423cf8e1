// Rank 0 sends messages of 4,000 B to rank 1, whose receives are posted. Rank 1 sends 16 B back
// every 200 ms.
#include "../../common/stage.hpp"

int main(int, char** arguments) {
  Job job = must(Job::join());
  const Group world = job.world();
  const bool sends = world.rank().value == 0;
  const std::size_t length = 4000, count = std::atoi(arguments[1]) / length;
  std::vector<char> data(length * count, 1);
  static char note[16];
  if (std::getenv("WARM")) {
    const Bytes part{data.data(), length};
    must((sends ? world.receive(Rank{1}, Tag{3}, part) : world.send(Rank{0}, Tag{3}, part)).wait());
  }
  must(world.barrier());
  set("ready");
  await("shaped");
  const double start = now();
  std::vector<Request> requests, notes;
  for (std::size_t index = 0; index < count; ++index) {
    const Bytes part{&data[index * length], length};
    requests.push_back(sends ? world.send(Rank{1}, Tag{1}, part)
                             : world.receive(Rank{0}, Tag{1}, part));
  }
  if (!sends) {
    for (; !is_set("done"); sleep_for(200ms))
      if (!std::getenv("CONTROL")) notes.push_back(world.send(Rank{0}, Tag{2}, bytes(note)));
    _exit(0);
  }
  const auto ended = wait_all(requests, 50s);
  say("%s: after %.1f s the sends gave: %s", ended ? "held" : "broken", now() - start,
      outcome(ended));
  set("done");
  _exit(0);
}

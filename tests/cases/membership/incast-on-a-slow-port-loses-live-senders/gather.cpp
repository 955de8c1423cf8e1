// Ranks 1 to SENDERS share out BYTES, and send them to rank 0, whose receives are posted.
#include "../../common/stage.hpp"

int main(int, char** arguments) {
  Job job = must(Job::join());
  const Group world = job.world();
  const int rank = world.rank().value, senders = std::atoi(arguments[1]);
  const std::size_t length = std::atol(arguments[3]);
  const std::size_t each = std::atol(arguments[2]) / length / senders;
  const std::size_t count = rank == 0 ? each * senders : rank <= senders ? each : 0;
  std::vector<char> data(length * count, 1);
  // With WARM=1, every link is up before the port is slowed.
  for (int peer = 1; std::getenv("WARM") && rank == 0 && peer < world.size(); ++peer)
    must(world.send(Rank{peer}, Tag{2}, {}).wait());
  must(world.barrier());
  set("ready");
  await("shaped");
  const double start = now();
  std::vector<Request> requests;
  for (std::size_t index = 0; index < count; ++index) {
    const Bytes part{&data[index * length], length};
    requests.push_back(rank == 0 ? world.receive(Rank{1 + int(index % senders)}, Tag{1}, part)
                                 : world.send(Rank{0}, Tag{1}, part));
  }
  const auto ended = wait_all(requests, 50s);
  if (!ended) say("failed: after %.1f s, %s", now() - start, ended.error().message().c_str());
  if (rank == 0) {
    say("took %.1f s", now() - start);
    set("done");
  }
  sleep_for(60s);
}

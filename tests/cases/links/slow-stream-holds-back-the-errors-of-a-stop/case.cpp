// Bytes go from rank 0 to rank 1, in `count` writes, reads or messages of `size`. After 2 s the
// rank `victim` stops for `ms`. The other arguments: operation victim ms count size.
// With "reply" they are writes, and rank 1 judges one message that it sends just before the stop.
#include "../../common/stage.hpp"

int main(int, char** arguments) {
  Job job = must(Job::join());
  const Group world = job.world();
  const std::string operation = arguments[1];
  const int victim = std::atoi(arguments[2]);
  const int stop_ms = std::atoi(arguments[3]);
  const int count = std::atoi(arguments[4]);
  const int rank = world.rank().value;
  const Rank peer{1 - rank};
  std::vector<char> memory(std::atoi(arguments[5]), 1);
  const std::span buffer{memory};
  const Region region = must(job.expose(buffer, Access::read_write));
  Key key = region.key();
  Key keys[2];
  must(world.allgather(bytes(key), bytes(keys)));
  set("ready");
  await("shaped");
  const bool judges = rank == (operation == "read" || operation == "reply" ? 1 : 0);
  std::vector<Request> requests;
  for (int left = count; left > 0; --left) {
    if ((operation == "write" || operation == "reply") && rank == 0)
      requests.push_back(world.write({peer, keys[1]}, buffer));
    if (operation == "read" && judges) requests.push_back(world.read({peer, keys[0]}, buffer));
    if (operation == "send")
      requests.push_back(judges ? world.send(peer, Tag{1}, buffer)
                                : world.receive(peer, Tag{1}, buffer));
  }
  if (rank == victim) {
    sleep_for(2s);
    if (operation == "reply") requests.push_back(world.send(peer, Tag{1}, bytes(key)));
    set("fault");
  }
  await("fault");
  const double start = now();
  if (rank == victim) {
    if (fork() == 0) {
      usleep(stop_ms * 1000);
      kill(getppid(), SIGCONT);
      _exit(0);
    }
    raise(SIGSTOP);
  }
  if (judges) {
    const auto result = wait_all(requests, 50s);
    const double took = now() - start;
    const double limit = rank == victim ? std::max(5.0, stop_ms / 1000.0 + 0.5) : 5;
    const bool is_stop = !result && (result.error().cause == Cause::peer_stopped ||
                                     result.error().cause == Cause::self_stopped);
    const char* verdict = took > limit                      ? "broken"
                          : is_stop || operation == "reply" ? "held"
                                                            : "cannot";
    say("%s: the last ended %.1f s after the stop began, and they gave %s", verdict, took,
        outcome(result));
    set("done");
  }
  await("done");
  _exit(0);
}

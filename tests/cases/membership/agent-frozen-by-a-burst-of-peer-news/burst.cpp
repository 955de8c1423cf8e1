// Rank 0 has many receives posted for rank 1, its neighbour on machine 0, and keeps sending to it.
//   roster: machine 1 has had 5,000 short-lived endpoints, and rank 0 sends it a first message.
//   deaths: the ranks of machine 1 are all killed.
#include "../../common/stage.hpp"

int main(int count, char** arguments) {
  const bool roster = arguments[1] == std::string("roster");
  const int posted = count > 2 ? 100 : roster ? 40'000 : 1'000'000;
  Job job = must(Job::join());
  const Group world = job.world();
  const int self = world.rank().value, far = world.size() / 2;
  int value = 0;
  if (!roster) must(world.barrier());
  if (self >= far) {
    if (self == far) {
      for (int index = 0; roster && index < 5000; ++index) must(Endpoint::open());
      set("ready");
    }
    await(roster ? "done" : "posted");
    if (!roster) raise(SIGKILL);
    return 0;
  }
  if (self != 0) return await("done"), 0;

  await("ready");
  std::vector<int> cells(posted);
  std::vector<Request> requests;
  for (int index = 0; index < posted; ++index)
    requests.push_back(world.receive(Rank{1}, Tag(index), bytes(cells[index])));
  must(job.statistics());
  set("posted");
  Request first;
  if (roster) first = world.send(Rank{far}, Tag{1}, bytes(value));
  double worst = 0;
  Result<Completion> sent;
  for (const double end = now() + 5; sent && now() < end; sleep_for(5ms)) {
    const double start = now();
    sent = world.send(Rank{1}, Tag{1}, bytes(value)).wait();
    worst = std::max(worst, now() - start);
  }
  say("%s: %s, with %d receives posted: a send within machine 0 took %.2f s, and gave: %s",
      sent && worst < 1 ? "held" : "broken", arguments[1], posted, worst,
      sent ? "success" : sent.error().message().c_str());
  set("done");
  _exit(0);
}

// Each start of rank 1 opens a further endpoint and sends its address to rank 0, which sends it a
// message.
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <orrery/orrery.hpp>

using namespace orrery;
using std::chrono::seconds;

void offer_an_endpoint(const Job& job) {
  (void)job.world().receive(Rank{0}, Tag{0}, {}).wait();
  const Endpoint further = Endpoint::open().value();
  const Address address = further.address();
  (void)job.world().send(Rank{0}, Tag{0}, std::span{&address, 1}).wait();
  pause();
}

std::string greet_the_endpoint(const Job& job, Context context) {
  Address address;
  (void)job.world().send(Rank{1}, Tag{0}, {}).wait();
  if (!job.world().receive(Rank{1}, Tag{0}, std::span{&address, 1}).wait(seconds(20)))
    return "cannot run";
  sleep(1);
  const auto group = job.group(context, std::span{&address, 1});
  if (!group) return group.error().message();
  const auto sent = group->send(Rank{0}, Tag{0}, {}).wait(seconds(20));
  return sent ? "sent" : sent.error().message();
}

void report(const std::string& file, const std::string& text) {
  std::ofstream("new") << text;
  std::filesystem::rename("new", file);
}

int main() {
  const Job job = Job::join().value();
  if (job.world().rank() == Rank{1}) offer_an_endpoint(job);
  report("first", greet_the_endpoint(job, Context{1}));
  if (std::getenv("CONTROL")) std::filesystem::copy("first", "outcome"), pause();
  for (bool back = false; const auto event = job.next_event(seconds(back ? 1 : 30));) {
    job.acknowledge(*event);
    back |= event->rank == Rank{1} && event->change == PeerChange::restarted;
  }
  report("outcome", greet_the_endpoint(job, Context{2}));
  pause();
}

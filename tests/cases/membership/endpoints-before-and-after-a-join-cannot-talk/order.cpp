// Opens an endpoint, joins the job and opens another, or with an argument joins first. Then one
// endpoint sends to the other.
#include <cstdio>
#include <orrery/orrery.hpp>
using namespace orrery;

int main(int argc, char**) {
  std::optional<Job> job;
  if (argc > 1) job = Job::join().value();
  const Endpoint first = Endpoint::open().value();
  if (!job) job = Job::join().value();
  const Endpoint second = Endpoint::open().value();
  const Address both[] = {first.address(), second.address()};
  const auto sent = first.group(Context{1}, both).value().send(Rank{1}, Tag{0}, {}).wait();
  std::printf("send: %s\n", sent ? "success" : name(sent.error().cause));
}

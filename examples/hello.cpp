// Each rank greets the next one round a circle.
//
//     orrery run --machines 2 --ranks-per-machine 2 -- hello
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <string>

using orrery::Rank;
using orrery::Tag;

template <typename Value>
Value or_exit(orrery::Result<Value> result) {
  if (result) return std::move(*result);
  std::fprintf(stderr, "%s\n", result.error().message().c_str());
  std::exit(1);
}

int main() {
  const orrery::Job job = or_exit(orrery::Job::join());
  const orrery::Group world = job.world();
  const int self = world.rank().value;

  const std::string greeting = "hello from rank " + std::to_string(self);
  std::array<char, 64> inbox{};
  auto out = world.send(Rank{(self + 1) % world.size()}, Tag{7}, std::span{greeting});
  auto in = world.receive(orrery::any_source, Tag{7}, std::span{inbox});
  // Both go ahead by themselves. This is the place to compute.
  or_exit(out.wait());
  const orrery::Completion got = or_exit(in.wait());

  std::printf("rank %d heard \"%s\" (%s)\n", self, inbox.data(), orrery::name(got.protocol));
}

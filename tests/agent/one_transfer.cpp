// Two ranks that make one transfer after a shell command has spoilt their network. Each rank that
// takes part prints how long its operation took, and how it ended.
//
//     one_transfer send|read|write BYTES first|second COMMAND
//
// With `second`, the same transfer is made once before the command.
#include <fmt/format.h>

#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) {
  const std::string_view kind = arguments[1];
  std::vector<char> memory(std::atol(arguments[2]));
  const std::span buffer{memory};
  const Job job = Job::join().value();
  const Group& world = job.world();
  const bool origin = world.rank() == Rank{0};
  const Region region = job.expose(buffer, Access::read_write).value();
  Key key = region.key();
  if (!world.broadcast(Rank{1}, std::span{&key, 1})) return 1;

  const auto transfer = [&] {
    if (kind == "send")
      return origin ? world.send(Rank{1}, Tag{}, buffer) : world.receive(Rank{0}, Tag{}, buffer);
    if (!origin) return world.receive(Rank{0}, Tag{1}, {});
    return kind == "read" ? world.read({Rank{1}, key}, buffer)
                          : world.write({Rank{1}, key}, buffer);
  };
  // The target of a one-sided operation waits to be told that it is over.
  const auto finish_transfer = [&] {
    const auto result = transfer().wait();
    return result && origin && kind != "send" ? world.send(Rank{1}, Tag{1}, {}).wait() : result;
  };

  if (std::string_view(arguments[3]) == "second") finish_transfer().value();
  if ((origin && std::system(arguments[4]) != 0) || !world.barrier()) return 1;
  const auto start = Clock::now();
  const auto result = finish_transfer();
  fmt::print("after {} ms: {}\n", (Clock::now() - start) / 1ms,
             result ? "succeeded" : result.error().message());
}

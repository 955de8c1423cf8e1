// Usage: costs_native MACHINES, as two ranks. A round of messages is one each way.
#include <array>
#include <orrery/orrery.hpp>
#include <string_view>

#include "costs/budget.hpp"

using namespace orrery;
using test::Budget;
using test::Path;

int main(int, char** arguments) {
  const Job job = Job::join().value();
  const Group world = job.world();
  const Rank peer{1 - world.rank().value};
  std::array<double, 2> data{};
  std::array<double, 2> exposed{};
  const Region region = job.expose(std::span{exposed}, Access::read).value();
  const Key own = region.key();
  std::array<Key, 2> keys;
  world.allgather(std::span{&own, 1}, std::span{keys}).value();

  const auto answer_or_ask = [&](const auto& send) {
    if (peer == Rank{1}) send();
    world.receive(peer, Tag{0}, std::span{data}).wait().value();
    if (peer == Rank{0}) send();
  };
  const auto send = [&] {
    answer_or_ask([&] { world.send(peer, Tag{0}, std::span{data}).wait().value(); });
  };
  const auto send_buffered = [&] {
    answer_or_ask([&] { world.send_buffered(peer, Tag{0}, std::span{data}).value(); });
  };
  const auto read = [&] { world.read({peer, keys[peer.value]}, std::span{data}).wait().value(); };
  const auto allreduce = [&] { world.allreduce(std::span{data}, Reduction::sum).value(); };
  const auto at_both = [&](bool is_true) {
    int count = is_true ? 1 : 0;
    world.allreduce(std::span{&count, 1}, Reduction::sum).value();
    return count == 2;
  };

  const std::array<Budget, 4> within_a_machine{{
      {"a local send", 0, Path::past_the_agent, send},
      {"a local buffer-only send", 0, Path::past_the_agent, send_buffered},
      {"a local read", 0, Path::through_the_agent, read},
      {"a local allreduce", 0, Path::past_the_agent, allreduce},
  }};
  const std::array<Budget, 4> between_machines{{
      {"a remote send", 0, Path::through_the_agent, send},
      {"a remote buffer-only send", 1, Path::past_the_agent, send_buffered},
      {"a remote read", 0, Path::through_the_agent, read},
      {"a remote allreduce", 1, Path::past_the_agent, allreduce},
  }};
  const bool is_local = std::string_view(arguments[1]) == "1";
  return test::check_budgets(is_local ? within_a_machine : between_machines, at_both);
}

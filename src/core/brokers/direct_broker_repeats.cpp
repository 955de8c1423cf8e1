// How the agent repeats the direct messages of an endpoint that doesn't, as when it is stopped.
//
// The agent first closes the connection, which seals its marks, so the endpoint can no longer end
// those sends itself. The endpoint still repeats them once it runs. Of two commands with the same
// count, only the first is carried out.
#include "core/brokers/direct_broker.hpp"

namespace orrery::core {
namespace {

/// A send is overdue after two or three of these. An endpoint that runs has given up by then, and
/// the repeat has the rest of the 50 ms of promise 5.
constexpr Duration kept_check_interval = 10ms;

}  // namespace

bool DirectBroker::is_first_to_bring(const Endpoint& endpoint, wire::DirectCount message) {
  Connection* connection = find_in_place(endpoint, message.place);
  if (connection == nullptr) return true;
  if (message.count <= connection->started) return false;
  connection->started = message.count;
  return true;
}

void DirectBroker::repeat_overdue(Execute execute) {
  next_check_ = Instant::max();
  for (Connection& connection : connections_ | std::views::values) {
    if (connection.kept == nullptr) continue;
    schedule_check();
    auto& [older, newer] = connection.last_kept_at_checks;
    const std::uint32_t due = std::exchange(older, std::exchange(newer, connection.kept->last()));
    if (due > connection.last_given_up()) close(connection);
    if (connection.state != State::closed) continue;
    for (const wire::SendCommand& command : kept_by(connection))
      execute(*connection.endpoint, command);
  }
}

std::vector<wire::SendCommand> DirectBroker::kept_by(const Endpoint& endpoint) {
  std::vector<wire::SendCommand> commands;
  for (const Connection* connection : connections_of(endpoint)) {
    if (connection->kept != nullptr)
      std::ranges::copy(kept_by(*connection), std::back_inserter(commands));
  }
  return commands;
}

/// The list ends at a count whose command is still in the endpoint's ring, as none may pass that.
std::vector<wire::SendCommand> DirectBroker::kept_by(const Connection& connection) {
  std::vector<wire::SendCommand> commands;
  for (std::uint32_t count = connection.last_given_up() + 1;
       commands.size() < wire::KeptSends::capacity; ++count) {
    auto command = connection.kept->find(count);
    if (!command) break;
    command->peer = connection.peer;
    command->buffered = 0;
    command->direct = {.count = count, .place = *connection.place, .is_repeat = 1};
    commands.push_back(*command);
  }
  return commands;
}

void DirectBroker::schedule_check() {
  next_check_ = std::min(next_check_, environment_.now + kept_check_interval);
}

}  // namespace orrery::core

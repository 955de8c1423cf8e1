#include "core/insight/snapshot_collector.hpp"

namespace orrery::core {

using State = RankSnapshot::State;

void SnapshotCollector::start(std::size_t list_limit) {
  if (std::exchange(collecting_, true)) return;
  endpoints_.for_each([&](Endpoint& endpoint) {
    if (!endpoint.session || endpoint.leave_request || endpoint.snapshot.state == State::asked)
      return;
    endpoint.snapshot = {
        .state = State::asked, .asked_at = environment_.now, .list_limit = list_limit};
    endpoints_.report(endpoint,
                      wire::SnapshotReport{.list_limit = static_cast<std::uint32_t>(list_limit)});
  });
}

void SnapshotCollector::finish() {
  collecting_ = false;
  endpoints_.for_each([](Endpoint& endpoint) {
    if (endpoint.snapshot.state == State::complete) endpoint.snapshot = {};
  });
}

bool SnapshotCollector::take(Endpoint& endpoint, const wire::SnapshotEntryCommand& command) {
  using List = wire::SnapshotEntryCommand::List;
  const wire::Pending& entry = command.entry;
  if (command.list > List::messages || entry.activity > wire::Activity::probe ||
      entry.wait > wire::Wait::bytes || entry.protocol > Protocol::pipeline) {
    return false;
  }
  RankSnapshot& snapshot = endpoint.snapshot;
  return append(endpoint, command.list == List::messages ? snapshot.messages : snapshot.operations,
                entry);
}

bool SnapshotCollector::take(Endpoint& endpoint, const wire::SnapshotLossCommand& command) {
  return command.loss.cause <= Cause::system &&
         append(endpoint, endpoint.snapshot.losses, command.loss);
}

bool SnapshotCollector::take(Endpoint& endpoint, const wire::SnapshotEndCommand& command) {
  RankSnapshot& snapshot = endpoint.snapshot;
  if (snapshot.state != State::asked || command.operations > wire::request_limit) return false;
  snapshot.state = State::complete;
  snapshot.operation_count = command.operations;
  return true;
}

bool SnapshotCollector::awaits_a_rank() const {
  return std::ranges::any_of(endpoints_.seats(), [&](const Seat& seat) {
    return seat.endpoint && seat.member.state == wire::MemberState::present &&
           seat.endpoint->owes_snapshot() &&
           environment_.now - seat.endpoint->snapshot.asked_at < patience;
  });
}

template <typename Record>
bool SnapshotCollector::append(Endpoint& endpoint, std::vector<Record>& list, Record record) {
  const RankSnapshot& snapshot = endpoint.snapshot;
  if (snapshot.state != State::asked || list.size() == snapshot.list_limit) return false;
  if (record.peer != wire::any_peer && !directory_.has(record.peer.machine)) return false;
  record.slot = endpoint.id.slot;
  list.push_back(record);
  return true;
}

}  // namespace orrery::core

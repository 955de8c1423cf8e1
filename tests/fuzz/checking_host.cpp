#include "fuzz/checking_host.hpp"

#include <bit>

#include "fuzz/input.hpp"
#include "wire/beats.hpp"
#include "wire/matcher_commands.hpp"
#include "wire/pair.hpp"

namespace orrery::fuzz {
namespace {

using Grant = CheckingHost::Grant;

bool covers(const Grant& grant, wire::Extent memory, Access needed) {
  return (grant.access == needed || grant.access == Access::read_write) &&
         grant.memory.holds(memory.address - grant.memory.address, memory.length);
}

template <typename Command>
Grant grant_of(const Command& command) {
  using namespace wire;
  if constexpr (std::is_same_v<Command, SendCommand>) {
    return {command.kind, command.buffer, Access::read};
  } else if constexpr (std::is_same_v<Command, AccessCommand>) {
    if (command.mode > AccessMode::write) return {command.kind};
    const bool fills = command.mode == AccessMode::read;
    return {command.kind, command.buffer, fills ? Access::write : Access::read};
  } else if constexpr (std::is_same_v<Command, ExposeCommand>) {
    return {command.kind, command.memory, command.access};
  } else if constexpr (std::is_same_v<Command, WithdrawCommand>) {
    return {.kind = command.kind, .withdraws = command.key};
  } else if constexpr (requires { command.buffer; }) {
    return {command.kind, command.buffer, Access::write};
  } else {
    return {command.kind};
  }
}

template <typename Command>
void note_if(CheckingHost::Session& session, ByteView record) {
  const auto command = take<Command>(record);
  if (command && command->kind == Command{}.kind) {
    session.requests.try_emplace(command->request, grant_of(*command));
  }
}

template <typename... Commands>
void note(CheckingHost::Session& session, ByteView record) {
  (note_if<Commands>(session, record), ...);
}

void note_arrival(CheckingHost::Session& rank, const wire::ArrivalReport& report,
                  ByteView payload) {
  using Sender = wire::ArrivalReport::Sender;
  require(payload.size() == (report.has_payload != 0 ? report.length : 0) &&
              (report.sender != Sender::finished || report.has_payload != 0),
          "a payload is whole, and a finished send has one");
  require(report.proposal <= Protocol::pipeline && report.length < wire::address_limit,
          "an envelope fits the matcher's fields");
  rank.arrivals.push_back(report);
  rank.undecided += report.sender == Sender::provisional;
}

void note_pair(CheckingHost::Session& rank, const wire::PairReport& report) {
  require(std::exchange(rank.unreported_rings, 0) == (report.capacity != 0 ? 1 : 0),
          "a ring's descriptors and its report stay in step");
  rank.last_pair = report;
}

}  // namespace

void CheckingHost::note_command(core::SessionId session, ByteView record) {
  using namespace wire;
  note<SendCommand, PullCommand, AccessCommand, ExposeCommand, WithdrawCommand, ResolveCommand,
       StatisticsCommand, LeaveCommand>(live(session), record);
  const auto kind = take<CommandKind>(record);
  if (kind == CommandKind::decision) --live(session).undecided;
  if (kind == CommandKind::snapshot_end) live(session).owes_snapshot = false;
}

void CheckingHost::complete(core::SessionId session, const wire::CompletionReport& report,
                            ByteView payload) {
  Session& rank = live(session);
  const auto request = rank.requests.extract(report.request);
  require(!request.empty(), "a request completes once");
  const Grant& grant = request.mapped();
  require(payload.empty() || covers(grant, {report.address, payload.size()}, Access::write),
          "a payload lies in its own request's buffer");
  require(report.cause <= Cause::system && report.protocol <= Protocol::pipeline,
          "an application sees only causes and protocols that exist");
  rank.last_completion = report;

  if (report.cause == Cause::none) {
    if (grant.kind == wire::CommandKind::expose) rank.regions[Key{report.value}] = grant;
    if (grant.kind == wire::CommandKind::withdraw) rank.regions.erase(grant.withdraws);
    if (grant.kind == wire::CommandKind::leave) {
      require(rank.requests.empty(), "leaving completes last");
      rank.regions.clear();
    }
  }
  check_lanes();
}

void CheckingHost::report(core::SessionId session, ByteView report, ByteView payload) {
  using namespace wire;
  Session& rank = live(session);
  const auto kind = static_cast<ReportKind>(report.front());
  if (kind == ReportKind::peer) rank.last_news = take<PeerReport>(report).value();
  if (kind == ReportKind::arrival) note_arrival(rank, take<ArrivalReport>(report).value(), payload);
  if (kind == ReportKind::snapshot) rank.owes_snapshot = true;
  if (kind == ReportKind::pair) note_pair(rank, take<PairReport>(report).value());
}

core::PairHandOver CheckingHost::share_pair(core::SessionId sender, core::SessionId receiver,
                                            std::uint32_t capacity) {
  require(sender != receiver && std::has_single_bit(capacity) &&
              capacity >= wire::smallest_pair_ring && capacity <= wire::largest_pair_ring,
          "a ring joins two ranks, and has a size that they can map");
  const auto hand_to = [](Session& rank) {
    if (rank.refuses_rings) return false;
    require(rank.unreported_rings++ == 0, "each ring is reported before the next is handed over");
    ++rank.rings;
    return true;
  };
  if (!hand_to(live(receiver))) return core::PairHandOver::to_neither;
  return hand_to(live(sender)) ? core::PairHandOver::to_both : core::PairHandOver::to_receiver;
}

bool CheckingHost::read(core::SessionId session, std::uint64_t address, ByteSpan into) {
  check(session, {address, into.size()}, Access::read);
  if (!into.empty()) std::memset(into.data(), 0, into.size());
  return !live(session).unmapped;
}

bool CheckingHost::write(core::SessionId session, std::uint64_t address, ByteView bytes) {
  check(session, {address, bytes.size()}, Access::write);
  return !live(session).unmapped;
}

void CheckingHost::release(core::SessionId session) {
  require(sessions.erase(session) == 1, "a session is released once");
  check_lanes();
}

void CheckingHost::send_datagram(const wire::NetworkAddress&, ByteView datagram) {
  require(datagram.size() <= wire::beat_limit, "a datagram is within its limit");
  last_stamp = std::max(last_stamp, take<wire::Beat>(datagram).value().stamp);
}

void CheckingHost::dial(wire::MachineId machine, const wire::NetworkAddress&,
                        const wire::Greeting& greeting) {
  connections[machine].dial = greeting;
}

std::size_t CheckingHost::transmit(wire::MachineId machine, ByteView bytes) {
  Connection& connection = connections[machine];
  if (connection.full) bytes = bytes.first(bytes.size() / 2);
  const std::size_t skipped = std::min(connection.eviction_bytes, bytes.size());
  connection.eviction_bytes -= skipped;
  connection.transmitted.append(bytes.subspan(skipped));
  return bytes.size();
}

void CheckingHost::send_slice(wire::MachineId machine, const core::SliceJob& job) {
  check(job.session, job.memory, Access::read);
  connections[machine].sending.push_back(job);
}

void CheckingHost::expect_slice(wire::MachineId machine, const core::SliceJob& job) {
  check(job.session, job.memory, Access::write);
  connections[machine].expected.push_back(job);
}

void CheckingHost::forget_slice(wire::MachineId machine, wire::SliceId slice) {
  Connection& connection = connections[machine];
  if (std::erase_if(connection.expected, [&](auto& job) { return job.slice == slice; })) return;
  connection.sending.clear();
  connection.expected.clear();
  connection.landing.clear();
  broken.insert(machine);
}

CheckingHost::Session& CheckingHost::live(core::SessionId session) {
  require(sessions.contains(session), "a released session is never named");
  return sessions[session];
}

void CheckingHost::check(core::SessionId session, wire::Extent memory, Access needed) {
  const Session& rank = live(session);
  const auto by_request = [&](const auto& entry) {
    return entry.second.kind != wire::CommandKind::expose && covers(entry.second, memory, needed);
  };
  const auto by_region = [&](const auto& entry) { return covers(entry.second, memory, needed); };
  require(memory.length == 0 || std::ranges::any_of(rank.requests, by_request) ||
              std::ranges::any_of(rank.regions, by_region),
          "only memory that is posted or exposed is touched");
}

void CheckingHost::check_lanes() {
  for (const auto& [machine, connection] : connections) {
    for (const auto& job : connection.sending) check(job.session, job.memory, Access::read);
    for (const auto& job : connection.expected) check(job.session, job.memory, Access::write);
    for (const auto& job : connection.landing) check(job.session, job.memory, Access::write);
  }
}

}  // namespace orrery::fuzz

#include "fuzz/checking_host.hpp"

#include "fuzz/input.hpp"
#include "wire/heartbeats.hpp"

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

}  // namespace

void CheckingHost::note_command(core::SessionId session, ByteView record) {
  using namespace wire;
  note<SendCommand, FetchCommand, AccessCommand, ExposeCommand, WithdrawCommand, ResolveCommand,
       StatisticsCommand, LeaveCommand>(live(session), record);
}

void CheckingHost::complete(core::SessionId session, const wire::CompletionReport& report,
                            ByteView payload) {
  Session& rank = live(session);
  const auto request = rank.requests.extract(report.request);
  require(!request.empty(), "a request completes once");
  const Grant& grant = request.mapped();
  require(payload.empty() || covers(grant, {report.address, payload.size()}, Access::write),
          "a payload lies in its own request's buffer");
  require(payload.size() <= wire::inline_limit, "a report has no long payload");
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
  check_users();
}

void CheckingHost::announce(core::SessionId session, const wire::PeerReport& report) {
  live(session).last_news = report;
}

void CheckingHost::notify(core::SessionId session, ByteView notice, ByteView payload,
                          bool /*is_urgent*/) {
  require(wire::is_notice(notice) && payload.size() <= wire::payload_limit,
          "a notice fits into the ring");
  Record& record = live(session).rank->notices.emplace_back(notice.size() + payload.size());
  copy_bytes(record.data(), notice);
  copy_bytes(record.data() + notice.size(), payload);
}

/// Half of all gibibytes of addresses count as the pool.
ByteView CheckingHost::pooled(core::SessionId session, wire::Extent memory) {
  static const std::vector<std::byte> zeroes(wire::payload_limit);
  check(session, memory, Access::read);
  const bool is_pooled = (memory.address >> 30) % 2 == 0 && memory.length <= zeroes.size();
  return is_pooled ? ByteView{zeroes}.first(memory.length) : ByteView{};
}

void CheckingHost::begin_copies(core::CopyBatch& batch) {
  require(std::exchange(live(batch.session).batch, &batch) == nullptr,
          "a session has one batch in flight");
  check(batch);
}

core::CopyBatch& CheckingHost::end_copies(core::SessionId session, bool words_are_busy) {
  using Outcome = core::Copy::Outcome;
  Session& rank = live(session);
  core::CopyBatch& batch = *std::exchange(rank.batch, nullptr);
  check(batch);
  for (core::Copy& copy : batch.copies) {
    std::ranges::fill(copy.bytes, std::byte{});
    copy.outcome = rank.unmapped ? Outcome::failed : Outcome::done;
    if (words_are_busy && copy.kind == core::Copy::Kind::update) copy.outcome = Outcome::busy;
  }
  return batch;
}

void CheckingHost::disconnect(wire::MachineId machine) {
  const Connection closed = std::exchange(connections[machine], {});
  if (!strands_slices) return;
  if (!closed.sending.empty()) stranded.push_back({machine, closed.sending.front(), true});
  for (const core::SliceJob& job : closed.landing) stranded.push_back({machine, job});
}

bool CheckingHost::still_reads(std::uint64_t slice_ack) {
  return std::ranges::any_of(stranded, [&](const Stranded& end) {
    return end.is_source && end.job.slice_ack == slice_ack;
  });
}

bool CheckingHost::still_stores(wire::SliceId slice) {
  return std::ranges::any_of(
      stranded, [&](const Stranded& end) { return !end.is_source && end.job.slice == slice; });
}

void CheckingHost::release(core::SessionId session) {
  ORRERY_INVARIANT(!registrations_.has_any_of(session));
  require(live(session).batch == nullptr, "no session is released with a batch in flight");
  require(sessions.erase(session) == 1, "a session is released once");
  check_users();
}

void CheckingHost::send_datagram(const wire::NetworkAddress&, ByteView datagram) {
  require(datagram.size() <= wire::heartbeat_limit, "a datagram is within its limit");
  if (datagram.empty()) return;  // It is a wake-up.
  last_stamp = std::max(last_stamp, take<wire::Heartbeat>(datagram).value().stamp);
}

void CheckingHost::dial(wire::MachineId machine, const wire::NetworkAddress&,
                        const wire::Greeting& greeting, bool) {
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
  ORRERY_INVARIANT(registrations_.allow(job));
  connections[machine].sending.push_back(job);
}

std::optional<core::Opening> CheckingHost::expect_slice(wire::MachineId machine,
                                                        const core::SliceJob& job) {
  check(job.session, job.memory, Access::write);
  ORRERY_INVARIANT(registrations_.allow(job));
  connections[machine].expected.push_back(job);
  return core::Opening{.registered = job.registered};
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

void CheckingHost::check(const core::CopyBatch& batch) {
  for (const core::Copy& copy : batch.copies) {
    const bool is_update = copy.kind == core::Copy::Kind::update;
    const bool only_reads = is_update ? copy.atomic.mode == wire::AccessMode::load
                                      : copy.kind == core::Copy::Kind::read;
    const wire::Extent memory =
        is_update ? copy.atomic.word : wire::Extent{copy.address, copy.bytes.size()};
    require(memory.length > 0, "no copy is empty");
    check(batch.session, memory, only_reads ? Access::read : Access::write);
  }
}

void CheckingHost::check_users() {
  for (const auto& [session, rank] : sessions) {
    if (rank.batch != nullptr) check(*rank.batch);
  }
  for (const Stranded& end : stranded)
    check(end.job.session, end.job.memory, end.is_source ? Access::read : Access::write);
  for (const auto& [machine, connection] : connections) {
    for (const auto& job : connection.sending) check(job.session, job.memory, Access::read);
    for (const auto& job : connection.expected) check(job.session, job.memory, Access::write);
    for (const auto& job : connection.landing) check(job.session, job.memory, Access::write);
  }
}

}  // namespace orrery::fuzz

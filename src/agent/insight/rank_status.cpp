#include "agent/insight/rank_status.hpp"

#include <map>

#include "core/match/stamp.hpp"

namespace orrery::agent {
namespace {

using wire::Pending;

std::vector<Pending> receives_in(const ipc::StatusPage& page) {
  const std::vector<ipc::ListedReceive> listed = page.receives.read();
  const Instant now = Clock::now();
  std::vector<Pending> receives;
  for (const ipc::ListedReceive& receive : listed) {
    if (receive.is_waiting == 0) continue;
    receives.push_back({.activity = wire::activity_of(receive.mode),
                        .wait = wire::Wait::message,
                        .peer = receive.source,
                        .context = receive.context,
                        .tag = receive.tag,
                        .ignore = receive.ignore,
                        .length = receive.length,
                        .age_milliseconds = core::Stamp(receive.posted).milliseconds_before(now)});
  }
  return receives;
}

/// Those that the matcher has listed, and then those that it has yet to read.
std::vector<Pending> messages_in(ipc::Channel& channel, Instant engine_time) {
  std::vector<Pending> messages = channel.status.messages.read();
  const auto milliseconds = [](Instant time) {
    return static_cast<std::uint64_t>(time.time_since_epoch() / 1ms);
  };
  const std::uint64_t since = milliseconds(engine_time) - milliseconds(channel.status.listed_at);
  for (Pending& message : messages) {
    const auto age = static_cast<std::int64_t>(message.age_milliseconds + since);
    message.age_milliseconds = std::max<std::int64_t>(age, 0);
  }
  ipc::RingReader unread(channel.reports, channel.reports.released.load());
  for (std::size_t count = 0; count < ipc::Ring::capacity / cache_line_bytes; ++count) {
    ByteView record = unread.read();
    if (record.empty()) break;
    const auto arrival = take<wire::Arrival>(record);
    if (!arrival || arrival->kind != wire::ReportKind::arrival) continue;
    messages.push_back(
        {.protocol = arrival->proposal,
         .at_sender = arrival->sender_waits,
         .peer = arrival->ticket.source,
         .context = arrival->context,
         .tag = arrival->tag,
         .length = arrival->length,
         .age_milliseconds = core::Stamp(arrival->stamp).milliseconds_before(engine_time),
         .sequence = arrival->ticket.sequence.value});
  }
  for (Pending& message : messages) {
    message.activity = wire::Activity::send;
    message.wait = wire::Wait::receive;
    message.protocol = std::min(message.protocol, Protocol::pipeline);
  }
  return messages;
}

/// Takes the oldest of each context in turn, so that a flood in one doesn't hide the others.
void append(std::vector<Pending>& list, std::vector<Pending> entries, wire::Slot slot,
            std::size_t most) {
  std::ranges::stable_sort(entries, std::greater{}, &Pending::age_milliseconds);
  std::map<Context, std::size_t> counts;
  std::vector<std::pair<std::size_t, std::size_t>> turns;
  turns.reserve(entries.size());
  for (const Pending& entry : entries) turns.emplace_back(counts[entry.context]++, turns.size());
  std::ranges::sort(turns);
  turns.resize(std::min(most, turns.size()));
  for (const auto& [turn, index] : turns) list.emplace_back(entries[index]).slot = slot;
}

}  // namespace

void add_rank_status(wire::Snapshot& snapshot, wire::Slot slot, ipc::Channel& channel,
                     std::size_t share, Instant engine_time) {
  wire::SnapshotEndpoint& endpoint = snapshot.endpoints[slot.value];
  endpoint.operations += std::min(channel.status.waiting_receives.load(), wire::request_limit);
  append(snapshot.operations, receives_in(channel.status), slot, share);
  // The count is exact, while the matcher's list may be a moment old.
  append(snapshot.messages, messages_in(channel, engine_time), slot,
         std::min<std::uint64_t>(share, endpoint.messages));

  std::map<wire::PeerId, std::uint32_t> set_aside;
  for (const auto& [peer, messages] : channel.status.set_aside.read()) set_aside[peer] = messages;
  for (wire::SnapshotLoss& loss : snapshot.losses) {
    if (loss.slot == slot) loss.messages_set_aside = set_aside[loss.peer];
  }
}

}  // namespace orrery::agent

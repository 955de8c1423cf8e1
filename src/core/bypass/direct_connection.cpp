#include "core/bypass/direct_connection.hpp"

#include <functional>

#include "wire/contexts.hpp"

namespace orrery::core {
namespace {

using wire::DirectKind;

/// A receiver that is looking answers well within this. One that computes is left to its agent.
constexpr Duration patience = 500us;
/// Ranks and threads that take their steps together are seldom further apart.
constexpr Duration patience_for_receive = 200us;
/// A receiver may first have as much to write to its peers as this endpoint has.
constexpr Duration patience_per_byte = 2ns;
/// A receiver's tick answers within this many of the sender's, unless something is wrong.
constexpr int most_ticks_without_progress = 3;
/// With so much kept, the sender asks for an answer although nobody waits.
constexpr std::uint64_t lazy_bytes = 256 * kibibyte;
constexpr std::uint32_t pause_after_long_burst = 16;
/// The pair then gets a new connection, long before a count could reach a mark's seal.
constexpr std::uint32_t last_count = wire::DirectMark::sealed / 2;

/// A collective can't end before its slowest member has made all its copies, so a repeat would only
/// add work. One that computes answers at its next tick.
Duration patience_for_bytes(const DirectPolicy& policy, Context context) {
  if (context.value < wire::private_contexts)
    return static_cast<Duration::rep>(policy.in_flight_bytes()) * patience_per_byte;
  return std::min(static_cast<Duration::rep>(policy.exchanged_bytes()) * 8 * patience_per_byte,
                  PairReceiver::tick_interval);
}

}  // namespace

DirectConnection::DirectConnection(Parts parts, wire::DirectMarks& marks,
                                   const wire::DirectNotice& opened)
    : parts_(parts),
      marks_(marks),
      opened_(opened),
      taken_(opened.count),
      stream_(parts.sockets, opened) {}

bool DirectConnection::try_to_send(const wire::SendCommand& command, ByteView payload,
                                   DirectPolicy::Place place) {
  if (!backoff_.may_try() || (command.synchronous != 0 && !synchronous_backoff_.may_try()))
    return false;
  if (!was_last_counted_ || has_repeats() || kept_.size() == most_kept) return false;
  DirectPolicy& policy = parts_.policy;
  // The thread that takes a collective's step may be one that never waits.
  const bool may_hold = policy.may_hold() && command.context.value < wire::private_contexts;
  if (has_unwritten() && (!may_hold || place == DirectPolicy::Place::first)) write_held();
  const bool must_wait = !unwritten_.empty() || !has_room_for(payload.size());
  if (must_wait && !(may_hold && policy.fits_half_window(payload.size()))) {
    policy.note_lack_of_window(payload.size());
    return false;
  }
  // Without a gap, no two of those that are kept share an entry of the KeptSends.
  ORRERY_INVARIANT(confirmed_ <= sent_ && (kept_.empty() || kept_.back().direct.count == sent_));
  kept_.push_back(command);
  kept_.back().direct = {.count = ++sent_, .place = opened_.place, .is_repeat = 1};
  parts_.host.kept_sends(opened_.place).add(kept_.back());
  unwritten_.push_back(payload);
  is_spent_ |= sent_ >= last_count;
  is_awaited_ |= command.buffered == 0;
  if (!may_hold || place == DirectPolicy::Place::first) write_held();
  return true;
}

/// A read behind an unanswered one is held, as in Nagle's algorithm. That needs no forecast, since
/// neither can end before a thread has looked at the connection, which writes what is held.
bool DirectConnection::try_to_read(const wire::AccessCommand& command) {
  ShortReads& reads = parts_.receiver.reads();
  const bool is_first = !reads.awaits(peer());
  if (!reads.read(command, std::bind_front(&DirectConnection::ask, this))) return false;
  if (is_first) write_held();
  return true;
}

void DirectConnection::write_held() {
  std::size_t count = 0;
  for (; count < unwritten_.size() && has_room_for(unwritten_[count].size()); ++count) {
    const std::size_t index = written() + count;
    const wire::SendCommand& command = kept_[index];
    parts_.policy.take_window(command.buffer.length);
    kept_bytes_ += command.buffer.length;
    add({.count = command.direct.count,
         .wants_answer = command.buffered == 0 || index + 1 == most_kept / 2 ||
                         kept_bytes_ > lazy_bytes || parts_.policy.is_window_half_full(),
         .kind = command.synchronous != 0 ? DirectKind::synchronous : DirectKind::message,
         .context = command.context,
         .tag = command.tag,
         .immediate = command.immediate},
        unwritten_[count]);
  }
  unwritten_.erase(unwritten_.begin(), unwritten_.begin() + count);
  stream_.flush();
}

void DirectConnection::send_through_agent(wire::SendCommand& command, bool is_counted) {
  repeat();
  was_last_counted_ = is_counted;
  if (is_counted) {
    command.direct = {.count = ++sent_, .place = opened_.place};
    is_spent_ |= sent_ >= last_count;
  } else {
    backoff_.pause_for(pause_after_long_burst);
  }
}

void DirectConnection::repeat_if_kept(wire::RequestId request) {
  if (std::ranges::count(kept_, request, &wire::SendCommand::request) > 0) repeat();
}

void DirectConnection::note_completion(wire::RequestId request) {
  auto* const found = std::ranges::find(repeats_, request);
  if (found != repeats_.end()) repeats_.erase(found);
}

void DirectConnection::ask_for_answer() {
  if (kept_.empty()) return;
  for (wire::SendCommand& command : kept_) command.buffered = 0;
  is_awaited_ = true;
  write_held();
  if (stream_.takes_record()) write_bare(true);
}

std::size_t DirectConnection::poll(Instant now, std::size_t most) {
  stream_.flush();
  const std::pair before{confirmed_, declined_};
  std::size_t count = 0;
  for (; count < most; ++count) {
    const auto incoming = stream_.front();
    if (!incoming) break;
    if (incoming->record.kind >= DirectKind::read) {
      take_read_or_data(*incoming);
    } else {
      take_answer(incoming->record);
      if (!take_message(*incoming, now)) break;
    }
    stream_.pop();
  }
  if (has_unwritten()) write_held();
  if (is_awaited_ || !unwritten_.empty()) {
    if (!awaited_since_) awaited_since_ = now;
    const Duration for_bytes = patience_for_bytes(parts_.policy, kept_.back().context);
    if (now - *awaited_since_ > patience + opened_.round_trip + for_bytes) {
      parts_.policy.note_lateness();
      awaited_since_ = now;
      // A repeat would only queue behind it. If the link is stuck, the ticks find that out.
      if (!stream_.waits_for_link()) give_up_waiting();
    }
  }
  // A record that has to wait may still have brought an acknowledgement, or call for an answer.
  return std::max<std::size_t>(count, std::pair{confirmed_, declined_} != before ? 1 : 0);
}

void DirectConnection::answer() {
  if (owes_answer_ && stream_.takes_record()) write_bare(false);
}

bool DirectConnection::tick() {
  owes_answer_ |= owes_acknowledgement_;
  answer();
  if (kept_.empty() && stream_.takes_record()) {
    ticks_without_progress_ = 0;
    return declined_ > taken_ || is_busy();
  }
  if (++ticks_without_progress_ >= most_ticks_without_progress) {
    parts_.policy.note_lateness();
    is_spent_ = true;
  }
  return true;
}

void DirectConnection::close() {
  repeat();
  parts_.policy.note_closing(peer(), successes_);
}

void DirectConnection::write_bare(bool wants_answer) {
  add({.wants_answer = wants_answer}, {});
  stream_.flush();
}

void DirectConnection::add(wire::DirectRecord record, ByteView payload) {
  record.acknowledged = taken_;
  record.declined = declined_;
  owes_acknowledgement_ = owes_answer_ = false;
  stream_.add(record, payload);
}

/// It does no harm to take the same answer twice.
void DirectConnection::take_answer(const wire::DirectRecord& record) {
  std::size_t count = 0;
  while (count < written() && kept_[count].direct.count <= record.acknowledged) ++count;
  // Once the agent has sealed the mark, it may have told the peer that these sends have failed.
  if (count > 0 && marks_.confirmed.try_to_raise(confirmed_, kept_[count - 1].direct.count)) {
    confirmed_ = kept_[count - 1].direct.count;
    for (const wire::SendCommand& command : std::span{kept_}.first(count)) {
      if (command.synchronous != 0) synchronous_backoff_.note_success();
      parts_.host.complete(wire::success_of(command, opened_.incarnation));
    }
    successes_ += count;
    backoff_.note_success();
    forget_kept(count, true);
  }
  if (!kept_.empty() && kept_.front().direct.count == record.declined) give_up_waiting();
}

bool DirectConnection::take_message(const DirectStream::Incoming& incoming, Instant now) {
  const auto& [record, payload] = incoming;
  const std::optional<Instant> unmatched_since = std::exchange(unmatched_since_, std::nullopt);
  if (record.count > taken_ + 1) return false;
  if (record.count == taken_ + 1) {
    if (!parts_.receiver.would_take(record.context, payload.size())) return decline(record.count);
    if (record.kind == DirectKind::synchronous &&
        !parts_.receiver.has_taker(record.context, peer(), record.tag, payload.size())) {
      const Instant since = unmatched_since.value_or(now);
      if (declined_ == record.count || now - since > patience_for_receive)
        return decline(record.count);
      unmatched_since_ = since;
      return false;
    }
    if (marks_.taken.try_to_raise(taken_, record.count)) {
      taken_ = record.count;
      owes_acknowledgement_ = true;
      const wire::DirectNumber number{opened_.connection, taken_};
      parts_.receiver.take({.context = record.context,
                            .stamp = Stamp(now).units(),
                            .ticket = {.source = peer(), .sequence = number.sequence()},
                            .incarnation = opened_.incarnation,
                            .tag = record.tag,
                            .immediate = record.immediate,
                            .length = payload.size()},
                           payload);
    }
  }
  owes_answer_ |= owes_acknowledgement_ && record.wants_answer != 0;
  return true;
}

bool DirectConnection::ask(Tag serial, ByteView request) {
  if (!stream_.takes_record()) return false;
  stream_.add({.kind = DirectKind::read, .tag = serial}, request);
  return true;
}

/// A reader that leaves no room for the answer gets none.
void DirectConnection::take_read_or_data(const DirectStream::Incoming& incoming) {
  const auto& [record, payload] = incoming;
  ShortReads& reads = parts_.receiver.reads();
  if (record.kind == DirectKind::data) {
    if (reads.take_answer(peer(), opened_.incarnation, record.tag, payload,
                          std::bind_front(&DirectConnection::ask, this))) {
      ++successes_;
    }
  } else if (stream_.takes_record()) {
    stream_.add({.kind = DirectKind::data, .tag = record.tag}, reads.copy(reads.locate(payload)));
  }
}

/// The message is kept for a later try, since a sender that is stopped can't repeat it.
bool DirectConnection::decline(std::uint32_t count) {
  owes_answer_ |= std::exchange(declined_, count) != count;
  return false;
}

void DirectConnection::give_up_waiting() {
  (kept_.front().synchronous != 0 ? synchronous_backoff_ : backoff_).note_setback();
  repeat();
}

void DirectConnection::repeat() {
  for (wire::SendCommand& command : kept_) {
    // The connection waits for it, so its acknowledgement must not.
    command.buffered = 0;
    parts_.host.submit(bytes_of(command));
    repeats_.push_back(command.request);
  }
  if (!kept_.empty()) forget_kept(kept_.size(), false);
}

void DirectConnection::forget_kept(std::size_t count, bool is_acknowledged) {
  for (const wire::SendCommand& command : std::span{kept_}.first(std::min(count, written()))) {
    kept_bytes_ -= command.buffer.length;
    parts_.policy.give_back_window(command.buffer.length, is_acknowledged);
  }
  kept_.erase(kept_.begin(), kept_.begin() + count);
  if (kept_.empty()) unwritten_.clear();
  is_awaited_ = std::ranges::count(kept_, 0, &wire::SendCommand::buffered) > 0;
  awaited_since_.reset();
  ticks_without_progress_ = 0;
}

}  // namespace orrery::core

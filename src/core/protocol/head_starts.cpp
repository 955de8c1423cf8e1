#include "core/protocol/head_starts.hpp"

namespace orrery::core {
namespace {

constexpr std::uint64_t piece_bytes = 64 * kibibyte;
constexpr std::uint64_t shortest_message = 8 * piece_bytes;
/// Pieces come in the control stream, so these are what a halo or a read may wait behind.
constexpr std::ptrdiff_t pieces_from_one_source = 4;
constexpr std::size_t pieces_from_all = 8;
/// Of the budget, left for payloads that are sent unasked.
constexpr std::uint64_t spared_bytes = (pieces_from_all + 1) * piece_bytes;
constexpr Duration rest_after_refusal = 10ms;

}  // namespace

std::uint64_t HeadStarts::Message::unasked_bytes() const {
  return length - asked * piece_bytes;
}

void HeadStarts::offer(Endpoint& endpoint, const Envelope& envelope) {
  if (envelope.length < shortest_message || messages_.size() == message_limit) return;
  Machine& source = directory_[envelope.source.machine];
  if (!directory_.is_self(source))
    messages_.push_back({&endpoint, &source, envelope.ticket, envelope.length});
}

std::uint64_t HeadStarts::place(Endpoint& endpoint, const Envelope& envelope, wire::Extent buffer) {
  const auto message = find(envelope.source.machine, envelope.ticket);
  if (message == messages_.end() || message->endpoint != &endpoint) return 0;
  std::uint64_t placed = 0;
  bool fits = true;
  for (const PoolIndex piece : std::exchange(message->pieces, {})) {
    gathered_.clear();
    const ByteSpan bytes = gathered_.extend(piece_bytes);
    endpoint.payloads.take(piece, bytes);
    fits = fits && placed + piece_bytes < buffer.length &&
           environment_.host.write(*endpoint.session, buffer.address + placed, bytes);
    if (fits) placed += piece_bytes;
  }
  return placed;
}

void HeadStarts::drop(const Endpoint& endpoint, const Envelope& envelope) {
  const auto message = find(envelope.source.machine, envelope.ticket);
  if (message == messages_.end() || message->endpoint != &endpoint) return;
  while (!message->pieces.empty()) give_up_last_piece(*message);
  messages_.erase(message);
}

void HeadStarts::drop(const Machine& machine) {
  std::erase_if(questions_, [&](const Question& question) { return question.source == &machine; });
  std::erase_if(messages_, [&](Message& message) {
    while (message.source == &machine && !message.pieces.empty()) give_up_last_piece(message);
    return message.source == &machine;
  });
}

bool HeadStarts::make_room(Endpoint& endpoint, std::uint64_t length) {
  for (Message& message : messages_) {
    while (message.endpoint == &endpoint && !message.pieces.empty() &&
           !endpoint.payloads.fits(length))
      give_up_last_piece(message);
  }
  return endpoint.payloads.fits(length);
}

bool HeadStarts::receive(Machine& machine, const wire::DataFrame& frame, ByteView payload) {
  const auto found = std::ranges::find(questions_, frame.slice, &Question::slice);
  if (found == questions_.end() || found->source != &machine) return false;
  const Question question = *found;
  questions_.erase(found);
  const auto message = find(machine.id, question.ticket);
  // One that follows a refused piece, or one that has been given up, would leave a gap.
  if (message == messages_.end() || question.piece != message->pieces.size()) return true;

  PayloadStore& store = message->endpoint->payloads;
  if (frame.cause == Cause::none && payload.size() != piece_bytes) return false;
  if (frame.cause == Cause::none && store.fits(piece_bytes)) {
    message->pieces.push_back(store.store(payload));
    message->asked = std::max<std::uint64_t>(message->asked, message->pieces.size());
  } else {
    const bool for_now = frame.cause == Cause::none || frame.cause == Cause::try_again;
    message->asked = message->pieces.size();
    message->rests_until = for_now ? environment_.now + rest_after_refusal : Instant::max();
  }
  return true;
}

void HeadStarts::fetch_more() {
  while (questions_.size() < pieces_from_all) {
    // The one with the most still to come is what a late receive would wait for.
    Message* next = nullptr;
    for (Message& message : messages_) {
      if ((next == nullptr || message.unasked_bytes() > next->unasked_bytes()) && may_ask(message))
        next = &message;
    }
    if (next == nullptr) return;
    ask(*next);
  }
}

std::vector<HeadStarts::Message>::iterator HeadStarts::find(wire::MachineId source,
                                                            wire::Ticket ticket) {
  return std::ranges::find_if(messages_, [&](const Message& message) {
    return message.ticket == ticket && message.source->id == source;
  });
}

bool HeadStarts::may_ask(const Message& message) const {
  return message.unasked_bytes() > piece_bytes && environment_.now >= message.rests_until &&
         message.endpoint->payloads.fits(spared_bytes) && message.endpoint->declined.empty() &&
         std::ranges::count(questions_, message.source, &Question::source) < pieces_from_one_source;
}

void HeadStarts::ask(Message& message) {
  const wire::FetchFrame fetch{.protocol = Protocol::eager,
                               .slice = {next_slice_.value++},
                               .source = message.ticket.value,
                               .offset = message.asked * piece_bytes,
                               .length = piece_bytes,
                               .reach = message.unasked_bytes()};
  questions_.push_back({fetch.slice, message.source, message.ticket, message.asked++});
  links_.reply(*message.source, fetch);
}

void HeadStarts::give_up_last_piece(Message& message) {
  message.endpoint->payloads.take(message.pieces.back(), {});
  message.pieces.pop_back();
  message.asked = message.pieces.size();
}

}  // namespace orrery::core

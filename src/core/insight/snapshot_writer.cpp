#include "core/insight/snapshot_writer.hpp"

#include "wire/contexts.hpp"

namespace orrery::core {
namespace {

using wire::Activity;
using wire::Wait;

/// Offers are numbered apart from the agents' tickets, so the top bit keeps the two from meeting.
constexpr std::uint64_t ticket_of_offer(std::uint64_t number) {
  return number | std::uint64_t{1} << 63;
}

wire::Pending describe(const Envelope& envelope, Context context) {
  const bool offered = envelope.origin == Origin::ring && envelope.at_sender;
  return {.activity = Activity::send,
          .wait = Wait::receive,
          .protocol = envelope.proposal,
          .at_sender = envelope.at_sender,
          .peer = envelope.source,
          .context = context,
          .tag = envelope.tag,
          .length = envelope.length,
          .ticket = offered ? ticket_of_offer(envelope.ticket.value) : envelope.ticket.value};
}

}  // namespace

void SnapshotWriter::write(Matcher& matcher, const LocalSender& sender,
                           const LocalPuller& puller) && {
  list_pulls(puller);
  list_sends(sender);
  list_receives(matcher);
  list_messages(matcher.contexts());
  list_losses(matcher.sources());
  host_.submit(bytes_of(wire::SnapshotEndCommand{.operations = operations_}));
}

/// Request numbers are taken lowest first, so those that are listed tend to be the oldest.
void SnapshotWriter::list_receives(const Matcher& matcher) {
  matcher.for_each_waiting([&](const PostedReceive& receive, Context context, Stamp since) {
    if (context == wire::fabric_notice_context) return;
    add_operation({.activity = activity_of(receive.mode),
                   .wait = Wait::message,
                   .peer = receive.pattern.source,
                   .context = context,
                   .tag = receive.pattern.tag,
                   .ignore = receive.pattern.ignore,
                   .length = receive.buffer.length},
                  since);
  });
}

void SnapshotWriter::list_sends(const LocalSender& sender) {
  for (const PairSender* pair : sender.busy_) list_offers(*pair);
  for (const PoolIndex index : sender.waiting_.by_request) {
    if (index == no_index) continue;
    const WaitingSends::Entry& send = sender.waiting_.entries[index];
    add_operation({.activity = Activity::send,
                   .wait = Wait::ring_room,
                   .peer = send.command.peer,
                   .context = send.command.context,
                   .tag = send.command.tag,
                   .length = send.command.buffer.length},
                  send.since);
  }
}

/// An offer may have matched already. Only the receiver's snapshot tells.
void SnapshotWriter::list_offers(const PairSender& pair) {
  for (std::size_t place = 0; place < wire::PairHeader::offer_limit; ++place) {
    if ((pair.open_offers_ >> place & 1) == 0) continue;
    const PairSender::OpenOffer& offer = (*pair.offers_)[place];
    add_operation({.activity = Activity::send,
                   .wait = Wait::receive,
                   .protocol = Protocol::pull,
                   .peer = offer.report.peer,
                   .context = offer.context,
                   .tag = offer.report.tag,
                   .length = offer.report.length,
                   .ticket = ticket_of_offer(offer.number)},
                  offer.since);
  }
}

void SnapshotWriter::list_pulls(const LocalPuller& puller) {
  for (const LocalPuller::Pull& pull : puller.pulls_) {
    add_operation({.activity = Activity::receive,
                   .wait = Wait::bytes,
                   .protocol = Protocol::pull,
                   .peer = pull.report.peer,
                   .context = pull.context,
                   .tag = pull.report.tag,
                   .length = pull.buffer.length,
                   .ticket = ticket_of_offer(pull.offer)},
                  pull.since);
  }
}

/// The contexts share the list equally, so that a flood in one hides nothing in another.
void SnapshotWriter::list_messages(const std::map<Context, ContextQueues>& contexts) {
  const auto in_use = static_cast<std::size_t>(std::ranges::count_if(
      contexts, [](const auto& entry) { return !entry.second.unexpected.empty(); }));
  std::size_t listed = 0;
  for (const auto& entry : contexts) {
    if (entry.second.unexpected.empty() || listed == list_limit_) continue;
    const std::size_t share = std::max<std::size_t>(1, list_limit_ / in_use);
    entry.second.unexpected.for_oldest(share, [&](const Envelope& envelope, Stamp arrived) {
      submit(List::messages, describe(envelope, entry.first), arrived);
      ++listed;
    });
  }
}

void SnapshotWriter::list_losses(Sources& sources) {
  std::size_t listed = 0;
  for (const auto& [peer, loss] : sources.losses()) {
    if (listed++ == list_limit_) return;
    host_.submit(bytes_of(wire::SnapshotLossCommand{
        .loss = {.cause = loss.cause,
                 .acknowledged = loss.acknowledged,
                 .peer = peer,
                 .returned = loss.returned_serial != 0,
                 .messages_set_aside = static_cast<std::uint32_t>(loss.set_aside.size())}}));
  }
}

void SnapshotWriter::add_operation(const wire::Pending& operation, Stamp since) {
  if (operations_++ < list_limit_) submit(List::operations, operation, since);
}

void SnapshotWriter::submit(List list, wire::Pending entry, Stamp since) {
  entry.age_milliseconds = since.milliseconds_before(now_);
  host_.submit(bytes_of(wire::SnapshotEntryCommand{.list = list, .entry = entry}));
}

}  // namespace orrery::core

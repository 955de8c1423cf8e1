#include "core/bypass/pair_rings.hpp"

#include "wire/broken_groups.hpp"

#include <bit>

namespace orrery::core {
namespace {

template <Plain Record>
Record peek(ByteView record) {
  return take<Record>(record).value();
}

}  // namespace

bool PairRings::read(const wire::AccessCommand& command) {
  return sender_.may_ask(command.peer) && reads().read(command, [&](Tag serial, ByteView request) {
    return sender_.ask(command.peer, serial, request);
  });
}

bool PairRings::apply(ByteView notice) {
  if (static_cast<wire::ReportKind>(notice.front()) == wire::ReportKind::pair)
    return apply(peek<wire::PairNotice>(notice));
  if (!read_rings_before(notice)) return false;
  words_.note_business_with_agent();
  matcher_.apply(notice);
  return true;
}

bool PairRings::apply(const wire::PairNotice& notice) {
  if (notice.event == wire::PairEvent::push) {
    transfers_.begin_push(notice);
  } else if (notice.event == wire::PairEvent::halt) {
    transfers_.halt(notice);
  } else if (notice.is_for_sender()) {
    sender_.apply(notice);
  } else {
    return receiver_.apply(notice);
  }
  return true;
}

inline bool PairRings::read_rings_before(ByteView notice) {
  const auto kind = static_cast<wire::ReportKind>(notice.front());
  if (kind != wire::ReportKind::arrival) receiver_.recall_all();
  switch (kind) {
    case wire::ReportKind::arrival: {
      const auto arrival = peek<wire::Arrival>(notice);
      return !sender_.is_neighbour(arrival.ticket.source) ||
             receiver_.poll(arrival.ticket.source, arrival.context);
    }
    case wire::ReportKind::closed: {
      const Context context = peek<wire::ClosedNotice>(notice).context;
      receiver_.doubt(context, context);
      return receiver_.poll_all();
    }
    // A receive is not to fail for a loss if its message had been sent before.
    case wire::ReportKind::news:
      return peek<wire::NewsNotice>(notice).begins == 0 || receiver_.poll_all();
    // The matcher would have these rings sealed too, but it couldn't stop halfway.
    case wire::ReportKind::standing: {
      const auto standing = peek<wire::StandingNotice>(notice);
      return !PeerNews::seals(standing) || receiver_.seal(standing.peer);
    }
    case wire::ReportKind::orphan: return receiver_.seal(peek<wire::OrphanNotice>(notice).peer);
    default: return true;
  }
}

void PairRings::preview(ByteView notice) {
  if (static_cast<wire::ReportKind>(notice.front()) != wire::ReportKind::pair)
    return matcher_.preview(notice);
  const auto pair = peek<wire::PairNotice>(notice);
  pair.event == wire::PairEvent::pull ? receiver_.decline(pair) : transfers_.decline_push(pair);
}

void PairRings::note_command(ByteView command) {
  const auto kind = static_cast<wire::CommandKind>(command.front());
  if (kind != wire::CommandKind::pair) words_.note_business_with_agent();
  switch (kind) {
    case wire::CommandKind::send: return sender_.note_send(peek<wire::SendCommand>(command));
    case wire::CommandKind::close_contexts: {
      const auto closed = peek<wire::CloseContextsCommand>(command);
      return receiver_.doubt(closed.first, closed.last);
    }
    case wire::CommandKind::break_groups: {
      const auto broken = peek<wire::BreakGroupsCommand>(command);
      if (broken.further_blocks > 0) {
        const wire::BrokenGroups::Block run{.first = broken.first,
                                            .further_blocks = broken.further_blocks};
        return receiver_.doubt(run.first, run.last());
      }
      for (std::uint64_t bits = broken.contexts; bits != 0; bits &= bits - 1) {
        const Context context{broken.first.value + std::countr_zero(bits)};
        receiver_.doubt(context, context);
      }
      return;
    }
    default: return;
  }
}

}  // namespace orrery::core

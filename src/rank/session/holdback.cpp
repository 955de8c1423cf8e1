#include "rank/session/holdback.hpp"

#include "rank/api/errors.hpp"

namespace orrery::rank {
namespace {

bool share_a_page(wire::Extent one, wire::Extent other) {
  const auto begins_after = [](wire::Extent later, wire::Extent earlier) {
    return later.address / page_bytes > (earlier.address + earlier.length - 1) / page_bytes;
  };
  return !begins_after(one, other) && !begins_after(other, one);
}

}  // namespace

bool Holdback::holds(const wire::CompletionReport& report) {
  // Whoever placed this one would wait for the same page, and take no other report meanwhile.
  const bool same_page =
      report.unplaced != 0 && share_a_page(buffer_, {report.address, report.unplaced});
  if (!holds_all_ && !same_page && !told_of_.contains(report.peer) &&
      !(holds_matches_ && report.matched != 0)) {
    return false;
  }
  // It may be a receive, which would seem to wait on while a later one takes its message.
  holds_matches_ |= report.matched == 0 && report.cause != Cause::none;
  note(unsettled_, report.peer);
  return true;
}

bool Holdback::holds(const wire::PeerReport& report) {
  const bool concerns_all =
      report.kind == wire::ReportKind::vacancy || report.cause == Cause::self_stopped;
  holds_all_ |= concerns_all && (source_ != wire::any_peer || !unsettled_.empty());
  if (!holds_all_ && report.peer != source_ && !told_of_.contains(report.peer) &&
      !unsettled_.contains(report.peer)) {
    return false;
  }
  note(told_of_, report.peer);
  return true;
}

void Holdback::note(std::set<wire::PeerId>& peers, wire::PeerId peer) {
  if (!found_memory_for([&] { peers.insert(peer); })) holds_all_ = true;
}

}  // namespace orrery::rank

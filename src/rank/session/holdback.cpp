#include "rank/session/holdback.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "rank/api/errors.hpp"

namespace orrery::rank {
namespace {

bool share_a_page(wire::Extent one, wire::Extent other) {
  const auto begins_after = [](wire::Extent later, wire::Extent earlier) {
    return later.address / page_bytes > (earlier.address + earlier.length - 1) / page_bytes;
  };
  return !begins_after(one, other) && !begins_after(other, one);
}

/// For a buffer within `wire::inline_limit`. One that is not mapped fails at once, so it has none.
bool has_absent_page(wire::Extent buffer) {
  const std::uint64_t lead = buffer.address % static_cast<std::uint64_t>(::sysconf(_SC_PAGESIZE));
  std::array<unsigned char, wire::inline_limit / page_bytes + 1> resident{};
  resident.fill(1);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  ::mincore(reinterpret_cast<void*>(buffer.address - lead),
            lead + std::min<std::uint64_t>(buffer.length, wire::inline_limit), resident.data());
  return std::ranges::any_of(resident, [](unsigned char page) { return (page & 1) == 0; });
}

}  // namespace

bool Holdback::holds(const wire::CompletionReport& report) {
  // Whoever placed such a payload might wait as well, and take no other report meanwhile.
  const wire::Extent buffer{report.address, report.unplaced};
  const bool slow =
      buffer.length != 0 && (share_a_page(buffer_, buffer) || has_absent_page(buffer));
  if (!holds_all_ && !slow && !told_of_.contains(report.peer) &&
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

#include "rank/session/placer.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "rank/layout/bindings.hpp"
#include "rank/memory/page_check.hpp"

namespace orrery::rank {
namespace {

bool share_a_page(wire::Extent one, wire::Extent other) {
  if (one.length == 0 || other.length == 0) return false;
  const auto begins_after = [](wire::Extent later, wire::Extent earlier) {
    return later.address / page_bytes > (earlier.address + earlier.length - 1) / page_bytes;
  };
  return !begins_after(one, other) && !begins_after(other, one);
}

/// The stretch of memory that a copy into the buffer may touch.
wire::Extent memory_of(wire::Extent buffer) {
  const auto binding = wire::is_packed(buffer.address) ? find_binding(buffer) : std::nullopt;
  return binding ? binding->hull() : buffer;
}

/// A plain buffer that is not mapped fails at once, so it has none. A layout may have holes between
/// its blocks, or be spread so widely that asking would cost more than waking the progress thread.
bool may_have_absent_page(wire::Extent buffer) {
  const wire::Extent memory = memory_of(buffer);
  if (memory.length > 32 * mebibyte) return true;
  // The caller's stack may be small.
  std::array<unsigned char, 512> flags;
  const auto page = static_cast<std::uint64_t>(::getpagesize());
  const std::uint64_t end = memory.address + memory.length;
  for (std::uint64_t start = memory.address / page * page; start < end;
       start += flags.size() * page) {
    const std::uint64_t length = std::min(end - start, flags.size() * page);
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    if (::mincore(reinterpret_cast<void*>(start), length, flags.data()) != 0)
      return wire::is_packed(buffer.address);
    const auto is_absent = [](unsigned char flag) { return (flag & 1) == 0; };
    if (std::ranges::any_of(std::span{flags}.first(round_up(length, page) / page), is_absent))
      return true;
  }
  return false;
}

bool copy_to(std::uint64_t address, ByteView bytes) {
  return bytes.empty() || fill_buffer(reinterpret_cast<std::byte*>(address), bytes);
}

}  // namespace

bool Placer::is_resident(wire::Extent buffer) const {
  return caller_ != Caller::watchdog && !may_have_absent_page(buffer);
}

bool Placer::place_chunk(std::uint64_t address, ByteView bytes) const {
  return caller_ != Caller::watchdog && copy_to(address, bytes);
}

bool Placer::can_fill(wire::Extent buffer) {
  const ByteView bytes{reinterpret_cast<const std::byte*>(buffer.address), buffer.length};
  const bool can =
      caller_ == Caller::application && !has_work() &&
      (bytes.empty() || (!may_be_slow(buffer) && is_mapped(memory_map_, bytes, Use::write)));
  if (can) resident_ = buffer;
  return can;
}

/// Without memory to keep the payload in, any thread copies it at once.
Placer::Copy Placer::place(const wire::CompletionReport& report, ByteView payload,
                           std::size_t length, bool is_matchers) {
  const bool is_final = is_matchers && payload.size() <= wire::inline_limit;
  if (may_wait({report.address, length}, is_final) &&
      holdback_.add_payload(report, payload, length, is_matchers)) {
    return Copy::pending;
  }
  return copy_to(report.address, payload.first(length)) ? Copy::done : Copy::bad_buffer;
}

Placer::Copy Placer::queue(const wire::CompletionReport& report, ByteView payload,
                           std::size_t length) {
  if (holdback_.add_payload(report, payload, length, true)) return Copy::pending;
  return copy_to(report.address, payload.first(length)) ? Copy::done : Copy::bad_buffer;
}

/// Whether the copy is left pending. If that `is_final` for its message, a bad buffer must show
/// now. A copy into one fails without waiting for a page that has lost its rights.
bool Placer::may_wait(wire::Extent buffer, bool is_final) {
  if (caller_ == Caller::application) {
    const wire::Extent promised = std::exchange(resident_, {});  // By `can_fill`.
    if (promised.holds(buffer.address - promised.address, buffer.length) || !may_be_slow(buffer))
      return false;
  }
  if (!is_final) return true;
  // A no may be about the holes between the blocks, and reading the map's text would take too long.
  if (wire::is_packed(buffer.address)) {
    return caller_ == Caller::watchdog ||
           memory_map_.ask(memory_of(buffer), ipc::Use::write).value_or(false);
  }
  if (caller_ == Caller::progress_thread && is_quick(buffer)) return false;
  return memory_map_.allows(buffer, ipc::Use::write).value_or(true);
}

/// Halos often lie side by side, and one question to the kernel then does for several.
bool Placer::is_quick(wire::Extent buffer) {
  if (buffer.address >= resident_.address &&
      resident_.holds(buffer.address - resident_.address, buffer.length))
    return true;
  if (may_have_absent_page(buffer)) return false;
  const std::uint64_t lead = buffer.address % page_bytes;
  resident_ = {buffer.address - lead, round_up(lead + buffer.length, page_bytes)};
  return true;
}

/// A post touches the first `wire::inline_limit` of its buffer. So the kernel is asked about a
/// short one only while another page may be proving slow.
bool Placer::may_be_slow(wire::Extent buffer) {
  if (!placing_) return buffer.length > wire::inline_limit && may_have_absent_page(buffer);
  const Holdback::Payload& other = holdback_.oldest_payload();
  return share_a_page(memory_of({other.report.address, other.length}), memory_of(buffer)) ||
         may_have_absent_page(buffer);
}

void Placer::pass_on(wire::CompletionReport report, ByteView payload) {
  const Copy outcome = place(report, payload, payload.size(), false);
  if (outcome == Copy::bad_buffer) report.cause = Cause::bad_buffer;
  if (outcome != Copy::pending) pass_on(report);
}

void Placer::pass_on(const wire::PeerReport& report) {
  if (holdback_.empty() && caller_ != Caller::watchdog) return sink_.take_peer_report(report);
  for (const wire::PeerId peer : wire::peers_of(report).each()) {
    sink_.foresee(report.of(peer));
    holdback_.add_report(report.of(peer));
  }
  has_unjudged_ = true;
}

bool Placer::holds(const wire::CompletionReport& report) {
  // Its place in the order is that of its payload, which is the oldest. But an error for a loss
  // must follow the news of that.
  const bool tells_of_peer =
      report.cause >= Cause::peer_left && report.cause <= Cause::self_stopped;
  if (report.request == placing_ && holdback_.oldest_payload().holds_news && !tells_of_peer)
    return false;
  if (!has_unjudged_ && caller_ != Caller::watchdog) return holdback_.holds(report);
  holdback_.add_report(report);
  has_unjudged_ = true;
  return true;
}

void Placer::release() {
  has_unjudged_ = false;
  holdback_.release([this](const Holdback::Entry& entry) {
    if (const auto* news = std::get_if<wire::PeerReport>(&entry))
      return sink_.take_peer_report(*news);
    sink_.take_completion(std::get<wire::CompletionReport>(entry));
  });
}

void Placer::place_next(std::unique_lock<SessionLock>& held, Copied copied) {
  if (has_unjudged_) release();
  if (holdback_.empty()) return;
  const Holdback::Payload& payload = holdback_.oldest_payload();
  wire::CompletionReport report = payload.report;
  placing_ = report.request;
  ++copies_;

  held.unlock();
  const bool succeeded = copy_to(report.address, ByteView{payload.bytes}.first(payload.length));
  held.lock();

  if (std::exchange(places_in_vain_, false)) {
    sink_.take_completion({.cause = Cause::agent_lost, .request = report.request});
  } else if (payload.is_matchers) {
    copied(report.request, succeeded, payload.bytes);
  } else {
    if (!succeeded) report.cause = Cause::bad_buffer;
    sink_.take_completion(report);
  }
  placing_.reset();
  holdback_.remove_oldest_payload();
  release();
}

void Placer::abandon() {
  places_in_vain_ = placing_.has_value();
  has_unjudged_ = false;
  holdback_.truncate(placing_ ? 1 : 0);
  // The request is going to fail, so the next agent's news of its source need not wait for it.
  if (placing_) holdback_.oldest_payload().holds_news = false;
}

}  // namespace orrery::rank

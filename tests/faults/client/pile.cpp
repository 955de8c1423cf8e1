#include "faults/client/pile.hpp"

#include <algorithm>

#include "faults/client/payload.hpp"

namespace orrery::faults {
namespace {

constexpr Time period = 3 * second;
constexpr Time sending_time = 600 * millisecond;
constexpr Time picking_time = 2 * second;
/// Longer than a stall, so that the checker can tell if a call missed its message.
constexpr Time long_wait = 1500 * millisecond;
constexpr Time short_wait = 10 * millisecond;
constexpr int bursts = 10;
constexpr int picks_per_burst = 24;
constexpr int sweepers = 32;
constexpr std::uint32_t all_bits = ~std::uint32_t{0};

TagFilter tag_filter(std::uint64_t filter) {
  if (ignored_by(filter) == all_bits) return any_tag;
  return {Tag{wanted_by(filter)}, ignored_by(filter)};
}

void read_message(Entry& entry, Bytes bytes) {
  if (!entry.succeeded() && entry.cause != Cause::truncated) return;
  const auto message = bytes.first(std::min<std::size_t>(bytes.size(), entry.reported_length));
  if (!Pattern(entry.value).matches(message)) entry.findings |= wrong_bytes;
}

}  // namespace

Pile::Pile(Driver& driver)
    : driver_(driver), group_(driver.job.world().with_context(Context{3}).value()) {
  if (driver.options.pile == 0) return;
  for (const int rank : {0, 1, driver.recorder.header().ranks_per_machine}) {
    unfinished_[Rank{rank % group_.size()}] = 0;
  }
  driver.after(period - driver.now() % period, [this] { start_period(); });
}

void Pile::start_period() {
  if (driver_.now() + period > driver_.options.until) return;
  driver_.after(period - driver_.now() % period, [this] { start_period(); });
  for (int burst = 0; burst < bursts; ++burst) {
    driver_.after(within(sending_time), [this] {
      for (std::size_t count = 0; count < driver_.options.pile / bursts; ++count) {
        for (const auto& [to, unfinished] : unfinished_) {
          if (unfinished < 2 * driver_.options.pile) send(to);
        }
      }
    });
  }
  if (!unfinished_.contains(group_.rank())) return;
  for (int burst = 0; burst < bursts; ++burst) {
    driver_.after(within(picking_time), [this] {
      for (int count = 0; count < picks_per_burst; ++count) pick();
    });
  }
  for (int sweeper = 0; sweeper < sweepers; ++sweeper) {
    driver_.after(picking_time, [this, end = driver_.now() + period] { sweep(end); });
  }
}

void Pile::send(Rank to) {
  const std::size_t most = driver_.one_in(32) ? driver_.options.block_bytes : 1024;
  const Buffer buffer = driver_.buffers.take(driver_.one_in(64) ? most : driver_.any_length(most));
  Entry& entry = driver_.begin({.tag = some_tag(),
                                .length = static_cast<std::uint32_t>(buffer.bytes.size()),
                                .peer = to,
                                .kind = driver_.one_in(8) ? Kind::send_synchronous : Kind::send,
                                .lane = Lane::pile,
                                .protocol = static_cast<Protocol>(driver_.up_to(3))});
  const Name name = driver_.recorder.name(entry);
  Pattern(name).fill(buffer.bytes);
  const auto call = entry.kind == Kind::send ? &Group::send : &Group::send_synchronous;
  ++unfinished_[to];
  driver_.post(
      entry, buffer,
      [&](Bytes) {
        return (group_.*call)(to, Tag{entry.tag}, buffer.bytes, {name, entry.protocol});
      },
      [this, to](Entry&, Bytes) { --unfinished_[to]; });
  if (driver_.one_in(2000)) {
    driver_.after(within(picking_time), [this, &entry] { driver_.drop(entry); });
  }
}

void Pile::pick() {
  const Rank from = some_source();
  const std::uint32_t ignored = driver_.one_in(2)   ? 0
                                : driver_.one_in(6) ? all_bits
                                                    : static_cast<std::uint32_t>(driver_.up_to(15));
  const std::uint64_t filter = filter_from(some_tag(), ignored);
  if (driver_.one_in(6) && !look(from, filter)) return;
  Entry& entry = receive(from, filter, [](const Entry&) {});
  const Time patience = driver_.one_in(4) ? within(short_wait) : long_wait + within(period);
  driver_.after(patience, [this, &entry] { driver_.cancel(entry); });
}

bool Pile::look(Rank from, std::uint64_t filter) {
  const Time patience = driver_.one_in(4) ? 0 : driver_.one_in(50) ? long_wait : within(short_wait);
  const Timeout timeout(patience);
  Entry& entry = driver_.begin({.subject = filter,
                                .peer = from,
                                .kind = driver_.one_in(2) ? Kind::probe : Kind::receive,
                                .lane = Lane::pile});
  Result<Completion> found;
  Result<Claim> claim = tl::unexpected(Error{});
  driver_.block_in([&] {
    if (entry.kind == Kind::probe) {
      found = group_.probe(from, tag_filter(filter), timeout);
    } else if (claim = group_.claim(from, tag_filter(filter), timeout); !claim) {
      found = tl::unexpected(claim.error());
    }
  });
  if (driver_.job.incarnation() != entry.own) entry.own = {};
  if (!claim) {
    entry.impatient = patience == 0;
    describe(entry, found);
    driver_.recorder.finish(entry, entry.cause);
    return entry.succeeded();
  }
  entry.length = static_cast<std::uint32_t>(claim->message().length);
  driver_.post(
      entry, driver_.buffers.take(entry.length),
      [&](Bytes bytes) { return std::move(*claim).receive(bytes); }, read_message);
  return false;
}

void Pile::sweep(Time end) {
  if (driver_.now() >= end) return;
  Entry& entry = receive(some_source(), filter_from(0, all_bits), [this, end](const Entry& ended) {
    driver_.after(ended.succeeded() ? 0 : short_wait, [this, end] { sweep(end); });
  });
  driver_.after(5 * short_wait, [this, &entry] { driver_.cancel(entry); });
}

Entry& Pile::receive(Rank from, std::uint64_t filter,
                     const std::function<void(const Entry&)>& done) {
  const Buffer buffer = driver_.buffers.take(driver_.one_in(20) ? driver_.any_length(1024)
                                                                : driver_.options.block_bytes);
  Entry& entry = driver_.begin({.subject = filter,
                                .length = static_cast<std::uint32_t>(buffer.bytes.size()),
                                .peer = from,
                                .kind = Kind::receive,
                                .lane = Lane::pile});
  driver_.post(
      entry, buffer, [&](Bytes bytes) { return group_.receive(from, tag_filter(filter), bytes); },
      [done](Entry& received, Bytes bytes) {
        read_message(received, bytes);
        done(received);
      });
  return entry;
}

Rank Pile::some_source() {
  if (driver_.one_in(3)) return any_source;
  return Rank{static_cast<std::int32_t>(driver_.up_to(group_.size() - 1))};
}

/// Each comes about three times in what one sender piles up.
std::uint32_t Pile::some_tag() {
  return static_cast<std::uint32_t>(driver_.up_to(driver_.options.pile / 3));
}

}  // namespace orrery::faults

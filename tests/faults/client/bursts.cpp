#include "faults/client/bursts.hpp"

#include <algorithm>

#include "faults/client/payload.hpp"

namespace orrery::faults {
namespace {

constexpr std::size_t longest_without_the_agent = 2 << 20;
/// The lengths at which a message changes its way, or fills a ring of some size.
constexpr std::array<std::size_t, 8> thresholds{
    64, 1 << 10, 4 << 10, 8 << 10, 32 << 10, 64 << 10, 256 << 10, longest_without_the_agent};
constexpr int receives_per_source = 2;
constexpr Time retry_pause = 100 * millisecond;
constexpr Time trickle_period = 20 * millisecond;
/// Long enough to outlast the check for a cancel that waits for a stopped rank.
constexpr Time long_while = 1500 * millisecond;
/// A pair changes this often between mixing all ways and avoiding the agent.
constexpr Time mood_period = 4 * second;
/// At the end, odd ranks post no receive until even ranks have left.
constexpr Time even_ranks_gone = 2500 * millisecond;

/// The lane is in the tag's second byte, and the first is random.
constexpr std::uint32_t free_tag_bits = 0xff;
std::uint32_t first_tag_of(Lane lane) {
  return static_cast<std::uint32_t>(lane) << 8;
}
TagFilter filter_of(Lane lane) {
  return {Tag{first_tag_of(lane)}, free_tag_bits};
}

}  // namespace

Bursts::Bursts(Driver& driver)
    : driver_(driver),
      group_(driver.job.world().with_context(Context{4}).value()),
      streams_{
          {{Lane::short_burst, Buffers::small_bytes, 512},
           {Lane::medium_burst, std::min(Buffers::medium_bytes, driver.options.block_bytes), 32},
           {Lane::long_burst, driver.options.block_bytes, 4}}} {
  if (driver.options.bursts == 0) return;
  const int self = group_.rank().value;
  const int each = driver.recorder.header().ranks_per_machine;
  for (int step = 1; step < each; ++step) {
    const Rank peer{self - self % each + (self + step) % each};
    local_peers_.push_back(peer);
    keep_sending_bursts(peer);
  }
  sources_ = local_peers_;
  if (group_.size() > each) {
    sources_.push_back(Rank{(self + group_.size() - each) % group_.size()});
    keep_sending_bursts(Rank{(self + each) % group_.size()});
  }
  sources_.push_back(any_source);
  for (Stream& stream : streams_) {
    for (const Rank from : sources_) {
      for (int count = 0; count < receives_per_source; ++count) keep_receiving(stream, from);
    }
  }
  driver.while_blocked = [this] { trickle(); };
  keep_trickling();
  keep_looking();
  keep_neglecting();
  keep_staying_away();
}

void Bursts::keep_sending_bursts(Rank to) {
  driver_.after(within(2 * driver_.options.bursts), [this, to] {
    if (driver_.winding_down()) return;
    Stream& stream = some_stream();
    if (stream.unfinished[to] < 2 * stream.most_in_a_burst) {
      const std::size_t count = 1 + driver_.any_length(stream.most_in_a_burst);
      for (std::size_t sent = 0; sent < count; ++sent) send_one_of_a_burst(stream, to);
    }
    keep_sending_bursts(to);
  });
}

void Bursts::keep_trickling() {
  driver_.after(trickle_period, [this] {
    trickle();
    keep_trickling();
  });
}

/// Unlike the bursts, these go on to a peer that doesn't answer, and while a paused agent blocks
/// the main thread. So some of them follow a peer's death before anybody has been told of it.
void Bursts::trickle() {
  if (driver_.winding_down()) return;
  for (const Rank to : local_peers_) {
    send(streams_.front(), {.length = 8, .peer = to, .kind = Kind::send});
  }
}

void Bursts::send_one_of_a_burst(Stream& stream, Rank to) {
  const bool direct = avoids_the_agent(to);
  const std::size_t longest =
      direct ? std::min(stream.longest, longest_without_the_agent) : stream.longest;
  // A leave would wait for a buffer-only send whose receiver is neglecting it.
  const bool may_buffer = driver_.now() + 2 * long_while < driver_.options.until;
  const Kind kind = driver_.one_in(8)                  ? Kind::send_synchronous
                    : may_buffer && driver_.one_in(16) ? Kind::send_buffered
                                                       : Kind::send;
  const bool chosen = !direct && driver_.one_in(12);
  Entry& entry =
      send(stream, {.length = static_cast<std::uint32_t>(some_length(longest)),
                    .peer = to,
                    .kind = kind,
                    .protocol = static_cast<Protocol>(chosen ? 1 + driver_.up_to(2) : 0)});
  if (!driver_.one_in(entry.length > Buffers::small_bytes ? 8 : 32)) return;
  if (driver_.one_in(3)) return driver_.drop(entry);
  driver_.after(static_cast<Time>(driver_.any_length(long_while / microsecond)) * microsecond,
                [this, &entry] { driver_.drop(entry); });
}

Entry& Bursts::send(Stream& stream, Entry wanted) {
  wanted.lane = stream.lane;
  wanted.tag = first_tag_of(stream.lane) | static_cast<std::uint32_t>(driver_.up_to(free_tag_bits));
  const Buffer buffer = driver_.buffers.take(wanted.length);
  Entry& entry = driver_.begin(wanted);
  Pattern(driver_.recorder.name(entry)).fill(buffer.bytes);
  ++stream.unfinished[entry.peer];
  driver_.send(group_, entry, buffer,
               [&stream](const Entry& sent) { --stream.unfinished[sent.peer]; });
  return entry;
}

void Bursts::keep_receiving(Stream& stream, Rank from) {
  if (const Time rest = stream.neglected_until - driver_.now(); rest > 0) {
    return driver_.after(rest, [this, &stream, from] { keep_receiving(stream, from); });
  }
  const std::size_t capacity = driver_.one_in(30) ? some_length(stream.longest) : stream.longest;
  const Buffer buffer = driver_.buffers.take(capacity);
  Entry& entry = driver_.begin({.length = static_cast<std::uint32_t>(capacity),
                                .peer = from,
                                .kind = Kind::receive,
                                .lane = stream.lane});
  driver_.post(
      entry, buffer,
      [&](Bytes bytes) { return group_.receive(from, filter_of(stream.lane), bytes); },
      [this, &stream, from](Entry& received, Bytes bytes) {
        check_pattern(received, bytes);
        receive_again(stream, from, received);
      });
  if (!driver_.one_in(16)) return;
  // The checker can't tell whose message a dropped wildcard took.
  const bool dropping = from != any_source && driver_.one_in(4);
  driver_.after(
      static_cast<Time>(driver_.any_length(long_while / microsecond)) * microsecond,
      [this, &entry, dropping] { dropping ? driver_.drop(entry) : driver_.cancel(entry); });
}

void Bursts::receive_again(Stream& stream, Rank from, const Entry& ended) {
  // A peer that leaves before the end has failed, and gets a successor.
  const bool gone = ended.cause == Cause::peer_left && driver_.winding_down();
  if (gone || ended.cause == Cause::closed) return;
  driver_.after(ended.cause >= Cause::peer_left ? retry_pause : 0,
                [this, &stream, from] { keep_receiving(stream, from); });
}

void Bursts::keep_looking() {
  driver_.after(within(driver_.options.bursts / 4), [this] {
    const Rank from = sources_[driver_.up_to(sources_.size() - 1)];
    driver_.one_in(2) ? probe(some_stream(), from) : claim(some_stream(), from);
    keep_looking();
  });
}

void Bursts::probe(const Stream& stream, Rank from) {
  Entry& entry =
      driver_.begin({.peer = from, .kind = Kind::probe, .lane = stream.lane, .impatient = true});
  describe(entry, group_.probe(from, filter_of(stream.lane)));
  driver_.recorder.finish(entry, entry.cause);
}

void Bursts::claim(const Stream& stream, Rank from) {
  Entry& entry = driver_.begin({.peer = from, .kind = Kind::receive, .lane = stream.lane});
  auto claim = group_.claim(from, filter_of(stream.lane));
  if (!claim) {
    entry.impatient = true;
    describe(entry, tl::unexpected(claim.error()));
    return driver_.recorder.finish(entry, entry.cause);
  }
  entry.length = static_cast<std::uint32_t>(std::min(claim->message().length, stream.longest));
  driver_.post(
      entry, driver_.buffers.take(entry.length),
      [&](Bytes bytes) { return std::move(*claim).receive(bytes); }, check_pattern);
}

/// A long neglect uses up the budget for unexpected payload.
void Bursts::keep_neglecting() {
  const Time end = driver_.options.until;
  if (driver_.now() + long_while > end) {
    if (group_.rank().value % 2 == 0) return;
    for (Stream& stream : streams_) stream.neglected_until = end + even_ranks_gone;
    Entry& neglect = driver_.begin({.kind = Kind::neglect});
    return driver_.after(end + even_ranks_gone - driver_.now(),
                         [this, &neglect] { driver_.recorder.finish(neglect); });
  }
  some_stream().neglected_until =
      driver_.now() + within(driver_.one_in(8) ? long_while : long_while / 8);
  driver_.after(within(second), [this] { keep_neglecting(); });
}

/// Stays out of the library for longer than a transfer may take, so that the rings to it fill up.
void Bursts::keep_staying_away() {
  driver_.after(within(4 * second), [this] {
    if (driver_.now() + second > driver_.options.until) return;
    driver_.compute(100 * millisecond + within(200 * millisecond), driver_.one_in(2));
    keep_staying_away();
  });
}

/// Ranks that are two apart always do, so that their ring is still in use while the agent is
/// paused.
bool Bursts::avoids_the_agent(Rank to) const {
  if (std::abs(to.value - group_.rank().value) == 2) return true;
  return (driver_.now() / mood_period + to.value + group_.rank().value / 2) % 2 == 0;
}

/// Half of the lengths lie at a threshold, or a header's length from it.
std::size_t Bursts::some_length(std::size_t longest) {
  if (driver_.one_in(2)) {
    return driver_.one_in(4) ? driver_.up_to(longest) : driver_.any_length(longest);
  }
  const auto fitting = std::ranges::upper_bound(thresholds, longest) - thresholds.begin();
  const std::size_t threshold = thresholds.at(fitting - 1 - driver_.any_length(fitting - 1));
  const std::size_t distance = driver_.any_length(64);
  return std::min(longest, driver_.one_in(2) ? threshold + distance : threshold - distance);
}

}  // namespace orrery::faults

#include "faults/client/traffic.hpp"

#include <algorithm>

#include "faults/client/payload.hpp"

namespace orrery::faults {
namespace {

constexpr std::size_t mail_bytes = 64 << 10;
/// How long an operation that failed waits to be tried again.
constexpr Time retry_pause = 100 * millisecond;

/// The lane is in the tag's second byte. The first is random, except in a halo.
constexpr std::uint64_t free_tag_bits = 0xff;
Tag first_tag_of(Lane lane) {
  return Tag{static_cast<std::uint64_t>(lane) << 8};
}
TagFilter filter_of(Lane lane) {
  return {first_tag_of(lane), lane == Lane::halo ? 0 : free_tag_bits};
}

/// A halo starts with an offer, on which the pattern behind it depends.
std::uint64_t seed_of(Name message, const Offer& offer) {
  for (const std::uint64_t part : {offer.window, offer.key.value, offer.read_only_key.value,
                                   offer.shared_counter, offer.shared_counter_key.value}) {
    message = scramble(message) ^ part;
  }
  return message;
}
std::size_t offer_bytes(Lane lane) {
  return lane == Lane::halo ? sizeof(Offer) : 0;
}

bool is_trouble(const Entry& entry) {
  return entry.cause >= Cause::peer_left;
}

}  // namespace

Traffic::Traffic(Driver& driver)
    : driver_(driver),
      exchange_(driver.job.world().with_context(Context{1}).value()),
      mail_(driver.job.world().with_context(Context{2}).value()) {
  const Header& header = driver.recorder.header();
  for (const int offset : {1, -1, header.ranks_per_machine, -header.ranks_per_machine}) {
    const Rank rank{(header.rank.value + header.size + offset) % header.size};
    if (rank == header.rank || neighbour_of(rank) != nullptr) continue;
    neighbours_.push_back({rank, Window(driver, shared_counter_, rank), Visitor(driver, rank)});
  }
  if (driver.options.to_itself) {
    const Rank self = header.rank;
    neighbours_.push_back({self, Window(driver, shared_counter_, self), Visitor(driver, self)});
  }
  driver.on_successor = [this](Rank rank) {
    if (Neighbour* neighbour = neighbour_of(rank)) neighbour->window.withdraw();
  };
}

void Traffic::run() {
  for (Neighbour& neighbour : neighbours_) {
    for (const Lane lane : {Lane::halo, Lane::halo, Lane::block, Lane::block, Lane::mail}) {
      keep_receiving(neighbour.rank, lane);
    }
    start_step(neighbour);
  }
  keep_receiving(any_source, Lane::mail);
  keep_receiving(any_source, Lane::silence);
  keep_probing();
  driver_.options.observed ? keep_observing() : keep_computing();
  if (driver_.options.buffered_stream > 0) keep_streaming();
  if (const Time period = driver_.options.strangers_every; period > 0) {
    driver_.after(period * mail_.rank().value / mail_.size(),
                  [this] { keep_writing_to_everyone(); });
  } else {
    driver_.after(driver_.options.strangers_from - driver_.now(),
                  [this] { keep_writing_to_strangers(); });
  }
  if (driver_.options.long_compute > 0 && exchange_.rank() == Rank{1}) {
    driver_.after(2 * second, [this] { driver_.compute(driver_.options.long_compute, true); });
  }
  driver_.run_until(driver_.options.until);
  if (driver_.options.roll_call) driver_.after(0, [this] { keep_calling_the_roll(); });
  if (!told_to_fail) say_farewell();
  for (Neighbour& neighbour : neighbours_) neighbour.window.withdraw();
  driver_.leave();
}

void Traffic::start_step(Neighbour& neighbour) {
  if (driver_.winding_down()) return;
  neighbour.step = &driver_.begin({.peer = neighbour.rank, .kind = Kind::step});
  const auto part = [&] {
    ++neighbour.unfinished;
    return [this, &neighbour](const Entry& entry) { part_of_step_done(neighbour, entry); };
  };
  const auto halo_length = [&] {
    return sizeof(Offer) + driver_.any_length(Buffers::small_bytes - sizeof(Offer));
  };
  const std::size_t most = driver_.options.block_bytes;
  const std::size_t length = driver_.options.bulk ? driver_.up_to(most) : driver_.any_length(most);
  send(neighbour.rank, Lane::block, driver_.one_in(8) ? most : length, part());
  send(neighbour.rank, Lane::halo, halo_length(), part());
  send(neighbour.rank, Lane::halo, halo_length(), part());
  const bool mail = driver_.one_in(2);
  send(neighbour.rank, mail ? Lane::mail : Lane::block,
       driver_.any_length(mail ? std::min(mail_bytes, most) : most), part());
  if (!neighbour.visitor.invited()) return;
  neighbour.visitor.access_in_bulk(part());
  neighbour.visitor.access_a_word(part());
}

void Traffic::part_of_step_done(Neighbour& neighbour, const Entry& part) {
  Entry& step = *neighbour.step;
  if (is_trouble(part)) step.cause = part.cause;
  if (--neighbour.unfinished > 0) return;
  driver_.recorder.finish(step, step.cause);
  driver_.after(step.failed() ? retry_pause : pause(),
                [this, &neighbour] { start_step(neighbour); });
}

void Traffic::send(Rank to, Lane lane, std::size_t length, const Done& done) {
  const Kind kind = is_plain(to, lane) || !driver_.one_in(3) ? Kind::send
                    : driver_.one_in(2)                      ? Kind::send_synchronous
                                                             : Kind::send_buffered;
  send_as(kind, to, lane, length, done);
}

void Traffic::send_as(Kind kind, Rank to, Lane lane, std::size_t length, const Done& done) {
  Neighbour* neighbour = neighbour_of(to);
  const bool plain = is_plain(to, lane);
  const Tag tag{first_tag_of(lane).value | (driver_.up_to(free_tag_bits) & filter_of(lane).ignore)};
  // Renewing the window may block, which must not count against the send.
  if (lane == Lane::halo) neighbour->window.keep_open();
  Entry& entry = driver_.begin({.tag = static_cast<std::uint32_t>(tag.value),
                                .length = static_cast<std::uint32_t>(length),
                                .peer = to,
                                .kind = kind,
                                .lane = lane,
                                .protocol = static_cast<Protocol>(plain ? 0 : driver_.up_to(3))});
  const Name name = driver_.recorder.name(entry);
  const Offer offer = lane == Lane::halo ? neighbour->window.offer_with(name) : Offer{};
  const Buffer buffer = driver_.buffers.take(length);
  std::memcpy(buffer.bytes.data(), &offer, offer_bytes(lane));
  Pattern(seed_of(name, offer)).fill(buffer.bytes.subspan(offer_bytes(lane)));
  if (kind == Kind::send_buffered) return send_buffered(entry, buffer, done);

  const auto call = kind == Kind::send ? &Group::send : &Group::send_synchronous;
  ++sends_unfinished_;
  driver_.post(
      entry, buffer,
      [&](Bytes) {
        return (group_of(lane).*call)(to, tag, buffer.bytes, {name, entry.protocol});
      },
      [this, done](Entry& sent, Bytes) {
        --sends_unfinished_;
        done(sent);
      });
  if (!plain && driver_.one_in(200)) driver_.after(0, [this, &entry] { driver_.drop(entry); });
}

void Traffic::send_buffered(Entry& entry, Buffer buffer, const Done& done) {
  static const std::uint64_t budget = setting("ORRERY_BUFFERED_BYTES", 64 << 20);
  entry.subject = budget;
  const Time called = driver_.now();
  const auto result = group_of(entry.lane)
                          .send_buffered(entry.peer, Tag{entry.tag}, buffer.bytes,
                                         {driver_.recorder.name(entry), entry.protocol});
  note_call(entry, called);
  if (driver_.job.incarnation() != entry.own) entry.own = {};
  driver_.recorder.finish(entry, result);
  driver_.buffers.give_back(buffer, buffer.bytes.size(), entry);
  driver_.after(0, [done, &entry] { done(entry); });
}

void Traffic::keep_receiving(Rank from, Lane lane) {
  std::size_t capacity = Buffers::small_bytes;
  if (lane == Lane::mail) capacity = std::min(mail_bytes, driver_.options.block_bytes);
  if (lane == Lane::block) {
    capacity = driver_.options.block_bytes;
    if (driver_.one_in(20)) capacity = driver_.any_length(capacity);
  }
  Entry& entry = receive(from, lane, capacity, [this, from, lane](const Entry& ended) {
    // A peer that leaves before the end has failed, and gets a successor.
    const bool gone = ended.cause == Cause::peer_left && driver_.winding_down();
    if (gone || ended.cause == Cause::closed) return;
    // Being late now and then lets messages arrive unexpected.
    const bool late = lane == Lane::mail || driver_.one_in(4);
    Time delay = is_trouble(ended) ? retry_pause : late ? pause() : 0;
    if (lane == Lane::block) delay += static_cast<Time>(driver_.up_to(driver_.options.late_blocks));
    driver_.after(delay, [this, from, lane] { keep_receiving(from, lane); });
  });
  if (lane == Lane::silence || !driver_.one_in(50)) return;
  const bool dropping = lane == Lane::block && driver_.one_in(4);
  driver_.after(pause(), [this, &entry, dropping] {
    dropping ? driver_.drop(entry) : driver_.cancel(entry);
  });
}

Entry& Traffic::receive(Rank from, Lane lane, std::size_t capacity, const Done& done) {
  const Buffer buffer = driver_.buffers.take(capacity);
  Entry& entry = driver_.begin({.length = static_cast<std::uint32_t>(capacity),
                                .peer = from,
                                .kind = Kind::receive,
                                .lane = lane});
  driver_.post(
      entry, buffer,
      [&](Bytes bytes) { return group_of(lane).receive(from, filter_of(lane), bytes); },
      [this, done](Entry& received, Bytes bytes) {
        read_message(received, bytes);
        done(received);
      });
  return entry;
}

void Traffic::read_message(Entry& entry, Bytes bytes) {
  if (!entry.succeeded() && entry.cause != Cause::truncated) return;
  const auto message = bytes.first(std::min<std::size_t>(bytes.size(), entry.reported_length));
  const std::size_t start = std::min(offer_bytes(entry.lane), message.size());
  Offer offer;
  std::memcpy(static_cast<void*>(&offer), message.data(), start);
  if (!Pattern(seed_of(entry.value, offer)).matches(message.subspan(start))) {
    entry.findings |= wrong_bytes;
  } else if (Neighbour* neighbour = neighbour_of(entry.reported_peer)) {
    neighbour->visitor.accept(offer, entry.value);
    driver_.after(0, [neighbour] { neighbour->window.heard_from_visitor(); });
  }
}

void Traffic::keep_probing() {
  driver_.after(2 * pause() + millisecond, [this] { keep_probing(); });
  const Rank from = driver_.one_in(2) || neighbours_.empty()
                        ? any_source
                        : neighbours_[driver_.up_to(neighbours_.size() - 1)].rank;
  if (driver_.one_in(2)) return probe(from);
  Entry& entry = driver_.begin({.peer = from, .kind = Kind::receive, .lane = Lane::mail});
  auto claim = mail_.claim(from, filter_of(Lane::mail));
  if (!claim) {
    entry.impatient = true;
    describe(entry, tl::unexpected(claim.error()));
    return driver_.recorder.finish(entry, entry.cause);
  }
  entry.length = static_cast<std::uint32_t>(std::min(claim->message().length, mail_bytes));
  driver_.post(
      entry, driver_.buffers.take(entry.length),
      [&](Bytes bytes) { return std::move(*claim).receive(bytes); },
      [this](Entry& received, Bytes bytes) { read_message(received, bytes); });
}

void Traffic::probe(Rank from) {
  Entry& entry =
      driver_.begin({.peer = from, .kind = Kind::probe, .lane = Lane::mail, .impatient = true});
  describe(entry, mail_.probe(from, filter_of(Lane::mail)));
  driver_.recorder.finish(entry, entry.cause);
}

/// A leave brings no event, so the record shows that a rank has heard of one only if it names the
/// leaver. The checker needs that to excuse a wildcard which outlives a leave that failed.
void Traffic::keep_calling_the_roll() {
  for (std::int32_t rank = 0; rank < mail_.size(); ++rank) {
    if (Rank{rank} != mail_.rank()) probe(Rank{rank});
  }
  driver_.after(second, [this] { keep_calling_the_roll(); });
}

void Traffic::keep_writing_to_strangers() {
  if (driver_.winding_down()) return;
  const Rank stranger{static_cast<std::int32_t>(driver_.up_to(mail_.size() - 1))};
  send(stranger, Lane::mail, driver_.any_length(1024), [](const Entry&) {});
  driver_.after(10 * std::max(pause(), 10 * millisecond), [this] { keep_writing_to_strangers(); });
}

/// Leaves links that have been used idle for long.
void Traffic::keep_writing_to_everyone() {
  if (driver_.winding_down()) return;
  for (std::int32_t rank = 0; rank < mail_.size(); ++rank) {
    send(Rank{rank}, Lane::mail, driver_.any_length(1024), [](const Entry&) {});
  }
  driver_.after(driver_.options.strangers_every, [this] { keep_writing_to_everyone(); });
}

/// Unlike a step, this goes on sending to a neighbour that doesn't answer.
void Traffic::keep_streaming() {
  if (driver_.winding_down()) return;
  for (const Neighbour& neighbour : neighbours_) {
    send_as(Kind::send_buffered, neighbour.rank, Lane::block, driver_.options.buffered_stream,
            [](const Entry&) {});
  }
  driver_.after(20 * millisecond, [this] { keep_streaming(); });
}

/// Computes for four times as long as promise 5 allows a short transfer, so that one which needs a
/// call at either end is late.
void Traffic::keep_observing() {
  if (driver_.winding_down()) return;
  driver_.after(2 * millisecond, [this] {
    driver_.compute(200 * millisecond, false);
    keep_observing();
  });
}

/// Mostly in short bursts, and now and then for longer than a transfer may take.
void Traffic::keep_computing() {
  if (driver_.now() + 2 * second > driver_.options.until) return;
  driver_.after(100 * millisecond, [this] {
    const bool long_stretch = driver_.one_in(400);
    driver_.compute(long_stretch ? 1500 * millisecond : static_cast<Time>(driver_.up_to(2'000'000)),
                    !long_stretch);
    keep_computing();
  });
}

/// Even ranks leave first. Odd ranks then ask for what those sent last.
void Traffic::say_farewell() {
  const Time end = driver_.options.until;
  const Time last_chance = end + driver_.options.late_farewell + 7 * second;
  for (const Neighbour& neighbour : neighbours_) {
    send(neighbour.rank, Lane::farewell, 100, [](const Entry&) {});
  }
  if (exchange_.rank().value % 2 == 1) driver_.run_until(end + driver_.options.late_farewell);
  const auto awaited = std::make_shared<std::size_t>(neighbours_.size());
  for (const Neighbour& neighbour : neighbours_) {
    receive(neighbour.rank, Lane::farewell, 100, [awaited](const Entry&) { --*awaited; });
  }
  driver_.run_until(end + 2 * second, [&] {
    return (*awaited > 0 || sends_unfinished_ > 0) && driver_.now() < last_chance;
  });
}

Traffic::Neighbour* Traffic::neighbour_of(Rank rank) {
  const auto found = std::ranges::find(neighbours_, rank, &Neighbour::rank);
  return found == neighbours_.end() ? nullptr : &*found;
}

bool Traffic::is_plain(Rank to, Lane lane) {
  return lane == Lane::farewell || neighbour_of(to) == nullptr;
}

const Group& Traffic::group_of(Lane lane) const {
  return lane == Lane::mail || lane == Lane::silence ? mail_ : exchange_;
}

Time Traffic::pause() {
  return static_cast<Time>(driver_.up_to(2 * driver_.options.pace));
}

}  // namespace orrery::faults

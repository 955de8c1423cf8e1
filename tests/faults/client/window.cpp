#include "faults/client/window.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <atomic>

#include "faults/client/payload.hpp"

namespace orrery::faults {
namespace {

// A window holds two words, an area that never changes, and an area for the visitor's writes.
constexpr std::size_t latest_at = 0;
constexpr std::size_t counter_at = 8;
constexpr std::size_t constants_at = 64;

std::size_t area_bytes(const Options& options) {
  return (options.block_bytes - constants_at) / 16 * 8;
}
std::size_t writes_at(const Options& options) {
  return constants_at + area_bytes(options);
}

std::atomic_ref<std::uint64_t> word(Bytes bytes, std::size_t offset) {
  return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(bytes.data() + offset));
}

std::uint64_t digest(Bytes bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

bool has_a_blank_word(Bytes bytes) {
  const std::span words(reinterpret_cast<const std::uint64_t*>(bytes.data()), bytes.size() / 8);
  return std::ranges::find(words, 0) != words.end();
}

Region expose_or_none(Driver& driver, Entry& entry, Bytes memory, Access access) {
  auto region = driver.job.expose(memory, access);
  if (driver.job.incarnation() != entry.own) entry.own = {};
  driver.recorder.finish(entry, region);
  return region ? std::move(*region) : Region();
}

bool is_usable(const Entry* exposed, const Driver& driver) {
  return exposed != nullptr && exposed->succeeded() && exposed->own == driver.job.incarnation();
}

}  // namespace

bool SharedCounter::add_to(Offer& offer, Driver& driver) {
  if (!is_usable(exposed_, driver)) {
    Entry& entry = driver.begin({.length = sizeof value_, .kind = Kind::expose});
    region_ = expose_or_none(driver, entry, {&value_, sizeof value_}, Access::read_write);
    exposed_ = &entry;
  }
  offer.shared_counter = driver.recorder.name(*exposed_);
  offer.shared_counter_key = region_.key();
  return exposed_->succeeded();
}

void Window::keep_open() {
  if (is_usable(exposed_, driver_)) return;
  withdraw();
  expose();
  offer_ = {driver_.recorder.name(*exposed_), region_.key(), read_only_region_.key()};
  if (!counter_.add_to(offer_, driver_) || !is_usable(exposed_, driver_)) offer_ = {};
}

const Offer& Window::offer_with(Name name) {
  word(memory_.bytes, latest_at).store(name, std::memory_order_release);
  return offer_;
}

void Window::heard_from_visitor() {
  if (wear_left_ > 0 && --wear_left_ == 0) withdraw();
}

void Window::expose() {
  const auto length = static_cast<std::uint32_t>(driver_.options.block_bytes);
  Entry& entry = driver_.begin({.length = length, .peer = visitor_, .kind = Kind::expose});
  exposed_ = &entry;
  memory_ = driver_.buffers.take(length);
  word(memory_.bytes, counter_at) = 0;
  Pattern(driver_.recorder.name(entry))
      .fill(memory_.bytes.subspan(constants_at, area_bytes(driver_.options)));
  read_only_region_ = driver_.job.expose(memory_.bytes, Access::read).value_or(Region());
  region_ = expose_or_none(driver_, entry, memory_.bytes, Access::read_write);
  wear_left_ = 1 + driver_.up_to(300);
  if (driver_.one_in(3)) {
    driver_.after(static_cast<Time>(driver_.up_to(2 * second)), [this, &entry] {
      if (exposed_ == &entry) withdraw();
    });
  }
}

void Window::withdraw() {
  if (exposed_ == nullptr) return;
  const Name name = driver_.recorder.name(*std::exchange(exposed_, nullptr));
  Entry& entry = driver_.begin({.subject = name, .peer = visitor_, .kind = Kind::withdraw});
  const std::size_t written_at = writes_at(driver_.options);
  driver_.block_in([&] {
    region_.withdraw();
    read_only_region_.withdraw();
    entry.value = word(memory_.bytes, counter_at);
    entry.tag = static_cast<std::uint32_t>(word(memory_.bytes, written_at));
  });
  driver_.recorder.finish(entry);
  if (!Pattern(name).matches(memory_.bytes.subspan(constants_at, area_bytes(driver_.options)))) {
    entry.findings |= overrun;
  }
  if (has_a_blank_word(memory_.bytes.subspan(written_at))) entry.findings |= blanked;
  // A window that didn't wear out may have a paused visitor, whose write is still on its way.
  if (wear_left_ > 0 && driver_.options.pace > 0) {
    driver_.buffers.give_back_suspect(memory_, driver_.now(), entry);
  } else {
    driver_.buffers.give_back(memory_, memory_.bytes.size(), entry);
  }
}

void Visitor::accept(const Offer& offer, Name message) {
  const bool same_life = life_of(message) == life_of(latest_message_);
  if (offer.window == 0 || (same_life && message < latest_message_)) return;
  latest_message_ = message;
  if (offer.window == offer_.window) return;
  offer_ = offer;
  invited_ = true;
  known_ = {};
}

void Visitor::access_in_bulk(const Done& done) {
  if (known_.rereads_due > 0) return reread(done);
  driver_.one_in(2) ? write(done) : read_constants(done);
}

void Visitor::access_a_word(const Done& done) {
  if (driver_.one_in(12)) return trespass(done);
  if (driver_.one_in(2)) return count(done);
  driver_.one_in(2) ? count_shared(done) : read_latest(done);
}

Entry& Visitor::begin(Kind kind, std::size_t length) {
  return driver_.begin(
      {.subject = kind == Kind::count_shared ? offer_.shared_counter : offer_.window,
       .length = static_cast<std::uint32_t>(length),
       .peer = owner_,
       .kind = kind});
}

void Visitor::post(Entry& entry, Buffer buffer, const Driver::Post& call, const Done& done,
                   std::function<void(Entry&, Bytes, bool)> judge) {
  driver_.post(entry, buffer, call,
               [this, done, judge = std::move(judge)](Entry& ended, Bytes bytes) {
                 const bool present = ended.subject == offer_.window;
                 if (present && ended.cause == Cause::bad_key && ended.kind != Kind::trespass) {
                   invited_ = false;
                 }
                 judge(ended, bytes, present);
                 done(ended);
               });
}

void Visitor::read_constants(const Done& done) {
  const std::size_t area = area_bytes(driver_.options);
  const std::size_t length = driver_.one_in(4) ? area : driver_.any_length(area);
  const std::size_t offset = driver_.up_to(area - length) / 8 * 8;
  Entry& entry = begin(Kind::read, length);
  post(
      entry, driver_.buffers.take(length),
      [&](Bytes bytes) {
        return world_.read({owner_, offer_.key, constants_at + offset}, bytes);
      },
      done,
      [offset](Entry& read, Bytes bytes, bool) {
        if (read.succeeded() && !Pattern(read.subject, offset).matches(bytes)) {
          read.findings |= wrong_bytes;
        }
      });
  if (driver_.one_in(100)) driver_.after(0, [this, &entry] { driver_.drop(entry); });
}

void Visitor::write(const Done& done) {
  const std::size_t area = area_bytes(driver_.options);
  const std::size_t length = driver_.one_in(4) ? area : 8 + driver_.any_length(area - 8);
  Entry& entry = begin(Kind::write, length);
  const Buffer buffer = driver_.buffers.take(length);
  const Pattern pattern(driver_.recorder.name(entry));
  pattern.fill(buffer.bytes);
  entry.value = pattern.first_word();
  const Remote target{owner_, offer_.key, writes_at(driver_.options)};
  post(
      entry, buffer,
      [&](Bytes bytes) {
        return world_.write(target, {bytes.data(), length});
      },
      done,
      [this](Entry& written, Bytes bytes, bool present) {
        if (!present) return;
        known_.written_length = bytes.size();
        known_.written_digest.reset();
        if (written.succeeded()) known_.written_digest = digest(bytes);
        // What a failed write left is unknown, but it must not change once the two have resumed.
        known_.rereads_due = written.succeeded() ? 1 : 10;
      });
}

void Visitor::reread(const Done& done) {
  const Remote source{owner_, offer_.key, writes_at(driver_.options)};
  post(
      begin(Kind::read, known_.written_length), driver_.buffers.take(known_.written_length),
      [&](Bytes bytes) { return world_.read(source, bytes); }, done,
      [this](Entry& read, Bytes bytes, bool present) {
        if (!present || !read.succeeded()) return;
        const std::uint64_t found = digest(bytes);
        if (found != known_.written_digest.value_or(found)) read.findings |= unsteady;
        known_.written_digest = found;
        --known_.rereads_due;
      });
}

void Visitor::read_latest(const Done& done) {
  post(
      begin(Kind::read, 8), driver_.buffers.take(8),
      [&](Bytes bytes) {
        return world_.read({owner_, offer_.read_only_key, latest_at}, bytes);
      },
      done,
      [at_least = latest_message_](Entry& read, Bytes bytes, bool) {
        if (!read.succeeded()) return;
        read.value = word(bytes, 0);
        if (life_of(read.value) != life_of(at_least)) read.findings |= wrong_bytes;
        if (read.value < at_least) read.findings |= stale_read;
      });
}

void Visitor::count(const Done& done) {
  const Remote target{owner_, offer_.key, counter_at};
  const Width width = driver_.one_in(4) ? Width::bits32 : Width::bits64;
  const auto increment = [&](Bytes) {
    if (!known_.counter || driver_.one_in(2)) return world_.fetch_add(target, 1, width);
    if (driver_.one_in(2)) return world_.swap(target, *known_.counter + 1, width);
    return world_.compare_swap(target, *known_.counter, *known_.counter + 1, width);
  };
  post(begin(Kind::count, 0), driver_.buffers.take(0), increment, done,
       [this](Entry& counted, Bytes, bool present) {
         if (!present) return;
         known_.counter.reset();
         if (counted.succeeded()) known_.counter = counted.value + 1;
       });
}

void Visitor::count_shared(const Done& done) {
  post(
      begin(Kind::count_shared, 0), driver_.buffers.take(0),
      [&](Bytes) {
        return world_.fetch_add({owner_, offer_.shared_counter_key}, 1);
      },
      done, [](Entry&, Bytes, bool) {});
}

/// Each of these would spoil the constants or the guard behind the window, if it were let through.
void Visitor::trespass(const Done& done) {
  constexpr std::size_t length = 32;
  const Key forged{offer_.key.value ^ (1 + driver_.up_to(~std::uint64_t{0} - 1))};
  const std::array<Remote, 3> targets{{
      {owner_, forged, constants_at},
      {owner_, offer_.read_only_key, constants_at},
      {owner_, offer_.key, driver_.options.block_bytes - length / 2},
  }};
  const Remote target = targets[driver_.up_to(targets.size() - 1)];
  const Buffer buffer = driver_.buffers.take(length);
  Pattern(0).fill(buffer.bytes);
  post(
      begin(Kind::trespass, length), buffer,
      [&](Bytes bytes) {
        return world_.write(target, {bytes.data(), length});
      },
      done, [](Entry&, Bytes, bool) {});
}

}  // namespace orrery::faults

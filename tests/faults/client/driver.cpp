#include "faults/client/driver.hpp"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <string_view>
#include <thread>
#include <utility>

namespace orrery::faults {
namespace {

/// Events have no way to end a wait for completions, so they are looked for this often.
constexpr Time longest_wait = 10 * millisecond;
constexpr Time observation_period = millisecond;
constexpr Time longest_hesitation = 200 * millisecond;

bool is_about_a_fault(Cause cause) {
  return cause >= Cause::peer_died && cause <= Cause::group_broken;
}

/// How many bytes of its buffer an operation that has ended may have changed or had filled.
std::size_t bytes_used(const Entry& entry) {
  if (entry.kind == Kind::receive && entry.succeeded()) {
    return std::min(entry.length, entry.reported_length);
  }
  return entry.length;
}

}  // namespace

std::uint64_t setting(const char* variable, std::uint64_t otherwise) {
  const char* text = std::getenv(variable);
  if (text == nullptr) return otherwise;
  char* suffix = nullptr;
  const std::uint64_t number = std::strtoull(text, &suffix, 10);
  const std::size_t unit = std::string_view("KMG").find(*suffix);
  return unit == std::string_view::npos ? number : number << 10 * (unit + 1);
}

Driver::Driver(const Options& the_options, Recorder& the_recorder, Job& the_job)
    : options(the_options),
      recorder(the_recorder),
      job(the_job),
      buffers(options.block_bytes, options.bulk),
      random_(recorder.header().life),
      last_look_for_events_(now()),
      lookout_([this](const std::stop_token& stop) { keep_lookout(stop); }) {}

Entry& Driver::begin(Entry entry) {
  entry.own = job.incarnation();
  if (const auto peer = peers_.find(entry.peer.value); peer != peers_.end()) {
    entry.addressed = peer->second.incarnation;
  }
  return recorder.append(entry);
}

void Driver::post(Entry& entry, Buffer buffer, const Post& call, Done done) {
  const Time called = now();
  Request request = call(buffer.bytes);
  note_call(entry, called);
  if (job.incarnation() != entry.own) entry.own = {};
  request.announce(recorder.name(entry));
  pending_.emplace(recorder.name(entry),
                   Pending{&entry, buffer, std::move(request), std::move(done)});
}

void Driver::cancel(Entry& entry) {
  const auto found = pending_.find(recorder.name(entry));
  if (found == pending_.end()) return;
  entry.cancel_asked = true;
  found->second.request.cancel();
}

void Driver::drop(Entry& entry) {
  const auto found = pending_.find(recorder.name(entry));
  if (found == pending_.end() || found->second.request.test()) return;
  Pending pending = std::move(pending_.extract(found).mapped());
  const Time start = now();
  entry.cancel_asked = true;
  being_dropped_ = recorder.name(entry);
  block_in([&] { pending.request = {}; });
  being_dropped_ = 0;
  entry.finished = entry.still_unfinished = now();
  seal(entry, State::dropped);
  retire(pending, now() - start > 100 * millisecond);
}

void Driver::after(Time delay, std::function<void()> action) {
  timers_.emplace(now() + delay, std::move(action));
}

void Driver::run_until(Time end, const std::function<bool()>& busy) {
  while (!told_to_fail && (now() < end || busy())) {
    take_events();
    for (const Time due = now(); !timers_.empty() && timers_.begin()->first <= due;) {
      timers_.extract(timers_.begin()).mapped()();
    }
    retire_finished();
    const Time next = timers_.empty() ? never : timers_.begin()->first;
    const Time timeout = std::clamp<Time>(next - now(), 0, longest_wait);
    take_finished(options.bulk && wait_for_longest_send(timeout) ? 0 : timeout);
    buffers.end_quarantines(now());
  }
}

void Driver::block_in(const std::function<void()>& call) {
  std::unique_lock lock(lookout_mutex_);
  blocked_since_ = now();
  lock.unlock();
  call();
  lock.lock();
  blocked_since_ = never;
}

void Driver::keep_lookout(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(std::chrono::nanoseconds(longest_wait));
    const std::lock_guard lock(lookout_mutex_);
    if (now() < blocked_since_ + longest_wait) continue;
    take_events();
    take_finished(0);
  }
}

void Driver::compute(Time duration, bool spinning) {
  Entry& entry = recorder.append({.kind = Kind::compute});
  while (now() < entry.posted + duration) {
    if (spinning) continue;
    observe_buffers();
    std::this_thread::sleep_for(std::chrono::nanoseconds(observation_period));
  }
  recorder.finish(entry);
  computed_ = true;
}

void Driver::observe_buffers() {
  for (auto& [name, pending] : pending_) {
    const Kind kind = pending.entry->kind;
    if (kind != Kind::receive && kind != Kind::read) continue;
    pending.observer.look(pending.buffer.bytes, now());
  }
}

void Driver::leave() {
  if (const auto statistics = job.statistics()) {
    const auto note = [&](std::uint64_t peak, std::uint64_t limit) {
      recorder.finish(begin({.value = peak, .subject = limit, .kind = Kind::budget}));
    };
    note(statistics->unexpected_peak_bytes, setting("ORRERY_UNEXPECTED_BYTES", 8 << 20));
    note(statistics->pinned_peak_bytes, setting("ORRERY_PINNED_BYTES", std::uint64_t{2} << 30));
    note(statistics->waiting_envelopes, setting("ORRERY_ENVELOPE_LIMIT", 2 << 20));
  }
  Entry& entry = begin({.kind = Kind::leave});
  recorder.finish(entry, job.leave());
  retire_finished();
  while (!pending_.empty()) finish(std::move(pending_.extract(pending_.begin()).mapped()));
  buffers.inspect_all();
}

std::size_t Driver::any_length(std::size_t limit) {
  return up_to(limit >> up_to(std::bit_width(limit)));
}

void Driver::take_events() {
  for (Time look = now();; look = now()) {
    const auto event = job.next_event();
    if (!event) {
      last_look_for_events_ = look;
      return;
    }
    Entry& told = begin({.incarnation = event->incarnation,
                         .tag = static_cast<std::uint32_t>(event->change),
                         .peer = event->rank,
                         .kind = Kind::event,
                         .cause = event->cause});
    told.finished = told.posted;
    told.still_unfinished = last_look_for_events_;
    seal(told, State::finished);
    // Hesitates, so that operations are posted on both sides of the answer, but keeps the order.
    last_answer_ = std::max(last_answer_, now() + static_cast<Time>(up_to(longest_hesitation)));
    timers_.emplace(last_answer_, [this, event, &told] { answer(*event, told); });
  }
}

void Driver::answer(const PeerEvent& event, const Entry& told) {
  const bool giving_up = event.change == PeerChange::lost && one_in(4);
  if (event.change == PeerChange::restarted) on_successor(event.rank);
  Entry& entry = begin({.subject = position_of(recorder.name(told)),
                        .tag = told.tag,
                        .peer = event.rank,
                        .kind = giving_up ? Kind::give_up : Kind::acknowledge});
  giving_up ? job.give_up(event) : job.acknowledge(event);
  recorder.finish(entry);
  if (event.change == PeerChange::restarted) {
    peers_[event.rank.value] = {event.incarnation, now()};
  } else if (event.change == PeerChange::resumed) {
    peers_[event.rank.value] = {{}, now()};
  }
}

/// Returns whether there was one.
bool Driver::wait_for_longest_send(Time timeout) {
  const auto length = [](const auto& named) {
    const Entry& entry = *named.second.entry;
    return entry.kind == Kind::send ? entry.length : 0;
  };
  const auto longest = std::ranges::max_element(pending_, {}, length);
  if (longest == pending_.end() || length(*longest) == 0) return false;
  std::ignore = longest->second.request.wait(Timeout(timeout));
  return true;
}

void Driver::take_finished(Time timeout) {
  std::array<std::uint64_t, 256> cookies;
  const Time look = now();
  const std::size_t count = job.take_finished(cookies, Timeout(timeout));
  for (const Name name : std::span(cookies).first(count)) {
    if (name == being_dropped_) continue;
    auto found = pending_.extract(name);
    if (!found) throw std::runtime_error("take_finished gave a cookie twice, or a dropped one");
    finish(std::move(found.mapped()));
  }
  if (count == cookies.size()) return;
  recorder.header().last_look = look;
  computed_ = false;
}

void Driver::finish(Pending pending) {
  Entry& entry = *pending.entry;
  describe(entry, pending.request.wait(Timeout::zero()));
  entry.still_unfinished = std::max({entry.posted, recorder.header().last_look,
                                     pending.observer.last_incomplete(pending.buffer.bytes)});
  entry.finished = now();
  entry.after_computing = computed_;
  seal(entry, State::finished);
  if (entry.succeeded() && entry.peer.value >= 0 && entry.peer != recorder.header().rank) {
    Peer& peer = peers_[entry.peer.value];
    if (peer.incarnation == Incarnation{} && entry.posted > peer.known_since) {
      peer.incarnation = entry.incarnation;
    }
  }
  finished_.push_back(std::move(pending));
  if (blocked_since_ == never) retire_finished();
}

void Driver::retire_finished() {
  for (Pending& pending : std::exchange(finished_, {})) {
    const Entry& entry = *pending.entry;
    retire(pending, is_about_a_fault(entry.cause) && entry.finished - entry.posted > longest_wait);
  }
}

void Driver::retire(Pending& pending, bool suspect) {
  Entry& entry = *pending.entry;
  pending.done(entry, pending.buffer.bytes);
  if (suspect) {
    buffers.give_back_suspect(pending.buffer, now(), entry);
  } else {
    buffers.give_back(pending.buffer, bytes_used(entry), entry);
  }
}

}  // namespace orrery::faults

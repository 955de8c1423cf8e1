#include "bench/phases/common_clock.hpp"

namespace orrery::bench {
namespace {

/// The first ones wait for the parent to be free, and for both to be awake.
constexpr int questions = 8;
constexpr int tag = 0;

struct Answer {
  double common_ms = 0;
  double error_ms = 0;
};

double local_milliseconds(Instant instant = Clock::now()) {
  return in_milliseconds(instant.time_since_epoch());
}

}  // namespace

CommonClock::CommonClock(Backend& backend) : backend_(backend) {
  backend_.reserve(1);
  match();
  earlier_ = latest_;
}

void CommonClock::match() {
  const Layout layout = backend_.layout();
  const int machine = layout.machine_of(backend_.rank());
  const auto first_of = [&](int index) { return index * layout.ranks_per_machine; };
  earlier_ = latest_;
  if (backend_.rank() != first_of(machine)) {
    receive(first_of(machine), space_of(latest_));
    return;
  }
  if (machine > 0) latest_ = ask(first_of((machine - 1) / fan_out));
  const int first_child = machine * fan_out + 1;
  for (int child = first_child; child < std::min(first_child + fan_out, layout.machines); ++child) {
    answer(first_of(child));
  }
  for (int rank = first_of(machine) + 1; rank < first_of(machine + 1); ++rank) {
    send(rank, view_of(latest_));
  }
}

double CommonClock::milliseconds(Instant instant) const {
  const double local = local_milliseconds(instant);
  const double span = latest_.local_ms - earlier_.local_ms;
  const double share = span > 0 ? (local - earlier_.local_ms) / span : 1;
  return local + std::lerp(earlier_.offset_ms, latest_.offset_ms, share);
}

CommonClock::Match CommonClock::ask(int parent) {
  std::array<Match, questions> matches;
  for (Match& match : matches) {
    Answer reply;
    const double asked = local_milliseconds();
    send(parent, view_of(reply));
    receive(parent, space_of(reply));
    const double trip = local_milliseconds() - asked;
    const double middle = asked + trip / 2;
    match = {middle, reply.common_ms - middle, reply.error_ms + trip / 2, trip};
  }
  return std::ranges::min(matches, {}, &Match::round_trip_ms);
}

void CommonClock::answer(int child) {
  for (int question = 0; question < questions; ++question) {
    Answer reply;
    receive(child, space_of(reply));
    reply = {local_milliseconds() + latest_.offset_ms, latest_.error_ms};
    send(child, view_of(reply));
  }
}

/// A buffered send doesn't wait for an acknowledgement, which would lengthen the round trip.
void CommonClock::send(int to, ByteView bytes) {
  backend_.send_as(SendMode::buffered, 0, to, tag, bytes);
  backend_.wait(0);
}

void CommonClock::receive(int from, ByteSpan bytes) {
  backend_.receive(0, from, tag, bytes);
  backend_.wait(0);
}

}  // namespace orrery::bench

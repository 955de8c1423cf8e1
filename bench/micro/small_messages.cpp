#include "bench/micro/pair.hpp"
#include "bench/scenarios.hpp"

namespace orrery::bench {
namespace {

constexpr int data_tag = 1;
constexpr int answer_tag = 2;

/// A step is many round trips, each with its own bytes, and gives half of their mean.
Samples one_way_times(Run& run, SendMode mode) {
  const std::size_t length = run.options.bytes;
  constexpr Slot sending = 0;
  constexpr Slot receiving = 1;
  const std::size_t trips = run.options.scaled(std::min<std::size_t>(1000, 16 * mebibyte / length));
  const Pair pair(run);
  Backend& backend = run.backend;
  Buffer outgoing_memory = run.buffer();
  Buffer incoming_memory = run.buffer();
  const ByteSpan outgoing = outgoing_memory.resize(trips * length);
  const ByteSpan incoming = incoming_memory.resize(trips * length);
  backend.reserve(2);

  return repeat(run, [&](int step) {
    run.pattern(step, run.rank, mode == SendMode::buffered).fill(outgoing);
    run.line_up();
    if (!pair.member()) return 0.0;
    const Instant start = Clock::now();
    for (std::size_t trip = 0; trip < trips; ++trip) {
      const ByteView message = piece(outgoing, trip, length);
      if (pair.first) backend.send_as(mode, sending, pair.partner, data_tag, message);
      backend.receive(receiving, pair.partner, data_tag, piece(incoming, trip, length));
      backend.wait(receiving);
      // The last answer was sent a whole round trip ago, so waiting for it here costs nothing.
      backend.wait(sending);
      if (pair.second) backend.send_as(mode, sending, pair.partner, data_tag, message);
    }
    const Duration taken = Clock::now() - start;
    backend.wait(sending);
    run.verify(incoming, run.pattern(step, pair.partner, mode == SendMode::buffered),
               "a run of messages");
    return in_microseconds(taken) / static_cast<double>(2 * trips);
  });
}

}  // namespace

void latency(Run& run) {
  for (const SendMode mode : {SendMode::buffered, SendMode::standard}) {
    add_figure(run, mode, "one_way_us", one_way_times(run, mode).median(),
               fmt::format("{} B one way, us", run.options.bytes));
    run.backend.flush();
  }
}

/// The receives are posted beforehand. The time runs from the first send until every send has
/// completed and the receiver has answered that it holds them all.
void burst(Run& run) {
  constexpr std::size_t length = 256;
  const std::size_t count = run.options.scaled(2000);
  const Slot answer = count;
  const Pair pair(run);
  Backend& backend = run.backend;
  Buffer memory = run.buffer();
  const ByteSpan bytes = memory.resize(count * length);
  backend.reserve(count + 1);

  const Samples rate = repeat(run, [&](int step) {
    if (pair.first) run.pattern(step).fill(bytes);
    if (pair.first) backend.receive(answer, pair.partner, answer_tag, {});
    for (Slot slot = 0; pair.second && slot < count; ++slot) {
      backend.receive(slot, pair.partner, data_tag, piece(bytes, slot, length));
    }
    run.line_up();

    const Instant start = Clock::now();
    for (Slot slot = 0; pair.first && slot < count; ++slot) {
      backend.send(slot, pair.partner, data_tag, piece(bytes, slot, length));
    }
    backend.wait_all({0, count});
    if (pair.second) backend.send(answer, pair.partner, answer_tag, {});
    backend.wait(answer);
    const Duration taken = Clock::now() - start;

    if (pair.second) run.verify(bytes, run.pattern(step), "a burst");
    return static_cast<double>(count) / in_microseconds(taken);
  });
  run.report.add("million_messages_per_s", rate.median(), "256 B messages, M/s");
}

}  // namespace orrery::bench

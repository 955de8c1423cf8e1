#include "bench/micro/pair.hpp"
#include "bench/scenarios.hpp"

namespace orrery::bench {
namespace {

constexpr int data_tag = 1;
constexpr int answer_tag = 2;

/// Every message of a step has bytes of its own, so a step has fewer messages if they are long.
std::size_t repetitions(const Options& options, std::size_t most, std::size_t bytes_each) {
  constexpr std::size_t step_bytes = 16 * mebibyte;
  return options.scaled(std::min(most, step_bytes / bytes_each));
}

/// Returns half the time of a round trip. Buffers with room for fewer than `trips` messages are
/// used again from their start.
double ping_pong(Run& run, ByteSpan outgoing, ByteSpan incoming, std::size_t trips) {
  constexpr Slot sending = 0;
  constexpr Slot receiving = 1;
  const std::size_t length = run.options.message_bytes;
  const Pair pair(run);
  Backend& backend = run.backend;
  const Instant start = Clock::now();
  for (std::size_t trip = 0, offset = 0; trip < trips; ++trip, offset += length) {
    if (offset == outgoing.size()) offset = 0;
    const ByteView data = outgoing.subspan(offset, length);
    if (pair.first) backend.send(sending, pair.partner, data_tag, data);
    backend.receive(receiving, pair.partner, data_tag, incoming.subspan(offset, length));
    backend.wait(receiving);
    // The last answer was sent a whole round trip ago, so waiting for it here costs nothing.
    backend.wait(sending);
    if (pair.second) backend.send(sending, pair.partner, data_tag, data);
  }
  const Duration taken = Clock::now() - start;
  backend.wait(sending);
  return in_microseconds(taken) / static_cast<double>(2 * trips);
}

/// The median of the steps' one-way times, with room for `distinct` messages on each side.
double one_way_microseconds(Run& run, std::size_t trips, std::size_t distinct) {
  const Pair pair(run);
  Buffer outgoing_memory = run.buffer();
  Buffer incoming_memory = run.buffer();
  const ByteSpan outgoing = outgoing_memory.resize(distinct * run.options.message_bytes);
  const ByteSpan incoming = incoming_memory.resize(outgoing.size());
  const Samples one_way = repeat(run, [&](int step) {
    run.pattern(step, run.rank, distinct).fill(outgoing);
    run.line_up();
    if (!pair.member()) return 0.0;
    const double time = ping_pong(run, outgoing, incoming, trips);
    run.verify(incoming, run.pattern(step, pair.partner, distinct), "a run of messages");
    return time;
  });
  return one_way.median();
}

}  // namespace

/// A step is many round trips, each with its own bytes. Long messages are then limited by memory,
/// which hides what the library adds. So they are also timed as osu_latency does, with one pair of
/// buffers that stays in the cache, of which only the last message of a step can be verified.
void latency(Run& run) {
  const std::size_t length = run.options.message_bytes;
  const std::size_t trips = repetitions(run.options, 1000, length);
  run.backend.reserve(2);
  run.report.add("one_way_us", one_way_microseconds(run, trips, trips),
                 fmt::format("{} B one way, us", length));
  if (length < kibibyte) return;
  run.report.add("cached_one_way_us", one_way_microseconds(run, trips, 1),
                 "  with the same buffers every time");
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

/// The pattern of osu_mbw_mr. Each rank of the first half sends a window of messages to its partner
/// in the second half, and waits for an answer before it sends the next window. The rate is that of
/// all pairs together, over the time that the slowest pair took.
void message_rate(Run& run) {
  constexpr std::size_t window = 64;
  constexpr Slot answer = window;
  const std::size_t length = run.options.message_bytes;
  const std::size_t count = window * repetitions(run.options, 250, window * length);
  const int pairs = run.layout.ranks() / 2;
  const bool sends = run.rank < pairs;
  const bool receives = !sends && run.rank < 2 * pairs;
  const int partner = sends ? run.rank + pairs : run.rank - pairs;
  Backend& backend = run.backend;
  Buffer memory = run.buffer();
  const ByteSpan bytes = memory.resize(count * length);
  backend.reserve(window + 1);

  const Samples rate = repeat(run, [&](int step) {
    if (sends) run.pattern(step, run.rank).fill(bytes);
    run.line_up();

    const Instant start = Clock::now();
    for (ByteSpan rest = bytes; sends && !rest.empty();) {
      for (Slot slot = 0; slot < window; ++slot) {
        backend.send(slot, partner, data_tag, carve(rest, length));
      }
      backend.wait_all({0, window});
      backend.receive(answer, partner, answer_tag, {});
      backend.wait(answer);
    }
    for (ByteSpan rest = bytes; receives && !rest.empty();) {
      for (Slot slot = 0; slot < window; ++slot) {
        backend.receive(slot, partner, data_tag, carve(rest, length));
      }
      backend.wait_all({0, window});
      backend.wait(answer);
      backend.send(answer, partner, answer_tag, {});
    }
    backend.wait(answer);
    const double taken = backend.combined(in_microseconds(Clock::now() - start), Combine::maximum);

    if (receives) run.verify(bytes, run.pattern(step, partner), "a run of messages");
    return static_cast<double>(pairs * count) / taken;
  });
  run.report.add("million_messages_per_s", rate.median(),
                 fmt::format("{} B messages of {} pairs, M/s", length, pairs));
}

}  // namespace orrery::bench

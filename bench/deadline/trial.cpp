#include "bench/deadline/trial.hpp"

#include <algorithm>

#include "bench/deadline/bound.hpp"
#include "bench/harness/samples.hpp"

namespace orrery::bench {
namespace {

constexpr int tag = 1;
/// Time for every rank to hear when the case starts.
constexpr double notice_seconds = 0.05;
/// So that the watching doesn't hold up the posting.
constexpr std::size_t watched_per_piece = 64;

double due_at(const Transfer& transfer) {
  return std::max(transfer.send_at, transfer.receive_at);
}

std::vector<double> planned_bounds(std::span<const Transfer> transfers, const Capacity& capacity) {
  std::vector<double> starts(transfers.size());
  std::ranges::transform(transfers, starts.begin(), due_at);
  std::vector<double> bounds = wire_times(transfers, starts, capacity);
  std::ranges::transform(bounds, bounds.begin(), bound_for);
  return bounds;
}

Duration as_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace

Trial::Trial(Run& run, std::span<const Transfer> transfers, const Capacity& capacity,
             std::uint64_t identity, Buffer& memory)
    : run_(run),
      transfers_(transfers),
      identity_(identity),
      bounds_(planned_bounds(transfers, capacity)),
      region_offsets_(transfers.size()),
      sources_(transfers.size()),
      targets_(transfers.size()),
      timings_(transfers.size()) {
  lay_out(memory);
  for (std::size_t index = 0; index < transfers.size(); ++index) {
    const Transfer& transfer = transfers[index];
    last_deadline_ = std::max(last_deadline_, due_at(transfer) + bounds_[index]);
    pattern(index).fill(sources_[index]);
    if (transfer.source == run.rank && !transfer.read)
      posts_.push_back({transfer.send_at, index, true});
    if (transfer.target != run.rank) continue;
    const bool beforehand = !transfer.read && transfer.receive_at == 0;
    posts_.push_back({beforehand ? -1 : transfer.receive_at, index, false});
    coming_.push_back({index});
  }
  std::ranges::stable_sort(posts_, {}, &Post::at);
  std::ranges::reverse(posts_);
  std::ranges::stable_sort(coming_, {},
                           [&](Watched each) { return due_at(transfers[each.transfer]); });
  std::ranges::reverse(coming_);
}

void Trial::lay_out(Buffer& memory) {
  std::vector<std::uint64_t> exposed(run_.layout.ranks());
  std::uint64_t total = 0;
  for (std::size_t index = 0; index < transfers_.size(); ++index) {
    const Transfer& transfer = transfers_[index];
    region_offsets_[index] = exposed[transfer.source];
    if (transfer.read) exposed[transfer.source] += transfer.length;
    if (transfer.source == run_.rank) total += transfer.length;
    if (transfer.target == run_.rank) total += transfer.length;
  }
  ByteSpan rest = memory.resize(page_bytes + total);
  region_ = carve(rest, page_bytes + exposed[run_.rank]);
  for (std::size_t index = 0; index < transfers_.size(); ++index) {
    const Transfer& transfer = transfers_[index];
    if (transfer.target == run_.rank) targets_[index] = carve(rest, transfer.length);
    if (transfer.source != run_.rank) continue;
    sources_[index] = transfer.read ? region_.subspan(region_offsets_[index], transfer.length)
                                    : carve(rest, transfer.length);
  }
}

Timings Trial::perform(Compute& compute, Instant zero, Testing testing,
                       std::span<const int> watched_cores) {
  Backend& backend = run_.backend;
  zero_ = zero;
  backend.reserve(2 * transfers_.size());
  backend.expose(region_);
  backend.publish();
  for (; !posts_.empty() && posts_.back().at < 0; posts_.pop_back()) post(posts_.back());
  Sleepers sleepers(watched_cores);
  run_.line_up();

  start_ = backend.combined(now(), Combine::maximum) + notice_seconds;
  compute_and_watch(compute, testing);
  test_all();
  backend.wait_all({0, 2 * transfers_.size()});
  backend.withdraw();
  const StallsByCore stalls = sleepers.finish();
  timings_.stalls_measured = backend.combined(sleepers.real_time() ? 0 : 1, Combine::sum) == 0;
  for (std::size_t index = 0; index < transfers_.size(); ++index) {
    run_.verify(targets_[index], pattern(index), "a transfer");
  }
  gather(stalls);
  return timings_;
}

void Trial::compute_and_watch(Compute& compute, Testing testing) {
  for (double time = now() - start_;
       time < last_deadline_ || !posts_.empty() || !coming_.empty() || !watching_.empty();) {
    compute.run_piece();
    const double before = std::exchange(time, now() - start_);
    if (time > 0) timings_.longest_blink = std::max(timings_.longest_blink, time - before);
    for (; !posts_.empty() && posts_.back().at <= time; posts_.pop_back()) post(posts_.back());
    watch_buffers(time);
    if (testing != Testing::at_each_deadline) continue;
    for (; !tests_.empty() && tests_.top().at <= time; tests_.pop()) test(tests_.top().slot);
  }
}

void Trial::post(const Post& post) {
  const std::size_t index = post.transfer;
  const Transfer& transfer = transfers_[index];
  timings_.started[index] = now();
  if (post.sends) {
    run_.backend.send(transfers_.size() + index, transfer.target, tag, sources_[index]);
    plan_test(transfers_.size() + index);
  } else if (transfer.read) {
    run_.backend.read(index, transfer.source, region_offsets_[index], targets_[index]);
  } else {
    run_.backend.receive(index, transfer.source, tag, targets_[index]);
  }
}

void Trial::watch_buffers(double time) {
  for (; !coming_.empty() && due_at(transfers_[coming_.back().transfer]) <= time;
       coming_.pop_back()) {
    watching_.push_back(coming_.back());
  }
  for (std::size_t waits = std::min(watching_.size(), watched_per_piece);
       waits > 0 && !watching_.empty(); watching_.pop_front()) {
    Watched& next = watching_.front();
    if (has_landed(next)) {
      timings_.landed[next.transfer] = now();
      plan_test(next.transfer);
    } else if (time > 3 * last_deadline_ + 1) {
      // A library that moves nothing by itself gets its turn in the end, long after the deadline.
      timings_.landed[next.transfer] = timings_.unready_at[next.transfer] = now();
    } else {
      watching_.push_back(next);
      --waits;
    }
  }
}

/// Looks at the last word of every page, since the parts of a transfer may land in any order.
bool Trial::has_landed(Watched& watched) const {
  const ByteView bytes = targets_[watched.transfer];
  const Pattern expected = pattern(watched.transfer);
  while (watched.seen_bytes < bytes.size()) {
    const std::size_t end = std::min<std::size_t>(watched.seen_bytes + page_bytes, bytes.size());
    const std::size_t word = end / sizeof(std::uint64_t) - 1;
    if (reinterpret_cast<const volatile std::uint64_t*>(bytes.data())[word] !=
        expected.word(word)) {
      return false;
    }
    watched.seen_bytes = end;
  }
  return true;
}

/// A rank knows when it posted its own end of a transfer, and takes the other end to be on time.
void Trial::plan_test(Slot slot) {
  const std::size_t index = slot % transfers_.size();
  const double started = std::max(due_at(transfers_[index]), timings_.started[index] - start_);
  tests_.push({started + bounds_[index], slot});
  last_deadline_ = std::max(last_deadline_, started + bounds_[index]);
}

void Trial::test(Slot slot) {
  if (run_.backend.collect({slot, 1}, Patience::return_at_once).empty()) {
    timings_.unready_at[slot % transfers_.size()] = now();
  }
}

/// The first of these tests may help the others, so it goes to the likeliest to need help: the
/// last.
void Trial::test_all() {
  std::vector<Slot> slots;
  for (; !tests_.empty(); tests_.pop()) slots.push_back(tests_.top().slot);
  std::for_each(slots.rbegin(), slots.rend(), [this](Slot slot) { test(slot); });
}

void Trial::gather(const StallsByCore& stalls) {
  run_.backend.allreduce(timings_.started, Combine::maximum);
  run_.backend.allreduce(timings_.landed, Combine::maximum);
  run_.backend.allreduce(timings_.unready_at, Combine::maximum);
  timings_.longest_blink = run_.backend.combined(timings_.longest_blink, Combine::maximum);

  const auto is_here = [this](int rank) {
    return run_.layout.machine_of(rank) == run_.layout.machine_of(run_.rank);
  };
  for (std::size_t index = 0; index < transfers_.size(); ++index) {
    if (!is_here(transfers_[index].source) && !is_here(transfers_[index].target)) continue;
    timings_.stalled[index] =
        in_seconds(stalled_between(stalls, zero_ + as_duration(timings_.started[index]),
                                   zero_ + as_duration(timings_.ended(index))));
  }
  run_.backend.allreduce(timings_.stalled, Combine::maximum);
}

double Trial::now() const {
  return in_seconds(Clock::now() - zero_);
}

}  // namespace orrery::bench

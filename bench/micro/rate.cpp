// The total message rate of many pairs of ranks, or of threads.
#include <thread>

#include "bench/harness/team.hpp"
#include "bench/micro/pair.hpp"
#include "bench/scenarios.hpp"

namespace orrery::bench {
namespace {

constexpr std::size_t window = 64;

/// One thread's traffic. Each rank of the job's first half sends to its like in the second half.
class Stream {
 public:
  Stream(Run& parent, int thread)
      : backend_(parent.backend.duplicate(parent.options.matching)),
        run_(*backend_, parent.options),
        thread_(thread),
        half_(run_.layout.ranks() / 2),
        count_(run_.rank < 2 * half_ ? window * run_.options.scaled(200) : 0),
        bytes_(memory_.resize(count_ * run_.options.bytes)) {
    backend_->reserve(window + 1);
  }

  /// Gives the job's rate in each step, in millions of messages a second, on the first thread.
  Samples measure(SendMode mode, Team& team) {
    Samples rates;
    for (int step = 0; step <= run_.options.steps; ++step) {
      const Pattern pattern = run_.pattern(++serial_, run_.rank % half_);
      if (sends()) pattern.fill(bytes_);
      team.meet();
      if (thread_ == 0) run_.line_up();
      team.meet();
      const Instant start = Clock::now();
      for (std::size_t first = 0; first < count_; first += window) move_window(mode, first);
      // The time runs from the first thread's start to the last one's end.
      std::array span{-in_microseconds(start.time_since_epoch()),
                      in_microseconds(Clock::now().time_since_epoch())};
      team.take_largest(thread_, span);
      backend_->flush();
      if (!sends()) run_.verify(bytes_, pattern, "a run of messages");
      if (thread_ != 0) continue;
      const double total = static_cast<double>(count_) * half_ * run_.options.variations.threads;
      const double longest = backend_->combined(span[0] + span[1], Combine::maximum);
      if (step > 0) rates.add(total / longest);
    }
    return rates;
  }

  [[nodiscard]] const Run& run() const { return run_; }

 private:
  [[nodiscard]] bool sends() const { return run_.rank < half_; }

  void move_window(SendMode mode, std::size_t first) {
    const int partner = sends() ? run_.rank + half_ : run_.rank - half_;
    for (Slot slot = 0; slot < window; ++slot) {
      const ByteSpan message = piece(bytes_, first + slot, run_.options.bytes);
      if (sends()) {
        backend_->send_as(mode, slot, partner, thread_, message);
      } else {
        backend_->receive(slot, partner, thread_, message);
      }
    }
    backend_->wait_all({0, window});
    if (sends()) {
      backend_->receive(window, partner, thread_, {});
    } else {
      backend_->send_as(mode, window, partner, thread_, {});
    }
    backend_->wait(window);
  }

  std::unique_ptr<Backend> backend_;
  Run run_;
  int thread_;
  int half_;
  std::size_t count_;
  Buffer memory_ = run_.buffer();
  ByteSpan bytes_;
  int serial_ = 0;
};

}  // namespace

void rate(Run& run) {
  const int threads = run.options.variations.threads;
  Team team(threads);
  std::vector<std::unique_ptr<Stream>> streams(threads);
  for (int thread = 0; auto& stream : streams) stream = std::make_unique<Stream>(run, thread++);
  for (const SendMode mode : {SendMode::buffered, SendMode::standard}) {
    std::vector<std::jthread> others;
    for (int thread = 1; thread < threads; ++thread) {
      others.emplace_back([&, thread] { streams[thread]->measure(mode, team); });
    }
    add_figure(run, mode, "million_messages_per_s", streams[0]->measure(mode, team).median(),
               "messages of all pairs, M/s");
  }
  for (const auto& stream : streams) run.adopt(stream->run());
}

}  // namespace orrery::bench

// One rank's part in one case: it computes throughout, and watches its own buffers.
#pragma once

#include <deque>
#include <queue>

#include "bench/deadline/host_stalls.hpp"
#include "bench/deadline/timings.hpp"
#include "bench/deadline/transfer.hpp"
#include "bench/harness/compute.hpp"
#include "bench/harness/run.hpp"

namespace orrery::bench {

/// When a rank tests its requests. Only the library can say whether a completion is ready, but
/// asking about one transfer may move others along. So each case is played both ways, and must pass
/// both: the first gives the library no help, and the second finds a completion that is only late.
enum class Testing : std::uint8_t { after_the_last_deadline, at_each_deadline };

/// Between pieces of compute a rank posts what is due and reads its buffers, to time the bytes. It
/// tests each request once, never before that transfer's deadline, and a receive or a read never
/// before its bytes are in place. A second test would prove nothing, as the first may have helped.
class Trial {
 public:
  /// `memory` is kept from one trial to the next, as touching fresh pages takes long.
  Trial(Run& run, std::span<const Transfer> transfers, const Capacity& capacity,
        std::uint64_t identity, Buffer& memory);

  /// Collective. `zero` is this rank's time at a moment that all ranks agree on. This rank measures
  /// the host's stalls on `watched_cores`.
  Timings perform(Compute& compute, Instant zero, Testing testing,
                  std::span<const int> watched_cores);

 private:
  struct Post {
    double at;
    std::size_t transfer;
    bool sends;
  };
  struct Watched {
    std::size_t transfer;
    std::size_t seen_bytes = 0;
  };
  struct Test {
    double at;
    Slot slot;
    auto operator<=>(const Test&) const = default;
  };

  void lay_out(Buffer& memory);
  void compute_and_watch(Compute& compute, Testing testing);
  void post(const Post& post);
  void watch_buffers(double time);
  bool has_landed(Watched& watched) const;
  void plan_test(Slot slot);
  void test(Slot slot);
  void test_all();
  void gather(const StallsByCore& stalls);
  [[nodiscard]] Pattern pattern(std::size_t transfer) const {
    return run_.pattern(identity_, transfer);
  }
  [[nodiscard]] double now() const;

  Run& run_;
  const std::span<const Transfer> transfers_;
  const std::uint64_t identity_;
  Instant zero_;
  double start_ = 0;            ///< When the case starts, from `zero_`.
  std::vector<double> bounds_;  ///< By transfer, if all are posted on time.
  double last_deadline_ = 0;    ///< From `start_`.
  ByteSpan region_;
  std::vector<std::uint64_t> region_offsets_;
  std::vector<ByteSpan> sources_;
  std::vector<ByteSpan> targets_;
  std::vector<Post> posts_;      ///< The latest first.
  std::vector<Watched> coming_;  ///< The latest first.
  std::deque<Watched> watching_;
  std::priority_queue<Test, std::vector<Test>, std::greater<>> tests_;
  Timings timings_;
};

}  // namespace orrery::bench

// Collectives of several lengths back to back, and a long allreduce beside compute.
#include "bench/micro/collectives.hpp"

#include <sstream>

#include "bench/harness/compute.hpp"
#include "bench/harness/samples.hpp"
#include "bench/micro/pair.hpp"
#include "bench/scenarios.hpp"

namespace orrery::bench {
namespace {

using enum Collective;

constexpr const char* usual_cases =
    "barrier,allreduce_8b,allreduce_32kb,allreduce_1mb,allreduce_64mb,broadcast_8b,broadcast_1mb,"
    "broadcast_64mb,alltoall_8b,alltoall_1kb,alltoall_64kb,overlap";

struct Case {
  Collective kind;
  std::size_t length = 0;  ///< Of the values, or of one block.
};
constexpr Case overlap{allreduce, 64 * mebibyte};

/// Takes a name such as `gather_16kb`.
std::optional<Case> case_named(const std::string& name) {
  if (name == "barrier") return Case{barrier};
  const std::size_t gap = name.rfind('_');
  const auto* kind = std::ranges::find(collective_names, std::string_view{name}.substr(0, gap));
  std::istringstream size(name.substr(gap + 1));
  std::uint16_t count = 0;
  std::string unit;
  size >> count >> unit;
  const std::size_t length = count * (unit == "mb" ? mebibyte : unit == "kb" ? kibibyte : 1);
  const bool has_unit = unit == "b" || length != count;
  if (kind == collective_names.end() || !has_unit || length == 0 || length % sizeof(double) != 0)
    return std::nullopt;
  return Case{static_cast<Collective>(kind - collective_names.begin()), length};
}

bool is_among(Collective kind, std::initializer_list<Collective> kinds) {
  return std::ranges::count(kinds, kind) > 0;
}

std::span<double> as_values(ByteSpan bytes) {
  return {reinterpret_cast<double*>(bytes.data()), bytes.size() / sizeof(double)};
}

/// Calls that are timed together. Each has buffers of its own, which are filled with new data
/// before the batch and checked after it.
class Batch {
 public:
  Batch(Run& run, const Case& chosen, CollectiveCall call = {})
      : run_(run),
        call_(call ? std::move(call) : std::bind_front(&Backend::call, &run.backend)),
        kind_(chosen.kind),
        ranks_(run.layout.ranks()),
        is_sum_(is_among(kind_, {allreduce, reduce, reduce_scatter, scan})),
        inputs_(is_among(kind_, {reduce_scatter, scatter, alltoall, alltoallv}) ? ranks_ : 1),
        outputs_(is_among(kind_, {gather, allgather, alltoall, alltoallv}) ? ranks_ : 1),
        block_(run.options.scaled(chosen.length / sizeof(double)) * sizeof(double)),
        length_(is_among(kind_, {allreduce, broadcast}) ? block_ : (inputs_ + outputs_) * block_),
        calls_(std::clamp<std::size_t>(8 * mebibyte / length_, 1, run.options.scaled(200))),
        bytes_(memory_.resize(calls_ * length_)) {}

  /// The slowest rank's mean for a call, in microseconds.
  double time(int step) {
    prepare(step);
    const Instant start = Clock::now();
    for (std::size_t call = 0; call < calls_; ++call)
      call_(kind_, root(call), input(call), output(call));
    return finish(Clock::now() - start) / static_cast<double>(calls_);
  }

  void prepare(int step) {
    step_ = step;
    for (std::size_t call = 0; call < calls_; ++call) fill(call);
    run_.line_up();
  }

  /// No rank checks its results, and so keeps its core busy, while another is still being timed.
  double finish(Duration taken) {
    const double slowest = run_.backend.combined(in_microseconds(taken), Combine::maximum);
    for (std::size_t call = 0; call < calls_; ++call) check(call);
    return slowest;
  }

  [[nodiscard]] std::size_t calls() const { return calls_; }
  [[nodiscard]] std::span<double> values(std::size_t call) const { return as_values(output(call)); }

 private:
  [[nodiscard]] ByteSpan buffer(std::size_t call) const { return piece(bytes_, call, length_); }
  [[nodiscard]] ByteSpan input(std::size_t call) const {
    return buffer(call).first(inputs_ * block_);
  }
  [[nodiscard]] ByteSpan output(std::size_t call) const {
    return buffer(call).last(outputs_ * block_);
  }
  [[nodiscard]] int root(std::size_t call) const {
    return static_cast<int>((step_ + call) % ranks_);
  }
  /// Sums of these whole numbers are exact in any order.
  [[nodiscard]] double term(std::size_t call, std::size_t index) const {
    return static_cast<double>(index + 1000 * call + 1'000'003 * std::size_t(step_));
  }

  void fill(std::size_t call) {
    if (kind_ == barrier || (kind_ == broadcast && run_.rank != root(call))) return;
    const std::span<double> terms = as_values(input(call));
    for (std::size_t index = 0; is_sum_ && index < terms.size(); ++index)
      terms[index] = term(call, index) * (run_.rank + 1);
    for (int to = 0; !is_sum_ && to < inputs_; ++to)
      run_.pattern(step_, call, run_.rank, to).fill(piece(input(call), to, block_));
  }

  void check(std::size_t call) {
    if (kind_ == barrier || (is_among(kind_, {reduce, gather}) && run_.rank != root(call))) return;
    if (is_sum_) return check_sums(call);
    const int to = inputs_ > 1 ? run_.rank : 0;
    for (int index = 0; index < outputs_; ++index) {
      const int from = outputs_ > 1 ? index : root(call);
      run_.verify(piece(output(call), index, block_), run_.pattern(step_, call, from, to),
                  "a block");
    }
  }

  void check_sums(std::size_t call) {
    const double contributors = kind_ == scan ? run_.rank + 1 : ranks_;
    const double weight = contributors * (contributors + 1) / 2;
    const std::span<double> sums = values(call);
    const std::size_t first = kind_ == reduce_scatter ? run_.rank * sums.size() : 0;
    bool is_right = true;
    for (std::size_t index = 0; index < sums.size(); ++index)
      is_right &= sums[index] == term(call, first + index) * weight;
    if (!is_right) run_.backend.count_error("a sum is wrong");
  }

  Run& run_;
  const CollectiveCall call_;
  const Collective kind_;
  const int ranks_;
  const bool is_sum_;
  const int inputs_;  ///< Like the next, it counts the blocks of one call.
  const int outputs_;
  const std::size_t block_;
  const std::size_t length_;  ///< Of all the buffers of one call.
  const std::size_t calls_;
  Buffer memory_ = run_.buffer();
  const ByteSpan bytes_;
  int step_ = 0;
};

void measure_overlap(Run& run) {
  Batch batch(run, overlap);
  const double rounds = run.calibrate() * run.options.compute_ms * run.options.scale;
  run.backend.reserve(batch.calls());
  Samples left;
  Samples whole;
  for (int step = 0; step <= run.options.steps / 3 + 1 && run.healthy(); ++step) {
    batch.prepare(step);
    const Instant start = Clock::now();
    for (Slot slot = 0; slot < batch.calls(); ++slot)
      run.backend.start_sum(slot, batch.values(slot));
    work(static_cast<std::uint64_t>(rounds));
    const Instant computed = Clock::now();
    run.backend.wait_all({0, batch.calls()});
    const Instant end = Clock::now();
    const double waited = run.backend.combined(in_microseconds(end - computed), Combine::maximum);
    const double taken = batch.finish(end - start);
    if (step == 0) continue;
    left.add(waited);
    whole.add(taken);
  }
  run.report.add("overlap_us", whole.median(), "allreduce_64mb and compute together, us");
  run.report.add("overlap_left_us", left.median(), "of that, after the compute, us");
}

}  // namespace

/// The first step only warms up.
double time_collective(Run& run, Collective kind, std::size_t length, CollectiveCall call) {
  Batch batch(run, {kind, length}, std::move(call));
  batch.time(0);
  Samples times;
  for (int step = 1; step <= run.options.steps && run.healthy(); ++step)
    times.add(batch.time(step));
  return times.median();
}

void collectives(Run& run) {
  std::istringstream names(run.options.only.empty() ? usual_cases : run.options.only);
  for (std::string name; std::getline(names, name, ',');) {
    if (name == "overlap") {
      measure_overlap(run);
    } else if (const std::optional<Case> chosen = case_named(name)) {
      run.report.add(fmt::format("{}_us", name), time_collective(run, chosen->kind, chosen->length),
                     fmt::format("{}, us", name));
    } else {
      run.backend.count_error(fmt::format("there is no case {}", name));
    }
  }
}

}  // namespace orrery::bench

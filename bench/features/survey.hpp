// Times a library's features one by one, at lengths that the seed chooses.
#pragma once

#include <functional>
#include <regex>

#include "bench/harness/run.hpp"

namespace orrery::bench {

using Values = std::span<double>;
/// Each stands for the lengths in bytes from two thirds of it to four thirds.
using Lengths = std::vector<std::size_t>;

inline const Lengths one_value{8};
inline const Lengths short_lengths{8, 5'000, 40'000};
inline const Lengths some_lengths{8, 5'000, 40'000, 300'000, 5'000'000};
inline const Lengths many_lengths{8, 500, 5'000, 12'000, 40'000, 100'000, 300'000, 1'000'000};

/// An operation, which all ranks repeat in batches. Each repetition has values of its own.
struct Trial {
  /// It gets the place of the repetition's first value.
  using Step = std::function<void(std::size_t at)>;

  std::size_t values = 1;  ///< What a repetition takes of each buffer.
  Step operate;
  Step check = [](std::size_t) {};  ///< After the batch.
  double operations = 1;            ///< What a repetition counts as.
  /// Before the batch. It gets the number of values in that.
  std::function<void(std::size_t)> prepare = [](std::size_t) {};
  std::size_t most_repetitions = 200;
};

class Survey {
 public:
  /// The most values that a batch has.
  static constexpr std::size_t capacity = 48 * mebibyte / sizeof(double);

  explicit Survey(Run& run);

  /// Calls `body` with a number of values for each length that the filter lets pass.
  void feature(std::string_view name, const Lengths& lengths,
               const std::function<void(std::size_t values)>& body);
  /// Collective. Reports the median of the batches, each as slow as its slowest rank.
  void time(const Trial& trial);
  void report(double microseconds);

  /// What this rank sends, which is new in each batch, and where it receives.
  [[nodiscard]] Values sent(std::size_t at, std::size_t count) const {
    return sent_.subspan(at, count);
  }
  [[nodiscard]] Values received(std::size_t at, std::size_t count) const {
    return received_.subspan(at, count);
  }
  /// Counts an error unless they are what that rank has sent from `at` on, or the sums over so many
  /// ranks from that one on.
  void expect(Values values, int from, std::size_t at, int terms = 1);
  void expect(bool is_right);

  Run& run;
  Backend& backend;
  const int rank;
  const int ranks;
  /// The ranks form pairs, half the job apart, and a ring.
  const int mate = (rank + ranks / 2) % ranks;
  const bool leads = rank < ranks / 2;
  const int next = (rank + 1) % ranks;
  const int previous = (rank + ranks - 1) % ranks;

 private:
  /// The values are whole numbers, so their sums are exact in any order.
  [[nodiscard]] double first_value_of(int from) const;
  double time_batch(const Trial& trial, std::size_t repetitions);

  std::regex filter_;
  Buffer memory_ = run.buffer();
  Values sent_;
  Values received_;
  std::uint64_t batches_ = 0;
  std::string key_;
};

inline ByteSpan as_buffer(Values values) {
  return std::as_writable_bytes(values);
}

/// These go through the backend, and so serve every library.
void survey_messages(Survey& survey);
void survey_threads(Survey& survey);
void survey_collectives(Survey& survey);
/// A program whose library has further features sets this.
inline void (*survey_further_features)(Survey&) = nullptr;

}  // namespace orrery::bench

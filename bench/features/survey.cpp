#include "bench/features/survey.hpp"

#include "bench/harness/samples.hpp"
#include "bench/scenarios.hpp"

namespace orrery::bench {
namespace {

constexpr double microseconds_of_batch = 1500;
/// A longer batch would time the memory, where short operations find their data in the caches.
constexpr std::size_t values_of_batch = 4 * mebibyte / sizeof(double);

}  // namespace

Survey::Survey(Run& chosen)
    : run(chosen),
      backend(run.backend),
      rank(run.rank),
      ranks(run.layout.ranks()),
      filter_(run.options.only) {
  const ByteSpan bytes = memory_.resize(2 * capacity * sizeof(double));
  const Values all(reinterpret_cast<double*>(bytes.data()), 2 * capacity);
  sent_ = all.first(capacity);
  received_ = all.last(capacity);
}

void Survey::feature(std::string_view name, const Lengths& lengths,
                     const std::function<void(std::size_t)>& body) {
  for (const std::size_t length : lengths) {
    if (!std::regex_search(fmt::format("{}/{}", name, length), filter_) || !run.healthy()) continue;
    const std::size_t usual = run.options.scaled(length / sizeof(double));
    Random random(run.options.seed, length, std::hash<std::string_view>{}(name));
    const std::size_t values = usual - usual / 3 + random.below(2 * (usual / 3) + 1);
    key_ = fmt::format("{}/{}_b", name, values * sizeof(double));
    body(values);
  }
}

/// The first batches show how many repetitions fit into one, and open the short cuts.
void Survey::time(const Trial& trial) {
  constexpr int warm_ups = 3;
  if (trial.values > capacity) return;
  const std::size_t most = std::clamp<std::size_t>(values_of_batch / trial.values, 1,
                                                   run.options.scaled(trial.most_repetitions));
  Samples times;
  std::size_t repetitions = 1;
  for (int batch = -warm_ups; batch < run.options.steps; ++batch) {
    const double each = time_batch(trial, repetitions);
    if (batch >= 0) times.add(each / trial.operations);
    repetitions = std::clamp(static_cast<std::size_t>(microseconds_of_batch / each),
                             std::min<std::size_t>(most, 8), most);
  }
  report(times.median());
}

double Survey::time_batch(const Trial& trial, std::size_t repetitions) {
  const std::size_t end = repetitions * trial.values;
  ++batches_;
  std::iota(sent_.data(), sent_.data() + end, first_value_of(rank));
  trial.prepare(end);
  run.line_up();
  const Instant start = Clock::now();
  for (std::size_t at = 0; at < end; at += trial.values) trial.operate(at);
  const double slowest = backend.combined(in_microseconds(Clock::now() - start), Combine::maximum);
  for (std::size_t at = 0; at < end; at += trial.values) trial.check(at);
  return slowest / static_cast<double>(repetitions);
}

void Survey::report(double microseconds) {
  run.report.add("us/" + key_, microseconds, key_ + ", us");
}

double Survey::first_value_of(int from) const {
  return static_cast<double>(run.pattern(batches_, from).key >> 28);
}

void Survey::expect(Values values, int from, std::size_t at, int terms) {
  double wanted = 0;
  for (int term = 0; term < terms; ++term)
    wanted += first_value_of(from + term) + static_cast<double>(at);
  std::size_t wrong = 0;
  for (const double value : values) wrong += value != std::exchange(wanted, wanted + terms) ? 1 : 0;
  expect(wrong == 0);
}

void Survey::expect(bool is_right) {
  if (!is_right) backend.count_error(key_ + " has given a wrong answer");
}

void features(Run& run) {
  if (run.layout.ranks() % 2 != 0) return run.backend.count_error("the ranks must form pairs");
  Survey survey(run);
  if (run.options.variations.threads > 1) return survey_threads(survey);
  survey_messages(survey);
  survey_collectives(survey);
  if (survey_further_features != nullptr) survey_further_features(survey);
}

}  // namespace orrery::bench

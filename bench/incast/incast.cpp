// Many senders push at one rank that has posted nothing for them. docs/memory.md has the phases.
#include <unistd.h>

#include <functional>
#include <thread>

#include "base/settings.hpp"
#include "bench/harness/samples.hpp"
#include "bench/harness/usage.hpp"
#include "bench/incast/flood.hpp"
#include "bench/incast/footprint.hpp"
#include "bench/scenarios.hpp"

namespace orrery::bench {
namespace {

constexpr std::size_t full_halos = 1000;
constexpr std::size_t full_messages = 1000 * (full_halos + 1);

/// Tags of the messages that are no part of a flood, whose own tags count from 0.
enum Purpose : int { arrive = 1 << 24, release, ping, pong, surprise, over };
constexpr std::size_t surprises = 16;

std::size_t messages_in_first_flood(const Options& options, Layout layout) {
  return Cast(layout).senders * (options.scaled(full_halos) + 1);
}

class Incast {
 public:
  explicit Incast(Run& run);
  void perform();

 private:
  /// What only the receiver can see. It reaches the bystander's report at the end.
  struct Figure {
    std::string key;
    std::string label;
    double value;
    bool whole;
  };

  void flood_below_the_cap();
  void flood_to_the_cap();
  void send_in_calm();

  double meet();
  std::uint64_t await_envelopes(std::uint64_t count);
  void sample_service(
      std::string_view key, std::string_view label,
      const std::function<void()>& receivers_work = [] {});
  void measure_service(std::string_view key, std::string_view label);
  void echo();

  template <typename Measure>
  auto note(std::string key, std::string label, Measure measure);
  [[nodiscard]] std::uint64_t growth() const {
    return rank_growth_->peak_bytes() + agent_growth_->peak_bytes();
  }
  [[nodiscard]] std::uint64_t parked() const { return parked_bytes(agent_.value_or(::getpid())); }
  [[nodiscard]] Statistics statistics() { return backend_.statistics().value_or(Statistics{}); }

  Run& run_;
  Backend& backend_;
  const Cast cast_;
  const bool receives_ = run_.rank == Cast::receiver;
  const bool sends_ = run_.rank >= cast_.first_sender;
  const std::size_t halos_ = run_.options.scaled(full_halos);
  const std::uint64_t cap_ = Settings::from_environment().value_or(Settings{}).envelope_limit;
  /// A machine's senders are held back together, so on just one, no meeting would get past the cap.
  const std::size_t halos_to_pass_cap_ =
      std::max(halos_, run_.layout.machines > 1 ? (cap_ + cap_ / 8) / cast_.senders + 1 : 0);
  /// The slots below this are for meetings and for the bystander's traffic.
  const Slot flood_slots_ =
      surprises + 2 + (run_.rank == Cast::bystander ? run_.layout.ranks() : 0);
  const std::optional<pid_t> agent_ = receives_ ? run_.agent() : std::nullopt;

  std::optional<Growth> rank_growth_;
  std::optional<Growth> agent_growth_;
  std::array<std::byte, 256> node_{};
  std::vector<Figure> figures_;
};

Incast::Incast(Run& run) : run_(run), backend_(run.backend), cast_(run.layout) {
  backend_.reserve(flood_slots_ + (sends_ ? halos_to_pass_cap_ + 1 : Flood::batch_limit));
}

template <typename Measure>
auto Incast::note(std::string key, std::string label, Measure measure) {
  using Number = decltype(measure());
  const Number value = receives_ ? measure() : Number{};
  figures_.push_back(
      {std::move(key), std::move(label), static_cast<double>(value), std::is_integral_v<Number>});
  return value;
}

void Incast::perform() {
  run_.report.add("senders", static_cast<std::uint64_t>(cast_.senders), "senders");
  run_.report.add("envelope_limit", cap_, "envelope cap");
  run_.pattern(run_.rank).fill(node_);
  backend_.expose(node_);
  sample_service("quiet", "before the flood");
  // Few of the senders' machines are connected yet, so their connections count as growth too.
  rank_growth_.emplace(receives_ ? std::optional{::getpid()} : std::nullopt);
  agent_growth_.emplace(agent_);
  backend_.barrier();

  flood_below_the_cap();
  flood_to_the_cap();
  send_in_calm();
  note("unexpected_peak_bytes", "most unexpected payload",
       [&] { return statistics().unexpected_peak_bytes; });
  note("declined_messages", "payloads declined", [&] { return statistics().declined_messages; });
  backend_.withdraw();

  std::vector<double> values(figures_.size());
  std::ranges::transform(figures_, values.begin(), &Figure::value);
  backend_.allreduce(values, Combine::sum);
  for (auto value = values.begin(); const Figure& figure : figures_) {
    const auto whole = static_cast<std::uint64_t>(*value);
    run_.report.add(figure.key, figure.whole ? Report::Value(whole) : *value, figure.label);
    ++value;
  }
}

void Incast::flood_below_the_cap() {
  Flood flood(run_, flood_slots_, 0, halos_);
  const auto agent_cpu = [&] { return in_seconds(process_cpu_time(agent_.value_or(::getpid()))); };
  const double cpu_before = agent_cpu();
  if (sends_) flood.send_large();
  if (receives_) await_envelopes(cast_.senders);
  const auto first = note("large/growth_bytes", "growth, 64 KB each", [&] { return growth(); });
  const auto payload =
      note("large/payload_bytes", "  payload", [&] { return statistics().unexpected_bytes; });
  note("large/parked_bytes", "  parked in sockets", [&] { return parked(); });
  run_.report.add("first_contact_eager_share", meet(), "first messages that went eagerly");

  if (sends_) flood.send_halos();
  std::uint64_t envelopes = 0;
  sample_service("arriving", "as halos arrive",
                 [&] { envelopes = await_envelopes(flood.messages()); });
  note("halos/envelopes", "envelopes, with the halos", [&] { return envelopes; });
  const auto second = note("receiver_growth_bytes", "  growth", [&] { return growth(); });
  note("halos/bytes_per_envelope", "  bytes for each halo, payload aside", [&] {
    const std::uint64_t more_payload = statistics().unexpected_bytes - payload;
    return (static_cast<double>(second - first) - static_cast<double>(more_payload)) /
           static_cast<double>(halos_ * cast_.senders);
  });
  note("halos/parked_bytes", "  parked in sockets", [&] { return parked(); });
  note("halos/agent_cpu_s", "  agent's CPU so far, s", [&] { return agent_cpu() - cpu_before; });
  meet();
  sample_service("waiting", "while they wait");
  meet();

  const Instant start = Clock::now();
  sample_service("draining", "as they are received", [&] { flood.receive_in_reverse(); });
  note("reverse/seconds", "received in reverse, s",
       [&] { return in_seconds(Clock::now() - start); });
  note("reverse/agent_growth_bytes", "  agent's growth",
       [&] { return agent_growth_->peak_bytes(); });
  note("reverse/agent_cpu_s", "  agent's CPU so far, s", [&] { return agent_cpu() - cpu_before; });
  if (sends_) flood.wait_for_sends();
  meet();
}

void Incast::flood_to_the_cap() {
  Flood flood(run_, flood_slots_, 1, halos_to_pass_cap_);
  if (sends_) flood.send_large();
  if (receives_) await_envelopes(cast_.senders);
  meet();
  if (sends_) flood.send_halos();
  meet();
  const auto envelopes = note("cap/envelopes", "envelopes at the cap",
                              [&] { return await_envelopes(flood.messages()); });
  note("cap/held_back", "  held back at their senders",
       [&] { return envelopes > 0 ? flood.messages() - envelopes : 0; });
  note("cap/agent_growth_bytes", "  agent's growth", [&] { return agent_growth_->peak_bytes(); });
  note("cap/parked_bytes", "  parked in sockets", [&] { return parked(); });
  meet();

  // Meanwhile the receiver waits for the next meeting, with a receive that no held sender matches.
  const Duration cpu_before = agent_ ? process_cpu_time(*agent_) : Duration{};
  const Instant before = Clock::now();
  if (run_.rank == Cast::bystander) std::this_thread::sleep_for(500ms);
  meet();
  note("cap/agent_cpu_percent", "  agent's CPU, % of a core", [&] {
    const Duration cpu = agent_ ? process_cpu_time(*agent_) - cpu_before : Duration{};
    return 100 * in_seconds(cpu) / in_seconds(Clock::now() - before);
  });
  meet();
  sample_service("cap", "at the cap");
  meet();

  const Instant start = Clock::now();
  sample_service("wildcards", "as wildcards take them", [&] { flood.receive_with_wildcards(); });
  note("wildcards/seconds", "received by wildcards, s",
       [&] { return in_seconds(Clock::now() - start); });
  note("wildcards/agent_growth_bytes", "  agent's growth",
       [&] { return agent_growth_->peak_bytes(); });
  if (sends_) flood.wait_for_sends();
  meet();
}

/// With the pressure gone, no sender should still be asking first.
void Incast::send_in_calm() {
  if (sends_) backend_.send(0, Cast::receiver, ping, node_);
  if (sends_) backend_.wait(0);
  note("calm_eager_share", "eager again afterwards", [&] {
    std::array<std::byte, sizeof(node_)> inbox{};
    double eager = 0;
    for (int count = 0; count < cast_.senders; ++count) {
      backend_.receive(0, anything, ping, inbox);
      backend_.wait(0);
      run_.verify(inbox, run_.pattern(backend_.arrival(0).source), "a message");
      eager += backend_.arrival(0).protocol == Protocol::eager ? 1 : 0;
    }
    return eager / cast_.senders;
  });
}

/// A barrier through the bystander, since an ordinary one would queue behind the flood. Gives the
/// bystander the share of the others' words that came eagerly.
double Incast::meet() {
  std::byte word{};
  if (run_.rank != Cast::bystander) {
    backend_.receive(0, Cast::bystander, release, {});
    backend_.send(1, Cast::bystander, arrive, {&word, 1});
    backend_.wait_all({0, 2});
    return 0;
  }
  const int ranks = run_.layout.ranks();
  const SlotRange others{1, static_cast<std::size_t>(ranks - 1)};
  std::vector<std::byte> words(ranks);
  for (int rank = 1; rank < ranks; ++rank) backend_.receive(rank, rank, arrive, {&words[rank], 1});
  backend_.wait_all(others);
  double eager = 0;
  for (int rank = 1; rank < ranks; ++rank) {
    eager += backend_.arrival(rank).protocol == Protocol::eager ? 1 : 0;
    backend_.send(rank, rank, release, {});
  }
  backend_.wait_all(others);
  return eager / (ranks - 1);
}

/// How many envelopes the machine holds once it has `count`, or once no more come. A library that
/// can't tell is given the same patience.
std::uint64_t Incast::await_envelopes(std::uint64_t count) {
  const Duration patience = count > cap_ ? 1s : 5s;
  std::uint64_t seen = 0;
  // The count includes the bystander's, so the last few may still be on their way.
  for (Instant changed_at = Clock::now();
       Clock::now() - changed_at < (seen < count ? patience : 100ms);) {
    std::this_thread::sleep_for(10ms);
    backend_.poll();
    const std::uint64_t now = statistics().waiting_envelopes;
    if (std::exchange(seen, now) != now) changed_at = Clock::now();
  }
  return seen;
}

/// For as long as the receiver is at its work, and for no fewer rounds than there are steps.
void Incast::sample_service(std::string_view key, std::string_view label,
                            const std::function<void()>& receivers_work) {
  if (run_.rank == Cast::bystander) measure_service(key, label);
  if (run_.rank == cast_.first_sender) echo();
  if (!receives_) return;
  receivers_work();
  backend_.send(0, Cast::bystander, over, {});
  backend_.wait(0);
}

/// The bystander's round trips and reads share their link with a flooding machine. Some messages
/// also reach it before their receives, so they need room of their own.
void Incast::measure_service(std::string_view key, std::string_view label) {
  const int partner = cast_.first_sender;
  Samples trips;
  Samples reads;
  std::array<std::byte, sizeof(node_)> inbox{};
  backend_.receive(2, Cast::receiver, over, {});
  for (int round = 0;
       round <= run_.options.steps || backend_.collect({2, 1}, Patience::return_at_once).empty();
       ++round) {
    const Instant start = Clock::now();
    backend_.receive(0, partner, pong, inbox);
    backend_.send(1, partner, ping, node_);
    backend_.wait_all({0, 2});
    const Instant answered = Clock::now();
    run_.verify(inbox, run_.pattern(partner), "an answer");
    inbox = {};
    backend_.read(0, partner, 0, inbox);
    backend_.wait(0);
    if (round > 0) reads.add(in_microseconds(Clock::now() - answered));
    if (round > 0) trips.add(in_microseconds(answered - start));
    run_.verify(inbox, run_.pattern(partner), "a read");
  }
  backend_.send(0, partner, ping, {});
  backend_.wait(0);
  for (std::size_t count = 0; count < surprises; ++count) {
    backend_.receive(0, partner, surprise, inbox);
    backend_.wait(0);
    run_.verify(inbox, run_.pattern(partner), "an unexpected message");
  }
  const auto name = [&](const char* figure) { return fmt::format("bystander/{}/{}", key, figure); };
  run_.report.add(name("round_trip_p50_us"), trips.median(),
                  fmt::format("bystander's round trip {}, us", label));
  run_.report.add(name("round_trip_by_time_us"), trips.median_by_time(), "  half of the time");
  run_.report.add(name("round_trip_p99_us"), trips.percentile(99), "  at p99");
  run_.report.add(name("read_p50_us"), reads.median(), "  its read");
  run_.report.add(name("worst_us"), std::max(trips.percentile(100), reads.percentile(100)),
                  "  the worst of either");
}

/// Until an empty ping comes.
void Incast::echo() {
  for (std::size_t index = 0; index < surprises; ++index) {
    backend_.send(2 + index, Cast::bystander, surprise, node_);
  }
  std::array<std::byte, sizeof(node_)> inbox{};
  while (true) {
    backend_.receive(0, Cast::bystander, ping, inbox);
    backend_.wait(0);
    if (backend_.arrival(0).length == 0) break;
    backend_.send(0, Cast::bystander, pong, node_);
    backend_.wait(0);
  }
  backend_.wait_all({2, surprises});
}

}  // namespace

void incast(Run& run) {
  if (Cast(run.layout).senders == 0) return run.backend.count_error("incast needs a sender");
  Incast(run).perform();
}

/// A small run gets a cap in proportion, so that it reaches it too.
Outcome<Arguments> prepare_incast(const Options& options, const TrialJob&) {
  const std::uint64_t full = Settings{}.envelope_limit;
  const std::uint64_t least = 32 * surprises * std::max(options.layout.ranks_per_machine, 8);
  const std::uint64_t cap = full * messages_in_first_flood(options, options.layout) / full_messages;
  ::setenv("ORRERY_ENVELOPE_LIMIT", std::to_string(std::max(cap, least)).c_str(), 0);
  return {};
}

}  // namespace orrery::bench

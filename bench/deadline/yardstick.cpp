#include "bench/deadline/yardstick.hpp"

#include <sched.h>

#include <future>
#include <sstream>
#include <thread>

#include "base/settings.hpp"
#include "bench/micro/plain_connection.hpp"

namespace orrery::bench {
namespace {

constexpr int repeats = 5;
constexpr double unlimited = 1e15;

/// Runs `measure` on a thread where this machine's agent runs, and computes meanwhile.
template <typename Measure>
double beside_compute(Run& run, Compute& compute, Measure measure) {
  const std::optional<pid_t> agent = run.agent();
  run.line_up();
  auto result = std::async(std::launch::async, [&] {
    cpu_set_t cores;
    if (agent && sched_getaffinity(*agent, sizeof(cores), &cores) == 0) {
      sched_setaffinity(0, sizeof(cores), &cores);
    }
    // The agent polls for a while after the barrier.
    std::this_thread::sleep_for(30ms);
    Samples samples;
    for (int count = 0; count < repeats; ++count) samples.add(measure());
    return samples.median();
  });
  const Instant earliest_end = Clock::now() + 300ms;
  while (Clock::now() < earliest_end || result.wait_for(0s) != std::future_status::ready) {
    compute.run_piece();
  }
  return run.backend.combined(result.get(), Combine::maximum);
}

template <typename Action>
double seconds_of(Action action) {
  const Instant start = Clock::now();
  action();
  return in_seconds(Clock::now() - start);
}

double copy_rate(Run& run, Compute& compute) {
  const std::size_t length = run.options.scaled(256 * mebibyte, mebibyte);
  Buffer memory(run.backend, Memory::malloc);
  const ByteSpan bytes = memory.resize(run.rank == 0 ? 2 * length : 0);
  const auto copy = [&] { copy_bytes(bytes.data(), bytes.last(length)); };
  return static_cast<double>(length) /
         beside_compute(run, compute, [&] { return run.rank == 0 ? seconds_of(copy) : 0; });
}

/// The time until `length` bytes have arrived and been answered.
double trip_seconds(Run& run, Compute& compute, std::size_t length) {
  const Pair pair(run, run.layout.ranks_per_machine);
  const PlainConnection connection(run, pair);
  Buffer memory(run.backend, Memory::malloc);
  const ByteSpan bytes = memory.resize(pair.member() ? length : 0);
  std::array<std::byte, 1> answer{};
  const auto trip = [&] {
    if (pair.first) connection.send(bytes);
    connection.receive(pair.first ? ByteSpan{answer} : bytes, Waiting::sleeping);
    if (pair.second) connection.send(answer);
  };
  return beside_compute(run, compute, [&] {
    const double seconds = pair.member() ? seconds_of(trip) : 0;
    return pair.first ? seconds : 0;
  });
}

/// The cores that this rank may run on, and those that the launcher has set aside for its agent.
std::vector<int> own_and_spare_cores() {
  std::vector<int> cores;
  cpu_set_t own;
  CPU_ZERO(&own);
  sched_getaffinity(0, sizeof(own), &own);
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &own)) cores.push_back(core);
  }
  const char* listed = std::getenv("ORRERY_SPARE_CORES");
  std::istringstream spare(listed != nullptr ? listed : "");
  for (int core = 0; spare >> core && core >= 0 && core < CPU_SETSIZE; spare.ignore()) {
    cores.push_back(core);
  }
  return cores;
}

}  // namespace

Capacity measure_capacity(Run& run, Compute& compute) {
  const NetworkProfile& profile = profile_of(Settings::from_environment().value().network);
  double configured = profile.emulated() ? profile.bytes_per_second() : unlimited;
  if (run.options.link_gbit > 0) configured = std::min(configured, run.options.link_gbit * 1e9 / 8);

  Capacity capacity{run.layout, std::vector<double>(run.layout.machines), copy_rate(run, compute)};
  capacity.port[run.layout.machine_of(run.rank)] = configured;
  run.backend.allreduce(capacity.port, Combine::maximum);
  if (run.layout.machines == 1) return capacity;

  const auto fifth_of_a_second = static_cast<std::size_t>(capacity.port.front() / 5);
  const std::size_t length =
      std::min(run.options.scaled(256 * mebibyte, mebibyte), fifth_of_a_second);
  const double raw = static_cast<double>(length) / trip_seconds(run, compute, length);
  for (double& port : capacity.port) port = std::min(port, raw);
  capacity.round_trip = trip_seconds(run, compute, 1) + in_seconds(2 * profile.latency);
  return capacity;
}

std::vector<int> cores_to_watch(Run& run) {
  std::vector<double> used(static_cast<std::size_t>(run.layout.machines) * CPU_SETSIZE);
  const std::span here = std::span{used}.subspan(
      static_cast<std::size_t>(run.layout.machine_of(run.rank)) * CPU_SETSIZE, CPU_SETSIZE);
  for (const int core : own_and_spare_cores()) here[core] = 1;
  run.backend.allreduce(used, Combine::maximum);

  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE && run.layout.place_of(run.rank) == 0; ++core) {
    if (here[core] != 0) cores.push_back(core);
  }
  return cores;
}

Instant agree_on_zero(Run& run) {
  // Rank 0 reads its clock after every rank has entered the barrier, and before any has the answer.
  const auto own_clock = [] { return in_seconds(Clock::now().time_since_epoch()); };
  double least_ahead = -unlimited;
  double most_ahead = unlimited;
  double reading = 0;
  for (int count = 0; count < repeats; ++count) {
    const double before = own_clock();
    run.backend.barrier();
    reading = run.backend.combined(run.rank == 0 ? own_clock() : 0, Combine::sum);
    least_ahead = std::max(least_ahead, before - reading);
    most_ahead = std::min(most_ahead, own_clock() - reading);
  }
  const bool same_clock = least_ahead <= 0 && most_ahead >= 0;
  const std::chrono::duration<double> zero(reading +
                                           (same_clock ? 0 : (least_ahead + most_ahead) / 2));
  return Instant(std::chrono::duration_cast<Duration>(zero));
}

}  // namespace orrery::bench

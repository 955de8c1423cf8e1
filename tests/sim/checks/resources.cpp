#include "sim/checks/resources.hpp"

namespace orrery::sim {
namespace {

using Kind = Operation::Kind;

constexpr Duration allowance = 50ms;
/// The contract leaves out transfers that overlap an outage, or this long after one.
constexpr Duration aftermath = 2s;

}  // namespace

ResourceCheck::ResourceCheck(World& world) : world_(world) {
  world_.after_flush = [this](Agent& agent) { check_budgets(agent); };
}

void ResourceCheck::posted(Operation& operation) {
  if (operation.receive_mode != wire::ReceiveMode::take && operation.waits) ++probes_;
  if (operation.kind != Kind::send && operation.kind != Kind::access) return;
  const Site there = world_.agent_named(operation.owner->agent(), operation.peer.machine).site();
  ways_.emplace_back(&operation, way_of(operation, there));
}

void ResourceCheck::completed(Operation& operation) {
  if (!operation.succeeded()) return;
  if (operation.kind == Kind::access && operation.region != nullptr) {
    check_progress(operation, operation.posted.time, *operation.region->owner);
  } else if (operation.report->matched != 0 && operation.report->value < world_.history.size()) {
    const Operation& message = world_.history[operation.report->value];
    check_progress(operation, std::max(operation.posted.time, message.posted.time), *message.owner);
  } else if (operation.kind == Kind::statistics) {
    Statistics statistics;
    copy_bytes(reinterpret_cast<std::byte*>(&statistics),
               operation.owner->memory.bytes(operation.buffer));
    world_.timeline.require(statistics.unexpected_peak_bytes <= world_.settings.unexpected_bytes,
                            "limits: {} passed its budget of unexpected bytes", *operation.owner);
  }
}

void ResourceCheck::exiting(Agent& agent) {
  const Statistics& statistics = agent.engine().statistics();
  const bool released = std::ranges::all_of(agent.processes(), &Process::released);
  world_.timeline.require(
      released && statistics.pinned_bytes == 0 && statistics.waiting_envelopes == 0,
      "limits: site {} exits with {} B pinned and {} envelopes{}", agent.site(),
      statistics.pinned_bytes, statistics.waiting_envelopes,
      released ? "" : ", and a session open");
}

void ResourceCheck::check_budgets(Agent& agent) {
  const Statistics& statistics = agent.engine().statistics();
  const Settings& settings = world_.settings;
  world_.timeline.require(statistics.pinned_peak_bytes <= settings.pinned_bytes,
                          "limits: site {} passed its pin budget", agent.site());
  // A probe that waits is shown its message even at the cap.
  world_.timeline.require(statistics.waiting_envelopes <= settings.envelope_limit + probes_,
                          "limits: site {} passed its cap on envelopes", agent.site());
}

void ResourceCheck::check_progress(const Operation& transfer, Instant start, Process& other) {
  const Duration took = world_.now() - start;
  const NetworkShape& shape = world_.network.shape;
  if (took <= allowance || shape.loss > 0 || shape.reordering > 0) return;
  const Agent& here = transfer.owner->agent();
  const Site there = other.agent().site();
  const auto& resumptions = transfer.owner->standings[transfer.report->peer].resumptions;
  const bool disturbed = world_.outages.last_change(here.site(), there, true) > start - aftermath ||
                         world_.outages.separate(here.site(), there) || world_.superseded(here) ||
                         world_.superseded(other.agent()) ||
                         (!resumptions.empty() && resumptions.back().time > start);
  if (disturbed || other.agent().state() != Agent::State::running) return;
  const Duration bound = 2 * wire_time(transfer, start, way_of(transfer, there)) + allowance;
  world_.timeline.require(took <= bound, "promise 5: {} took {:.3f} s, over its bound of {:.3f} s",
                          transfer, seconds(took), seconds(bound));
}

ResourceCheck::Way ResourceCheck::way_of(const Operation& operation, Site there) {
  const Site here = operation.owner->agent().site();
  const bool outward =
      operation.kind == Kind::send ||
      (operation.kind == Kind::access && operation.access_mode != wire::AccessMode::read);
  return outward ? Way{here, there} : Way{there, here};
}

/// The contract's stand-in, but with the overlap that there was, instead of an ideal schedule's.
Duration ResourceCheck::wire_time(const Operation& transfer, Instant start, const Way& way) {
  const NetworkShape& shape = world_.network.shape;
  const std::uint64_t length = std::min(transfer.report->length, transfer.buffer.length);
  const std::uint64_t own_number =
      transfer.kind == Kind::access ? transfer.number : transfer.report->value;
  std::uint64_t outward = length;
  std::uint64_t inward = length;
  Duration latency = 0s;
  bool acquainted = false;
  const Instant younger_start =
      std::max(world_.agent(way.from).started_at(), world_.agent(way.to).started_at());
  for (const auto& [other, other_way] : ways_) {
    if (other->number == own_number) continue;
    if (other->done() && other->completed.time < start) {
      // A successor is a new acquaintance. Which of the two spoke first makes no difference.
      acquainted |= other->succeeded() &&
                    (other_way == way || other_way == Way{way.to, way.from}) &&
                    other->posted.time >= younger_start;
    } else if (other_way.from == way.from || other_way.to == way.to) {
      const std::uint64_t share = std::min(other->buffer.length, length);
      if (other_way.from == way.from) outward += share;
      if (other_way.to == way.to) inward += share;
      latency += 1us;
    }
  }
  latency += (acquainted ? 2 : 6) * (shape.latency + shape.jitter);
  return latency + std::max(outward, inward) / shape.bytes_per_microsecond * 1us;
}

}  // namespace orrery::sim

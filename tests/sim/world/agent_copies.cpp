// The agent's copies to and from ranks' memory: prompt, late, stuck and failing ones.
#include "sim/world/world.hpp"

namespace orrery::sim {
namespace {

using core::Copy;

Copy::Outcome outcome_of(bool succeeded) {
  return succeeded ? Copy::Outcome::done : Copy::Outcome::failed;
}

void make_copy(Process& process, Copy& copy) {
  const auto read = [&](ByteSpan into) { return process.read(copy.address, into); };
  const auto write = [&](ByteView bytes) { return process.write(copy.address, bytes); };
  switch (copy.kind) {
    case Copy::Kind::read: copy.outcome = outcome_of(read(copy.bytes)); break;
    case Copy::Kind::write: copy.outcome = outcome_of(write(copy.bytes)); break;
    case Copy::Kind::update: copy.outcome = outcome_of(copy.atomic.apply(copy.found, read, write));
  }
}

/// An atomic that has read its word, and whose store is yet to land. The owner may store meanwhile.
Action begin_update(Process& process, Copy& copy) {
  std::vector<std::byte> found(copy.atomic.word.length);
  const bool readable = process.read(copy.address, found);
  return [&process, &copy, found, readable] {
    const auto read = [&](ByteSpan into) {
      copy_bytes(into.data(), found);
      return readable;
    };
    const auto write = [&](ByteView bytes) { return process.write(copy.address, bytes); };
    process.found_by_late_store = found;
    copy.outcome = outcome_of(copy.atomic.apply(copy.found, read, write));
    process.found_by_late_store = {};
  };
}

/// For the holdup that is about to begin.
void note_stuck_buffers(Process& process, const core::CopyBatch& batch) {
  std::vector<std::uint64_t> addresses;
  for (const Copy& copy : batch.copies) {
    if (copy.kind != Copy::Kind::read && process.is_exposed(copy.address)) return;
    addresses.push_back(copy.address);
  }
  process.stuck_buffers[process.holdups.size()] = addresses;
}

}  // namespace

void Agent::hold_up(Process& process, Duration time, std::size_t spared, Slow slow) {
  holdups_.emplace(&process, Holdup{time, spared, slow});
}

void Agent::slow_down(Process& process, Duration time, std::size_t count) {
  holdups_.emplace(&process, Holdup{.time = time, .repeats = count - 1});
}

void Agent::end_holdup(Process& process) {
  const auto found = holdups_.find(&process);
  if (found == holdups_.end()) return;
  if (found->second.rest) return end_holdup(process, found->second.number);
  holdups_.erase(found);
  process.stuck_at.reset();
}

/// Most batches end within their round. Some are late, as if another thread had taken over the
/// engine meanwhile, so any event can come while one is in flight.
void Agent::make_copies() {
  for (engine_->work(); engine_->has_copies(); engine_->work()) {
    core::CopyBatch& batch = *engine_->begin_copies(world_.offloads ? core::CopyBatch::largest_size
                                                                    : core::CopyBatch::usual_size);
    const bool is_offloaded = world_.offloads && batch.is_of_remote_reads;
    Process& process = process_of(batch.session);
    world_.timeline.require(batches_.emplace(&process, &batch).second,
                            "contract: {} has two batches of copies in flight", process);
    for (Copy& copy : batch.copies) {
      copy.outcome = is_word_busy(process, copy) ? Copy::Outcome::busy : Copy::Outcome::failed;
    }
    if (is_offloaded) {
      const std::size_t most = std::min(batch.copies.size(), core::CopyBatch::usual_size);
      for (Copy& copy : std::span{batch.copies}.subspan(1 + world_.random().up_to(most - 1)))
        copy.outcome = Copy::Outcome::busy;
    } else if (!world_.random().one_in(4)) {
      continue_batch(process, 0);
      continue;
    }
    process.late_since = world_.moment();
    handle_soon([this, &process] {
      process.late_copy_began = std::exchange(process.late_since, {});
      continue_batch(process, 0);
    });
  }
}

/// Whether another process has an atomic in flight on a word with the same place in its page.
bool Agent::is_word_busy(const Process& process, const Copy& copy) const {
  const auto clashes = [&](const Copy& other) {
    return other.kind == Copy::Kind::update && other.outcome != Copy::Outcome::busy &&
           other.address % page_bytes / 8 == copy.address % page_bytes / 8;
  };
  return copy.kind == Copy::Kind::update && process.shares_memory &&
         std::ranges::any_of(batches_, [&](const auto& entry) {
           return entry.first != &process && entry.first->shares_memory &&
                  std::ranges::any_of(entry.second->copies, clashes);
         });
}

/// Makes the copies from that one on, up to one that gets stuck. An atomic counts as two.
void Agent::continue_batch(Process& process, std::size_t first) {
  core::CopyBatch& batch = *batches_.at(&process);
  for (std::size_t place = first; place < batch.copies.size(); ++place) {
    Copy& copy = batch.copies[place];
    if (copy.outcome == Copy::Outcome::busy) continue;
    Action rest;
    if (is_slow(process)) {
      rest = [&process, &copy] { make_copy(process, copy); };
    } else if (copy.kind == Copy::Kind::update && is_slow(process)) {
      rest = begin_update(process, copy);
    } else {
      make_copy(process, copy);
      continue;
    }
    process.stuck_at = std::exchange(process.late_copy_began, {});
    note_stuck_buffers(process, batch);
    return begin_holdup(process, [this, &process, place, rest] {
      rest();
      continue_batch(process, place + 1);
    });
  }
  process.late_copy_began.reset();
  batches_.erase(&process);
  engine_->copied(batch);
}

/// Counts a copy of that kind. True if it is the one that takes long.
bool Agent::is_slow(const Process& process, Slow kind) {
  const auto found = holdups_.find(&process);
  if (found == holdups_.end()) return false;
  Holdup& holdup = found->second;
  return !holdup.rest && holdup.slow == kind && holdup.spared-- == 0;
}

void Agent::begin_holdup(Process& process, Action rest) {
  Holdup& holdup = holdups_.at(&process);
  world_.timeline.trace("{} is held up", process);
  holdup.rest = std::move(rest);
  if (!process.stuck_at) process.stuck_at = world_.moment();
  process.holdups.emplace_back(world_.now(), Instant::max());
  holdup.number = process.holdups.size();
  world_.timeline.after(holdup.time, [this, &process, number = process.holdups.size()] {
    end_holdup(process, number);
  });
}

/// Unless the process's holdup of that number is over.
void Agent::end_holdup(Process& process, std::size_t number) {
  handle_soon([this, &process, number] {
    Instant& end = process.holdups.at(number - 1).second;
    if (end != Instant::max()) return;
    end = world_.now();
    world_.timeline.trace("{} is no longer held up", process);
    const Holdup ended = holdups_.extract(&process).mapped();
    if (ended.repeats > 0) slow_down(process, ended.time, ended.repeats);
    process.late_copy_began = std::exchange(process.stuck_at, {});
    ended.rest();
    process.late_copy_began.reset();
    if (world_.after_fault) world_.after_fault();
  });
}

/// The checks judge a report that the engine has withheld by the moment at which it was made. The
/// failure of a leave is settled when a peer is given up, though a stuck copy may delay its end.
void Agent::note_withheld_reports() {
  for (Process* process : sessions_) {
    if (process->released || process->is_attaching()) continue;
    const core::Endpoint& endpoint = process->endpoint();
    const auto note = [&](auto& made, auto name) {
      if (!made.contains(name)) made.emplace(name, world_.moment());
    };
    if (endpoint.untold_peer && process->was_held_up(world_.now(), world_.now()))
      note(process->withheld_completions, *endpoint.leave_request);
    for (const auto& entry : endpoint.withheld.entries()) {
      if (const auto* report = std::get_if<wire::CompletionReport>(&entry.report)) {
        note(process->withheld_completions, report->request);
        process->note_outcome(*report);
      } else {
        note(process->withheld_news, std::get<wire::PeerReport>(entry.report).serial);
      }
    }
  }
}

}  // namespace orrery::sim

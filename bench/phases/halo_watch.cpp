#include "bench/phases/halo_watch.hpp"

#include "bench/harness/random.hpp"

namespace orrery::bench {
namespace {

constexpr std::size_t halos_watched_by_a_rank = 32;
constexpr int tag = 1;

/// The library may be writing there. Nothing but a time depends on what this sees.
[[gnu::no_sanitize_thread]] bool holds(const volatile std::byte* place, const std::byte* bytes,
                                       std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) {
    if (place[index] != bytes[index]) return false;
  }
  return true;
}

}  // namespace

HaloWatch::HaloWatch(const Options& options)
    : period_(1 + options.scaled(options.variations.halos) / halos_watched_by_a_rank) {}

void HaloWatch::begin(int step) {
  step_ = step;
  sent_.clear();
  received_.clear();
}

bool HaloWatch::follows(const Message& message) const {
  return !message.block && !message.late && message.wildcard != Wildcard::source &&
         Random(step_, message.source, message.target, message.index).below(period_) == 0;
}

void HaloWatch::expect(const Message& message, Slot slot, ByteView buffer, Pattern pattern) {
  if (!follows(message)) return;
  std::vector<std::byte> whole(buffer.size());
  pattern.fill(whole);
  Missing& halo = missing_.emplace_back(received_.size(), slot);
  halo.tail = buffer.last(halo.expected.size());
  copy_bytes(halo.expected.data(), ByteView{whole}.last(halo.expected.size()));
  received_.push_back({message.source, {}});
}

void HaloWatch::note_send(const Message& message) {
  if (follows(message)) sent_.push_back({message.target, Clock::now()});
}

void HaloWatch::look() {
  std::erase_if(missing_, [this](const Missing& halo) {
    if (!holds(halo.tail.data(), halo.expected.data(), halo.expected.size())) return false;
    received_[halo.index].at = Clock::now();
    return true;
  });
}

void HaloWatch::finish(Backend& backend) {
  for (look(); expects_more(); look()) {
    backend.wait(missing_.front().slot);
    received_[missing_.front().index].at = Clock::now();
    missing_.erase(missing_.begin());
  }
}

void HaloWatch::settle(Backend& backend, const CommonClock& clock, Histogram& times) const {
  std::vector<double> sent_at(received_.size() + sent_.size());
  backend.reserve(sent_at.size() + 1);
  Slot slot = 0;
  for (const Sighting& halo : received_) {
    backend.receive(slot, halo.peer, tag, space_of(sent_at[slot]));
    ++slot;
  }
  for (const Sighting& halo : sent_) {
    sent_at[slot] = clock.milliseconds(halo.at);
    backend.send(slot, halo.peer, tag, view_of(sent_at[slot]));
    ++slot;
  }
  backend.wait_all({0, slot});
  for (slot = 0; const Sighting& halo : received_) {
    times.add(clock.milliseconds(halo.at) - sent_at[slot++]);
  }
}

}  // namespace orrery::bench

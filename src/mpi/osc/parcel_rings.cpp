#include "mpi/osc/parcel_rings.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/invariant.hpp"

namespace orrery::mpi::osc {
namespace {

/// It comes before each parcel.
struct Label {
  std::uint64_t number;
  std::size_t length;
};

std::size_t footprint_of(std::size_t length) {
  return round_up(sizeof(Label) + length, cache_line_bytes);
}

char* at(ParcelRing& ring, std::uint64_t position) {
  return &ring.bytes[position % ParcelRing::capacity];
}

std::size_t rings_in_use(const Inbox& inbox) {
  return std::min<std::size_t>(inbox.rings_taken, Inbox::ring_count);
}

}  // namespace

bool Outlet::is_usable() {
  if (std::exchange(has_asked_, true)) return ring_ != nullptr;
  const std::size_t index = inbox_.rings_taken++;
  if (index >= Inbox::ring_count) return false;
  inbox_.senders[index] = sender_;
  ring_ = &inbox_.rings[index];
  return true;
}

bool Outlet::has_room(std::size_t length) {
  const std::uint64_t end = staged_ + footprint_of(length);
  if (end - released_ > ParcelRing::capacity) released_ = ring_->released;
  return end - released_ <= ParcelRing::capacity;
}

char* Outlet::stage(std::uint64_t number, std::size_t length) {
  char* room = at(*ring_, std::exchange(staged_, staged_ + footprint_of(length)));
  const Label label{number, length};
  std::memcpy(room, &label, sizeof(label));
  return room + sizeof(label);
}

/// The receiver looks at the rings after it has said that it sleeps.
bool Outlet::publish() {
  if (staged_bytes() == 0) return false;
  ring_->published = published_ = staged_;
  return inbox_.sleepers != 0 && !inbox_.is_called && !inbox_.is_called.exchange(true);
}

bool Inlets::drain(const std::map<decltype(Address::bytes), Rank>& peers, Take take) {
  bool any = false;
  for (std::size_t index = 0, count = rings_in_use(inbox_); index < count; ++index) {
    ParcelRing& ring = inbox_.rings[index];
    std::uint64_t position = ring.released.load(std::memory_order_relaxed);
    // The parcel's first lines are then fetched beside the news of it, and not after that.
    __builtin_prefetch(at(ring, position));
    __builtin_prefetch(at(ring, position) + cache_line_bytes);
    for (const std::uint64_t end = ring.published; position != end; any = true) {
      if (senders_[index] == Rank{0}) senders_[index] = peers.at(inbox_.senders[index].bytes);
      Label label{};
      std::memcpy(&label, at(ring, position), sizeof(label));
      ORRERY_INVARIANT(footprint_of(label.length) <= ParcelRing::excess);
      take(senders_[index], label.number, {at(ring, position) + sizeof(label), label.length});
      position += footprint_of(label.length);
      ring.released.store(position, std::memory_order_release);
    }
  }
  return any;
}

/// The last caller may have died before it sent its message.
void Inlets::sleep(absl::FunctionRef<void()> wait) {
  note_call();
  ++inbox_.sleepers;
  const auto is_empty = [](const ParcelRing& ring) { return ring.published == ring.released; };
  if (std::ranges::all_of(std::span(inbox_.rings).first(rings_in_use(inbox_)), is_empty)) wait();
  --inbox_.sleepers;
}

}  // namespace orrery::mpi::osc

#include "mpi/pml/transfer_table.hpp"

#include <thread>

namespace orrery::mpi::pml {
namespace {

constexpr auto relaxed = std::memory_order_relaxed;
constexpr std::size_t most_unannounced = 1024;

}  // namespace

void TransferTable::Shelf::note_unannounced(std::uint32_t cookie) {
  if (std::exchange(place_of(cookie).is_unannounced, true)) return;
  unannounced.push_back(cookie);
  has_unannounced.store(true, relaxed);
}

std::uint32_t TransferTable::own_shelf() {
  if (!opal_using_threads()) return 0;
  thread_local const std::uint32_t own = threads_++ % shelf_count;
  return own;
}

bool TransferTable::has_many_unannounced() {
  Shelf& shelf = shelves_[own_shelf()];
  const std::lock_guard held(shelf.lock);
  return shelf.unannounced.size() >= most_unannounced;
}

bool TransferTable::add(Transfer& transfer) {
  constexpr std::uint64_t most_starts = (std::uint64_t{1} << stamp_shift) / shelf_count - 1;
  const std::uint32_t own = own_shelf();
  Shelf& shelf = shelves_[own];
  const std::lock_guard held(shelf.lock);
  if (shelf.vacant.empty()) {
    shelf.vacant.push_back(shelf.places.size() * shelf_count + own);
    shelf.places.emplace_back();
  }
  transfer.enter(shelf.vacant.back(), (shelf.starts++ % most_starts + 1) * shelf_count + own);
  shelf.vacant.pop_back();
  shelf.place_of(transfer.cookie()).transfer = &transfer;
  shelf.note_unannounced(transfer.cookie());
  shelf.size.store(shelf.size.load(relaxed) + 1, relaxed);
  return shelf.unannounced.size() < most_unannounced && shelf.size < limit / shelf_count;
}

void TransferTable::remove(Transfer& transfer) {
  Shelf& shelf = shelf_of(transfer.cookie());
  const std::lock_guard held(shelf.lock);
  shelf.place_of(transfer.cookie()).transfer = nullptr;
  shelf.vacant.push_back(transfer.cookie());
  shelf.size.store(shelf.size.load(relaxed) - 1, relaxed);
  transfer.stand(Transfer::Attendance::absent);
}

std::size_t TransferTable::size() {
  std::size_t total = 0;
  for (const Shelf& shelf : used_shelves()) total += shelf.size;
  return total;
}

Transfer* TransferTable::attend_to(std::uint32_t cookie, Choice is_wanted) {
  for (Shelf& shelf = shelf_of(cookie);; std::this_thread::yield()) {
    const std::lock_guard held(shelf.lock);
    Transfer* transfer = shelf.place_of(cookie).transfer;
    const bool is_there = transfer != nullptr && is_wanted(*transfer);
    is_sought_.store(is_there && !transfer->try_to_attend(), relaxed);
    if (!is_sought_) return is_there ? transfer : nullptr;
  }
}

void TransferTable::for_each(Choice is_wanted, absl::FunctionRef<void(Transfer&)> visit) {
  for (const std::uint32_t cookie : select(is_wanted)) {
    if (Transfer* transfer = attend_to(cookie, is_wanted)) visit(*transfer);
  }
}

std::vector<std::uint32_t> TransferTable::select(Choice is_wanted) {
  std::vector<std::uint32_t> wanted;
  for (Shelf& shelf : used_shelves()) {
    const std::lock_guard held(shelf.lock);
    for (const Place& place : shelf.places) {
      if (place.transfer != nullptr && is_wanted(*place.transfer))
        wanted.push_back(place.transfer->cookie());
    }
  }
  return wanted;
}

std::span<const std::uint64_t> TransferTable::take_finished(const Endpoint& endpoint, Cookies& room,
                                                            Timeout timeout) {
  for (Shelf& shelf : used_shelves()) {
    if (!shelf.has_unannounced.load(relaxed)) continue;
    const std::lock_guard held(shelf.lock);
    std::erase_if(shelf.unannounced, [&](std::uint32_t cookie) {
      Place& place = shelf.place_of(cookie);
      place.is_unannounced = place.transfer != nullptr && !place.transfer->try_to_announce();
      return !place.is_unannounced;
    });
    shelf.has_unannounced.store(!shelf.unannounced.empty(), relaxed);
  }
  return std::span(room).first(endpoint.take_finished(room, timeout));
}

Transfer* TransferTable::try_to_attend(std::uint32_t cookie) {
  Shelf& shelf = shelf_of(cookie);
  const std::lock_guard held(shelf.lock);
  Transfer* transfer = shelf.place_of(cookie).transfer;
  if (transfer == nullptr || transfer->try_to_attend()) return transfer;
  shelf.note_unannounced(cookie);
  return nullptr;
}

}  // namespace orrery::mpi::pml

#include "base/reserve.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>

#include "base/hole_list.hpp"

namespace orrery::reserve {
namespace {

/// The head of a stretch of the reserve's memory. None is ever given back.
struct alignas(std::max_align_t) Piece {
  const Piece* earlier;
  std::size_t bytes;
};

alignas(Piece) std::array<std::byte, 2 * mebibyte + sizeof(Piece)> first_piece;
std::atomic<const Piece*> latest_piece;
std::atomic<std::size_t> room;  ///< That of the holes, to be read without the lock.
std::atomic<std::size_t> low_mark;
std::atomic<std::size_t> spent_mark;

std::mutex lock;
constinit HoleList holes;
std::size_t size = first_piece.size();  ///< Without what has refilled it.

// These four are called under the lock.

void add_piece(ByteSpan memory) {
  latest_piece = ::new (memory.data()) Piece{latest_piece, memory.size()};
  holes.add(memory.subspan(sizeof(Piece)));
  room = holes.room();
}

void start_once() {
  if (latest_piece == nullptr) add_piece(first_piece);
}

bool try_to_add_piece(std::size_t bytes) {
  bytes = round_up(bytes, HoleList::room_unit) + sizeof(Piece);
  void* memory = ::operator new(bytes, std::nothrow);
  if (memory != nullptr) add_piece({static_cast<std::byte*>(memory), bytes});
  return memory != nullptr;
}

bool try_to_refill(std::size_t mark) {
  while (room < mark) {
    if (!try_to_add_piece(mebibyte)) return false;
  }
  return true;
}

/// What was put into the reserve may stay for good, so a shortage ends by a refill from the heap.
bool stays_below(const std::atomic<std::size_t>& mark) {
  if (room.load(std::memory_order_relaxed) >= mark.load(std::memory_order_relaxed)) return false;
  const std::scoped_lock held(lock);
  return !try_to_refill(mark);
}

bool owns(const void* memory) {
  for (const Piece* piece = latest_piece; piece != nullptr; piece = piece->earlier) {
    if (reinterpret_cast<std::uintptr_t>(memory) - reinterpret_cast<std::uintptr_t>(piece) <
        piece->bytes) {
      return true;
    }
  }
  return false;
}

}  // namespace

void* allocate(std::size_t bytes) {
  if (void* memory = ::operator new(bytes, std::nothrow)) return memory;
  const std::scoped_lock held(lock);
  start_once();
  void* memory = holes.take(bytes);
  if (memory == nullptr) throw std::bad_alloc();
  room = holes.room();
  return memory;
}

void deallocate(void* memory, std::size_t bytes) noexcept {
  if (!owns(memory)) return ::operator delete(memory);
  const std::scoped_lock held(lock);
  holes.add({static_cast<std::byte*>(memory), bytes});
  room = holes.room();
}

void grow_to(std::size_t bytes) {
  const std::scoped_lock held(lock);
  start_once();
  if (bytes > size && try_to_add_piece(bytes - size)) size = bytes;
  low_mark = size / 3 * 2;
  spent_mark = std::max<std::size_t>(size / 8, mebibyte);
}

bool is_low() {
  return stays_below(low_mark);
}

bool is_spent() {
  return stays_below(spent_mark);
}

bool could_allocate(std::size_t bytes) {
  const std::size_t own = room.load(std::memory_order_relaxed);
  if (own >= bytes) return true;
  void* memory = ::operator new(bytes - own, std::nothrow);
  const bool is_there = memory != nullptr;
  ::operator delete(memory);
  return is_there;
}

}  // namespace orrery::reserve

#include "rank/memory/page_check.hpp"

namespace orrery::rank {
namespace {

/// The same where asking locks the address space, which the agent's copies need too.
constexpr std::size_t locking_limit = 256 * kibibyte;

wire::Extent extent_of(ByteView bytes) {
  return {reinterpret_cast<std::uintptr_t>(bytes.data()), bytes.size()};
}

/// Without an answer from the kernel about rights, one page speaks for all of its mapping.
std::optional<bool> touch_each_mapping(ByteView bytes, Use use) {
  // Finding the end of one takes up to 30 system calls.
  constexpr int mapping_limit = 16;
  for (int count = 0; !bytes.empty(); ++count) {
    if (!guarded_touch(bytes.first(1), use)) return false;
    const auto length = ipc::bytes_in_first_mapping(extent_of(bytes));
    if (!length || count == mapping_limit) return std::nullopt;
    bytes = bytes.subspan(*length);
  }
  return true;
}

}  // namespace

bool is_mapped(const ipc::MemoryMap& map, ByteView bytes, Use use) {
  if (bytes.size() <= touching_limit) return is_usable(bytes, use);
  if (is_packed(bytes.data())) {
    // The memory between the blocks need not be mapped, so only a yes settles it.
    const ByteView hull = hull_of(bytes);
    if (hull.empty()) return false;
    auto answer = map.ask(extent_of(hull), use);
    if (!answer && bytes.size() > 256 * kibibyte) answer = map.look_up(extent_of(hull), use);
    return answer.value_or(false) || touch_blocks(bytes, use);
  }
  if (!is_plausible(bytes)) return false;
  if (const auto answer = map.ask(extent_of(bytes), use)) return *answer;
  guard_watch.note_buffer();
  if (bytes.size() <= locking_limit) return guarded_touch(bytes, use);
  if (const auto answer = touch_each_mapping(bytes, use)) return *answer;
  if (const auto answer = map.look_up(extent_of(bytes), use)) {
    // An emulator's list is a copy from the time of its opening.
    return *answer ||
           ipc::MemoryMap::of_this_process().look_up(extent_of(bytes), use).value_or(false);
  }
  return guarded_touch(bytes.last(1), use);
}

/// A file's pages end once in each mapping, so the last byte there speaks for the rest.
bool is_backed(const ipc::MemoryMap& map, ByteView bytes, Use use) {
  if (bytes.size() <= touching_limit) return is_usable(bytes, use);
  if (!is_plausible(bytes)) return false;
  guard_watch.note_buffer();
  while (!bytes.empty()) {
    auto length = map.ask_for_first_mapping(extent_of(bytes), use);
    if (!length && bytes.size() > locking_limit) {
      if (!guarded_touch(bytes.first(1), use)) return false;
      length = ipc::bytes_in_first_mapping(extent_of(bytes));
    }
    if (!length) return guarded_touch(bytes, use);
    if (*length == 0 || !guarded_touch(bytes.first(*length).last(1), Use::read)) return false;
    bytes = bytes.subspan(*length);
  }
  return true;
}

}  // namespace orrery::rank

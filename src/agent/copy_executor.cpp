#include "agent/copy_executor.hpp"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <thread>

namespace orrery::agent {
namespace {

using core::Copy;

constexpr std::size_t usual_batch = 64;
/// Nothing tells the engine that another agent has freed a word, so it would ask again only at its
/// next tick. Such a word is usually free within microseconds.
constexpr int retries_per_batch = 3;
constexpr Duration retry_interval = 5us;

/// The copies are all reads, or all writes.
void transfer(std::span<Copy> copies, const ipc::RankMemory& memory) {
  absl::InlinedVector<ipc::RankMemory::Piece, usual_batch> pieces;
  for (const Copy& copy : copies) pieces.push_back({copy.address, copy.bytes});
  memory.copy_all(pieces,
                  copies.front().kind == Copy::Kind::read ? ipc::Use::read : ipc::Use::write);
  for (std::size_t index = 0; index < copies.size(); ++index)
    copies[index].outcome = pieces[index].copied ? Copy::Outcome::done : Copy::Outcome::failed;
}

/// The shortest stretch that covers them all.
wire::Extent hull_of(std::span<const Copy> copies) {
  std::uint64_t start = UINT64_MAX;
  std::uint64_t end = 0;
  for (const Copy& copy : copies) {
    const std::uint64_t length =
        copy.kind == Copy::Kind::update ? copy.atomic.word.length : copy.bytes.size();
    start = std::min(start, copy.address);
    end = std::max({end, copy.address, copy.address + length});
  }
  return {start, end - start};
}

/// `view` is the agent's own of the word, or null.
Copy::Outcome read_and_write(Copy& copy, const ipc::RankMemory& memory, std::byte* view) {
  const std::uint64_t address = copy.atomic.word.address;
  const auto read = [&](ByteSpan into) {
    if (view == nullptr) return memory.read(address, into);
    copy_bytes(into.data(), {view, into.size()});
    return true;
  };
  const auto write = [&](ByteView bytes) {
    if (view == nullptr) return memory.write(address, bytes);
    copy_bytes(view, bytes);
    return true;
  };
  return copy.atomic.apply(copy.found, read, write) ? Copy::Outcome::done : Copy::Outcome::failed;
}

}  // namespace

void CopyExecutor::execute(std::span<Copy> copies, const ipc::RankMemory& memory) {
  if (execute_in_arena(copies, memory)) return;
  int retries = retries_per_batch;
  for (auto next = copies.begin(); next != copies.end();) {
    if (next->kind == Copy::Kind::update) {
      next->outcome = update_patiently(*next, memory, retries);
      ++next;
      continue;
    }
    const auto end =
        std::find_if(next, copies.end(), [&](const Copy& copy) { return copy.kind != next->kind; });
    transfer({next, end}, memory);
    next = end;
  }
  if (std::ranges::count(copies, Copy::Outcome::failed, &Copy::outcome) > 0)
    std::ignore = memory.is_gone();
}

bool CopyExecutor::execute_in_arena(std::span<Copy> copies, const ipc::RankMemory& memory) {
  const wire::Extent hull = hull_of(copies);
  std::byte* view = memory.shared_by_query(hull);
  if (view == nullptr) return false;
  const auto copy_all = [&] {
    for (Copy& copy : copies)
      copy.outcome = copy_directly(copy, memory, view + (copy.address - hull.address));
    return Copy::Outcome::done;
  };
  const bool has_atomics = std::ranges::count(copies, Copy::Kind::update, &Copy::kind) > 0;
  return (has_atomics ? locks_.with_lock_in_arena(memory, hull, copy_all) : copy_all()) ==
         Copy::Outcome::done;
}

Copy::Outcome CopyExecutor::copy_directly(Copy& copy, const ipc::RankMemory& memory,
                                          std::byte* view) {
  switch (copy.kind) {
    case Copy::Kind::read: copy_bytes(copy.bytes.data(), {view, copy.bytes.size()}); break;
    case Copy::Kind::write: copy_bytes(view, copy.bytes); break;
    case Copy::Kind::update: return update(copy, memory, view);
  }
  return Copy::Outcome::done;
}

Copy::Outcome CopyExecutor::update_patiently(Copy& copy, const ipc::RankMemory& memory,
                                             int& retries) {
  for (;; --retries, std::this_thread::sleep_for(retry_interval)) {
    const Copy::Outcome outcome = update(copy, memory, nullptr);
    if (outcome != Copy::Outcome::busy || retries == 0) return outcome;
  }
}

Copy::Outcome CopyExecutor::update(Copy& copy, const ipc::RankMemory& memory, std::byte* view) {
  // An atomic of four bytes overlaps one of eight.
  const std::uint64_t word =
      copy.atomic.word.address / sizeof(std::uint64_t) * sizeof(std::uint64_t);
  const ipc::FilePlace place =
      view != nullptr ? ipc::FilePlace{memory.arena_file()} : memory.ask_for_place(word);
  const auto apply = [&] { return read_and_write(copy, memory, view); };
  Copy::Outcome outcome = Copy::Outcome::busy;
  if (begin_update({&memory, word, place.inode, memory.process()}))
    outcome = view != nullptr ? apply() : locks_.with_lock(memory, word, place, apply);
  end_update(memory);
  return outcome;
}

/// The other rank may be stuck, so only this word's own process is asked about its mappings.
bool CopyExecutor::begin_update(const Word& word) {
  std::unique_lock lock(mutex_);
  const std::vector<Word> earlier = updating_;
  updating_.push_back(word);
  lock.unlock();
  return std::ranges::none_of(earlier, [&](const Word& other) {
    if (other.process == word.process && other.address == word.address) return true;
    return other.address % page_bytes == word.address % page_bytes &&
           word.memory->may_share(word.address, other.file);
  });
}

void CopyExecutor::end_update(const ipc::RankMemory& memory) {
  const std::lock_guard lock(mutex_);
  std::erase_if(updating_, [&](const Word& word) { return word.memory == &memory; });
}

}  // namespace orrery::agent

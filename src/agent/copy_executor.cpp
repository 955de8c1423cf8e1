#include "agent/copy_executor.hpp"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace orrery::agent {
namespace {

using core::Copy;

constexpr std::size_t usual_batch = 64;

/// The copies are all reads, or all writes.
void transfer(std::span<Copy> copies, const ipc::RankMemory& memory) {
  absl::InlinedVector<ipc::RankMemory::Piece, usual_batch> pieces;
  for (const Copy& copy : copies) pieces.push_back({copy.address, copy.bytes});
  memory.copy_all(pieces,
                  copies.front().kind == Copy::Kind::read ? ipc::Use::read : ipc::Use::write);
  for (std::size_t index = 0; index < copies.size(); ++index)
    copies[index].outcome = pieces[index].copied ? Copy::Outcome::done : Copy::Outcome::failed;
}

}  // namespace

void CopyExecutor::execute(std::span<Copy> copies, const ipc::RankMemory& memory) {
  for (auto next = copies.begin(); next != copies.end();) {
    if (next->kind == Copy::Kind::update) {
      next->outcome = update(*next, memory);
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

Copy::Outcome CopyExecutor::update(Copy& copy, const ipc::RankMemory& memory) {
  const std::uint64_t address = copy.atomic.word.address;
  // An atomic of four bytes overlaps one of eight.
  const std::uint64_t word = address / sizeof(std::uint64_t) * sizeof(std::uint64_t);
  Copy::Outcome outcome = Copy::Outcome::busy;
  if (begin_update({&memory, word, memory.file_at(address), memory.process()})) {
    const bool applied = copy.atomic.apply(
        copy.found, [&](ByteSpan into) { return memory.read(address, into); },
        [&](ByteView bytes) { return memory.write(address, bytes); });
    outcome = applied ? Copy::Outcome::done : Copy::Outcome::failed;
  }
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

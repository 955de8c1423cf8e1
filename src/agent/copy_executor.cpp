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

}  // namespace

void CopyExecutor::execute(std::span<Copy> copies, const ipc::RankMemory& memory) {
  const wire::Extent hull = hull_of(copies);
  if (std::byte* view = memory.shared_by_query(hull)) {
    for (Copy& copy : copies)
      copy.outcome = copy_directly(copy, memory, view + (copy.address - hull.address));
    return;
  }
  for (auto next = copies.begin(); next != copies.end();) {
    if (next->kind == Copy::Kind::update) {
      next->outcome = update(*next, memory, nullptr);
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

Copy::Outcome CopyExecutor::copy_directly(Copy& copy, const ipc::RankMemory& memory,
                                          std::byte* view) {
  switch (copy.kind) {
    case Copy::Kind::read: copy_bytes(copy.bytes.data(), {view, copy.bytes.size()}); break;
    case Copy::Kind::write: copy_bytes(view, copy.bytes); break;
    case Copy::Kind::update: return update(copy, memory, view);
  }
  return Copy::Outcome::done;
}

Copy::Outcome CopyExecutor::update(Copy& copy, const ipc::RankMemory& memory, std::byte* view) {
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
  // An atomic of four bytes overlaps one of eight.
  const std::uint64_t word = address / sizeof(std::uint64_t) * sizeof(std::uint64_t);
  const std::uint64_t file = view != nullptr ? memory.arena_file() : memory.file_at(address);
  Copy::Outcome outcome = Copy::Outcome::busy;
  if (begin_update({&memory, word, file, memory.process()})) {
    outcome =
        copy.atomic.apply(copy.found, read, write) ? Copy::Outcome::done : Copy::Outcome::failed;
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

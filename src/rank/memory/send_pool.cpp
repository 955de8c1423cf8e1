#include "rank/memory/send_pool.hpp"

#include <sys/mman.h>

#include <algorithm>

#include "base/invariant.hpp"
#include "wire/commands.hpp"
#include "wire/direct_protocol.hpp"

namespace orrery::rank {
namespace {

/// A longer block would leave the caches, so the agent's single copy is no slower than two.
constexpr std::size_t longest_for_neighbours = 4 * mebibyte;

/// Longer messages go eagerly only on an idle link, so they are copied only by an idle sender.
constexpr std::size_t usual_eager_limit = 64 * kibibyte;
constexpr std::size_t idle_sender_bytes = 512 * kibibyte;

}  // namespace

/// Under a limit on address space, the agent must still be able to map the pools of all its ranks.
Outcome<SendPool> SendPool::create(std::size_t length) {
  for (length = std::min(length, address_space_limit() / 512);; length /= 2) {
    auto file = create_shared_memory("orrery-send-pool", round_up(length, step_bytes));
    auto mapping = file.and_then(Mapping::reserve_for);
    if (!mapping && length > step_bytes) continue;
    if (!mapping) return tl::unexpected(mapping.error());
    SendPool pool(std::move(*file), std::move(*mapping));
    if (!pool.grow()) return system_failure("open the send pool");
    pool.take_chunks(chunk_bytes);
    return pool;
  }
}

SendPool::SendPool(Descriptor file, Mapping mapping)
    : file_(std::move(file)), mapping_(std::move(mapping)) {
  ::madvise(mapping_.bytes().data(), bytes().size(), MADV_DONTFORK);
  users_.reserve(bytes().size() / chunk_bytes);
}

bool SendPool::wants(std::size_t length, Protocol wish, bool may_go_directly) const {
  if (length == 0 || length > (may_go_directly ? wire::direct_payload_limit : wire::payload_limit))
    return false;
  if (wish != Protocol::automatic) return wish == Protocol::eager && length <= wire::payload_limit;
  if (length <= wire::inline_limit) return true;
  return used_chunks_ * chunk_bytes - neighbours_bytes_ <
         (length <= usual_eager_limit || may_go_directly ? bytes().size() / 4 : idle_sender_bytes);
}

void SendPool::give_back(ByteView copy) {
  const std::size_t first = chunk_of(copy);
  for (std::size_t chunk = first; (chunk - first) * chunk_bytes < copy.size(); ++chunk)
    leave_chunk(chunk);
  // A sender that waits for each message keeps using the same few lines of the cache.
  if (users_[chunk_] == 1) filled_bytes_ = 0;
}

ByteSpan SendPool::take_for_neighbours(std::size_t length) {
  const std::size_t total = neighbours_bytes_ + round_up(length, chunk_bytes);
  if (length > longest_for_neighbours || total > bytes().size() / 4) return {};
  ByteSpan block = take_chunks(length);
  while (block.empty() && grow()) block = take_chunks(length);
  if (!block.empty()) neighbours_bytes_ = total;
  return block;
}

void SendPool::give_back_from_neighbours(ByteView block) {
  neighbours_bytes_ -= round_up(block.size(), chunk_bytes);
  give_back(block);
}

bool SendPool::grow() {
  const ByteSpan rest = mapping_.bytes().subspan(users_.size() * chunk_bytes);
  if (rest.empty() || ::mprotect(rest.data(), step_bytes, PROT_READ | PROT_WRITE) != 0)
    return false;
  users_.resize(users_.size() + step_bytes / chunk_bytes);
  return true;
}

/// Goes on to a fresh chunk, if there is one and a copy of that length would fit.
bool SendPool::open_chunk(std::size_t length) {
  if (length > chunk_bytes) return false;
  const ByteSpan fresh = take_chunks(chunk_bytes);
  if (fresh.empty()) return false;
  leave_chunk(std::exchange(chunk_, chunk_of(fresh)));
  filled_bytes_ = 0;
  return true;
}

ByteSpan SendPool::take_chunks(std::size_t length) {
  const std::size_t count = round_up(length, chunk_bytes) / chunk_bytes;
  while (lowest_free_ < users_.size() && users_[lowest_free_] != 0) ++lowest_free_;
  const auto run = std::ranges::search_n(std::span{users_}.subspan(lowest_free_),
                                         static_cast<std::ptrdiff_t>(count), 0);
  if (run.empty()) return {};
  std::ranges::fill(run, 1);
  used_chunks_ += count;
  return mapping_.bytes().subspan((&run.front() - users_.data()) * chunk_bytes, length);
}

void SendPool::leave_chunk(std::size_t chunk) {
  ORRERY_INVARIANT(chunk < users_.size() && users_[chunk] > 0);
  if (--users_[chunk] > 0) return;
  --used_chunks_;
  lowest_free_ = std::min(lowest_free_, chunk);
}

}  // namespace orrery::rank

// The two patterns of messages that the simulation needs.
#pragma once

#include <cstring>
#include <orrery/orrery.hpp>
#include <stdexcept>
#include <vector>

namespace galaxy {

/// Any failure ends the present attempt. `main` catches it, and goes on with the next generation.
template <typename Value>
Value must(orrery::Result<Value> result) {
  if (!result) throw std::runtime_error(result.error().message());
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

/// Sends `items_for(rank)` to each rank for which there are any, and returns what was sent here, in
/// the order of the senders' ranks. Every rank must call it.
template <typename Item>
std::vector<Item> exchange(const orrery::Group& world, const auto& items_for) {
  std::vector<orrery::Parcel> outgoing;
  for (orrery::Rank to; to.value < world.size(); ++to.value) {
    const std::span<const Item> items = items_for(to);
    if (!items.empty()) outgoing.push_back({to, std::as_bytes(items)});
  }
  std::vector<orrery::ReceivedParcel> incoming;
  must(world.start_sparse_exchange(outgoing, incoming).wait());

  std::vector<Item> received;
  for (const auto& [source, bytes] : incoming) {
    const std::size_t held = received.size();
    received.resize(held + bytes.size() / sizeof(Item));
    std::memcpy(&received[held], bytes.data(), bytes.size());
  }
  return received;
}

/// Every rank's items, in the order of the ranks.
template <typename Item>
std::vector<Item> gather_everywhere(const orrery::Group& world, std::span<const Item> own) {
  const std::size_t own_length = own.size_bytes();
  std::vector<std::size_t> lengths(world.size());
  must(world.allgather(std::span{&own_length, 1}, std::span{lengths}));
  std::vector<orrery::Part> parts(world.size());
  std::size_t total = 0;
  for (int rank = 0; rank < world.size(); total += lengths[rank++])
    parts[rank] = {total, lengths[rank]};
  std::vector<Item> all(total / sizeof(Item));
  must(world.start_allgather(own, {std::span{all}, parts}).wait());
  return all;
}

}  // namespace galaxy

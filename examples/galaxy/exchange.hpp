// The one pattern of messages that the simulation needs.
#pragma once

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

/// Sends `items_for(rank)` to each rank, and returns what they sent here, in the order of their
/// ranks. Every rank must call it. Messages match in order, so one tag does for all exchanges.
template <typename Item>
std::vector<Item> exchange(const orrery::Group& world, const auto& items_for) {
  constexpr orrery::Tag tag{1};
  std::vector<Item> received;
  std::vector<orrery::Request> requests;
  requests.reserve(2 * world.size());
  for (orrery::Rank to; to.value < world.size(); ++to.value) {
    requests.push_back(world.send(to, tag, std::span<const Item>(items_for(to))));
  }

  // A claim tells a message's length before there is a buffer for it.
  std::vector<orrery::Claim> claims;
  std::size_t length = 0;
  for (orrery::Rank from; from.value < world.size(); ++from.value) {
    claims.push_back(must(world.claim(from, tag, orrery::forever)));
    length += claims.back().message().length;
  }
  received.resize(length / sizeof(Item));
  std::span<Item> rest{received};
  for (orrery::Claim& claim : claims) {
    const std::size_t count = claim.message().length / sizeof(Item);
    requests.push_back(std::move(claim).receive(rest.first(count)));
    rest = rest.subspan(count);
  }
  must(orrery::wait_all(requests));
  return received;
}

}  // namespace galaxy

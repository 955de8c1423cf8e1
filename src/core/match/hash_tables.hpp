// Hash tables that can grow when the heap has run dry, like the containers of base/reserve.hpp.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/reserve.hpp"

namespace orrery::reserve {

template <typename Key, typename Value>
using HashMap = absl::flat_hash_map<Key, Value, absl::Hash<Key>, std::equal_to<Key>,
                                    Allocator<std::pair<const Key, Value>>>;
template <typename Key>
using HashSet = absl::flat_hash_set<Key, absl::Hash<Key>, std::equal_to<Key>, Allocator<Key>>;

}  // namespace orrery::reserve

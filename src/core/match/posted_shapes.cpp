#include "core/match/posted_shapes.hpp"

#include <algorithm>

namespace orrery::core {
namespace {

/// So many are cheaper to walk than to index.
constexpr std::size_t few = 8;

}  // namespace

void PostedShapes::add(const Pattern& pattern, std::uint64_t order) {
  if (Use* use = find(pattern.shape())) {
    use->common_bits &= ~(use->sample.value ^ pattern.tag.value);
    ++use->receives;
    return;
  }
  uses_.push_back({pattern.shape(), pattern.tag, ~pattern.ignore, order, 1});
  if (places_.empty()) return index();
  places_.emplace(key_of(pattern.shape()), uses_.size() - 1);
}

void PostedShapes::remove(const Shape& shape) {
  if (--find(shape)->receives > 0) return;
  if (!places_.empty()) places_.erase(key_of(shape));
  if (2 * ++unused_ > uses_.size()) {
    std::erase_if(uses_, [](const Use& use) { return use.receives == 0; });
    first_ = unused_ = 0;
    return index();
  }
  while (uses_[first_].receives == 0) ++first_;
}

PostedShapes::Use* PostedShapes::find(const Shape& shape) {
  if (!places_.empty()) {
    const auto found = places_.find(key_of(shape));
    return found != places_.end() ? &uses_[found->second] : nullptr;
  }
  const auto found = std::ranges::find_if(
      uses_, [&](const Use& use) { return use.shape == shape && use.receives > 0; });
  return found != uses_.end() ? &*found : nullptr;
}

void PostedShapes::index() {
  if (!places_.empty()) places_.clear();
  if (uses_.size() <= few) return;
  for (std::size_t at = 0; at < uses_.size(); ++at) {
    if (uses_[at].receives > 0) places_.emplace(key_of(uses_[at].shape), at);
  }
}

}  // namespace orrery::core

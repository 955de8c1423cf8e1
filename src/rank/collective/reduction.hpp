#pragma once

#include "base/bytes.hpp"
#include "orrery/orrery.hpp"

namespace orrery::rank {

/// 0 if there is no such element.
std::size_t width_of(Element element);

/// Combines two arrays element by element into `result`, which may be either of them. Members that
/// pass the same `lower` and `upper` get the same bits, also for NaNs and zeroes of both signs.
/// Sums of integers wrap.
void reduce(Element element, Reduction reduction, ByteView lower, ByteView upper, ByteSpan result);

}  // namespace orrery::rank

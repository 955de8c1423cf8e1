// What a rank still hears of its agent while it has no memory to read its reports in their order.
#pragma once

#include "wire/pair_protocol.hpp"

namespace orrery::wire {

/// Leads the copy of a record that waits for room in the report ring.
struct Preview {
  std::uint64_t position = 0;  ///< Where that record is going to start.
};

/// Whether a request that the agent has been given may need this record to end. Such a record takes
/// no memory.
inline bool has_preview(ByteView record) {
  const auto kind = static_cast<ReportKind>(record.front());
  if (kind != ReportKind::pair)
    return kind == ReportKind::completion || kind == ReportKind::payload;
  const PairEvent event = take<PairNotice>(record).value().event;
  return event == PairEvent::pull || event == PairEvent::push;
}

}  // namespace orrery::wire

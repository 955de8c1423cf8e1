// The notice that tells of one run of further endpoints which have left.
#pragma once

#include "core/membership/slot_runs.hpp"
#include "wire/heartbeats.hpp"

namespace orrery::core {

inline wire::Notice notice_of_tenure(SlotRange range, std::uint16_t tenure,
                                     const wire::AgentId& subject) {
  return {wire::NoticeKind::ended_tenures, 0, tenure,
          std::uint32_t{range.last.value} << 16 | range.first.value, subject};
}

}  // namespace orrery::core

#include "core/message/late_reads.hpp"

namespace orrery::core {

bool LateReads::read(PoolIndex operation, SessionId session, std::uint64_t address, ByteSpan into) {
  if (const auto found = reads_.find(operation); found != reads_.end()) {
    const Read& late = found->second;
    if (late.state != State::succeeded) return false;
    const bool is_same = late.memory.address == address && late.memory.length == into.size();
    if (is_same) copy_bytes(into.data(), late.bytes);
    reads_.erase(found);
    if (is_same) return true;
  }
  const bool was_held_up = host_.is_held_up(session);
  if (host_.read(session, address, into)) return true;
  if (!was_held_up && host_.is_held_up(session))
    reads_.emplace(operation, Read{session, {address, into.size()}});
  return false;
}

void LateReads::holdup_ended(SessionId session, bool succeeded, ByteView bytes) {
  for (auto& [operation, late] : reads_) {
    if (late.session != session || late.state != State::under_way) continue;
    late.state = succeeded ? State::succeeded : State::failed;
    if (succeeded) late.bytes.assign(bytes.begin(), bytes.end());
  }
}

}  // namespace orrery::core

#include "sim/world/operation.hpp"

#include "sim/world/agent.hpp"

using orrery::sim::Operation;
using Output = fmt::format_context::iterator;

namespace {

/// The word at `index` in a list of words that each end with a space.
template <typename Index>
std::string_view word(std::string_view words, Index index) {
  for (int skipped = 0; skipped < static_cast<int>(index); ++skipped) {
    words.remove_prefix(words.find(' ') + 1);
  }
  return words.substr(0, words.find(' '));
}

std::string_view verb(const Operation& operation) {
  if (operation.kind == Operation::Kind::receive) {
    return word("receive peek claim ", operation.receive_mode);
  }
  if (operation.kind == Operation::Kind::access) {
    return word("read write fetch_add swap compare_swap ", operation.access_mode);
  }
  return word("send - receive_claimed - expose withdraw resolve statistics leave ", operation.kind);
}

}  // namespace

Output fmt::formatter<orrery::wire::PeerId>::format(orrery::wire::PeerId peer,
                                                    format_context& context) const {
  if (peer == orrery::wire::any_peer) return fmt::format_to(context.out(), "any");
  return fmt::format_to(context.out(), "{}.{}", peer.machine.value, peer.slot.value);
}

Output fmt::formatter<orrery::Cause>::format(orrery::Cause cause, format_context& context) const {
  constexpr std::string_view names =
      "success bad_argument bad_setting bad_rank bad_buffer bad_key out_of_bounds access_denied "
      "truncated cancelled timed_out no_message try_again pin_limit envelope_limit "
      "message_withdrawn peer_left peer_died peer_stopped peer_unreachable peer_returned "
      "self_stopped agent_lost group_broken closed system ";
  return fmt::format_to(context.out(), "{}", word(names, cause));
}

Output fmt::formatter<orrery::sim::Process>::format(const orrery::sim::Process& process,
                                                    format_context& context) const {
  return fmt::format_to(context.out(), "[{}.{} p{}]", process.agent().site(),
                        process.id().slot.value, process.number());
}

Output fmt::formatter<Operation>::format(const Operation& operation,
                                         format_context& context) const {
  return fmt::format_to(context.out(), "{} #{} {}(peer {}, context {}, tag {:x}/{:x}, {} B{}{})",
                        *operation.owner, operation.number, verb(operation), operation.peer,
                        operation.context.value, operation.tag.value, operation.ignore,
                        operation.buffer.length, operation.synchronous ? ", synchronous" : "",
                        operation.unmapped ? ", unmapped" : "");
}

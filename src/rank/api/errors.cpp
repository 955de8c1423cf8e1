// Names for the public enumerations, and errors put into words.
#include "rank/api/errors.hpp"

#include <fmt/format.h>

namespace orrery {
namespace {

struct Wording {
  const char* name;
  const char* explanation;
};

Wording wording(Cause cause) {
  switch (cause) {
    case Cause::none: return {"none", "nothing went wrong"};
    case Cause::bad_argument: return {"bad_argument", "an argument is not valid"};
    case Cause::bad_setting: return {"bad_setting", "a setting is not valid"};
    case Cause::bad_rank: return {"bad_rank", "the group has no such rank"};
    case Cause::bad_buffer: return {"bad_buffer", "a buffer is not mapped with the rights needed"};
    case Cause::bad_key: return {"bad_key", "the key is forged, withdrawn or out of date"};
    case Cause::out_of_bounds: return {"out_of_bounds", "it reaches outside the region"};
    case Cause::access_denied: return {"access_denied", "the key lacks the right"};
    case Cause::truncated: return {"truncated", "the message is longer than the buffer"};
    case Cause::cancelled: return {"cancelled", "it was cancelled"};
    case Cause::timed_out: return {"timed_out", "the wait timed out, and the operation goes on"};
    case Cause::no_message: return {"no_message", "no message matches"};
    case Cause::try_again: return {"try_again", "a budget is used up, so try again"};
    case Cause::pin_limit: return {"pin_limit", "it would pass the setting ORRERY_PINNED_BYTES"};
    case Cause::envelope_limit:
      return {"envelope_limit", "the setting ORRERY_ENVELOPE_LIMIT holds back its senders"};
    case Cause::message_withdrawn: return {"message_withdrawn", "the sender withdrew the message"};
    case Cause::peer_left: return {"peer_left", "the peer left"};
    case Cause::peer_died: return {"peer_died", "the peer died"};
    case Cause::peer_stopped: return {"peer_stopped", "its process has not run for a whole lease"};
    case Cause::peer_unreachable: return {"peer_unreachable", "its machine cannot be reached"};
    case Cause::peer_returned:
      return {"peer_returned", "the peer is back, which has not been acknowledged yet"};
    case Cause::self_stopped: return {"self_stopped", "this process did not run for a whole lease"};
    case Cause::agent_lost: return {"agent_lost", "this machine's agent was lost"};
    case Cause::group_broken: return {"group_broken", "the group is broken"};
    case Cause::closed: return {"closed", "this endpoint has left"};
    case Cause::system: return {"system", "the operating system refused"};
  }
  return {"unknown", "the cause is unknown"};
}

/// What links an operation to its peer in a sentence.
const char* preposition(Operation operation) {
  switch (operation) {
    case Operation::send:
    case Operation::write: return "to";
    case Operation::receive:
    case Operation::read: return "from";
    case Operation::probe: return "for";
    case Operation::flush: return "of a send to";
    case Operation::atomic: return "at";
    default: return "with";
  }
}

}  // namespace

std::string Error::message() const try {
  std::string text = name(operation);
  if (peer == any_source) {
    text += fmt::format(" {} any rank", preposition(operation));
  } else if (peer != no_rank) {
    text += fmt::format(" {} rank {}", preposition(operation), peer.value);
  }
  // This cause covers all that can go wrong in reaching an agent, so its own words may mislead.
  if (cause == Cause::system && !detail.empty()) return fmt::format("{} failed: {}", text, detail);
  text += fmt::format(" failed: {}", wording(cause).explanation);
  if (cause == Cause::truncated) text += fmt::format(" (it has {} bytes)", matched.length);
  if (!detail.empty()) text += fmt::format(": {}", detail);
  return text;
} catch (const std::bad_alloc&) {
  // Most names are short enough for a string to hold them without allocating.
  std::string word = rank::detail_of(name(cause));
  return word.empty() ? rank::detail_of(rank::out_of_memory.detail) : std::move(word);
}

const char* name(Cause cause) {
  return wording(cause).name;
}

const char* name(Protocol protocol) {
  switch (protocol) {
    case Protocol::automatic: return "automatic";
    case Protocol::eager: return "eager";
    case Protocol::pull: return "pull";
    case Protocol::pipeline: return "pipeline";
  }
  return "unknown";
}

const char* name(Operation operation) {
  switch (operation) {
    case Operation::join: return "join";
    case Operation::leave: return "leave";
    case Operation::send: return "send";
    case Operation::receive: return "receive";
    case Operation::probe: return "probe";
    case Operation::flush: return "flush";
    case Operation::wait: return "wait";
    case Operation::expose: return "expose";
    case Operation::withdraw: return "withdraw";
    case Operation::allocate: return "allocate";
    case Operation::read: return "read";
    case Operation::write: return "write";
    case Operation::atomic: return "atomic";
    case Operation::group: return "group";
    case Operation::acknowledge: return "acknowledge";
    case Operation::statistics: return "statistics";
    case Operation::barrier: return "barrier";
    case Operation::broadcast: return "broadcast";
    case Operation::allgather: return "allgather";
    case Operation::allreduce: return "allreduce";
    case Operation::reduce: return "reduce";
    case Operation::gather: return "gather";
    case Operation::scatter: return "scatter";
    case Operation::alltoall: return "alltoall";
    case Operation::reduce_scatter: return "reduce_scatter";
    case Operation::scan: return "scan";
    case Operation::exclusive_scan: return "exclusive_scan";
    case Operation::sparse_exchange: return "sparse_exchange";
  }
  return "unknown";
}

}  // namespace orrery

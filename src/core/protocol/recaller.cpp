#include "core/protocol/recaller.hpp"

#include "core/stint.hpp"

namespace orrery::core {
namespace {

/// A sender that has returned goes on sending, whether or not its return has been acknowledged.
std::optional<Envelope> take_recalled_from_set_aside(Endpoint& endpoint, wire::PeerId source,
                                                     const wire::RecallFrame& frame) {
  Estrangement* estrangement = endpoint.estrangement(source);
  if (estrangement == nullptr) return std::nullopt;
  std::vector<Kept>& set_aside = estrangement->set_aside;
  const auto found = std::ranges::find_if(set_aside, [&](const Kept& message) {
    const Envelope& envelope = message.envelope;
    return envelope.ticket == frame.ticket && envelope.at_sender && !envelope.orphaned &&
           !message.claim && message.context == frame.context && envelope.tag == frame.tag;
  });
  if (found == set_aside.end()) return std::nullopt;
  const Envelope envelope = found->envelope;
  set_aside.erase(found);
  return envelope;
}

}  // namespace

bool Recaller::receive(Machine& machine, const wire::RecallFrame& frame) {
  const Recall recall{{machine.id, frame.source}, frame};
  if (directory_.find(recall.source) == nullptr) return false;
  if (!take_step(recall)) waiting_.push_back(recall);
  return true;
}

void Recaller::flush() {
  for (Stint stint(environment_.host); !waiting_.empty() && stint.admits();) {
    if (take_step(waiting_.front())) waiting_.pop_front();
  }
}

void Recaller::abort(const Machine& machine) {
  std::erase_if(waiting_,
                [&](const Recall& recall) { return recall.source.machine == machine.id; });
}

/// A message that has been claimed counts as matched.
bool Recaller::take_step(const Recall& recall) {
  const wire::RecallFrame& frame = recall.frame;
  if (endpoints_.in(frame.target) == nullptr) return true;
  Endpoint& endpoint = *endpoints_.seats()[frame.target.value].endpoint;
  if (const auto queues = endpoint.contexts.find(frame.context);
      queues != endpoint.contexts.end()) {
    UnexpectedQueue& unexpected = queues->second.unexpected;
    const auto found = unexpected.step_towards_recalled(recall.source, frame.ticket);
    if (!found) return false;
    if (*found != no_index && unexpected[*found].tag == frame.tag)
      admission_.drop(endpoint, unexpected.take(*found), Cause::cancelled);
  }
  if (const auto envelope = take_recalled_from_set_aside(endpoint, recall.source, frame))
    admission_.drop(endpoint, *envelope, Cause::cancelled);
  return true;
}

}  // namespace orrery::core

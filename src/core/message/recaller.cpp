#include "core/message/recaller.hpp"

#include <map>
#include <set>

#include "core/batch_limit.hpp"

namespace orrery::core {
namespace {

/// A sender that has returned goes on sending, whether or not its return has been acknowledged.
/// Messages that lack their payloads follow all that have lower sequence numbers.
std::optional<std::size_t> place_of_recalled(const std::vector<Kept>& set_aside,
                                             const wire::RecallFrame& frame) {
  const auto found =
      std::ranges::lower_bound(set_aside, frame.sequence, {}, [](const Kept& message) {
        return message.envelope.orphaned ? wire::SequenceNumber{} : message.envelope.sequence;
      });
  if (found == set_aside.end()) return std::nullopt;
  const Envelope& envelope = found->envelope;
  const bool is_it = envelope.sequence == frame.sequence && envelope.at_sender &&
                     !envelope.orphaned && !found->claim && found->context == frame.context &&
                     envelope.tag == frame.tag;
  return is_it ? std::optional<std::size_t>(found - set_aside.begin()) : std::nullopt;
}

/// Moves each of the others at most once.
void erase_places(std::vector<Kept>& messages, const std::set<std::size_t>& places) {
  const auto at = [&](std::size_t place) {
    return messages.begin() + static_cast<std::ptrdiff_t>(place);
  };
  auto end = at(*places.begin());
  for (auto place = places.begin(); place != places.end();) {
    const auto first = at(*place++ + 1);
    end = std::move(first, place != places.end() ? at(*place) : messages.end(), end);
  }
  messages.erase(end, messages.end());
}

}  // namespace

bool Recaller::receive(Machine& machine, const wire::RecallFrame& frame) {
  const Recall recall{{machine.id, frame.source}, frame};
  if (directory_.find(recall.source) == nullptr) return false;
  if (find_set_aside(recall) || !take_step(recall)) waiting_.push_back(recall);
  return true;
}

void Recaller::flush() {
  if (waiting_.empty()) return;
  drop_set_aside();
  for (BatchLimit batch_limit(environment_.host); !waiting_.empty() && batch_limit.admits();) {
    if (take_step(waiting_.front())) waiting_.pop_front();
  }
}

void Recaller::abort(const Machine& machine) {
  std::erase_if(waiting_,
                [&](const Recall& recall) { return recall.source.machine == machine.id; });
}

std::optional<Recaller::SetAside> Recaller::find_set_aside(const Recall& recall) {
  if (endpoints_.in(recall.frame.target) == nullptr) return std::nullopt;
  Endpoint& endpoint = *endpoints_.seats()[recall.frame.target.value].endpoint;
  Quarantine* quarantine = endpoint.quarantine(recall.source);
  if (quarantine == nullptr) return std::nullopt;
  const auto place = place_of_recalled(quarantine->set_aside, recall.frame);
  if (!place) return std::nullopt;
  return SetAside{&endpoint, &quarantine->set_aside, *place};
}

void Recaller::drop_set_aside() {
  std::map<std::vector<Kept>*, std::set<std::size_t>> dropped;
  std::erase_if(waiting_, [&](const Recall& recall) {
    const auto found = find_set_aside(recall);
    if (found && dropped[found->messages].insert(found->place).second)
      admission_.drop(*found->endpoint, (*found->messages)[found->place].envelope,
                      Cause::cancelled);
    return found.has_value();
  });
  for (const auto& [messages, places] : dropped) erase_places(*messages, places);
}

/// A message that has been claimed counts as matched.
bool Recaller::take_step(const Recall& recall) {
  const wire::RecallFrame& frame = recall.frame;
  if (endpoints_.in(frame.target) == nullptr) return true;
  Endpoint& endpoint = *endpoints_.seats()[frame.target.value].endpoint;
  if (const auto queues = endpoint.contexts.find(frame.context);
      queues != endpoint.contexts.end()) {
    UnexpectedQueue& unexpected = queues->second.unexpected;
    const auto found = unexpected.step_towards_recalled(recall.source, frame.sequence);
    if (!found) return false;
    if (*found != no_index && unexpected[*found].tag == frame.tag)
      admission_.drop(endpoint, unexpected.take(*found), Cause::cancelled);
  }
  return true;
}

}  // namespace orrery::core

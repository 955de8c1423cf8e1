#include "core/message/searcher.hpp"

#include "wire/contexts.hpp"

namespace orrery::core {
namespace {

/// So many searches must have left the stream before more are written.
constexpr std::uint64_t burst = 1024;
constexpr std::size_t requests_in_a_turn = 256;
/// Of one endpoint. Any further cancel takes effect at once.
constexpr std::size_t pending_cancel_limit = 256;
/// A machine that has not looked by then may be paused or cut off.
constexpr std::uint32_t ticks_for_a_cancel = 500ms / tick_interval;

/// A series may be twice as long as a new one would be, so that repeating costs no more than that.
std::uint64_t longest_series(const Endpoint& endpoint) {
  return 2 * endpoint.requests.size() + 1024;
}

/// Those of the machines that may have a message for the pattern.
auto searches_for(Endpoint& endpoint, const Pattern& pattern) {
  auto& all = endpoint.searches.by_machine;
  const auto [first, last] = pattern.any_source() ? std::pair{all.begin(), all.end()}
                                                  : all.equal_range(pattern.source.machine);
  return std::ranges::subrange(first, last);
}

const PostedReceive& posted_as(Endpoint& endpoint, wire::RequestId request) {
  const RequestRecord& record = endpoint.requests[request.value];
  return endpoint.queues(record.context).posted[record.index];
}

/// One that may yet bring the receive a message that was held back when it was posted, or null.
Search* search_awaited_by(Endpoint& endpoint, wire::RequestId request) {
  const std::uint64_t serial = endpoint.searches.serial_of(request);
  for (auto& [machine, search] : searches_for(endpoint, posted_as(endpoint, request).pattern)) {
    if (serial >= search.answered && !search.is_overdue) return &search;
  }
  return nullptr;
}

}  // namespace

void Searcher::begin(Endpoint& endpoint, Machine& machine) {
  if (endpoint.searches.by_machine.try_emplace(machine.id).second)
    begin_series(endpoint, machine.id, *endpoint.searches.find(machine.id));
}

void Searcher::look_for(Endpoint& endpoint, const PostedReceive& receive) {
  endpoint.searches.note_posted(receive.request);
  if (endpoint.searches.by_machine.empty()) return;
  for (auto& [machine, search] : searches_for(endpoint, receive.pattern)) {
    if (search.next_request != no_index) continue;
    search.next_request = receive.request.value;
    list(endpoint, machine);
  }
}

void Searcher::cancel(Endpoint& endpoint, wire::RequestId request) {
  std::vector<PendingCancel>& cancels = endpoint.searches.cancels;
  if (search_awaited_by(endpoint, request) == nullptr) return cancel_at_once(endpoint, request);
  const std::uint64_t serial = endpoint.searches.serial_of(request);
  if (std::ranges::find(cancels, serial, &PendingCancel::serial) != cancels.end()) return;
  if (cancels.size() == pending_cancel_limit) return cancel_at_once(endpoint, request);
  cancels.push_back({.request = request, .serial = serial});
}

/// Nobody polls for a part of a collective.
void Searcher::drop(Endpoint& endpoint, wire::RequestId request) {
  const RequestRecord& record = endpoint.requests[request.value];
  if (record.context.value >= wire::private_contexts ||
      posted_as(endpoint, request).mode != wire::ReceiveMode::take) {
    return cancel_at_once(endpoint, request);
  }
  endpoint.queues(record.context).posted.note_dropped(record.index);
  cancel(endpoint, request);
}

void Searcher::cancel_at_once(Endpoint& endpoint, wire::RequestId request) {
  const RequestRecord& record = endpoint.requests[request.value];
  const PostedReceive receive = endpoint.queues(record.context).posted.take(record.index);
  endpoints_.fail(endpoint, request, Cause::cancelled, receive.pattern.source);
}

template <typename IsDue>
void Searcher::finish_cancels(Endpoint& endpoint, IsDue is_due) {
  std::erase_if(endpoint.searches.cancels, [&](const PendingCancel& cancel) {
    const bool waits =
        endpoint.requests[cancel.request.value].place == RequestRecord::Place::posted &&
        endpoint.searches.serial_of(cancel.request) == cancel.serial;
    if (waits && !is_due(cancel)) return false;
    if (waits) cancel_at_once(endpoint, cancel.request);
    return true;
  });
}

void Searcher::finish_cancels_before(Endpoint& endpoint, Context context,
                                     const Envelope& envelope) {
  finish_cancels(endpoint, [&](const PendingCancel& cancel) {
    if (endpoint.requests[cancel.request.value].context != context) return false;
    const PostedReceive& receive = posted_as(endpoint, cancel.request);
    return receive.mode == wire::ReceiveMode::take &&
           receive.pattern.accepts(envelope.source, envelope.tag);
  });
}

void Searcher::finish_all_cancels(Endpoint& endpoint) {
  finish_cancels(endpoint, [](const PendingCancel&) { return true; });
}

void Searcher::tick(Endpoint& endpoint) {
  for (PendingCancel& cancel : endpoint.searches.cancels) ++cancel.ticks;
  finish_cancels(endpoint, [&](const PendingCancel& cancel) {
    while (Search* search = search_awaited_by(endpoint, cancel.request)) {
      if (cancel.ticks < ticks_for_a_cancel) return false;
      search->is_overdue = true;
    }
    return true;
  });
}

bool Searcher::covers(Endpoint& endpoint, wire::MachineId machine, const PostedReceive& receive) {
  const Search* search = endpoint.searches.find(machine);
  return search != nullptr && endpoint.searches.serial_of(receive.request) < search->covers;
}

void Searcher::note_bypass(Endpoint& endpoint, Context context, const Envelope& envelope) {
  const wire::PeerId source = envelope.source;
  const Search* search = endpoint.searches.find(source.machine);
  if (search == nullptr) return;
  const PostedQueue& posted = endpoint.queues(context).posted;
  const PoolIndex found = posted.find(source, envelope.tag);
  if (found == no_index || !covers(endpoint, source.machine, posted[found])) return;
  if (!search->shunned.contains(source.slot) || !posted[found].pattern.any_source())
    look_again(endpoint, source.machine);
}

void Searcher::stop_shunning(Endpoint& endpoint, wire::PeerId source) {
  // No receive could have matched that source's messages at the time of its cancel.
  finish_cancels(endpoint, [&](const PendingCancel& cancel) {
    return posted_as(endpoint, cancel.request).mode == wire::ReceiveMode::take;
  });
  const Search* search = endpoint.searches.find(source.machine);
  if (search != nullptr && search->shunned.contains(source.slot))
    look_again(endpoint, source.machine);
}

void Searcher::look_again(Endpoint& endpoint, wire::MachineId machine) {
  Search* search = endpoint.searches.find(machine);
  if (search == nullptr) return;
  search->distrust();
  search->shunned.clear();
  for (auto next = endpoint.quarantined.lower_bound({machine, {}});
       next != endpoint.quarantined.end() && next->first.machine == machine; ++next) {
    search->shunned.insert(next->first.slot);
  }
  begin_series(endpoint, machine, *search);
}

bool Searcher::receive(Machine& machine, const wire::PassFrame& frame) {
  if (directory_.find({directory_.self().id, frame.target}) == nullptr) return false;
  Endpoint* endpoint = endpoint_in(frame.target);
  Search* search = endpoint != nullptr ? endpoint->searches.find(machine.id) : nullptr;
  if (search == nullptr) return true;
  if (frame.resumes != 0) endpoint->held.erase(machine.id);
  search->covers = frame.series >= search->first_trusted_series ? frame.covers : 0;
  search->is_overdue = false;
  if (frame.is_complete != 0) search->answered = std::max(search->answered, search->covers);
  if (frame.ends != 0 && !endpoint->held.contains(machine.id)) {
    endpoint->searches.end(machine.id);
  } else if (frame.ends != 0 || frame.asks_for_series != 0) {
    look_again(*endpoint, machine.id);
  }
  finish_cancels(*endpoint, [&](const PendingCancel& cancel) {
    return search_awaited_by(*endpoint, cancel.request) == nullptr;
  });
  return true;
}

void Searcher::flush() {
  // Those whose streams are full get no further in this round.
  for (std::size_t stuck = 0; stuck < behind_.size() && !effort_.is_spent();) {
    const auto [slot, machine] = behind_.front();
    behind_.pop_front();
    Endpoint* endpoint = endpoint_in(slot);
    if (endpoint == nullptr || !endpoint->searches.behind.contains(machine)) continue;
    Search& search = *endpoint->searches.find(machine);
    stuck = tell_some(*endpoint, directory_[machine], search) ? 0 : stuck + 1;
    if (search.next_request == no_index) {
      endpoint->searches.behind.erase(machine);
      stuck = 0;
    } else {
      behind_.emplace_back(slot, machine);
    }
  }
}

Endpoint* Searcher::endpoint_in(wire::Slot slot) {
  return endpoints_.in(slot) != nullptr ? endpoints_.seats()[slot.value].endpoint.get() : nullptr;
}

void Searcher::begin_series(Endpoint& endpoint, wire::MachineId machine, Search& search) {
  const auto tell = [&](wire::SearchStep step, wire::Slot source, std::uint64_t serial) {
    links_.reply(directory_[machine],
                 wire::SearchFrame{
                     .step = step, .source = source, .target = endpoint.id.slot, .serial = serial});
  };
  tell(wire::SearchStep::begin, {}, ++search.series);
  for (const wire::Slot source : search.shunned) tell(wire::SearchStep::shun, source, 0);
  search.told_in_series = 0;
  search.next_request = endpoint.searches.oldest_request();
  list(endpoint, machine);
}

void Searcher::list(Endpoint& endpoint, wire::MachineId machine) {
  if (endpoint.searches.behind.insert(machine).second)
    behind_.emplace_back(endpoint.id.slot, machine);
}

/// False if the stream is full.
bool Searcher::tell_some(Endpoint& endpoint, Machine& machine, Search& search) {
  const Stream& stream = machine.link.stream;
  if (search.told_in_burst >= burst) {
    if (stream.end() - stream.unsent().size() < search.burst_end) return false;
    search.told_in_burst = 0;
  }
  for (std::size_t left = requests_in_a_turn; left > 0 && search.next_request != no_index; --left)
    tell_next(endpoint, machine, search);
  search.burst_end = stream.end();
  if (search.told_in_series > longest_series(endpoint)) begin_series(endpoint, machine.id, search);
  return true;
}

void Searcher::tell_next(Endpoint& endpoint, Machine& machine, Search& search) {
  effort_.spend();
  const wire::RequestId request{search.next_request};
  search.next_request = endpoint.searches.request_after(request.value);
  const RequestRecord& record = endpoint.requests[request.value];
  if (record.place != RequestRecord::Place::posted) return;
  const PostedReceive& receive = posted_as(endpoint, request);
  const Pattern& pattern = receive.pattern;
  if (!pattern.any_source() && pattern.source.machine != machine.id) return;
  // Many machines may have a message for a wildcard, and all but one would send theirs in vain.
  const bool with_payload = receive.mode == wire::ReceiveMode::take && !pattern.any_source();
  links_.reply(machine, wire::SearchFrame{.step = wire::SearchStep::pattern,
                                          .with_payload = with_payload,
                                          .source = pattern.source.slot,
                                          .target = endpoint.id.slot,
                                          .context = record.context,
                                          .tag = pattern.tag,
                                          .ignore = pattern.ignore,
                                          .serial = endpoint.searches.serial_of(request)});
  ++search.told_in_series;
  ++search.told_in_burst;
}

}  // namespace orrery::core

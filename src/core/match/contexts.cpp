#include "core/match/contexts.hpp"

namespace orrery::core {
namespace {

/// An endpoint with more contexts than this has its idle ones forgotten.
constexpr std::size_t idle_contexts_kept = 64;
/// For each new context. It is more than one, so that new ones can't outrun the sweep.
constexpr int contexts_swept = 4;
/// Without new ones the sweep is slow, as an idle context may be in use again soon.
constexpr std::uint32_t lookups_between_sweeps = 256;

}  // namespace

reserve::Vector<Context> Contexts::between(Context first, Context last) const {
  reserve::Vector<Context> found;
  for (auto next = queues_.lower_bound(first); next != queues_.end() && next->first <= last; ++next)
    found.push_back(next->first);
  return found;
}

void Contexts::enroll(Context context, wire::PeerId peer) {
  members_[context].enroll(peer);
  const auto found = queues_.find(context);
  if (found != queues_.end() && found->second.lists_members) list(found->second, peer);
}

void Contexts::dismiss(Context context, wire::PeerId peer, std::uint64_t next_order) {
  const auto found = members_.find(context);
  if (found == members_.end()) return;
  const bool awaited = awaits_message_in(context);
  found->second.dismiss(peer, awaited ? next_order : 0);
  if (awaited) outlived_.insert(context);
  if (found->second.size() == 0) members_.erase(found);
  if (outlived_.size() > 2 * outlived_when_swept_) forget_dismissed();
}

bool Contexts::is_member(Context context, std::uint64_t order, wire::PeerId peer,
                         bool is_rank) const {
  const auto found = members_.find(context);
  return found != members_.end() ? found->second.has(peer, is_rank, order) : is_rank;
}

ContextMembers* Contexts::members(Context context) {
  const auto found = members_.find(context);
  return found != members_.end() ? &found->second : nullptr;
}

ContextQueues& Contexts::look_up(Context context) {
  if (++lookups_ % lookups_between_sweeps == 0) forget_some_idle();
  if (const auto found = queues_.find(context); found != queues_.end()) return found->second;
  forget_some_idle();
  ContextQueues& queues = queues_[context];
  queues.context = context;
  index_.add(context, queues);
  return queues;
}

bool Contexts::awaits_message_in(Context context) const {
  const auto found = queues_.find(context);
  return found != queues_.end() && !found->second.posted.empty();
}

void Contexts::forget_some_idle() {
  recent_ = nullptr;
  auto next = queues_.upper_bound(last_swept_);
  for (int left = contexts_swept; left > 0 && queues_.size() >= idle_contexts_kept; --left) {
    if (next == queues_.end()) next = queues_.begin();
    auto& [context, queues] = *next;
    last_swept_ = context;
    const bool is_idle = queues.size() == 0 && !queues.stall && !queues.unexpected.has_gaps();
    if (is_idle) index_.remove(context, queues);
    next = is_idle ? queues_.erase(next) : std::next(next);
  }
}

void Contexts::forget_dismissed() {
  std::erase_if(outlived_, [&](Context context) {
    if (awaits_message_in(context)) return false;
    members_[context].forget_dismissed();
    if (members_[context].size() == 0) members_.erase(context);
    return true;
  });
  outlived_when_swept_ = outlived_.size();
}

}  // namespace orrery::core

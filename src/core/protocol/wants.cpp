#include "core/protocol/wants.hpp"

namespace orrery::core {
namespace {

/// All the senders of a line are of one machine.
wire::PeerId sender_in(wire::Slot slot) {
  return slot == wire::no_slot ? wire::any_peer : wire::PeerId{{}, slot};
}

}  // namespace

void Wants::add(const wire::WantFrame& frame) {
  if (++added_ > wire::want_limit) return;
  if (frame.want.scope == wire::Want::Scope::nothing) {
    excluded_.insert(frame.want.source);
  } else {
    listed_.push_back(frame);
  }
}

wire::SearchFrame Wants::begin_search() {
  std::erase_if(contexts_, [](const auto& entry) { return entry.second.active.empty(); });
  for (auto& [context, wanted] : contexts_) wanted.new_count = 0;
  new_count_ = 0;
  first_new_order_ = next_order_;
  for (const wire::WantFrame& frame : listed_) activate(frame.want);
  const wire::SearchFrame search{.target = listed_.back().target,
                                 .last_order = listed_.back().want.order};
  listed_.clear();
  return search;
}

bool Wants::accept(const wire::EnvelopeFrame& envelope, bool passed_over) {
  if (excluded_.contains(envelope.source)) return false;
  if (unselective_) return true;
  const auto found = contexts_.find(envelope.context);
  if (found == contexts_.end() || (passed_over && found->second.new_count == 0)) return false;
  return found->second.active.find(sender_in(envelope.source), envelope.tag) != no_index;
}

void Wants::use_up(const wire::EnvelopeFrame& envelope) {
  if (unselective_) return;
  auto& [active, new_count] = contexts_.at(envelope.context);
  const PostedReceive oldest = active.take(active.find(sender_in(envelope.source), envelope.tag));
  if (oldest.order < first_new_order_) return;
  --new_count;
  --new_count_;
}

void Wants::activate(const wire::Want& want) {
  const std::uint64_t order = next_order_++;
  masks_.insert(want.ignore);
  unselective_ |= want.scope != wire::Want::Scope::pattern || masks_.size() > mask_limit;
  if (unselective_) return;
  InContext& wanted = contexts_[want.context];
  wanted.active.push({.pattern = {sender_in(want.source), want.tag, want.ignore}, .order = order});
  ++wanted.new_count;
  ++new_count_;
}

}  // namespace orrery::core

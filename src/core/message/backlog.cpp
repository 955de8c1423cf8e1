#include "core/message/backlog.hpp"

#include <algorithm>

namespace orrery::core {
namespace {

/// A view for another mask is left for a walk after so many tags and sources.
constexpr std::size_t keys_tried = 256;
/// Passing so many messages takes about as long as indexing one.
constexpr std::size_t passed_per_draft = 32;

bool accepts(const wire::SearchFrame& search, const std::set<wire::Slot>& shunned,
             std::uint64_t tag, wire::Slot source) {
  return ((tag ^ search.tag.value) & ~search.ignore) == 0 &&
         (search.source == wire::no_slot ? !shunned.contains(source) : search.source == source);
}

bool accepts(const wire::SearchFrame& search, const std::set<wire::Slot>& shunned,
             const HeldMessage& message) {
  return message.context == search.context &&
         accepts(search, shunned, message.tag.value, message.source);
}

}  // namespace

void Backlog::add(Place place, const HeldMessage& message) {
  messages_.try_emplace(messages_.end(), place, message);
  for (View& view : views_) {
    if (place < view.drafted_below) view.keys.insert(view.key_of(place, message));
  }
}

HeldMessage Backlog::take(Place place) {
  const auto found = messages_.find(place);
  const HeldMessage message = found->second;
  messages_.erase(found);
  for (View& view : views_) view.keys.erase(view.key_of(place, message));
  return message;
}

std::optional<Place> Backlog::step_towards(const wire::SearchFrame& search,
                                           const std::set<wire::Slot>& shunned, Place& passed,
                                           Effort& effort) {
  if (View* view = view_for(search.ignore)) {
    view->last_use = ++searches_;
    const std::optional<Place> found = look_up(*view, search, shunned, effort);
    if (found != no_place || view->drafted_below == no_place) return found;
    passed = std::max(passed, view->drafted_below);
  }
  // Receives that come in the order of sending need no view at all.
  if (passed == 0 && !empty() && !accepts(search, shunned, messages_.begin()->second)) {
    if (const auto found = look_up(views_.front(), search, shunned, effort)) return found;
  }
  return walk(search, shunned, passed, effort);
}

/// Looks at the oldest message of each tag and source that may do. Nothing if those are too many,
/// which is never so in the mask's own view.
std::optional<Place> Backlog::look_up(const View& view, const wire::SearchFrame& search,
                                      const std::set<wire::Slot>& shunned, Effort& effort) {
  const wire::Slot first_source = search.source == wire::no_slot ? wire::Slot{} : search.source;
  const Key first{search.context, search.tag.value & ~search.ignore, first_source, 0};
  const Key last{search.context, (search.tag.value | search.ignore) & ~view.ignore, search.source,
                 no_place};
  Place oldest = no_place;
  std::size_t tried = 0;
  effort.spend();
  for (auto key = view.keys.lower_bound(first); key != view.keys.end() && *key <= last;
       key = view.keys.upper_bound({key->context, key->tag, key->source, no_place})) {
    if (view.ignore != search.ignore && ++tried > keys_tried) return std::nullopt;
    effort.spend();
    if (accepts(search, shunned, key->tag, key->source)) oldest = std::min(oldest, key->place);
  }
  return oldest;
}

std::optional<Place> Backlog::walk(const wire::SearchFrame& search,
                                   const std::set<wire::Slot>& shunned, Place& passed,
                                   Effort& effort) {
  auto next = messages_.lower_bound(passed);
  std::size_t count = 0;
  for (; count < walking_step && next != messages_.end() && !accepts(search, shunned, next->second);
       ++next)
    ++count;
  passed = next != messages_.end() ? next->first : no_place;
  effort.spend(1 + 2 * count / passed_per_draft);
  walked_ += count;
  if (View* view = view_for(search.ignore)) {
    extend_draft(*view, 1 + count / passed_per_draft);
  } else if (walked_ > messages_.size()) {
    start_draft(search.ignore);
  }
  return count < walking_step ? std::optional{passed} : std::nullopt;
}

Backlog::View* Backlog::view_for(std::uint64_t ignore) {
  const auto found = std::ranges::find(views_, ignore, &View::ignore);
  return found != views_.end() ? &*found : nullptr;
}

void Backlog::start_draft(std::uint64_t ignore) {
  if (views_.size() == view_limit)
    views_.erase(std::ranges::min_element(views_.begin() + 1, views_.end(), {}, &View::last_use));
  views_.push_back({.ignore = ignore, .drafted_below = 0, .last_use = ++searches_});
  walked_ = 0;
}

void Backlog::extend_draft(View& view, std::size_t messages) {
  auto next = messages_.lower_bound(view.drafted_below);
  for (; messages > 0 && next != messages_.end(); --messages, ++next)
    view.keys.insert(view.key_of(next->first, next->second));
  view.drafted_below = next != messages_.end() ? next->first : no_place;
}

}  // namespace orrery::core

#include "rank/session/status_writer.hpp"

#include "base/coarse_clock.hpp"
#include "rank/api/errors.hpp"
#include "wire/contexts.hpp"

namespace orrery::rank {
namespace {

ipc::ListedReceive entry_for(const wire::ReceiveCommand& command) {
  return {.is_waiting = 1,
          .mode = command.mode,
          .posted = core::Stamp(coarse_now()).units(),
          .source = command.source,
          .context = command.context,
          .tag = command.tag,
          .ignore = command.ignore,
          .length = command.buffer.length};
}

}  // namespace

[[gnu::flatten]] void StatusWriter::note_posted(const wire::ReceiveCommand& command) {
  if (command.context == wire::fabric_notice_context && command.mode == wire::ReceiveMode::take)
    return;
  std::uint32_t place = used_entries_;
  if (!free_.empty()) [[likely]] {
    place = free_.back();
    free_.pop_back();
  } else if (used_entries_ < page_entries) {
    page_.receives.size.store(++used_entries_, std::memory_order_relaxed);
  } else {
    return note_unlisted(command);
  }
  page_.receives.entries[place] = entry_for(command);
  places_[command.request.value] = place;
  page_.waiting_receives.store(++waiting_, std::memory_order_relaxed);
}

[[gnu::noinline]] void StatusWriter::note_unlisted(const wire::ReceiveCommand& command) {
  if (!found_memory_for([&] { unlisted_.push_back({entry_for(command), command.request}); }))
    return;
  places_[command.request.value] = page_entries + static_cast<std::uint32_t>(unlisted_.size() - 1);
  page_.waiting_receives.store(++waiting_, std::memory_order_relaxed);
}

void StatusWriter::remove(std::uint32_t place) {
  page_.waiting_receives.store(--waiting_, std::memory_order_relaxed);
  if (unlisted_.empty()) [[likely]] {
    page_.receives.entries[place].is_waiting = 0;
    return free_.push_back(place);
  }
  const Unlisted last = unlisted_.back();
  unlisted_.pop_back();
  if (place == page_entries + unlisted_.size()) return;
  places_[last.request.value] = place;
  if (place < page_entries) {
    page_.receives.entries[place] = last.entry;
  } else {
    unlisted_[place - page_entries] = last;
  }
}

void StatusWriter::list_messages(const core::Matcher& matcher) {
  const Instant now = Clock::now();
  std::uint32_t count = 0;
  matcher.list_messages(page_.messages.entries.size(), now, [&](const wire::Pending& message) {
    if (count < page_.messages.entries.size()) page_.messages.entries[count++] = message;
  });
  page_.messages.size = std::exchange(count, 0);
  page_.listed_at = now;
  matcher.list_set_aside([&](wire::PeerId peer, std::size_t messages) {
    if (messages > 0 && count < page_.set_aside.entries.size())
      page_.set_aside.entries[count++] = {peer, static_cast<std::uint32_t>(messages)};
  });
  page_.set_aside.size = count;
}

void StatusWriter::start_over() {
  waiting_ = used_entries_ = 0;
  std::ranges::fill(places_, nowhere);
  free_.clear();
  unlisted_.clear();
}

}  // namespace orrery::rank

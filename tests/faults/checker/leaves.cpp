#include "faults/checker/leaves.hpp"

#include <algorithm>

namespace orrery::faults {
namespace {

/// Whether a fault that allows errors came between the two during the leave, or just before it.
bool disturbed_leave(const History& history, const Life& witness, const Life& leaver) {
  std::vector<const Fault*> faults = history.between(witness, leaver.header.rank).faults;
  std::erase_if(faults, [&](const Fault* fault) {
    return fault->what == What::fail_rank && fault->aims_at(history.place(leaver.rank()));
  });
  return Weather(std::move(faults))
      .excuses(leaver.leave->posted, leaver.leave->finished + history.tolerances.skew);
}

/// Whether the leaver's machine was cut off from all others from before the leave until it crashed.
bool leave_died_with_its_machine(const History& history, const Life& witness, const Life& leaver) {
  const Place place = history.place(leaver.rank());
  const Time posted = leaver.leave->posted;
  const Time skew = history.tolerances.skew;
  const auto& faults = history.between(witness, leaver.header.rank).faults;
  const auto crash = std::ranges::find_if(faults, [&](const Fault* fault) {
    return fault->what == What::kill_machine && fault->woken == never && fault->aims_at(place) &&
           fault->start > leaver.start();
  });
  return crash != faults.end() && std::ranges::any_of(faults, [&](const Fault* cut) {
           return cut->what == What::cut && cut->isolates() && cut->aims_at(place) &&
                  cut->start + cut->margin + skew < posted &&
                  cut->end - cut->margin > (*crash)->start + (*crash)->margin;
         });
}

}  // namespace

const Entry* first_restart_after(const History& history, const Life& witness, const Life& leaver) {
  const Entry* first = nullptr;
  for (const Notice& notice : witness.notices(leaver.header.rank)) {
    const Entry& event = *notice.event;
    if (notice.change() != PeerChange::restarted) continue;
    if (event.incarnation == leaver.leave->own) {
      first = nullptr;  // The events so far were about the leaver's predecessors.
    } else if (first == nullptr &&
               event.finished + history.tolerances.skew >= leaver.leave->posted) {
      first = &event;
    }
  }
  return first;
}

bool must_know_of_leave(const History& history, const Life& witness, const Life& leaver) {
  if (!leaver.has_announced_leave()) return false;
  return leaver.leave->succeeded() || !disturbed_leave(history, witness, leaver);
}

const Entry* news_of_clean_succession(const History& history, const Life& receiver, Located send) {
  if (!send || send.life->leave == nullptr) return nullptr;
  const Life& leaver = *send.life;
  if (differ(send.entry->own, leaver.leave->own)) return nullptr;
  const Entry* news = first_restart_after(history, receiver, leaver);
  if (news == nullptr || news->cause != Cause::peer_left) return nullptr;
  return leave_died_with_its_machine(history, receiver, leaver) ? nullptr : news;
}

}  // namespace orrery::faults

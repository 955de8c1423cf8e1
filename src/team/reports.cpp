#include "team/reports.hpp"

#include <fmt/format.h>

#include <cstdlib>

#include "ipc/local_socket.hpp"
#include "rank/api/errors.hpp"

namespace orrery::team {
namespace {

constexpr std::size_t recoveries_kept = 5;

/// Such as "ranks 2, 3".
std::string list(const char* noun, const std::vector<int>& numbers) {
  constexpr std::size_t named_limit = 8;
  const std::size_t named = std::min(numbers.size(), named_limit);
  return fmt::format(
      "{}{} {}{}", noun, numbers.size() > 1 ? "s" : "",
      fmt::join(std::span(numbers).first(named), ", "),
      named < numbers.size() ? fmt::format(" and {} more", numbers.size() - named) : "");
}

}  // namespace

std::string explain(const Member& member, const std::string& trouble) {
  std::string text;
  switch (member.outcome()) {
    case Ending::running: return "this process has left the team";
    case Ending::finished: return "the team has finished";
    case Ending::no_progress:
      text = fmt::format("{} generations in a row have ended with no fault and no new checkpoint",
                         futile_view_limit);
      break;
    case Ending::keeps_crashing:
      text = fmt::format(
          "one of the team's ranks has crashed {} times, or been killed {} times in a row, with no "
          "new checkpoint",
          crash_limit, kill_limit);
      break;
    case Ending::folder_unusable: text = "the team can't start from its checkpoint folder"; break;
    case Ending::no_quorum:
      text = fmt::format("no quorum of the team's {} members can be reached",
                         member.view()->members.size());
      break;
    case Ending::checkpoint_lost:
      text = "the last checkpoint is lost, as no copy of one of its shards can be reached";
      break;
    case Ending::too_few_members:
      text = "too few processes can reach each other to fill the plan's fewest_slots";
      break;
  }
  return trouble.empty() ? text : fmt::format("{} (the last error here: {})", text, trouble);
}

Outcome<Descriptor> reach_launcher() {
  const char* name = std::getenv(wire::team_notes_variable);
  return name != nullptr ? ipc::connect_locally(name) : Descriptor();
}

Reporter::Reporter(const Job& job, Descriptor launcher)
    : job_(job), launcher_(std::move(launcher)) {
  if (const char* run = std::getenv(wire::team_run_variable))
    run_ = static_cast<std::uint16_t>(std::strtoul(run, nullptr, 10));
}

void Reporter::observe(const Member& member, Instant now, const std::string& trouble,
                       std::optional<std::uint64_t> start) {
  using enum wire::TeamFate;
  const bool has_met_team = member.view()->number > 0;
  if (std::exchange(has_met_team_, has_met_team) != has_met_team) tell(running, "");
  mark_spare(member);
  if (member.outcome() != Ending::running) {
    if (std::exchange(has_told_end_, true)) return;
    const wire::TeamFate failure = is_agreed(member.outcome()) ? failed : given_up;
    std::string reason;
    rank::found_memory_for([&] { reason = explain(member, trouble); });
    return tell(member.outcome() == Ending::finished ? finished : failure, reason);
  }
  const View& view = *member.view();
  const bool is_new = std::exchange(seen_view_, view.number) != view.number;
  if (!stalled_since_ && (is_new || member.revoked())) stalled_since_ = now;
  if (!stalled_since_ || member.revoked() || view.number == 0 || !start) return;

  // The first participant is the first to know that every rank and every copy is in place. But
  // only a slot knows what has been read from disk.
  const Rank speaker = view.starts_from_disk() ? view.holders[0][0] : view.participants.front();
  const bool speaks = speaker == job_.world().rank();
  if (speaks && member.checkpoints().confirmed_sequence() == 0) return;
  if (view.number > 1) note_recovery(view, *start, now - *stalled_since_);
  stalled_since_.reset();
  figures_.clear();
  if (!speaks || view.number == 1) return;
  post_figures();
  tell(running, describe(recoveries_.front(), view.reliefs));
}

void Reporter::note_recovery(const View& view, std::uint64_t step, Duration took) {
  recoveries_.push_front({.generation = view.number,
                          .size = static_cast<std::uint32_t>(view.holders.size()),
                          .step = step,
                          .milliseconds = static_cast<std::uint32_t>(took / 1ms),
                          .lost_count = view.lost.size(),
                          .lost = view.lost});
  if (recoveries_.size() > recoveries_kept) recoveries_.pop_back();
}

/// Whatever fails these receives also revokes the view, so they are posted again after it.
void Reporter::post_figures() {
  const auto group = job_.world().with_context(wire::team_report_context);
  if (!group) return;
  for (const wire::TeamRecovery& recovery : recoveries_) {
    for (const auto& [tag, value] : recovery.encode()) {
      figures_.push_back(group->receive(group->rank(), {tag, value}, std::span<std::byte>()));
    }
  }
}

/// The loss of the agent fails the receive, which is then posted again.
void Reporter::mark_spare(const Member& member) {
  const bool is_spare =
      member.outcome() == Ending::running && member.view()->number > 0 && !member.has_slot();
  if (spare_mark_ && (!is_spare || spare_mark_->test())) spare_mark_.reset();
  if (!is_spare || spare_mark_) return;
  if (const auto group = job_.world().with_context(wire::team_report_context)) {
    spare_mark_ = group->receive(group->rank(), wire::team_spare_tag, std::span<std::byte>());
  }
}

std::string Reporter::describe(const wire::TeamRecovery& recovery,
                               std::span<const Relief> reliefs) const {
  const auto machines_of = [this](const auto& items, auto rank_of) {
    std::vector<int> machines;
    for (const auto& item : items) {
      const int machine = job_.machine_of(std::invoke(rank_of, item));
      if (std::ranges::count(machines, machine) == 0) machines.push_back(machine);
    }
    return list("machine", machines);
  };
  std::vector<int> ranks;
  std::ranges::transform(recovery.lost, std::back_inserter(ranks), &Rank::value);
  const std::string loss = ranks.empty() ? ""
                                         : fmt::format("lost {} on {}; ", list("rank", ranks),
                                                       machines_of(recovery.lost, std::identity()));
  const std::string move = reliefs.empty() ? "went back to"
                                           : fmt::format("moved the work of slow {} to {} at",
                                                         machines_of(reliefs, &Relief::from),
                                                         machines_of(reliefs, &Relief::to));
  return fmt::format("{}{} step {} in {:.2f} s, as generation {} with {} ranks", loss, move,
                     recovery.step, recovery.milliseconds / 1e3, recovery.generation,
                     recovery.size);
}

void Reporter::tell(wire::TeamFate fate, const std::string& text) const {
  if (!launcher_) return;
  wire::TeamNote note{.fate = fate,
                      .has_met_team = has_met_team_.value_or(false),
                      .run = run_,
                      .rank = job_.world().rank()};
  text.copy(note.text.data(), note.text.size() - 1);
  (void)ipc::send_packet(launcher_, bytes_of(note));  // A launcher takes its ranks with it.
}

}  // namespace orrery::team

#include <algorithm>
#include <map>
#include <set>

#include "cli/status/views.hpp"
#include "cli/table.hpp"
#include "orrery/orrery.hpp"

namespace orrery::cli {
namespace {

/// Longer lists are summarised, in at most as many rows.
constexpr std::size_t row_limit = 16;
constexpr std::size_t findings_of_a_kind = 3;
constexpr std::size_t tags_shown = 3;

/// Entries that share a row. Every row is one of these, often of a single entry.
using Group = std::vector<const Entry*>;

/// Alike entries share a row whatever their ranks, and the rows that waited longest come first.
std::vector<Group> summarise(const std::vector<Entry>& entries) {
  std::map<std::tuple<wire::Activity, wire::Wait, Protocol, bool, std::string, bool>, Group> alike;
  for (const Entry& entry : entries) {
    const wire::Pending& pending = entry.pending;
    const Label label = entry.label();
    alike[{pending.activity, pending.wait, pending.protocol, pending.at_sender != 0, label.context,
           label.internal}]
        .push_back(&entry);
  }
  std::vector<Group> groups;
  groups.reserve(alike.size());
  for (auto& [key, group] : alike) {
    std::ranges::stable_sort(group, std::greater{},
                             [](const Entry* entry) { return entry->pending.age_milliseconds; });
    groups.push_back(std::move(group));
  }
  std::ranges::stable_sort(groups, std::greater{},
                           [](const Group& group) { return group[0]->pending.age_milliseconds; });
  return groups;
}

std::vector<Group> one_by_one(const JobSnapshot& job_snapshot, const std::vector<Entry>& entries) {
  std::vector<Group> groups;
  groups.reserve(entries.size());
  for (const Entry& entry : entries) groups.push_back({&entry});
  std::ranges::stable_sort(
      groups, {}, [&](const Group& group) { return job_snapshot.parties[group[0]->party].rank; });
  return groups;
}

std::string tags_of(const Group& group) {
  if (!has_tag(group[0]->pending.activity)) return "";
  std::set<std::string> tags;
  for (const Entry* entry : group) tags.insert(entry->label().tag);
  Label label = group[0]->label();
  label.tag = tags.size() <= tags_shown ? fmt::to_string(fmt::join(tags, ", "))
                                        : fmt::format("{} and {} more", label.tag, tags.size() - 1);
  return label.text();
}

std::string sizes_of(const Group& group) {
  const auto [least, most] =
      std::ranges::minmax(group, {}, [](const Entry* entry) { return entry->pending.length; });
  const std::string size = format_bytes(most->pending.length);
  return least->pending.length == most->pending.length ? size : "up to " + size;
}

class Writer {
 public:
  Writer(const JobSnapshot& job_snapshot, Detail detail)
      : job_snapshot_(job_snapshot), detail_(detail) {}

  std::string write(const std::vector<Finding>& findings) && {
    write_heading();
    write_findings(findings);
    text_ +=
        laggards_as_text(job_snapshot_, detail_ == Detail::full ? SIZE_MAX : findings_of_a_kind);
    text_ += recoveries_as_text(job_snapshot_);
    write_entries("Waiting operations", job_snapshot_.operations, &Party::operations,
                  &Writer::operation_row);
    write_entries("Unmatched messages", job_snapshot_.messages, &Party::messages,
                  &Writer::message_row);
    write_losses();
    write_budgets();
    return std::move(text_);
  }

 private:
  [[nodiscard]] bool fits(std::size_t rows) const {
    return detail_ == Detail::full || rows <= row_limit;
  }

  [[nodiscard]] std::string names(const Group& group, PartyIndex Entry::*side) const {
    std::vector<PartyIndex> parties;
    for (const Entry* entry : group) parties.push_back(entry->*side);
    return job_snapshot_.name_of(std::move(parties));
  }

  void write_heading() {
    std::map<std::string, std::vector<PartyIndex>> by_state;
    for (PartyIndex index = 0; index < job_snapshot_.parties.size(); ++index) {
      const Party& party = job_snapshot_.parties[index];
      if (party.rank != no_rank || party.process != 0) by_state[party.state()].push_back(index);
    }
    text_ += fmt::format("Job {} on {}", job_snapshot_.job,
                         count_of(job_snapshot_.machines.size(), "machine"));
    for (const auto& [state, parties] : by_state) {
      text_ += fmt::format("; {} {}", job_snapshot_.name_of(parties), state);
    }
    text_ += '\n';
  }

  void write_findings(const std::vector<Finding>& findings) {
    for (auto first = findings.begin(); first != findings.end();) {
      const auto last = std::ranges::upper_bound(findings, first->kind, {}, &Finding::kind);
      std::vector<PartyIndex> rest;
      text_ += '\n';
      for (auto finding = first; finding != last; ++finding) {
        if (detail_ == Detail::full || std::cmp_less(finding - first, findings_of_a_kind)) {
          text_ += "! " + finding->text + '\n';
        } else {
          rest.push_back(finding->parties.front());
        }
      }
      if (!rest.empty()) {
        text_ += fmt::format("! And {} more of the kind, at {}.\n", rest.size(),
                             job_snapshot_.name_of(rest));
      }
      first = last;
    }
  }

  [[nodiscard]] Table::Row operation_row(const Group& group) const {
    const wire::Pending& first = group[0]->pending;
    const std::string activity = name(first.activity);
    return {names(group, &Entry::party),
            fmt::format("{} {} {}", group.size() > 1 ? count_of(group.size(), activity) : activity,
                        preposition(first.activity), names(group, &Entry::peer)),
            tags_of(group),
            sizes_of(group),
            first.protocol == Protocol::automatic ? "-" : name(first.protocol),
            format_age(first.age_milliseconds),
            fmt::format("waits for {}", explain(first.wait))};
  }

  [[nodiscard]] Table::Row message_row(const Group& group) const {
    const wire::Pending& first = group[0]->pending;
    return {
        names(group, &Entry::party),
        fmt::format("{} from {}", count_of(group.size(), "message"), names(group, &Entry::peer)),
        tags_of(group),
        sizes_of(group),
        name(first.protocol),
        format_age(first.age_milliseconds),
        first.at_sender != 0 ? "bytes still at the sender" : "bytes here"};
  }

  void write_entries(std::string_view title, const std::vector<Entry>& entries,
                     std::uint64_t Party::*count,
                     Table::Row (Writer::*row_of)(const Group&) const) {
    const std::uint64_t total = job_snapshot_.total(count);
    text_ += fmt::format("\n{}: {}", title, total);
    if (entries.size() < total) text_ += fmt::format(", with {} listed", entries.size());
    if (entries.size() < total && job_snapshot_.focus)
      text_ += fmt::format(" for rank {}", job_snapshot_.focus->value);
    const bool summarised = !fits(entries.size());
    text_ += summarised ? " (grouped, with the oldest age; see --rank and --all)\n" : "\n";
    const std::vector<Group> groups =
        summarised ? summarise(entries) : one_by_one(job_snapshot_, entries);
    const std::size_t shown = fits(groups.size()) ? groups.size() : row_limit;
    Table table;
    for (const Group& group : std::span{groups}.first(shown)) table.add((this->*row_of)(group));
    if (shown < groups.size())
      table.add({fmt::format("and {} more groups", groups.size() - shown)});
    text_ += table.text();
  }

  void write_losses() {
    struct Sides {
      std::vector<PartyIndex> lost;
      std::vector<PartyIndex> mourners;
      std::uint64_t set_aside = 0;
    };
    std::map<std::tuple<Cause, std::string, PartyIndex>, Sides> rows;
    for (const auto& [party, peer, loss] : job_snapshot_.losses) {
      const char* stage = loss.acknowledged != 0 ? "acknowledged" : "not acknowledged";
      if (loss.returned != 0) stage = "back, which is not acknowledged";
      Sides& sides = rows[{loss.cause, stage, detail_ == Detail::full ? peer : anybody}];
      sides.lost.push_back(peer);
      sides.mourners.push_back(party);
      sides.set_aside += loss.messages_set_aside;
    }
    Table table;
    for (const auto& [key, sides] : rows) {
      table.add({job_snapshot_.name_of(sides.lost),
                 "lost to " + job_snapshot_.name_of(sides.mourners), name(std::get<Cause>(key)),
                 std::get<std::string>(key), count_of(sides.set_aside, "message") + " set aside"});
    }
    text_ += rows.empty() ? "\nLost peers: none\n" : "\nLost peers:\n" + table.text();
  }

  /// Of many machines, only those that use most of some budget.
  [[nodiscard]] std::set<std::size_t> machines_to_show(
      const std::vector<std::uint64_t>& unexpected) const {
    std::set<std::size_t> answered;
    for (std::size_t machine = 0; machine < job_snapshot_.machines.size(); ++machine) {
      if (job_snapshot_.machines[machine].header) answered.insert(machine);
    }
    if (fits(answered.size())) return answered;
    const auto most = [&](std::uint64_t Statistics::*use) {
      return std::ranges::max(answered, {}, [&](std::size_t machine) {
        return job_snapshot_.machines[machine].header->statistics.*use;
      });
    };
    return {
        std::ranges::max(answered, {}, [&](std::size_t machine) { return unexpected[machine]; }),
        most(&Statistics::waiting_envelopes), most(&Statistics::pinned_bytes)};
  }

  void write_budgets() {
    std::vector<std::uint64_t> unexpected(job_snapshot_.machines.size());
    for (const Party& party : job_snapshot_.parties) {
      unexpected[party.machine] = std::max(unexpected[party.machine], party.unexpected_bytes);
    }
    Table table;
    for (const std::size_t machine : machines_to_show(unexpected)) {
      const MachineSight& sight = job_snapshot_.machines[machine];
      const wire::SnapshotHeader& header = *sight.header;
      table.add({fmt::format("machine {}", machine), sight.address,
                 fmt::format("unexpected {} of {}", format_bytes(unexpected[machine]),
                             format_bytes(header.unexpected_limit)),
                 fmt::format("envelopes {} of {}", header.statistics.waiting_envelopes,
                             header.envelope_limit),
                 fmt::format("pinned {} of {}", format_bytes(header.statistics.pinned_bytes),
                             format_bytes(header.pinned_limit)),
                 sight.lost_machines.empty()
                     ? ""
                     : "has lost machine " + format_ranges(sight.lost_machines)});
    }
    text_ += fits(job_snapshot_.machines.size()) ? "\nBudgets:\n"
                                                 : "\nBudgets, where they are fullest:\n";
    text_ += table.text();
  }

  const JobSnapshot& job_snapshot_;
  Detail detail_;
  std::string text_;
};

}  // namespace

std::string as_text(const JobSnapshot& job_snapshot, const std::vector<Finding>& findings,
                    Detail detail) {
  return Writer(job_snapshot, detail).write(findings);
}

}  // namespace orrery::cli

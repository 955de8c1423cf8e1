#include "cli/trace/perfetto.hpp"

#include <algorithm>
#include <fstream>
#include <numeric>
#include <queue>

#include "cli/wording.hpp"
#include "orrery/orrery.hpp"

namespace orrery::cli {
namespace {

using wire::Activity;

struct Phase {
  const char* name;
  std::int64_t start;
};

/// Each lasts until the next begins. An operation that ends early lacks the later ones.
std::vector<Phase> phases_of(const Transfer& transfer) {
  std::vector<Phase> phases;
  const auto add = [&](const char* name, Transfer::Time start) {
    if (start) phases.push_back({name, *start});
  };
  const Activity activity = transfer.posted.activity;
  const bool matches = activity == Activity::receive || activity == Activity::probe;
  const char* first = transfer.arrived ? "taking an unexpected message" : "waiting for a message";
  add(matches ? first : "queued", transfer.posted.time);
  add(transfer.proposal == Protocol::eager ? "sent, awaiting the answer" : "asking", transfer.sent);
  add(activity == Activity::send ? "waiting for the receive" : "waiting for a turn",
      transfer.parked);
  add(transfer.carrier == Protocol::eager ? "delivering" : "waiting for a turn", transfer.matched);
  add("moving bytes", transfer.moving);
  return phases;
}

/// Gives each of a process's operations the first row that is free when it is posted.
class Rows {
 public:
  int take(std::int64_t start, std::int64_t end) {
    for (; !busy_.empty() && busy_.top().first < start; busy_.pop()) free_.push(busy_.top().second);
    if (free_.empty()) free_.push(count_++);
    const int row = free_.top();
    free_.pop();
    busy_.emplace(end, row);
    return row;
  }

 private:
  template <typename Value>
  using LeastFirst = std::priority_queue<Value, std::vector<Value>, std::greater<>>;

  LeastFirst<std::pair<std::int64_t, int>> busy_;
  LeastFirst<int> free_;
  int count_ = 0;
};

/// No text here comes from a user, so none needs escaping.
class TimelineWriter {
 public:
  TimelineWriter(const Recording& recording, std::ostream& out)
      : recording_(recording), out_(out) {}

  void write() {
    out_ << R"({"displayTimeUnit":"ns","traceEvents":[)";
    name_processes();
    std::vector<std::size_t> order(recording_.transfers.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(
        order, {}, [&](std::size_t index) { return recording_.transfers[index].posted.time; });
    for (const std::size_t index : order) write_transfer(index);
    for (const auto& [machine, time] : recording_.cuts) {
      event(R"("ph":"i","s":"g","name":"machine {} stopped recording","ts":{})", machine.value,
            microseconds(time - recording_.start));
    }
    out_ << "\n]}\n";
  }

 private:
  struct Process {
    int number = 0;
    Rows rows;
    std::vector<int> threads;  ///< By row. Perfetto wants them distinct across processes.
  };

  template <typename... Arguments>
  void event(fmt::format_string<Arguments...> fields, Arguments&&... arguments) {
    out_ << std::exchange(separator_, ",\n") << '{'
         << fmt::format(fields, std::forward<Arguments>(arguments)...) << '}';
  }

  /// Ranks date some events back, so a later milestone may have the earlier time.
  static std::string microseconds(std::int64_t nanoseconds) {
    nanoseconds = std::max<std::int64_t>(nanoseconds, 0);
    return fmt::format("{}.{:03}", nanoseconds / 1000, nanoseconds % 1000);
  }

  static std::string name_of(const TracedEndpoint& endpoint) {
    return endpoint.rank != no_rank
               ? fmt::format("rank {}", endpoint.rank.value)
               : fmt::format("endpoint {} of machine {}", endpoint.place.slot.value,
                             endpoint.place.machine.value);
  }

  [[nodiscard]] std::string peer_of(const Transfer& transfer) const {
    if (transfer.posted.peer == wire::any_peer) return "any rank";
    if (transfer.peer_rank != no_rank) return name_of({transfer.peer_rank});
    const auto found = recording_.endpoints.find(transfer.posted.incarnation);
    return found != recording_.endpoints.end() ? name_of(found->second) : "another endpoint";
  }

  /// A rank's endpoints and incarnations all share its rows.
  void name_processes() {
    std::vector<std::pair<Incarnation, TracedEndpoint>> endpoints(recording_.endpoints.begin(),
                                                                  recording_.endpoints.end());
    std::ranges::stable_sort(endpoints, {}, [](const auto& entry) { return entry.second.rank; });
    for (const auto& [incarnation, endpoint] : endpoints) {
      const auto [process, is_new] = processes_.try_emplace(name_of(endpoint));
      process_of_[incarnation] = &process->second;
      if (!is_new) continue;
      process->second.number = ++last_number_;
      event(R"("ph":"M","name":"process_name","pid":{},"args":{{"name":"{}"}})", last_number_,
            process->first);
    }
  }

  /// The fields that put a slice in a free row.
  std::string place(Process& process, std::int64_t start, std::int64_t end) {
    const int row = process.rows.take(start, end);
    if (row == std::ssize(process.threads)) {
      process.threads.push_back(++last_number_);
      event(R"("ph":"M","name":"thread_name","pid":{},"tid":{},"args":{{"name":"operations"}})",
            process.number, last_number_);
    }
    return fmt::format(R"("ph":"X","pid":{},"tid":{})", process.number, process.threads[row]);
  }

  /// A viewer that truncates to nanoseconds could make a phase outlast its transfer, and drop it.
  /// A further digit keeps each number clear of that edge.
  [[nodiscard]] std::string span(std::int64_t start, std::int64_t end) const {
    return fmt::format(R"("ts":{}1,"dur":{}1)", microseconds(start - recording_.start),
                       microseconds(end - start));
  }

  [[nodiscard]] std::string details(const Transfer& transfer) const {
    const wire::TraceEvent& posted = transfer.posted;
    const char* outcome = transfer.cause == Cause::none ? "success" : name(transfer.cause);
    const char* open = transfer.cut_short ? "not recorded" : "unfinished";
    std::string text = fmt::format(R"("bytes":{},"outcome":"{}")", posted.length,
                                   transfer.completed ? outcome : open);
    if (has_tag(posted.activity)) {
      const Label label = Label::of(posted.context, posted.tag, transfer.ignore);
      text += fmt::format(R"(,"tag":"{}","context":"{}")", label.tag, label.context);
    }
    if (const std::string reason = protocol_reason(recording_, transfer); !reason.empty()) {
      const bool carried = transfer.carrier != Protocol::automatic;
      text += fmt::format(R"(,"protocol":"{}","reason":"{}")",
                          name(carried ? transfer.carrier : transfer.proposal), reason);
    }
    if (transfer.arrived) {
      text += R"(,"unexpected_for_us":)" + microseconds(*transfer.matched - *transfer.arrived);
    }
    return text;
  }

  void write_transfer(std::size_t index) {
    const Transfer& transfer = recording_.transfers[index];
    const Activity activity = transfer.posted.activity;
    // A phase that began at the very end would be shown beside its transfer, not beneath it.
    const std::int64_t last_open =
        transfer.abandoned.value_or(transfer.cut_short.value_or(recording_.end));
    const std::int64_t end =
        std::max(transfer.posted.time, transfer.completed.value_or(last_open + 1));
    const std::string row = place(*process_of_.at(transfer.owner), transfer.posted.time, end);
    const bool sends = transfer.partner && activity == Activity::send;
    event(R"({},{},"cat":"transfer","name":"{} {} {}","args":{{{}}}{})", row,
          span(transfer.posted.time, end), name(activity), preposition(activity), peer_of(transfer),
          details(transfer),
          sends ? fmt::format(R"(,"bind_id":"{:#x}","flow_out":true)", index + 1) : "");

    const std::vector<Phase> phases = phases_of(transfer);
    for (auto phase = phases.begin(); phase != phases.end(); ++phase) {
      const bool is_last = phase + 1 == phases.end();
      const bool receives = is_last && transfer.partner && !sends;
      event(R"({},{},"cat":"phase","name":"{}"{})", row,
            span(phase->start, is_last ? end : phase[1].start), phase->name,
            receives ? fmt::format(R"(,"bind_id":"{:#x}","flow_in":true)", *transfer.partner + 1)
                     : "");
    }
  }

  const Recording& recording_;
  std::ostream& out_;
  const char* separator_ = "\n";
  std::map<std::string, Process> processes_;
  std::map<Incarnation, Process*> process_of_;
  int last_number_ = 0;
};

}  // namespace

void write_timeline(const Recording& recording, std::ostream& out) {
  TimelineWriter(recording, out).write();
}

Outcome<> save_timeline(const Recording& recording, const std::filesystem::path& path) {
  // A pipe or a device is written to, not replaced.
  std::error_code error;
  const bool in_place = std::filesystem::exists(path, error) &&
                        !std::filesystem::is_regular_file(std::filesystem::symlink_status(path));
  const std::string draft =
      in_place ? path.string()
               : fmt::format("{}.{:x}", path.string(), random_value<std::uint32_t>());
  std::ofstream file(draft);
  if (file) write_timeline(recording, file);
  file.close();
  if (file && (in_place || std::rename(draft.c_str(), path.c_str()) == 0)) return {};
  const int reason = errno;
  if (!in_place) std::filesystem::remove(draft, error);
  return system_failure("write " + path.string(), reason);
}

}  // namespace orrery::cli

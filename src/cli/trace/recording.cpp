#include "cli/trace/recording.hpp"

#include <algorithm>
#include <fstream>

#include "core/message/selector.hpp"
#include "orrery/orrery.hpp"
#include "wire/contexts.hpp"

namespace orrery::cli {
namespace {

using wire::Activity;
using wire::Milestone;

constexpr std::uint64_t table_limit = 64 * mebibyte;

bool read_into(std::ifstream& file, ByteSpan bytes) {
  return file.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes)).good();
}

/// By job and place. An MPI rank's place is in no table, and only its own machine's file has it.
using Ranks = std::map<std::pair<std::uint64_t, wire::PeerId>, Rank>;

/// A process has the same place under each of its machine's agents.
struct Processes {
  /// By job, machine and process id.
  std::map<std::tuple<std::uint64_t, wire::MachineId, std::uint32_t>, std::size_t> places;
  std::map<std::size_t, std::map<std::uint32_t, TracedThread>> threads;  ///< By place and id.
};

/// Follows one agent's events.
class FileReader {
 public:
  FileReader(Recording& recording, const wire::TraceHeader& header, const wire::JobTable& table,
             Ranks& ranks, Processes& processes)
      : recording_(recording), header_(header), ranks_(ranks), processes_(processes) {
    recording.machines.emplace(header.agent_id.job, header.agent_id.machine);
    for (Rank rank; rank.value < std::ssize(table.ranks); ++rank.value) {
      ranks_[{header.agent_id.job, table.ranks[rank.value]}] = rank;
    }
  }

  void take(const wire::TraceEvent& event) {
    recording_.start = std::min(recording_.start, event.time);
    recording_.end = std::max(recording_.end, event.time);
    switch (event.milestone) {
      case Milestone::attached: return attach(event);
      case Milestone::posted: return post(event);
      case Milestone::arrived: arrivals_[{event.peer, event.sequence}] = event.time; return;
      case Milestone::cut_short: return cut_short(event);
      case Milestone::quiet: return;
      case Milestone::step:
      case Milestone::waited: return follow_application(event);
      default: break;
    }
    const auto found = open_.find({event.slot, event.request});
    if (found == open_.end()) return;
    advance(recording_.transfers[found->second], event);
    if (event.milestone != Milestone::completed) return;
    last_completed_[owners_[event.slot]] = found->second;
    open_.erase(found);
  }

 private:
  void attach(const wire::TraceEvent& event) {
    const wire::AgentId& agent_id = header_.agent_id;
    const wire::PeerId place{agent_id.machine, event.slot};
    // A place outside the table may pass from one rank to another.
    const Rank first = ranks_.try_emplace({agent_id.job, place}, event.rank).first->second;
    const auto process = processes_.places.try_emplace(
        {agent_id.job, place.machine, event.request.value}, processes_.places.size());
    abandon_transfers(event.slot, event.time);
    owners_[event.slot] = event.incarnation;
    recording_.endpoints[event.incarnation] = {.rank = event.rank != no_rank ? event.rank : first,
                                               .job = agent_id.job,
                                               .place = place,
                                               .process = process.first->second};
  }

  /// The slot's next owner uses the same numbers for its requests.
  void abandon_transfers(wire::Slot slot, std::int64_t time) {
    auto entry = open_.lower_bound({slot, {}});
    for (; entry != open_.end() && entry->first.first == slot; entry = open_.erase(entry))
      recording_.transfers[entry->second].abandoned = time;
  }

  void follow_application(const wire::TraceEvent& event) {
    if (!owners_.contains(event.slot)) return;
    TracedEndpoint& endpoint = recording_.endpoints[owners_[event.slot]];
    TracedThread& thread = processes_.threads[endpoint.process][event.request.value];
    if (event.milestone == Milestone::step) {
      thread.marks_steps = true;
      return endpoint.marks.push_back(event.time);
    }
    const auto length =
        static_cast<std::int64_t>(std::min<std::uint64_t>(event.length, event.time));
    TracedWait wait{.start = event.time - length,
                    .end = event.time,
                    .has_timed_out = event.cause == Cause::timed_out};
    const auto last = last_completed_[owners_[event.slot]];
    if (last && recording_.transfers[*last].completed >= wait.start) wait.transfer = last;
    thread.waits.push_back(wait);
  }

  void cut_short(const wire::TraceEvent& event) {
    recording_.cuts.emplace_back(header_.agent_id.machine, event.time);
    for (const auto& [request, index] : open_) recording_.transfers[index].cut_short = event.time;
  }

  void post(const wire::TraceEvent& event) {
    if (!owners_.contains(event.slot) || event.context == wire::fabric_notice_context) return;
    // The library ends each claim with a receive under the claim's own number.
    if (event.claimed != 0 && event.sequence == event.request.value) return;
    open_[{event.slot, event.request}] = recording_.transfers.size();
    if (event.activity == Activity::probe)
      probes_[{event.slot, event.request.value}] = recording_.transfers.size();
    recording_.transfers.push_back(
        {.posted = event, .owner = owners_[event.slot], .setting = header_.protocol_setting});
    Transfer& transfer = recording_.transfers.back();
    transfer.predecessor = last_completed_[transfer.owner];
    if (event.claimed != 0) return follow_claim(transfer);
    transfer.ignore = event.sequence;
  }

  void follow_claim(Transfer& receive) {
    const auto probe = probes_.find({receive.posted.slot, receive.posted.sequence});
    if (probe == probes_.end()) return;
    const wire::TraceEvent& claim = recording_.transfers[probe->second].posted;
    receive.posted.context = claim.context;
    meet_message(receive, claim);
  }

  /// A request may be sent again, or a slice asked for again. The phase began the first time.
  void advance(Transfer& transfer, const wire::TraceEvent& event) {
    if (event.milestone == Milestone::completed) {
      transfer.completed = event.time;
      transfer.carrier = event.protocol;
      transfer.cause = event.cause;
      if (transfer.posted.activity == Activity::probe && event.cause == Cause::none) {
        meet_message(transfer, event);
      }
      return;
    }
    transfer.posted.incarnation = event.incarnation;
    transfer.proposal = event.protocol;
    if (event.sequence != 0) transfer.sequence = event.sequence;
    if (event.milestone == Milestone::matched) {
      transfer.matched = event.time;
      meet_message(transfer, event);
      if (const auto arrival = arrivals_.extract({event.peer, event.sequence})) {
        transfer.arrived = arrival.mapped();
      }
    }
    if (event.milestone == Milestone::sent && !transfer.sent) transfer.sent = event.time;
    if (event.milestone == Milestone::parked) transfer.parked = event.time;
    if (event.milestone == Milestone::moving && !transfer.moving) transfer.moving = event.time;
  }

  static void meet_message(Transfer& transfer, const wire::TraceEvent& event) {
    transfer.posted.peer = event.peer;
    transfer.posted.incarnation = event.incarnation;
    transfer.posted.tag = event.tag;
    transfer.ignore = 0;
    transfer.posted.length = event.length;
  }

  Recording& recording_;
  const wire::TraceHeader& header_;
  Ranks& ranks_;
  Processes& processes_;
  std::map<wire::Slot, Incarnation> owners_;
  std::map<Incarnation, std::optional<std::size_t>> last_completed_;
  std::map<std::pair<wire::Slot, wire::RequestId>, std::size_t> open_;
  std::map<std::pair<wire::Slot, std::uint64_t>, std::size_t> probes_;  ///< By request.
  std::map<std::pair<wire::PeerId, std::uint64_t>, std::int64_t> arrivals_;
};

/// Nothing for a file that its agent never got to write.
std::optional<wire::TraceHeader> read_header(std::ifstream& file) {
  wire::TraceHeader header;
  return read_into(file, writable_bytes_of(header)) ? std::optional{header} : std::nullopt;
}

Outcome<> read_file(const std::filesystem::path& path, Recording& recording, Ranks& ranks,
                    Processes& processes) {
  std::ifstream file(path, std::ios::binary);
  const auto header = read_header(file);
  if (!header || header->wire_version != wire::version || header->table_bytes > table_limit) {
    return failure("{} was not written by this version of Orrery", path.string());
  }
  std::vector<std::byte> encoded(header->table_bytes);
  if (!read_into(file, encoded)) return {};
  return wire::JobTable::decode(encoded).map([&](const wire::JobTable& table) {
    FileReader reader(recording, *header, table, ranks, processes);
    for (wire::TraceEvent event; read_into(file, writable_bytes_of(event));) reader.take(event);
  });
}

/// A sequence number is a position in the stream between two agents, so both ends know it.
void join_ends(std::vector<Transfer>& transfers) {
  std::map<std::tuple<Incarnation, Incarnation, std::uint64_t>, std::size_t> sends;
  for (std::size_t index = 0; index < transfers.size(); ++index) {
    const Transfer& send = transfers[index];
    if (send.posted.activity != Activity::send || !send.sent) continue;
    sends[{send.owner, send.posted.incarnation, send.sequence}] = index;
  }
  for (std::size_t index = 0; index < transfers.size(); ++index) {
    Transfer& receive = transfers[index];
    if (!receive.matched) continue;
    const auto found = sends.find({receive.posted.incarnation, receive.owner, receive.sequence});
    if (found == sends.end()) continue;
    receive.partner = found->second;
    transfers[found->second].partner = index;
  }
}

std::string proposal_reason(const Transfer& origin) {
  const Protocol wish = origin.posted.protocol;
  const Protocol asked = wish != Protocol::automatic ? wish : origin.setting;
  const char* asker = wish != Protocol::automatic ? "the sender" : "the setting `protocol`";
  if (origin.posted.activity == Activity::atomic) return "an atomic is always eager";
  if (asked == origin.proposal) return fmt::format("{} asked for {}", asker, name(asked));
  if (asked == Protocol::eager) return fmt::format("too long for eager, which {} asked for", asker);
  const bool is_short = origin.posted.length <= core::eager_limit;
  switch (origin.proposal) {
    case Protocol::eager:
      return is_short ? "short enough that asking first would cost more than the bytes"
                      : "the control stream was idle, and quick enough to carry it at once";
    case Protocol::pull:
      return is_short ? "in the control stream, its bytes could have delayed others"
                      : "too long for the control stream, and worth registering";
    default:
      return is_short ? "it waited in a backlog, where its bytes would have delayed others"
                      : "too long for the control stream, and copied rather than registered for a "
                        "first use";
  }
}

}  // namespace

Recording::Files Recording::files_in(const std::filesystem::path& folder) {
  Files files;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(folder, ignored))
    files.insert(entry.path());
  return files;
}

Outcome<Recording> Recording::read(const std::filesystem::path& folder,
                                   const std::optional<Files>& before) {
  std::map<std::filesystem::path, wire::TraceHeader> files;
  std::optional<wire::TraceHeader> latest;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(folder, error)) {
    if (entry.path().extension() != wire::trace_suffix) continue;
    std::ifstream file(entry.path(), std::ios::binary);
    const auto header = read_header(file);
    if (!header) continue;
    files[entry.path()] = *header;
    if (before && before->contains(entry.path())) continue;
    if (!latest || header->started_at > latest->started_at) latest = header;
  }
  if (error) return system_failure("read " + folder.string(), error.value());
  if (!latest) return failure("no agent has left a trace in {}", folder.string());

  Recording recording;
  Ranks ranks;
  Processes processes;
  for (const auto& [path, header] : files) {
    if (before && header.agent_id.job != latest->agent_id.job) continue;
    if (const auto read = read_file(path, recording, ranks, processes); !read)
      return tl::unexpected(read.error());
  }
  for (Transfer& transfer : recording.transfers) {
    const auto found = ranks.find({recording.endpoints[transfer.owner].job, transfer.posted.peer});
    if (found != ranks.end()) transfer.peer_rank = found->second;
    const auto peer = recording.endpoints.find(transfer.posted.incarnation);
    if (found != ranks.end() && peer != recording.endpoints.end())
      transfer.peer_rank = peer->second.rank;
  }
  join_ends(recording.transfers);
  // The threads of a rank record side by side.
  for (auto& [incarnation, endpoint] : recording.endpoints) std::ranges::sort(endpoint.marks);
  for (std::size_t place = 0; place < processes.places.size(); ++place)
    recording.waits.push_back(waits_of_process(processes.threads[place]));
  return recording;
}

std::string protocol_reason(const Recording& recording, const Transfer& transfer) {
  if (transfer.proposal == Protocol::automatic) return "";
  const bool is_receive = transfer.posted.activity == Activity::receive;
  if (is_receive && !transfer.partner) {
    return fmt::format("the sender, which is not in this trace, proposed {}",
                       name(transfer.proposal));
  }
  const Transfer& origin = is_receive ? recording.transfers[*transfer.partner] : transfer;
  std::string reason = proposal_reason(origin);
  if (transfer.carrier == Protocol::automatic || transfer.carrier == origin.proposal) return reason;
  if (origin.proposal == Protocol::pull) {
    return reason + "; but some slices were copied, as the setting `pinned_bytes` had no room";
  }
  if (origin.proposal != Protocol::eager) return reason + "; but the receiver chose otherwise";
  return reason + (origin.posted.synchronous != 0
                       ? "; but a synchronous send keeps its bytes until a receive matches"
                       : "; but the bytes had to wait for the receive, as the receiver's "
                         "`unexpected_bytes` was used up");
}

}  // namespace orrery::cli

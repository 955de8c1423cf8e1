// Forming a job under mpirun or `srun --mpi=pmix`.
#include "bootstrap/placement.hpp"

#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>
#include <future>
#include <sstream>

#include "base/classic_text.hpp"
#include "bootstrap/agent_process.hpp"
#include "bootstrap/listen_address.hpp"
#include "bootstrap/outside_job.hpp"
#include "bootstrap/phrase.hpp"
#include "bootstrap/pmix_library.hpp"

namespace orrery::bootstrap {
namespace {

constexpr const char* notice_key = "orrery.machine";
constexpr const char* process_key = "orrery.process";

/// A task that has passed the fence may end before this one hears of that, but not so long before.
constexpr Duration task_look_interval = 250ms;
constexpr int looks_for_a_task = 8;
/// For the agent's program, as long as a launcher's meeting waits by default.
constexpr Duration loading_patience = 120s;

pmix_info_t collect_data() {
  return pmix_info(PMIX_COLLECT_DATA, {PMIX_BOOL, {.flag = true}});
}

/// PMIx owns it until it calls back, which may be never.
struct PendingFence {
  static void end(pmix_status_t status, void* fence) {
    const std::unique_ptr<PendingFence> owned(static_cast<PendingFence*>(fence));
    owned->status.set_value(status);
  }

  pmix_info_t collect = collect_data();
  std::promise<pmix_status_t> status;
};

/// A connection to the launcher's PMIx server. It ends with the join, because mpirun and Slurm end
/// the whole job for a process that exits or dies with one open.
class Session {
 public:
  explicit Session(const PmixLibrary& pmix) : pmix_(pmix) {}
  Session(const Session&) = delete;
  ~Session() {
    if (!open_) return;
    pmix_.finalize(nullptr, 0);
    // A client that connects again, as MPI_Init may, no longer finds its facts in the server's
    // shared memory. With this, it is sent a copy of them.
    ::setenv("PMIX_MCA_gds", "hash", 1);
  }

  Outcome<> open() {
    return pmix_.check("reach the launcher", pmix_.init(&self_, nullptr, 0)).map([this] {
      open_ = true;
    });
  }

  [[nodiscard]] pmix_rank_t rank() const { return self_.rank; }

  Outcome<std::uint32_t> job_size() {
    return get(PMIX_RANK_WILDCARD, PMIX_JOB_SIZE, PMIX_UINT32,
               [](const pmix_value_t& value) { return value.data.uint32; });
  }

  /// The ranks on this machine, in ascending order.
  Outcome<std::vector<pmix_rank_t>> local_ranks() {
    return get(PMIX_RANK_WILDCARD, PMIX_LOCAL_PEERS, PMIX_STRING, [](const pmix_value_t& value) {
      std::vector<pmix_rank_t> ranks;
      std::istringstream list = classic_stream(value.data.string);
      for (pmix_rank_t rank = 0; list >> rank; list.ignore()) ranks.push_back(rank);
      std::ranges::sort(ranks);
      return ranks;
    });
  }

  Outcome<> publish(const char* key, ByteView content) {
    std::vector bytes(content.begin(), content.end());
    pmix_value_t value{PMIX_BYTE_OBJECT,
                       {.bo = {reinterpret_cast<char*>(bytes.data()), bytes.size()}}};
    return pmix_.check("publish an address", pmix_.put(PMIX_GLOBAL, key, &value));
  }

  Outcome<> fence() {
    const pmix_info_t collect = collect_data();
    return pmix_.check("commit", pmix_.commit()).and_then([&] {
      if (const auto tasks = SlurmTasks::find()) return fence_watching(*tasks);
      return pmix_.check("meet the other ranks", pmix_.fence(nullptr, 0, &collect, 1));
    });
  }

  Outcome<std::vector<std::byte>> published_by(pmix_rank_t rank, const char* key) {
    return get(rank, key, PMIX_BYTE_OBJECT, [](const pmix_value_t& value) {
      const ByteView bytes = std::as_bytes(std::span{value.data.bo.bytes, value.data.bo.size});
      return std::vector(bytes.begin(), bytes.end());
    });
  }

 private:
  Outcome<> fence_watching(const SlurmTasks& tasks) {
    auto* fence = new PendingFence;
    std::future<pmix_status_t> status = fence->status.get_future();
    const pmix_status_t begun =
        pmix_.fence_nb(nullptr, 0, &fence->collect, 1, PendingFence::end, fence);
    if (begun != PMIX_SUCCESS) PendingFence::end(begun, fence);
    for (int misses = 0; status.wait_for(task_look_interval) != std::future_status::ready;) {
      misses = tasks.any_has_ended() ? misses + 1 : 0;
      if (misses == looks_for_a_task) return end_step();
    }
    return pmix_.check("meet the other ranks", status.get());
  }

  /// No join can succeed any more, and nothing else frees those on other nodes. Slurm may kill this
  /// process before the application has the error, and it prints no reason itself.
  Outcome<> end_step() {
    const char* reason = "a task of this Slurm step has ended before it joined";
    std::fprintf(stderr, "orrery: %s; ending the step\n", reason);
    pmix_.abort(1, reason, nullptr, 0);
    return failure("{}", reason);
  }

  template <typename Convert, typename Value = std::invoke_result_t<Convert, pmix_value_t>>
  Outcome<Value> get(pmix_rank_t rank, const char* key, pmix_data_type_t type, Convert convert) {
    const pmix_proc_t owner = pmix_process(self_.nspace, rank);
    pmix_value_t* value = nullptr;
    const auto found =
        pmix_.check(fmt::format("look up {}", key), pmix_.get(&owner, key, nullptr, 0, &value));
    if (!found) return tl::unexpected(found.error());
    Outcome<Value> result = failure("PMIx has {} with an unexpected type", key);
    if (value->type == type) result = convert(*value);
    pmix_.value_destruct(value);
    std::free(value);
    return result;
  }

  const PmixLibrary& pmix_;
  pmix_proc_t self_{};
  bool open_ = false;
};

/// What a machine's first rank publishes.
struct Notice {
  struct Head {
    std::uint64_t version = wire::version;  ///< First, in every version.
    wire::AgentId agent_id;                 ///< Rank 0's `job` is the job's.
    std::array<char, 64> agent_name{};
    std::array<char, 256> failure{};  ///< Why it can't join. All else then means nothing.
    Proof given_secret{};             ///< See `fingerprint_of`.
    Proof shared_secret{};            ///< The same, of the one that its endpoints would take.
    Secret drawn_secret;              ///< Rank 0's is the job's, if the machines share none.
    SharedSettings settings;
    std::uint32_t unused = 0;
  };
  Head head;
  std::vector<pmix_rank_t> ranks;

  [[nodiscard]] std::vector<std::byte> encode() const {
    const ByteView tail = std::as_bytes(std::span{ranks});
    std::vector bytes(bytes_of(head).begin(), bytes_of(head).end());
    std::ranges::copy(tail, std::back_inserter(bytes));
    return bytes;
  }

  static Outcome<Notice> decode(ByteView bytes) {
    ByteView start = bytes;
    if (const auto version = take<std::uint64_t>(start); version && *version != wire::version) {
      return failure("a rank of this job speaks wire version {}, and this one {}", *version,
                     wire::version);
    }
    const auto head = take<Head>(bytes);
    if (!head || head->agent_name.back() != '\0' || head->failure.back() != '\0') {
      return failure("a machine's notice is malformed");
    }
    Notice notice{*head};
    while (const auto rank = take<pmix_rank_t>(bytes)) notice.ranks.push_back(*rank);
    return notice;
  }
};

/// What every rank publishes, so that its agent need not wait for it if it is gone.
struct Process {
  std::uint64_t id_space = 0;  ///< The namespace in which `id` holds, or 0 if that is unknown.
  std::int64_t id = wire::absent_process;

  static Process self() {
    struct stat space {};
    return {::stat("/proc/self/ns/pid", &space) == 0 ? space.st_ino : 0, ::getpid()};
  }
};

/// What a rank brings to the meeting.
struct Part {
  std::optional<std::string> phrase;
  SharedSettings settings;
  std::optional<AgentPost> post;  ///< A machine's first rank has one.
  /// That of the endpoints which were opened before the join. It is the user's, if one is given.
  Outcome<Secret> shared_secret = find_shared_secret();
};

/// Tells secrets apart, and none from any, without sending the user's own through PMIx.
Proof fingerprint_of(const std::optional<std::string>& phrase) {
  return phrase ? Secret(*phrase).prove("fingerprint", {}) : Proof{};
}

Proof fingerprint_of(const Outcome<Secret>& secret) {
  return secret ? secret->prove("fingerprint", {}) : Proof{};
}

Outcome<> require_same_secret(const Proof& given, pmix_rank_t rank, const Proof& first) {
  if (given == first) return {};
  const char* difference = given == Proof{}   ? "is set for rank 0 but not"
                           : first == Proof{} ? "is not set for rank 0 but is"
                                              : "is not the same for rank 0 as";
  return failure("{0} {1} for rank {2}; unset it, or pass it to all, as `mpirun -x {0}` does",
                 Secret::variable, difference, rank);
}

Outcome<Notice> read_notice(Session& session, pmix_rank_t rank) {
  auto notice = session.published_by(rank, notice_key).and_then(Notice::decode);
  if (!notice || notice->head.failure[0] == '\0') return notice;
  return failure("rank {} cannot join: {}", rank, notice->head.failure.data());
}

Notice write_notice(const Outcome<Part>& part, std::vector<pmix_rank_t> ranks) {
  Notice notice{.ranks = std::move(ranks)};
  Notice::Head& head = notice.head;
  if (!part) {
    part.error().copy(head.failure.data(), head.failure.size() - 1);
    return notice;
  }
  head.agent_id = part->post->new_agent_id({});
  head.agent_id.job = random_value<std::uint64_t>();
  part->post->name.copy(head.agent_name.data(), head.agent_name.size() - 1);
  head.given_secret = fingerprint_of(part->phrase);
  head.shared_secret = fingerprint_of(part->shared_secret);
  head.drawn_secret = Secret(random_phrase());
  head.settings = part->settings;
  return notice;
}

/// Reads one notice for each machine: the lowest rank not yet placed is always a machine's first.
Outcome<wire::JobTable> gather_table(Session& session, const Notice::Head& of_rank_0) {
  const auto size = session.job_size();
  if (!size) return tl::unexpected(size.error());
  wire::JobTable table{.ranks = std::vector(*size, wire::any_peer), .settings = of_rank_0.settings};
  for (pmix_rank_t first = 0; first < *size; ++first) {
    if (table.ranks[first] != wire::any_peer) continue;
    const auto notice = read_notice(session, first);
    if (!notice) return tl::unexpected(notice.error());
    const Notice::Head& head = notice->head;
    const auto equal =
        require_equal(head.settings, fmt::format("for rank {}", first), table.settings,
                      "for rank 0")
            .and_then([&] {
              return require_same_secret(head.given_secret, first, of_rank_0.given_secret);
            });
    if (!equal) return tl::unexpected(equal.error());
    wire::AgentId& agent_id = table.machines.emplace_back(head.agent_id);
    agent_id.job = table.machines[0].job;
    agent_id.machine = {static_cast<std::uint16_t>(table.machines.size() - 1)};
    for (std::uint16_t slot = 0; const pmix_rank_t rank : notice->ranks) {
      if (rank < *size) table.ranks[rank] = {agent_id.machine, {slot++}};
    }
  }
  return wire::JobTable::decode(table.encode());
}

/// The one that endpoints take by themselves, if every machine has the same, so that those which
/// were opened before the join can talk to those opened after it.
Outcome<Secret> choose_secret(Session& session, const wire::JobTable& table, const Part& part,
                              const Notice::Head& of_rank_0) {
  for (pmix_rank_t rank = 0; rank < table.ranks.size(); ++rank) {
    if (table.ranks[rank].slot.value != 0) continue;
    const auto notice = read_notice(session, rank);
    if (!notice) return tl::unexpected(notice.error());
    const Proof& shared = notice->head.shared_secret;
    if (shared == Proof{} || shared != of_rank_0.shared_secret) return of_rank_0.drawn_secret;
  }
  if (fingerprint_of(part.shared_secret) == of_rank_0.shared_secret) return part.shared_secret;
  return failure("this rank finds another secret than the first of its machine; set {} for the job",
                 Secret::variable);
}

Outcome<Placement> read_placement(Session& session, const std::vector<pmix_rank_t>& local,
                                  const wire::JobTable& table, const Part& part,
                                  const Notice::Head& of_rank_0) {
  const auto slot = std::ranges::find(local, session.rank()) - local.begin();
  return require_same_secret(fingerprint_of(part.phrase), session.rank(), of_rank_0.given_secret)
      .and_then([&] { return read_notice(session, local[0]); })
      .and_then([&](const Notice& own) {
        return choose_secret(session, table, part, of_rank_0).map([&](const Secret& secret) {
          return Placement{own.head.agent_name.data(), secret, {static_cast<std::uint16_t>(slot)}};
        });
      });
}

/// As in wire::rank_processes_variable.
std::vector<pid_t> read_processes(Session& session, const std::vector<pmix_rank_t>& local) {
  const std::uint64_t own_space = Process::self().id_space;
  std::vector<pid_t> processes;
  for (const pmix_rank_t rank : local) {
    const auto published = session.published_by(rank, process_key);
    ByteView bytes = published ? ByteView{*published} : ByteView{};
    const auto process = take<Process>(bytes);
    const bool known = process && (process->id == wire::absent_process ||
                                   (own_space != 0 && process->id_space == own_space));
    processes.push_back(known ? static_cast<pid_t>(process->id) : wire::unknown_process);
  }
  return processes;
}

wire::CoreLayout layout_for(const wire::JobTable& table, wire::MachineId machine) {
  if (polling_is_requested()) return wire::CoreLayout::spare;
  const auto ranks = std::ranges::count(table.ranks, machine, &wire::PeerId::machine);
  return ranks == ::sysconf(_SC_NPROCESSORS_ONLN) ? wire::CoreLayout::full
                                                  : wire::CoreLayout::unknown;
}

Outcome<Part> prepare(Session& session, const std::vector<pmix_rank_t>& local) {
  auto phrase = given_phrase();
  const auto settings = Settings::from_environment();
  if (!phrase || !settings) return tl::unexpected(phrase ? settings.error() : phrase.error());
  Part part{std::move(*phrase), SharedSettings::of(*settings)};
  if (session.rank() != local.front()) return part;
  const Reach reach = session.job_size() == local.size() ? Reach::this_host : Reach::network;
  return choose_listen_address(reach).and_then(AgentPost::open).map([&](AgentPost post) {
    part.post = std::move(post);
    return std::move(part);
  });
}

/// A rank that can't join takes part too, since the fence waits for all.
Outcome<> exchange(Session& session, const std::vector<pmix_rank_t>& local,
                   const Outcome<Part>& part) {
  const Process process = part ? Process::self() : Process{};
  return session.publish(process_key, bytes_of(process))
      .and_then([&]() -> Outcome<> {
        if (session.rank() != local.front()) return {};
        return session.publish(notice_key, write_notice(part, local).encode());
      })
      .and_then([&] { return session.fence(); });
}

/// Every rank gathers the table, for its checks. If they fail, no agent starts, and all say why.
/// Otherwise all take part in a second fence, also a rank that can't join.
Outcome<Placement> settle(Session& session, const std::vector<pmix_rank_t>& local,
                          const Outcome<Part>& part) {
  const auto of_rank_0 = read_notice(session, 0);
  if (!of_rank_0) return tl::unexpected(of_rank_0.error());
  const auto table = gather_table(session, of_rank_0->head);
  if (!table) return tl::unexpected(table.error());
  auto placement = part.and_then([&](const Part& own) {
    return read_placement(session, local, *table, own, of_rank_0->head);
  });
  const wire::MachineId machine = table->ranks[session.rank()].machine;
  Outcome<Descriptor> gate;
  if (placement && part->post)
    gate = start_detached_agent({.post = *part->post,
                                 .table = *table,
                                 .secret = placement->secret,
                                 .machine = machine,
                                 .cores = all_cores(),
                                 .layout = layout_for(*table, machine),
                                 .errors = null_device,
                                 .rank_processes = read_processes(session, local)});
  // No agent's leases run while another is still being loaded, as from a busy file system.
  if (table->machines.size() > 1) {
    if (gate && *gate) std::ignore = os::await(*gate, POLLIN, Clock::now() + loading_patience);
    if (const auto met = session.fence(); !met) return tl::unexpected(met.error());
  }
  if (!gate) return tl::unexpected(gate.error());
  return placement;
}

Outcome<Placement> meet(const Outcome<>& able) {
  // This comes first, as the session's socket may get the same number.
  const auto alone = pmi_socket_is_gone() ? Outcome<>{} : check_alone_under_pmi();
  const auto pmix = PmixLibrary::load();
  if (!pmix) return tl::unexpected(pmix.error());
  Session session(**pmix);
  const auto local = session.open().and_then([&] { return session.local_ranks(); });
  if (!local) return tl::unexpected(local.error());
  if (!std::ranges::binary_search(*local, session.rank())) {
    return failure("PMIx doesn't list this rank among those of its machine");
  }
  // A step of one task passes its PMIx on to all the ranks of a launcher that it runs.
  if (!alone && session.job_size() == 1U) return tl::unexpected(alone.error());
  const auto part = able.and_then([&] { return prepare(session, *local); });
  const auto exchanged = exchange(session, *local, part);
  const auto placement = exchanged.and_then([&] { return settle(session, *local, part); });
  return part ? placement : tl::unexpected(part.error());
}

}  // namespace

Outcome<Placement> place_through_pmix() {
  return meet({});
}

Outcome<Placement> withdraw_through_pmix(std::string_view reason) {
  return meet(failure("{}", reason));
}

}  // namespace orrery::bootstrap

#include "launch/mpi/pmix_server.hpp"

#include <sched.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "bootstrap/listen_address.hpp"
#include "launch/mpi/host_topology.hpp"
#include "launch/mpi/names.hpp"
#include "launch/printer.hpp"

namespace orrery::launch {
namespace {

/// Returns nothing unless the call is about one name, whose value is a text. Nor does it for the
/// exchange with which MPI_Comm_connect and its like begin. Those must fail there, at both ends,
/// since the server can't connect groups.
std::optional<NameRequest> name_request_of(NameRequest::Action action, char** keys,
                                           std::span<const pmix_info_t> items) {
  std::vector<NameRequest> requests;
  for (; keys != nullptr && *keys != nullptr; ++keys) requests.push_back({action, *keys});
  for (const pmix_info_t& item : items) {
    const std::string_view key = item.key;
    const pmix_value_t& value = item.value;
    const bool is_for_one_reader =
        key == PMIX_PERSISTENCE &&
        (value.type == PMIX_PERSIST ? value.data.persist : value.data.integer) ==
            PMIX_PERSIST_FIRST_READ;
    if (is_for_one_reader || key == PMIX_WAIT) return std::nullopt;
    if (action != NameRequest::Action::publish || key.starts_with("pmix.")) continue;
    if (value.type != PMIX_STRING) return std::nullopt;
    requests.push_back({action, item.key, value.data.string != nullptr ? value.data.string : ""});
  }
  return requests.size() == 1 ? std::optional(requests.front()) : std::nullopt;
}

pmix_status_t pmix_status_of(const NameAnswer& answer) {
  constexpr std::array by_result{PMIX_SUCCESS, PMIX_ERR_NOT_FOUND, PMIX_ERR_OUT_OF_RESOURCE,
                                 PMIX_ERR_UNREACH};
  return by_result.at(static_cast<std::size_t>(answer.result));
}

using bootstrap::pmix_info;
using bootstrap::pmix_process;

/// PMIx's upcalls carry no context of ours.
PmixServer* running_server = nullptr;

using Allocated = std::unique_ptr<char, decltype(&std::free)>;

/// Refers to `text`, which PMIx only reads.
pmix_value_t text_value(const char* text, pmix_data_type_t type = PMIX_STRING) {
  return {type, {.string = const_cast<char*>(text)}};
}

pmix_value_t count_value(std::size_t count) {
  return {PMIX_UINT32, {.uint32 = static_cast<std::uint32_t>(count)}};
}

/// A client has to know this name. The job's id is public, so the secret goes into it too.
std::string name_job(const wire::JobTable& table, const Secret& secret) {
  const Proof digest = secret.prove("PMIx namespace", {bytes_of(table.machines[0].job)});
  return fmt::format("orrery-{:02x}", fmt::join(digest, ""));
}

/// Names need only differ, so a real machine doesn't learn those of the others.
std::vector<std::string> name_hosts(std::size_t count, wire::MachineId own, bool simulated) {
  const std::string full_name = bootstrap::host_name();
  const std::string name = full_name.substr(0, full_name.find('.'));
  std::vector<std::string> hosts;
  for (std::size_t index = 0; index < count; ++index) {
    hosts.push_back(fmt::format("{}-machine{}", simulated ? name : "orrery", index));
  }
  if (!simulated || count == 1) hosts[own.value] = name;
  return hosts;
}

/// MPI_Get_processor_name asks the kernel, whose answer only a privileged launcher can change.
/// MPI's choice of transports and its shared-memory communicators don't depend on it.
void try_to_rename_host(const std::string& name) {
  if (::unshare(CLONE_NEWUTS) != 0) return;
  [[maybe_unused]] const int renamed = ::sethostname(name.data(), name.size());
}

/// Each machine's ranks, as in "0,1,2".
std::vector<std::string> list_ranks(const wire::JobTable& table) {
  std::vector<std::string> lists(table.machines.size());
  for (std::size_t rank = 0; rank < table.ranks.size(); ++rank) {
    std::string& list = lists[table.ranks[rank].machine.value];
    list += fmt::format("{}{}", list.empty() ? "" : ",", rank);
  }
  return lists;
}

/// PMIx works out the ranks' places from the job's map only if it is told nothing of any rank. So
/// where there are `localities` to tell, each rank's place goes with them.
std::vector<std::vector<pmix_info_t>> describe_ranks(const wire::JobTable& table,
                                                     wire::MachineId own,
                                                     const std::vector<std::string>& localities) {
  std::vector<std::vector<pmix_info_t>> lists;
  for (pmix_rank_t rank = 0; !localities.empty() && rank < table.ranks.size(); ++rank) {
    const wire::PeerId place = table.ranks[rank];
    const pmix_value_t slot{PMIX_UINT16, {.uint16 = place.slot.value}};
    lists.push_back({pmix_info(PMIX_RANK, {PMIX_PROC_RANK, {.rank = rank}}),
                     pmix_info(PMIX_NODEID, count_value(place.machine.value)),
                     pmix_info(PMIX_LOCAL_RANK, slot), pmix_info(PMIX_NODE_RANK, slot)});
    if (place.machine != own) continue;
    lists.back().push_back(
        pmix_info(PMIX_LOCALITY_STRING, text_value(localities[place.slot.value].c_str())));
  }
  return lists;
}

}  // namespace

/// These run on PMIx's own thread.
struct PmixServer::Upcalls {
  template <bool connected>
  static pmix_status_t note(const pmix_proc_t* rank, void* flag, pmix_op_cbfunc_t /*answer*/,
                            void* /*context*/) {
    const bool again =
        flag != nullptr && static_cast<std::atomic<bool>*>(flag)->exchange(connected);
    if (connected) {
      running_server->loop_.post([again, number = static_cast<std::int32_t>(rank->rank)] {
        if (again) return running_server->host_.abort(initialized_twice(Rank{number}));
        running_server->host_.connected(MpiProtocol::pmix, Rank{number});
      });
    }
    return PMIX_OPERATION_SUCCEEDED;
  }

  /// Never answers: the rank is about to be ended with all the others.
  static pmix_status_t abort(const pmix_proc_t* rank, void* /*flag*/, int status,
                             const char* /*message*/, pmix_proc_t* /*targets*/,
                             std::size_t /*target_count*/, pmix_op_cbfunc_t /*answer*/,
                             void* /*context*/) {
    Failure failure = aborted_by(Rank{static_cast<std::int32_t>(rank->rank)}, status);
    running_server->loop_.post(
        [failure = std::move(failure)] { running_server->host_.abort(failure); });
    return PMIX_SUCCESS;
  }

  /// Open MPI 5 sends its messages of help and of fatal errors here, and doesn't print them.
  static void log(const pmix_proc_t* /*rank*/, const pmix_info_t* items, std::size_t count,
                  const pmix_info_t* /*directives*/, std::size_t /*directive_count*/,
                  pmix_op_cbfunc_t answer, void* context) {
    Text text;
    for (const pmix_info_t& item : std::span(items, count)) {
      if (std::string_view(item.key) == PMIX_LOG_STDERR && item.value.type == PMIX_STRING &&
          item.value.data.string != nullptr) {
        text.bytes += item.value.data.string;
      }
    }
    // PMIx deadlocks if it gets the answer within this call.
    running_server->loop_.post([=] {
      Printer::of_this_process()->queue(text, [=](int /*error*/) {
        if (answer != nullptr) answer(PMIX_SUCCESS, context);
      });
    });
  }

  static pmix_status_t fence(const pmix_proc_t* ranks, std::size_t rank_count,
                             const pmix_info_t* /*directives*/, std::size_t /*directive_count*/,
                             char* data, std::size_t length, pmix_modex_cbfunc_t answer,
                             void* context) {
    const bool whole_job = rank_count == running_server->table_.ranks.size() ||
                           (rank_count == 1 && ranks->rank == PMIX_RANK_WILDCARD);
    if (!whole_job) return PMIX_ERR_NOT_SUPPORTED;
    const ByteView part = std::as_bytes(std::span{data, length});
    running_server->loop_.post([fence = Fence{{part.begin(), part.end()}, answer, context}] {
      running_server->queue_fence(fence);
    });
    return PMIX_SUCCESS;
  }

  static pmix_status_t ask_for_name(const std::optional<NameRequest>& request,
                                    const NameListener& listener) {
    if (!request) return PMIX_ERR_NOT_SUPPORTED;
    running_server->loop_.post([=] { running_server->host_.ask_for_name(*request, listener); });
    return PMIX_SUCCESS;
  }

  static pmix_status_t publish(const pmix_proc_t* /*rank*/, const pmix_info_t* items,
                               std::size_t count, pmix_op_cbfunc_t answer, void* context) {
    return ask_for_name(name_request_of(NameRequest::Action::publish, nullptr, {items, count}),
                        [=](const NameAnswer& heard) { answer(pmix_status_of(heard), context); });
  }

  static pmix_status_t unpublish(const pmix_proc_t* /*rank*/, char** keys, const pmix_info_t* items,
                                 std::size_t count, pmix_op_cbfunc_t answer, void* context) {
    return ask_for_name(name_request_of(NameRequest::Action::unpublish, keys, {items, count}),
                        [=](const NameAnswer& heard) { answer(pmix_status_of(heard), context); });
  }

  static pmix_status_t look_up(const pmix_proc_t* rank, char** keys, const pmix_info_t* items,
                               std::size_t count, pmix_lookup_cbfunc_t answer, void* context) {
    const auto request = name_request_of(NameRequest::Action::look_up, keys, {items, count});
    return ask_for_name(request, [=, asker = *rank](const NameAnswer& heard) {
      const pmix_status_t status = pmix_status_of(heard);
      if (status != PMIX_SUCCESS) return answer(status, nullptr, 0, context);
      pmix_pdata_t found{.proc = asker, .value = text_value(heard.port.c_str())};
      request->name.copy(found.key, PMIX_MAX_KEYLEN);
      answer(status, &found, 1, context);
    });
  }
};

PmixServer::PmixServer(EventLoop& loop, const wire::JobTable& table, const Secret& secret,
                       ServerHost host)
    : loop_(loop), table_(table), host_(std::move(host)), job_name_(name_job(table, secret)) {}

Outcome<> PmixServer::start(wire::MachineId machine, const MachineCores& cores,
                            const std::filesystem::path& folder, bool simulated) {
  const auto library = bootstrap::PmixLibrary::load();
  if (!library) return tl::unexpected(library.error());
  pmix_ = *library;
  running_server = this;

  static pmix_server_module_t upcalls{.client_connected = Upcalls::note<true>,
                                      .client_finalized = Upcalls::note<false>,
                                      .abort = Upcalls::abort,
                                      .fence_nb = Upcalls::fence,
                                      .publish = Upcalls::publish,
                                      .lookup = Upcalls::look_up,
                                      .unpublish = Upcalls::unpublish,
                                      .log = Upcalls::log};
  const auto hosts = name_hosts(table_.machines.size(), machine, simulated);
  if (simulated && hosts.size() > 1) try_to_rename_host(hosts[machine.value]);
  const std::string server_name = job_name_ + "-servers";
  std::vector settings{
      pmix_info(PMIX_SERVER_NSPACE, text_value(server_name.c_str())),
      pmix_info(PMIX_SERVER_RANK, {PMIX_PROC_RANK, {.rank = machine.value}}),
      pmix_info(PMIX_HOSTNAME, text_value(hosts[machine.value].c_str())),
      pmix_info(PMIX_NODEID, count_value(machine.value)),
      pmix_info(PMIX_SERVER_TMPDIR, text_value(folder.c_str())),
      pmix_info(PMIX_SYSTEM_TMPDIR, text_value(folder.c_str())),
  };
  static pmix_topology_t topology{const_cast<char*>("hwloc"), HostTopology::get().tree};
  if (topology.topology != nullptr)
    settings.push_back(pmix_info(PMIX_TOPOLOGY2, {PMIX_TOPO, {.topo = &topology}}));
  return pmix_
      ->check("start the PMIx server",
              pmix_->server_init(&upcalls, settings.data(), settings.size()))
      .and_then([&] { return register_job(machine, cores, folder, hosts); })
      .and_then([&] { return register_ranks(machine); });
}

Outcome<> PmixServer::register_job(wire::MachineId machine, const MachineCores& cores,
                                   const std::filesystem::path& folder,
                                   const std::vector<std::string>& hosts) {
  const std::vector<std::string> ranks = list_ranks(table_);
  const std::string host_map = fmt::to_string(fmt::join(hosts, ","));
  const std::string rank_map = fmt::to_string(fmt::join(ranks, ";"));
  char* host_pattern = nullptr;
  char* rank_pattern = nullptr;
  pmix_->generate_regex(host_map.c_str(), &host_pattern);
  pmix_->generate_ppn(rank_map.c_str(), &rank_pattern);
  const std::array owners{Allocated(host_pattern, std::free), Allocated(rank_pattern, std::free)};
  if (host_pattern == nullptr || rank_pattern == nullptr) return failure("PMIx cannot map the job");

  const auto local = std::ranges::count(table_.ranks, machine, &wire::PeerId::machine);
  connected_ = std::vector<std::atomic<bool>>(local);
  std::vector facts{
      pmix_info(PMIX_JOBID, text_value(job_name_.c_str())),
      pmix_info(PMIX_JOB_SIZE, count_value(table_.ranks.size())),
      pmix_info(PMIX_UNIV_SIZE, count_value(table_.ranks.size())),
      pmix_info(PMIX_MAX_PROCS, count_value(table_.ranks.size())),
      pmix_info(PMIX_NUM_NODES, count_value(hosts.size())),
      pmix_info(PMIX_JOB_NUM_APPS, count_value(1)),
      pmix_info(PMIX_APPNUM, count_value(0)),
      pmix_info(PMIX_NODE_MAP, text_value(host_pattern, PMIX_REGEX)),
      pmix_info(PMIX_PROC_MAP, text_value(rank_pattern, PMIX_REGEX)),
      pmix_info(PMIX_LOCAL_SIZE, count_value(local)),
      pmix_info(PMIX_LOCAL_PEERS, text_value(ranks[machine.value].c_str())),
      pmix_info(PMIX_TMPDIR, text_value(folder.c_str())),
      pmix_info(PMIX_NSDIR, text_value(folder.c_str())),
      pmix_info(PMIX_TDIR_RMCLEAN, {PMIX_BOOL, {.flag = true}}),
  };
  if (const std::string& xml = HostTopology::get().xml; !xml.empty())
    facts.push_back(pmix_info(PMIX_HWLOC_XML_V2, text_value(xml.c_str())));
  const auto localities = describe_localities(cores, local);
  auto of_ranks = describe_ranks(table_, machine, localities);
  std::deque<pmix_data_array_t> lists;
  for (auto& list : of_ranks) {
    lists.push_back({PMIX_INFO, list.size(), list.data()});
    facts.push_back(pmix_info(PMIX_PROC_DATA, {PMIX_DATA_ARRAY, {.darray = &lists.back()}}));
  }
  // With no callback, this waits for the result.
  const pmix_proc_t job = pmix_process(job_name_, PMIX_RANK_WILDCARD);
  return pmix_->check("register the job",
                      pmix_->server_register_nspace(job.nspace, static_cast<int>(local),
                                                    facts.data(), facts.size(), nullptr, nullptr));
}

Outcome<> PmixServer::register_ranks(wire::MachineId machine) {
  for (pmix_rank_t rank = 0; rank < table_.ranks.size(); ++rank) {
    if (table_.ranks[rank].machine != machine) continue;
    const pmix_proc_t process = pmix_process(job_name_, rank);
    auto registered = pmix_->check(
        "register a rank", pmix_->server_register_client(&process, ::geteuid(), ::getegid(),
                                                         &connected_[table_.ranks[rank].slot.value],
                                                         nullptr, nullptr));
    if (!registered) return registered;
  }
  return {};
}

Outcome<> PmixServer::introduce(Rank rank, bootstrap::Environment& environment) const {
  const pmix_proc_t process = pmix_process(job_name_, rank.value);
  char** entries = nullptr;
  const pmix_status_t status = pmix_->server_setup_fork(&process, &entries);
  for (char** entry = entries; entry != nullptr && *entry != nullptr; ++entry) {
    environment.put(Allocated(*entry, std::free).get());
  }
  std::free(entries);
  return pmix_->check("prepare a rank", status);
}

void PmixServer::queue_fence(Fence fence) {
  fences_.push_back(std::move(fence));
  if (fences_.size() == 1) host_.fence(MpiProtocol::pmix, std::move(fences_.front().part));
}

void PmixServer::finish_fence(std::optional<std::vector<std::byte>> parts) {
  if (fences_.empty()) return;
  const Fence fence = std::move(fences_.front());
  fences_.pop_front();
  if (parts) {
    auto* lent = new std::vector(std::move(*parts));
    fence.answer(
        PMIX_SUCCESS, reinterpret_cast<const char*>(lent->data()), lent->size(), fence.context,
        [](void* done) { delete static_cast<decltype(lent)>(done); }, lent);
  } else {
    fence.answer(PMIX_ERR_UNREACH, nullptr, 0, fence.context, nullptr, nullptr);
  }
  if (!fences_.empty()) host_.fence(MpiProtocol::pmix, std::move(fences_.front().part));
}

}  // namespace orrery::launch

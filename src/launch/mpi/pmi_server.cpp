#include "launch/mpi/pmi_server.hpp"

#include <sys/stat.h>

#include <charconv>
#include <map>
#include <sstream>

#include "launch/mpi/process_view.hpp"
#include "launch/output.hpp"
#include "os/socket.hpp"
#include "os/socket_owner.hpp"

namespace orrery::launch {
namespace {

/// The limits of MPICH's own launcher. Ranks ask for them, and split longer values.
constexpr std::size_t name_limit = 256;
constexpr std::size_t key_limit = 64;
constexpr std::size_t value_limit = 1024;
/// A longer request stops the job.
constexpr std::size_t request_limit = 4 * kibibyte;
/// What a machine's ranks may put between two barriers. More stops the job.
constexpr std::size_t part_limit = 64 * mebibyte;

bool comes_from_a_descendant(const Descriptor& connection) {
  const auto inode = os::inode_at_other_end(connection.get());
  const auto is_other_end = [&](const ProcessView::OpenFile& file) {
    return file.type == S_IFSOCK && file.inode == inode;
  };
  return std::ranges::any_of(ProcessView::all_below_this_one(), [&](pid_t process) {
    return std::ranges::any_of(ProcessView(process).open_files(), is_other_end);
  });
}

}  // namespace

class PmiServer::Request {
 public:
  explicit Request(const std::string& line) {
    std::istringstream words(line);
    for (std::string word; words >> word;) {
      const std::size_t equals = word.find('=');
      if (equals != std::string::npos) fields_[word.substr(0, equals)] = word.substr(equals + 1);
      has_only_fields_ &= equals != std::string::npos;
    }
  }

  [[nodiscard]] bool has_only_fields() const { return has_only_fields_; }

  /// Empty if the request has no such field.
  [[nodiscard]] std::string text(const std::string& key) const {
    const auto field = fields_.find(key);
    return field == fields_.end() ? "" : field->second;
  }

  /// -1 if the field is not a number.
  [[nodiscard]] int number(const std::string& key) const {
    const std::string digits = text(key);
    int value = -1;
    std::from_chars(digits.data(), digits.data() + digits.size(), value);
    return value;
  }

 private:
  std::map<std::string, std::string> fields_;
  bool has_only_fields_ = true;
};

/// Each block, "(FIRST,MACHINES,RANKS)", is a run of machines that have equally many ranks.
std::string describe_process_mapping(const wire::JobTable& table) {
  std::vector<int> counts(table.machines.size());
  for (const wire::PeerId rank : table.ranks) ++counts[rank.machine.value];
  std::string blocks;
  for (auto first = counts.begin(); first != counts.end();) {
    const auto end = std::find_if(first, counts.end(), [&](int count) { return count != *first; });
    blocks += fmt::format(",({},{},{})", first - counts.begin(), end - first, *first);
    first = end;
  }
  return fmt::format("(vector{})", blocks);
}

PmiServer::PmiServer(EventLoop& loop, const wire::JobTable& table, wire::MachineId machine,
                     ServerHost host)
    : loop_(loop),
      table_(table),
      host_(std::move(host)),
      first_id_(random_value<std::uint32_t>() % (INT32_MAX - wire::slot_limit)) {
  for (Rank rank{0}; const wire::PeerId peer : table.ranks) {
    if (peer.machine == machine) ranks_.push_back(rank);
    ++rank.value;
  }
  connected_.resize(ranks_.size());
  // Without the mapping, the ranks compare their hosts' names instead.
  if (std::string mapping = describe_process_mapping(table); mapping.size() < value_limit)
    store_["PMI_process_mapping"] = std::move(mapping);
}

PmiServer::~PmiServer() {
  for (Client& client : clients_) disconnect(client);
}

void PmiServer::introduce(Rank rank, const std::string& address,
                          bootstrap::Environment& environment) const {
  environment.set("PMI_PORT", address);
  environment.set("PMI_ID", std::to_string(first_id_ + table_.ranks[rank.value].slot.value));
  // MPICH's own launcher sets these too, and scripts read them.
  environment.set("PMI_RANK", std::to_string(rank.value));
  environment.set("PMI_SIZE", std::to_string(table_.ranks.size()));
}

void PmiServer::serve(Descriptor socket) {
  clients_.remove_if(
      [](const Client& client) { return !client.socket && client.open_questions == 0; });
  Client& client = clients_.emplace_back(Client{.socket = std::move(socket)});
  loop_.watch(client.socket, [this, &client] { read_from(client); });
}

void PmiServer::read_from(Client& client) {
  std::array<char, request_limit> arrived{};
  const auto length = os::receive_some(client.socket, std::as_writable_bytes(std::span(arrived)));
  if (!length) return disconnect(client);
  client.input.append(arrived.data(), *length);
  while (client.socket) {
    const std::size_t end = client.input.find('\n');
    if (end == std::string::npos && client.input.size() <= request_limit) return;
    const auto answered = end > request_limit
                              ? failure("sent a PMI request of over {} bytes", request_limit)
                              : answer(client, Request(client.input.substr(0, end)));
    if (!answered) {
      if (!client.slot && !comes_from_a_descendant(client.socket)) return disconnect(client);
      const std::string who =
          client.slot ? fmt::format("rank {}", ranks_[client.slot->value].value) : "a process";
      host_.abort({.reason = fmt::format("{} {}", who, answered.error())});
      return disconnect(client);
    }
    client.input.erase(0, end + 1);
    if (!answered->empty()) reply(client, *answered);
  }
}

Outcome<std::string> PmiServer::answer(Client& client, const Request& request) {
  const std::string command = request.text("cmd") + request.text("mcmd");
  if (command == "initack" && !client.slot) return greet(client, request);
  if (command == "init") {
    if (request.number("pmi_version") == 1)
      return "cmd=response_to_init pmi_version=1 pmi_subversion=1 rc=0\n";
    return failure("speaks version {} of PMI, and the launcher serves only PMI-1 and PMIx",
                   request.text("pmi_version"));
  }
  if (!client.slot) {
    disconnect(client);
    return "";
  }
  if (client.in_barrier && command != "abort") return failure("sent a PMI request in a barrier");
  if (command == "get_maxes") {
    return fmt::format("cmd=maxes kvsname_max={} keylen_max={} vallen_max={}\n", name_limit,
                       key_limit, value_limit);
  }
  if (command == "get_appnum") return "cmd=appnum appnum=0\n";
  if (command == "get_universe_size")
    return fmt::format("cmd=universe_size size={}\n", table_.ranks.size());
  if (command == "get_my_kvsname")
    return fmt::format("cmd=my_kvsname kvsname=orrery_{:x}\n", table_.machines[0].job);
  if (command == "put") return put(request);
  if (command == "get") return get(request);
  if (command == "barrier_in") {
    enter_barrier(client);
    return "";
  }
  if (command == "finalize") {
    connected_[client.slot->value] = false;
    client.slot.reset();
    return "cmd=finalize_ack\n";
  }
  if (command == "abort") {
    host_.abort(aborted_by(ranks_[client.slot->value], request.number("exitcode")));
    return "";
  }
  using enum NameRequest::Action;
  if (command == "publish_name") return ask_for_name(client, publish, request);
  if (command == "lookup_name") return ask_for_name(client, look_up, request);
  if (command == "unpublish_name") return ask_for_name(client, unpublish, request);
  return failure("made the PMI request '{}', which the launcher doesn't serve", command);
}

Outcome<std::string> PmiServer::greet(Client& client, const Request& request) {
  const std::uint32_t slot = static_cast<std::uint32_t>(request.number("pmiid")) - first_id_;
  if (slot >= ranks_.size()) {
    report("refused an MPI process whose PMI_ID is not that of a rank");
    disconnect(client);
    return "";
  }
  if (connected_[slot]) {
    host_.abort(initialized_twice(ranks_[slot]));
    disconnect(client);
    return "";
  }
  connected_[slot] = true;
  client.slot = wire::Slot{static_cast<std::uint16_t>(slot)};
  host_.connected(MpiProtocol::pmi, ranks_[slot]);
  return fmt::format("cmd=initack\ncmd=set size={}\ncmd=set rank={}\ncmd=set debug=0\n",
                     table_.ranks.size(), ranks_[slot].value);
}

Outcome<std::string> PmiServer::put(const Request& request) {
  const std::string key = request.text("key");
  const std::string value = request.text("value");
  if (key.empty() || value.size() > value_limit) return "cmd=put_result rc=1 msg=bad_entry\n";
  if (part_.size() > part_limit) return failure("put over {} bytes through PMI", part_limit);
  store_[key] = value;
  part_ += fmt::format("{} {}\n", key, value);
  return "cmd=put_result rc=0 msg=success\n";
}

std::string PmiServer::get(const Request& request) const {
  const auto entry = store_.find(request.text("key"));
  if (entry == store_.end()) return "cmd=get_result rc=1 msg=key_not_found value=unknown\n";
  return fmt::format("cmd=get_result rc=0 msg=success value={}\n", entry->second);
}

std::string PmiServer::ask_for_name(Client& client, NameRequest::Action action,
                                    const Request& request) {
  const std::string command = request.text("cmd");
  const std::string start = fmt::format("cmd={}_result", command.substr(0, command.find('_')));
  // A blank in a name or port ends its field, and MPICH sends the rest all the same.
  if (!request.has_only_fields()) return start + " rc=1 msg=name_or_port_has_a_blank\n";
  const auto pass_on = [this, &client, start](const NameAnswer& heard) {
    constexpr std::array by_result{"rc=0 msg=success", "rc=1 msg=service_not_found",
                                   "rc=1 msg=too_many_names", "rc=1 msg=machine_0_is_gone"};
    --client.open_questions;
    if (!client.socket) return;
    const std::string port = heard.port.empty() ? "" : " port=" + heard.port;
    reply(client, fmt::format("{}{} {}\n", start, port,
                              by_result.at(static_cast<std::size_t>(heard.result))));
  };
  ++client.open_questions;
  host_.ask_for_name({action, request.text("service"), request.text("port")}, pass_on);
  return "";
}

void PmiServer::enter_barrier(Client& client) {
  if (barriers_broken_) return refuse_barrier(client);
  client.in_barrier = true;
  if (++arrived_ < ranks_.size()) return;
  const std::string part = std::exchange(part_, {});
  const ByteView bytes = std::as_bytes(std::span(part));
  host_.fence(MpiProtocol::pmi, {bytes.begin(), bytes.end()});
}

void PmiServer::finish_fence(std::optional<std::vector<std::byte>> parts) {
  if (arrived_ < ranks_.size()) return;
  arrived_ = 0;
  if (!parts) return break_barriers();
  std::istringstream lines({reinterpret_cast<const char*>(parts->data()), parts->size()});
  for (std::string key; std::getline(lines, key, ' ');) std::getline(lines, store_[key]);
  for (Client& client : clients_) {
    if (std::exchange(client.in_barrier, false)) reply(client, "cmd=barrier_out\n");
  }
}

void PmiServer::break_barriers() {
  barriers_broken_ = true;
  for (Client& client : clients_) {
    if (client.in_barrier) refuse_barrier(client);
  }
}

/// MPICH ignores an error code in a barrier's reply, but notices the end of its connection.
void PmiServer::refuse_barrier(Client& client) {
  report(fmt::format("rank {} waits in MPI_Init or MPI_Finalize for a rank that is gone, and fails",
                     ranks_[client.slot->value].value));
  disconnect(client);
}

/// A client awaits each reply before its next request, so the socket always has room.
void PmiServer::reply(Client& client, std::string_view text) {
  if (os::send_some(client.socket, std::as_bytes(std::span(text))) != text.size())
    disconnect(client);
}

void PmiServer::disconnect(Client& client) {
  loop_.forget(client.socket);
  client.socket = {};
  client.in_barrier = false;
}

}  // namespace orrery::launch

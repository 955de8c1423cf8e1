#include "bootstrap/pmix_client.hpp"

#include <algorithm>
#include <sstream>

#include "bootstrap/agent_process.hpp"
#include "bootstrap/listen_address.hpp"
#include "bootstrap/pmix_library.hpp"

namespace orrery::bootstrap {
namespace {

constexpr const char* notice_key = "orrery.machine";

/// A connection to the launcher's PMIx server.
class Session {
 public:
  explicit Session(const PmixLibrary& pmix) : pmix_(pmix) {}
  Session(const Session&) = delete;
  ~Session() {
    if (open_) pmix_.finalize(nullptr, 0);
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
      std::istringstream list(value.data.string);
      for (pmix_rank_t rank = 0; list >> rank; list.ignore()) ranks.push_back(rank);
      std::ranges::sort(ranks);
      return ranks;
    });
  }

  Outcome<> publish(std::vector<std::byte> bytes) {
    pmix_value_t value{PMIX_BYTE_OBJECT,
                       {.bo = {reinterpret_cast<char*>(bytes.data()), bytes.size()}}};
    return pmix_.check("publish an address", pmix_.put(PMIX_GLOBAL, notice_key, &value));
  }

  Outcome<> fence() {
    const pmix_info_t collect = pmix_info(PMIX_COLLECT_DATA, {PMIX_BOOL, {.flag = true}});
    return pmix_.check("commit", pmix_.commit()).and_then([&] {
      return pmix_.check("meet the other ranks", pmix_.fence(nullptr, 0, &collect, 1));
    });
  }

  Outcome<std::vector<std::byte>> published_by(pmix_rank_t rank) {
    return get(rank, notice_key, PMIX_BYTE_OBJECT, [](const pmix_value_t& value) {
      const ByteView bytes = std::as_bytes(std::span{value.data.bo.bytes, value.data.bo.size});
      return std::vector(bytes.begin(), bytes.end());
    });
  }

 private:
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
    wire::Card card;                        ///< Rank 0's `job` is the job's.
    std::array<char, 64> agent_name{};
    Secret secret;  ///< From rank 0 only, and only if the user has given none.
    SharedSettings settings;
    std::uint32_t unused = 0;
  };
  Head head;
  std::vector<pmix_rank_t> ranks;

  [[nodiscard]] std::vector<std::byte> encode() const {
    const ByteView tail = std::as_bytes(std::span{ranks});
    std::vector<std::byte> bytes(sizeof(head) + tail.size());
    copy_bytes(bytes.data(), bytes_of(head));
    copy_bytes(bytes.data() + sizeof(head), tail);
    return bytes;
  }

  static Outcome<Notice> decode(ByteView bytes) {
    ByteView start = bytes;
    if (const auto version = take<std::uint64_t>(start); version && *version != wire::version) {
      return failure("a rank of this job speaks wire version {}, and this one {}", *version,
                     wire::version);
    }
    const auto head = take<Head>(bytes);
    if (!head || head->agent_name.back() != '\0') return failure("a machine's notice is malformed");
    Notice notice{*head};
    while (const auto rank = take<pmix_rank_t>(bytes)) notice.ranks.push_back(*rank);
    return notice;
  }
};

Outcome<Notice> read_notice(Session& session, pmix_rank_t rank) {
  return session.published_by(rank).and_then(Notice::decode);
}

Outcome<> publish_notice(Session& session, const AgentPost& post, std::vector<pmix_rank_t> ranks) {
  const auto settings = Settings::from_environment();
  if (!settings) return tl::unexpected(settings.error());
  Notice notice{{.card = post.new_card({}), .settings = SharedSettings::of(*settings)},
                std::move(ranks)};
  notice.head.card.job = random_value<std::uint64_t>();
  post.name.copy(notice.head.agent_name.data(), notice.head.agent_name.size() - 1);
  if (session.rank() == 0 && !read_variable(Secret::variable)) {
    notice.head.secret = Secret(random_phrase());
  }
  return session.publish(notice.encode());
}

/// Reads one notice for each machine: the lowest rank not yet placed is always a machine's first.
Outcome<wire::JobTable> gather_table(Session& session) {
  const auto size = session.job_size();
  if (!size) return tl::unexpected(size.error());
  wire::JobTable table{.ranks = std::vector(*size, wire::any_peer)};
  for (pmix_rank_t first = 0; first < *size; ++first) {
    if (table.ranks[first] != wire::any_peer) continue;
    const auto notice = read_notice(session, first);
    if (!notice) return tl::unexpected(notice.error());
    if (first == 0) table.settings = notice->head.settings;
    const auto equal = require_equal(notice->head.settings, fmt::format("for rank {}", first),
                                     table.settings, "for rank 0");
    if (!equal) return tl::unexpected(equal.error());
    wire::Card& card = table.machines.emplace_back(notice->head.card);
    card.job = table.machines[0].job;
    card.machine = {static_cast<std::uint16_t>(table.machines.size() - 1)};
    for (std::uint16_t slot = 0; const pmix_rank_t rank : notice->ranks) {
      if (rank < *size) table.ranks[rank] = {card.machine, {slot++}};
    }
  }
  return wire::JobTable::decode(table.encode());
}

Outcome<Placement> read_placement(Session& session, const std::vector<pmix_rank_t>& local) {
  const auto own = read_notice(session, local[0]);
  const auto first = read_notice(session, 0);
  if (!own || !first) return tl::unexpected(own ? first.error() : own.error());
  const auto phrase = read_variable(Secret::variable);
  const auto slot = std::ranges::find(local, session.rank()) - local.begin();
  return Placement{own->head.agent_name.data(),
                   phrase ? Secret(*phrase) : first->head.secret,
                   {static_cast<std::uint16_t>(slot)}};
}

wire::CoreLayout layout_for(const wire::JobTable& table, wire::MachineId machine) {
  if (polling_is_requested()) return wire::CoreLayout::spare;
  const auto ranks = std::ranges::count(table.ranks, machine, &wire::PeerId::machine);
  return ranks == ::sysconf(_SC_NPROCESSORS_ONLN) ? wire::CoreLayout::full
                                                  : wire::CoreLayout::unknown;
}

Outcome<> start_agent(Session& session, const AgentPost& post, const Secret& secret) {
  return gather_table(session).and_then([&](const wire::JobTable& table) {
    const wire::MachineId machine = table.ranks[session.rank()].machine;
    return start_detached_agent({.post = post,
                                 .table = table,
                                 .secret = secret,
                                 .machine = machine,
                                 .cores = all_cores(),
                                 .layout = layout_for(table, machine),
                                 .errors = null_device});
  });
}

Outcome<Placement> lead(Session& session, const std::vector<pmix_rank_t>& local, Reach reach) {
  const auto post = choose_listen_address(reach).and_then(AgentPost::open);
  if (!post) return tl::unexpected(post.error());
  return publish_notice(session, *post, local)
      .and_then([&] { return session.fence(); })
      .and_then([&] { return read_placement(session, local); })
      .and_then([&](const Placement& placement) {
        return start_agent(session, *post, placement.secret).map([&] { return placement; });
      });
}

}  // namespace

Outcome<Placement> place_through_pmix() {
  const auto pmix = PmixLibrary::load();
  if (!pmix) return tl::unexpected(pmix.error());
  Session session(**pmix);
  const auto local = session.open().and_then([&] { return session.local_ranks(); });
  if (!local) return tl::unexpected(local.error());
  if (!std::ranges::binary_search(*local, session.rank())) {
    return failure("PMIx doesn't list this rank among those of its machine");
  }
  if (session.rank() != local->front()) {
    // The table is gathered only for its checks. If they fail, no agent starts, and every rank says
    // why.
    return session.fence()
        .and_then([&] { return gather_table(session); })
        .and_then([&](const wire::JobTable&) { return read_placement(session, *local); });
  }
  return lead(session, *local,
              session.job_size() == local->size() ? Reach::this_host : Reach::network);
}

}  // namespace orrery::bootstrap

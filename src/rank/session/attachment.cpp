#include "rank/session/attachment.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include "base/error_deadline.hpp"
#include "base/invariant.hpp"
#include "ipc/call_filter.hpp"
#include "ipc/local_socket.hpp"
#include "ipc/memory_map.hpp"
#include "rank/layout/bindings.hpp"
#include "rank/memory/pair_mappings.hpp"

namespace orrery::rank {
namespace {

constexpr TimeLimit attach_patience = at_least(60s);
/// A wait is counted in looks, so that a stop of the whole job uses up only two.
constexpr Duration look_interval = 100ms;

using Step = tl::expected<void, AttachFailure>;

tl::unexpected<AttachFailure> passing(std::string reason) {
  return tl::unexpected(AttachFailure{std::move(reason), false});
}

tl::unexpected<AttachFailure> lasting(std::string reason) {
  return tl::unexpected(AttachFailure{std::move(reason), true});
}

/// Yama keeps one tracer for each process. MPI's transports for shared memory allow any of the
/// user's processes, so that ranks can copy from each other, and naming the agent would undo that.
unsigned long tracer_for(pid_t agent, const bootstrap::Placement& placement) {
  const bool has_mpi_transports =
      ::dlsym(RTLD_DEFAULT, "PMPI_Init") != nullptr && !placement.mpi_has_only_self;
  return has_mpi_transports ? PR_SET_PTRACER_ANY : static_cast<unsigned long>(agent);
}

Step judge(wire::AttachRefusal refusal) {
  using enum wire::AttachRefusal;
  switch (refusal) {
    case none: return {};
    case wrong_version: return lasting("the agent is from another version of Orrery");
    case wrong_secret: return lasting("the agent has another secret");
    case no_such_rank: return lasting("the agent knows no such rank");
    // The agent may be about to notice that this process's predecessor has died.
    case rank_taken: return passing("another process has joined as this rank");
    case rank_left: return lasting("this rank has left the job already");
    case too_many_endpoints: return lasting("the agent has too many endpoints");
    case bad_memory:
      // On a kernel that is too old, this fails here as it has in the agent.
      if (const auto handle = open_process(::getpid()); !handle) return lasting(handle.error());
      return lasting("the agent cannot reach this process's memory");
    case agent_finished: return passing("the agent has finished");
    case other_settings: return lasting("the agent has other settings");
    case agent_at_limit:
      return lasting(
          "the agent has no descriptor or address space left; see `ulimit -n` and `ulimit -v`");
  }
  return lasting("the agent refuses for a reason unknown to this version of Orrery");
}

std::uint64_t address_of(const Mapping& mapping) {
  return reinterpret_cast<std::uintptr_t>(mapping.bytes().data());
}

Mapping map_page(std::uint64_t hint) {
  void* start = ::mmap(reinterpret_cast<void*>(hint), page_bytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return start == MAP_FAILED ? Mapping() : Mapping({static_cast<std::byte*>(start), page_bytes});
}

/// The kernel's own choice would lie among the mappings that similar processes have too. Hints
/// are drawn from below it, ever closer, as sanitizers allow only parts of the address space.
Outcome<Mapping> map_guard() {
  constexpr std::uint64_t alignment = 64 * kibibyte;
  // Under a sanitizer, only a few of the spans may have free room that it allows.
  constexpr int draws_per_span = 16;
  const std::uint64_t usual = address_of(map_page(0));
  for (std::uint64_t span = usual / 2; span > alignment; span /= 2) {
    for (int draw = 0; draw < draws_per_span; ++draw) {
      const auto hint = (usual - random_value<std::uint64_t>() % span) / alignment * alignment;
      if (Mapping page = map_page(hint); address_of(page) == hint) return page;
    }
  }
  return failure("cannot map a guard page");
}

class Attempt {
 public:
  Attempt(const bootstrap::Placement& placement, SharedMemory memory, AttachOptions options)
      : placement_(placement), memory_(memory), options_(std::move(options)) {}

  tl::expected<Attachment, AttachFailure> run() {
    return connect()
        .and_then([&] { return create_memory(); })
        .and_then([&] { return answer_challenge(); })
        .and_then([&] { return take_reply(); })
        .map([&] { return std::move(made_); });
  }

 private:
  Step connect() {
    // Connecting can't be interrupted, so a caller that may want to gets a short wait.
    const Duration patience = options_.interrupt < 0 ? attach_patience.get() : 100ms;
    auto socket = ipc::connect_locally(placement_.agent_name, patience);
    if (!socket) {
      return passing(socket.error() + "; has the agent ended, or is it from another version?");
    }
    made_.socket = std::move(*socket);
    return {};
  }

  Step create_memory() {
    auto file = create_shared_memory("orrery-channel", sizeof(ipc::Channel));
    auto channel = file.and_then(Mapping::of_shared_memory);
    if (!channel) return lasting(channel.error());
    auto guard = map_guard();
    if (!guard) return lasting(guard.error());
    for (const ByteSpan bytes : {channel->bytes(), guard->bytes()}) {
      if (::madvise(bytes.data(), bytes.size(), MADV_DONTFORK) != 0) {
        return lasting(system_failure("keep memory from forked children").value());
      }
    }
    made_.channel_file = std::move(*file);
    made_.channel_memory = std::move(*channel);
    made_.channel().affinity.home.store(placement_.home);
    made_.pin_notice = std::make_unique<PinNotice>(made_.channel().affinity);
    made_.guard = std::move(*guard);
    return {};
  }

  Step answer_challenge() {
    wire::AttachChallenge challenge;
    if (auto received = receive(writable_bytes_of(challenge)); !received) return received;
    if (challenge.wire_version != wire::version) return judge(wire::AttachRefusal::wrong_version);
    agent_process_ = challenge.agent_process;
    // This fails where there is no Yama, and then nothing needs allowing.
    ::prctl(PR_SET_PTRACER, tracer_for(challenge.agent_process, placement_), 0, 0, 0);

    const wire::AttachRequest request{
        .slot = placement_.slot,
        .survivor = options_.former.has_value(),
        .stopped_receiving = options_.has_stopped_receiving(),
        .former = options_.former.value_or(wire::EndpointAddress{}),
        .guard_address = address_of(made_.guard),
        .arena_address = reinterpret_cast<std::uintptr_t>(memory_.arena.bytes().data()),
        .pool_address = reinterpret_cast<std::uintptr_t>(memory_.send_pool.bytes().data()),
        .layout_directory = layout_directory_address(),
        .launched_as = placement_.launched_as,
        .settings = options_.settings,
        .nonce = nonce_,
        .proof = placement_.secret.prove(wire::rank_purpose, {challenge.nonce})};
    const Descriptor memory(::open("/proc/self/mem", O_RDWR | O_CLOEXEC));
    const auto map = ipc::MemoryMap::of_this_process();
    const std::array descriptors{made_.channel_file.get(), memory_.arena.file().get(),
                                 memory_.send_pool.file().get(), memory.get(), map.file().get()};
    const auto sent = ipc::send_packet(made_.socket, bytes_of(request),
                                       std::span{descriptors}.first(memory && map.file() ? 5 : 3));
    return sent ? Step{} : passing(sent.error());
  }

  Step take_reply() {
    if (auto received = receive(writable_bytes_of(made_.reply)); !received) return received;
    if (made_.reply.refusal == wire::AttachRefusal::other_settings) {
      const auto equal = require_equal(options_.settings, "for this process",
                                       made_.reply.address.settings, "for its agent");
      if (!equal) return lasting(equal.error());
    }
    if (auto accepted = judge(made_.reply.refusal); !accepted) return accepted;
    if (!placement_.secret.verify(made_.reply.proof, wire::agent_purpose, {nonce_})) {
      return judge(wire::AttachRefusal::wrong_secret);
    }
    if (received_.size() < static_cast<std::size_t>(wire::ReplyDescriptor::pipes))
      return lasting("this process has too many open files");
    const auto descriptor = [&](wire::ReplyDescriptor which) {
      return std::move(received_[static_cast<std::size_t>(which)]);
    };
    made_.doorbell = descriptor(wire::ReplyDescriptor::doorbell);
    made_.agent = descriptor(wire::ReplyDescriptor::agent);
    made_.lending_file = descriptor(wire::ReplyDescriptor::lending);
    made_.flag_file = descriptor(wire::ReplyDescriptor::command_flag);
    if (made_.reply.cores == wire::CoreLayout::full)
      made_.work_bell = descriptor(wire::ReplyDescriptor::work_bell);
    auto table =
        read_memory_file(descriptor(wire::ReplyDescriptor::table)).and_then(wire::JobTable::decode);
    if (!table) return lasting(table.error());
    made_.table = std::move(*table);
    made_.pager = Pager::Pointer(new Pager(made_.channel().page_request));
    start_couriers(
        std::span{received_}.subspan(static_cast<std::size_t>(wire::ReplyDescriptor::pipes)));
    return {};
  }

  void start_couriers(std::span<Descriptor> pipes) {
    if (pipes.empty() || !ipc::survives_splicing(agent_process_)) return;
    for (ipc::Errand& errand : made_.channel().errands) {
      if (pipes.size() < 2) return;
      made_.couriers.push_back(
          std::make_unique<Courier>(errand, std::move(pipes[0]), std::move(pipes[1])));
      pipes = pipes.subspan(2);
    }
  }

  Step receive(ByteSpan packet) {
    std::array watched{pollfd{made_.socket.get(), POLLIN}, pollfd{options_.interrupt, POLLIN}};
    for (Instant looked = Clock::now();
         ::poll(watched.data(), watched.size(), look_interval / 1ms) <= 0;) {
      const Instant before = std::exchange(looked, Clock::now());
      waited_ += std::min<Duration>(looked - before, 2 * look_interval);
      if (waited_ < attach_patience) continue;
      return lasting(fmt::format("the agent has not answered in {} s", attach_patience / 1s));
    }
    if (watched[1].revents != 0) return lasting("the endpoint is leaving");
    auto descriptors = ipc::receive_packet(made_.socket, packet);
    if (!descriptors) return passing(descriptors.error());
    received_ = std::move(*descriptors);
    return {};
  }

  const bootstrap::Placement& placement_;
  const SharedMemory memory_;
  const AttachOptions options_;
  pid_t agent_process_ = 0;
  Duration waited_{};
  const Nonce nonce_ = random_value<Nonce>();
  std::vector<Descriptor> received_;
  Attachment made_;
};

}  // namespace

void Attachment::retire() {
  couriers.clear();
  if (pager) pager->close();
  guard = {};
  socket = {};
  doorbell = {};
  work_bell = {};
  agent = {};
}

Outcome<ChannelView> ChannelView::of(const Attachment& first) {
  auto channel = Mapping::of_shared_memory(first.channel_file);
  if (!channel) return tl::unexpected(channel.error());
  auto flag = Mapping::of_shared_memory(first.flag_file);
  if (!flag) return tl::unexpected(flag.error());
  return Mapping::for_reading(first.lending_file).map([&](Mapping lending) {
    return ChannelView(std::move(*channel), std::move(lending), std::move(*flag));
  });
}

ChannelView::ChannelView(Mapping mapping, Mapping lending, Mapping flag)
    : mapping_(std::move(mapping)), lending_(std::move(lending)), flag_(std::move(flag)) {
  for (const Mapping* each : {&mapping_, &lending_, &flag_}) keep_private(each->bytes());
}

/// It can't meet a limit, as the process ends up with as many mappings and bytes as before.
void ChannelView::switch_to(const Attachment& next) {
  const bool is_done = map_over(mapping_.bytes(), next.channel_file, true) &&
                       map_over(lending_.bytes(), next.lending_file, false) &&
                       map_over(flag_.bytes(), next.flag_file, true);
  ORRERY_INVARIANT(is_done);
  for (const Mapping* each : {&mapping_, &lending_, &flag_}) keep_private(each->bytes());
}

tl::expected<Attachment, AttachFailure> attach(const bootstrap::Placement& placement,
                                               SharedMemory memory, AttachOptions options) {
  occupy_closed_streams();
  return Attempt(placement, memory, std::move(options)).run();
}

}  // namespace orrery::rank

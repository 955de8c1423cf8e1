#include "sim/world/process.hpp"

#include "sim/world/world.hpp"
#include "wire/contexts.hpp"

namespace orrery::sim {

namespace {

/// The library puts shorter payloads into their commands too.
constexpr std::uint64_t longest_in_ring = 136;

}  // namespace

using Kind = Operation::Kind;

Process::Process(World& world, Agent& agent, std::size_t number, bool survivor)
    : changed_at(world.now()),
      attached_at(world.now()),
      world_(world),
      agent_(agent),
      number_(number),
      survivor_(survivor) {}

template <typename Command>
Operation& Process::post(Operation& operation, Command command, ByteView copy) {
  const bool ends_claim = operation.claim != nullptr && !operation.keeps_claim;
  command.request = operation.request = ends_claim ? operation.claim->request : take_request();
  std::vector<std::byte> record(sizeof(command) + copy.size());
  std::memcpy(record.data(), &command, sizeof(command));
  copy_bytes(record.data() + sizeof(command), copy);
  agent_.take_command(*this, [this, &operation, command, record] {
    constexpr bool is_for_matcher = requires { library_.matcher().execute(command); };
    if (!is_for_matcher && world_.messages_before_ring) library_.read();
    is_for_matcher ? library_.read() : void(library_.give_commands());
    operation.posted = world_.moment();
    pending.emplace(operation.request, &operation);
    world_.timeline.trace("{} posted", operation);
    for (Observer* observer : world_.observers) observer->posted(operation);
    operation.at_once = true;
    if constexpr (is_for_matcher) {
      library_.execute(command);
    } else if constexpr (std::is_same_v<Command, wire::SendCommand>) {
      wire::SendCommand counted = command;
      if (!library_.send_to_neighbour(command, operation) &&
          !library_.direct().send(counted, operation)) {
        Record changed = record;
        copy_bytes(changed.data(), bytes_of(counted));
        library_.submit(changed);
      }
    } else if constexpr (std::is_same_v<Command, wire::AccessCommand>) {
      if (!library_.pairs().read(command, operation)) library_.submit(record);
    } else {
      library_.submit(record);
    }
    if (!is_for_matcher || operation.kind == Kind::leave || world_.rank_delay == 0ns)
      library_.give_commands();
    operation.at_once = operation.done();
  });
  return operation;
}

Operation& Process::send(wire::PeerId peer, const Message& message) {
  Operation& operation = record({.kind = Kind::send,
                                 .peer = peer,
                                 .unmapped = message.unmapped,
                                 .context = message.context,
                                 .tag = message.tag,
                                 .synchronous = message.synchronous});
  const wire::SendCommand command{
      .protocol = message.protocol,
      .synchronous = message.synchronous,
      .buffered = message.buffered,
      .peer = peer,
      .context = message.context,
      .tag = message.tag,
      .immediate = operation.number,
      .buffer = lend_source(operation, message.length, message.address, message.pooled)};
  const bool copied = message.length <= longest_in_ring && !message.unmapped;
  return post(operation, command, copied ? operation.content : ByteView{});
}

Operation& Process::receive(wire::PeerId source, const Wanted& wanted) {
  const std::uint64_t length = wanted.mode == wire::ReceiveMode::take ? wanted.length : 0;
  Operation& operation = record({.kind = Kind::receive,
                                 .peer = source,
                                 .buffer = lend_target(length, wanted.address, wanted.unmapped),
                                 .unmapped = wanted.unmapped,
                                 .context = wanted.context,
                                 .tag = wanted.tag,
                                 .ignore = wanted.ignore,
                                 .receive_mode = wanted.mode,
                                 .waits = wanted.waits});
  return post(operation, wire::ReceiveCommand{.mode = wanted.mode,
                                              .waits = wanted.waits,
                                              .source = source,
                                              .context = wanted.context,
                                              .tag = wanted.tag,
                                              .ignore = wanted.ignore,
                                              .buffer = operation.buffer});
}

Operation& Process::receive_claimed(Operation& claim, std::uint64_t length) {
  return post_claimed(claim, length, false, false);
}

Operation& Process::try_claimed(Operation& claim, std::uint64_t length, bool unmapped) {
  return post_claimed(claim, length, true, unmapped);
}

Operation& Process::post_claimed(Operation& claim, std::uint64_t length, bool keeps_claim,
                                 bool unmapped) {
  Operation& operation = record({.kind = Kind::receive_claimed,
                                 .peer = claim.report->peer,
                                 .buffer = lend_target(length, 0, unmapped),
                                 .unmapped = unmapped,
                                 .context = claim.context,
                                 .tag = claim.report->tag,
                                 .claim = &claim,
                                 .keeps_claim = keeps_claim});
  return post(operation,
              wire::ReceiveClaimedCommand{.claim = claim.request, .buffer = operation.buffer});
}

void Process::cancel(Operation& operation, bool abandon) {
  if (operation.done()) return;
  const wire::CancelCommand command{.abandon = abandon, .request = operation.request};
  agent_.take_command(*this, [this, &operation, abandon, command] {
    operation.cancelled = true;
    // The command may have waited for a paused agent, behind one that has ended the operation.
    if (!operation.done()) {
      operation.abandoned |= abandon;
      operation.recalled |= !operation.abandoned && wire::is_of_mpi(operation.context);
    }
    world_.timeline.trace("{} {}", operation, abandon ? "abandoned" : "cancelled");
    library_.execute(command);
    if (operation.kind == Kind::send) library_.give_commands();
  });
}

Operation& Process::access(wire::PeerId peer, Region* region, const OneSided& request) {
  Operation& operation = record({.kind = Kind::access,
                                 .peer = peer,
                                 .buffer = {0, request.length},
                                 .access_mode = request.mode,
                                 .region = region,
                                 .offset = request.offset,
                                 .operand = world_.random().next(),
                                 .expected = request.expected});
  if (request.mode == wire::AccessMode::read) operation.buffer = lend_target(request.length);
  if (request.mode == wire::AccessMode::write)
    lend_source(operation, request.length, 0, request.pooled);
  return post(operation, wire::AccessCommand{.mode = request.mode,
                                             .peer = peer,
                                             .key = region ? region->key : Key{operation.operand},
                                             .offset = request.offset,
                                             .buffer = operation.buffer,
                                             .operand = operation.operand,
                                             .expected = request.expected});
}

Operation& Process::expose(std::uint64_t length, Access access) {
  Region& region = world_.regions.emplace_back(Region{.owner = this, .access = access});
  const ByteView content = stretch_of_tape(world_.random(), length);
  region.memory =
      memory.add({.length = length, .target = {content.begin(), content.end()}, .region = &region});
  return post(record({.kind = Kind::expose, .region = &region}),
              wire::ExposeCommand{.access = access, .memory = region.memory});
}

Operation& Process::withdraw(Region& region) {
  region.closing = world_.timeline.step();
  return post(record({.kind = Kind::withdraw, .region = &region}),
              wire::WithdrawCommand{.key = region.key});
}

void Process::store(Region& region, std::uint64_t offset, ByteView bytes) {
  for (Observer* observer : world_.observers) observer->storing(region, offset, bytes, false);
  copy_bytes(memory.find(region.memory).block->target.data() + offset, bytes);
}

Operation& Process::resolve(const Process& other) {
  return post(record({.kind = Kind::resolve, .operand = other.number()}),
              wire::ResolveCommand{.address = other.attachment_.address});
}

void Process::enroll(wire::PeerId peer, Context context) {
  const wire::EnrollCommand command{.peer = peer, .context = context};
  agent_.take_command(*this, [=, this] {
    world_.timeline.trace("{} enrolls {} in context {}", *this, peer, context.value);
    members_[context].insert(peer);
    library_.execute(command);
  });
}

void Process::acknowledge(const wire::PeerReport& report, bool give_up) {
  const wire::AcknowledgeCommand command{
      .give_up = give_up, .peer = report.peer, .serial = report.serial};
  agent_.take_command(*this, [=, this] {
    world_.timeline.trace("{} acknowledges report {} on {}{}", *this, report.serial, report.peer,
                          give_up ? ", giving it up" : "");
    Standing& standing = standings[report.peer];
    if (standing.state != Standing::State::good && report.serial >= standing.lost_serial) {
      standing.acknowledged_at = world_.timeline.step();
      const bool is_first = !std::exchange(standing.loss_acknowledged, true);
      if (is_first) standing.wildcards_freed_at = standing.acknowledged_at;
      if (is_first && standing.lost_serial != 0) {
        library_.before_next_command(
            [this, &standing] { standing.loss_acknowledgements.push_back(world_.moment()); });
      }
      if (give_up) standing.gave_up = world_.timeline.step();
    }
    library_.before_next_command([=, this] { note_resumption(report); });
    library_.execute(command);
  });
}

/// The agent is about to take the acknowledgement of that report.
void Process::note_resumption(const wire::PeerReport& report) {
  Standing& standing = standings[report.peer];
  if (standing.state == Standing::State::returned && report.serial >= standing.returned_serial &&
      !has_withheld_news_of(report.peer) && library_.unread_news_of(report.peer).empty()) {
    standing.state = Standing::State::good;
    standing.known = standing.returned_as;
    standing.resumptions.push_back(world_.moment());
  } else if (standing.state != Standing::State::good && report.change == PeerChange::restarted) {
    standing.overtaken_resumptions.emplace(report.serial, world_.moment());
  }
}

Operation& Process::ask_statistics() {
  Operation& operation =
      record({.kind = Kind::statistics, .buffer = lend_target(sizeof(Statistics))});
  return post(operation, wire::StatisticsCommand{.buffer = operation.buffer});
}

void Process::begin_flush(bool is_last) {
  const wire::FlushCommand command{.is_last = is_last};
  agent_.take_command(*this, [=, this] { library_.submit(bytes_of(command)); });
}

void Process::stop_receiving() {
  world_.timeline.trace("{} stops receiving", *this);
  receiving = false;
  const wire::StopReceivingCommand command;
  agent_.take_command(*this, [=, this] { library_.execute(command); });
}

Operation& Process::leave(Duration flush_time, bool flush_failed) {
  become(State::leaving);
  receiving = false;
  Operation& operation = record({.kind = Kind::leave});
  leave_operation = &operation;
  operation.called_at -= flush_time;
  flushed_before_leaving = flush_time > 0ns;
  return post(operation, wire::LeaveCommand{.flush_failed = flush_failed,
                                            .flush_ms = wire::in_age_units(flush_time)});
}

/// Such news has overtaken an acknowledgement, just as one does that lies unread in the ring.
bool Process::has_withheld_news_of(wire::PeerId peer) const {
  return !released && std::ranges::any_of(endpoint().withheld.entries(), [&](const auto& entry) {
    const auto* news = std::get_if<wire::PeerReport>(&entry.report);
    return news != nullptr && news->peer == peer;
  });
}

void Process::note_outcome(const wire::CompletionReport& report) {
  const auto found = pending.find(report.request);
  if (found == pending.end()) return;
  Operation& operation = *found->second;
  operation.outcome = report;
  operation.ready_at = world_.now();
  operation.was_refused_by_zombie = operation.kind == Kind::access &&
                                    report.cause == Cause::bad_key &&
                                    world_.deals_with_zombie(agent_, operation.peer.machine);
  operation.taken_back =
      operation.recalled && !operation.abandoned && report.cause == Cause::cancelled;
}

void Process::on_completion(wire::CompletionReport report, ByteView payload) {
  if (state == State::dead) return;
  const auto entry = pending.extract(report.request);
  world_.timeline.require(!entry.empty(), "contract: {} got a completion for no request", *this);
  if (!entry) return;
  Operation& operation = *entry.mapped();
  if (!payload.empty() && !write(report.address, payload)) report.cause = Cause::bad_buffer;
  operation.report = report;
  operation.completed = world_.moment();
  world_.timeline.trace("{} ends: {}, peer {}{}", operation, report.cause, report.peer,
                        report.matched ? fmt::format(", matched #{}", report.value) : "");
  for (Observer* observer : world_.observers) observer->completed(operation);
  take_effect(operation);
}

/// From here on, the buffer is the application's again.
void Process::take_effect(Operation& operation) {
  if (operation.kind == Kind::statistics) {
    copy_bytes(reinterpret_cast<std::byte*>(&last_statistics), memory.bytes(operation.buffer));
  }
  if (operation.kind == Kind::expose && operation.succeeded()) {
    operation.region->key = {operation.report->value};
  } else if (operation.kind == Kind::expose || operation.kind == Kind::withdraw) {
    operation.region->withdrawn = operation.completed.step;
    memory.remove(operation.region->memory);
  }
  if (operation.kind == Kind::expose || operation.kind == Kind::withdraw)
    library_.pairs().note_region(*operation.region);
  memory.remove(operation.buffer);
  if (operation.kind == Kind::leave) {
    world_.timeline.require(pending.empty(), "promise 3: {} left with requests unfinished", *this);
    become(State::left);
    memory = {};
  }
  const bool claims = operation.receive_mode == wire::ReceiveMode::claim && operation.succeeded();
  if (!claims) free_requests_.push_back(operation.request);
}

void Process::on_report(const wire::PeerReport& report) {
  if (state == State::dead) return;
  const bool lost = report.change == PeerChange::lost;
  world_.timeline.trace("{} report {}: {} {} ({})", *this, report.serial, report.peer,
                        lost ? "lost" : "is back", report.cause);
  Standing& standing = standings[report.peer];
  if (lost) {
    standing.state = Standing::State::lost;
    standing.lost_serial = report.serial;
    standing.lost_at = report_published.value_or(world_.moment()).time;
    standing.loss_acknowledged = false;
  } else {
    // The successor of a peer that left comes with no loss to acknowledge.
    if (standing.state == Standing::State::good) standing.loss_acknowledged = true;
    standing.state = Standing::State::returned;
    standing.returned_serial = report.serial;
    standing.returned_as = report.incarnation;
    standing.returned_at = world_.now();
    standing.returns[report.incarnation.value] = world_.timeline.step();
    standing.return_published =
        report_published ? report_published->step : standing.returns[report.incarnation.value];
  }
  reports.push_back(report);
  for (Observer* observer : world_.observers) observer->announced(*this, report);
}

bool Process::is_exposed(std::uint64_t address) {
  const Memory::Block* block = memory.find({address, 1}).block;
  return block != nullptr && block->region != nullptr;
}

/// The pool outlasts its process, as the agent has mapped it.
ByteView Process::pooled(wire::Extent extent) {
  const auto [block, offset] = memory.find(extent);
  return block != nullptr && block->pooled ? block->source.subspan(offset, extent.length)
                                           : ByteView{};
}

bool Process::read(std::uint64_t address, ByteSpan into) {
  const auto [block, offset] = touch({address, into.size()}, "read");
  if (block != nullptr) copy_bytes(into.data(), block->bytes().subspan(offset, into.size()));
  return block != nullptr;
}

bool Process::write(std::uint64_t address, ByteView bytes) {
  const auto [block, offset] = touch({address, bytes.size()}, "wrote");
  if (block == nullptr) return false;
  world_.timeline.require(block->source.empty(), "promise 3: a source of {} was written", *this);
  if (!block->source.empty() || bytes.empty()) return true;
  if (block->region != nullptr) {
    for (Observer* observer : world_.observers)
      observer->storing(*block->region, offset, bytes, true);
  }
  copy_bytes(block->target.data() + offset, bytes);
  return true;
}

Memory::Place Process::touch(wire::Extent extent, std::string_view action) {
  if (state == State::dead) return {};
  const Memory::Place place = memory.find(extent);
  world_.timeline.require(place.block != nullptr,
                          "promise 3: the agent {} {} B of {} that are not lent to it", action,
                          extent.length, *this);
  return place.block != nullptr && place.block->unmapped ? Memory::Place{} : place;
}

Incarnation Process::incarnation() const {
  const wire::EndpointAddress& address = attachment_.address;
  return wire::incarnation_of(address.agent, address.slot, address.generation);
}

bool Process::is_member(wire::PeerId peer, Context context) const {
  const auto enrolled = members_.find(context);
  return enrolled != members_.end() ? enrolled->second.contains(peer) : agent_.is_rank(peer);
}

Instant Process::hears_by(Instant made, wire::Extent lent) const {
  const auto is_lent = [&](std::uint64_t address) { return address - lent.address < lent.length; };
  made = reads_by(made);
  for (std::size_t place = 0; place < holdups.size(); ++place) {
    const auto [start, end] = holdups[place];
    const auto buffers = stuck_buffers.find(place);
    if (buffers != stuck_buffers.end() && std::ranges::none_of(buffers->second, is_lent)) continue;
    if (start <= made && made < end) return end == Instant::max() ? end : hears_by(end + 1ms, lent);
  }
  return made;
}

Instant Process::reads_by(Instant made) const {
  for (const auto& [start, end] : stops) {
    if (start <= made) made = std::max(made, caught_up_after(end));
  }
  return state == State::stopped && changed_at <= made ? Instant::max() : made;
}

Instant Process::caught_up_after(Instant end) const {
  if (end == Instant::max()) return end;
  const auto copying = copying_after.find(end);
  const Duration reading = 1ms + (copying != copying_after.end() ? copying->second : 0ns);
  Instant done = end + reading;
  for (const Agent::Pause& pause : agent_.pauses()) {
    if (pause.start > done || pause.end < end) continue;
    if (pause.end == Instant::max()) return pause.end;
    done = pause.end + reading;
  }
  return done;
}

bool Process::was_stopped(Instant from, Instant until) const {
  return (state == State::stopped && changed_at <= until) ||
         std::ranges::any_of(stops, [&](const std::pair<Instant, Instant>& stop) {
           return stop.first <= until && stop.second >= from;
         });
}

bool Process::was_held_up(Instant from, Instant until) const {
  return std::ranges::any_of(holdups, [&](const std::pair<Instant, Instant>& holdup) {
    return holdup.first <= until && holdup.second >= from;
  });
}

void Process::become(State next) {
  if (state == State::stopped) stops.emplace_back(changed_at, world_.now());
  if (!halted()) {
    halted_at = world_.now();
    has_run = true;
  }
  const bool resumes = state == State::stopped && next != State::stopped;
  state = next;
  if (resumes) library_.read_soon();
  changed_at = world_.now();
}

wire::RequestId Process::take_request() {
  if (free_requests_.empty()) return {request_count_++};
  const wire::RequestId request = free_requests_.back();
  free_requests_.pop_back();
  return request;
}

Operation& Process::record(Operation operation) {
  operation.number = world_.history.size();
  operation.owner = this;
  operation.called_at = world_.now();
  return world_.history.emplace_back(operation);
}

wire::Extent Process::lend_source(Operation& operation, std::uint64_t length, std::uint64_t address,
                                  bool pooled) {
  const auto has_a_twin = [&] {
    const auto start = reinterpret_cast<std::uintptr_t>(operation.content.data());
    return operation.region &&
           !operation.region->alignments.insert(start - operation.offset).second;
  };
  do {
    operation.content = stretch_of_tape(world_.random(), length);
  } while (has_a_twin());
  return operation.buffer = memory.add(
             {.length = length,
              .source = operation.content,
              .unmapped = operation.unmapped,
              .pooled = pooled && !operation.unmapped && length <= wire::direct_payload_limit},
             address);
}

wire::Extent Process::lend_target(std::uint64_t length, std::uint64_t address, bool unmapped) {
  return memory.add(
      {.length = length, .target = std::vector<std::byte>(length), .unmapped = unmapped}, address);
}

}  // namespace orrery::sim

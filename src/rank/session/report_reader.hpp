// Reads the agent's report ring, and hosts the matcher that its notices are for, and the pair
// rings.
//
//                  notices                 commands
//   report ring --+-------> core::Matcher ----------> CommandWriter
//                 |               | payloads and completions
//                 |  reports      v
//                 +----------> Placer --> ReportSink
//
// The agent has acknowledged what is in its ring, so none of that may be lost for want of memory.
// It goes into the reserve. If that runs low, the agent holds the senders back, and if it is spent
// all the same, the reader starves: it leaves the records where they are until there is memory.
// No request waits for that. Those of the agent end by previews, and the matcher's fail after a
// while.
#pragma once

#include "base/error_deadline.hpp"
#include "core/bypass/direct_connections.hpp"
#include "rank/api/errors.hpp"
#include "rank/memory/pair_mappings.hpp"
#include "rank/session/command_writer.hpp"
#include "rank/session/placer.hpp"
#include "rank/session/preview_reader.hpp"
#include "rank/session/socket_set.hpp"
#include "rank/session/status_writer.hpp"
#include "wire/attach.hpp"

namespace orrery::rank {

/// The application's commands that go to the matcher, and not straight to the agent.
template <typename Command>
concept ForMatcher = requires(core::Matcher matcher, Command command) { matcher.execute(command); };

/// It is used under the session's lock, except for `has_input`.
class ReportReader final : core::MatcherHost, core::PairHost, core::DirectHost, core::Recorder {
 public:
  /// `read` takes at most so many records.
  static constexpr std::size_t batch_records = core::Lookahead::batch;
  /// A receive outlasts a shortage as long as any harmless pause. It fails before its error would
  /// be late, had its source been lost unheard.
  static constexpr TimeLimit patience_without_memory = in_proportion(3s);

  /// `socket` is the one to the present agent.
  ReportReader(ipc::Channel& channel, SessionLock& lock, const Descriptor& socket,
               CommandWriter& commands, const ipc::MemoryMap& memory_map, ReportSink& sink);

  /// For each agent in turn. Their rings are at the same address.
  void start(const wire::AttachReply& agent);
  /// The agent is lost or has been left, and the matcher's messages go with it.
  void stop();

  /// Whether `read` has anything to do. Any thread may poll this.
  [[nodiscard]] bool has_input() const {
    return has_reports() || (is_starved() ? previews_.has_input() : pair_words_.has_record());
  }
  /// The same for the agent's ring alone.
  [[nodiscard]] bool has_reports() const {
    return ipc::Ring::poll(*polled_word_.load(std::memory_order_acquire));
  }
  /// Whether the next message is likely to come through a pair ring. Any thread may ask.
  [[nodiscard]] bool expects_neighbour() const { return pair_words_.carry_all_traffic(); }
  /// A thread has kept its core for that in vain, and may be sharing it with the sender.
  void note_vain_wait() { pair_words_.note_vain_wait(); }
  /// Whether chunks or the answers to short reads are on their way. Any thread may ask.
  [[nodiscard]] bool has_transfers() const { return pair_words_.has_transfers(); }
  /// The progress thread's batch ends at the first payload, which it is to place next.
  void read(Caller caller);
  /// Has the records of the next `read` miss the cache together, and not one after another.
  void look_ahead();
  /// For looking at what is yet to be read.
  [[nodiscard]] ipc::RingReader ring_reader() const { return ring_; }

  /// Any thread may ask these two.
  [[nodiscard]] bool is_starved() const { return is_starved_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool lacks_memory() const {
    return is_starved() || channel_.matcher.lacks_memory.load(std::memory_order_relaxed) != 0;
  }
  /// Ends either state if there is memory again.
  void review_memory();
  /// Follows each command, and each round of the progress thread.
  void tend_starvation() {
    if (still_starves()) do_without_notices();
  }
  bool still_starves() {
    if (is_starved()) [[unlikely]] {
      review_memory();
    }
    return is_starved();
  }
  /// As the Matcher's.
  [[nodiscard]] bool has_yet_to_hear_for(wire::RequestId receive) {
    return matcher_ && matcher_->has_yet_to_hear_for(receive);
  }
  /// While memory is short, only a receive that can free some is let in, or a look at its message.
  bool has_memory_for(const wire::ReceiveCommand& command) {
    return (!still_starves() && !reserve::is_low()) || has_message_for(command);
  }

  template <ForMatcher Command>
  void execute(const Command& command) {
    run_matcher([&] {
      direct_->note_command(command);
      pairs_->execute(command);
    });
    tend_starvation();
    if (placer_.has_work()) [[unlikely]] {
      settle(Caller::application);
    }
  }
  /// These two are as the matcher's. Without one, nothing is heard.
  std::uint64_t ask_for_echo();
  [[nodiscard]] bool has_heard(std::uint64_t echo) const {
    return matcher_ && matcher_->has_heard(echo);
  }

  /// Whether a notice may ever have closed a context. Any thread may ask.
  [[nodiscard]] bool has_heard_of_closing() const { return has_heard_of_closing_.load(); }
  [[nodiscard]] std::optional<std::uint64_t> closure_of(Context context) const {
    return matcher_ ? matcher_->contexts().closure(context) : std::nullopt;
  }
  /// The contexts that other members have closed here wait in a list, to be passed on. Without
  /// memory, one is left to the other members. Any thread may ask the first of these.
  [[nodiscard]] bool has_farewells() const { return has_farewells_.load(); }
  void note_farewell(Context context);
  std::vector<Context> take_farewells(std::size_t most);

  /// Null without a matcher. Only `read` and `execute` may read the rings.
  core::PairRings* pairs() { return pairs_ ? &*pairs_ : nullptr; }
  /// For a call of the rings or the direct connections that may allocate, or get to the matcher.
  /// Without one it does nothing.
  template <typename Part, typename Value, typename... Arguments>
  void call(Value (Part::*step)(Arguments...), std::type_identity_t<Arguments>... arguments) {
    run_matcher([&] {
      const auto parts = std::tie(*pairs_, pairs_->receiver(), *direct_);
      (std::get<Part&>(parts).*step)(arguments...);
    });
  }
  /// As in PairReceiver.
  bool take_own(const wire::SendCommand& command, ByteView payload) {
    bool is_taken = false;
    run_matcher([&] { is_taken = pairs_->receiver().take_own(command, payload); });
    if (placer_.has_work()) settle(Caller::application);
    return is_taken;
  }
  NeighbourPools& neighbour_pools() { return pair_mappings_.pools(); }
  /// For a thread that is about to sleep. False if it must look again instead.
  bool try_to_arm_pairs() {
    return !pairs_ || (!has_transfers() && (is_starved() || pairs_->receiver().try_to_arm()));
  }

  /// Null without a matcher.
  [[nodiscard]] const core::DirectConnections* direct() const {
    return direct_ ? &*direct_ : nullptr;
  }
  SocketSet& sockets() { return sockets_; }
  // These are as in DirectConnections.
  bool send_directly(wire::SendCommand& command, ByteView payload,
                     std::optional<Instant> end_of_last_burst);
  /// False if the caller has to submit the command.
  bool ask_owner(const wire::AccessCommand& command, std::optional<Instant> end_of_last_burst);
  /// Null without a matcher.
  auto* readable_regions() { return pairs_ ? &pairs_->reads().readable_regions() : nullptr; }
  /// Any thread may ask. It may also hold once they have been written.
  [[nodiscard]] bool holds_sends() const { return holds_sends_.load(std::memory_order_relaxed); }
  void write_held_sends() {
    holds_sends_.store(false, std::memory_order_relaxed);
    call(&core::DirectConnections::write_held);
  }
  std::size_t read_directly(Caller caller, Instant now);
  /// For a peer that has left, and is in no group.
  void forget(wire::PeerId peer) {
    if (pairs_) pairs_->sender().forget(peer);
    if (pairs_) pairs_->reads().forget(peer);
    if (direct_) direct_->forget(peer);
  }
  void answer_directly() { call(&core::DirectConnections::answer); }

  [[nodiscard]] const Placer& placer() const { return placer_; }
  /// For the progress thread. It puts the lock down meanwhile.
  void place_next(std::unique_lock<SessionLock>& held);

  /// Whether the agent records a trace. Any thread may look.
  [[nodiscard]] bool traces() const { return traces_.load(std::memory_order_relaxed); }

  StatusWriter& status() { return status_; }
  /// Whether the matcher has run since `list_messages`. Any thread may ask.
  [[nodiscard]] bool has_stale_list() const { return has_run_.load(std::memory_order_relaxed); }
  void list_messages();

 private:
  template <typename Step>
  void run_matcher(Step step) {
    ORRERY_INVARIANT(lock_.is_held());
    has_run_.store(true, std::memory_order_relaxed);
    if (matcher_ && !found_memory_for(step)) [[unlikely]] {
      give_up();
    }
  }
  template <typename Post>
  bool post_directly(std::optional<Instant> end_of_last_burst, Post post);
  bool has_message_for(const wire::ReceiveCommand& command);
  /// Comes before each step that takes something in, which may need so much beyond the usual.
  bool finds_memory(std::size_t further_bytes);
  bool finds_memory() override { return finds_memory(0); }
  void tell_agent_of_memory(bool is_low);
  void do_without_notices();
  void give_up();
  void end_matcher();
  void read_in_order(Caller caller);
  void read_previews();
  /// False if memory has run out, and the record must be read again.
  bool take_record(ByteView record);
  void take_preview(ByteView record);
  void meet_again(ByteView previewed);
  void take_completion(wire::CompletionReport report, ByteView payload);
  /// Ends a call that may have left work to the placer.
  void settle(Caller caller);
  void publish_position();

  Copy copy_out(const wire::CompletionReport& report, ByteView payload,
                std::size_t length) override {
    return placer_.place(report, payload, length);
  }
  Copy queue_copy(const wire::CompletionReport& report, ByteView payload,
                  std::size_t length) override {
    return placer_.queue(report, payload, length);
  }
  void note_tentative(wire::RequestId /*request*/) override { placer_.note_tentative(); }
  void complete(const wire::CompletionReport& report) override { placer_.pass_on(report); }
  void complete_read(const wire::CompletionReport& report, ByteView bytes) override {
    placer_.pass_on(report, bytes);
  }
  void submit(ByteView command) override { commands_.write(command); }
  void fetch(const wire::FetchCommand& command) override;
  void prefetch(wire::RequestId request, std::uint64_t address) override;
  void record(wire::TraceEvent event) override {
    submit(bytes_of(wire::TraceCommand{.event = event}));
  }
  void seal(wire::PeerId peer) override {
    pairs_->seal(peer);
    neighbour_pools().remove(peer);
  }
  std::unique_ptr<core::PairMemory> map_ring(const wire::PairNotice& notice) override {
    std::unique_ptr<core::PairMemory> memory;
    found_memory_for([&] { memory = pair_mappings_.map(socket_, notice); });
    return memory;
  }
  void note_recalled(const wire::ReceiveCommand& receive) override {
    sink_.note_recalled(receive.request);
    status_.note_posted(receive);
  }
  void start_ticking() override { lock_.call_progress_thread(); }
  bool is_resident(wire::Extent buffer) override { return placer_.is_resident(buffer); }
  bool read_buffer(std::uint64_t address, ByteSpan into) override;
  bool write_buffer(std::uint64_t address, ByteView bytes) override {
    return placer_.place_chunk(address, bytes);
  }
  bool can_fill(wire::Extent buffer) override { return placer_.can_fill(buffer); }
  ByteView view_pool(wire::PeerId source, wire::PooledPayload payload) override;
  wire::KeptSends& kept_sends(std::size_t place) override { return channel_.kept_sends[place]; }
  void start_polling() override {
    sockets_.begin_use();
    lock_.call_progress_thread();
  }

  alignas(cache_line_bytes) std::atomic<std::uint32_t*> polled_word_;
  std::atomic<bool> is_starved_ = false;
  core::PolledWords pair_words_;

  alignas(cache_line_bytes) ipc::Channel& channel_;
  SessionLock& lock_;
  const Descriptor& socket_;
  CommandWriter& commands_;
  ReportSink& sink_;
  ipc::RingReader ring_;
  PreviewReader previews_{channel_};
  Instant starved_at_;
  std::atomic<bool> traces_ = false;
  std::atomic<bool> has_heard_of_closing_ = false;
  std::atomic<bool> holds_sends_ = false;
  std::atomic<bool> has_run_ = false;
  std::atomic<bool> has_farewells_ = false;
  std::vector<Context> farewells_;
  Instant next_listing_;
  Placer placer_;
  StatusWriter status_;
  std::optional<core::Matcher> matcher_;  ///< Without it, nothing is read.
  PairMappings pair_mappings_;
  std::optional<core::PairRings> pairs_;  ///< They last as long as the matcher.
  SocketSet sockets_{channel_, socket_};
  std::optional<core::DirectConnections> direct_;  ///< Likewise.
};

}  // namespace orrery::rank

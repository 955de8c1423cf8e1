// Decides which receive of one endpoint gets which message. It runs in the rank's own process, for
// one attachment to an agent. It has no clock, thread or system call, and one caller at a time.
//
//   receive --> deferred --> started --+--> failed, for a loss, a leave or a closed context
//                                      +--> given the oldest unexpected message that it accepts
//                                      +--> waiting --> matched, cancelled or failed
//
// The matcher learns of everything late, but in order. A receive is deferred only while that would
// show: in the midst of the agent's news, until an acknowledgement has taken effect, and behind a
// probe that can't tell by itself why it has found nothing.
// journal/matching-in-the-rank.md has the reasons and the alternatives.
#pragma once

#include <absl/functional/function_ref.h>

#include <variant>

#include "core/match/hash_tables.hpp"
#include "core/match/lookahead.hpp"
#include "core/match/stalls.hpp"
#include "core/match/waiting_sends.hpp"

namespace orrery::core {

class Matcher {
 public:
  /// No other matcher may have had `status`. `unexpected_bytes` is the agent's setting.
  Matcher(MatcherHost& host, wire::MatcherStatus& status, std::uint64_t unexpected_bytes);
  Matcher(const Matcher&) = delete;
  Matcher& operator=(const Matcher&) = delete;

  // The application's commands. The matcher passes on to the agent what that needs of them. Before
  // a receive, the host applies the notices that are waiting.

  void execute(const wire::ReceiveCommand& command);
  void execute(const wire::ReceiveClaimedCommand& command);
  /// For any request. That of a send or an access may go straight to the agent instead.
  void execute(const wire::CancelCommand& command);
  void execute(const wire::EnrollCommand& command);
  void execute(const wire::CloseContextsCommand& command);
  void execute(const wire::AcknowledgeCommand& command);
  /// Ends every receive that has not matched. So does the next.
  void execute(const wire::StopReceivingCommand& command);
  void execute(const wire::LeaveCommand& command);
  /// Once `has_heard` holds for the result, the agent has carried out all earlier commands.
  std::uint64_t ask_for_echo();
  [[nodiscard]] bool has_heard(std::uint64_t echo) const { return echoes_heard_ >= echo; }

  /// A record of the report ring for which `wire::is_notice` holds, with its payload.
  void apply(ByteView record);
  /// A message from either kind of ring. `apply` calls this for the agent's.
  void arrive(const wire::Arrival& arrival, ByteView payload) {
    if (is_amid_news_) news_.settle();
    arrivals_.arrive(arrival, payload);
  }
  /// The buffer of the receive that would take such a message if it arrived now, if that is sure.
  std::optional<wire::Extent> buffer_for(Context context, wire::PeerId source, Tag tag) {
    if (is_amid_news_) return std::nullopt;
    const WaitingReceives::Position found = arrivals_.find_taker(context, source, tag);
    return found.queues != nullptr ? std::optional{found.receive().buffer} : std::nullopt;
  }
  /// Ends a copy that was `pending`, and completes its receive.
  void copied(wire::RequestId request, bool succeeded, ByteView payload) {
    stalls_.copied(request, succeeded, payload);
  }
  /// The agent has completed a request with an error.
  void note_failure(const wire::CompletionReport& report) { claims_.note_failure(report); }

  /// About the most memory that the notice could take, if that grows with what is waiting, or else
  /// 0. A matcher that runs out of memory is unsound, so the host must see to that first.
  [[nodiscard]] std::size_t memory_for(ByteView notice) {
    const auto kind = static_cast<wire::ReportKind>(notice.front());
    return kind >= wire::ReportKind::standing && kind <= wire::ReportKind::search
               ? memory_for_rare(notice)
               : 0;
  }
  /// For a host that has stopped reading the agent's notices, then and after each command. It ends
  /// the cancels that wait for one, and the probes that were not to wait, with `envelope_limit`.
  /// If the host `gives_up`, all receives that have no message yet fail with `system`.
  void do_without_notices(bool gives_up = false);
  /// Meanwhile, for a PayloadNotice that `apply` is going to get too.
  void preview(ByteView record);
  void resume_notices() { deliveries_.set_has_notices(true); }
  /// Whether a message is here that the receive accepts.
  bool has_message_for(const wire::ReceiveCommand& command);
  /// Whether the receive would simply wait, and no receive or message is in its context.
  bool has_nothing_for(const wire::ReceiveCommand& command);
  /// False once an unfinished receive has been offered all that was held back at its post, in vain.
  bool has_yet_to_hear_for(wire::RequestId receive);
  [[nodiscard]] bool is_receiving() const { return arrivals_.is_receiving(); }

  /// Visits about `most` of the oldest messages that wait for a receive. Their slots are not set.
  void list_messages(std::size_t most, Instant now,
                     absl::FunctionRef<void(const wire::Pending&)> visit) const;
  /// Visits the peers that have messages set aside, in no order, with the number of those.
  void list_set_aside(absl::FunctionRef<void(wire::PeerId, std::size_t)> visit) const;
  [[nodiscard]] const Contexts& contexts() const { return contexts_; }
  [[nodiscard]] const Claims& claims() const { return claims_; }
  Lookahead& lookahead() { return lookahead_; }
  /// It records each receive up to its completion or its fetch. The events' slots are not set.
  Tracer& tracer() { return output_.tracer; }
  /// Whether a receive that is posted now would have to wait for the agent before it starts.
  [[nodiscard]] bool defers() const {
    return is_amid_news_ || echoes_heard_ < echo_awaited_ || !deferred_.empty();
  }

 private:
  struct Deferred {
    std::variant<wire::ReceiveCommand, wire::ReceiveClaimedCommand, wire::EnrollCommand> command;
    std::uint64_t echo = 0;  ///< It starts once so many have been heard.
  };

  /// The cancel of a receive whose source the agent is being asked about.
  struct HeldCancel {
    wire::RequestId request;
    std::uint64_t order = 0;
    std::uint64_t echo = 0;
  };

  template <typename Command>
  void defer(const Command& command);
  template <typename Command>
  bool try_to_end(const Command& deferred, bool gives_up);
  void start_deferred(Cause miss = Cause::no_message);
  /// `miss` is what a probe that finds nothing fails with, if the agent has said so. False, with
  /// nothing done, if the agent has to be asked.
  bool start(const wire::ReceiveCommand& command, std::optional<Cause> miss);
  /// Null unless the receive has only to wait there.
  ContextQueues* usual_queues_of(const wire::ReceiveCommand& command);
  bool start_usual(const wire::ReceiveCommand& command);
  void start(const wire::ReceiveClaimedCommand& command) { claims_.receive(command); }
  void start(const wire::CancelCommand& command);
  void start(const wire::EnrollCommand& command);
  bool holds_cancel(WaitingReceives::Position position);
  void release_cancels(std::uint64_t echo);
  void begin_to_wait(ContextQueues& queues, const PostedReceive& receive);
  bool is_refused(Context context, const PostedReceive& receive);
  std::optional<Obstacle> obstacle_to_waiting(ContextQueues& queues, const PostedReceive& receive);
  /// True if the agent has just been asked about a peer.
  bool watch_sources(const wire::ReceiveCommand& command);
  void watch_members(Context context);
  std::size_t memory_for_rare(ByteView notice);
  void apply_rare(ByteView record);
  template <typename Notice, typename Apply>
  void apply_to_each(const Notice& notice, Apply apply);
  void apply(const wire::StandingNotice& notice);
  void apply(const wire::InterruptionNotice& notice);
  void apply(const wire::NewsNotice& notice);
  void apply(const wire::SearchNotice& notice);
  void apply(const wire::EchoNotice& notice);
  void close_contexts(const wire::ClosedContexts::Run& run);
  void close();

  MatcherOutput output_;
  bool is_amid_news_ = true;
  std::uint64_t echoes_asked_ = 0;
  std::uint64_t echoes_heard_ = 0;
  std::uint64_t echo_awaited_ = 0;  ///< That of the last acknowledgement or question.
  reserve::Deque<Deferred> deferred_;
  /// The requests among those, each with the cancel that is to follow its start.
  reserve::HashMap<std::uint32_t, std::optional<wire::CancelCommand>> deferred_requests_;
  reserve::Vector<HeldCancel> held_cancels_;  ///< At most one for each receive.

  Credits credits_;
  PeerTable peers_;
  Contexts contexts_;
  WaitingReceives receives_;
  KeptMessages messages_;
  Deliveries deliveries_;
  Claims claims_{output_, peers_, messages_, deliveries_};
  Searcher searcher_{output_, peers_, contexts_, receives_};
  MatcherParts parts_{output_,   peers_,      contexts_, receives_,
                      messages_, deliveries_, claims_,   searcher_};
  Arrivals arrivals_{parts_};
  PeerNews news_{parts_, arrivals_};
  Stalls stalls_{parts_, arrivals_, news_};
  WaitingSends sends_{credits_, contexts_, messages_, deliveries_, claims_};
  Lookahead lookahead_{output_.host, contexts_, receives_};
};

}  // namespace orrery::core

// The connection between a machine and the hub: a socket pair on one host, and otherwise TCP
// after the handshake. No message makes its receiver start anything that it wasn't told to locally.
#pragma once

#include <deque>
#include <memory>

#include "launch/event_loop.hpp"
#include "launch/job_plan.hpp"

namespace orrery::launch {

struct Message {
  enum class Kind : std::uint32_t {
    join,          ///< To the hub, first: a Join.
    table,         ///< From the hub, once all have joined: the JobTable.
    ready,         ///< On one host: this agent has started. From the hub: all have.
    fence,         ///< To the hub, a machine's part of a PMIx fence. From it, all the parts.
    fence_broken,  ///< To the hub: no rank is left here. From it: so the fence can't finish.
    stop,          ///< The job must end. It has a status, and the reason as its body.
    goodbye,       ///< The speaker is done, so the end of the link is no failure.
  };

  Kind kind{};
  std::int32_t status = 0;
  std::vector<std::byte> body;

  static Message stop(const Failure& failure);
  [[nodiscard]] Failure as_failure() const;
};

struct Join {
  wire::Card card;  ///< The hub fills in the job.
  std::uint32_t machines = 0;
  std::uint32_t ranks = 0;
  SharedSettings settings;
  std::uint32_t unused = 0;
};

/// An encoded message, shared by all the links that it goes out on.
using Frame = std::shared_ptr<const std::vector<std::byte>>;
Frame encode(const Message& message);

/// For the meeting, when there is nothing else to do but wait.
Outcome<Message> await_message(const Descriptor& socket, Instant deadline);

/// The queue of frames needs no limit, as each machine has at most one fence under way.
class Link {
 public:
  /// A longer message ends the link.
  static constexpr std::uint64_t body_limit = gibibyte;

  /// Gets nothing when the link has ended, which is its last call. It must not destroy the link.
  using Listener = std::function<void(std::optional<Message>)>;

  Link(EventLoop& loop, Descriptor socket, Listener listener);
  Link(const Link&) = delete;
  ~Link() { loop_.forget(socket_); }

  void send(Frame frame);
  void send(const Message& message) { send(encode(message)); }

  [[nodiscard]] const Descriptor& socket() const { return socket_; }
  [[nodiscard]] bool flushed() const { return outgoing_.empty(); }

 private:
  void write_some();
  void read_some();
  void end();

  EventLoop& loop_;
  Descriptor socket_;
  Listener listener_;
  std::deque<Frame> outgoing_;
  std::size_t sent_ = 0;  ///< Of the first frame.
  std::vector<std::byte> incoming_;
};

}  // namespace orrery::launch

#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <random>
#include <thread>
#include <unordered_map>
#include <vector>

#include "faults/client/buffer_observer.hpp"
#include "faults/client/buffers.hpp"
#include "faults/client/options.hpp"
#include "faults/client/recorder.hpp"
#include "orrery/orrery.hpp"

namespace orrery::faults {

/// A signal sets this to make the rank leave and return 1 from `main`.
inline std::atomic<bool> told_to_fail = false;

/// The number of bytes in an environment variable, which may end in K, M or G.
std::uint64_t setting(const char* variable, std::uint64_t otherwise);

/// The client's main thread: posts and records requests, runs timers, and answers peer events.
/// Nothing in it waits for a particular peer, so the load on the others goes on during a fault.
class Driver {
 public:
  using Post = std::function<Request(Bytes)>;
  /// Called with the buffer as the operation left it.
  using Done = std::function<void(Entry&, Bytes)>;

  Driver(const Options& the_options, Recorder& the_recorder, Job& the_job);

  /// Appends `entry`, with the incarnations of both ends.
  Entry& begin(Entry entry);
  void post(Entry& entry, Buffer buffer, const Post& call, Done done);
  /// These two do nothing to a request that has finished.
  void cancel(Entry& entry);
  void drop(Entry& entry);

  void after(Time delay, std::function<void()> action);
  /// Runs until `end`, and past it for as long as `busy` says so. Stops if `told_to_fail`.
  void run_until(
      Time end, const std::function<bool()>& busy = [] { return false; });
  /// Makes a call that may wait for a peer, and must not use the driver. If it takes long, a
  /// lookout records the completions and events that come meanwhile, but acts on none.
  void block_in(const std::function<void()>& call);
  /// Makes no call to Orrery for that long. Unless it spins, it watches the buffers meanwhile.
  void compute(Time duration, bool spinning);
  /// Leaves the job, and records how that ends each request.
  void leave();

  [[nodiscard]] Time now() const { return recorder.now(); }
  [[nodiscard]] bool winding_down() const { return now() >= options.until; }
  /// Uniform in [0, limit].
  std::uint64_t up_to(std::uint64_t limit) { return random_() % (limit + 1); }
  bool one_in(std::uint64_t chances) { return random_() % chances == 0; }
  /// In [0, limit], with each power of two about as likely as the next.
  std::size_t any_length(std::size_t limit);

  const Options& options;
  Recorder& recorder;
  Job& job;
  Buffers buffers;
  /// Called before a peer's successor is acknowledged.
  std::function<void(Rank)> on_successor = [](Rank) {};

 private:
  struct Pending {
    Entry* entry;
    Buffer buffer;
    Request request;
    Done done;
    BufferObserver observer;
  };
  struct Peer {
    Incarnation incarnation;
    Time known_since = 0;
  };

  void keep_lookout(const std::stop_token& stop);
  void observe_buffers();
  void take_events();
  void answer(const PeerEvent& event, const Entry& told);
  bool wait_for_longest_send(Time timeout);
  void take_finished(Time timeout);
  void finish(Pending pending);
  void retire_finished();
  void retire(Pending& pending, bool suspect);

  std::mt19937_64 random_;
  std::unordered_map<Name, Pending> pending_;
  std::unordered_map<std::int32_t, Peer> peers_;
  std::multimap<Time, std::function<void()>> timers_;
  Time last_look_for_events_;
  Time last_answer_ = 0;
  bool computed_ = false;
  /// Recorded, and yet to be acted on.
  std::vector<Pending> finished_;
  Name being_dropped_ = 0;

  /// The lookout uses the driver only with this lock, and while the main thread is blocked.
  std::mutex lookout_mutex_;
  Time blocked_since_ = never;
  std::jthread lookout_;
};

}  // namespace orrery::faults

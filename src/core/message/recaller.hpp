// Drops the messages that their senders take back.
//
// The first recall in a deep queue has it indexed. That is done in steps, and the recall waits
// outside its stream meanwhile, so that neither the agent's round nor the frames behind it are
// late. Recalls of messages that are set aside wait for the end of the round, so that the gaps
// which they leave are closed together.
#pragma once

#include <deque>

#include "core/message/admission.hpp"

namespace orrery::core {

class Recaller {
 public:
  Recaller(Environment& environment, Directory& directory, Endpoints& endpoints,
           Admission& admission)
      : environment_(environment),
        directory_(directory),
        endpoints_(endpoints),
        admission_(admission) {}

  /// False if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::RecallFrame& frame);
  void flush();
  [[nodiscard]] bool waits_for_next_round() const { return !waiting_.empty(); }
  /// The machine's epoch has ended, and its sequence numbers may come to name other messages.
  void abort(const Machine& machine);

 private:
  struct Recall {
    wire::PeerId source;
    wire::RecallFrame frame;
  };

  struct SetAside {
    Endpoint* endpoint = nullptr;
    std::vector<Kept>* messages = nullptr;
    std::size_t place = 0;
  };

  std::optional<SetAside> find_set_aside(const Recall& recall);
  void drop_set_aside();
  /// False if it takes more.
  bool take_step(const Recall& recall);

  Environment& environment_;
  Directory& directory_;
  Endpoints& endpoints_;
  Admission& admission_;
  /// Each that outlasts its round has indexed a `SequenceIndex::step` of envelopes, so the cap on
  /// those limits these too.
  std::deque<Recall> waiting_;
};

}  // namespace orrery::core

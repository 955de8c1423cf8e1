// How much of one rank's budgets is in use, as far as its agent knows.
#pragma once

#include <algorithm>

#include "wire/usage.hpp"

namespace orrery::core {

/// The agent charges each envelope and payload that it passes on, and the rank's matcher returns
/// the credit when it no longer holds them. So what is on its way to the rank counts as held.
class Credit {
 public:
  [[nodiscard]] std::uint64_t envelopes() const { return envelopes_.held(); }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_.held(); }

  void charge_envelope() { ++envelopes_.charged; }
  void charge_payload(std::uint64_t length) { bytes_.charged += wire::charge_for(length); }

  void take_back(const wire::Usage& usage) {
    envelopes_.take_back(usage.released_envelopes.get());
    bytes_.take_back(usage.released_bytes.get());
  }

 private:
  struct Account {
    std::uint64_t charged = 0;
    std::uint64_t released = 0;

    [[nodiscard]] std::uint64_t held() const { return charged - released; }
    /// A count that can't be true was scribbled on. To believe any of it would let the agent queue
    /// reports without end for a rank that reads none.
    void take_back(std::uint64_t claimed) {
      if (claimed <= charged) released = std::max(released, claimed);
    }
  };

  Account envelopes_;
  Account bytes_;
};

}  // namespace orrery::core

// Promise 5: every transfer ends within twice its wire time plus 50 ms.
//
// Transfers are judged in hindsight, as the ideal schedule needs to know which receive got which
// message. One is reported apart only if a fault between its own two machines came before its
// deadline. A fault that comes when it is already late excuses nothing.
#pragma once

#include "sim/checks/ideal_link.hpp"
#include "sim/checks/timings.hpp"
#include "sim/world/world.hpp"

namespace orrery::sim {

class ProgressCheck final : public Observer {
 public:
  explicit ProgressCheck(World& world) : world_(world) {}

  void conclude(bool drained) override;
  /// As of the last `conclude`.
  [[nodiscard]] const Timings& timings() const { return timings_; }

 private:
  /// A matched receive or probe, or a one-sided operation.
  struct Transfer {
    const Operation* operation;
    const Agent* source;
    const Agent* target;
    std::uint64_t length;
    Instant start;
    /// When both ends had their completions. Nothing if it failed, and so only took up the links.
    std::optional<Instant> end;
    bool first_contact = false;
    std::vector<std::pair<const IdealLink*, std::size_t>> places;  ///< Its links, and its indices.
    std::string lateness;   ///< Empty unless it has broken the promise.
    bool met_stop = false;  ///< Of the rank that has to match or place it, before its deadline.
    bool put_off = false;
  };
  enum class Passage : std::uint8_t { outward, inward, memory };

  [[nodiscard]] std::vector<Transfer> transfers_by_start() const;
  [[nodiscard]] Transfer transfer_of_match(const Operation& receive) const;
  [[nodiscard]] static Transfer transfer_of_access(const Operation& access);
  void note_first_contacts(std::vector<Transfer>& transfers) const;
  [[nodiscard]] Instant last_reset_before(const Transfer& transfer) const;
  [[nodiscard]] std::int64_t resets_during(const Transfer& transfer) const;
  void schedule(std::vector<Transfer>& transfers);
  void judge(Transfer& transfer);
  void blame(std::vector<Transfer>& transfers);
  bool put_off(Transfer& transfer) const;
  [[nodiscard]] Duration bound_of(const Transfer& transfer) const;
  [[nodiscard]] Duration round_trip_of(const Transfer& transfer) const;
  /// Whether the contract reports it apart, for something that began by `until`.
  [[nodiscard]] bool is_disturbed(const Transfer& transfer, Instant until) const;

  World& world_;
  std::map<std::pair<Site, Passage>, IdealLink> links_;
  Timings timings_;
};

}  // namespace orrery::sim

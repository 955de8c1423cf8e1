// All the couriers of one rank. One thread copies only so fast, so a block needs several.
#pragma once

#include <sched.h>

#include <thread>
#include <vector>

#include "ipc/courier_line.hpp"

namespace orrery::ipc {

class Couriers {
 public:
  /// Opens fewer lines if descriptors run out.
  void open(std::size_t count, Channel& channel, pid_t process, const RankMemory& memory) {
    for (Errand& errand : std::span{channel.errands}.first(count)) {
      auto line = CourierLine::open(errand, process, memory);
      if (!line) return;
      lines_.push_back(std::move(line));
    }
  }

  /// Those of each line in turn.
  [[nodiscard]] std::vector<int> rank_ends() const {
    std::vector<int> ends;
    for (const auto& line : lines_) std::ranges::copy(line->rank_ends(), std::back_inserter(ends));
    return ends;
  }

  /// As for one line. Nothing if none is free.
  std::optional<CourierLine::Moved> send(const Descriptor& socket, wire::Extent memory,
                                         RunningSum* sum = nullptr) {
    return on_any_line([&](CourierLine& line) { return line.send(socket, memory, sum); });
  }
  std::optional<CourierLine::Moved> receive(const Descriptor& socket, wire::Extent memory,
                                            RunningSum* sum = nullptr) {
    return on_any_line([&](CourierLine& line) { return line.receive(socket, memory, sum); });
  }
  std::optional<ssize_t> store(std::uint64_t address, ByteView bytes) {
    return on_any_line([&](CourierLine& line) { return line.store(address, bytes); });
  }
  /// Copies the start of `from` straight into another rank of this machine, or into this one.
  /// `may_place` is asked once the source's pages are in, and before the target is touched.
  std::optional<CourierLine::Moved> copy(
      wire::Extent from, Couriers& target, std::uint64_t to,
      absl::FunctionRef<bool()> may_place = [] { return true; }) {
    // If the target declines, no other line of the source would fare better, and nothing has moved.
    const auto place = [&](const Descriptor& pipe, std::size_t length) {
      if (!may_place()) return CourierLine::Moved{.count = 0};
      return target.receive(pipe, {to, length}).value_or(CourierLine::Moved{.count = 0});
    };
    const auto moved = on_any_line([&](CourierLine& line) { return line.lend(from, place); });
    return moved && moved->count.value_or(0) > 0 ? moved : std::nullopt;
  }

  /// As `RankMemory::Packer`. It waits a while for a line that other threads are using.
  bool copy_packed(std::uint64_t address, ByteSpan bytes, Use use) {
    const auto copy = [&](CourierLine& line) { return line.copy_packed(address, bytes, use); };
    const Instant limit = Clock::now() + CourierLine::packing_patience;
    while (!lines_.empty() && !has_overdue_line() && Clock::now() < limit) {
      if (const auto copied = on_any_line(copy)) return *copied;
      std::this_thread::sleep_for(20us);
    }
    return false;
  }

  void trim() {
    for (const auto& line : lines_) line->trim();
  }

  [[nodiscard]] std::size_t size() const { return lines_.size(); }

 private:
  [[nodiscard]] bool has_overdue_line() const {
    return std::ranges::any_of(lines_, &CourierLine::is_overdue);
  }

  /// Each core starts at a line of its own, so that couriers seldom have to move.
  template <typename Call>
  std::invoke_result_t<Call, CourierLine&> on_any_line(Call call) {
    const auto first = static_cast<std::size_t>(::sched_getcpu());
    for (std::size_t offset = 0; offset < lines_.size(); ++offset) {
      // The rank may be stopped, and a lane must not wait for each of its threads in turn.
      if (has_overdue_line()) break;
      CourierLine& line = *lines_[(first + offset) % lines_.size()];
      if (const auto moved = call(line)) return moved;
    }
    return std::nullopt;
  }

  std::vector<std::unique_ptr<CourierLine>> lines_;
};

}  // namespace orrery::ipc

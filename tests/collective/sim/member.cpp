#include "collective/sim/member.hpp"

#include <fmt/format.h>

#include <utility>

namespace orrery::collective::sim {
namespace {

/// The library's interval, and the longest that its timer may be late.
constexpr Duration asking_interval = 375ms;

}  // namespace

Member::Member(Network& network, int rank, const Tuning& tuning, std::vector<Record*> records)
    : Port(network, rank),
      topology_(network.machines, rank),
      tuning_(tuning),
      records_(std::move(records)) {
  network.ports.push_back(this);
  network.after(network.draw_delay(), [this] { enter(); });
  network.after(asking_interval, [this] { ask(); });
}

std::string Member::describe() const {
  return fmt::format("rank {}, in call {} of kind {} by {},", rank_, next_,
                     static_cast<int>(records_.at(next_)->order.kind), schedule_.algorithm);
}

void Member::learn_of_loss() {
  broken_ = true;
  wake();
}

void Member::wake() {
  if (std::exchange(is_awake_, true)) return;
  network_.after(network_.draw_delay(), [this] {
    is_awake_ = false;
    advance();
  });
}

void Member::enter() {
  if (network_.is_dead[rank_]) return;
  Record& record = *records_[next_];
  ++record.entered;
  Arguments& arguments = arguments_.emplace(record.order, rank_);
  plan(arguments.call, topology_, schedule_, tuning_);
  scratch_ = Bytes(schedule_.scratch_bytes);
  arguments.buffers.scratch = scratch_.data();
  if (record.order.kind == Kind::sparse_exchange) {
    messages_.reset(schedule_.signature, schedule_.slot_count + SparseExchange::extra_slots);
    exchange_.start(schedule_, arguments.parcels, arguments);
  } else {
    messages_.reset(schedule_.signature, schedule_.slot_count);
    executor_.start(schedule_, arguments.buffers, reducer_for(record.order));
  }
  advance();
}

void Member::advance() {
  if (!arguments_ || failed_ || network_.is_dead[rank_]) return;
  const bool is_sparse = arguments_->call.kind == Kind::sparse_exchange;
  const Progress progress = is_sparse ? exchange_.advance() : executor_.advance();
  if (progress == Progress::finished) return succeed();
  if (progress == Progress::failed || broken_) fail();
}

void Member::succeed() {
  Record& record = *records_[next_];
  const char* fault = arguments_->judge(record.answers);
  if (!is_idle()) fault = "has left a message in flight";
  if (record.order.kind == Kind::barrier && record.entered < record.order.size)
    fault = "has left a barrier that another has not entered";
  if (fault != nullptr) throw Violation{describe() + " " + fault};
  ++record.succeeded;
  arguments_.reset();
  if (++next_ < records_.size()) network_.after(network_.draw_delay(), [this] { enter(); });
}

void Member::fail() {
  failed_ = true;
  if (messages_.failure() && messages_.failure()->cause == Cause::bad_argument)
    records_[next_]->found_disagreement = true;
  if (!messages_.withdraw_all() || !is_idle())
    throw Violation{describe() + " has left a message in flight"};
  close();
  for (const int neighbour : topology_.neighbours())
    network_.carry(rank_, neighbour, [port = network_.ports[neighbour]] { port->close(); });
}

void Member::ask() {
  if (has_ended() || network_.is_dead[rank_]) return;
  network_.after(asking_interval, [this] { ask(); });
  for (const int asked : {messages_.awaited_peer(), rank_}) {
    network_.carry(rank_, asked, [=, this] {
      if (network_.ports[asked]->is_closed())
        network_.carry(asked, rank_, [this] { learn_of_loss(); });
    });
  }
}

}  // namespace orrery::collective::sim

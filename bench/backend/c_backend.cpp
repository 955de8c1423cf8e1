#include "bench/backend/c_backend.hpp"

#include "orrery/layout.h"

namespace orrery::bench {
namespace {

constexpr orrery_operator sum{.element = ORRERY_FLOAT64, .reduction = ORRERY_SUM};
constexpr orrery_operator maximum{.element = ORRERY_FLOAT64, .reduction = ORRERY_MAXIMUM};

orrery_request* start(const orrery_group* group, Collective kind, int root, ByteView input,
                      ByteSpan output) {
  const void* in = input.data();
  void* out = output.data();
  const std::size_t count = output.size() / sizeof(double);
  const std::size_t block = input.size() / orrery_size(group);
  using enum Collective;
  switch (kind) {
    case barrier: return orrery_start_barrier(group);
    case allreduce: return orrery_start_allreduce(group, out, out, count, sum);
    case reduce: return orrery_start_reduce(group, root, in, out, count, sum);
    case reduce_scatter: return orrery_start_reduce_scatter(group, in, out, count, sum);
    case scan: return orrery_start_scan(group, in, out, count, sum);
    case broadcast: return orrery_start_broadcast(group, root, out, output.size());
    case gather: return orrery_start_gather(group, root, in, input.size(), out);
    case scatter: return orrery_start_scatter(group, root, in, out, output.size());
    case allgather: return orrery_start_allgather(group, in, input.size(), out);
    case alltoall: return orrery_start_alltoall(group, in, out, block);
    case alltoallv: break;
  }
  std::vector<orrery_part> parts;
  for (std::size_t at = 0; at < input.size(); at += block) parts.push_back({at, block});
  return orrery_start_alltoallv(group, in, input.size(), parts.data(), out, output.size(),
                                parts.data());
}

std::unique_ptr<orrery_layout, void (*)(orrery_layout*)> layout_of(Strides blocks) {
  orrery_layout* layout = nullptr;
  orrery_layout_strided(blocks.count, blocks.length, static_cast<std::ptrdiff_t>(blocks.stride), 0,
                        &layout, nullptr);
  return {layout, orrery_layout_free};
}

class CBackend final : public Backend {
 public:
  CBackend(std::shared_ptr<orrery_endpoint> job, std::shared_ptr<const orrery_group> world)
      : job_(std::move(job)), holder_(std::move(world)) {}

  [[nodiscard]] std::string_view name() const override { return "Orrery in C"; }
  [[nodiscard]] int rank() const override { return orrery_rank(world_); }
  [[nodiscard]] Layout layout() const override {
    const int machines = orrery_machine_count(job_.get());
    return {machines, orrery_size(world_) / machines};
  }

  std::unique_ptr<Backend> duplicate(Matching matching) override {
    orrery_group* made = nullptr;
    if (matching == Matching::shared ||
        !succeeded(orrery_group_with_context(world_, ++last_context_, &made, &error_)))
      return std::make_unique<CBackend>(job_, holder_);
    return std::make_unique<CBackend>(job_, std::shared_ptr<orrery_group>(made, orrery_group_free));
  }

  void reserve(std::size_t count) override {
    requests_.resize(count);
    completions_.resize(count);
  }

  void send(Slot slot, int to, int tag, ByteView data) override {
    requests_[slot] = orrery_send(world_, to, tag, data.data(), data.size(), nullptr);
  }

  void send_as(SendMode mode, Slot slot, int to, int tag, ByteView data) override {
    const orrery_cause cause =
        mode == SendMode::standard
            ? ORRERY_TRY_AGAIN
            : orrery_send_buffered(world_, to, tag, data.data(), data.size(), nullptr, &error_);
    cause == ORRERY_TRY_AGAIN ? send(slot, to, tag, data) : void(succeeded(cause));
  }

  void flush() override { succeeded(orrery_flush(job_.get(), ORRERY_FOREVER, &error_)); }

  void receive(Slot slot, int from, int tag, ByteSpan buffer) override {
    requests_[slot] =
        orrery_receive(world_, from == anything ? ORRERY_ANY_SOURCE : from, tag,
                       tag == anything ? ORRERY_ANY_TAG : 0, buffer.data(), buffer.size());
  }

  void send_strided(Slot slot, int to, int tag, ByteView array, Strides blocks) override {
    requests_[slot] = orrery_send_strided(world_, to, tag, array.data(), array.size(),
                                          layout_of(blocks).get(), nullptr);
  }

  void receive_strided(Slot slot, int from, int tag, ByteSpan array, Strides blocks) override {
    requests_[slot] = orrery_receive_strided(world_, from, tag, 0, array.data(), array.size(),
                                             layout_of(blocks).get());
  }

  void read(Slot slot, int owner, std::uint64_t offset, ByteSpan buffer) override {
    requests_[slot] =
        orrery_read(world_, {owner, keys_[owner], offset}, buffer.data(), buffer.size());
  }

  void wait_all(SlotRange slots) override {
    // Each failure is counted as its request is finished.
    if (slots.count > 1)
      orrery_wait_all(&requests_[slots.first], slots.count, ORRERY_FOREVER, nullptr);
    for (Slot slot = slots.first; slot < slots.first + slots.count; ++slot) {
      if (requests_[slot] != nullptr)
        finish(std::exchange(requests_[slot], nullptr), &completions_[slot]);
    }
  }

  std::span<const Slot> collect(SlotRange slots, Patience patience) override {
    if (std::size_t first = 0; patience == Patience::wait_for_one)
      orrery_wait_any(&requests_[slots.first], slots.count, ORRERY_FOREVER, &first, nullptr);
    collected_.clear();
    for (Slot slot = slots.first; slot < slots.first + slots.count; ++slot) {
      if (requests_[slot] != nullptr && orrery_test(requests_[slot]))
        wait(collected_.emplace_back(slot));
    }
    return collected_;
  }

  void poll() override {}
  [[nodiscard]] Arrival arrival(Slot slot) const override {
    const orrery_completion& done = completions_[slot];
    return {done.peer, static_cast<int>(done.tag), done.length,
            static_cast<Protocol>(done.protocol)};
  }

  void expose(ByteSpan memory) override {
    const bool is_exposed = succeeded(orrery_expose(job_.get(), memory.data(), memory.size(),
                                                    ORRERY_ACCESS_READ, &region_, &error_));
    const std::uint64_t own = is_exposed ? orrery_region_key(region_) : 0;
    keys_.resize(orrery_size(world_));
    finish(orrery_start_allgather(world_, &own, sizeof(own), keys_.data()));
  }

  void withdraw() override {
    barrier();
    orrery_withdraw(std::exchange(region_, nullptr));
  }

  void publish() override {}
  void barrier() override { finish(orrery_start_barrier(world_)); }

  void allreduce(std::span<double> values, Combine combine) override {
    finish(orrery_start_allreduce(world_, values.data(), values.data(), values.size(),
                                  combine == Combine::sum ? sum : maximum));
  }

  void call(Collective kind, int root, ByteView input, ByteSpan output) override {
    finish(start(world_, kind, root, input, output));
  }

  void start_sum(Slot slot, std::span<double> values) override {
    requests_[slot] =
        orrery_start_allreduce(world_, values.data(), values.data(), values.size(), sum);
  }

  std::shared_ptr<std::byte> allocate(std::size_t length) override {
    orrery_allocation* made = nullptr;
    if (!succeeded(orrery_allocate(length, &made, &error_))) return nullptr;
    return {std::shared_ptr<orrery_allocation>(made, orrery_allocation_free),
            static_cast<std::byte*>(orrery_allocation_bytes(made))};
  }

 private:
  bool succeeded(orrery_cause cause) {
    if (cause != ORRERY_OK) count_error(error_.message);
    return cause == ORRERY_OK;
  }
  void finish(orrery_request* request, orrery_completion* completion = nullptr) {
    succeeded(orrery_finish(request, completion, &error_));
  }

  std::shared_ptr<orrery_endpoint> job_;
  std::shared_ptr<const orrery_group> holder_;
  const orrery_group* world_ = holder_.get();
  std::uint32_t last_context_ = 0;
  orrery_error error_{};
  orrery_region* region_ = nullptr;
  std::vector<std::uint64_t> keys_;
  std::vector<orrery_request*> requests_;
  std::vector<orrery_completion> completions_;
  std::vector<Slot> collected_;
};

}  // namespace

Outcome<std::unique_ptr<Backend>> join_orrery_in_c() {
  orrery_endpoint* joined = nullptr;
  orrery_error error{};
  if (orrery_join(&joined, &error) != ORRERY_OK) return failure("{}", error.message);
  const std::shared_ptr<orrery_endpoint> job(joined, orrery_endpoint_free);
  return std::make_unique<CBackend>(job,
                                    std::shared_ptr<const orrery_group>(job, orrery_world(joined)));
}

}  // namespace orrery::bench

#pragma once

#include "net/emulated/registrations.hpp"

namespace orrery::test {

/// A network that registers memory, and carries nothing.
struct SilentNetwork final : core::Network {
  [[nodiscard]] core::NetworkProperties properties() const override { return {}; }
  void send_datagram(const wire::NetworkAddress& /*address*/, ByteView /*datagram*/) override {}
  void dial(wire::MachineId /*machine*/, const wire::NetworkAddress& /*address*/,
            const wire::Greeting& /*greeting*/, bool /*insists*/) override {}
  std::size_t transmit(wire::MachineId /*machine*/, ByteView /*bytes*/) override { return 0; }
  void disconnect(wire::MachineId /*machine*/) override {}
  std::optional<core::MemoryKey> register_memory(core::SessionId session, wire::Extent memory,
                                                 core::MemoryUse /*use*/, Access rights) override {
    registered_bytes += memory.length;
    const auto key = registrations.add(session, memory, rights);
    if (key) registrations[*key].page_changes = page_changes;
    if (key) registrations[*key].ready_at = Instant{};
    return key;
  }
  core::KeyState state_of(core::MemoryKey key, Access needed) override {
    return registrations[key].state(needed, page_changes, {});
  }
  void deregister_memory(core::MemoryKey key) override { registrations.remove(key); }
  std::optional<core::Opening> expect_slice(wire::MachineId /*machine*/,
                                            const core::SliceJob& job) override {
    return core::Opening{.registered = job.registered};
  }
  void send_slice(wire::MachineId /*machine*/, const core::SliceJob& /*job*/) override {}
  void forget_slice(wire::MachineId /*machine*/, wire::SliceId /*slice*/) override {}

  net::Registrations registrations{UINT64_MAX};
  std::uint64_t page_changes = 0;
  std::uint64_t registered_bytes = 0;  ///< The sum of all that it was ever asked to register.
};

}  // namespace orrery::test

// The socket of one control stream, and the long transfers on it that need no engine lock.
#pragma once

#include <memory>

#include "agent/checked_stream.hpp"
#include "os/socket.hpp"

namespace orrery::agent {

/// One thread may send while another receives.
struct ControlSocket {
  /// How much was taken. A broken connection takes nothing.
  std::size_t send(ByteView bytes) {
    return is_checked ? writer.send(file, bytes) : os::send_some(file, bytes).value_or(0);
  }

  Descriptor file;
  bool is_checked = false;
  CheckedWriter writer;
  CheckedReader reader;
};

/// One call's worth of bytes, with their checksums. It keeps the socket open.
struct SocketJob {
  enum class Kind : std::uint8_t { send, receive };
  static constexpr std::size_t most_bytes = 256 * kibibyte;

  void run() {
    if (kind == Kind::send) return bytes.drop_front(socket->send(bytes.bytes()));
    const std::size_t checked = bytes.size();
    bytes.append(socket->reader.unfinished());
    received = os::receive_some(socket->file, bytes.extend(most_bytes));
    bytes.drop_back(most_bytes - received.value_or(0));
    is_sound = !socket->is_checked || socket->reader.unwrap(bytes, checked);
  }

  Kind kind{};
  wire::MachineId machine;
  std::shared_ptr<ControlSocket> socket;
  ByteQueue bytes;  ///< What is left to send, or the frames that have passed their checks.
  std::optional<std::size_t> received;  ///< Nothing if the connection is broken.
  bool is_sound = true;
};

}  // namespace orrery::agent

// Makes both ends of each connection of Open MPI's TCP transport prove that they are of this job.
//
// Each begins with a greeting: the sender's name, and a fixed word of 16 bytes. Only that goes
// through `send` and `recv`. On its way the word is replaced by a proof.
#include "mpi/coll/component.hpp"

#include <netinet/in.h>
#include <sys/socket.h>

#include <bit>
#include <cstdlib>
#include <cstring>
#include <optional>

#include "base/secret.hpp"
#include "mpi/interposition.hpp"

namespace orrery::mpi {
namespace {

struct Greeting {
  std::uint64_t sender;
  Proof word;
};

constexpr auto plain_word = std::bit_cast<Proof>(std::array<char, sizeof(Proof)>{"OPAL-TCP-BTL"});
constexpr std::string_view purpose = "greeting of Open MPI's TCP";

std::optional<Secret> secret;

/// `name_end` is getsockname or getpeername. It is 0 for a socket of another kind.
in_port_t port_of(int socket, decltype(&::getsockname) name_end) {
  sockaddr_in6 address{};
  socklen_t length = sizeof(address);
  name_end(socket, reinterpret_cast<sockaddr*>(&address), &length);
  return address.sin6_family == AF_INET || address.sin6_family == AF_INET6 ? address.sin6_port : 0;
}

bool is_greeting(int socket, std::size_t length) {
  return secret && length == sizeof(Greeting) && port_of(socket, ::getsockname) != 0;
}

ssize_t send(int socket, const void* bytes, std::size_t length, int flags) {
  if (!is_greeting(socket, length)) return ::send(socket, bytes, length, flags);
  Greeting greeting{};
  std::memcpy(&greeting, bytes, length);
  const std::array ports{port_of(socket, ::getsockname), port_of(socket, ::getpeername)};
  greeting.word = secret->prove(purpose, {bytes_of(greeting.sender), bytes_of(ports)});
  return ::send(socket, &greeting, length, flags);
}

/// A wrong greeting reads as the connection's end. So does a part of one, for whose rest Open MPI
/// would wait.
ssize_t receive(int socket, void* bytes, std::size_t length, int flags) {
  if (!is_greeting(socket, length)) return ::recv(socket, bytes, length, flags);
  const std::array ports{port_of(socket, ::getpeername), port_of(socket, ::getsockname)};
  Greeting greeting{};
  const ssize_t received = ::recv(socket, &greeting, length, flags);
  if (received < 0) return received;
  if (received != sizeof(greeting) ||
      !secret->verify(greeting.word, purpose, {bytes_of(greeting.sender), bytes_of(ports)})) {
    return 0;
  }
  greeting.word = plain_word;
  std::memcpy(bytes, &greeting, length);
  return received;
}

}  // namespace

/// The launcher derives the PMIx namespace from the job's secret, and no rank can do without it.
void prove_greetings(const void* transport) {
  const char* job = std::getenv("PMIX_NAMESPACE");
  if (job == nullptr || !std::string_view(job).starts_with("orrery-")) return;
  if (interpose(transport, "send", reinterpret_cast<void*>(send)) != nullptr &&
      interpose(transport, "recv", reinterpret_cast<void*>(receive)) != nullptr) {
    secret = Secret(job);
  }
}

void stop_proving_greetings() {
  secret.reset();
}

bool greetings_are_proved() {
  return secret.has_value();
}

}  // namespace orrery::mpi

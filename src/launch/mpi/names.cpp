#include "launch/mpi/names.hpp"

#include <utility>

namespace orrery::launch {
namespace {

/// The first byte is the action or the result, since a status from the hub means a failure.
Message message_of(auto code, const std::string& rest) {
  const std::string text = static_cast<char>(code) + rest;
  const ByteView bytes = std::as_bytes(std::span(text));
  return {.kind = Message::Kind::name, .body = {bytes.begin(), bytes.end()}};
}

template <typename Code>
std::pair<Code, std::string> parts_of(const Message& message) {
  ByteView rest = message.body;
  const Code code = take<Code>(rest).value_or(Code{});
  return {code, {reinterpret_cast<const char*>(rest.data()), rest.size()}};
}

}  // namespace

Message NameTable::answer(const Message& request) {
  const auto [action, text] = parts_of<NameRequest::Action>(request);
  const std::size_t end = text.find('\0');
  const NameAnswer answer = carry_out({action, text.substr(0, end), text.substr(end + 1)});
  return message_of(answer.result, answer.port);
}

NameAnswer NameTable::carry_out(const NameRequest& request) {
  using enum NameAnswer::Result;
  const auto entry = ports_.find(request.name);
  if (request.action == NameRequest::Action::publish) {
    if (entry == ports_.end() && ports_.size() == name_limit) return {full};
    ports_[request.name] = request.port;
    return {done};
  }
  if (entry == ports_.end()) return {absent};
  if (request.action == NameRequest::Action::look_up) return {done, entry->second};
  ports_.erase(entry);
  return {done};
}

Message NameRequests::begin(const NameRequest& request, NameListener listener) {
  listeners_.push_back(std::move(listener));
  return message_of(request.action, request.name + '\0' + request.port);
}

void NameRequests::finish(const Message& answer) {
  if (listeners_.empty()) return;
  const NameListener listener = std::move(listeners_.front());
  listeners_.pop_front();
  const auto [result, port] = parts_of<NameAnswer::Result>(answer);
  listener({result, port});
}

void NameRequests::give_up() {
  for (const NameListener& listener : std::exchange(listeners_, {}))
    listener({NameAnswer::Result::unreachable});
}

}  // namespace orrery::launch

#include "agent/insight/metrics_server.hpp"

#include <algorithm>

namespace orrery::agent {
namespace {

class Exposition {
 public:
  explicit Exposition(const wire::AgentId& agent_id)
      : labels_(fmt::format(R"(orrery_job="{:016x}",machine="{}")", agent_id.job,
                            agent_id.machine.value)) {}

  void add(std::string_view name, std::string_view meaning, std::uint64_t value) {
    describe(name, meaning);
    text_ += fmt::format("orrery_{}{{{}}} {}\n", name, labels_, value);
  }

  void add_by_protocol(std::string_view name, std::string_view meaning, std::uint64_t eager,
                       std::uint64_t pull, std::uint64_t pipeline) {
    describe(name, meaning);
    for (const auto& [protocol, value] :
         {std::pair{"eager", eager}, {"pull", pull}, {"pipeline", pipeline}}) {
      text_ += fmt::format("orrery_{}{{{},protocol=\"{}\"}} {}\n", name, labels_, protocol, value);
    }
  }

  [[nodiscard]] const std::string& text() const { return text_; }

 private:
  void describe(std::string_view name, std::string_view meaning) {
    text_ += fmt::format("# HELP orrery_{0} {1}\n# TYPE orrery_{0} {2}\n", name, meaning,
                         name.ends_with("_total") ? "counter" : "gauge");
  }

  std::string labels_;
  std::string text_;
};

void add_traffic(Exposition& page, const Statistics& counted) {
  page.add_by_protocol("received_messages_total", "Messages received.", counted.eager_messages,
                       counted.pull_messages, counted.pipeline_messages);
  page.add_by_protocol("received_bytes_total", "Bytes received, one-sided ones included.",
                       counted.eager_bytes, counted.pull_bytes, counted.pipeline_bytes);
  page.add("staged_bytes_total", "Bulk bytes copied through the agent.", counted.staged_bytes);
  page.add("declined_messages_total", "Eager payloads left with their senders for lack of budget.",
           counted.declined_messages);
  page.add("registrations_total", "Chunks registered.", counted.registrations);
  page.add("registration_hits_total", "Chunks found registered.", counted.registration_hits);
  page.add("registration_evictions_total", "Chunks unregistered to make room.",
           counted.registration_evictions);
}

void add_endpoints(Exposition& page, const wire::Snapshot& snapshot) {
  std::uint64_t attached = 0;
  std::uint64_t operations = 0;
  std::uint64_t losses = 0;
  std::uint64_t fullest = 0;
  for (const wire::SnapshotEndpoint& endpoint : snapshot.endpoints) {
    attached += endpoint.owner.process != 0 ? 1 : 0;
    operations += endpoint.operations;
    losses += endpoint.losses;
    fullest = std::max(fullest, endpoint.unexpected_bytes);
  }
  std::uint64_t oldest = 0;
  for (const wire::Pending& operation : snapshot.operations) {
    oldest = std::max(oldest, operation.age_milliseconds);
  }
  page.add("endpoints", "Endpoints attached.", attached);
  page.add("waiting_operations", "Operations posted and not complete.", operations);
  page.add("oldest_operation_seconds", "The age of the oldest waiting operation that is listed.",
           oldest / 1000);
  page.add("lost_peers", "Pairs of an endpoint and a peer that it has lost.", losses);
  page.add("unexpected_bytes", "Unexpected payload at the endpoint that has most.", fullest);
}

std::string response(std::string_view status, std::string_view body) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\n"
      "Connection: close\r\n\r\n{}",
      status, body.size(), body);
}

}  // namespace

std::string format_metrics(const wire::Snapshot& snapshot) {
  const wire::SnapshotHeader& header = snapshot.header;
  const Statistics& counted = header.statistics;
  Exposition page(header.agent_id);
  add_traffic(page, counted);
  add_endpoints(page, snapshot);
  page.add("unexpected_limit_bytes", "The setting unexpected_bytes.", header.unexpected_limit);
  page.add("unmatched_messages", "Messages that wait for a receive.", counted.waiting_envelopes);
  page.add("unmatched_messages_limit", "The setting envelope_limit.", header.envelope_limit);
  page.add("pinned_bytes", "Registered memory.", counted.pinned_bytes);
  page.add("pinned_limit_bytes", "The setting pinned_bytes.", header.pinned_limit);
  page.add("connected_machines", "Machines with a connection.", counted.connected_machines);
  page.add("lost_machines", "Machines whose link has been given up.",
           std::ranges::count(snapshot.links, 1, &wire::SnapshotLink::lost));
  return page.text();
}

MetricsServer::MetricsServer(Descriptor listener, std::function<std::string()> make_page)
    : listener_(std::move(listener)), make_page_(std::move(make_page)) {
  poller_.watch(listener_, EPOLLIN, {os::Source::stream_listener});
}

void MetricsServer::serve(Instant now) {
  std::array<epoll_event, scraper_limit> events{};
  for (const epoll_event& event : poller_.wait(events, 0ns)) {
    const os::Token token = os::Token::of(event);
    if (token.source == os::Source::stream_listener) {
      admit();
    } else if (const auto found = scrapers_.find(token.number); found != scrapers_.end()) {
      if (!hear(found->second, now)) scrapers_.erase(found);
    }
  }
}

void MetricsServer::admit() {
  Descriptor socket = os::accept_from(listener_);
  if (!socket) return;
  if (scrapers_.size() == scraper_limit) scrapers_.erase(scrapers_.begin());
  poller_.watch(socket, EPOLLIN, {os::Source::reply, ++last_number_});
  scrapers_.emplace(last_number_, Scraper{std::move(socket)});
}

bool MetricsServer::hear(Scraper& scraper, Instant now) {
  std::array<char, kibibyte> piece{};
  const auto length = os::receive_some(scraper.socket, std::as_writable_bytes(std::span{piece}));
  if (!length) return false;
  scraper.request.append(piece.data(), *length);
  if (!scraper.request.ends_with("\r\n\r\n")) return scraper.request.size() < request_limit;
  // A few kilobytes always fit in a new socket.
  const std::string text = answer(scraper.request, now);
  std::ignore = os::send_some(scraper.socket, std::as_bytes(std::span{text}));
  return false;
}

std::string MetricsServer::answer(std::string_view request, Instant now) {
  if (!request.starts_with("GET /metrics ") && !request.starts_with("GET /metrics?")) {
    return response("404 Not Found", "There is only GET /metrics.\n");
  }
  if (now >= page_expires_) {
    page_ = make_page_();
    page_expires_ = now + freshness;
  }
  return response("200 OK", page_);
}

}  // namespace orrery::agent

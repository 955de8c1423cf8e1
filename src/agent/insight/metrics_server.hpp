// An agent's metrics, and just enough HTTP for Prometheus: `GET /metrics`, one answer, and goodbye.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "os/poller.hpp"
#include "os/socket.hpp"
#include "wire/snapshot.hpp"

namespace orrery::agent {

/// One machine's counters and budgets, in Prometheus's text format. Its length doesn't depend on
/// the job's size, and it names no tag, peer or process.
std::string format_metrics(const wire::Snapshot& snapshot);

/// Scrapers hold no secret, so nothing that they send is more than compared, and they can't make
/// the agent work often: a page is reused while it is fresh.
class MetricsServer {
 public:
  /// One more pushes the oldest out.
  static constexpr std::size_t scraper_limit = 16;
  /// A longer request is dropped.
  static constexpr std::size_t request_limit = 8 * kibibyte;
  static constexpr Duration freshness = 500ms;

  MetricsServer(Descriptor listener, std::function<std::string()> make_page);

  /// Readable when there is something to `serve`.
  [[nodiscard]] const Descriptor& descriptor() const { return poller_.descriptor(); }
  /// Never blocks.
  void serve(Instant now);

 private:
  struct Scraper {
    Descriptor socket;
    std::string request;
  };

  void admit();
  /// False once the connection is over.
  bool hear(Scraper& scraper, Instant now);
  std::string answer(std::string_view request, Instant now);

  os::Poller poller_;
  Descriptor listener_;
  std::function<std::string()> make_page_;
  std::map<std::uint64_t, Scraper> scrapers_;  ///< Oldest first.
  std::uint64_t last_number_ = 0;
  std::string page_;
  Instant page_expires_;
};

}  // namespace orrery::agent

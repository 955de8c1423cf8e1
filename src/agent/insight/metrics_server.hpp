// Just enough HTTP for Prometheus: `GET /metrics`, one answer, and goodbye.
#pragma once

#include <functional>
#include <map>

#include "agent/poller.hpp"
#include "transport/tcp/socket.hpp"

namespace orrery::agent {

/// Scrapers hold no secret, so nothing that they send is more than compared, and they can't make
/// the agent work often: a page is reused while it is fresh.
class MetricsServer {
 public:
  /// One more pushes the oldest out.
  static constexpr std::size_t scraper_limit = 16;
  /// A longer request is dropped.
  static constexpr std::size_t request_limit = 8 * kibibyte;
  static constexpr Duration freshness = 500ms;

  /// `request_page` is called when a scraper finds no fresh page, and must lead to `publish`.
  MetricsServer(Descriptor listener, std::function<void()> request_page);

  /// Readable when there is something to `serve`.
  [[nodiscard]] const Descriptor& descriptor() const { return poller_.descriptor(); }
  /// Never blocks.
  void serve(Instant now);
  /// Answers the scrapers that wait, and those that come while the page is fresh.
  void publish(std::string_view page, Instant now);

 private:
  struct Scraper {
    Descriptor socket;
    std::string request;
    bool awaits_page = false;
  };

  void admit();
  // These two are false once the connection is over.
  bool hear(Scraper& scraper, Instant now);
  bool answer(Scraper& scraper, Instant now);

  Poller poller_;
  Descriptor listener_;
  std::function<void()> request_page_;
  std::map<std::uint64_t, Scraper> scrapers_;  ///< Oldest first.
  std::uint64_t last_number_ = 0;
  std::string page_;  ///< With its HTTP header.
  Instant page_expires_;
};

}  // namespace orrery::agent

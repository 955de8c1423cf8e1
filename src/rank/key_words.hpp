// The owner's half of local_regions.hpp: one word of its memory for each region that it exposes.
//
// The word holds the region's key for as long as the key is valid. The owner clears it before a
// withdrawal, a leave or the loss of its agent can hand the memory back to the application.
// A reader may remember a word's address for any time, so that address never gets another use.
#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "base/bytes.hpp"
#include "orrery/types.hpp"

namespace orrery::rank {

/// There is one word for each region that is exposed, which the agent limits.
class KeyWords {
 public:
  using Word = std::atomic<std::uint64_t>;

  KeyWords() = default;
  KeyWords(const KeyWords&) = delete;
  KeyWords& operator=(const KeyWords&) = delete;
  ~KeyWords();

  /// A word for a region whose key is not known yet. Either `publish` or `give_back` must follow.
  Word& take();
  /// What to tell the agent. If 0, the region is read only through the agent.
  [[nodiscard]] std::uint64_t address_of(const Word& word) const {
    return &word != &unpublished_ ? reinterpret_cast<std::uintptr_t>(&word) : 0;
  }
  void give_back(Word& word) {
    word.store(0);
    if (&word != &unpublished_) free_.push_back(&word);
  }

  /// If memory runs out, nothing has changed.
  void publish(Word& word, Key key) {
    published_.emplace(key, &word);
    word.store(key.value);
  }
  void revoke(Key key) {
    if (const auto entry = published_.extract(key)) give_back(*entry.mapped());
  }
  void revoke_all() {
    while (!published_.empty()) revoke(published_.begin()->first);
  }

 private:
  void add_page();

  std::vector<void*> pages_;  ///< Never unmapped.
  Word unpublished_ = 0;      ///< Stands in when no page is to be had.
  std::vector<Word*> free_;
  std::map<Key, Word*> published_;
};

}  // namespace orrery::rank

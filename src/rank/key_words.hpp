// The owner's half of local_regions.hpp: one word of its memory for each region that it exposes.
//
// The word holds the region's key for as long as the key is valid. The owner clears it before a
// withdrawal, a leave or the loss of its agent can hand the memory back to the application.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <vector>

#include "orrery/types.hpp"

namespace orrery::rank {

/// There is one word for each region that is exposed, which the agent limits.
class KeyWords {
 public:
  using Word = std::atomic<std::uint64_t>;

  KeyWords() = default;
  KeyWords(const KeyWords&) = delete;
  KeyWords& operator=(const KeyWords&) = delete;
  ~KeyWords() { revoke_all(); }

  /// A word for a region whose key is not known yet. Either `publish` or `give_back` must follow.
  Word& take() {
    if (free_.empty()) return words_.emplace_back();
    Word& word = *free_.back();
    free_.pop_back();
    return word;
  }
  void give_back(Word& word) {
    word.store(0);
    free_.push_back(&word);
  }

  void publish(Word& word, Key key) {
    word.store(key.value);
    published_.emplace(key, &word);
  }
  void revoke(Key key) {
    if (const auto entry = published_.extract(key)) give_back(*entry.mapped());
  }
  void revoke_all() {
    while (!published_.empty()) revoke(published_.begin()->first);
  }

 private:
  std::deque<Word> words_;
  std::vector<Word*> free_;
  std::map<Key, Word*> published_;
};

}  // namespace orrery::rank

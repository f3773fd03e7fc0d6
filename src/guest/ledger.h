// Keeps the counts in the guest's report, as its readers experienced them. No I/O and no clock.
#pragma once

#include <optional>

#include "clock/course.h"
#include "guest/service.h"

namespace cotime::guest {

class Ledger {
 public:
  // `earlier` is the last report of an agent whose page this one has taken over. Its counts go on, so a
  // dropout cannot vanish between two scrapes.
  Ledger(std::uint64_t agent_id, const std::optional<records::GuestReport>& earlier,
         const clock::Course& course);

  [[nodiscard]] records::GuestReport& report() { return report_; }

  void count_sample(const ptp::Sample& sample);

  // `before` is the course that readers had until `next` took over. Says whether they saw it lapse.
  bool count_round(const clock::Course& before, const clock::Course& next,
                   const records::SyncReport& diagnostics);

 private:
  void note_error(Nanos error, Nanos elapsed);

  records::GuestReport report_;
  std::uint64_t earlier_contradictions_ = 0;
  clock::Course published_;
  bool ever_synced_ = false;
  std::optional<RawTime> last_sample_;
  Nanos bucket_age_{};
  Nanos widest_in_bucket_{};
  Nanos widest_before_{};
};

}  // namespace cotime::guest

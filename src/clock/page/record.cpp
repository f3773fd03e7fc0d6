#include "clock/page/record.h"

#include <algorithm>

namespace cotime::clock {

void Confirmed::note(const Entry& entry) {
  const std::uint64_t lineage = entry.terms.lineage;
  if (latest.lineage != lineage && latest.first < latest.end) earlier = latest;
  latest = {lineage, std::max(lineage, entry.retractions.end()), entry.bound_checker.first_in_doubt()};
}

Record record_on(const Page& page, const Terms& terms) {
  Record record{terms.lineage, terms.generation + 1};
  // An entry that has taken its place knows no less.
  for (std::uint64_t generation = terms.generation;;) {
    if (page.slot(generation).read(generation, offsetof(Publication, entry.retractions), record.retractions))
      return record;
    const std::uint64_t head = load(page.head);
    if (head <= generation || (head & Page::kEnded) != 0) return {};
    generation = head;
  }
}

Record settled_on(const Page& page) {
  const std::uint64_t generation = load(page.head) & ~Page::kEnded;
  const Slot& slot = page.slot(generation);
  Record record;
  BoundChecker bound_checker;
  if (slot.read(generation, offsetof(Publication, entry.terms.lineage), record.first) &&
      slot.read(generation, offsetof(Publication, entry.retractions), record.retractions) &&
      slot.read(generation, offsetof(Publication, entry.bound_checker), bound_checker) && page.intact())
    record.end = bound_checker.first_in_doubt();
  return record;
}

}  // namespace cotime::clock

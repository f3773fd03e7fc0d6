// Calibration: any offer from a hostile guest, any receipt in an agent's mailbox, and any stored bytes.
#include <spdlog/spdlog.h>

#include "fuzz/input.h"
#include "storage/store/host_replica.h"
#include "storage/store/reconciler.h"
#include "storage/store/samples.h"
#include "support/scratch_folder.h"

namespace cotime::fuzz {
namespace {

using store::Record;
using store::sample;

store::Offer offer_of(const Record& record) { return {.ticket = 1, .guest = record.guest, .record = record}; }

void offer_anything(Input& input) {
  const ScratchFolder folder{"/dev/shm"};
  store::Mailboxes honest{};
  store::Mailboxes rogue{};
  const std::array tenants{store::Tenant{"honest", 1, &honest}, store::Tenant{"rogue", 2, &rogue}};
  store::HostReplica replica{folder.path()};
  for (std::uint64_t version = 1; version <= 4 && input.more(); ++version) {
    honest.offer().post(offer_of(sample(1, version)));
    rogue.offer().post(input.mutated(offer_of(sample(1 + input.choice(2), version))));
    if (input.ConsumeBool()) input.scribble(rogue);
    replica.serve(tenants, {});

    require(honest.receipt().read().value().record == sample(1, version),
            "an honest guest's save goes through");
    const store::Records stored = store::stored_in(folder.path());
    require(stored.at(1) == sample(1, version), "no guest changes another's record");
    require(stored.size() == 1 + stored.count(2), "a guest has one record");
    require(rogue.receipt().read().value_or(store::Receipt{}).record.region != 1,
            "no guest sees another's record");
  }
}

void receive_anything(Input& input) {
  const Record own = sample(1, 5);
  store::Reconciler reconciler{own.guest, 0};
  reconciler.locate(own.region, own.host);
  reconciler.observe_own_disk(store::Ledger{{&own, 1}}, store::SyncResult{});
  while (input.more()) {
    const std::uint64_t before = reconciler.durable().version;
    reconciler.observe_host(input.mutated(store::Receipt{.guest = own.guest, .record = own}),
                            input.ConsumeBool());
    const Record& now = reconciler.durable();
    require(now.version >= before, "versions only rise");
    require(plausible(now) && now.guest == own.guest && now.region == own.region,
            "only a sound record is taken");
  }
}

void decode_anything(Input& input) {
  std::array<char, 64> whole{};
  encode(sample(1, 1)).copy(whole.data(), whole.size());
  const auto bytes = input.mutated(whole);
  const auto record =
      store::decode(std::string{bytes.data(), bytes.size()} + input.ConsumeRemainingBytesAsString());
  require(!record || record == sample(1, 1), "damage never yields another record");
}

}  // namespace
}  // namespace cotime::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cotime::fuzz;
  spdlog::set_level(spdlog::level::off);
  Input input{data, size};
  input.PickValueInArray({offer_anything, receive_anything, decode_anything})(input);
  return 0;
}

// What users type or hand to a command: times, lengths, signals, a time source, a program, a VM's arguments.
#include <elf.h>
#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "common/base/errors.h"
#include "daemon/utc/time_source.h"
#include "fuzz/input.h"
#include "hypervisor/address_space.h"
#include "hypervisor/own_arguments.h"
#include "support/scratch_folder.h"
#include "tools/cli/period.h"
#include "tools/cli/preload.h"
#include "tools/cli/run_options.h"

namespace cotime::fuzz {
namespace {

using namespace std::chrono_literals;

void read_a_moment(Input& input) {
  constexpr Nanos kNow = 500'000h + 1234567ms;
  const std::string text = input.text_like(
      {"2027-01-05T03:12:07.411Z", "2200-12-31 23:59:60-12:00", "1970-01-01", "03:12+01:00", "9999d"});
  const Nanos first = cli::parse_moment(text, kNow);
  const Nanos last = cli::parse_moment(text, kNow, cli::End::kLast);
  require(first <= last && last - first < 24h, "a time names at most a day");
  const auto around = cli::around(text, kNow);
  require(around.since <= first && first <= around.until, "--at takes in its own time");
}

void read_a_length(Input& input) {
  const auto ns = input.ConsumeIntegralInRange<std::int64_t>(0, Nanos{24h}.count());
  require(cli::parse_length("", fmt::format("{}.{:06}ms", ns / 1'000'000, ns % 1'000'000)) == ns,
          "every whole length is read exactly");
  const Nanos length{cli::parse_length("", input.text_like({"1ms", "250 us", "0.5e-3s", "4kHz", "0"}))};
  require(0ns <= length && length <= 24h, "a length is from nothing to a day");
}

void read_a_signal(Input& input) {
  const int signal = cli::parse_signal("", input.text_like({"TERM", "sigusr1", "RTMIN+30", "15"}));
  require(0 < signal && signal <= SIGRTMAX, "a signal exists");
}

void read_a_time_source(Input& input) {
  const auto source = host::SourceAddresses::of(input.text_like({"ptp4l:/a", "chronyd:65535"}));
  require(source.ptp4l.empty() || (source.ptp4l.starts_with('/') && source.ptp4l.size() <= 108),
          "a socket's path is absolute, and fits");
}

void read_a_program(Input& input) {
  struct Program {
    Elf64_Ehdr header{.e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64},
                      .e_machine = EM_X86_64,
                      .e_phoff = sizeof(Elf64_Ehdr),
                      .e_shoff = sizeof(Elf64_Ehdr) + sizeof(Elf64_Phdr),
                      .e_phnum = 1,
                      .e_shnum = 1};
    Elf64_Phdr segment{.p_type = PT_INTERP,
                       .p_offset = sizeof(Elf64_Ehdr) + sizeof(Elf64_Phdr) + sizeof(Elf64_Shdr)};
    Elf64_Shdr section{};
    std::array<char, 8> loader{"missing"};
  };
  const ScratchFolder folder{"/dev/shm"};
  const auto sound = std::bit_cast<std::array<char, sizeof(Program)>>(Program{});
  const auto bytes = input.mutated(sound);
  // The loader is read, and may be run. So it stays in the working folder.
  if (std::ranges::count(bytes, '/') != 0) return;
  std::ofstream(folder / "a").write(bytes.data(), bytes.size());
  std::string interpreter = input.text_like({"a -x\n", "script"});
  std::erase(interpreter, '/');  // It stays in the folder.
  std::ofstream(folder / "script") << "#!" << folder.path().string() << '/' << interpreter;
  std::filesystem::permissions(folder / "script", std::filesystem::perms::owner_all);
  try {
    cli::require_reachable(folder / "script");
  } catch (const BadInput& refusal) {
    require(bytes != sound || std::string_view(refusal.what()).find(R"("missing")") != std::string_view::npos,
            "a dynamic program is refused only for its loader");
  }
}

void read_a_vm(Input& input) {
  std::string arguments;
  for (int left = input.choice(6); left > 0; --left) {
    arguments +=
        fmt::format("<qemu:arg value='{}'/>",
                    input.text_like({"-cpu", "host,-invtsc,tsc-frequency=1,phys-bits=36", "--accel", "tcg",
                                     "-global", "-readconfig", "-machine", "accel=kvm:tcg", "-set"}));
  }
  const std::string unit = input.text_like({"KiB", "EB", "bytes"});
  const vm::Definition definition{fmt::format(
      "<domain type='kvm' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'><name>a</name>"
      "<memory unit='{}'>{}</memory><os><type arch='x86_64' machine='q35'>hvm</type></os><devices/>"
      "<qemu:commandline>{}</qemu:commandline></domain>",
      unit, input.text_like({"1048576", "9223372036854775807"}), arguments)};
  input.PickValueInArray({vm::require_no_hidden_options, vm::require_tsc_as_defined})(definition);
  require(vm::sure_maxmem(definition) >= 0, "no amount of memory is negative");
}

}  // namespace
}  // namespace cotime::fuzz

// Any other exception ends the run.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cotime::fuzz;
  Input input{data, size};
  try {
    input.PickValueInArray(
        {read_a_moment, read_a_length, read_a_signal, read_a_time_source, read_a_program, read_a_vm})(input);
  } catch (const cotime::BadInput& refusal) {
    require(*refusal.what() != '\0', "a refusal says why");
  }
  return 0;
}

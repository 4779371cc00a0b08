#include "host/api/input_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "base/size.h"
#include "cluster/shape.h"
#include "host/api/guest_commands.h"
#include "host/cluster/task_log.h"
#include "host/rpc/errors.h"

namespace coppice::api {
namespace {

constexpr size_t kMaxDetailBytes = 4_KiB;

struct Text {
  std::string kind;
  std::string detail;
};

std::string Seconds(std::integral auto ns) {
  return fmt::format("{} s", static_cast<double>(ns) / 1e9);
}

// Only the size is shown, since files and input are how secrets are kept out of a command's words.
std::string Data(const std::string& bytes) { return FormatSize(bytes.size()); }

std::string ShellWord(const std::string& word) {
  const auto is_plain = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("%+,-./:=@_").find(c) != std::string::npos;
  };
  if (!word.empty() && std::ranges::all_of(word, is_plain)) return word;
  return fmt::format("'{}'", absl::StrReplaceAll(word, {{"'", "'\\''"}}));
}

std::string PlainCommandLine(const Input::Start::Run& run) {
  std::vector<std::string> words;
  if (!run.directory().empty()) words.push_back("cd " + ShellWord(run.directory()) + ";");
  // The values may be secrets, which should not turn up wherever a history is shown.
  for (const std::string& variable : run.environment()) {
    words.push_back(variable.substr(0, variable.find('=')) + "=...");
  }
  const auto& arguments = run.arguments();
  if (arguments.size() == 3 && arguments[0] == "sh" && arguments[1] == "-c") {
    words.push_back(arguments[2]);
  } else {
    std::ranges::transform(arguments, std::back_inserter(words), ShellWord);
  }
  return fmt::format("{}", fmt::join(words, " "));
}

std::string CommandLine(const Input::Start::Run& run) {
  if (const std::optional<UserRun> inner = UnwrapUser(run)) {
    return fmt::format("(as {}) {}", inner->user, PlainCommandLine(inner->run));
  }
  return PlainCommandLine(run);
}

Text OfStart(const Input::Start& start) {
  const std::string input = start.input().empty() ? "" : " < " + Data(start.input());
  if (start.has_read_file()) return {"read", start.read_file().path()};
  if (start.has_write_file()) return {"write", start.write_file().path() + input};
  if (start.exposed_port() != 0) return {"expose", fmt::format("port {}", start.exposed_port())};
  if (start.has_connect()) {
    const Input::Start::Connect& to = start.connect();
    return {"connect", to.socket().empty() ? fmt::format("port {}", to.port()) : to.socket()};
  }
  return {start.streaming() ? "start" : "exec", CommandLine(start.run()) + input};
}

std::string MemberNames(const tree::Node& node, MemberSet members) {
  std::vector<std::string_view> names;
  for (int i = 0; i < node.machines_size(); ++i) {
    if (members >> i & 1) names.emplace_back(node.machines(i));
  }
  return fmt::format("{}", fmt::join(names, ","));
}

// Such as "m0,m1 <-> m2". Members that send to the same others are named together.
std::string LinksText(const tree::Node& node, const Input::SetLinks& links) {
  const MemberSet all = SetOfFirst(links.targets_size());
  std::map<MemberSet, MemberSet> sources_to;
  bool everywhere = true;
  for (int i = 0; i < links.targets_size(); ++i) {
    if (links.targets(i) != 0) sources_to[links.targets(i)] |= SetOfMember(i);
    everywhere = everywhere && (links.targets(i) | SetOfMember(i)) == all;
  }
  if (everywhere) return "every link";

  std::vector<std::string> parts;
  for (const auto& [targets, sources] : sources_to) {
    const auto back = sources_to.find(sources);
    const bool both_ways = back != sources_to.end() && back->second == targets;
    if (both_ways && sources > targets) continue;
    parts.push_back(MemberNames(node, sources) + (both_ways ? " <-> " : " -> ") +
                    MemberNames(node, targets));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

Text OfLinks(const tree::Node& node, const Input::SetLinks& links) {
  const std::string which = LinksText(node, links);
  if (links.has_delay_ns()) return {"delay", which + " by " + Seconds(links.delay_ns())};
  if (links.has_loss_ppm())
    return {"drop", fmt::format("{}% of {}", links.loss_ppm() / 1e4, which)};
  return {links.heal() ? "heal" : "partition", which};
}

Text OfDisk(const Input::SetDisk& disk) {
  if (disk.has_delay_ns()) return {"slow-disk", disk.name() + " by " + Seconds(disk.delay_ns())};
  if (disk.has_room_bytes()) {
    return {"fill-disk", disk.name() + ", leaving " + FormatSize(disk.room_bytes())};
  }
  if (!disk.has_failures()) return {"heal-disk", disk.name()};
  return {"fail-disk", fmt::format("{}% of the reads and {}% of the writes of {}",
                                   disk.failures().reads_ppm() / 1e4,
                                   disk.failures().writes_ppm() / 1e4, disk.name())};
}

std::string Task(uint64_t number) { return fmt::format("task {}", number); }

std::string Cause(const Cancellation& cancellation) {
  if (cancellation.abandoned()) return ", whose client had gone";
  if (cancellation.held_limit_bytes() != 0) return ", for its request's output";
  if (cancellation.agent_down()) return ", since the agent was down";
  if (cancellation.allowed_us() == 0) return "";
  return fmt::format(", at its deadline of {:g} s", cancellation.allowed_us() / 1e6);
}

Text OfOutside(const Input::Outside& input) {
  if (input.has_route()) {
    return {"serve", input.route().origin() + (input.route().ends() ? " no longer" : "")};
  }
  if (input.has_allow()) return {"allow", fmt::format("{}", fmt::join(input.allow().names(), " "))};
  if (input.has_agent_acts()) return {"agent", input.agent_acts() ? "acts" : "acts no longer"};
  if (!input.has_exchange()) return {"answer", "more of an earlier one"};
  const OutsideExchange& exchange = input.exchange();
  return {"answer", fmt::format("{} {}: {}, {}", exchange.method(), exchange.url(),
                                exchange.status(), FormatSize(exchange.answer_bytes()))};
}

Text TextOf(const tree::Node& node, const Input& input) {
  switch (input.kind_case()) {
    case Input::kStart: return OfStart(input.start());
    case Input::kWrite:
      return {"send",
              fmt::format("{} to {}{}", Data(input.write().bytes()), Task(input.write().command()),
                          input.write().close() ? ", and no more" : "")};
    case Input::kGrant:
      if (input.grant().bytes() == TaskLog::kEndlessGrantBytes) {
        return {"receive", "and drop all further output of " + Task(input.grant().command())};
      }
      return {"receive",
              FormatSize(input.grant().bytes()) + " from " + Task(input.grant().command())};
    case Input::kSignal:
      return {"signal",
              fmt::format("{} to {}", input.signal().signal(), Task(input.signal().command()))};
    case Input::kResize:
      return {"resize", fmt::format("{} to {} rows of {}", Task(input.resize().command()),
                                    input.resize().size().rows(), input.resize().size().columns())};
    case Input::kCancel:
      return {"cancel", Task(input.cancel().command()) + Cause(input.cancel().cancellation())};
    case Input::kReseed: return {"reseed"};
    case Input::kMark:
      if (!input.mark().has_cancellation()) return {"advance", Seconds(input.mark().advance_ns())};
      return {"cancel", "a request" + Cause(input.mark().cancellation())};
    case Input::kSetLinks: return OfLinks(node, input.set_links());
    case Input::kOutside: return OfOutside(input.outside());
    case Input::kCrash: return {input.crash().destroy() ? "destroy" : "crash"};
    case Input::kSetDisk: return OfDisk(input.set_disk());
    case Input::kShiftClock:
      return {input.shift_clock().of_all() ? "jump" : "skew", Seconds(input.shift_clock().by_ns())};
    case Input::kReset:
      if (input.reset().reimage()) return {"reimage"};
      return {input.reset().rescue() ? "rescue" : "reboot"};
    case Input::KIND_NOT_SET: break;
  }
  return {"large", "over 16 KiB, and no longer kept"};
}

}  // namespace

v1::RecordedInput DescribeInput(const tree::Node& node, const Input& input) {
  v1::RecordedInput described;
  described.mutable_moment()->set_instant_ns(input.instant_ns());
  described.mutable_moment()->set_input_count(input.sequence());
  const bool is_for_all = input.has_reseed() || input.has_mark() || input.has_set_links() ||
                          input.shift_clock().of_all();
  if (!is_for_all && std::cmp_less(input.machine(), node.machines_size())) {
    described.set_machine(node.machines(static_cast<int>(input.machine())));
  }
  auto [kind, detail] = TextOf(node, input);
  if (detail.size() > kMaxDetailBytes) detail.replace(kMaxDetailBytes, std::string::npos, "...");
  described.set_kind(kind);
  described.set_detail(PrintableText(std::move(detail)));
  return described;
}

}  // namespace coppice::api

#include "cli/completion.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "environment/environment.h"

namespace coppice::cli {
namespace {

constexpr std::chrono::seconds kCompletesWithin{2};

// Bash breaks words at "=" and ":", so they are split afresh, and the part before is cut off again.
constexpr std::string_view kBash = R"sh(_coppice() {
  local line=${COMP_LINE:0:COMP_POINT} words word rest
  read -ra words <<<"$line"
  [[ $line == *' ' ]] && words+=('')
  local before=${words[-1]%"$2"}
  COMPREPLY=()
  while IFS=$'\t' read -r word rest; do
    COMPREPLY+=("${word#"$before"}")
  done < <("${1/#\~/$HOME}" completion bash --of -- "${words[@]:1}" 2>/dev/null)
  [[ $COMPREPLY != *: ]] || compopt -o nospace
}
complete -o default -F _coppice coppice
)sh";

constexpr std::string_view kZsh = R"sh(#compdef coppice
_coppice() {
  local -a found whole partial
  found=(${(f)"$(${~words[1]} completion zsh --of -- "${(@Q)words[2,CURRENT]}" 2>/dev/null)"})
  found=(${found//:/\\:})
  partial=(${(M)found:#*:$'\t'*})
  whole=(${found:|partial})
  whole=(${whole/$'\t'/:})
  partial=(${partial/$'\t'/:})
  if (( $#found )); then _describe coppice whole -- partial -S ''; else _files; fi
}
if [[ $funcstack[1] == _coppice ]]; then _coppice "$@"; else compdef _coppice coppice; fi
)sh";

using Choices = std::vector<std::pair<std::string, std::string>>;

// How far a command line has got.
struct Parsed {
  const CLI::App* command;
  const CLI::Option* awaited = nullptr;  // An option whose value comes next.
  std::vector<std::string> operands;
  bool past_dashes = false;
};

Parsed Parse(const CLI::App& top, std::span<const std::string> words, Invocation& invocation) {
  Parsed parsed{&top};
  for (const std::string& word : words) {
    if (const CLI::Option* option = std::exchange(parsed.awaited, nullptr)) {
      if (option->check_lname("dir")) invocation.dir = word;
    } else if (word == "--") {
      parsed.past_dashes = true;
    } else if (word.starts_with("--dir=")) {
      invocation.dir = word.substr(word.find('=') + 1);
    } else if (word.starts_with('-')) {
      const CLI::Option* option = parsed.command->get_option_no_throw(word);
      if (option != nullptr && option->get_items_expected_min() > 0) parsed.awaited = option;
    } else {
      const auto named = parsed.command->get_subcommands(
          [&](const CLI::App* command) { return command->check_name(word); });
      if (named.empty()) {
        parsed.operands.push_back(word);
      } else {
        parsed.command = named[0];
      }
    }
  }
  return parsed;
}

const CLI::Option* NextOperand(const Parsed& parsed) {
  const auto operands = parsed.command->get_options(
      [](const CLI::Option* option) { return option->get_positional(); });
  if (parsed.operands.size() < operands.size()) return operands[parsed.operands.size()];
  const bool repeats = !operands.empty() && operands.back()->get_items_expected_max() > 1;
  return repeats ? operands.back() : nullptr;
}

// Empty if the fleet does not answer at once.
template <typename Request, typename Reply>
Reply Ask(const Invocation& invocation,
          grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Reply*)) {
  Reply reply;
  const absl::StatusOr<Client> client = invocation.Connect();
  if (!client.ok()) return reply;
  const auto attempt = [&](Stub& stub, grpc::ClientContext& context) {
    context.set_deadline(std::chrono::system_clock::now() + kCompletesWithin);
    return (stub.*method)(&context, {}, &reply);
  };
  return client->Retry(attempt).ok() ? reply : Reply();
}

Choices Clusters(const Invocation& invocation, const std::string& suffix) {
  Choices choices;
  const v1::ListReply all = Ask(invocation, &Stub::List);
  for (const v1::Cluster& cluster : all.clusters()) {
    choices.emplace_back(cluster.id() + suffix, DescribeState(cluster) + " on " + cluster.host());
  }
  return choices;
}

Choices Machines(const Invocation& invocation, const std::string& id, bool as_path) {
  Choices choices;
  const v1::ListReply all = Ask(invocation, &Stub::List);
  for (const v1::Cluster& cluster : all.clusters()) {
    if (!cluster.id().starts_with(id)) continue;
    for (const std::string& name : cluster.machines()) {
      choices.emplace_back(as_path ? fmt::format("{}:{}:", id, name) : name, "");
    }
    break;
  }
  return choices;
}

Choices ValuesOf(const CLI::Option& option, const Parsed& parsed, const std::string& word,
                 const Invocation& invocation) {
  const std::string name = absl::AsciiStrToUpper(option.get_name());
  if (name == "CLUSTER" || name == "OTHER") return Clusters(invocation, "");
  if (name == "MACHINE" && !parsed.operands.empty()) {
    return Machines(invocation, parsed.operands[0], /*as_path=*/false);
  }
  if ((name == "FROM" || name == "TO") && !word.empty()) {
    const size_t colon = word.find(':');
    return colon == std::string::npos
               ? Clusters(invocation, ":")
               : Machines(invocation, word.substr(0, colon), /*as_path=*/true);
  }
  Choices choices;
  if (name == "HOST" || name == "--ON") {
    const v1::HostsReply all = Ask(invocation, &Stub::Hosts);
    for (const v1::Host& host : all.hosts()) choices.emplace_back(host.name(), host.address());
  } else if (name == "ENVIRONMENT") {
    for (const std::string& bundled : BundledEnvironments()) choices.emplace_back(bundled, "");
  } else if (const std::string type = option.get_type_name(); type.ends_with('}')) {
    // CLI11 shows a set of values as "TEXT:{live,stepped}".
    for (const auto value :
         absl::StrSplit(type.substr(type.find('{')), absl::ByAnyChar("{,}"), absl::SkipEmpty())) {
      choices.emplace_back(value, "");
    }
  }
  return choices;
}

Choices ChoicesAt(const Parsed& parsed, const std::string& word, const Invocation& invocation) {
  Choices choices;
  if (parsed.past_dashes) return choices;
  if (parsed.awaited != nullptr) return ValuesOf(*parsed.awaited, parsed, word, invocation);
  if (word.starts_with('-')) {
    for (const CLI::Option* option : parsed.command->get_options()) {
      if (option->get_group().empty()) continue;  // It is hidden.
      for (const std::string& name : option->get_lnames()) {
        choices.emplace_back("--" + name, option->get_description());
      }
    }
    return choices;
  }
  if (const CLI::Option* next = NextOperand(parsed))
    return ValuesOf(*next, parsed, word, invocation);
  for (const CLI::App* command : parsed.command->get_subcommands({})) {
    choices.emplace_back(command->get_name(), command->get_description());
  }
  return choices;
}

}  // namespace

std::string_view CompletionScript(const std::string& shell) {
  return shell == "zsh" ? kZsh : kBash;
}

std::string Completions(const CLI::App& top, const std::vector<std::string>& words,
                        Invocation invocation) {
  if (words.empty()) return "";
  invocation.patience = {};
  const Parsed parsed = Parse(top, {words.data(), words.size() - 1}, invocation);
  std::string lines;
  for (const auto& [word, description] : ChoicesAt(parsed, words.back(), invocation)) {
    if (word.starts_with(words.back())) lines += fmt::format("{}\t{}\n", word, description);
  }
  return lines;
}

}  // namespace coppice::cli

// Looking after a fleet (docs/operations.md).

#include "cli/completion.h"
#include "cli/doctor.h"
#include "cli/gateway.h"

namespace coppice::cli {
namespace {

struct Web {
  void Declare(CLI::App& app) {
    app.add_option("-p,--port", port, "On 127.0.0.1 [default: a free one]")
        ->check(CLI::Range(1, 65535));
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    RETURN_IF_ERROR(FetchPage(client, "/").status());
    bool first = true;
    return RunGateway(client, invocation.Folder(), port, [&](const std::string& url) {
      Progress(std::exchange(first, false)
                   ? "Open this in a browser. It works once. Ctrl-C ends it."
                   : "That was used. For another browser:");
      invocation.Report({{"url", url}}, url + "\n");
    });
  }

  int port = 0;
};

struct Metrics {
  void Declare(CLI::App&) {}

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    ASSIGN_OR_RETURN(const v1::PageReply page, FetchPage(client, "/metrics"));
    invocation.Report(ToJson(page), page.body());
    return absl::OkStatus();
  }
};

struct Doctor {
  void Declare(CLI::App&) {}

  absl::Status Run(Invocation& invocation) const {
    constexpr const char* kGrades[] = {"ok", "warning", "problem"};
    Findings findings;
    ExamineMachine(findings);
    ExamineFleet(invocation, findings);

    Json report = Json::array();
    Table rows;
    for (const auto& [grade, check, seen, remedy] : findings.all) {
      report.push_back(
          {{"grade", kGrades[grade]}, {"check", check}, {"seen", seen}, {"remedy", remedy}});
      rows.push_back({kGrades[grade], check, seen});
      if (grade != Finding::kOk) rows.push_back({"", "", "-> " + remedy});
      if (grade == Finding::kProblem) invocation.exit_code = 1;
    }
    invocation.Report(report, Align(rows));
    return absl::OkStatus();
  }
};

struct Completion {
  void Declare(CLI::App& app) {
    app.add_option("SHELL", shell)->required()->check(CLI::IsMember({"bash", "zsh"}));
    // The scripts call back with these.
    CLI::Option* of = app.add_flag("--of")->group("");
    app.add_option("WORDS", words)->group("")->needs(of);
  }

  absl::Status Run(Invocation& invocation) const {
    const std::string text(words.empty() ? CompletionScript(shell)
                                         : Completions(*top, words, invocation));
    invocation.Report(text, text);
    return absl::OkStatus();
  }

  const CLI::App* top;
  std::string shell;
  std::vector<std::string> words;
};

}  // namespace

void AddOperationsCommands(CommandLine& line) {
  line.Heading("Operations");
  line.Add<Web>("web", "Show the fork tree and the hosts in a browser");
  line.Add<Metrics>("metrics", "Print the Prometheus metrics of the first host that answers");
  line.Add<Doctor>("doctor",
                   "Look for trouble on this machine and in the fleet, and say what to do");
  line.Add<Completion>("completion", "Print a script: `source <(coppice completion bash)`",
                       {.top = &line.app()});
}

}  // namespace coppice::cli

// Guests' requests to the outside.

#include "base/size.h"
#include "cli/command_line.h"
#include "cli/recording_folder.h"
#include "cli/run_python.h"

namespace coppice::cli {
namespace {

// The Python package does the serving, so that there is one client of servers.
struct Serve {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", words, "One or more, and last an origin: https://model.example")
        ->required();
    app.add_option("--to", to, "The server's address, such as http://127.0.0.1:8000")
        ->type_name("URL")
        ->required();
    app.add_option("--header", headers, "A key to add, as 'NAME: VALUE', or @FILE with such lines")
        ->type_name("HEADER")
        ->allow_extra_args(false);
    AddDuration(app, "--retry-for", retry_for, "If the server is down or busy [default: 1m]");
    AddDuration(app, "--timeout", timeout, "The wall time for one answer [default: 10m]");
    app.add_flag("--repeatable", repeatable, "The server may get a request twice, as a model may");
  }

  absl::Status Run(Invocation& invocation) const {
    if (words.size() < 2 || words.back().find("://") == std::string::npos) {
      return absl::InvalidArgumentError(
          "Name the clusters and then the origin, as in `coppice serve CLUSTER "
          "https://model.example --to URL`.");
    }
    using Seconds = std::chrono::duration<double>;
    std::vector<std::string> options = {"--dir=" + invocation.Folder().string(),
                                        "--origin=" + words.back(), "--to=" + to,
                                        fmt::format("--retry-for={}", Seconds(retry_for).count()),
                                        fmt::format("--timeout={}", Seconds(timeout).count())};
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    for (const std::string& cluster : std::span(words).first(words.size() - 1)) {
      ASSIGN_OR_RETURN(const std::string id, client.Resolve(cluster));
      options.push_back("--cluster=" + id);
    }
    for (const std::string& header : headers) options.push_back("--header=" + header);
    if (repeatable) options.emplace_back("--repeatable");
    if (invocation.json) options.emplace_back("--json");
    return RunPython("coppice.serve_command", std::move(options));
  }

  std::vector<std::string> words;
  std::string to;
  std::vector<std::string> headers;
  std::chrono::nanoseconds retry_for = std::chrono::minutes(1);
  std::chrono::nanoseconds timeout = std::chrono::minutes(10);
  // Gain: a guest cannot pass its own bad request off as an outage. Off because a server may act on
  // each copy of a request. Turn it on for a model (journal/whose-fault-an-outside-failure-is.md).
  bool repeatable = false;
};

struct Requests {
  void Declare(CLI::App& app) { app.add_option("CLUSTER", cluster)->required(); }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    v1::RequestsRequest request;
    ASSIGN_OR_RETURN(*request.mutable_cluster(), client.Resolve(cluster));
    ASSIGN_OR_RETURN(const v1::RequestsReply reply, client.Call(&Stub::Requests, request));
    Table rows = {{"GUEST TIME", "OUTCOME", "STATUS", "SIZE", "WAITED", "REQUEST"}};
    for (const v1::RequestsReply::Exchange& each : reply.exchanges()) {
      const std::string reason = each.reason().empty() ? "" : " (" + each.reason() + ")";
      rows.push_back({FormatInstant(each.instant_ns()), each.outcome(),
                      each.status() == 0 ? "" : std::to_string(each.status()),
                      FormatSize(each.answer_bytes()),
                      FormatDuration(std::chrono::microseconds(each.waited_us())),
                      Printable(each.method() + " " + each.url() + reason)});
    }
    invocation.Report(ToJson(reply.exchanges()), Align(rows));
    return absl::OkStatus();
  }

  std::string cluster;
};

struct Allow {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("NAME", names, "Such as example.com or '*.example.com'. With none, nothing");
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    v1::AllowRequest request;
    ASSIGN_OR_RETURN(*request.mutable_cluster(), client.Resolve(cluster));
    for (const std::string& name : names) {
      RETURN_IF_ERROR(CheckUtf8(name));
      request.add_names(name);
    }
    RETURN_IF_ERROR(client.Call(&Stub::Allow, request).status());
    invocation.Report(ToJson(request.names()), fmt::format("Its guests may download from {}.\n",
                                                           Count(names.size(), "name")));
    return absl::OkStatus();
  }

  std::string cluster;
  std::vector<std::string> names;
};

struct Recordings {
  void Declare(CLI::App& app) {
    CLI::App* command = app.add_subcommand("remove", "Forget one. Its clusters live on");
    command->fallthrough()->add_option("NAME", *removal.mutable_name(), "Its name")->required();
    remove = command;

    exporting = command = app.add_subcommand("export", "Copy one to a folder")->fallthrough();
    command->add_option("NAME", name, "Its name")->required();
    command->add_option("FOLDER", folder, "New, empty, or an earlier export of it")->required();

    importing = command = app.add_subcommand("import", "Add an exported one")->fallthrough();
    command->add_option("FOLDER", folder, "Made by `recordings export`")->required();
    command->add_option("--name", name, "[default: the one that it was exported under]");
  }

  absl::Status Copy(Invocation& invocation, const Client& client) const {
    RETURN_IF_ERROR(CheckUtf8(name));
    if (folder.empty()) return absl::InvalidArgumentError("The folder's name is empty.");
    ASSIGN_OR_RETURN(const RecordingCopied copied, exporting->parsed()
                                                       ? ExportRecording(client, name, folder)
                                                       : ImportRecording(client, folder, name));
    std::string text =
        fmt::format("{} {}, which has {}. Copied {}.\n",
                    exporting->parsed() ? "Exported" : "Imported", Printable(copied.name),
                    Count(copied.answer_count, "answer"), FormatSize(copied.copied_bytes));
    if (!copied.conflicts.empty()) {
      invocation.exit_code = 1;
      text += fmt::format(
          "The fleet keeps its own, different answers to {}, such as {}. To replay the folder "
          "exactly, import it under a new --name.\n",
          Count(copied.conflicts.size(), "download"), Printable(copied.conflicts[0]));
    }
    invocation.Report({{"name", copied.name},
                       {"answer_count", copied.answer_count},
                       {"copied_bytes", copied.copied_bytes},
                       {"conflicts", copied.conflicts}},
                      text);
    return absl::OkStatus();
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    if (exporting->parsed() || importing->parsed()) return Copy(invocation, client);
    if (remove->parsed()) {
      RETURN_IF_ERROR(CheckUtf8(removal.name()));
      ASSIGN_OR_RETURN(const auto removed, client.Call(&Stub::RemoveRecording, removal));
      invocation.Report(ToJson(removed), fmt::format("Removed {}.\n", removal.name()));
      return absl::OkStatus();
    }
    ASSIGN_OR_RETURN(const v1::RecordingsReply reply, client.Call(&Stub::Recordings, {}));
    Table rows = {{"RECORDING", "ANSWERS", "SIZE"}};
    for (const v1::RecordingsReply::Recording& each : reply.recordings()) {
      rows.push_back(
          {each.name(), std::to_string(each.answer_count()), FormatSize(each.body_bytes())});
    }
    invocation.Report(ToJson(reply.recordings()), Align(rows));
    return absl::OkStatus();
  }

  const CLI::App* remove = nullptr;
  const CLI::App* exporting = nullptr;
  const CLI::App* importing = nullptr;
  v1::RemoveRecordingRequest removal;
  std::string name;
  std::string folder;
};

}  // namespace

void AddOutsideCommands(CommandLine& line) {
  line.Heading("The outside");
  line.Add<Serve>("serve", "Answer guests' requests to an origin, such as a model's");
  line.Add<Allow>("allow", "Say from which hosts a cluster's guests may download");
  line.Add<Recordings>("recordings", "List the recordings of downloads, or copy or remove one");
  line.Add<Requests>("requests", "List what a cluster's guests have asked of the outside");
}

}  // namespace coppice::cli

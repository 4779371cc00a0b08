// `coppice user`, by which a fleet's administrator manages its users (docs/users.md).

#include <absl/strings/numbers.h>

#include "base/file.h"
#include "base/size.h"
#include "cli/command_line.h"
#include "cli/endpoints.h"
#include "cli/local_files.h"
#include "cli/user_table.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

constexpr char kUnlimited[] = "unlimited";

struct UserCommand {
  void Declare(CLI::App& app) {
    app.add_option("ACTION", action)
        ->required()
        ->check(CLI::IsMember({"add", "set", "revoke", "list"}));
    app.add_option("NAME", name);
    app.add_option("--out", out, "For `add`: a new folder, which the user takes as COPPICE_DIR")
        ->type_name("DIR");
    app.add_option("--clusters", clusters,
                   "For `add` and `set`: the most that the user may have, or `unlimited`")
        ->type_name("COUNT");
    app.add_option("--cores", cores, "Likewise, the hosts' cores that its clusters may use")
        ->type_name("NUMBER");
    app.add_option("--memory", memory, "Likewise, the hosts' memory that its clusters may take")
        ->type_name("SIZE");
    app.add_option("--share", share, "Its weight when the CPUs are all busy. The usual one is 1")
        ->type_name("NUMBER");
  }

  absl::Status CheckOptions() const {
    const auto needs = [&](const char* what, bool is_needed, bool is_given) {
      if (is_needed == is_given) return absl::OkStatus();
      return absl::InvalidArgumentError(
          fmt::format("`coppice user {}` {} {}.", action, is_needed ? "needs" : "takes no", what));
    };
    RETURN_IF_ERROR(needs("NAME", action != "list", !name.empty()));
    RETURN_IF_ERROR(needs("--out", action == "add", !out.empty()));
    if (action == "add") {
      // A user that was revoked would keep its old quota.
      return needs("`unlimited`, which is for `set`", false,
                   clusters == kUnlimited || cores == kUnlimited || memory == kUnlimited);
    }
    return needs("--clusters, --cores, --memory or --share", action == "set",
                 clusters || cores || memory || share);
  }

  // Into an AddUserRequest or an UpdateUserRequest. It passes over those that are `unlimited`.
  absl::Status ParseLimits(auto& request) const {
    const auto mistake = [](const char* option, const char* kind, const std::string& text) {
      return absl::InvalidArgumentError(
          fmt::format("{} takes {}, and not '{}'.", option, kind, Printable(text)));
    };
    double number = 0;
    if (uint64_t count = 0; clusters && *clusters != kUnlimited) {
      if (!absl::SimpleAtoi(*clusters, &count)) {
        return mistake("--clusters", "a whole number or the word unlimited", *clusters);
      }
      request.set_max_clusters(count);
    }
    if (cores && *cores != kUnlimited) {
      if (!absl::SimpleAtod(*cores, &number)) {
        return mistake("--cores", "a number, such as 16 or 0.5, or the word unlimited", *cores);
      }
      request.set_max_cores(number);
    }
    if (memory && *memory != kUnlimited) {
      const absl::StatusOr<uint64_t> bytes = ParseSize(*memory);
      if (!bytes.ok()) {
        return mistake("--memory", "a size, such as 64GiB, or the word unlimited", *memory);
      }
      request.set_max_memory_bytes(*bytes);
    }
    if (share) {
      if (!absl::SimpleAtod(*share, &number)) {
        return mistake("--share", "a weight, such as 2 for twice the usual share", *share);
      }
      request.set_share(number);
    }
    return absl::OkStatus();
  }

  absl::Status Run(Invocation& invocation) {
    RETURN_IF_ERROR(CheckOptions());
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    if (action == "add") return Add(invocation, client);
    if (action != "list") return Update(invocation, client);
    ASSIGN_OR_RETURN(const v1::UsersReply reply, client.Call(&Stub::Users, {}));
    invocation.Report(ToJson(reply.users()), UserTable(reply));
    return absl::OkStatus();
  }

  // The private key is made here, and no host ever sees it.
  absl::Status Add(const Invocation& invocation, const Client& client) const {
    std::error_code error;
    const bool is_new = !fs::exists(out, error);
    if (!is_new && !(fs::is_directory(out, error) && fs::is_empty(out, error))) {
      return absl::FailedPreconditionError(
          fmt::format("{} is not an empty folder. Give --out a new one.", out.string()));
    }
    const fs::path own = invocation.Folder();
    const fs::path tls = fs::absolute(out) / "tls/client";
    ASSIGN_OR_RETURN(const std::string authority, ReadFile(own / "tls/client/ca.pem"));
    ASSIGN_OR_RETURN(const std::string endpoints, ReadFile(own / kEndpoints));
    const KeyPair keys = KeyPair::Generate();
    v1::AddUserRequest request;
    request.set_name(name);
    request.set_public_key(keys.public_pem);
    RETURN_IF_ERROR(ParseLimits(request));

    // All that can be is written first, so that a folder that cannot be written adds no user.
    const auto add = [&]() -> absl::StatusOr<v1::AddUserReply> {
      RETURN_IF_ERROR(MakeFolders(tls));
      RETURN_IF_ERROR(WriteFileAtomically(tls / "key.pem", keys.private_pem, 0600));
      RETURN_IF_ERROR(WriteFileAtomically(tls / "ca.pem", authority));
      return client.Call(&Stub::AddUser, request);
    };
    const absl::StatusOr<v1::AddUserReply> reply = add();
    if (!reply.ok()) {
      fs::remove_all(is_new ? out : out / "tls", error);
      return reply.status();
    }
    RETURN_IF_ERROR(WriteFileAtomically(tls / "cert.pem", reply->certificate()));
    RETURN_IF_ERROR(WriteFileAtomically(fs::absolute(out) / kEndpoints, endpoints));
    invocation.Report(ToJson(reply->user()),
                      fmt::format("Added {0}. Give {1} to {0}, who sets COPPICE_DIR to it.\n", name,
                                  out.string()));
    return absl::OkStatus();
  }

  absl::Status Update(const Invocation& invocation, const Client& client) const {
    v1::UpdateUserRequest request;
    request.set_name(name);
    request.set_revoke(action == "revoke");
    RETURN_IF_ERROR(ParseLimits(request));
    if (clusters == kUnlimited) request.set_unlimited(true);
    if (cores == kUnlimited) request.set_unlimited_cores(true);
    if (memory == kUnlimited) request.set_unlimited_memory(true);
    ASSIGN_OR_RETURN(const v1::UpdateUserReply reply, client.Call(&Stub::UpdateUser, request));
    v1::UsersReply changed;
    *changed.add_users() = reply.user();
    invocation.Report(ToJson(reply.user()), UserTable(changed));
    return absl::OkStatus();
  }

  std::string action;
  std::string name;
  fs::path out;
  std::optional<std::string> clusters;
  std::optional<std::string> cores;
  std::optional<std::string> memory;
  std::optional<std::string> share;
};

}  // namespace

void AddUserCommand(CommandLine& line) {
  line.Add<UserCommand>("user", "Add, limit, revoke or list the users who share it");
}

}  // namespace coppice::cli

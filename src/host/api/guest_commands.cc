#include "host/api/guest_commands.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "cluster/long_script.h"
#include "host/rpc/errors.h"

namespace coppice::api {
namespace {

// These scripts have the path as $0. The kernel would follow a container's absolute links among the
// machine's own files, so the agent's file tool resolves it into $p. A cluster that was saved with
// an agent that has no such tool is served by tar, and refused a path that is seen to lead out.
constexpr char kResolvePath[] = R"sh(p=$0 f=/run/coppice/coppice-files
    if test -x $f; then p=$($f resolve "$0" && echo .) || exit; p=${p%.}; fi
)sh";
constexpr char kStayInContainer[] = R"sh(test -x $f || case $0 in /proc/[0-9]*/root/*)
    r=${0%%/root/*}/root q=$0 out=
    while test "$q" != "$r"; do case $(readlink -- "$q") in /*) out=1; esac; q=${q%/*}; done
    q=$0; until test -d "$q" || test "$q" = "$r"; do q=${q%/*}; done
    while test -d "$q" && ! test "$q" -ef "$r"; do test "$q" -ef "$q/.." && out=1 && break
      q=$q/..; done
    test -z "$out" || { echo "A link leads out of $r. Name its target there." >&2; exit 1; }
    esac
)sh";
constexpr char kDescribePath[] = R"sh(if test -d "$p"; then printf folder
    elif test -x "$p"; then printf program
    elif test -e "$p"; then printf file; fi)sh";
constexpr char kUnpackByAgent[] = R"sh(f=/run/coppice/coppice-files
    test -x $f && exec $f unpack "$0" "$1"
)sh";
// GNU tar would take a backslash in -C for an escape.
//
// Folders that exist, and links to them, must stay as they are. GNU tar's --no-overwrite-dir
// changes their modes while it works. --keep-newer-files does not, and keeps no file, since clients
// date every entry in the far future. BusyBox has neither option. Nothing reads tar's complaints
// while the archive is being sent, and too many would block it.
constexpr char kUnpackByTar[] =
    R"sh(e=$(exec 2>&1; mkdir -p -m "$1" -- "$0" && cd -P -- "$0/" || exit
    case $(tar --version </dev/null 2>&1) in
    *GNU*) tar -xmof - --keep-directory-symlink --keep-newer-files;;
    *) umask 0; tar -xmof - --no-same-permissions;;
    esac) || { s=$?; printf '%.4000s\n' "$e" >&2; exit $s; })sh";
// tar reads only as much as a file's size says. That is 0 in the file systems with these numbers:
// proc, cgroup, cgroup2, debugfs, securityfs and tracefs.
// GNU tar exits with 1 if a file changed as it was read, which logs do all the time.
constexpr char kPackByTar[] = R"sh(cd -P -- "$p/" || exit
    case $(find . -type d -exec stat -fc '<%t>' {} + 2>/dev/null) in
    *'<9fa0>'*|*'<27e0eb>'*|*'<63677270>'*|*'<64626720>'*|*'<73636673>'*|*'<74726163>'*)
      echo "It has files of no stated size, as in /proc. First copy it there, with cp -r." >&2
      exit 1;;
    esac
    case $(tar --version </dev/null 2>&1) in *GNU*) ;; *) exec tar -cf - .;; esac
    LC_ALL=C tar -cf - --hard-dereference . || test $? = 1)sh";

// Takes the user, the folder, the number of variables, the variables and the command's words. The
// variables are arguments so that none of them acts on a program that still runs as root. The user
// is given the pipes or the terminal, without which /dev/stderr could not be opened.
constexpr char kRunAsUser[] = R"perl(# run as user
my ($who, $folder, $count) = splice @ARGV, 0, 3;
my @variables = splice @ARGV, 0, $count;
sub fail { print STDERR "cannot run $ARGV[0]: $_[0]\n"; exit($_[1] // 126) }
sub is_id { $_[0] =~ /^[0-9]+\z/ && $_[0] < 0xffffffff }
my ($user, $group) = split /:/, $who, 2;
my @entry = getpwnam $user;
@entry = getpwuid $user if !@entry && is_id $user;
@entry or is_id $user or fail "there is no user '$user' on this machine";
my ($name, $uid, $gid, $home) = @entry ? @entry[0, 2, 3, 7] : ($user, $user, $user, '/');
my @groups;
if (length $group) {
  $gid = getgrnam($group) // $group;
  is_id $gid or fail "there is no group '$group' on this machine";
} else {
  while (my @g = getgrent) { push @groups, $g[2] if grep { $_ eq $name } split / /, $g[3] }
}
(-p $_ || -t $_) && chown $uid, -1, $_ for \*STDIN, \*STDOUT, \*STDERR;
$( = $gid; $) = "$gid $gid @groups"; ($<, $>) = ($uid, $uid);
$< == $uid && $> == $uid && $( == $gid && $) == $gid or fail "cannot become $who: $!";
chdir $home or chdir '/';
$folder eq '' or chdir $folder or fail "cannot enter $folder: $!";
@ENV{qw(HOME USER LOGNAME)} = ($home, $name, $name);
/=/, $ENV{$`} = $' for @variables;
exec {$ARGV[0]} @ARGV;
fail $!, $! == 2 ? 127 : 126)perl";

Input::Start::Run ScriptOn(const std::string& path, std::initializer_list<const char*> parts) {
  std::string script;
  for (const char* part : parts) script += part;
  Input::Start::Run run;
  run.add_arguments("sh");
  run.add_arguments("-c");
  run.add_arguments(script);
  run.add_arguments(path);
  return run;
}

absl::Status CheckWordFits(std::string_view kind, const std::string& word) {
  if (word.size() <= kMaxWordBytes) return absl::OkStatus();
  return Refuse(v1::Error::INVALID_REQUEST,
                "one of the command's {} is {} bytes long, and the most that Linux takes is {}: "
                "pass its data as input",
                kind, word.size(), kMaxWordBytes);
}

Input::Start::Run AsUser(const std::string& user, const Input::Start::Run& as_root) {
  Input::Start::Run run;
  for (const char* word : {"perl", "-e", kRunAsUser, "--"}) run.add_arguments(word);
  run.add_arguments(user);
  run.add_arguments(as_root.directory());
  run.add_arguments(std::to_string(as_root.environment_size()));
  run.mutable_arguments()->MergeFrom(as_root.environment());
  run.mutable_arguments()->MergeFrom(as_root.arguments());
  return run;
}

}  // namespace

absl::StatusOr<Input::Start::Run> RunOf(const v1::Task::Command& command) {
  if (command.argv().empty()) return Refuse(v1::Error::INVALID_REQUEST, "the command is empty");
  Input::Start::Run run;
  for (std::string& word : SplitLongScript({command.argv().begin(), command.argv().end()})) {
    RETURN_IF_ERROR(CheckWordFits("words", word));
    run.add_arguments(std::move(word));
  }
  for (const auto& [name, value] : command.env()) {
    if (name.empty() || name.find('=') != std::string::npos) {
      return Refuse(v1::Error::INVALID_REQUEST, "'{}' cannot be the name of a variable",
                    name.substr(0, 64));
    }
    std::string variable = fmt::format("{}={}", name, value);
    RETURN_IF_ERROR(CheckWordFits("variables", variable));
    run.add_environment(std::move(variable));
  }
  // A map has no order, and siblings must be given the same bytes.
  std::sort(run.mutable_environment()->begin(), run.mutable_environment()->end());
  run.set_directory(command.cwd());
  if (const std::string& user = command.user(); !user.empty() && user != "root" && user != "0") {
    RETURN_IF_ERROR(CheckWordFits("words", user));
    run = AsUser(user, run);
  }
  if (command.terminal()) {
    run.mutable_terminal()->set_rows(command.rows() == 0 ? 24 : command.rows());
    run.mutable_terminal()->set_columns(command.columns() == 0 ? 80 : command.columns());
  }
  return run;
}

std::optional<UserRun> UnwrapUser(const Input::Start::Run& run) {
  constexpr int kFirstVariable = 7;
  const auto& words = run.arguments();
  int variables = 0;
  if (words.size() <= kFirstVariable || !words[2].starts_with("# run as user\n") ||
      !absl::SimpleAtoi(words[6], &variables) || variables < 0 ||
      variables >= words.size() - kFirstVariable) {
    return std::nullopt;
  }
  UserRun inner{.user = words[4]};
  inner.run.set_directory(words[5]);
  const auto command = words.begin() + kFirstVariable + variables;
  inner.run.mutable_environment()->Add(words.begin() + kFirstVariable, command);
  inner.run.mutable_arguments()->Add(command, words.end());
  return inner;
}

Input::Start::Run DescribePath(const std::string& path) {
  return ScriptOn(path, {kResolvePath, kDescribePath});
}

Input::Start::Run PackFolder(const std::string& path) {
  return ScriptOn(path, {kResolvePath, kStayInContainer, kPackByTar});
}

Input::Start::Run UnpackFolder(const std::string& path, uint32_t mode) {
  Input::Start::Run run = ScriptOn(path, {kUnpackByAgent, kStayInContainer, kUnpackByTar});
  run.add_arguments(fmt::format("{:o}", mode));
  return run;
}

}  // namespace coppice::api

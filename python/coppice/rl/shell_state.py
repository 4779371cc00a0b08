"""Runs each action in a new bash, which has the folder and variables that the last one left.

No trap runs when a shell is killed or calls `exec`, and an action may replace the EXIT trap. So a
DEBUG trap also saves the state before each command. What it saves is in /run, which a boot empties.

That trap must end itself where it would show, or be too slow. If the shell then ends with no last
save, the next action is told so in place of being run.
"""

import shlex

from ..blocking import Cluster
from ..values import Result
from .access import ROOT

_STATE = "/run/shell-state"
_STATE_OF_OTHERS = "/dev/shm/shell-state"  # Only root can write to /run.
# Saves go to two files in turn, so that a kill in the middle of one leaves the other whole.
_SUFFIX_OF_LAST = "/run/shell-state.last"
# It is not empty from when the DEBUG trap ends itself until the next save.
_UNWATCHED = "/run/shell-state.unwatched"
# Beyond this it skips a command that has already run in this second, or a tight loop would crawl.
_MOST_SAVING_US = "250000 + 50000 * SECONDS"
# A skipped command still takes several times as long. So the DEBUG trap ends itself once the shell
# has computed for this share of the action's timeout, and for at least so long.
_MOST_OF_TIMEOUT = 1 / 3
_LEAST_WATCHED_S = 2
_TICKS_PER_S = 100
# After such a command, the DEBUG trap runs the action's handler and then the saving.
_PLAIN_DEBUG_TRAP = """^trap ('[^']*'|"[^"]*"|[[:alnum:]_:]+|-) DEBUG$"""

_NOT_SAVED = (
    "_|BASH*|COMP_*|DIRSTACK|EPOCHREALTIME|EPOCHSECONDS|EUID|FUNCNAME|GROUPS|HISTCMD|IFS|LINENO|"
    "OPTIND|PIPESTATUS|PPID|PWD|RANDOM|SECONDS|SHELLOPTS|SHLVL|SRANDOM|UID|"
    "_action|_now_|_ran_|_saver_*"
)

# The folder may have been renamed or removed. No action runs in another without being told first.
# Inside a function, a subshell marks the global variables, and unsets the locals that hide them.
_SAVE = f"""
_print_globals() (
  builtin trap - DEBUG
  declare -gt "$@"
  for _saver_name; do
    for _ in "${{FUNCNAME[@]}}" "${{FUNCNAME[@]}}"; do
      if [[ -R $_saver_name ]]; then
        unset -n "$_saver_name"
      elif [[ ${{!_saver_name@a}} == *t* ]]; then
        declare -g +t "$_saver_name"
        declare -p "$_saver_name" || exit
        break
      else
        unset -v "$_saver_name"
      fi
    done
  done
  exit 0
)
_find_folder() {{
  _saver_folder=$PWD
  [[ $PWD -ef . ]] && return
  _saver_folder=$(command -p readlink /proc/$$/cwd) && [[ $_saver_folder -ef . ]] && return
  _saver_folder=$PWD
  [[ $1 == last && ! -d $PWD && ! -f /dev/stdout ]] || return
  builtin echo "[$PWD is gone, so the next command starts in $_saver_home]" &&
    _saver_folder=$_saver_home && builtin cd -- "$_saver_home"
}}
_save_shell_state() {{
  set -- $? "${{1-}}"
  [[ ${{_saver_ended-}} ]] && return "$1"
  local - _saver_next _saver_names _saver_extglob _saver_folder
  set +aeku
  _find_folder "$2"
  _saver_next=2 _saver_extglob=-u
  [[ $_saver_suffix ]] && _saver_next=
  shopt -q extglob && _saver_extglob=-s
  shopt -s extglob
  compgen -v -X '@({_NOT_SAVED})' >|{_STATE}$_saver_next &&
    mapfile -t _saver_names <{_STATE}$_saver_next &&
    {{ builtin printf 'builtin cd -- %q || _saver_gone=$_\\n' "$_saver_folder" &&
        case ${{FUNCNAME[-1]}} in
        _save_shell_state | _save_) declare -p "${{_saver_names[@]}}" ;;
        *) _print_globals "${{_saver_names[@]}}" ;;
        esac
    }} >|{_STATE}$_saver_next &&
    builtin echo "$_saver_next" 1<>{_SUFFIX_OF_LAST} && _saver_suffix=$_saver_next &&
    [[ -s {_UNWATCHED} ]] && builtin : >|{_UNWATCHED}
  shopt "$_saver_extglob" extglob
  [[ $2 == last ]] && _saver_ended=yes
  return "$1"
}}"""

# The DEBUG trap ends itself in subshells, and before the few commands that would show it. After
# a `trap`, it puts the saving back in front of the EXIT trap. Its argument leaves `$_` as it was.
# Bash parses its text before each command, so its names are short. `_ran_` has the commands that
# ran in each second, and `_now_` names the clock only while they may be skipped. Nothing has
# changed before the first command, when `_saver_us` is still unset.
_TRAPS = f"""
_save_at_exit() {{
  eval "set -- $(builtin trap -p EXIT)"
  [[ $3 == *_save_shell_state* ]] || builtin trap "{{ _save_shell_state && :; }} 2>&-; $3" EXIT
}}
_save_before_command() {{
  case $BASH_COMMAND in trap*RETURN* | trap*DEBUG) set +T; esac
  local - _saver_began _saver_stat
  set +aeku
  _saver_began=${{EPOCHREALTIME/[.,]}}
  case $((BASHPID == $$)),$BASH_COMMAND in
  1,'eval -- "$_action"') return 0 ;;
  0,* | 1,_save_shell_state*) return 1 ;;
  esac
  case $_saver_after in trap) _save_at_exit ;; shared) unset -f trap ;; esac
  [[ $_saver_us ]] && _save_shell_state
  _saver_us=$((_saver_us + ${{EPOCHREALTIME/[.,]}} - _saver_began))
  if ((SECONDS > 1)); then
    IFS=' ' builtin read -ra _saver_stat </proc/$$/stat
    ((_saver_stat[13] + _saver_stat[14] < _saver_most_ticks)) || return 1
  fi
  _saver_after=
  declare -gn _now_=_saver_never
  ((_saver_us > {_MOST_SAVING_US})) && [[ ${{_ran_[$EPOCHSECONDS$BASH_COMMAND]}} ]] &&
    declare -gn _now_=EPOCHSECONDS
  case ${{BASH_COMMAND#builtin }} in
  'trap '[!-]*' DEBUG' | 'trap - DEBUG') _share_debug_trap "$BASH_COMMAND" ;;
  trap*DEBUG* | trap | 'trap -p' | ulimit*-f*) return 1 ;;
  'set -v'* | 'set -'[a-z]*v* | *BASH_XTRACEFD* | shopt*extdebug*) return 1 ;;
  trap*) _saver_after=trap ;;
  exec*) ;;
  *) _ran_[$EPOCHSECONDS$BASH_COMMAND]=1 ;;
  esac
}}
_share_debug_trap() {{
  ([[ $1 =~ $_saver_plain ]]) || return
  _saver_after=shared
  trap() {{
    {{ unset -f trap; local -; set +ax; }} 2>&-
    [[ $1 != - ]] || set -- ''
    _saver_theirs=$1
    builtin trap -- "$1"$'\\n'"$_saver_trap" DEBUG
  }}
}}
_end_watch() {{
  [[ $BASHPID != "$$" || $BASH_COMMAND == _save_shell_state* ]] || builtin echo >|{_UNWATCHED} || :
  set +T
}}
_save_() {{ _save_before_command || {{ _end_watch; builtin trap -- "$_saver_theirs" DEBUG; }}; }}
declare -A _ran_
declare -n _now_=_saver_never
_saver_never=. _saver_theirs=- _saver_plain={shlex.quote(_PLAIN_DEBUG_TRAP)}
_saver_trap='{{ [[ ${{_ran_[$_now_$BASH_COMMAND]-}} ]]||_save_ "$_";}} 2>&-'
trap '{{ _save_shell_state && :; }} 2>&-' EXIT
set -T
trap "$_saver_trap" DEBUG
"""

_LOAD = f"""unset _saver_prelude
export -n _action
_saver_home=$PWD
{{ read -rn1 _saver_suffix <{_SUFFIX_OF_LAST}
   [[ -s {_STATE}$_saver_suffix ]] && unset HOME LOGNAME PATH USER && . {_STATE}$_saver_suffix
}} 2>&-
"""
_PRELUDE = f"""{_LOAD}{{ [[ -s {_UNWATCHED} ]] && : >|{_UNWATCHED}; }} 2>&- &&
  _action='echo "[The last command may have lost its changes of folder and variables," \\
    "so nothing was run. You are now in $PWD]" >&2; false'
[[ $_saver_gone ]] &&
  _action='echo "[$_saver_gone is gone, so nothing was run. You are now in $PWD]" >&2; false'
{_SAVE}{_TRAPS}"""
# Not by BASH_ENV=/dev/stdin, which an action may take away. The empty word is the action's `$_`.
_RUN_PRELUDE = 'read -rN $((1<<16)) _saver_prelude; eval "$_saver_prelude" ""'
_RUN_ACTION = f'{_RUN_PRELUDE}; eval -- "$_action"; {{ _save_shell_state last && :; }} 2>&-; exit'
_RUN_LOOK = f'{_RUN_PRELUDE}; eval -- "$_action"; exit'


def run(
    cluster: Cluster,
    machine: str,
    text: str,
    timeout_s: float,
    max_output: int,
    user: str,
    keeps_state: bool,
) -> Result:
    """Unless it `keeps_state`, the shell loads the folder and variables, and saves nothing."""
    prelude, script = (_PRELUDE, _RUN_ACTION) if keeps_state else (_LOAD, _RUN_LOOK)
    if user != ROOT:
        prelude = prelude.replace(_STATE, _STATE_OF_OTHERS)
    most_ticks = int(max(timeout_s * _MOST_OF_TIMEOUT, _LEAST_WATCHED_S) * _TICKS_PER_S)
    [result] = cluster.exec(
        # Among bash's own arguments, the text would match the action's `pkill -f` and `pgrep -f`.
        ["env", f"_action={text}", "bash", "-c", script],
        machine,
        timeout=timeout_s,
        stdin=f"_saver_most_ticks={most_ticks}\n{prelude}",
        user=None if user == ROOT else user,
        max_output=max_output,
    )
    return result


def forget(cluster: Cluster) -> None:
    """The next action on each machine has a new shell's folder and variables."""
    paths = [_STATE, _SUFFIX_OF_LAST, _UNWATCHED]
    paths += [path.replace(_STATE, _STATE_OF_OTHERS) for path in paths]
    cluster.exec(["rm", "-f", *paths], timeout=5)

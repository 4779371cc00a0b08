"""Runs each action in a new bash, which has the folder and variables that the last one left.

No trap runs when a shell is killed or calls `exec`, and an action may replace the EXIT trap. So a
DEBUG trap also saves the state before each command. What it saves is in /run, which a boot empties.
"""

from ..blocking import Cluster
from ..values import Result

_STATE = "/run/shell-state"
# Saves go to two files in turn, so that a kill in the middle of one leaves the other whole.
_SUFFIX_OF_LAST = "/run/shell-state.last"
# Beyond this it saves only at `exec`, `trap` and the end, or a tight loop would crawl.
_MOST_SAVING_US = "250000 + 50000 * SECONDS"
# Even then a command takes 0.1 ms longer. The count is in an array, which `set -a` cannot export.
_MOST_WATCHED_COMMANDS = 10_000

_NOT_SAVED = (
    "_|BASH*|COMP_*|DIRSTACK|EPOCHREALTIME|EPOCHSECONDS|EUID|FUNCNAME|GROUPS|HISTCMD|IFS|LINENO|"
    "OPTIND|PIPESTATUS|PPID|PWD|RANDOM|SECONDS|SHELLOPTS|SHLVL|SRANDOM|UID|_action|_saver_*"
)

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
_save_shell_state() {{
  set -- $?
  local - _saver_next _saver_names _saver_extglob
  set +aeku
  _saver_next=2 _saver_extglob=-u
  [[ $_saver_suffix ]] && _saver_next=
  shopt -q extglob && _saver_extglob=-s
  shopt -s extglob
  compgen -v -X '@({_NOT_SAVED})' >|{_STATE}$_saver_next &&
    mapfile -t _saver_names <{_STATE}$_saver_next &&
    {{ builtin printf 'builtin cd -- %q\\n' "$PWD" &&
        case ${{FUNCNAME[-1]}} in
        _save_shell_state | _save_before_command) declare -p "${{_saver_names[@]}}" ;;
        *) _print_globals "${{_saver_names[@]}}" ;;
        esac
    }} >|{_STATE}$_saver_next &&
    builtin echo "$_saver_next" 1<>{_SUFFIX_OF_LAST} && _saver_suffix=$_saver_next
  shopt "$_saver_extglob" extglob
  return "$1"
}}"""

# The DEBUG trap ends itself in subshells, and before the few commands that would show it. After
# a `trap`, it puts the saving back in front of the EXIT trap. Its argument leaves `$_` as it was.
_TRAPS = f"""
_save_at_exit() {{
  eval "set -- $(builtin trap -p EXIT)"
  [[ $3 == *_save_shell_state* ]] || builtin trap "{{ _save_shell_state && :; }} 2>&-; $3" EXIT
}}
_save_before_command() {{
  [[ $BASH_COMMAND != trap*RETURN* ]] || set +T
  local - _saver_began
  set +aeku
  _saver_began=${{EPOCHREALTIME/[.,]}}
  case $((BASHPID == $$ && _saver_left[0] >= 0)),$BASH_COMMAND in
  1,'eval -- "$_action"') return 0 ;;
  0,* | 1,_save_shell_state) return 1 ;;
  esac
  [[ $_saver_due == trap ]] && _save_at_exit
  _save_shell_state
  _saver_us=$((_saver_us + ${{EPOCHREALTIME/[.,]}} - _saver_began))
  _saver_due=$((_saver_us < {_MOST_SAVING_US}))
  case ${{BASH_COMMAND#builtin }} in
  trap*DEBUG* | trap | 'trap -p' | ulimit*-f*) return 1 ;;
  'set -v'* | 'set -'[a-z]*v* | *BASH_XTRACEFD*) return 1 ;;
  trap*) _saver_due=trap ;;
  esac
}}
_stop_saving() {{ builtin trap - DEBUG; set +T; }}
_saver_due=1 _saver_left=({_MOST_WATCHED_COMMANDS})
trap '{{ _save_shell_state && :; }} 2>&-' EXIT
set -T
trap '{{ case $((--_saver_left[0] < 0))$_saver_due${{BASH_COMMAND#builtin }} in
  1* | 0[1t]* | 00exec* | 00trap*) _save_before_command "$_" || _stop_saving "$_"
  esac; }} 2>&-' DEBUG
"""

_PRELUDE = f"""unset BASH_ENV
export -n _action
{{ read -rn1 _saver_suffix <{_SUFFIX_OF_LAST}
   [[ -s {_STATE}$_saver_suffix ]] && unset HOME LOGNAME PATH USER && . {_STATE}$_saver_suffix
}} 2>&-{_SAVE}{_TRAPS}"""
_RUN_ACTION = 'eval -- "$_action"; { _save_shell_state && :; } 2>&-; exit'


def run(cluster: Cluster, machine: str, text: str, timeout_s: float, max_output: int) -> Result:
    [result] = cluster.exec(
        # Among bash's own arguments, the text would match the action's `pkill -f` and `pgrep -f`.
        ["env", f"_action={text}", "bash", "-c", _RUN_ACTION],
        machine,
        timeout=timeout_s,
        stdin=_PRELUDE,
        env={"BASH_ENV": "/dev/stdin"},
        max_output=max_output,
    )
    return result


def forget(cluster: Cluster) -> None:
    """The next action on each machine has a new shell's folder and variables."""
    cluster.exec(["rm", "-f", _STATE, _SUFFIX_OF_LAST], timeout=5)

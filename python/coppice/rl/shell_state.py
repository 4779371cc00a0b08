"""Runs each action in a new bash, which has the folder and variables that the last one left.

No trap runs when a shell is killed or calls `exec`, and an action may replace the EXIT trap. So a
DEBUG trap also saves the state before each command. What it saves is in /run, which a boot empties.
"""

from ..blocking import Cluster
from ..values import Result

_STATE = "/run/shell-state"
# Saves go to two files in turn, so that a kill in the middle of one leaves the other whole.
_SUFFIX_OF_LAST = "/run/shell-state.last"
# Beyond this the state is saved only at the end, or a tight loop would take many times as long.
_MOST_SAVING_US = "250000 + 50000 * SECONDS"

_NOT_SAVED = (
    "_|BASH*|COMP_*|DIRSTACK|EPOCHREALTIME|EPOCHSECONDS|EUID|FUNCNAME|GROUPS|HISTCMD|IFS|LINENO|"
    "OPTIND|PIPESTATUS|PPID|PWD|RANDOM|SECONDS|SHELLOPTS|SHLVL|SRANDOM|UID|_action|_saver_*"
)

# The DEBUG trap ends itself in subshells, and before the few commands that would show it.
# Its argument leaves `$_` as it was.
_PRELUDE = f"""unset BASH_ENV
export -n _action
{{ read -rn1 _saver_suffix <{_SUFFIX_OF_LAST}
   [[ -s {_STATE}$_saver_suffix ]] && unset HOME LOGNAME PATH USER && . {_STATE}$_saver_suffix
}} 2>&-
_save_shell_state() {{
  local _saver_status=$? - _saver_next=2 _saver_names _saver_extglob=-u
  set +aeu
  [[ $_saver_suffix ]] && _saver_next=
  shopt -q extglob && _saver_extglob=-s
  shopt -s extglob
  compgen -v -X '@({_NOT_SAVED})' >|{_STATE}$_saver_next &&
    mapfile -t _saver_names <{_STATE}$_saver_next &&
    {{ builtin printf 'builtin cd -- %q\\n' "$PWD" && declare -p "${{_saver_names[@]}}"
    }} >|{_STATE}$_saver_next &&
    builtin echo "$_saver_next" 1<>{_SUFFIX_OF_LAST} && _saver_suffix=$_saver_next
  shopt "$_saver_extglob" extglob
  return "$_saver_status"
}}
_save_before_command() {{
  local - _saver_began=${{EPOCHREALTIME/[.,]}}
  set +aeu
  case $((BASHPID == $$ && _saver_us < {_MOST_SAVING_US})),$BASH_COMMAND in
  1,'eval -- "$_action"') return 0 ;;
  0,* | 1,_save_shell_state) return 1 ;;
  esac
  _save_shell_state
  _saver_us=$((_saver_us + ${{EPOCHREALTIME/[.,]}} - _saver_began))
  case $BASH_COMMAND in
  trap*RETURN* | trap*DEBUG* | trap | 'trap -p'* | ulimit*-f*) return 1 ;;
  'set -v'* | 'set -'[a-z]*v* | *BASH_XTRACEFD*) return 1 ;;
  esac
}}
_stop_saving() {{ builtin trap - DEBUG; set +T; }}
trap '{{ _save_shell_state && :; }} 2>&-' EXIT
set -T
trap '{{ _save_before_command "$_" || _stop_saving "$_"; }} 2>&-' DEBUG
"""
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

"""The bash that surrounds an action, to bring its folder and variables in and out.

They come in on stdin. A shell that reaches the end of its action reports them on stderr, in lines
that begin with REPORT and a letter:

    b BOOT_ID   It has begun.
    e           It has entered its folder, so the action is about to run.
    s TEXT      A piece of the commands that restore its state, with NEWLINE for each newline.
    z           Those pieces are all.

No trap runs when a shell is killed or calls `exec`, and an action may replace the EXIT trap. So a
DEBUG trap also saves the state to a scratch file before each command. The next shell loads that if
there was no report. It trusts the file only if the status file says that the last action wrote it,
and missed no command. Otherwise it says where it is, in place of running its action.
"""

import shlex

REPORT = "\2shell-state:"
NEWLINE = "\3"
SCRATCH = "/run/shell-state"
SCRATCH_OF_OTHERS = "/dev/shm/shell-state"  # Only root can write to /run.
# Episodes of 0.2.0 and before have their state only in the guest, in these and in SCRATCH + "2".
EARLIER_FILES = SCRATCH, f"{SCRATCH}.last", f"{SCRATCH}.unwatched"

# It has the action's number, a letter, and "sure" or "lost". Saves go to SCRATCH.a and SCRATCH.b in
# turn, so that a kill in the middle of one leaves the other whole. The letter names the last, and
# is "=" if nothing has been saved. It is written over in place, which a full file system allows.
_STATUS = f"{SCRATCH}.status"
_MOST_REPORTED = 16_384  # Characters. A larger state stays in its scratch file.
_PIECE = 1000  # Characters. A pipe takes so many whole, whatever else is writing to it.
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


def _escaped(text: str) -> str:
    """For bash's $'...'."""
    return text.encode("unicode_escape").decode()


# The folder may have been renamed or removed. No action runs in another without being told first.
# It is looked for only as the shell ends, since that waits for ever on a mount that hangs.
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
_note_() {{ builtin echo "$_saver_number $_saver_file $1" 1<>{_STATUS}; }}
_print_state() {{
  builtin printf '_enter_ %q\\n' "$_saver_folder" &&
    case ${{FUNCNAME[-1]}} in
    _save_shell_state | _save_) declare -p "${{_saver_names[@]}}" ;;
    *) _print_globals "${{_saver_names[@]}}" ;;
    esac
}}
_report_state() {{
  local _saver_text _saver_at
  if [[ $_saver_file == "$_saver_next" ]]; then
    IFS= builtin read -rN {_MOST_REPORTED + 1} _saver_text <{SCRATCH}.$_saver_file
  else
    _saver_text=$(_saver_names=$(compgen -v -X '@({_NOT_SAVED})') &&
                  IFS=$'\\n' && _saver_names=($_saver_names) && _print_state) || return
  fi
  [[ $_saver_text ]] && ((${{#_saver_text}} <= {_MOST_REPORTED})) || return
  _saver_text=${{_saver_text//$'\\n'/$'{_escaped(NEWLINE)}'}}
  for ((_saver_at = 0; _saver_at < ${{#_saver_text}}; _saver_at += {_PIECE})); do
    _report_ "s${{_saver_text:_saver_at:{_PIECE}}}" || return
  done
  _report_ z
}}
_save_shell_state() {{
  set -- $? "${{1-}}"
  [[ ${{_saver_ended-}} ]] && return "$1"
  local - _saver_next _saver_names _saver_extglob _saver_folder
  set +aeku
  _saver_folder=$PWD _saver_next=a _saver_extglob=-u
  [[ $2 ]] && _find_folder "$2"
  [[ $_saver_file == a ]] && _saver_next=b
  shopt -q extglob && _saver_extglob=-s
  shopt -s extglob
  compgen -v -X '@({_NOT_SAVED})' >|{SCRATCH}.$_saver_next &&
    mapfile -t _saver_names <{SCRATCH}.$_saver_next &&
    _print_state >|{SCRATCH}.$_saver_next && _saver_file=$_saver_next && _note_ sure || _note_ lost
  [[ $2 == last ]] && _saver_ended=yes && _report_state
  shopt "$_saver_extglob" extglob
  return "$1"
}}"""

# The DEBUG trap ends itself in subshells, and before the few commands that would show it. After
# a `trap`, it puts the saving back in front of the EXIT trap. Its argument leaves `$_` as it was.
# Bash parses its text before each command, so its names are short. `_ran_` has the commands that
# ran in each second, and `_now_` names the clock only while they may be skipped. Nothing has
# changed before the first command, when `_saver_us` is still unset. While commands may be skipped
# the status is "lost", unless the only ones that can be are `:` and `true`.
_TRAPS = f"""
_save_at_exit() {{
  eval "set -- $(builtin trap -p EXIT)"
  [[ $3 == *_save_shell_state* ]] || builtin trap "{{ _save_shell_state exit && :; }} 2>&-; $3" EXIT
}}
_save_before_command() {{
  case $BASH_COMMAND in trap*RETURN* | trap*DEBUG) set +T; esac
  local - _saver_began _saver_stat
  set +aeku
  _saver_began=${{EPOCHREALTIME/[.,]}}
  case $((BASHPID == $$)),$BASH_COMMAND in
  1,'eval -- "$_action"'*) return 0 ;;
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
    declare -gn _now_=EPOCHSECONDS && [[ $_saver_may_change ]] && _note_ lost
  case ${{BASH_COMMAND#builtin }} in
  'trap '[!-]*' DEBUG' | 'trap - DEBUG') _share_debug_trap "$BASH_COMMAND" ;;
  trap*DEBUG* | trap | 'trap -p' | ulimit*-*[fn]*) return 1 ;;
  'set -v'* | 'set -'[a-z]*v* | *BASH_XTRACEFD* | shopt*extdebug*) return 1 ;;
  trap*) _saver_after=trap ;;
  exec*) ;;
  : | true) _ran_[$EPOCHSECONDS$BASH_COMMAND]=1 ;;
  *) _ran_[$EPOCHSECONDS$BASH_COMMAND]=1 _saver_may_change=yes ;;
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
  [[ $BASHPID != "$$" || $BASH_COMMAND == _save_shell_state* ]] || _note_ lost || :
  set +T
}}
_save_() {{ _save_before_command || {{ _end_watch; builtin trap -- "$_saver_theirs" DEBUG; }}; }}
declare -A _ran_
declare -n _now_=_saver_never
_saver_never=. _saver_theirs=- _saver_plain={shlex.quote(_PLAIN_DEBUG_TRAP)}
_saver_trap='{{ [[ ${{_ran_[$_now_$BASH_COMMAND]-}} ]]||_save_ "$_";}} 2>&-'
trap '{{ _save_shell_state exit && :; }} 2>&-' EXIT
set -T
trap "$_saver_trap" DEBUG
"""

# It is given `_saver_state`, `_saver_states_boot` and `_saver_goes_home`, and `_saver_unreported`,
# which is the number of the last action if that made no report.
_LOAD = f"""unset _saver_prelude
export -n _action
exec 3>&2
_report_() {{ builtin printf '{_escaped(REPORT)}%s\\n' "$1" >&3; }}
_enter_() {{ [[ $_saver_goes_home ]] || builtin cd -- "$1" || _saver_gone=$1; }}
_saver_home=$PWD _saver_file== _saver_status=sure
{{ read -r _saver_boot </proc/sys/kernel/random/boot_id
  _report_ "b$_saver_boot"
  if [[ $_saver_unreported ]]; then
    read -r _saver_last _saver_file _saver_status <{_STATUS}
    [[ $_saver_last == "$_saver_unreported" ]] || _saver_last= _saver_file== _saver_status=lost
    [[ $_saver_file == = || -s {SCRATCH}.$_saver_file ]] || _saver_file== _saver_status=lost
  fi
  if [[ $_saver_boot && $_saver_states_boot && $_saver_boot != "$_saver_states_boot" ]]; then
    _saver_state=
    [[ $_saver_last ]] || _saver_status=sure
  fi
  if [[ $_saver_file != = ]]; then
    unset HOME LOGNAME PATH USER; . {SCRATCH}.$_saver_file
  elif [[ $_saver_state ]]; then
    unset HOME LOGNAME PATH USER; eval "$_saver_state"
  elif [[ ! $_saver_goes_home ]] && read -rn1 _saver_suffix <{SCRATCH}.last; then
    [[ -s {SCRATCH}.unwatched ]] && _saver_status=lost
    [[ -s {SCRATCH}$_saver_suffix ]] && unset HOME LOGNAME PATH USER && . {SCRATCH}$_saver_suffix
  fi
  _report_ e
}} 2>&-
unset _saver_state _enter_
[[ $_saver_status == sure ]] ||
  _saver_notice='The last command may have lost its changes of folder and variables'
[[ $_saver_gone ]] && _saver_notice="$_saver_gone is gone"
"""
BEFORE_AN_ACTION = f"""{_LOAD}[[ $_saver_notice ]] &&
  _action='echo "[$_saver_notice, so nothing was run. You are now in $PWD]" >&2; false'
[[ $_saver_goes_home ]] && _saver_us=0
{_SAVE}
_note_ "$_saver_status" 2>&-
{_TRAPS}"""
BEFORE_A_LOOK = f"""{_LOAD}[[ $_saver_notice ]] &&
  echo "[$_saver_notice, so this look runs in $PWD]" >&2
"""
# Not by BASH_ENV=/dev/stdin, which an action may take away. The empty word is the action's `$_`.
# Bash keeps descriptor 3 aside during the action, and no program inherits it.
_RUN = 'read -rN $((1<<20)) _saver_prelude; eval "$_saver_prelude" ""; eval -- "$_action" 3>&-; '
RUN_AN_ACTION = _RUN + "{ _save_shell_state last && :; } 2>&-; exit"
RUN_A_LOOK = _RUN + "exit"


def most_ticks(timeout_s: float) -> int:
    """The value for `_saver_most_ticks`."""
    return int(max(timeout_s * _MOST_OF_TIMEOUT, _LEAST_WATCHED_S) * _TICKS_PER_S)

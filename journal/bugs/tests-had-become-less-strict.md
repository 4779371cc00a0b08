# Six commits had made tests less strict

**B4 of ee228749's list. Four of the six are undone. Two are open.**

**Found by** a model that examined the known issues.

| commit | now |
|---|---|
| 28b7e793 | The audit's resumption may be refused for memory, but no longer as `Overloaded`. |
| 23ad83e1 | Twelve backups race a trainer, and each must be whole. |
| e58b85fb | The case that requires the background to have begun is back, beside the one that replaced it. |
| 58be69cf | Inspect's self-check runs by default, and four kinds of task are sampled. |
| 0b97abf4 | Open. 22 mnemonics are compared with hardware only on Intel. No AMD machine was at hand to try them on. |
| 927bedec | Open. The relay simulation does not bound the owner's streams by the fan-out. The product does not either, when the journal overtakes `Prepare`. |

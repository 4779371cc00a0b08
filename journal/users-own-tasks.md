# Users' own tasks

**A task of the user's own is named `MODULE:NAME`, can ask for an answer, and can limit its agent. A model that ported a public benchmark had found that its tasks could reach no trainer, and that most were judged by a diagnosis.**

**Names.** Frameworks pass a task between processes as text, so the name must lead to the code. A registry would need each worker to import the user's module first, which no framework offers.
The name by which a task was found is in its trajectory, and not in the episode's record. The digest covers that record, and a task must have one start whether it was given as an object or by name.
The exception is a member of a family, whose record has its seed, since members may share a name and `attach` must tell them apart.

**Servers.** To import a module runs it. OpenEnv's server asks for no password, and MCP's client is a model, so both take only the modules that their operator lists.

**Answers** are actions, `done: TEXT`, so records, `attach`, replay and the cache of scores needed no change. The judge may look many times and on two forks, but a grader reads the answer once, since a model would grade it differently each time.

**What a model that tested this found.** A fraction for an answer paid 0 inside another probe. A kept value with no equality of its own, such as a match or a nested `Result`, was always damage.
Prose that began with "done" ended an episode, and our first fix read a command with ": done:" in it as an answer. An answer now counts only where the parser of replies would take a plain `done`.

**Limits** are checked where an action is performed, which every connector goes through but two. Inspect's sandbox offers only the allowed machines, as the allowed user. MCP's tools for the whole fleet refuse a task with limits.
A user other than root keeps the shell's state in /dev/shm, apart from root's, which the judge's own actions read.

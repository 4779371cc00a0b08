# Seams in the daemon

Unrelated changes kept meeting in five files: `coppice.proto`, `tree/journal.h`, `host.h`, `routes.cc` and `host_jobs.cc`.
Each is now split along the lines of the folders that use it, with no change of behaviour.
Nothing here was timed, since none of it adds work to a request.

## The API

The messages are in seven files, and `coppice.proto` keeps the service and imports them publicly. Three things relied on there being one file:

- The server found a method through the file of its request. It now searches the services.
- A file with no messages has no code that anything calls, so the linker dropped its descriptor, and every host crashed as it started. The build now asks for that symbol.
- Reflection sent one file without its imports.

The stub that protoc 3.21 writes for a public import does not re-export it. So one script, `python/make_messages.py`, writes the modules for both the build and the wheel.

## The journal

| option | |
|---|---|
| Four objects, reached as `journal.inputs().Append(...)` | It changes every call, and nearly every user also reads the tree, so most would hold two. |
| Four classes on one `TreeView`, and `Journal` as all of them | Chosen. Calls stay as they were, and a user's declaration says what it may write. It needs virtual inheritance. |

The parts share one writer on purpose: a fork's record and its parent's inputs are one transaction.
The API's handlers, `Checkpointer`, `MigrationSource`, `LocalReplicas` and `StoreMaintenance` write through several parts, and still take the whole.

## Layers

Each folder of `src/host` has one `Layer`, which is given the layers below it. A chain of base classes would have let the code move unedited, but every layer would have been the whole daemon again.
A registry that is filled by static constructors would have hidden the order in which parts are built, and some depend on it.

## Causes of errors

Three errors were recognised by their text because text was all that crossed the engine's socket, or a call between hosts.
So `Cause` has a field in both. It is kept apart from `Error.Reason`, which is for clients.

## Timings

`Timings` has those that depend on each other, and those that tests used to change by planting a bug.
The other durations, about 170, each concern one part, such as how often it looks again. In one table they would have lost the code that explains them, and every change would have met there again.
Tests set entries by name. One factor for them all would also shorten the limits that a busy machine needs, and tests would fail by chance.

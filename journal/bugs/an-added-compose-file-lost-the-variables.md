# An added Compose file lost the project's variables

With `COMPOSE_FILE=docker/compose.yaml` in .env, `init --from shop -f more.yaml` ignored every variable of that .env.
Services got their default images and settings, and nothing was said.

- **Found by** a model that tried to break the fix for E03 of ee228749's list.
- **Cause.** With `-f` we named the project's directory, as that of the first file, and Compose looked for .env there.
- **Fix.** Compose runs in the folder, as it does without `-f`, and is given the files in `COMPOSE_FILE`. It costs nothing.
- **Test.** `tests/test_compose.py: an_added_file_keeps_the_variables`.

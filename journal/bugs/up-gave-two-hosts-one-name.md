# `up` gave two hosts one name

**With h1 edited out of `fleet.json`, `up --hosts 3` made a second h2, and never came back.
A new host now takes a number that no other has.**

**Who found it.** A model that tested the operator's tools.

**The cause.** A new host was named after the count of hosts.

**The cost.** Not timed. It is on the path of neither a fork nor a command.

**The test.** `test_operator_mistakes.py: edited_out`.

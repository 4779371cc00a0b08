# TRL's adapter read a model's thoughts as a part of its reply

**With gpt-oss's format every step was a format error, so a run trained on rewards of 0.
A reply is now read by the tokenizer's own parser, and a template whose replies do not read back is refused.**

A tester of the connectors (a model) found it, as C01. The episode was given "analysisIt is missing.assistantfinalm0: touch /root/ok".

**The cause.** The adapter decoded a turn with `skip_special_tokens=True`, which joins whatever those tokens divide.

**The fix.** `trl_chat.Chat` uses the tokenizer's `response_template`, or the one that TRL has for its chat template.
TRL knows none for many templates that worked before, so refusing those would have broken them. There the reply is the last text that no special token divides.
That rule cannot tell that a turn ended within its thoughts, which a parser can.

**The test.** `tests/test_connector_rewards.py::test_trl_reads_the_reply_in_each_format`, with `--long`.
It has five of TRL's real templates, on a tokenizer of bytes with those marks as special tokens. No real model's tokenizer was tried.

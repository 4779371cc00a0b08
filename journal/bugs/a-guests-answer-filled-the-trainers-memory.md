# A guest's answer filled the trainer's memory

**16,000 empty legacy chains made one score of `firewall` take 2 GiB in the trainer, and that grew with the square.
The judge's other decoders could be made to take hundreds of times an answer's size too.
Each is now linear in its input, and has a bound on the parts that it makes.** R03 of ee228749's list.

**Who found it.** A model that tested the guards. The model that fixed it found the others by reading.

| the cause | the fix |
|---|---|
| Each legacy chain had a copy of all later rules. | A chain ends where the next begins, with a goto to it. |
| An nftables condition at offset 65,000 had two masks of that many bytes. | A condition beyond any header may go either way. |
| Shared chains were followed again for each priority, to any depth. | They are followed once, 64 deep at most. A firewall may have 100,000 parts. |
| JSON and Protocol Buffers take 20 to 150 bytes for each byte of a list of empty values. | `guest_json` allows 400,000 values and 64 levels, and `Message` 10,000 fields. |
| 3 MiB of control characters grew past the 16 MiB that the judge took from its own machine, which voided the episode. | It takes six times the longest answer. |

Beyond a bound the probe fails, so the episode is scored.

**What it costs.** One more pass over each answer in JSON.

**What remains.** An answer at the bounds takes the trainer a few seconds.

**The tests.** `test_guest_answers.py`, which also spoils real dumps and messages at random.

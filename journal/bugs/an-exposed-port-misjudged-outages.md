# An exposed port misjudged outages

**It missed a caller that gave up in a short outage, and a server that gave up on a large answer while the client was suspended. It raised needlessly for a message that wanted no answer.**

**Cause.** The guest's clock ran on through an outage, and the client inferred afterwards who had been harmed.

**Fix.** [The clock stops](../stopping-the-clock-in-an-outage.md), and the inference is deleted.

**Tests.** `test_expose_outages.py`: `very_impatient`, `gives_up_on_its_answer` and `a_lone_message`.

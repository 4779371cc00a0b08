# Mending more of a hard task earned less

**One repair earned 0.5, and 0 if the policy had also revived the shop but missed its price.
The judge's reference fix broke what the policy had mended, and blamed the policy.** R05 of ee228749's list.

**Who found it.** A model that tested rewards. The model that fixed it found the last cause by reading.

| the cause | the fix |
|---|---|
| `wrong-password`'s fix put back the old password, whatever the database had. | It gives the database the Secret's. |
| `released-volume`'s fix unbound a bound volume, and a second rollback of `bad-deploy` undid the first. | Each does nothing if it has been done. |
| Any fix can clash with a repair from the other end, such as a renamed key in a ConfigMap. | If the fault is gone, the judge first supplies the missing value alone: `Goal.finish`. |
| A second repair that did not last, such as pods labelled by hand, was damage, where no repair was none. | Its goal counts as unmet, and is asked only to be no worse. |

**What it costs.** One more look at the unmet part, on Kubernetes.

**What remains.** A repair from the other end that is itself half done can still clash with the reference fix.

**The tests.** `test_judgement.py`, `a_poor_repair` and `the_fix_is_not_taken`. With `--long`, `test_kubernetes_tasks.py`, `in_another_way`, and every fix twice.

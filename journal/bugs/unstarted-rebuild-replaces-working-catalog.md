# A recovery that was never started replaced a catalog that worked again

- **Found by:** a model, from the cost of an earlier fix.
- **Symptom:** The operator ran `manager recover`, and that host stayed down. The other managers returned and saved files. When the host booted, they all took its older catalog.
- **Cause:** `recover` and `restore` checked for a leader when they ran, but take effect when the manager starts. Consensus stops a rival only for a rebuilt group with several voters.
- **Fix:** A rebuild without `--force` writes `rebuild.json`. The first start asks the managers again, and exits if one leads a group that it would replace.
- **Test:** `TestUnstartedRecoveryReplacesNoCatalogThatWorksAgain`.
- **Cost:** That start waits up to 5 s for a manager that does not answer. A rebuild that is forced, or that first starts while it reaches no leader, still wins against a group with one voter or one that was never rebuilt: that is the same execution as an intended recovery.

# Shrinking the group

**Problem.** A restarted voter [counts as failed](manager-restart.md) until others vouch for it. With five voters and no standby, one permanent
loss followed a window later by two ordinary restarts left two trusted voters of five, and no leader until `manager recover`.

**Demoting the dead voter** fixes that case: the restarted two then hear from all four. Three more cases followed from reasoning, and each has a test.

| Case | Options | Choice |
|---|---|---|
| Four voters; one dies and one restarts at once. Two of four is no majority | Keep the count odd: with three voters, one trusted is no evidence either. Or accept half, which intersects every majority of four | Half |
| Three voters; one is dead for good, and much later one restarts | Stop at k, and need an operator at the next upgrade. Shrink to two at once, and lose the group if a second fails while the first is merely cut off. Or shrink after W/2 | After W/2. The quorum is two either way |
| Three voters commit on two disks, both of which are then wiped. Five voters with two dead had needed all three | Hold back the commit, inside Raft's flow control. Or hold back the reply | The reply waits for every caught-up site, up to k |

**A wrong guess: half is enough by itself.** It intersects the majorities of one membership, but not those of its neighbours. The library applies
a change only once it is committed, so a leader can commit later entries with three of the old five, none of them in the surveyed half. Waiting until
the survey's members have applied the change does not help, since a new leader may not yet know that it is committed. So the leader commits the same
membership a second time, and half counts only for that one, and only if no surveyed log holds a later one.

**That rule could deadlock.** In fault seed 945, one of four voters was lost, and another restarted just as the leader proposed the lost one's demotion.
The demotion needed the restarted voter to commit, and that voter waited for the demotion to leave the logs. Half now also counts if the only later
membership drops a voter outside that half: two of the remaining three intersect each of their majorities. Any change after that one would be in a surveyed log.

**Remaining gap.** In a group of three, a reader can see a change a moment before the third disk has it. It is lost only if both other disks are.

**What cannot be closed.** Two of four voters cannot continue, or both halves of a partition would. Nor can two of three, if one of them has just restarted:
its disk may be an old copy, and the third may be merely cut off, with entries that only those two had. Continuing would discard them and split the
history, and the order of changes is promised under any number of failures. Depots could serve as witnesses, but that is a second consensus protocol.

**Result.** 40 seeds of each random fault test passed: with a standby, without one, and on top of two permanent losses.

## Two voters were a mistake

Shrinking to two after W/2 left the quorum's size unchanged, which was the argument for it. But a whole group that restarts trusts its voters' disks, and
two disks are fewer than k: two old copies elected a leader while the third manager, intact, was only a standby. It also made a returning manager
useless when a second one failed. The group now stops at k. The price is the case that the rule was built for: with one of three managers lost
for good, a restart needs `manager recover`.

The confirming entry and the rule for pending demotions are [replaced by joint memberships](manager-restart.md#one-rule-checked-by-simulation).

`manager remove` could still go below k. It now promotes a standby first, or refuses. A dead manager of three is replaced by adding the new one before removing it.

## A growing group held elections

A new member's first envelope lacks the incarnations of the members that it has not met. The leader takes that as their possible restart, and in a joint membership it can
forget their acknowledgements only by starting a new term. Ignoring absent incarnations looked unsafe, since a restarted witness has forgotten them too. So a promotion now waits
until every member has been heard from or has failed. One that first answers later than that can still cause an election, for which `manager list` now waits.

package catalog

import "cmp"

// beginFormat5 runs before the first command of format 5, so at the same revision on every manager.
// From here on, a release that reads only format 4 refuses the catalog.
func (t *transaction) beginFormat5() error {
	t.format, t.commandFormat, t.firstFormat5Revision = 5, 5, t.revision
	t.lastGuarded = 0 // no directory has a protection hash yet
	return cmp.Or(t.backfillGroups(), t.propagateChanges())
}

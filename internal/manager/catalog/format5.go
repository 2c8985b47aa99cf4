package catalog

import "cmp"

// beginFormat5 runs before the first command of format 5, so at the same revision on every manager.
// From here on, a release that reads only format 4 refuses the catalog.
func (t *transaction) beginFormat5() error {
	t.Format, t.CommandFormat, t.FirstFormat5Revision = 5, 5, t.Revision()
	t.LastGuarded = 0 // no directory has a protection hash yet
	return cmp.Or(t.BackfillGroups(), t.PropagateChanges())
}

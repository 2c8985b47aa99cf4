package catalog

// beginFormat3 runs before the first command of format 3, so at the same revision on every manager.
// It converts the rows whose meaning has changed. From here on, a release that reads only format 2 refuses the catalog.
func (t *transaction) beginFormat3() error {
	t.Format, t.CommandFormat = 3, 3
	return t.PropagateChanges()
}

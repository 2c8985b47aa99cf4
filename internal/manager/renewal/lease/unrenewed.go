package lease

// SetUnrenewedDepots replaces the IDs of the depots whose sweeps this manager is repeating in vain.
func (t *Table) SetUnrenewedDepots(ids [][]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unrenewed = ids
}

// ListUnrenewedDepots returns the argument of SetUnrenewedDepots. The caller must not modify it.
func (t *Table) ListUnrenewedDepots() [][]byte {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.unrenewed
}

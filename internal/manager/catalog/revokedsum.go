package catalog

// SumRevokedNames returns a hash of the result of ScanRevokedNames, or zero if that is unknown. It does no I/O.
func (s *state) SumRevokedNames() uint64 {
	if s.digest == nil {
		return 0
	}
	return s.digest[tableRevoked]
}
